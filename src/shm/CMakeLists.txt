tfb_add_library(shm tfb_base tfb_protocol tfb_recording)
