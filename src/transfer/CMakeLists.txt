tfb_add_library(transfer tfb_net tfb_pacing)
