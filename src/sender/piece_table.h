#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/frame_map.h"
#include "protocol/messages.h"
#include "sender/backup_transfers.h"
#include "sender/discard_counter.h"
#include "sender/omission_meter.h"
#include "sender/outcome_journal.h"
#include "sender/overdue_backlog.h"
#include "sender/readout_history.h"
#include "sender/run_membership.h"
#include "sender/sender.h"
#include "sender/unavailable_frames.h"

namespace tfb {

// A sender's pieces, and what the committed decisions do to them.
class PieceTable {
 public:
  PieceTable(const SenderOptions& options, SenderOutput& output);

  void add_piece(PublishedPiece published, TimePoint now);
  void add_overflow_range(RunId stamped_run_id, FrameRange frames);
  // Returns false if no intact piece has `key`. The next snapshot makes its attempts unserved.
  bool mark_piece_corrupt(FrameKey key);
  // The buffer stores only the stamped run id of a piece. Before the first snapshot, this gives
  // each recovered piece the key under which an earlier process has sent it, so that the facts of
  // `journal` apply to it even if the log has lost its series of runs.
  void restore_keys(const HistorySummary& journal);
  // Of the frames from `first_key` on that have an open attempt in `journal`.
  std::vector<SentPiece> list_sent_pieces(const HistorySummary& journal, FrameKey first_key) const;
  void quarantine_piece(const FrameIdentity& frame);
  // Stores the piece as a file if it has been sent completely. It stays held until its outcome.
  void quarantine_sent_piece(const FrameIdentity& frame);
  // A piece without one of `outcomes` gets kUnknown.
  void remove_sent_pieces(RunId run_id, const OutcomeRanges& outcomes);

  // Lists frames whose outcome the history has forgotten. Their pieces wait for the ledger's.
  std::optional<OutcomeRequest> make_outcome_request() const;
  void apply_ledger_outcomes(const OutcomeRanges& outcomes);

  // Call before the events of `decisions`, whose pieces have left the cache.
  void prefetch_pieces(const std::vector<Decisions>& decisions) const;
  // The first three take the frequent events without the cost of a variant.
  void apply_event(const FrameAssigned& assignment, TimePoint now);
  void apply_event(const FrameSaved& save, TimePoint now);
  void apply_event(const FrameReleased& release, TimePoint now);
  void apply_event(const LedgerEvent& event, TimePoint now);
  // Call after a sequence of events. Stores the state and the journal once, and then releases the
  // pieces that the events have removed.
  void flush_releases();
  void apply_snapshot(const SenderSnapshot& snapshot, TimePoint now);

  // Call when decisions may have waited for this sender. Until `end_time`, it applies no
  // PiecesReleased, whose other copies may be gone, and then has the leader decide again.
  void defer_piece_releases(TimePoint end_time) { deferral_end_time_ = end_time; }

  // Drops the pieces at the expiry age that this sender can prove were never sent.
  void expire_pieces(TimePoint now, bool has_scheduler_contact);
  TimePoint get_next_expiry_time() const { return next_expiry_time_; }
  // Removes further pieces of a drop that has had too many for one step.
  void continue_drops(TimePoint now);
  TimePoint get_next_drop_time() const {
    return unfinished_drops_.empty() ? kNever : drop_time_ + kMinBatchPeriod;
  }

  enum class ReportScope : std::uint8_t {
    kNew,  // What has not been reported yet.
    kAll,  // Everything that a new leader needs.
  };
  void fill_status(SenderStatus& status, ReportScope scope, TimePoint now);
  StopReport create_stop_report(TimePoint stop_time) const;

  // Returns true once after it has learned of a saved frame whose piece it lacks.
  bool take_missing_piece() { return std::exchange(has_missing_piece_, false); }

  const RunInfo& get_run() const { return run_; }
  const OutcomeHistory& get_history() const { return history_; }
  const RunCatalog& get_catalog() const { return catalog_; }
  SenderCounters get_counters() const;
  DiscardCounter& get_discard_counter() { return discards_; }

 private:
  static constexpr FrameKey kNoKey{UINT64_MAX, UINT64_MAX};  // Above the key of any piece.

  struct Piece {
    bool may_have_been_sent() const {
      return is_sent || (published.is_recovered &&
                         (published.kind == PieceKind::kData || published.is_corrupt));
    }

    PublishedPiece published;
    AttemptId attempt{};  // The attempt that the transport serves, or 0.
    bool is_saved = false;
    bool is_sent = false;              // By this process.
    bool is_assigned = false;          // This process has seen an attempt for its frame.
    bool is_discard_recorded = false;  // By the leader.
    std::uint16_t ignored_count = 0;   // Of its repeated reports; see is_ignored.
    RunId stamped_run_id = 0;          // `published` has the run that the piece belongs to.
    // The order of publication. `published.publish_time` loses it at a reboot.
    std::uint64_t sequence = 0;
  };

  std::optional<Outcome> find_known_outcome(const PublishedPiece& published) const;
  // Holds it as undecided again, if it may have been sent.
  void recall_forgotten_piece(FrameKey key);
  Outcome get_expiry_reason(FrameKey key) const;
  void start_attempt(const FrameAssigned& assignment, TimePoint now);
  void end_attempt(FrameKey key);
  void check_saved_piece(FrameKey key);
  void start_backup(const BackupAssigned& backup, TimePoint now);
  void save_piece(FrameKey key);
  void drop_pieces(const FramesDropped& drop);
  // Returns false if some remain.
  bool remove_dropped_pieces(const FramesDropped& drop);
  void finish_drops();
  void discard_early_pieces(const PiecesDiscarded& discard);
  void set_expiry_time(FrameKey key, TimePoint time);
  void change_run(const RunInfo& run);
  void continue_run(const RunContinued& continuation);
  void apply_run_change(const RunInfo& run, TimePoint now);
  void resolve_keys(const std::vector<FrameKey>& saved_keys = {});
  void change_key(FrameKey key, FrameKey new_key);
  void announce_run();
  void announce_run_if_settled();
  bool is_run_sender(FrameKey key) const { return membership_.may_contain_frame(key); }
  void record_save_while_excluded(FrameKey key, TimePoint now);
  bool is_reportable(const Piece& piece) const;
  std::vector<FrameKey> take_pieces_to_report(ReportScope scope, TimePoint now);
  std::vector<FrameKey> take_overdue_pieces(std::size_t new_count, TimePoint now);
  bool is_ignored(const Piece& piece) const;
  void mark_unavailable(RunId run_id, FrameRange range, Outcome reason);
  std::optional<FrameRange> find_readout_range(RunId run_id, TimePoint time) const;
  void store_state();
  bool has_earlier_piece_in_other_run(const Piece& piece) const;
  Outcome get_piece_outcome(const Piece& piece, Outcome frame_outcome) const;
  void report_outcome(const Piece& piece, Outcome outcome);
  void finish_piece(const Piece& piece, Outcome outcome);
  // Reports `outcome` unless the piece is saved, and leaves its release to flush_releases.
  void remove_piece(FrameKey key, Outcome outcome);
  // The same, but the caller releases the piece, and its key stays unused.
  PieceHandle extract_piece(FrameKey key, Outcome outcome);
  // The frame stays unreleased, so its open attempt becomes unserved, as after a snapshot.
  void release_saved_piece(FrameKey key, TimePoint now);

  std::vector<FrameKey> list_undecided_keys() const;

  const SenderOptions& options_;
  SenderOutput& output_;
  bool has_snapshot_ = false;
  bool has_missing_piece_ = false;
  RunInfo run_;
  TimePoint run_start_time_ = kLongAgo;  // When this process learned of the start of its series.
  RunCatalog catalog_;
  RunMembership membership_{options_, run_, catalog_};
  std::optional<RunFrames> owed_frames_;  // As in RunMembership::Announcement.
  OmissionMeter omissions_{options_.timing.get_drop_age() / 2};
  std::optional<PublishedPiece> latest_piece_;
  TimePoint data_time_ = kLongAgo;  // When the readout last published anything but a skip.
  std::uint64_t latest_sequence_ = 0;
  OutcomeHistory history_;
  OutcomeJournal reported_{options_.outcome_journal_memory};
  UnavailableFrames unavailable_;
  ReadoutHistory readout_history_;
  // The readout's last ids by an earlier process, until this one saves a new piece.
  std::optional<RunFrames> stored_readout_frames_ = unavailable_.get_readout_frames();
  bool is_unavailable_reported_ = false;

  FrameMap<Piece> pieces_;
  // The pieces without an outcome, with their expiry time, or kNever once it has passed.
  FrameMap<TimePoint> undecided_;
  // For flush_releases.
  std::vector<PieceHandle> removed_handles_;
  bool is_state_outdated_ = false;
  TimePoint next_expiry_time_ = kNever;   // A lower bound.
  FrameKey first_expiring_key_ = kNoKey;  // Every lower key of undecided_ has kNever.
  std::deque<FramesDropped> unfinished_drops_;
  TimePoint drop_time_ = kLongAgo;  // Of the latest continue_drops that had work.
  std::vector<FrameKey> unreported_;
  bool has_run_changed_ = false;  // Since the last status, so the next reports every piece.
  OverdueBacklog backlog_{undecided_, options_.timing};
  TimePoint backlog_time_ = kLongAgo;  // Of the latest status with a part of backlog_.
  std::size_t new_piece_count_ = 0;    // Published since the last status.
  TimePoint repeat_time_ = kLongAgo;   // When the overdue pieces are reported again.
  std::map<FrameKey, FrameAssigned> unserved_attempts_;
  std::size_t unserved_offset_ = 0;  // Of the first one in the latest status that lacked some.
  std::multimap<FrameKey, Piece> forgotten_pieces_;  // Not in pieces_.
  std::set<FrameKey> retained_keys_;  // Of the saved pieces whose release it has not applied.
  TimePoint deferral_end_time_ = kLongAgo;
  DiscardCounter discards_{options_, run_, history_};
  BackupTransfers backups_{output_};
  PublishedPiece latest_saved_piece_;
  SenderCounters counters_;
};

}  // namespace tfb
