tfb_add_library(transfer tfb_base tfb_net)
