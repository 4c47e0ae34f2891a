#include "sender/discard_counter.h"

#include <algorithm>
#include <utility>

namespace tfb {

namespace {

// A run that is stopping towards a planned end has not ended yet.
bool has_run_ended(const RunInfo& run, const OutcomeHistory& history) {
  return run.end_frame_id && (!run.is_active() || run.end_frame_id == run.first_frame_id ||
                              history.find_outcome({run.run_id, *run.end_frame_id - 1}));
}

}  // namespace

void DiscardCounter::record_outcome(const PublishedPiece& piece, Outcome outcome) {
  if (piece.kind != PieceKind::kData) return;
  if (outcome == Outcome::kDuplicatePiece) record_discard(DiscardCause::kDuplicate, piece.key);
  if (outcome != Outcome::kOutsideRun || !run_.is_active() || has_run_ended(run_, history_) ||
      !run_.contains_sender(options_.sender_id) ||
      !std::ranges::binary_search(run_.get_senders(piece.key.frame_id), options_.sender_id)) {
    return;
  }
  // Readouts may publish beyond the end.
  if (run_.end_frame_id && piece.key.frame_id >= *run_.end_frame_id) return;
  begin_run_if_changed();
  // A readout that publishes without a pause needs time to learn of a new run.
  if (piece.publish_time - options_.timing.frame_deadline < run_start_time_) return;
  const bool has_first_frame =
      history_.find_outcome({run_.run_id, run_.first_frame_id}).has_value();
  record_discard(has_first_frame ? DiscardCause::kOutsideRun : DiscardCause::kBeforeRun, piece.key);
}

void DiscardCounter::record_discard(DiscardCause cause, FrameKey key) {
  begin_run_if_changed();
  ++counts_.at(to_integer(cause));
  // A repeat after the run's last frame is no part of the run, whose report may be final.
  if (cause == DiscardCause::kDuplicate && has_run_ended(run_, history_)) return;
  DiscardTotal& total = report_.totals.at(to_integer(cause));
  total = {total.piece_count + 1, key};
  report_.is_discarding |= cause != DiscardCause::kCorrupt;
  if (report_time_ == kNever) report_time_ = kLongAgo;
}

std::optional<DiscardReport> DiscardCounter::take_report(Incarnation incarnation, TimePoint now) {
  const bool is_run_over = run_.run_id != report_.run_id || run_.state != RunState::kRunning;
  const bool is_final = is_run_over && !std::exchange(has_sent_final_report_, true);
  std::optional<DiscardReport> report;
  if (now >= report_time_ || (is_final && report_.is_discarding)) {
    report_.sender_id = options_.sender_id;
    report_.incarnation = incarnation;
    report = report_;
    report_.is_discarding = false;
    report_time_ = now + kDiscardReportPeriod;
  }
  begin_run_if_changed();
  run_start_time_ = std::min(run_start_time_, now);
  return report;
}

void DiscardCounter::begin_run_if_changed() {
  if (report_.run_id == run_.run_id) return;
  // What a process discards before it knows of any run belongs to the latest one.
  if (report_.run_id != 0) {
    report_ = {};
    report_time_ = kNever;
  }
  report_.run_id = run_.run_id;
  run_start_time_ = kNever;
  has_sent_final_report_ = false;
}

}  // namespace tfb
