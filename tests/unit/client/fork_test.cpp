// Clients in a process that forks, gets signals, or has a closed standard stream.
#include <sys/mman.h>
#include <sys/syscall.h>

#include <barrier>
#include <future>
#include <thread>

#include "frame_fixture.h"
#include "piece_fixture.h"
#include "shm/frame_layout.h"
#include "tfb/frame_monitor.h"
#include "tfb/tfb.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Returns the result of `check` in a forked child.
bool check_in_child(const std::function<bool()>& check) {
  return ChildProcess([&] { _exit(check() ? 0 : 1); }).wait_for_status() == 0;
}

bool is_misuse(const std::function<void()>& call) {
  try {
    call();
  } catch (const std::logic_error&) {
    return true;
  }
  return false;
}

TEST_F(FrameBufferTest, ForkedChildThatDestroysTheConsumerLeavesItsFrameHeld) {
  offer_frame(0, 10);
  std::optional<AcquiredFrame> frame = consumer->acquire_frame(0s);
  ASSERT_GE(consumer->get_event_descriptor(), 0);
  ASSERT_TRUE(check_in_child([&] {
    frame.reset();
    consumer.reset();
    return true;
  }));
  EXPECT_THAT(store->poll_events(), IsEmpty());
  offer_frame(1, 11);
  EXPECT_FALSE(store->get_worker_status().is_absent);
  consumer->release_frame(std::move(frame).value());
  EXPECT_THAT(store->poll_events(), ElementsAre(SlotEvent{SlotEvent::Kind::kReleased, 0}));
}

TEST_F(FrameBufferTest, ForkedChildCanNeitherAcquireNorRelease) {
  offer_frame(0, 10);
  offer_frame(1, 11);
  AcquiredFrame frame = consumer->acquire_frame(0s).value();
  EXPECT_TRUE(check_in_child([&] {
    return is_misuse([&] { std::ignore = consumer->acquire_frame(0s); }) &&
           is_misuse([&] { consumer->release_frame(std::move(frame)); });
  }));
  EXPECT_THAT(store->poll_events(), IsEmpty());
  EXPECT_EQ(consumer->acquire_frame(0s).value().get_view().frame_id, 11);
}

TEST_F(FrameBufferTest, ForkedChildThatClosesTheCConsumerLeavesItsFrameHeld) {
  offer_frame(0, 10);
  tfb_consumer* handle = nullptr;
  const tfb_frame* frame = nullptr;
  ASSERT_EQ(tfb_open_consumer(directory.get_path().c_str(), 0, &handle), TFB_OK);
  ASSERT_EQ(tfb_acquire_frame(handle, 0, &frame), TFB_OK);
  EXPECT_TRUE(check_in_child([&] {
    const tfb_status status = tfb_acquire_frame(handle, 0, &frame);
    tfb_close_consumer(handle);
    return status == TFB_INVALID_ARGUMENT;
  }));
  EXPECT_THAT(store->poll_events(), IsEmpty());
  tfb_close_consumer(handle);
}

TEST_F(FrameBufferTest, MonitorSamplesInParentAndChild) {
  FrameMonitor monitor(directory.get_path());
  offer_frame(0, 10);
  EXPECT_TRUE(check_in_child([&] { return monitor.sample_frame(0s).has_value(); }));
  EXPECT_TRUE(monitor.sample_frame(0s));
}

TEST_F(FrameBufferTest, NeitherAMonitorNorTheChildOfAClosedConsumerCountsAsAWorker) {
  const FrameMonitor monitor(directory.get_path());
  const ChildProcess child(pause);
  consumer.reset();
  offer_frame(0, 10);
  EXPECT_TRUE(store->get_worker_status().is_absent);
}

TEST_F(FrameBufferTest, ReleaseAppliesOnlyToTheAcquiredFrame) {
  offer_frame(0, 10);
  AcquiredFrame frame = consumer->acquire_frame(0s).value();
  const MappedFile file(directory.get_path() / kFrameBufferName, O_RDWR, PROT_READ | PROT_WRITE);
  SlotHeader& slot = FrameLayout(file).slots[0];
  slot.table_checksum.store(make_frame_header(1, 11, {}).checksum);
  consumer->release_frame(std::move(frame));
  EXPECT_FALSE(slot.is_released());
}

TEST_F(PieceBufferTest, ForkedChildCanNeitherPublishNorTakeAnEvent) {
  publish_text(0, "a");
  finish_piece(poll_pieces().at(0));
  EXPECT_TRUE(check_in_child([&] {
    const bool is_refused = is_misuse([&] {
                              std::ignore = producer->skip_frame({1, 1});
                            }) &&
                            is_misuse([&] { std::ignore = producer->loan_buffer(1); }) &&
                            is_misuse([&] { poll_events(); }) &&
                            is_misuse([&] { producer->wait_for_events(0s); });
    producer.reset();
    return is_refused;
  }));
  EXPECT_THAT(poll_pieces(), IsEmpty());
  EXPECT_THAT(poll_events(), ElementsAre("0 saved", "0 released"));
  EXPECT_THAT([&] { PieceProducer(directory.get_path(), 0s); }, throws_message("another producer"));
}

TEST_F(PieceBufferTest, CProducerRefusesAForkedChildAndReopensWhileOneLives) {
  producer.reset();
  tfb_producer* handle = nullptr;
  ASSERT_EQ(tfb_open_producer(directory.get_path().c_str(), 0, &handle), TFB_OK);
  const tfb_piece_id id{1, 0, 0};
  EXPECT_TRUE(check_in_child([&] { return tfb_skip_frame(handle, &id) == TFB_INVALID_ARGUMENT; }));
  const ChildProcess child(pause);
  tfb_close_producer(handle);
  EXPECT_NO_THROW(producer.emplace(directory.get_path(), 0s));
}

// Interrupts the calling thread with a handled signal, and then calls `finish`.
std::future<void> interrupt_this_thread(const std::function<void()>& finish) {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  sigaction(SIGUSR1, &action, nullptr);
  return std::async(std::launch::async, [finish, thread = pthread_self()] {
    for (int count = 0; count < 20; ++count) {
      pthread_kill(thread, SIGUSR1);
      std::this_thread::sleep_for(1ms);
    }
    finish();
  });
}

TEST_F(FrameBufferTest, SignalsEndTheWaitOfNeitherAConsumerNorAMonitor) {
  FrameMonitor monitor(directory.get_path());
  auto interruption = interrupt_this_thread([&] { offer_frame(0, 10); });
  EXPECT_TRUE(monitor.sample_frame(60s));
  interruption.get();
  const auto first_frame = consumer->acquire_frame(0s);
  interruption = interrupt_this_thread([&] { offer_frame(1, 11); });
  EXPECT_EQ(consumer->acquire_frame(60s).value().get_view().frame_id, 11);
}

TEST_F(PieceBufferTest, ThreadOfTheProducerTakesNoSignalThatTheProgramBlocksLater) {
  producer.reset();
  EXPECT_TRUE(check_in_child([&] {
    producer.emplace(directory.get_path());
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    kill(getpid(), SIGTERM);
    int number = 0;
    return sigwait(&signals, &number) == 0 && number == SIGTERM;
  }));
}

TEST_F(FrameBufferTest, ClientOpensNoFileAsAStandardStream) {
  EXPECT_TRUE(check_in_child([&] {
    const std::array streams{STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO};
    for (const int stream : streams) close(stream);
    const FrameConsumer own_consumer(directory.get_path());
    return std::ranges::all_of(streams, [](int stream) { return fcntl(stream, F_GETFD) < 0; });
  }));
}

TEST_F(FrameBufferTest, NoThreadOpensAFileAsAStandardStream) {
  EXPECT_TRUE(check_in_child([&] {
    // The C library and the sanitizers use descriptors of their own when a thread starts or ends,
    // so standard output is closed only between those times.
    constexpr int kThreadCount = 4;
    std::barrier started(kThreadCount, []() noexcept { close(STDOUT_FILENO); });
    std::barrier finished(kThreadCount);
    const auto open_files = [&] {
      open_file(directory.get_path() / kFrameBufferName, O_RDWR);
      started.arrive_and_wait();
      for (int count = 0; count < 20'000; ++count) {
        const auto file = open_file(directory.get_path() / kFrameBufferName, O_RDWR);
        // ThreadSanitizer would report a write() to the closed descriptor as a race of this test.
        if (file.get() == STDOUT_FILENO || syscall(SYS_write, STDOUT_FILENO, "", 0) == 0) _exit(1);
      }
      finished.arrive_and_wait();
    };
    std::vector<std::thread> threads(kThreadCount);
    for (std::thread& thread : threads) thread = std::thread(open_files);
    for (std::thread& thread : threads) thread.join();
    return fcntl(STDOUT_FILENO, F_GETFD) < 0;
  }));
}

}  // namespace
}  // namespace tfb
