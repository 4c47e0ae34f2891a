#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>

#include <thread>

#include "frame_fixture.h"
#include "shm/frame_layout.h"
#include "shm/run_table_file.h"

namespace tfb {
namespace {

const std::vector<std::string> kNames{"a", "b", "c", "d", "e", "f"};

struct RunEndTest : FrameBufferTest {
  void publish_runs(std::vector<OpenRun> runs, bool is_complete = true) {
    store->publish_runs({std::move(runs), is_complete, kNames});
  }

  void process_frame(FrameConsumer& worker, FrameId frame_id) {
    offer_frame(0, frame_id);
    worker.release_frame(std::get<AcquiredFrame>(worker.acquire_event(0s).value()));
    store->poll_events();
  }

  static RunId take_ended_run(FrameConsumer& worker) {
    const auto event = worker.acquire_event(0s);
    return event ? std::get<RunEnd>(*event).run_id : 0;
  }
};

TEST_F(RunEndTest, EachWorkerWithAFrameOfTheRunGetsItsEndOnce) {
  FrameConsumer second(directory.get_path());
  FrameConsumer idle(directory.get_path());
  publish_runs({{1}, {2}});
  process_frame(*consumer, 10);
  process_frame(second, 11);
  publish_runs({{1}});
  EXPECT_EQ(take_ended_run(*consumer), 0);
  publish_runs({}, /*is_complete=*/false);
  EXPECT_EQ(take_ended_run(*consumer), 0);
  publish_runs({{3}});
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_EQ(take_ended_run(*consumer), 1);
  EXPECT_EQ(take_ended_run(*consumer), 0);
  EXPECT_EQ(take_ended_run(second), 1);
  EXPECT_EQ(take_ended_run(idle), 0);
}

TEST_F(RunEndTest, EventLoopWakesAfterAnotherWorkerHasClearedTheSignal) {
  publish_runs({{1}});
  process_frame(*consumer, 10);
  pollfd request{.fd = consumer->get_event_descriptor(), .events = POLLIN};
  EXPECT_EQ(take_ended_run(*consumer), 0);
  publish_runs({});
  EXPECT_FALSE(FrameConsumer(directory.get_path()).acquire_frame(0s));
  ASSERT_EQ(poll(&request, 1, 30'000), 1);
  EXPECT_EQ(take_ended_run(*consumer), 1);
}

TEST_F(RunEndTest, NoOtherWorkerClearsTheRepeatedSignal) {
  FrameConsumer other(directory.get_path());
  publish_runs({{1}});
  process_frame(*consumer, 10);
  pollfd request{.fd = consumer->get_event_descriptor(), .events = POLLIN};
  EXPECT_EQ(take_ended_run(*consumer), 0);
  publish_runs({});
  EXPECT_FALSE(other.acquire_frame(0s));
  ASSERT_EQ(poll(&request, 1, 30'000), 1);
  EXPECT_FALSE(other.acquire_frame(0s));
  EXPECT_EQ(poll(&request, 1, 0), 1);
  EXPECT_EQ(take_ended_run(*consumer), 1);
}

TEST_F(RunEndTest, RestartOfTheReceiverEndsNoRun) {
  publish_runs({{1}});
  process_frame(*consumer, 10);
  store.reset();
  EXPECT_EQ(take_ended_run(*consumer), 0);
  store.emplace(options);
  EXPECT_EQ(take_ended_run(*consumer), 0);
  publish_runs({});
  EXPECT_EQ(take_ended_run(*consumer), 1);
}

TEST_F(RunEndTest, FrameAfterTheEndIsLeftForANewConsumer) {
  publish_runs({{1}});
  process_frame(*consumer, 10);
  publish_runs({});
  ASSERT_EQ(take_ended_run(*consumer), 1);
  publish_runs({{1}});
  offer_frame(1, 11);
  EXPECT_THAT([&] { return consumer->acquire_event(0s); }, throws_message("run_id=1, whose end"));
  EXPECT_THAT(store->poll_events(), testing::IsEmpty());
  consumer.emplace(directory.get_path());
  EXPECT_FALSE(consumer->acquire_frame(0s).value().is_possible_redelivery());
}

TEST_F(RunEndTest, OutdatedFileEndsNoRunAndIsWrittenLater) {
  publish_runs({});
  const auto obstacle = directory.get_path() / (std::string(kRunTableName) + ".new");
  create_directory(obstacle);
  publish_runs({{1}});
  process_frame(*consumer, 10);
  EXPECT_EQ(take_ended_run(*consumer), 0);
  publish_runs({{2}});
  EXPECT_EQ(take_ended_run(*consumer), 0);
  remove(obstacle);
  store->poll_events();
  EXPECT_EQ(take_ended_run(*consumer), 1);
}

TEST_F(RunEndTest, FrameKeepsTheSenderNamesOfItsRun) {
  offer_frame(0, 9);
  const AcquiredFrame unnamed = consumer->acquire_frame(0s).value();
  publish_runs({{1}});
  offer_frame(1, 10);
  const AcquiredFrame first = consumer->acquire_frame(0s).value();
  publish_runs({{1, std::vector<std::string>{"", "", "removed"}}});
  offer_frame(2, 11);
  const AcquiredFrame second = consumer->acquire_frame(0s).value();
  EXPECT_EQ(unnamed.get_sender_name(2), "");
  EXPECT_EQ(first.get_sender_name(2), "c");
  EXPECT_EQ(first.get_sender_name(5), "f");
  EXPECT_EQ(second.get_sender_name(2), "removed");
  EXPECT_EQ(second.get_sender_name(5), "");
  EXPECT_THROW(first.get_sender_name(3), std::invalid_argument);
}

TEST_F(FrameBufferTest, OfferEndsAtItsDeadlineWithoutTheReceiverAndResumesWithALaterOne) {
  offer_frame(0, 10);
  const TimePoint deadline = std::chrono::steady_clock::now() + 20ms;
  store->set_offer_deadline(deadline);
  std::this_thread::sleep_until(deadline);
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), testing::IsEmpty());
  // A client of release 0.3.0 tests only this lock.
  const MappedFile file(directory.get_path() / kFrameBufferName, O_RDWR, PROT_READ);
  EXPECT_FALSE(file.is_locked_elsewhere(FrameLayout(file).slots[0].offer_token.load()));
  store->set_offer_deadline(deadline + 1h);
  EXPECT_FALSE(consumer->acquire_frame(0s).value().is_possible_redelivery());
}

TEST_F(FrameBufferTest, FrameIsAPossibleRedeliveryIfItIsAcquiredAfterTheRedeliveryTime) {
  offer_frame(0, 10);
  offer_frame(1, 11);
  store->set_redelivery_time(std::chrono::steady_clock::now() - 1s);
  const AcquiredFrame first = consumer->acquire_frame(0s).value();
  EXPECT_TRUE(first.is_possible_redelivery());
  store->set_redelivery_time(std::chrono::steady_clock::now() + 1h);
  EXPECT_FALSE(consumer->acquire_frame(0s).value().is_possible_redelivery());
}

TEST_F(RunEndTest, RunEndsOnAFullFileSystem) {
  publish_runs({{1}});
  process_frame(*consumer, 10);
  std::filesystem::create_symlink("/dev/full",
                                  directory.get_path() / (std::string(kRunTableName) + ".new"));
  publish_runs({});
  store.reset();
  EXPECT_EQ(take_ended_run(*consumer), 1);
}

}  // namespace
}  // namespace tfb
