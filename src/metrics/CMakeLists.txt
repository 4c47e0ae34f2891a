tfb_add_library(metrics tfb_net)
