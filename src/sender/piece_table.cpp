#include "sender/piece_table.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/overloaded.h"
#include "sender/sent_frame_index.h"

namespace tfb {

namespace {

// Each expiry visits every piece that is not overdue, which a saturated sender cannot afford per
// frame.
constexpr Duration kMinExpiryPeriod = 20ms;
// One drop can cover millions of overdue pieces. This many take about 0.5 ms.
constexpr std::size_t kMaxOverdueDropCount = 512;
// In one status. Each costs the leader a command.
constexpr std::size_t kMaxRetainedFrameCount = 256;

// Ascending, and with the frames whose pieces the log has released.
std::vector<FrameKey> list_saved_keys(const SenderSnapshot& snapshot) {
  std::vector<FrameKey> keys = snapshot.unreleased_frames;
  for (const auto& [key, frame] : snapshot.summary.unreleased_frames) {
    if (!std::ranges::binary_search(snapshot.unreleased_frames, key)) keys.push_back(key);
  }
  std::ranges::inplace_merge(keys, keys.begin() + std::ssize(snapshot.unreleased_frames));
  return keys;
}

}  // namespace

PieceTable::PieceTable(const SenderOptions& options, SenderOutput& output)
    : options_(options), output_(output), unavailable_(options.stored_state) {
  if (!options.may_have_lost_state) return;
  unavailable_.forget_releases();
  store_state();
}

void PieceTable::add_piece(PublishedPiece published, TimePoint now) {
  const FrameKey key = catalog_.resolve_key(published.key);
  const RunId stamped_run_id = std::exchange(published.key, key).run_id;
  readout_history_.record_piece({stamped_run_id, key.frame_id}, published.publish_time);
  latest_piece_ = published;
  if (published.kind == PieceKind::kData && key.run_id == run_.run_id)
    omissions_.record_piece(key.frame_id);
  // An overflow is the readout's own failure only if no piece waits for the rest of the cluster.
  const bool is_blocked = counters_.held_bytes > 0 || pieces_.size() > undecided_.size();
  if (published.kind == PieceKind::kData ||
      (published.kind == PieceKind::kOverflow && is_blocked)) {
    data_time_ = published.publish_time;
  }
  const auto outcome =
      pieces_.contains(key) ? Outcome::kDuplicatePiece : find_known_outcome(published);
  if (published.is_corrupt) discards_.record_discard(DiscardCause::kCorrupt, key);
  const Piece added{
      .published = published, .stamped_run_id = stamped_run_id, .sequence = ++latest_sequence_};
  if (outcome) {
    finish_piece(added, *outcome);
    flush_releases();
    return;
  }
  const Piece& piece = pieces_[key] = added;
  counters_.held_bytes += published.size_bytes;
  // If the process was paused after it had read the clock, the publication is later than `now`.
  const TimePoint expiry_time = piece.published.publish_time + options_.timing.get_expiry_age();
  set_expiry_time(key, expiry_time);
  check_invariant(undecided_.size() <= pieces_.size(), "every undecided key has a piece");
  if (published.kind == PieceKind::kData) {
    unreported_.push_back(key);
    ++new_piece_count_;
    const auto open = unserved_attempts_.find(key);
    if (open != unserved_attempts_.end() && open->second.payload_bytes == kUnknownBytes) {
      start_attempt(FrameAssigned(open->second), now);
    }
  } else {
    mark_unavailable(
        key.run_id, {key.frame_id, key.frame_id},
        published.kind == PieceKind::kSkipped ? Outcome::kMissingPiece : Outcome::kSenderOverflow);
  }
}

void PieceTable::add_overflow_range(RunId stamped_run_id, FrameRange frames) {
  // The readout has come this far, although it has published nothing since the latest piece.
  if (!latest_piece_) latest_piece_ = {.publish_time = kLongAgo};
  latest_piece_->key = {stamped_run_id, frames.last};
  latest_piece_->kind = PieceKind::kOverflow;
  readout_history_.record_range(stamped_run_id, frames);
  for (const auto& [run_id, range] : catalog_.resolve_range(stamped_run_id, frames)) {
    // A repeated piece that overflowed must not drop the frame of its first copy.
    OutcomeRanges held;
    for (auto entry = undecided_.lower_bound({run_id, range.first});
         entry != undecided_.end() && entry->first <= FrameKey{run_id, range.last}; ++entry) {
      held.fill_range(run_id, {entry->first.frame_id, entry->first.frame_id}, Outcome::kUnknown);
    }
    for (const FrameRange hole : held.find_holes(run_id, range)) {
      mark_unavailable(run_id, hole, Outcome::kSenderOverflow);
    }
  }
}

bool PieceTable::mark_piece_corrupt(FrameKey key) {
  const auto entry = pieces_.find(key);
  if (entry == pieces_.end() || entry->second.published.is_corrupt) return false;
  Piece& piece = entry->second;
  piece.published.kind = PieceKind::kSkipped;
  piece.published.is_corrupt = true;
  discards_.record_discard(DiscardCause::kCorrupt, key);
  end_attempt(key);
  backups_.end_frame(key);
  if (!piece.is_saved)
    mark_unavailable(key.run_id, {key.frame_id, key.frame_id}, Outcome::kMissingPiece);
  return true;
}

std::optional<OutcomeRequest> PieceTable::make_outcome_request() const {
  if (forgotten_pieces_.empty()) return std::nullopt;
  OutcomeRequest request{forgotten_pieces_.begin()->first.run_id};
  for (const auto& [key, piece] : forgotten_pieces_) {
    if (key.run_id != request.run_id || request.frame_ids.size() == OutcomeRequest::kMaxFrameCount)
      break;
    request.frame_ids.push_back(key.frame_id);
  }
  return request;
}

void PieceTable::apply_ledger_outcomes(const OutcomeRanges& outcomes) {
  std::erase_if(forgotten_pieces_, [&](const auto& entry) {
    const auto outcome = outcomes.find_outcome(entry.first);
    if (!outcome) return false;
    report_outcome(entry.second, *outcome);
    removed_handles_.push_back(entry.second.published.handle);
    return true;
  });
  flush_releases();
}

// A recovery can restore the save of a frame whose outcome was unknown.
void PieceTable::recall_forgotten_piece(FrameKey key) {
  if (forgotten_pieces_.empty() || pieces_.contains(key)) return;
  const auto [begin, end] = forgotten_pieces_.equal_range(key);
  const auto entry =
      std::find_if(begin, end, [](const auto& other) { return other.second.may_have_been_sent(); });
  if (entry == end) return;
  pieces_[key] = entry->second;
  undecided_[key] = kNever;
  counters_.held_bytes += entry->second.published.size_bytes;
  forgotten_pieces_.erase(entry);
}

// Returns the outcome of a piece that is not held as saved, if it needs no further decision.
std::optional<Outcome> PieceTable::find_known_outcome(const PublishedPiece& published) const {
  const FrameKey key = published.key;
  if (key.run_id == 0 || key.frame_id > kMaxFrameId) return Outcome::kOutsideRun;
  const bool has_run_started = has_snapshot_ && catalog_.has_started(key.run_id);
  if (const auto outcome = history_.find_outcome(key); outcome && has_run_started) return outcome;
  // A recovered piece may have been sent, so only the log decides it.
  if (const auto reason = unavailable_.get_ranges().find_outcome(key);
      reason && !published.is_recovered && !undecided_.contains(key)) {
    return reason;
  }
  if (!has_run_started) return std::nullopt;
  const RunInfo& run = catalog_.get_run(run_, key.frame_id);
  // An excluded sender keeps the piece until its frame's outcome, in case it is being included.
  if (run.is_active() && run.contains_frame(key)) {
    return std::nullopt;
  }
  // A run of another partition may be about to include this sender too.
  const bool is_of_other_partition =
      !(run_.is_active() && run_.contains_sender(options_.sender_id)) &&
      catalog_.find_last_of_series(key.run_id) != run_.run_id &&
      std::ranges::count(history_.active_run_ids, key.run_id) > 0;
  return is_of_other_partition ? std::nullopt : std::optional(Outcome::kOutsideRun);
}

// The second pass needs the handles that the first has loaded.
void PieceTable::prefetch_pieces(const std::vector<Decisions>& decisions) const {
  const auto visit_keys = [&](const auto& visit) {
    for (const Decisions& entry : decisions) {
      for (const EventRange& range : entry.ranges) {
        const auto visit_event = [&](const auto& event) { visit(event.key); };
        std::visit([&](const auto& content) { visit_range(range.first_key, content, visit_event); },
                   range.content);
      }
    }
  };
  visit_keys([&](FrameKey key) { pieces_.prefetch_entry(key); });
  visit_keys([&](FrameKey key) {
    if (const auto entry = pieces_.find(key); entry != pieces_.end())
      output_.prefetch_piece(entry->second.published.handle);
  });
}

void PieceTable::apply_event(const FrameAssigned& assignment, TimePoint now) {
  start_attempt(assignment, now);
}

void PieceTable::apply_event(const FrameSaved& save, TimePoint now) {
  const auto [run_id, frame_id] = save.key;
  history_.record_outcome(run_id, {frame_id, frame_id}, Outcome::kSaved);
  if (!save.is_copy && run_id == run_.run_id && membership_.awaits_inclusion())
    record_save_while_excluded(save.key, now);
  end_attempt(save.key);
  recall_forgotten_piece(save.key);
  save_piece(save.key);
  if (!save.is_copy) check_saved_piece(save.key);
  announce_run_if_settled();
}

void PieceTable::apply_event(const FrameReleased& release, TimePoint /*now*/) {
  remove_piece(release.key, Outcome::kSaved);
}

void PieceTable::apply_event(const LedgerEvent& event, TimePoint now) {
  std::visit(Overloaded{
                 [&](const FrameAssigned& assignment) { apply_event(assignment, now); },
                 [&](const AttemptRevoked& revocation) { end_attempt(revocation.key); },
                 [&](const FrameSaved& save) { apply_event(save, now); },
                 [&](const FramesDropped& drop) { drop_pieces(drop); },
                 [&](const FrameRecordsLost& loss) {
                   drop_pieces({loss.run_id, loss.range, loss.outcome});
                 },
                 [&](const FramesInherited& frames) {
                   drop_pieces({frames.run_id, frames.range, frames.outcome});
                 },
                 [&](const PiecesDiscarded& discard) { discard_early_pieces(discard); },
                 [&](const FrameReleased& release) { apply_event(release, now); },
                 [&](const BackupAssigned& backup) { start_backup(backup, now); },
                 [&](const BackupSaved& backup) { backups_.end_attempt(backup.attempt); },
                 [&](const BackupDiscarded& backup) { backups_.end_attempt(backup.attempt); },
                 [&](const PiecesReleased& release) { release_saved_piece(release.key, now); },
                 [&](const PiecesRetained& retention) { retained_keys_.erase(retention.key); },
                 [&](const RunChanged& change) { apply_run_change(change.run, now); },
                 [&](const RunContinued& continuation) { continue_run(continuation); },
                 [&](const SendersChanged& change) { apply_run_change(change.run, now); },
                 [](const auto&) {},
             },
             event);
  announce_run_if_settled();
}

// A buffer that shows a release must not be newer than the state or the journal.
void PieceTable::flush_releases() {
  reported_.flush_pieces();
  if (std::exchange(is_state_outdated_, false)) store_state();
  for (const PieceHandle handle : removed_handles_) output_.release_piece(handle);
  removed_handles_.clear();
}

void PieceTable::announce_run_if_settled() {
  if (owed_frames_ && history_.ranges.find_holes(owed_frames_->run_id, owed_frames_->range).empty())
    announce_run();
}

void PieceTable::apply_snapshot(const SenderSnapshot& snapshot, TimePoint now) {
  finish_drops();
  has_snapshot_ = true;
  history_ = snapshot.history;
  run_ = snapshot.run;
  catalog_ = snapshot.run_catalog.is_consistent() ? snapshot.run_catalog : RunCatalog{};
  membership_.apply_snapshot(snapshot);
  catalog_.record_change({snapshot.run.run_id, RunState::kRunning},
                         history_.active_run_ids);  // Version 1 has no catalog.
  const std::vector<FrameKey> saved_keys = list_saved_keys(snapshot);
  resolve_keys(saved_keys);
  for (const FrameKey key : saved_keys) recall_forgotten_piece(key);
  retained_keys_.clear();
  unserved_attempts_.clear();
  std::map<FrameKey, AttemptId> open_attempts;
  for (const FrameAssigned& open : snapshot.open_attempts) open_attempts[open.key] = open.attempt;
  std::vector<FrameKey> keys;
  for (const auto& entry : pieces_) keys.push_back(entry.first);
  for (const FrameKey key : keys) {
    const auto open = open_attempts.find(key);
    if (pieces_.at(key).attempt != (open == open_attempts.end() ? AttemptId{} : open->second))
      end_attempt(key);
    if (std::ranges::binary_search(saved_keys, key)) {
      save_piece(key);
      // A snapshot does not say how old a release is.
      if (pieces_.contains(key) && !std::ranges::binary_search(snapshot.unreleased_frames, key))
        retained_keys_.insert(key);
    } else if (pieces_.at(key).is_saved) {
      remove_piece(key, Outcome::kSaved);
    }
  }
  change_run(snapshot.run);
  for (const FrameKey key : snapshot.unreleased_frames) check_saved_piece(key);
  if (unavailable_.restore_releases(run_.run_id, history_)) store_state();
  // No decision will come for an overdue piece of a run that has not started.
  for (const auto& [key, expiry_time] : undecided_) {
    if (!catalog_.has_started(key.run_id) && expiry_time == kNever) set_expiry_time(key, now);
  }
  for (const FrameAssigned& assignment : snapshot.open_attempts) start_attempt(assignment, now);
  std::set<AttemptId> open_backups;
  for (const BackupAssigned& backup : snapshot.open_backups) open_backups.insert(backup.attempt);
  backups_.end_attempts(
      [&](const AttemptKey& open) { return !open_backups.contains(open.attempt); });
  for (const BackupAssigned& backup : snapshot.open_backups) start_backup(backup, now);
  flush_releases();
}

void PieceTable::start_attempt(const FrameAssigned& assignment, TimePoint now) {
  const FrameKey key = assignment.key;
  if (!is_run_sender(key)) return;
  const auto entry = pieces_.find(key);
  if (entry == pieces_.end() || entry->second.published.kind != PieceKind::kData) {
    unserved_attempts_[key] = assignment;
    return;
  }
  Piece& piece = entry->second;
  piece.is_assigned = true;
  if (piece.attempt == assignment.attempt) return;
  end_attempt(key);
  // An earlier process may have expired this piece and told the readout that its frame is dropped.
  if (!piece.is_saved && !piece.is_sent && piece.published.is_recovered &&
      now - piece.published.publish_time >= options_.timing.get_expiry_age()) {
    mark_unavailable(key.run_id, {key.frame_id, key.frame_id}, Outcome::kSchedulerUnavailable);
    return;
  }
  check_invariant(piece.attempt == AttemptId{}, "a piece is in at most one attempt");
  check_invariant(piece.published.key == key, "a piece is sent under its own key");
  piece.attempt = assignment.attempt;
  piece.is_sent = true;
  output_.start_transfer({assignment.attempt, key, assignment.receiver_id, assignment.incarnation,
                          piece.published.handle,
                          assignment.payload_bytes == kUnknownBytes ? 0 : assignment.frame_bytes,
                          piece.published.publish_time, assignment.payload_bytes});
}

void PieceTable::end_attempt(FrameKey key) {
  if (!unserved_attempts_.empty()) unserved_attempts_.erase(key);
  const auto entry = pieces_.find(key);
  if (entry == pieces_.end()) return;
  const AttemptId attempt = std::exchange(entry->second.attempt, AttemptId{});
  if (attempt != AttemptId{}) output_.end_transfer(attempt);
}

void PieceTable::start_backup(const BackupAssigned& backup, TimePoint now) {
  if (backup.source_id) return;
  const auto entry = pieces_.find(backup.key);
  backups_.start_attempt(backup, entry == pieces_.end() ? nullptr : &entry->second.published, now);
}

void PieceTable::save_piece(FrameKey key) {
  const auto entry = pieces_.find(key);
  if (entry == pieces_.end() || entry->second.is_saved) return;
  Piece& piece = entry->second;
  latest_saved_piece_ = piece.published;
  if (!piece.published.is_recovered) stored_readout_frames_.reset();
  readout_history_.remove_samples_before(piece.published.publish_time);
  // Without the checksum that the frame was saved with, these may be other bytes.
  const bool is_unverifiable = piece.published.is_checksum_missing && !piece.is_sent;
  if (!piece.may_have_been_sent() || is_unverifiable || options_.release_on_saved ||
      !is_run_sender(key)) {
    remove_piece(key, Outcome::kSaved);
    return;
  }
  piece.is_saved = true;
  const bool was_undecided = undecided_.erase(key) > 0;
  check_invariant(was_undecided, "a piece gets one outcome");
  report_outcome(piece, Outcome::kSaved);
}

void PieceTable::check_saved_piece(FrameKey key) {
  const auto entry = pieces_.find(key);
  const bool has_piece = entry != pieces_.end() && entry->second.published.kind == PieceKind::kData;
  has_missing_piece_ = has_missing_piece_ || (!has_piece && is_run_sender(key));
}

void PieceTable::drop_pieces(const FramesDropped& drop) {
  history_.record_outcome(drop.run_id, drop.range, drop.reason);
  if (!remove_dropped_pieces(drop)) unfinished_drops_.push_back(drop);
}

// The overdue pieces come first, and never expire, so they can wait for a later call.
bool PieceTable::remove_dropped_pieces(const FramesDropped& drop) {
  FrameKey next_key{drop.run_id, drop.range.first};
  bool is_finished = true;
  for (std::size_t overdue_count = 0;;) {
    const auto entry = undecided_.lower_bound(next_key);
    if (entry == undecided_.end() || entry->first > FrameKey{drop.run_id, drop.range.last})
      return is_finished;
    if (entry->first < first_expiring_key_ && ++overdue_count > kMaxOverdueDropCount) {
      is_finished = false;
      next_key = first_expiring_key_;
    } else {
      remove_piece(entry->first, drop.reason);
    }
  }
}

void PieceTable::continue_drops(TimePoint now) {
  if (now < get_next_drop_time()) return;
  drop_time_ = now;
  if (remove_dropped_pieces(unfinished_drops_.front())) unfinished_drops_.pop_front();
  flush_releases();
}

// Call before the pieces are looked up by other keys or in another history.
void PieceTable::finish_drops() {
  while (!unfinished_drops_.empty()) {
    if (remove_dropped_pieces(unfinished_drops_.front())) unfinished_drops_.pop_front();
  }
}

// The readout may publish these ids again.
void PieceTable::discard_early_pieces(const PiecesDiscarded& discard) {
  if (!discard.is_ahead || discard.sender_id != options_.sender_id) return;
  const FrameKey first{discard.run_id, discard.get_range().first};
  for (auto entry = undecided_.lower_bound(first);
       entry != undecided_.end() && entry->first <= discard.latest_key;
       entry = undecided_.lower_bound(first)) {
    pieces_.at(entry->first).is_discard_recorded = true;
    remove_piece(entry->first, Outcome::kOutsideRun);
  }
}

// The RunChanged events of both runs follow.
void PieceTable::continue_run(const RunContinued& continuation) {
  finish_drops();
  const RunInfo& next = continuation.run;
  const bool is_own = next.partition_index == run_.partition_index;
  // Of a run in another partition, it matters only whether it has had this sender.
  const RunInfo other{.run_id = continuation.previous_run_id,
                      .partition_index = next.partition_index};
  catalog_.record_continuation(is_own ? run_ : other, next, continuation.is_automatic);
  if (is_own) run_ = next;
  history_.record_run(next.run_id, true);
  resolve_keys();
}

// The sender follows its partition until a run of another one takes it.
void PieceTable::apply_run_change(const RunInfo& run, TimePoint now) {
  const bool is_latest = catalog_.find_last_of_series(run.run_id) == run.run_id;
  const bool is_own = run.partition_index == run_.partition_index ||
                      (is_latest && run.is_active() && run.contains_sender(options_.sender_id));
  if (is_own && !catalog_.has_started(run.run_id)) run_start_time_ = now;
  catalog_.record_change(run, history_.active_run_ids);
  membership_.record_run(run);
  membership_.remove_runs([&](RunId run_id) {
    return pieces_.lower_bound({run_id, 0}) != pieces_.upper_bound({run_id, kMaxFrameId});
  });
  history_.record_run(run.run_id, run.is_active());
  change_run(is_own && is_latest ? run : run_);
}

// Moves the pieces and the unavailable frames to the runs that they now belong to.
void PieceTable::resolve_keys(const std::vector<FrameKey>& saved_keys) {
  // A frame that a later run has inherited keeps the key that it was saved with.
  std::map<FrameKey, FrameKey> inherited_keys;
  // A recovery may have restored a saved frame without the boundaries that lead to its run.
  std::map<FrameKey, FrameKey> restored_keys;  // By series id and frame id.
  const bool has_lost_series = std::ranges::any_of(
      catalog_.entries, [](const auto& entry) { return entry.second.lost_series_id != 0; });
  for (const FrameKey key : saved_keys) {
    if (has_lost_series && !pieces_.contains(key) && is_run_sender(key))
      restored_keys[{catalog_.get_series_id(key.run_id), key.frame_id}] = key;
    if (const FrameKey resolved = catalog_.resolve_key(key); resolved != key)
      inherited_keys[resolved] = key;
  }
  if (unavailable_.resolve_keys(catalog_)) store_state();
  for (const FrameKey key : list_undecided_keys()) {
    FrameKey resolved = catalog_.resolve_key(key);
    if (inherited_keys.contains(resolved)) resolved = inherited_keys.at(resolved);
    if (history_.find_outcome(key) == Outcome::kSaved) resolved = key;
    if (!restored_keys.empty() && pieces_.at(key).may_have_been_sent() &&
        !std::ranges::binary_search(saved_keys, resolved)) {
      const auto restored = restored_keys.find({catalog_.get_series_id(key.run_id), key.frame_id});
      if (restored != restored_keys.end()) resolved = restored->second;
    }
    if (resolved == key) continue;
    change_key(key, resolved);
  }
}

void PieceTable::restore_keys(const HistorySummary& journal) {
  if (has_snapshot_) return;
  const SentFrameIndex sent_frames(journal);
  for (const FrameKey key : list_undecided_keys()) {
    // change_key may have removed it as a duplicate.
    if (!undecided_.contains(key) || !pieces_.at(key).may_have_been_sent()) continue;
    if (const auto sent_key = sent_frames.find_key(key); sent_key && *sent_key != key)
      change_key(key, *sent_key);
  }
}

// The piece is undecided.
void PieceTable::change_key(FrameKey key, FrameKey new_key) {
  pieces_.at(key).published.key = new_key;
  if (pieces_.contains(new_key)) {
    // The first copy counts, unless the frame is already built from the other.
    const Piece& other = pieces_.at(new_key);
    const bool is_duplicate =
        other.is_sent || other.is_saved || other.sequence < pieces_.at(key).sequence;
    remove_piece(is_duplicate ? key : new_key, Outcome::kDuplicatePiece);
    if (is_duplicate) return;
  }
  end_attempt(key);
  const Piece piece = pieces_.at(key);
  const TimePoint expiry_time = undecided_.at(key);
  check_invariant(!piece.is_saved, "a saved piece keeps its key");
  pieces_.erase(key);
  undecided_.erase(key);
  pieces_[new_key] = piece;
  set_expiry_time(new_key, expiry_time);
}

void PieceTable::announce_run() {
  const auto [run, owed_frames] = membership_.create_announcement(history_);
  owed_frames_ = owed_frames;
  output_.announce_run(run);
}

void PieceTable::record_save_while_excluded(FrameKey key, TimePoint now) {
  const auto entry = pieces_.find(key);
  std::optional<TimePoint> publish_time;
  if (entry != pieces_.end() && entry->second.published.kind == PieceKind::kData)
    publish_time = entry->second.published.publish_time;
  omissions_.record_save(key.frame_id, publish_time, now);
}

void PieceTable::change_run(const RunInfo& run) {
  finish_drops();
  run_ = run;
  reported_.record_run(run.run_id, run.run_uid);
  announce_run();
  is_unavailable_reported_ = false;
  has_run_changed_ = true;
  for (const FrameKey key : list_undecided_keys()) {
    if (const auto outcome = find_known_outcome(pieces_.at(key).published))
      remove_piece(key, *outcome);
  }
}

void PieceTable::set_expiry_time(FrameKey key, TimePoint time) {
  undecided_[key] = time;
  if (time == kNever) return;
  next_expiry_time_ = std::min(next_expiry_time_, time);
  first_expiring_key_ = std::min(first_expiring_key_, key);
}

void PieceTable::expire_pieces(TimePoint now, bool has_scheduler_contact) {
  if (now < next_expiry_time_) return;
  next_expiry_time_ = kNever;
  // No process of this sender has sent a piece of a run that had not started at the registration.
  const auto is_before_run = [&](FrameKey key) {
    return has_snapshot_ && (!catalog_.has_started(key.run_id) || !is_run_sender(key));
  };
  std::vector<FrameKey> expired_keys;
  for (auto entry = undecided_.lower_bound(std::exchange(first_expiring_key_, kNoKey));
       entry != undecided_.end(); ++entry) {
    const auto [key, expiry_time] = *entry;
    if (expiry_time == kNever) continue;
    set_expiry_time(key, expiry_time > now ? expiry_time : kNever);
    if (expiry_time > now) continue;
    const Piece& piece = pieces_.at(key);
    check_invariant(!piece.is_saved, "a saved piece never expires");
    if (piece.may_have_been_sent() && !is_before_run(key) && !is_ignored(piece)) continue;
    if (!has_snapshot_ && unavailable_.may_be_released(key)) continue;
    const bool awaits_run_start = has_scheduler_contact && !catalog_.has_started(key.run_id);
    unavailable_.add_range(key.run_id, {key.frame_id, key.frame_id},
                           awaits_run_start ? Outcome::kOutsideRun : get_expiry_reason(key));
    expired_keys.push_back(key);
  }
  next_expiry_time_ = std::max(next_expiry_time_, now + kMinExpiryPeriod);
  if (expired_keys.empty()) return;
  // The refusal of these ids is stored before the readout learns of the drop.
  store_state();
  is_unavailable_reported_ = false;
  for (const FrameKey key : expired_keys) {
    const auto reason = unavailable_.get_ranges().find_outcome(key);
    remove_piece(key, has_scheduler_contact && is_before_run(key)
                          ? Outcome::kOutsideRun
                          : reason.value_or(get_expiry_reason(key)));
    ++counters_.expired_piece_count;
  }
  flush_releases();
  std::erase_if(unreported_, [&](FrameKey key) { return !undecided_.contains(key); });
}

Outcome PieceTable::get_expiry_reason(FrameKey key) const {
  const TimePoint half_time =
      pieces_.at(key).published.publish_time + options_.timing.frame_deadline / 2;
  if (run_start_time_ > half_time && catalog_.has_started(key.run_id)) return Outcome::kOutsideRun;
  // If a lower id was published much later and is saved, the scheduler works, and this id is a
  // stray.
  const bool is_stray =
      latest_saved_piece_.key < key && latest_saved_piece_.publish_time > half_time;
  return is_stray ? Outcome::kMissingPiece : Outcome::kSchedulerUnavailable;
}

void PieceTable::fill_status(SenderStatus& status, ReportScope scope, TimePoint now) {
  check_invariant(removed_handles_.empty(), "every input releases the pieces that it removes");
  check_invariant(!pieces_.empty() || counters_.held_bytes == 0,
                  "only a held piece counts in held_bytes");
  status.run_id = run_.run_id;
  if (latest_piece_ && catalog_.find_last_of_series(latest_piece_->key.run_id) == run_.run_id) {
    status.latest_piece = {
        .frame_id = latest_piece_->key.frame_id,
        .age = to_microseconds(now - std::min(now, latest_piece_->publish_time))};
    status.skip_duration = to_microseconds(std::max(latest_piece_->publish_time - data_time_, 0ns));
  }
  status.omissions = omissions_.count_due_frames(now);
  status.held_piece_count = pieces_.size();
  status.held_bytes = counters_.held_bytes;
  PieceRangeWriter writer(status.pieces);
  for (const FrameKey key : take_pieces_to_report(scope, now)) {
    const auto entry = pieces_.find(key);
    if (entry == pieces_.end() || !is_reportable(entry->second)) continue;
    const PublishedPiece& piece = entry->second.published;
    writer.append_piece(
        {key.frame_id, piece.size_bytes, to_microseconds(std::max(now - piece.publish_time, 0ns))});
  }
  status.has_unreported_pieces = !unreported_.empty() || backlog_.has_unreported_pieces();
  // Without its unavailable range, an unserved attempt would drop the frame as missing_piece.
  if (scope != ReportScope::kNew || !is_unavailable_reported_ || !unserved_attempts_.empty()) {
    unavailable_.remove_decided(run_, catalog_, history_);
    status.unavailable = unavailable_.get_ranges();
    is_unavailable_reported_ = true;
  }
  for (const auto& [key, assignment] : unserved_attempts_) {
    status.unserved_attempts.push_back({key, assignment.attempt});
  }
  backups_.add_unserved_attempts(status);
  if (now >= deferral_end_time_) {
    std::copy_n(retained_keys_.begin(), std::min(retained_keys_.size(), kMaxRetainedFrameCount),
                std::back_inserter(status.retained_frames));
  }
  // Each is handled by itself, so the statuses can take turns with a long list.
  std::vector<AttemptKey>& unserved = status.unserved_attempts;
  if (unserved.size() <= kMaxPartFrameCount) return;
  unserved_offset_ = (unserved_offset_ + kMaxPartFrameCount) % unserved.size();
  std::rotate(unserved.begin(), unserved.begin() + static_cast<std::ptrdiff_t>(unserved_offset_),
              unserved.end());
  unserved.resize(kMaxPartFrameCount);
}

bool PieceTable::is_reportable(const Piece& piece) const {
  const FrameKey key = piece.published.key;
  return key.run_id == catalog_.get_run(run_, key.frame_id).run_id &&
         piece.published.kind == PieceKind::kData && is_run_sender(key);
}

// The pieces that can still be saved never wait for the overdue ones.
std::vector<FrameKey> PieceTable::take_pieces_to_report(ReportScope scope, TimePoint now) {
  const bool is_full = std::exchange(has_run_changed_, false) || scope != ReportScope::kNew;
  if (is_full) {
    backlog_.begin_pass(/*is_repeat=*/false, now);
    backlog_time_ = kLongAgo;
    unreported_.clear();
    for (auto entry = undecided_.lower_bound(first_expiring_key_); entry != undecided_.end();
         ++entry) {
      if (!backlog_.is_overdue(entry->second)) unreported_.push_back(entry->first);
    }
  }
  // The leader gets time to decide the pieces that it has just been told. It tracks a bounded
  // number of frames, so it may have ignored some.
  if (now >= repeat_time_ && backlog_.is_pass_finished() && unreported_.size() <= new_piece_count_)
    backlog_.begin_pass(/*is_repeat=*/true, now);
  if (!backlog_.is_pass_finished() || unreported_.size() > new_piece_count_)
    repeat_time_ = now + options_.timing.drop_margin;
  // However rare the statuses are, a backlog is repeated in a small share of its age.
  const std::size_t new_count = std::exchange(new_piece_count_, 0);
  const std::size_t repeat_count =
      kMinRepeatedPieceCount +
      static_cast<std::size_t>(static_cast<double>(new_count) / kSlackShare);
  std::vector<FrameKey> keys = take_overdue_pieces(new_count, now);
  const auto end = unreported_.begin() +
                   static_cast<std::ptrdiff_t>(std::min(
                       {unreported_.size(), new_count + repeat_count, kMinStartedFrameLimit}));
  keys.insert(keys.end(), unreported_.begin(), end);
  unreported_.erase(unreported_.begin(), end);
  return keys;
}

// While the readout publishes, the leader's time is for the new frames. They pass the backlog,
// which the leader then drops as a gap. Otherwise the senders share what it can record in one
// round.
std::vector<FrameKey> PieceTable::take_overdue_pieces(std::size_t new_count, TimePoint now) {
  const bool is_publishing = now - data_time_ < options_.timing.drop_margin;
  if (backlog_.is_pass_finished() ||
      (is_publishing && now - backlog_time_ < options_.timing.batch_period / 2)) {
    return {};
  }
  backlog_time_ = now;
  const std::size_t share_count =
      is_publishing ? 0 : kMinStartedFrameLimit / std::max<std::size_t>(run_.senders.size(), 1);
  const bool may_refuse_strays = history_.ranges.spans.size() >= OutcomeHistory::kMaxStraySpanCount;
  const auto is_reported = [&](FrameKey key) {
    Piece& piece = pieces_.at(key);
    // The outcome may be that of an unfinished drop.
    if (!is_reportable(piece) || (!unfinished_drops_.empty() && history_.find_outcome(key)))
      return false;
    if (may_refuse_strays && !backlog_.has_unreported_pieces()) ++piece.ignored_count;
    if (is_ignored(piece)) set_expiry_time(key, now);
    return true;
  };
  return backlog_.take_pieces(
      std::min(kMinRepeatedPieceCount + std::max(new_count, share_count), kMaxPartFrameCount),
      is_reported, now);
}

// The leader leaves the pieces of excess stray ids to their expiry. A recovered one may expire too,
// since the snapshot has every open attempt that an earlier process can have served.
bool PieceTable::is_ignored(const Piece& piece) const {
  return !piece.is_assigned &&
         piece.ignored_count * options_.timing.drop_margin >= options_.timing.frame_deadline;
}

void PieceTable::mark_unavailable(RunId run_id, FrameRange range, Outcome reason) {
  unavailable_.add_range(run_id, range, reason);
  store_state();
  is_unavailable_reported_ = false;
}

// The history alone may have only older pieces, which were still in the buffer at the start.
std::optional<FrameRange> PieceTable::find_readout_range(RunId run_id, TimePoint time) const {
  const std::optional<FrameRange> range = readout_history_.find_range(catalog_, run_id, time);
  const std::optional<RunFrames>& stored = stored_readout_frames_;
  if (!stored || catalog_.find_last_of_series(stored->run_id) != run_id) return range;
  return range ? merge_ranges(*range, stored->range) : stored->range;
}

StopReport PieceTable::create_stop_report(TimePoint stop_time) const {
  StopReport report{find_readout_range(run_.run_id, stop_time),
                    readout_history_.find_timed_end(catalog_, run_.run_id, stop_time)};
  const std::optional<RunFrames>& frames = unavailable_.get_readout_frames();
  const TimedEnd& stored = unavailable_.get_timed_end();
  if (frames && catalog_.find_last_of_series(frames->run_id) == run_.run_id &&
      stored.clock_id != 0 && stored.clock_id == options_.clock_id && stored.time <= stop_time) {
    report.first_unordered_id = std::max(report.first_unordered_id, stored.end_frame_id);
  }
  return report;
}

void PieceTable::store_state() {
  const RunId run_id =
      has_snapshot_ ? run_.run_id : stored_readout_frames_.value_or(RunFrames{}).run_id;
  if (const auto range = find_readout_range(run_id, kNever)) {
    const TimePoint time = latest_piece_ ? latest_piece_->publish_time : kLongAgo;
    unavailable_.set_readout_frames(
        {run_id, *range},
        {options_.clock_id, time, readout_history_.find_timed_end(catalog_, run_id, time)});
  }
  output_.store_state(unavailable_.encode_state(kMaxSenderStateBytes));
}

// The two may belong to one series of runs, which this sender has not learned of yet.
bool PieceTable::has_earlier_piece_in_other_run(const Piece& piece) const {
  for (auto entry = undecided_.begin(); entry != undecided_.end();
       entry = undecided_.upper_bound({entry->first.run_id, kMaxFrameId})) {
    if (entry->first.run_id == piece.published.key.run_id) continue;
    const FrameKey key{entry->first.run_id, piece.published.key.frame_id};
    if (undecided_.contains(key) && pieces_.at(key).sequence < piece.sequence) return true;
  }
  return false;
}

// Only the piece that the frame was built from gets kSaved, and only the first gets a drop reason.
Outcome PieceTable::get_piece_outcome(const Piece& piece, Outcome frame_outcome) const {
  if (frame_outcome == Outcome::kSaved && !piece.is_sent) {
    if (!piece.may_have_been_sent()) return Outcome::kDuplicatePiece;
    if (!piece.published.is_checksum_missing) return Outcome::kSaved;
    // It is a repeat, or the buffer is a copy from before its transfer.
    return reported_.is_repeat(piece.published) ? Outcome::kDuplicatePiece : Outcome::kUnknown;
  }
  return is_drop(frame_outcome) && reported_.is_repeat(piece.published) ? Outcome::kDuplicatePiece
                                                                        : frame_outcome;
}

void PieceTable::report_outcome(const Piece& piece, Outcome outcome) {
  // The first copy of a duplicate may still be used, if the sender is being included.
  if (outcome != Outcome::kDuplicatePiece) {
    using Status = RunMembership::Status;
    const Status status = membership_.get_status(piece.published.key);
    if (status == Status::kExcluded) outcome = Outcome::kOutsideRun;
    if (status == Status::kForgotten ||
        (status == Status::kUnknown && outcome == Outcome::kSaved && !piece.is_sent)) {
      outcome = Outcome::kUnknown;
    }
  }
  outcome = get_piece_outcome(piece, outcome);
  ++counters_.outcome_counts.at(to_integer(outcome));
  if (!piece.is_discard_recorded) discards_.record_outcome(piece.published, outcome);
  output_.report_outcome(piece.published.handle, outcome);
  if (outcome == Outcome::kSaved || (is_drop(outcome) && !has_earlier_piece_in_other_run(piece)))
    reported_.record_piece(piece.published);
  // After a restart, only a saved piece gets its outcome again.
  if (outcome != Outcome::kSaved) reported_.flush_pieces();
}

void PieceTable::finish_piece(const Piece& piece, Outcome outcome) {
  check_invariant(piece.attempt == AttemptId{}, "a piece's transfer ends before its release");
  if (!piece.is_saved && outcome == Outcome::kUnknown) {
    forgotten_pieces_.emplace(piece.published.key, piece);
    return;
  }
  if (!piece.is_saved) report_outcome(piece, outcome);
  removed_handles_.push_back(piece.published.handle);
}

void PieceTable::remove_piece(FrameKey key, Outcome outcome) {
  end_attempt(key);
  backups_.end_frame(key);
  const auto entry = pieces_.find(key);
  if (entry == pieces_.end()) return;
  const Piece piece = entry->second;
  pieces_.erase(entry);
  retained_keys_.erase(key);
  const FrameKey stamped_key{piece.stamped_run_id, key.frame_id};
  if (outcome == Outcome::kSaved && unavailable_.record_release(std::max(key, stamped_key)))
    is_state_outdated_ = true;
  counters_.held_bytes -= piece.published.size_bytes;
  const bool is_tracked = piece.is_saved || undecided_.erase(key) > 0;
  check_invariant(is_tracked, "a held piece is saved or undecided");
  finish_piece(piece, outcome);
}

std::vector<SentPiece> PieceTable::list_sent_pieces(const HistorySummary& journal,
                                                    FrameKey first_key) const {
  if (options_.release_on_saved) return {};  // The restored save would release the only copy.
  std::vector<SentPiece> sent_pieces;
  for (const auto& [key, frame_bytes] : journal.assigned_frames) {
    if (sent_pieces.size() == kMaxPartFrameCount) break;
    if (key < first_key || !undecided_.contains(key)) continue;
    const PublishedPiece& piece = pieces_.at(key).published;
    const auto checksum = output_.find_checksum(piece.handle);
    if (piece.kind == PieceKind::kData && checksum)
      sent_pieces.push_back(
          {key, journal.runs.get_run_uid(key.run_id), piece.size_bytes, *checksum});
  }
  return sent_pieces;
}

void PieceTable::quarantine_piece(const FrameIdentity& frame) {
  const auto entry = pieces_.find(frame.key);
  if (entry == pieces_.end() || entry->second.published.kind != PieceKind::kData ||
      !entry->second.may_have_been_sent()) {
    return;
  }
  const PieceHandle handle = extract_piece(frame.key, Outcome::kSaved);
  reported_.flush_pieces();
  output_.quarantine_piece(handle, frame);
  output_.release_piece(handle);
}

void PieceTable::quarantine_sent_piece(const FrameIdentity& frame) {
  const auto entry = pieces_.find(frame.key);
  if (entry == pieces_.end()) return;
  const PublishedPiece& piece = entry->second.published;
  if (piece.kind == PieceKind::kData && output_.find_checksum(piece.handle))
    output_.quarantine_piece(piece.handle, frame);
}

void PieceTable::remove_sent_pieces(RunId run_id, const OutcomeRanges& outcomes) {
  std::vector<FrameKey> keys;
  for (const auto& [key, piece] : pieces_) {
    if (key.run_id == run_id && piece.may_have_been_sent()) keys.push_back(key);
  }
  for (const FrameKey key : keys) {
    removed_handles_.push_back(
        extract_piece(key, outcomes.find_outcome(key).value_or(Outcome::kUnknown)));
  }
  flush_releases();
}

PieceHandle PieceTable::extract_piece(FrameKey key, Outcome outcome) {
  end_attempt(key);
  backups_.end_frame(key);
  const Piece piece = pieces_.at(key);
  pieces_.erase(key);
  retained_keys_.erase(key);
  counters_.held_bytes -= piece.published.size_bytes;
  const bool was_undecided = undecided_.erase(key) > 0;
  check_invariant(was_undecided != piece.is_saved, "a held piece is either saved or undecided");
  if (was_undecided) report_outcome(piece, outcome);
  return piece.published.handle;
}

void PieceTable::release_saved_piece(FrameKey key, TimePoint now) {
  if (now < deferral_end_time_ && pieces_.contains(key)) {
    retained_keys_.insert(key);
    return;
  }
  auto unserved = unserved_attempts_.extract(key);
  const AttemptId attempt = pieces_.contains(key) ? pieces_.at(key).attempt : AttemptId{};
  remove_piece(key, Outcome::kSaved);
  unserved_attempts_.insert(std::move(unserved));
  if (attempt != AttemptId{}) unserved_attempts_[key] = {key, attempt};
}

std::vector<FrameKey> PieceTable::list_undecided_keys() const {
  std::vector<FrameKey> keys;
  keys.reserve(undecided_.size());
  for (const auto& entry : undecided_) keys.push_back(entry.first);
  return keys;
}

SenderCounters PieceTable::get_counters() const {
  SenderCounters counters = counters_;
  counters.held_piece_count = pieces_.size() + forgotten_pieces_.size();
  counters.discard_counts = discards_.get_counts();
  for (const auto& entry : undecided_) counters.overdue_piece_count += entry.second == kNever;
  return counters;
}

}  // namespace tfb
