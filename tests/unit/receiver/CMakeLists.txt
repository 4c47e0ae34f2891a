tfb_add_test(receiver tfb_receiver tfb_shm)
