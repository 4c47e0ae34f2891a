// Workers that hold several frames, and exit if one of them is corrupt.
#include <gmock/gmock.h>

#include <set>

#include "base/codec.h"
#include "protocol/messages.h"
#include "receiver/receiver.h"

namespace tfb {
namespace {

constexpr std::uint32_t kBatchSlotCount = 6;
constexpr FrameId kBatchFrameCount = 60;
constexpr FrameId kHungFrameId = 4;

struct BatchCase {
  std::uint32_t max_delivery_count = 3;
  std::size_t min_batch_size = 1;  // The worker waits until it has this many frames.
  std::size_t max_batch_size = kBatchSlotCount;
  int hung_delivery_number = 0;  // Another worker takes this delivery of kHungFrameId, and hangs.
};

// Plays the scheduler, the transport and the worker. Every fifth frame is corrupt.
class BatchWorkerTest : public testing::TestWithParam<BatchCase>, ReceiverOutput {
 protected:
  void run_step() {
    while (view_.frames.size() < kBatchSlotCount) {
      ++view_.assignment_count;
      view_.frames.push_back({{1, next_frame_id_++}, AttemptId{view_.assignment_count}});
      view_.frames.back().is_quarantine_allowed = true;
    }
    send_view();
    for (ListedFrame& frame : view_.frames) {
      receiver_.complete_assembly(std::exchange(frame.attempt, {}));
      frame.is_saved = true;
    }
    send_view();
    if (batch_.size() >= GetParam().min_batch_size) finish_batch();
    for (const SlotIndex index : std::exchange(quarantined_slots_, {})) {
      receiver_.complete_quarantine(index);
      remove_frame(index, failed_ids_);
    }
    WorkerStatus status;
    for (const auto* slots : {&batch_, &hung_slots_}) {
      for (const SlotIndex index : *slots) status.held_slots.push_back({index});
    }
    receiver_.set_worker_status(status);
    receiver_.advance_time(now_ += 100ms);
  }

  static bool is_corrupt(FrameId frame_id) { return frame_id % 5 == 4; }

  std::set<FrameId> released_ids_;
  std::set<FrameId> failed_ids_;

 private:
  void send_view() {
    ++view_.position;
    ASSERT_TRUE(receiver_.receive_message(encode(ReceiverMessage{view_}), now_));
    receiver_.advance_time(now_);
  }

  void finish_batch() {
    const auto end = batch_.begin() + static_cast<std::ptrdiff_t>(
                                          std::min(batch_.size(), GetParam().max_batch_size));
    const std::vector batch(batch_.begin(), end);
    batch_.erase(batch_.begin(), end);
    const bool exits =
        std::ranges::any_of(batch, [&](auto index) { return is_corrupt(ids_[index]); });
    for (const SlotIndex index : batch) {
      if (exits) {
        receiver_.record_worker_loss(index);
      } else {
        receiver_.release_slot(index);
        remove_frame(index, released_ids_);
      }
    }
  }

  void remove_frame(SlotIndex index, std::set<FrameId>& ids) {
    ids.insert(ids_[index]);
    std::erase_if(view_.frames,
                  [&](const auto& frame) { return frame.key.frame_id == ids_[index]; });
  }

  void begin_assembly(const Assembly& assembly) override {
    ids_[assembly.slot_index] = assembly.key.frame_id;
  }
  void offer_slot(SlotIndex index, bool /*is_marked*/) override {
    const bool hangs = ids_[index] == kHungFrameId &&
                       ++hung_frame_delivery_count_ == GetParam().hung_delivery_number;
    (hangs ? hung_slots_ : batch_).push_back(index);
  }
  void quarantine_slot(SlotIndex index) override { quarantined_slots_.push_back(index); }
  bool withdraw_slot(SlotIndex /*index*/) override { return false; }
  void send_to_replica(ReplicaIndex /*replica*/, ByteView /*message*/) override {}
  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation /*incarnation*/) override {}
  void set_log_position(LogPosition /*position*/) override {}
  AssemblyProgress get_progress(AttemptId /*attempt*/) override { return {}; }
  void resume_assembly(AttemptId /*attempt*/) override {}
  void cancel_assembly(AttemptId /*attempt*/) override {}
  void clear_slot(SlotIndex /*index*/) override {}
  void begin_backup(const Assembly& /*assembly*/) override {}
  void delete_backup(const AttemptKey& /*backup*/) override {}
  void list_backups(std::uint64_t /*copy_token*/) override {}
  void find_backup(const StoredBackup& /*backup*/) override {}
  void reach_fault_point(FaultPoint /*point*/) override {}

  Receiver receiver_{{.profile = {.slot_count = kBatchSlotCount, .capacity_hz = 10},
                      .process_token = 1,
                      .max_delivery_count = GetParam().max_delivery_count},
                     *this};
  ReceiverView view_{.incarnation = Incarnation{1}, .process_token = 1};
  TimePoint now_{1h};
  FrameId next_frame_id_ = 0;
  int hung_frame_delivery_count_ = 0;
  std::array<FrameId, kBatchSlotCount> ids_{};
  std::vector<SlotIndex> batch_;
  std::vector<SlotIndex> hung_slots_;
  std::vector<SlotIndex> quarantined_slots_;
};

TEST_P(BatchWorkerTest, OnlyCorruptFramesFailAndEveryFrameEnds) {
  for (int step = 0; step < 20'000; ++step) run_step();
  for (FrameId id = 0; id < kBatchFrameCount; ++id) {
    if (id == kHungFrameId && GetParam().hung_delivery_number > 0) continue;
    EXPECT_TRUE((is_corrupt(id) ? failed_ids_ : released_ids_).contains(id)) << id;
  }
  EXPECT_THAT(failed_ids_, testing::Each(testing::Truly(is_corrupt)));
}

INSTANTIATE_TEST_SUITE_P(
    Workers, BatchWorkerTest,
    testing::Values(BatchCase{}, BatchCase{.max_delivery_count = 1},
                    BatchCase{.hung_delivery_number = 1}, BatchCase{.hung_delivery_number = 3},
                    BatchCase{.min_batch_size = 2, .max_batch_size = 2},
                    BatchCase{.max_delivery_count = 1, .min_batch_size = 2, .max_batch_size = 2}));

}  // namespace
}  // namespace tfb
