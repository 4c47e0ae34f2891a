// What the receiver learns about the process that holds a slot.
#include <gtest/gtest-spi.h>
#include <sched.h>

#include "frame_fixture.h"

namespace tfb {
namespace {

using testing::ElementsAre;

SlotEvent make_loss(SlotIndex slot_index, bool is_worker_shared) {
  return {SlotEvent::Kind::kWorkerLost, slot_index, is_worker_shared};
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

TEST_F(FrameBufferTest, LossIsSharedIfTheProcessHeldAnotherFrame) {
  for (SlotIndex index = 0; index < 3; ++index) offer_frame(index, index);
  std::optional<AcquiredFrame> first = consumer->acquire_frame(0s);
  std::optional<AcquiredFrame> second = consumer->acquire_frame(0s);
  ChildProcess([&] {
    std::ignore = FrameConsumer(directory.get_path()).acquire_frame(0s).has_value();
  }).wait_for_status();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(2, false)));
  first.reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, true)));
  second.reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(1, true)));

  store->offer_slot(0, true);
  ASSERT_TRUE(consumer->acquire_frame(0s));
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, false)));
  EXPECT_EQ(store.emplace(options).get_stored_slots().at(0).lost_worker_count, 1);
}

TEST_F(FrameBufferTest, AbandonedFrameIsNotSharedWithAnotherConsumerOfTheProcess) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  const auto held = consumer->acquire_frame(0s);
  ASSERT_TRUE(FrameConsumer(directory.get_path()).acquire_frame(0s).has_value());
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(1, false)));
}

TEST_F(FrameBufferTest, FramesThatOneConsumerAbandonsBeforeOnePollAreShared) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  std::array frames{consumer->acquire_frame(0s), consumer->acquire_frame(0s)};
  for (auto& frame : frames) frame.reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, true), make_loss(1, true)));
}

TEST_F(FrameBufferTest, FramesThatAreAbandonedAfterOneOfAnotherConsumerAreShared) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  FrameConsumer other_consumer(directory.get_path());
  std::array frames{consumer->acquire_frame(0s), other_consumer.acquire_frame(0s)};
  frames[0].reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, false)));
  frames[1].reset();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(1, true)));
}

TEST_F(FrameBufferTest, KnownIssueHealthyFrameThatAnExitAbandonsFirstIsNotShared) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  ChildProcess([&] {
    std::array consumers{FrameConsumer(directory.get_path()), FrameConsumer(directory.get_path())};
    std::array frames{consumers[0].acquire_frame(0s), consumers[1].acquire_frame(0s)};
    for (auto& frame : frames) frame.reset();
    _exit(1);
  }).wait_for_status();
  const auto events = store->poll_events();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(events, ElementsAre(make_loss(0, true), make_loss(1, true))),
                          "element #0");
}

TEST_F(FrameBufferTest, KnownIssueCorruptFramesOfTwoThreadsAreShared) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  FrameConsumer other_consumer(directory.get_path());
  std::array frames{consumer->acquire_frame(0s), other_consumer.acquire_frame(0s)};
  for (auto& frame : frames) frame.reset();  // The process continues.
  const auto events = store->poll_events();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(events, ElementsAre(make_loss(0, false), make_loss(1, false))), "element #1");
}

TEST_F(FrameBufferTest, ExitIsSharedByAllConsumersOfTheProcess) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  ChildProcess([&] {
    std::array consumers{FrameConsumer(directory.get_path()), FrameConsumer(directory.get_path())};
    const std::array frames{consumers[0].acquire_frame(0s), consumers[1].acquire_frame(0s)};
    _exit(0);
  }).wait_for_status();
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, true), make_loss(1, true)));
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
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0, false), make_loss(1, false)));
}

}  // namespace
}  // namespace tfb
