// How a receiver dials the senders of a host that does not answer.
#include <netinet/in.h>

#include "net/counters.h"
#include "net/socket.h"
#include "transfer_fixture.h"

namespace tfb {
namespace {

constexpr std::size_t kSenderCount = 8;

// A listener whose accept queue is full, so that the kernel discards every further SYN.
class SilentListener {
 public:
  explicit SilentListener(std::uint16_t port) {
    sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}};
    const auto* pointer = reinterpret_cast<const sockaddr*>(&address);
    set_socket_option(listener_.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    EXPECT_EQ(bind(listener_.get(), pointer, sizeof address), 0);
    EXPECT_EQ(listen(listener_.get(), 0), 0);
    EXPECT_EQ(connect(queued_.get(), pointer, sizeof address), 0);
  }

 private:
  FileDescriptor listener_{socket(AF_INET, SOCK_STREAM, 0)};
  FileDescriptor queued_{socket(AF_INET, SOCK_STREAM, 0)};
};

TEST_F(TransferTest, DialsOneSenderOfASilentHostAtATimeAndAllOnceItAnswers) {
  start_cluster(kSenderCount);
  std::vector<SilentListener> listeners;
  for (const auto& sender : senders_) {
    sender->transport.reset();
    listeners.emplace_back(sender->port);
  }
  const auto& failure_count = get_network_counters().failed_dial_count;
  const std::uint64_t initial_count = failure_count;
  wait_until([&] { return failure_count >= initial_count + kSenderCount; });
  run_loop_for(3s);  // One more connect timeout.
  EXPECT_LE(failure_count, initial_count + kSenderCount + 1);

  listeners.clear();
  for (std::size_t index = 0; index < kSenderCount; ++index) start_sender(index);
  TestFrame& frame = create_frame(std::vector<std::uint64_t>(kSenderCount, 100));
  begin_frame(frame);
  send_frame(frame);
  expect_frame_built(frame);
}

}  // namespace
}  // namespace tfb
