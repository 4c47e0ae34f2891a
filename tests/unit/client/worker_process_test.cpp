// What the receiver learns about the process that holds a slot.
#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include "frame_fixture.h"
#include "shm/frame_layout.h"
#include "slot_lock.h"

namespace tfb {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

SlotEvent make_loss(SlotIndex slot_index) { return {SlotEvent::Kind::kWorkerLost, slot_index}; }

TEST_F(FrameBufferTest, StatusHasTheIdOfAWorkerInTheReceiversPidNamespace) {
  offer_frame(0, 10);
  ChildProcess container([&] {
    if (unshare(CLONE_NEWPID) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWPID) != 0) _exit(2);
    std::array<int, 2> descriptors{};
    check_system_call(pipe(descriptors.data()), "pipe");
    const pid_t worker_id = check_system_call(fork(), "fork");
    if (worker_id == 0) {
      const auto frame = consumer.emplace(directory.get_path()).acquire_frame(0s);
      close(descriptors[1]);
      pause();
    }
    // The slot's lock precedes the worker's id, so this waits until acquire_frame has returned.
    close(descriptors[1]);
    char byte = 0;
    std::ignore = read(descriptors[0], &byte, 1);
    const auto held_slots = store->get_worker_status().held_slots;
    kill(worker_id, SIGKILL);
    _exit(static_cast<pid_t>(held_slots.at(0).process_id) == worker_id ? 0 : 1);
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

TEST_F(FrameBufferTest, ExitCountsForEveryFrameOfTheProcess) {
  for (SlotIndex index = 0; index < 2; ++index) offer_frame(index, index);
  ChildProcess([&] {
    std::array consumers{FrameConsumer(directory.get_path()), FrameConsumer(directory.get_path())};
    const std::array frames{consumers[0].acquire_frame(0s), consumers[1].acquire_frame(0s)};
    _exit(0);
  }).wait_for_status();
  for (const SlotIndex index : {0, 1}) wait_until_slot_is_unlocked(directory.get_path(), index);
  EXPECT_THAT(store->poll_events(), ElementsAre(make_loss(0), make_loss(1)));
  const auto has_one_loss = testing::Field(&StoredSlot::lost_worker_count, 1);
  EXPECT_THAT(store.emplace(options).get_stored_slots(), ElementsAre(has_one_loss, has_one_loss));
}

// The process keeps its identity, but loses the locks of its first program without any flag.
TEST_F(FrameBufferTest, OneScanFindsAllLossesOfAWorkerThatHasReplacedItsProgram) {
  constexpr SlotIndex kSlotCount = 304;
  constexpr SlotIndex kFirstLostIndex = 301;
  consumer.reset();
  options.slot_count = kSlotCount;
  store.emplace(options);
  consumer.emplace(directory.get_path());
  const MappedFile file(directory.get_path() / kFrameBufferName, O_RDWR, PROT_READ | PROT_WRITE);
  const FrameLayout layout(file);
  std::vector<SlotEvent> expected_events;
  for (SlotIndex index = kFirstLostIndex; index < kSlotCount; ++index) {
    offer_frame(index, index);
    ASSERT_TRUE(consumer->acquire_frame(0s));
    layout.slots[index].is_abandoned.store(0);
    expected_events.push_back(make_loss(index));
  }
  std::vector<AcquiredFrame> frames;
  for (SlotIndex index = 0; index < kFirstLostIndex; ++index) {
    offer_frame(index, index);
    frames.push_back(consumer->acquire_frame(0s).value());
  }
  EXPECT_EQ(store->poll_events(), expected_events);
}

}  // namespace
}  // namespace tfb
