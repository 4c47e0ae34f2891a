// Arbitrary views and slot events for a receiver.
#include "base/check.h"
#include "protocol/messages.h"
#include "receiver/receiver.h"
#include "targets.h"

namespace tfb::fuzz {

namespace {

constexpr SlotIndex kSlotCount = 2;
constexpr std::uint64_t kSlotBytes = 1024;
constexpr std::uint32_t kSenderCount = 3;

// Whatever the input, nothing is written outside a slot or into one that is in use.
struct CheckedOutput : ReceiverOutput {
  void send_to_replica(ReplicaIndex /*replica*/, ByteView message) override {
    check_invariant(decode<NodeMessage>(message).has_value(), "the message is well-formed");
  }
  void connect_to_senders(ReceiverId /*receiver_id*/, Incarnation /*incarnation*/) override {}
  void begin_assembly(const Assembly& assembly) override {
    check_invariant(!std::exchange(is_slot_used.at(assembly.slot_index), true),
                    "the slot is empty");
    check_invariant(assembly.frame_bytes <= kSlotBytes, "the frame fits its slot");
    check_senders(assembly);
  }
  // The copy from a receiver uses no sender, and may have pieces of removed ones.
  static void check_senders(const Assembly& assembly) {
    if (assembly.source) return;
    for (const SenderId sender_id : assembly.senders) {
      check_invariant(to_integer(sender_id) < kSenderCount, "the sender exists");
    }
  }
  void set_log_position(LogPosition /*position*/) override {}
  AssemblyProgress get_progress(AttemptId /*attempt*/) override { return {}; }
  void resume_assembly(AttemptId /*attempt*/) override {}
  void cancel_assembly(AttemptId /*attempt*/) override {}
  void offer_slot(SlotIndex slot_index, bool /*is_possible_redelivery*/) override {
    check_invariant(is_slot_used.at(slot_index), "an offered slot has a frame");
  }
  bool withdraw_slot(SlotIndex slot_index) override { return slot_index == 0; }
  void clear_slot(SlotIndex slot_index) override { is_slot_used.at(slot_index) = false; }
  void quarantine_slot(SlotIndex /*slot_index*/) override {}
  void begin_backup(const Assembly& assembly) override { check_senders(assembly); }
  void list_backups(std::uint64_t /*copy_token*/) override {}
  void find_backup(const StoredBackup& /*backup*/) override {}
  void delete_backup(const AttemptKey& /*backup*/) override {}
  void reach_fault_point(FaultPoint /*point*/) override {}

  std::array<bool, kSlotCount> is_slot_used{};
};

}  // namespace

void fuzz_receiver(FuzzInput& input) {
  CheckedOutput output;
  TimePoint now{1h};
  Receiver receiver({.profile = {"receiver", {}, kSlotCount, kSlotBytes, 1},
                     .sender_count = kSenderCount,
                     .process_token = 1},
                    output);
  for (LogPosition position = 1; !input.is_empty(); ++position) {
    const std::uint8_t selector = input.take_byte();
    const SlotIndex slot_index = selector / 8 % kSlotCount;
    if (selector % 8 == 0) receiver.complete_assembly(input.take_value<AttemptId>());
    if (selector % 8 == 1) receiver.release_slot(slot_index);
    if (selector % 8 == 2) receiver.record_worker_loss(slot_index);
    if (selector % 8 == 3) receiver.complete_quarantine(slot_index);
    if (selector % 8 == 4) {
      const ReceiverMessage reply{input.take_value<HandoverReply>()};
      check_invariant(receiver.receive_message(encode(reply), now), "the reply is well-formed");
    }
    if (selector % 8 > 4) {
      auto view = input.take_value<ReceiverView>();
      view.position = position;
      if (selector < 240) view.process_token = 1;
      view.is_retired = selector >= 248;
      if (!receiver.receive_message(input.encode_with_damage(ReceiverMessage{view}), now)) {
        receiver.set_replica_connected(0, false);
      }
    }
    receiver.advance_time(now += 10ms);
  }
}

}  // namespace tfb::fuzz
