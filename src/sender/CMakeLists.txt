tfb_add_library(sender tfb_upgrade)
