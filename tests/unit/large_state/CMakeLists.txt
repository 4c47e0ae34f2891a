tfb_add_test(large_state tfb_scheduler tfb_receiver tfb_client)
target_include_directories(large_state_test PRIVATE ../scheduler ../client ../..)
target_link_options(large_state_test PRIVATE LINKER:--wrap=fcntl)
