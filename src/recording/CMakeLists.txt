tfb_add_library(recording tfb_base)
