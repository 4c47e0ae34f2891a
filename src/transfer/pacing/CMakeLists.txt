tfb_add_library(pacing tfb_base)
