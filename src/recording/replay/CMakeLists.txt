tfb_add_library(replay tfb_client tfb_receiver)
