// The control messages between the nodes and the scheduler replicas. Every report is cumulative or
// repeated until its effect is committed, so any message may be lost, repeated or late.
#pragma once

#include <variant>

#include "base/bytes.h"
#include "protocol/attempt.h"
#include "protocol/copy_claim.h"
#include "protocol/ledger_record.h"
#include "protocol/node_knowledge.h"
#include "protocol/outcome_ranges.h"
#include "protocol/path_test.h"
#include "protocol/piece_ranges.h"
#include "protocol/queue_report.h"
#include "protocol/run_catalog.h"
#include "protocol/run_table.h"
#include "protocol/summary_parts.h"
#include "protocol/tuning.h"

namespace tfb {

// What a sender process has had from its readout so far.
enum class SenderActivity : std::uint8_t { kNoPieces, kRecoveredPieces, kPublishing, kCount };

// How a registering process relates to the registration's `previous_incarnation`.
enum class RegistrationKind : std::uint8_t {
  kTakeover,  // It has another data directory.
  kRestart,   // Its data directory is that of `previous_incarnation`, or a copy.
  kRepeat,    // As kRestart, but the process has had a registration, which a recovery has lost.
  kCount
};

// `journal_position` is the latest log position that the node's data directory has recorded.
constexpr RegistrationKind get_registration_kind(LogPosition journal_position,
                                                 Incarnation previous_incarnation,
                                                 bool has_been_registered) {
  if (journal_position < to_integer(previous_incarnation)) return RegistrationKind::kTakeover;
  return has_been_registered ? RegistrationKind::kRepeat : RegistrationKind::kRestart;
}

inline std::optional<std::chrono::milliseconds> find_age(std::optional<TimePoint> time,
                                                         TimePoint now) {
  if (!time) return std::nullopt;
  return std::chrono::duration_cast<std::chrono::milliseconds>(now - *time);
}

// A registration applies only if `previous_incarnation` is still the current one, so a delayed
// request cannot supersede a newer process.
struct RegisterSender {
  static constexpr std::size_t kVersion1FieldCount = 4;
  static constexpr std::size_t kVersion3FieldCount = 6;

  SenderId sender_id{};
  SenderProfile profile;
  std::uint64_t process_token = 0;
  Incarnation previous_incarnation{};
  SenderActivity activity{};
  RegistrationKind kind{};
  // If this process has replaced another during a run: the time since its first registration.
  std::optional<std::chrono::milliseconds> restart_age;
};

struct RegisterReceiver {
  static constexpr std::size_t kVersion1FieldCount = 3;
  static constexpr std::size_t kVersion2FieldCount = 5;
  static constexpr std::size_t kVersion3FieldCount = 8;

  ReceiverProfile profile;
  std::uint64_t process_token = 0;
  Incarnation previous_incarnation{};
  std::string copy_address;  // HOST:PORT, where other receivers fetch saved frames.
  RegistrationKind kind{};
  std::string host;              // Its entry in the cluster file's `hosts`.
  std::uint64_t copy_token = 0;  // Only in format version 3, like the next.
  std::uint64_t stored_copy_token = 0;
  std::optional<std::chrono::milliseconds> restart_age;  // As in RegisterSender.
  LogPosition view_position = 0;  // Of the view that has `previous_incarnation`.
};

// The latest pause of a process's event loop.
struct PauseReport {
  std::uint32_t pause_count = 0;
  std::chrono::milliseconds duration{};
  std::optional<std::chrono::milliseconds> age;  // Of its end.
};

struct AttemptKey {
  FrameKey key;
  AttemptId attempt{};
};

struct StopReport {
  // The last ids before the stop that followed each other closely. A single one may be a stray.
  std::optional<FrameRange> frame_ids;
  // No clock orders the ids from this one on against the stop, so they may have followed it.
  FrameId first_unordered_id = UINT64_MAX;
};

// Of the frames that were saved while a sender process was excluded automatically.
struct OmissionCounts {
  std::uint64_t frame_count = 0;
  std::uint64_t omitted_count = 0;  // Its readout has not published their pieces in time.
};

struct SenderStatus {
  SenderId sender_id{};
  Incarnation incarnation{};
  RunId run_id = 0;
  std::vector<PieceRange> pieces;  // Of the series of run_id, without an outcome.
  OutcomeRanges unavailable;       // Frames that this sender will never send, with the reason.
  std::vector<AttemptKey> unserved_attempts;  // Open attempts whose piece it does not have.
  std::uint64_t held_piece_count = 0;
  std::uint64_t held_bytes = 0;
  std::uint16_t batch_timestamp = 0;        // Echoes the latest DecisionBatch.
  std::uint32_t answer_delay_us = 0;        // How much of its status_delay_ms has passed.
  std::optional<PieceReport> latest_piece;  // The last that the readout published for that series.
  std::chrono::microseconds queue_delay{};  // See SenderOutput::get_queue_delay.
  QueueReport queues;
  bool has_control_delay = false;  // Set by the first replica: see QueueMonitor::time_batch_echo.
  // For how long before `latest_piece` the readout has skipped every frame; 0 if that is no skip.
  std::chrono::microseconds skip_duration{};
  // A status can be overtaken when the sender changes its replica, and then repeats everything.
  std::uint64_t sequence = 0;
  bool has_unreported_pieces = false;  // A backlog continues in the next status.
  SenderActivity activity{};
  // It has its piece of every unreleased frame that was saved after this position. With
  // release_on = "saved", it is UINT64_MAX.
  LogPosition missing_piece_position = 0;
  bool is_ring_nearly_full = false;       // The readout will soon reach the piece of a saved frame.
  LogPosition position = 0;               // Up to which it has applied the decisions.
  std::optional<StopReport> stop_report;  // Answers DecisionBatch::provisional_stops.
  bool is_readout_absent = false;         // No producer has the piece buffer open.
  // For a frame deadline after a gap in the batches: the age of the last batch before the gap.
  std::optional<std::chrono::microseconds> batch_gap_age;
  std::chrono::microseconds batch_gap_end_age{};
  // The first part of that gap, up to the end of the sender's own last pause in it.
  std::chrono::microseconds batch_gap_pause_duration{};
  std::optional<FrameId> declared_last_frame_id;  // By the readout, for run_id.
  OmissionCounts omissions;
  // It holds their pieces, because it has learned of their release late. See RetainPieces.
  std::vector<FrameKey> retained_frames;
};

enum class SlotStatus : std::uint8_t {
  kBuilding,
  kComplete,  // The acknowledgement: every piece is verified and synced.
  kMissing,   // A saved frame that this incarnation must fetch again.
  kReleased,
  kFailed,
  kWriting,  // Only for a backup: it has every piece, and its file is not synced yet.
  kNoSpace,  // Only for a backup: as kFailed, because the disk is full.
  // Only for a saved backup, whose file may still exist.
  kUnreadable,  // The disk fails or blocks, or the file has not been checked yet.
  kNotFound,    // The directory lacks the file, but may not be the one that it was written to.
  kCount
};

// What a receiver expects of an attempt, from the time of the report.
struct ProgressForecast {
  bool operator==(const ProgressForecast&) const = default;

  bool is_stalled = false;                      // All pieces have stopped, or one has for long.
  std::chrono::microseconds milestone_delay{};  // Until the next report, unless it is stalled.
  std::chrono::microseconds end_delay{};
};

// A frame that is building or waits for a decision. Frames in reconstruction are not listed.
struct SlotReport {
  bool operator==(const SlotReport&) const = default;

  FrameKey key;
  AttemptId attempt{};
  SlotStatus status{};
  std::uint64_t received_bytes = 0;
  std::vector<SenderId> missing_senders;
  std::optional<ProgressForecast> forecast;   // With kBuilding, once the frame is complete.
  std::vector<SenderId> overdue_senders;      // Reported only if they have stalled the attempt.
  bool exceeds_declared_rate = false;         // See AssemblyProgress.
  std::vector<SenderId> progressing_senders;  // The same; reported only with a stall.
  FrameDigest frame_digest{};                 // Of the copy, once it has every piece.
  bool repeats_senders = false;               // Only on the wire; see sender_lists.h.
};

// A holder's saved backups with these attempts have no SlotReport, and are not known to be
// readable.
struct BackupRange {
  bool operator==(const BackupRange&) const = default;

  AttemptId first{};
  AttemptId last{};
  bool is_not_found = false;  // Otherwise they count as kUnreadable.
};

struct DigestReport {
  FrameKey key;
  FrameDigest frame_digest{};
};

struct ReceiverReport {
  ReceiverId receiver_id{};
  Incarnation incarnation{};
  std::uint64_t sequence = 0;
  // The highest assignment number seen plus the free slots.
  std::uint64_t credit_limit = 0;
  bool is_shutting_down = false;
  std::uint64_t worker_lost_count = 0;
  std::vector<SlotReport> slots;
  std::vector<SenderId> disconnected_senders;  // Those that it has failed to reach; ascending.
  // Senders whose connection closed since the previous report, whether it is back or not.
  std::vector<SenderId> lost_senders;
  // Those whose connection has closed and is not back yet. An idle receiver is slow to dial them.
  std::vector<SenderId> closed_senders;
  std::size_t sender_count = kMaxSenderCount;  // In its cluster file.
  bool is_worker_absent = false;
  std::uint64_t link_bytes_per_s = 0;  // As declared, or 0.
  LogPosition view_position = 0;       // Of the view that the report reflects.
  // Backups that wait for a decision: kMissing is a lost file, and kFailed a write error.
  std::vector<SlotReport> backups;
  WorkerReport workers;
  std::uint64_t peak_bytes_per_s = 0;  // The highest at which pieces have arrived, or 0.
  // The largest frame that this rate is known to hold for. That of a small frame is mostly latency.
  std::uint64_t measured_frame_bytes = kMaxPieceBytes;
  QueueReport queues;
  std::vector<ViewEcho> view_echoes;  // Of each replica's latest view since the previous report.
  std::vector<FrameKey> unplaced_frames;       // The view lists them, and they have no slot yet.
  std::vector<DigestReport> unlisted_digests;  // Of saved frames that the view lists without one.
  std::string changed_copy_address;            // Empty while the process has its first one.
  // Of the latest PathTest that it has finished; empty if its transport has no such test.
  std::optional<LogPosition> path_test_position;
  std::vector<CopyClaim> claims;
  std::uint32_t unlisted_backup_count = 0;  // Files that it keeps because of a verdict.
  PauseReport pause;
  std::optional<LeaseToken> lease_token;  // The latest that it has asked to be committed.
  bool requests_removal = false;          // A job that shuts down has no frame or backup left.
  // In use here, although the view does not list them. They are no credit.
  std::vector<Extent> unlisted_extents;
  std::vector<BackupRange> faulty_backups;  // Those beyond the limit of `backups`; ascending.
};

// The frames in the buffer of a superseded receiver process: kComplete, kReleased or kFailed.
struct HandoverReport {
  static constexpr std::size_t kMaxBackupCount = kMaxSlotCount;

  std::vector<SlotReport> slots;
  std::vector<FrameKey> held_frames;  // By workers that are not hung.
  std::vector<AttemptKey> backups;    // Ascending. Further ones follow once these are replaced.
  std::string copy_address;           // Where the process serves them.
};

// What a follower forwards to the leader.
using NodeReport = std::variant<RegisterSender, RegisterReceiver, SenderStatus, ReceiverReport,
                                HandoverReport, DiscardReport>;

// Starts the decision stream after `position`, or with a snapshot if `position` is 0 or too old.
struct SubscribeSender {
  SenderId sender_id{};
  LogPosition position = 0;
  NodeKnowledge knowledge;
  std::uint64_t process_token = 0;
};

struct UnsubscribeSender {};

// Asks for the receiver's view now and after each change.
struct SubscribeReceiver {
  std::string name;
  NodeKnowledge knowledge;
  std::uint64_t process_token = 0;
  std::uint64_t sender_names_checksum = 0;  // Of its cluster file; see compute_names_checksum.
  // The point is from a replica that is still connected. A log that lacks it sends no view, and
  // begins no restoration.
  bool is_served = false;
};

// Before a recovery, the replicas ask each node for the highest position that it has seen.
struct PositionRequest {
  std::uint64_t survey_id = 0;
};

struct KnownPosition {
  std::uint64_t survey_id = 0;
  LogPosition position = 0;
  bool is_stored = false;  // See NodeKnowledge.
  LogPoint journal_point;
};

// Asks for the ledger's outcomes of frames that the OutcomeHistory has forgotten.
struct OutcomeRequest {
  static constexpr std::size_t kMaxFrameCount = 4096;

  RunId run_id = 0;
  std::vector<FrameId> frame_ids;
  LogPosition position = 0;  // Of the sender. A replica that is behind it does not answer.
};

struct OutcomeReply {
  OutcomeRanges outcomes;  // The sender asks again for the others.
};

// The sender has this many parts of a SenderSnapshot, and asks for more.
struct SnapshotReceipt {
  std::uint32_t part_count = 0;
};

using NodeMessage =
    std::variant<NodeReport, SubscribeSender, UnsubscribeSender, SubscribeReceiver, KnownPosition,
                 OutcomeRequest, SummaryPart, SnapshotReceipt, SentPieceReply>;

// Of a partition's latest run, while its end is provisional.
struct ProvisionalStop {
  RunId run_id = 0;
  std::chrono::microseconds age{};  // It is too low if every replica has restarted since.
  bool may_be_older = false;        // The replica did not see the stop.
};

// All decisions after from_position, up to and including to_position. A replica sends batches,
// empty ones too, only while it is in contact with a leader.
struct DecisionBatch {
  std::uint64_t term = 0;
  LogPosition from_position = 0;
  LogPosition to_position = 0;
  Bytes decisions;                     // Consecutive encoded Decisions.
  std::uint16_t timestamp = 0;         // Opaque to the sender. Its echo gives the round-trip time.
  std::uint8_t period_ms = 0;          // The current batch period during a run.
  std::uint64_t report_gap_count = 0;  // A change means that the leader may have missed a status.
  std::uint8_t status_delay_ms =
      0;  // The part of period_ms that the sender waits before it answers.
  std::vector<ProvisionalStop> provisional_stops;
  EpochId epoch_id{};  // Of to_position.
};

// A snapshot with many frames travels in parts. Those before the last have only the lists of
// frames, each as of its own time. A process that is not the registered one may get no frames.
struct SenderSnapshot {
  LogPosition position = 0;
  Incarnation incarnation{};  // Of the addressed sender.
  std::uint64_t process_token = 0;
  RunInfo run;
  OutcomeHistory history;
  std::vector<FrameKey> unreleased_frames;  // Saved, and held by the senders; ascending.
  std::vector<FrameAssigned> open_attempts;
  RunCatalog run_catalog;
  std::vector<BackupAssigned> open_backups;  // Those whose source is the senders.
  // The runs of which no sender set has this sender, and those of which every set has it.
  std::vector<RunId> excluded_run_ids;
  std::vector<RunId> included_run_ids;
  std::string sender_name;  // At the addressed id in the log's list; empty if there is none.
  // For the journal. Its position, run_catalog, outcomes and assigned_frames are in the fields
  // above.
  HistorySummary summary;
  PointSet
      merged_points;  // As in DecisionLoss, like the next. Only for a sender with a lost point.
  std::vector<FrameIdentity> conflicting_frames;
  std::uint32_t part_index = 0;
  bool is_last_part = true;
  std::vector<FrameKey> changed_keys;  // What the earlier parts say about these frames is void.
  std::vector<UnverifiedFrames> unverified_frames;  // As in DecisionLoss.
};

// The process that has this name is alive, so the one that asked for it must exit.
struct RegistrationRefused {};

// The round trip of batch and status through this replica exceeds Timing::get_sender_timeout.
struct StatusOverdue {};

using SenderMessage =
    std::variant<DecisionBatch, SenderSnapshot, PositionRequest, RegistrationRefused, OutcomeReply,
                 SummaryRequest, StatusOverdue, SentPieceRequest>;

struct ListedFrame {
  FrameKey key;
  AttemptId attempt{};  // The open attempt, or 0.
  bool is_saved = false;
  std::uint64_t frame_bytes = 0;
  std::vector<SenderId> senders;     // Only with an open attempt.
  bool is_incomplete = false;        // The attempt waits for a sender that is down.
  std::vector<SenderId> piece_ids;   // See Assembly.
  std::optional<CopySource> source;  // Of the open attempt. Empty: the senders.
  // Identifies an open move or deferral, during which the frame is not offered. The target of a
  // move lists the frame as unsaved.
  AttemptId fence{};
  bool is_quarantine_allowed = false;
  // For a saved frame: the receiver's cluster file may list `senders` in another order than
  // ReceiverView::sender_names.
  bool has_named_senders = false;
  DeliveryCounts delivery_counts;
  RunUid run_uid{};
  FrameDigest frame_digest{};           // The log's; 0 before the first save.
  std::uint64_t payload_bytes = 0;      // 0 while it is unknown.
  bool has_exhausted_receiver = false;  // An earlier owner has returned it as exhausted.
  bool repeats_senders = false;         // Only on the wire; see sender_lists.h.
  Extent extent;                        // Empty if the log has none; see ReceiverRecord::extents.
  // Once the open move has taken the frame, its owner keeps the slot and claims it: no other copy
  // would be outside the next owner's host.
  bool leaves_spare_slot = false;
};

// Everything that the log says about one receiver name. A higher position replaces a lower one.
struct ReceiverView {
  LogPosition position = 0;
  ReceiverId receiver_id{};
  Incarnation incarnation{};  // 0 if the name has never registered.
  std::uint64_t process_token = 0;
  bool is_shutting_down = false;
  bool is_retired = false;
  std::uint64_t assignment_count = 0;
  LogPosition probe_position = 0;  // The receiver answers an increase with a report.
  std::vector<ListedFrame> frames;
  std::vector<ListedFrame> backups;  // Each keeps its attempt; is_saved refers to the backup.
  WorkerFault worker_fault{};
  LogPosition loss_position = 0;  // A recovery may have lost decisions before it.
  // The receiver answers an increase by claiming its files with CopyAction::kLeave again.
  LogPosition restored_run_position = 0;
  std::uint64_t copy_token = 0;  // See CopySource.
  double capacity_hz = 0;  // As the log has it: an operator may have changed the declared one.
  ViewTimestamp timestamp;
  PathTest path_test;
  std::vector<CopyVerdict> verdicts;
  EpochId epoch_id{};                      // Of `position`.
  std::uint32_t requeued_frame_count = 0;  // Those that have left this receiver, and have no owner.
  bool is_run_active = false;
  ClusterUid cluster_uid{};
  std::vector<OpenRun> open_runs;  // Only those of `frames` have sender_names.
  bool is_restoring = false;       // Lost decisions may still add open runs.
  std::optional<LeaseToken> lease_token;
  std::uint32_t max_group_size = 1;     // At the current frame rate.
  LogPosition retirement_position = 0;  // As in ReceiverRecord.
  // The log's, indexed by SenderId. Only if a frame or a backup has_named_senders.
  std::vector<std::string> sender_names;
  LogPosition replacement_position = 0;  // As in ReceiverRecord.
};

// Changes a view that is too large to repeat. Unlike a whole view, it depends on the earlier parts
// on its connection.
struct ViewPart {
  bool is_first = false;       // It changes an empty view.
  bool is_complete = false;    // The result is the view at view.position.
  std::vector<FrameKey> keys;  // Ascending. The frames and backups of `view` replace theirs.
  ReceiverView view;
};

struct RequiredFrame {
  FrameKey key;
  bool is_last_copy = false;   // A sender lacks its piece, so the owner cannot fetch the frame.
  FrameDigest frame_digest{};  // The log's.
};

// The frames of a HandoverReport that are saved and unreleased, and that their owner lacks.
struct HandoverReply {
  LogPosition position = 0;
  std::vector<RequiredFrame> frames;
  std::vector<AttemptId> backups;  // Those that the log lists, and that the successor lacks.
  // The log has released these saved frames, and has no record of their reconstruction or failure.
  std::vector<FrameKey> lost_frames;
  AttemptId last_backup{UINT64_MAX};  // The reply says nothing about later ones.
  // A retirement has dropped these from the log, and their frames have no other available copy. The
  // process loads them into its slots. `backups` and `frames` have them too.
  std::vector<ListedFrame> unlisted_backups;
  LogPosition loss_position = 0;  // As in ReceiverView.
};

using ReceiverMessage =
    std::variant<ReceiverView, HandoverReply, PositionRequest, RegistrationRefused, ViewPart>;

// The longest mean delay between the attempts of a receiver to connect to a replica.
inline constexpr Duration kReceiverRedialPeriod = 200ms;
// The mean delay before a receiver dials a replica again while it has links to the others.
constexpr Duration get_spare_link_delay(std::size_t receiver_count) {
  return std::min<Duration>(2ms * receiver_count, 3s);
}

}  // namespace tfb
