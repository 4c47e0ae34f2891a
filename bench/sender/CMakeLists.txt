add_executable(sender_benchmark main.cpp)
target_link_libraries(sender_benchmark PRIVATE tfb_sender tfb_shm tfb::client)
