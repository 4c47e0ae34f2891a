tfb_add_library(preflight tfb_node tfb_shm)
