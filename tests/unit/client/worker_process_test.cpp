// What the receiver learns about the process that holds a slot.
#include <fcntl.h>
#include <gtest/gtest-spi.h>
#include <sched.h>
#include <sys/mman.h>

#include <thread>

#include "frame_fixture.h"
#include "shm/frame_layout.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr WorkerSurvival kOwnError{.is_own_error = true};

SlotEvent make_loss(SlotIndex slot_index, WorkerLoss loss = {}) {
  return {SlotEvent::Kind::kWorkerLost, slot_index, loss};
}

SlotEvent make_survival(SlotIndex slot_index, WorkerSurvival survival = {}) {
  return {SlotEvent::Kind::kWorkerSurvived, slot_index, {}, survival};
}

TEST_F(FrameBufferTest, StatusHasTheIdOfAWorkerInTheReceiversPidNamespace) {
  offer_frame(0, 10);
  ChildProcess container([&] {
    if (unshare(CLONE_NEWPID) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWPID) != 0) _exit(2);
    const pid_t worker_id = fork();
    if (worker_id == 0) {
      const auto frame = consumer.emplace(directory.get_path()).acquire_frame(0s);
      pause();
    }
    while (store->get_worker_status().held_slots.empty()) usleep(1000);
    const auto reported_id =
        static_cast<pid_t>(store->get_worker_status().held_slots[0].process_id);
    kill(worker_id, SIGKILL);
    _exit(reported_id == worker_id ? 0 : 1);
  });
  const int status = container.wait_for_status();
  if (WEXITSTATUS(status) == 2) GTEST_SKIP() << "this process may not create a PID namespace";
  EXPECT_EQ(status, 0);
}

TEST_F(FrameBufferTest, StatusHasTheIdOfAWorkerWhoseProcessHasClosedAnotherConsumer) {
  offer_frame(0, 10);
  const auto frame = consumer->acquire_frame(0s);
  { const FrameConsumer other_consumer(directory.get_path()); }
  EXPECT_EQ(store->get_worker_status().held_slots.at(0).process_id, getpid());
}

TEST_F(FrameBufferTest, OfferedSlotCountsAsHeldWhileItIsLocked) {
  offer_frame(0, 10);
  const MappedFile worker_file(directory.get_path() / kFrameBufferName, O_RDWR, PROT_READ);
  ASSERT_TRUE(worker_file.try_lock(get_slot_lock_offset(0)));
  EXPECT_THAT(store->get_worker_status().held_slots, testing::SizeIs(1));
  EXPECT_FALSE(store->get_worker_status().has_open_offer);

  worker_file.unlock(get_slot_lock_offset(0));
  EXPECT_THAT(store->poll_events(), IsEmpty());
  EXPECT_THAT(store->get_worker_status().held_slots, IsEmpty());
  EXPECT_TRUE(store->get_worker_status().has_open_offer);
}

TEST_F(FrameBufferTest, StatusOmitsTheIdOfAnExitedWorkerWhoseChildKeepsItsFrame) {
  for (const SlotIndex index : {0, 1}) {
    offer_frame(index, index);
    std::array<int, 2> descriptors{};
    check_system_call(pipe(descriptors.data()), "pipe");
    const FileDescriptor read_end(descriptors[0]);
    FileDescriptor write_end(descriptors[1]);
    const pid_t worker_id = check_system_call(fork(), "fork");
    if (worker_id == 0) {
      write_end = {};
      const auto frame = consumer.emplace(directory.get_path()).acquire_frame(0s);
      char byte = 0;
      if (fork() == 0) std::ignore = read(read_end.get(), &byte, 1);  // Until write_end is closed.
      _exit(0);
    }
    // The second worker remains a zombie.
    siginfo_t exit_info{};
    ASSERT_EQ(waitid(P_PID, worker_id, &exit_info, WEXITED | (index == 1 ? WNOWAIT : 0)), 0);
    const auto held_slots = store->get_worker_status().held_slots;
    EXPECT_THAT(store->poll_events(), testing::Not(testing::Contains(make_loss(index))));
    ASSERT_FALSE(held_slots.empty());
    EXPECT_EQ(held_slots.back().slot_index, index);
    EXPECT_EQ(held_slots.back().process_id, 0);
    waitpid(worker_id, nullptr, 0);
  }
}

TEST_F(FrameBufferTest, LossNamesTheOtherFramesOfItsProcess) {
  for (SlotIndex index = 0; index < 3; ++index) offer_frame(index, index);
  FrameConsumer other_consumer(directory.get_path());
  std::optional<AcquiredFrame> first = consumer->acquire_frame(0s);
  std::optional<AcquiredFrame> second = other_consumer.acquire_frame(0s);
  ChildProcess([&] {
    std::ignore = FrameConsumer(directory.get_path()).acquire_frame(0s).has_value();
  }).wait_for_status();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(2)));
  first.reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, {get_slot_bit(1)})));
  second.reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(1)));

  const auto& slots = store.emplace(options).get_stored_slots();
  EXPECT_EQ(slots.at(0).lost_worker_count, 0);
  EXPECT_EQ(slots.at(1).lost_worker_count, 0);
  EXPECT_EQ(slots.at(2).lost_worker_count, 1);
  EXPECT_EQ(slots.at(0).ambiguous_loss_count, 1);
  EXPECT_EQ(slots.at(1).ambiguous_loss_count, 1);
  EXPECT_EQ(slots.at(2).ambiguous_loss_count, 0);
}

TEST_F(FrameBufferTest, FramesThatAnExitAbandonsOneAtATimeHaveNoSurvivingWorker) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  ChildProcess([&] {
    std::array consumers{FrameConsumer(directory.get_path()), FrameConsumer(directory.get_path())};
    std::array frames{consumers[0].acquire_frame(0s), consumers[1].acquire_frame(0s)};
    for (auto& frame : frames) frame.reset();
    _exit(1);
  }).wait_for_status();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, {get_slot_bit(1)}), make_loss(1)));
}

TEST_F(FrameBufferTest, OnlyTheConsumerThatAbandonedAFrameShowsThatItsWorkerSurvived) {
  FrameConsumer other_consumer(directory.get_path());
  offer_frame(0, 10);
  ASSERT_TRUE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0)));
  offer_frame(1, 11);
  ASSERT_TRUE(other_consumer.acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(1, {.follows_loss = true})));

  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_TRUE(is_readable(store->get_event_descriptor()));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_survival(0)));
  EXPECT_THAT(store->poll_events(), IsEmpty());
}

TEST_F(FrameBufferTest, FrameThatIsAcquiredAfterAnAbandonmentAndBeforeThePollDoesNotOverlap) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  ASSERT_TRUE(consumer->acquire_frame(0s));
  std::optional<AcquiredFrame> frame = consumer->acquire_frame(0s);
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0), make_survival(0, kOwnError)));
  frame.reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(1, {.follows_loss = true})));
}

TEST_F(FrameBufferTest, SurvivalShowsThatAConsumerAbandonedABatch) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  std::array frames{consumer->acquire_frame(0s), consumer->acquire_frame(0s)};
  for (auto& frame : frames) frame.reset();
  ASSERT_EQ(store->poll_events().size(), 2);
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_survival(0, {.is_of_batch = true}),
                                                make_survival(1, {.is_of_batch = true})));
}

TEST_F(FrameBufferTest, NewConsumerShowsASurvivalOnlyOnTheThreadThatAbandonedTheFrame) {
  offer_frame(0, 10);
  ASSERT_TRUE(consumer->acquire_frame(0s));
  consumer.reset();
  std::thread([&] { const FrameConsumer other_consumer(directory.get_path()); }).join();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0)));
  consumer.emplace(directory.get_path());
  EXPECT_THAT(store->poll_events(), ElementsAre(make_survival(0, kOwnError)));
}

// As an asyncio supervisor does: one task fails, and it cancels another and starts new ones.
TEST_F(FrameBufferTest, NewConsumerShowsNoSurvivalIfItsThreadHasAbandonedSeveralFrames) {
  FrameConsumer other_consumer(directory.get_path());
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  ASSERT_TRUE(consumer->acquire_frame(0s));
  ASSERT_TRUE(other_consumer.acquire_frame(0s));
  consumer.emplace(directory.get_path());
  EXPECT_THAT(store->poll_events(),
              ElementsAre(make_loss(0), make_loss(1, {.follows_loss = true})));
}

// As a supervisor does that restarts its loops on a thread pool.
TEST_F(FrameBufferTest, NewConsumerShowsNoSurvivalIfAllConsumersClosedAfterSeveralAbandonments) {
  ASSERT_FALSE(consumer->acquire_frame(0s));
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  std::thread([&] { ASSERT_TRUE(FrameConsumer(directory.get_path()).acquire_frame(0s)); }).join();
  ASSERT_TRUE(consumer->acquire_frame(0s));
  consumer.emplace(directory.get_path());
  EXPECT_THAT(store->poll_events(),
              ElementsAre(make_loss(0), make_loss(1, {.follows_loss = true})));
}

// An expected failure. A thread that is cancelled after another's error, and creates its next
// consumer itself while others are open, makes the same calls as one that has handled its own
// error.
TEST_F(FrameBufferTest, KnownIssueCancelledThreadThatCreatesAConsumerShowsASurvival) {
  ASSERT_FALSE(consumer->acquire_frame(0s));
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  std::thread([&] { ASSERT_TRUE(FrameConsumer(directory.get_path()).acquire_frame(0s)); }).join();
  ASSERT_TRUE(FrameConsumer(directory.get_path()).acquire_frame(0s));
  const FrameConsumer next_consumer(directory.get_path());
  const auto events = store->poll_events();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(events, testing::Not(testing::Contains(make_survival(1, kOwnError)))), "events");
}

TEST_F(FrameBufferTest, RepeatedAbandonmentFollowsNoLossIfTheProcessHasReplacedAllConsumers) {
  const auto abandon_frame = [&](SlotIndex index) {
    store->offer_slot(index, false);
    std::thread([&] { ASSERT_TRUE(FrameConsumer(directory.get_path()).acquire_frame(0s)); }).join();
    return store->poll_events().at(0).loss.follows_loss;
  };
  ASSERT_FALSE(consumer->acquire_frame(0s));
  const FrameConsumer idle_consumer(directory.get_path());
  for (SlotIndex index = 0; index < 2; ++index) seal_frame(index, index);
  EXPECT_FALSE(abandon_frame(0));
  EXPECT_TRUE(abandon_frame(0));
  consumer.reset();
  EXPECT_TRUE(abandon_frame(1));
  EXPECT_FALSE(abandon_frame(0));
}

TEST_F(FrameBufferTest, OnlyAnOlderConsumerShowsThatRepeatedAbandonmentsEndedOnlyTheirThreads) {
  FrameConsumer first_consumer(directory.get_path());
  FrameConsumer second_consumer(directory.get_path());
  const auto process_frame = [&](FrameConsumer& worker, SlotIndex index) {
    offer_frame(index, index);
    worker.release_frame(worker.acquire_frame(0s).value());
    return store->poll_events();
  };
  const auto abandon_frame = [&](FrameConsumer& worker) {
    store->offer_slot(0, false);
    std::thread([&] { ASSERT_TRUE(worker.acquire_frame(0s)); }).join();
    return store->poll_events();
  };
  seal_frame(0, 10);
  EXPECT_THAT(abandon_frame(first_consumer), ElementsAre(make_loss(0)));
  EXPECT_THAT(process_frame(*consumer, 1), testing::SizeIs(1));
  EXPECT_THAT(abandon_frame(second_consumer),
              ElementsAre(make_loss(0, {.follows_loss = true, .is_repeat = true})));
  FrameConsumer new_consumer(directory.get_path());
  EXPECT_THAT(process_frame(new_consumer, 2), testing::SizeIs(1));
  store->clear_slot(1);
  EXPECT_THAT(process_frame(*consumer, 1),
              ElementsAre(SlotEvent{SlotEvent::Kind::kReleased, 1},
                          make_survival(0, {.loss_age = 1, .is_own_error = true}),
                          make_survival(0, kOwnError)));
}

TEST_F(FrameBufferTest, StopFollowsARepeatOnceItsProcessHasNoConsumer) {
  seal_frame(0, 10);
  ASSERT_FALSE(consumer->acquire_frame(0s));
  for (int count = 0; count < 2; ++count) {
    store->offer_slot(0, false);
    std::thread([&] { ASSERT_TRUE(FrameConsumer(directory.get_path()).acquire_frame(0s)); }).join();
    EXPECT_THAT(store->poll_events(), testing::SizeIs(1));
  }
  consumer.reset();
  EXPECT_THAT(store->poll_events(), IsEmpty());
  consumer.emplace(directory.get_path());
  EXPECT_THAT(store->poll_events(), IsEmpty());
  consumer.reset();
  EXPECT_THAT(store->poll_events(), IsEmpty());
  EXPECT_THAT(store->poll_events(), ElementsAre(SlotEvent{SlotEvent::Kind::kWorkerStopped, 0}));
}

TEST_F(FrameBufferTest, RestartedReceiverKnowsThatAProcessMayBeExiting) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  FrameConsumer other_consumer(directory.get_path());
  std::array frames{consumer->acquire_frame(0s), other_consumer.acquire_frame(0s)};
  frames[0].reset();
  store.emplace(options);
  frames[1].reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(1, {.follows_loss = true})));

  store.emplace(options);
  offer_frame(2, 2);
  ASSERT_TRUE(other_consumer.acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(2, {.follows_loss = true})));
  EXPECT_THAT(store.emplace(options).get_stored_slots(),
              testing::Each(testing::Field(&StoredSlot::lost_worker_count, 0)));
}

TEST_F(FrameBufferTest, LateSurvivalAppliesOnlyToItsOwnDeliveryAndFrame) {
  FrameConsumer other_consumer(directory.get_path());
  seal_frame(0, 10);
  for (FrameConsumer* worker : {&*consumer, &other_consumer}) {
    store->offer_slot(0, false);
    ASSERT_TRUE(worker->acquire_frame(0s));
    ASSERT_EQ(store->poll_events().size(), 1);
  }
  EXPECT_FALSE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_survival(0, {.loss_age = 1})));

  seal_frame(0, 11);
  for (int count = 0; count < 2; ++count) {
    store->offer_slot(0, false);
    ChildProcess([&] {
      const auto frame = consumer.emplace(directory.get_path()).acquire_frame(0s);
      _exit(0);
    }).wait_for_status();
    ASSERT_THAT(store->poll_events(), ElementsAre(make_loss(0)));
  }
  EXPECT_FALSE(other_consumer.acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), IsEmpty());
}

TEST_F(FrameBufferTest, ExitIsSharedByAllConsumersOfTheProcess) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  ChildProcess([&] {
    std::array consumers{FrameConsumer(directory.get_path()), FrameConsumer(directory.get_path())};
    const std::array frames{consumers[0].acquire_frame(0s), consumers[1].acquire_frame(0s)};
    _exit(0);
  }).wait_for_status();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, {get_slot_bit(1)}), make_loss(1)));
}

TEST_F(FrameBufferTest, ExitsOfContainersWithTheSameProcessIdAreNotShared) {
  for (SlotIndex index = 0; index < 2; ++index) {
    offer_frame(index, index);
    const int status =
        ChildProcess([&] {
          if (unshare(CLONE_NEWPID) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWPID) != 0) _exit(2);
          ChildProcess([&] {
            const auto frame = consumer.emplace(directory.get_path()).acquire_frame(0s);
            _exit(0);
          }).wait_for_status();
          _exit(0);
        }).wait_for_status();
    if (WEXITSTATUS(status) == 2) GTEST_SKIP() << "this process may not create a PID namespace";
  }
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0), make_loss(1)));
}

}  // namespace
}  // namespace tfb
