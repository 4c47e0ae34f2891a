#include "transfer/data_socket.h"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include "net/socket.h"

namespace tfb {
namespace {

int get_option(const FileDescriptor& socket, int level, int option) {
  int value = 0;
  socklen_t size = sizeof value;
  check_system_call(getsockopt(socket.get(), level, option, &value, &size), "getsockopt");
  return value;
}

TEST(DataSocketTest, ReservedSpaceEnlargesTheBufferButNotTheWindow) {
  const FileDescriptor listener = create_listening_socket(resolve_address({"127.0.0.1", 0}), {});
  const FileDescriptor socket = create_connecting_socket(get_local_address(listener.get()), {}, {});
  const int window_bytes = get_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP);
  const int buffer_bytes = get_option(socket, SOL_SOCKET, SO_RCVBUF);
  reserve_receive_space(socket.get());
  EXPECT_EQ(get_option(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP), window_bytes);
  EXPECT_GT(get_option(socket, SOL_SOCKET, SO_RCVBUF), buffer_bytes);
  EXPECT_EQ(get_option(socket, SOL_SOCKET, SO_RCVLOWAT), 1);
}

}  // namespace
}  // namespace tfb
