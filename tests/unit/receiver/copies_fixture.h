#pragma once

#include <gmock/gmock.h>

#include "base/codec.h"
#include "receiver/receiver.h"

namespace tfb {

inline constexpr FrameKey kKey{1, 5};
inline constexpr AttemptId kAttempt{11};
inline constexpr FrameDigest kLostDigest{7};
inline constexpr std::uint64_t kToken = 9;

struct CopyOutput : ReceiverOutput {
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    const NodeMessage decoded = decode<NodeMessage>(message).value();
    if (const auto* subscription = std::get_if<SubscribeReceiver>(&decoded)) {
      subscribed_point = subscription->knowledge.get_point();
    } else if (const auto* own = std::get_if<ReceiverReport>(&std::get<NodeReport>(decoded))) {
      report = *own;
    }
  }
  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation /*incarnation*/) override {}
  void begin_assembly(const Assembly& assembly) override { assemblies.push_back(assembly); }
  void set_log_position(LogPosition /*position*/) override {}
  AssemblyProgress get_progress(AttemptId /*attempt*/) override { return {}; }
  void resume_assembly(AttemptId /*attempt*/) override {}
  void cancel_assembly(AttemptId /*attempt*/) override {}
  void offer_slot(SlotIndex /*slot_index*/, bool is_possible_redelivery) override {
    ++offer_count;
    is_offer_marked = is_possible_redelivery;
  }
  bool withdraw_slot(SlotIndex /*slot_index*/) override {
    ++withdrawal_count;
    return !is_slot_held;
  }
  void publish_runs(const RunTable& table) override { run_table = table; }
  void clear_slot(SlotIndex /*slot_index*/) override { ++cleared_slot_count; }
  void quarantine_slot(SlotIndex /*slot_index*/) override { ++quarantine_count; }
  void list_backups(std::uint64_t /*copy_token*/) override {}
  void find_backup(const StoredBackup& /*backup*/) override {}
  void begin_backup(const Assembly& assembly) override { assemblies.push_back(assembly); }
  void delete_backup(const AttemptKey& /*backup*/) override { ++deletion_count; }
  void reach_fault_point(FaultPoint /*point*/) override {}

  ReceiverReport report;
  RunTable run_table;
  std::vector<Assembly> assemblies;
  LogPoint subscribed_point;
  int offer_count = 0;
  bool is_offer_marked = false;
  int withdrawal_count = 0;
  int cleared_slot_count = 0;
  int deletion_count = 0;
  int quarantine_count = 0;
  bool is_slot_held = false;
};

// The receiver's cluster file lists the senders c, b and a.
class ReceiverCopiesTest : public testing::Test {
 protected:
  void start_receiver(std::vector<StoredSlot> stored_slots = {}, std::uint32_t slot_count = 1) {
    receiver_.emplace(
        ReceiverOptions{.profile = {.slot_count = slot_count, .capacity_hz = 1, .is_job = is_job_},
                        .sender_count = 3,
                        .process_token = kToken,
                        .stored_slots = std::move(stored_slots),
                        .journal_memory = journal_memory_,
                        .sender_names = {"c", "b", "a"}},
        output_);
  }

  void receive_message(const ReceiverMessage& message) {
    ASSERT_TRUE(receiver_->receive_message(encode(message), now_));
    receiver_->advance_time(now_);
  }

  void receive_view(std::vector<ListedFrame> frames, std::vector<ListedFrame> backups = {}) {
    view_.frames = std::move(frames);
    view_.backups = std::move(backups);
    ++view_.position;
    receive_message(view_);
  }

  // The slots are filled by attempts that refetch the frames.
  void refetch_frames(std::vector<ListedFrame> frames) {
    receive_view(frames);
    for (ListedFrame& frame : frames)
      receiver_->complete_assembly(std::exchange(frame.attempt, {}));
    receive_view(frames);
  }

  bool is_job_ = false;
  TimePoint now_{1h};
  ReceiverView view_{.incarnation = Incarnation{1}, .process_token = kToken};
  CopyOutput output_;
  Bytes journal_memory_;
  std::optional<Receiver> receiver_;
};

}  // namespace tfb
