tfb_add_library(copies tfb_net tfb_protocol tfb_shm)
