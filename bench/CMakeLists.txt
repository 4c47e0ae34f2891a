# Built by `./dev bench`, with the flags of its header comment.
add_executable(static_baseline EXCLUDE_FROM_ALL static_baseline.cpp)
target_link_libraries(static_baseline PRIVATE zmq pthread)
