tfb_add_library(receiver tfb_upgrade)
