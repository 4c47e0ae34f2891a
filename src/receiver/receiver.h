// One receiver, without I/O or clock: it makes its slots match the scheduler's committed view.
#pragma once

#include <memory>

#include "base/bytes.h"
#include "protocol/buffer_content.h"
#include "protocol/queue_report.h"
#include "protocol/registration.h"
#include "protocol/run_table.h"
#include "protocol/timing.h"
#include "protocol/worker_report.h"
#include "receiver/backup_table.h"

namespace tfb {

struct ReceiverView;

enum class FaultPoint : std::uint8_t { kBuilding, kBeforeAck, kAfterSave };

// Implemented by the receiver node and by the simulator. Methods never call back.
class ReceiverOutput : public BackupOutput {
 public:
  // Discards the message if the replica is not connected.
  virtual void send_to_replica(ReplicaIndex replica, ByteView message) = 0;
  // Called with the part of each report that the node has measured of itself.
  virtual void record_queue_report(const QueueReport& /*report*/) {}
  // Called after each registration. The transport keeps a connection to every sender.
  virtual void connect_to_senders(ReceiverId receiver_id, Incarnation incarnation) = 0;
  // Only with ReceiverOptions::can_test_paths. Call Receiver::complete_path_test when the latest
  // test has ended. `senders` is as in PathTest.
  virtual void test_paths(const std::vector<SenderId>& /*senders*/) {}
  // When every piece is verified and the slot is sealed and synced, call
  // Receiver::complete_assembly. Pieces for attempts that are neither begun nor above the position
  // of the last set_log_position are discarded; those above it wait.
  virtual void begin_assembly(const Assembly& assembly) = 0;
  virtual void set_log_position(LogPosition position) = 0;
  // The missing senders of an incomplete frame have returned: dial them without a backoff.
  virtual void resume_assembly(AttemptId attempt) = 0;
  // On return, nothing writes to the slot any longer. The transport replaces its connections to
  // the senders whose pieces had stalled.
  virtual void cancel_assembly(AttemptId attempt) = 0;
  // Lets one reconstruction worker acquire the sealed slot. Receiver::release_slot or
  // Receiver::record_worker_loss follows.
  virtual void offer_slot(SlotIndex slot_index, bool is_possible_redelivery) = 0;
  // Withdraws an offer. Returns false if a worker holds the slot.
  virtual bool withdraw_slot(SlotIndex slot_index) = 0;
  // No worker acquires a frame from `deadline` on, even if this process does not run then. The
  // offers resume with a later deadline. Without a call, it is kNever.
  virtual void set_offer_deadline(TimePoint /*deadline*/) {}
  // Every frame that a worker acquires from `time` on is a possible redelivery, even if this
  // process does not run then.
  virtual void set_redelivery_time(TimePoint /*time*/) {}
  // Replaces the table that the workers read.
  virtual void publish_runs(const RunTable& /*table*/) {}
  // Marks a slot, which is neither offered nor held, as empty.
  virtual void clear_slot(SlotIndex slot_index) = 0;
  // Writes the frame to a synced file. Receiver::complete_quarantine follows.
  virtual void quarantine_slot(SlotIndex slot_index) = 0;
  // For fault injection; it does nothing unless armed.
  virtual void reach_fault_point(FaultPoint point) = 0;
};

struct ReceiverOptions {
  ReceiverProfile profile;
  std::uint32_t sender_count = 0;
  std::uint32_t replica_count = 3;
  std::uint64_t process_token = 0;  // Random and non-zero at every process start.
  std::uint32_t max_delivery_count = 3;
  Timing timing;
  std::vector<StoredSlot> stored_slots;
  std::uint64_t link_bytes_per_s = 0;               // As declared, or 0.
  std::span<std::uint8_t> journal_memory;           // It outlives the process; see ViewJournal.
  std::uint32_t max_piece_count = kMaxSenderCount;  // In one slot.
  std::vector<std::string> sender_names;            // From the cluster file, indexed by SenderId.
  std::string host;                                 // See RegisterReceiver.
  bool can_test_paths = false;  // False for a transport that only models its connections.
  // Limits the time that a process may need to stop after an abandonment: half the worker timeout.
  Duration max_stop_duration = 24h;
};

struct ReceiverCounters {
  std::uint32_t free_slot_count = 0;
  std::uint64_t saved_count = 0;
  std::uint64_t revoked_count = 0;
  std::uint64_t refetched_count = 0;
  std::uint64_t released_count = 0;
  std::uint64_t worker_lost_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t used_bytes = 0;  // Of buffer_bytes.
};

// The caller passes in a batch of inputs, then calls advance_time, which sends the report.
class Receiver {
 public:
  Receiver(ReceiverOptions options, ReceiverOutput& output);
  ~Receiver();

  // Where other receivers fetch frames from this one. Call it before the first message, and
  // after a change.
  void set_copy_address(std::string address);
  void set_replica_connected(ReplicaIndex replica, bool is_connected);
  // Returns false if the message is malformed: close that connection.
  [[nodiscard]] bool receive_message(ByteView message, TimePoint now);
  // As receive_message, for a view that is not encoded.
  void receive_view(ReceiverView view, TimePoint now);
  // An unreachable sender makes this receiver ineligible. A closed connection alone does not.
  void set_sender_reachable(SenderId sender_id, bool is_reachable);
  void complete_path_test();
  void handle_sender_disconnect(SenderId sender_id);
  // Ignored if the attempt was cancelled meanwhile.
  void complete_assembly(AttemptId attempt, FrameDigest frame_digest = {});
  void release_slot(SlotIndex slot_index);
  // The worker exited with the slot, or abandoned it. The slot is sealed again and not offered.
  void record_processing(ProcessingInterval interval);
  // With `is_abandoned`, the worker has ended the delivery itself, and its process may still run.
  void record_worker_loss(SlotIndex slot_index, bool is_abandoned = false);
  void complete_quarantine(SlotIndex slot_index);
  // Reports the frame as missing, so that it is fetched again. Returns false, and does nothing,
  // unless the first slot with `key` waits for a worker or a move, and the log lists it as saved.
  bool discard_corrupt_frame(FrameKey key);
  // The same for a slot that was not offered, or not quarantined, because of a wrong checksum.
  void discard_corrupt_slot(SlotIndex slot_index);
  // See the methods of BackupTable.
  void add_stored_backup(const StoredBackup& backup);
  void set_backup_status(AttemptId attempt, SlotStatus status, FrameDigest frame_digest = {});
  // Call it after the events of the same moment, and at least every second.
  void set_worker_status(WorkerStatus status);
  // The event loop has not run for `duration`, until `now`.
  void record_pause(Duration duration, TimePoint now);
  // Asks for no more frames, until the process exits.
  void begin_shutdown();
  void advance_time(TimePoint now);
  TimePoint get_next_deadline() const;

  // See BackupTable::find_served_backup.
  std::optional<AttemptKey> find_listed_backup(FrameKey key) const;
  bool is_registered() const;
  // It is a job that the log lists, or will list again after a recovery has lost its registration.
  bool is_awaiting_removal() const;
  // After begin_shutdown: the scheduler assigns no more frames, and all earlier ones are released.
  // A job has also handed over its backups, and the log has removed it.
  bool is_drained() const;
  // Another process has this name, or an operator retired this receiver: this process
  // builds no more frames, and delivers only those whose last copy it has.
  bool is_superseded() const;
  // It is superseded, and no frame depends on its buffer or its backups any longer: the process
  // must exit.
  bool is_handed_over() const;
  ReceiverCounters get_counters() const;
  std::optional<double> get_measured_capacity_hz() const;  // See SpeedMeter.
  QueueReport get_queue_report() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
