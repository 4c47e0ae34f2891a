#pragma once

#include "copy_transport.h"
#include "piece_assembler.h"
#include "receiver_host.h"
#include "replica_host.h"
#include "view_observer.h"

namespace tfb::simulation {

// The I/O layer around one Receiver. It checks the contract of ReceiverOutput.
class ReceiverProcess : public Process, private ReceiverOutput {
 public:
  ReceiverProcess(ReceiverHost& host, std::vector<StoredSlot> stored_slots);

  Incarnation get_incarnation() const { return incarnation_; }
  bool is_ready() const;
  void notify_worker_done(SlotIndex slot_index, bool is_worker_lost);
  void request_shutdown() override;
  void notify_backup_lost(AttemptId attempt);
  void accept_connection(Socket& socket, ByteView hello) override {
    CopyTransport::serve_connection(host_, socket, hello);
  }

 private:
  TimePoint advance_state_machine() override;
  void begin_transfer(const Assembly& assembly);
  void complete_transfer(const Assembly& assembly, FrameDigest frame_digest);
  void write_backup(const StoredBackup& backup);
  void check_view(ByteView message);
  void record_report(ByteView message);
  // Throws unless the slot's state is one of `expected_states`.
  Slot& get_slot(SlotIndex slot_index, std::initializer_list<SlotState> expected_states,
                 std::string_view operation);

  void send_to_replica(ReplicaIndex replica, ByteView message) override;
  void connect_to_senders(ReceiverId receiver_id, Incarnation incarnation) override;
  void begin_assembly(const Assembly& assembly) override;
  void set_log_position(LogPosition position) override;
  AssemblyProgress get_progress(AttemptId attempt) override;
  void resume_assembly(AttemptId /*attempt*/) override {}  // Dialer has no backoff.
  void cancel_assembly(AttemptId attempt) override;
  void offer_slot(SlotIndex slot_index, bool is_possible_redelivery) override;
  bool withdraw_slot(SlotIndex slot_index) override;
  void set_offer_deadline(TimePoint deadline) override;
  void publish_runs(const RunTable& table) override;
  void clear_slot(SlotIndex slot_index) override;
  void quarantine_slot(SlotIndex slot_index) override;
  void begin_backup(const Assembly& assembly) override;
  void list_backups(std::uint64_t copy_token) override;
  void find_backup(const StoredBackup& backup) override;
  void delete_backup(const AttemptKey& backup) override;
  void reach_fault_point(FaultPoint point) override;

  ClusterContext& context_;
  ReceiverHost& host_;
  Receiver receiver_;
  ViewObserver views_;
  std::set<SenderId> reachable_senders_;
  PieceAssembler assembler_;
  CopyTransport copies_{context_, *this,
                        std::bind_front(&ReceiverProcess::complete_transfer, this)};
  std::set<AttemptId> building_backups_;
  ReplicaDialers dialers_;
  Incarnation incarnation_{};
  std::map<AttemptId, SlotIndex> building_slots_;
  bool is_shutting_down_ = false;
};

}  // namespace tfb::simulation
