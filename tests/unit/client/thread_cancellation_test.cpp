// A pending pthread_cancel does not unwind a call that does not wait, which would end the process.
#include <pthread.h>

#include <fstream>
#include <functional>
#include <thread>

#include "base/file_owner.h"
#include "frame_fixture.h"
#include "piece_fixture.h"

namespace tfb {
namespace {

// Returns true if the cancellation has ended the thread within `function`.
bool run_with_pending_cancellation(std::function<void()> function) {
  const auto run_thread = [](void* argument) -> void* {
    pthread_cancel(pthread_self());
    (*static_cast<std::function<void()>*>(argument))();
    return nullptr;
  };
  pthread_t thread{};
  void* result = nullptr;
  EXPECT_EQ(pthread_create(&thread, nullptr, run_thread, &function), 0);
  EXPECT_EQ(pthread_join(thread, &result), 0);
  return result == PTHREAD_CANCELED;
}

// Returns the number of descriptors that stay open after threads that repeat `function` are
// cancelled.
std::ptrdiff_t count_leaked_descriptors(std::function<void()> function) {
  const auto count_descriptors = [] {
    return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
  };
  const auto run_thread = [](void* argument) -> void* {
    while (true) (*static_cast<std::function<void()>*>(argument))();
  };
  const std::ptrdiff_t initial_count = count_descriptors();
  for (int index = 0; index < 500; ++index) {
    pthread_t thread{};
    EXPECT_EQ(pthread_create(&thread, nullptr, run_thread, &function), 0);
    std::this_thread::sleep_for(index * 1us);
    pthread_cancel(thread);
    EXPECT_EQ(pthread_join(thread, nullptr), 0);
  }
  return count_descriptors() - initial_count;
}

TEST_F(PieceBufferTest, CancelledOpeningOfAProducerLeaksNoDescriptor) {
  producer.reset();
  EXPECT_EQ(count_leaked_descriptors([&] { const PieceProducer other(directory.get_path()); }), 0);
}

TEST_F(FrameBufferTest, CancelledOpeningOfAConsumerLeaksNoDescriptor) {
  std::ofstream(directory.get_path() / kIdentityFileName) << "receiver\n";
  EXPECT_EQ(count_leaked_descriptors([&] { const FrameConsumer other(directory.get_path()); }), 0);
}

TEST_F(PieceBufferTest, CancelledThreadCanPollAndCloseTheProducer) {
  poll_events();
  EXPECT_FALSE(run_with_pending_cancellation([&] { std::ignore = producer->prepare_to_wait(); }));
  store.reset();
  remove(buffer_path);  // Closing then also frees the region.
  EXPECT_FALSE(run_with_pending_cancellation([&] { producer.reset(); }));
}

TEST_F(FrameBufferTest, CancelledThreadCanFinishItsFramesAndCloseTheConsumer) {
  offer_frame(0, 0);
  offer_frame(1, 1);
  EXPECT_FALSE(run_with_pending_cancellation([&] {
    consumer->release_frame(consumer->acquire_frame(0s).value());
    std::ignore = consumer->acquire_frame(0s).value();  // This abandons it.
  }));
  EXPECT_FALSE(run_with_pending_cancellation([&] { consumer.reset(); }));
}

}  // namespace
}  // namespace tfb
