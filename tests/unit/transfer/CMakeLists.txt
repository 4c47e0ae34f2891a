tfb_add_test(transfer THREADED tfb_transfer)
