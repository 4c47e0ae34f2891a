// A pending pthread_cancel does not unwind a call that does not wait, which would end the process.
#include <pthread.h>

#include <functional>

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
