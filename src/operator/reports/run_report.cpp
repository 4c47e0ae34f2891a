#include "operator/reports/run_report.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "operator/format/enum_names.h"
#include "operator/format/json_text.h"
#include "operator/format/record_json.h"
#include "protocol/outcome_ranges.h"

namespace tfb {
namespace {

constexpr std::uint64_t kMaxBlockCount = 100'000;

std::uint64_t choose_block_size(std::uint64_t frame_count, std::optional<std::uint64_t> requested) {
  if (requested && frame_count / *requested > kMaxBlockCount) {
    throw std::invalid_argument(
        fmt::format("--block-frames {} is too small for {} frames: expected at least {}",
                    *requested, frame_count, frame_count / kMaxBlockCount + 1));
  }
  std::uint64_t size = 1000;
  while (frame_count / 100 > size) size *= 10;
  return requested.value_or(size);
}

Json describe_live_frames(const RunAccount& account, FrameRange range) {
  const std::uint64_t live_count = count_live_frames(account, range);
  return {
      {"first_frame_id", range.first},
      {"last_frame_id", range.last},
      {"live_count", live_count},
      {"live_fraction", static_cast<double>(live_count) /
                            static_cast<double>(count_frames_within(account.frame_ids, range))}};
}

// The blocks are aligned to the run's first frame id. Those without an id of the run are left out.
Json describe_blocks(const RunAccount& account, std::uint64_t block_size) {
  Json blocks = Json::array();
  FrameId next_id = 0;
  for (const FrameRange range : account.frame_ids) {
    for (next_id = std::max(next_id, range.first); next_id <= range.last;) {
      const FrameId first = next_id - (next_id - account.run.first_frame_id) % block_size;
      const FrameId last = first + std::min(block_size - 1, account.frame_ids.back().last - first);
      blocks.push_back(describe_live_frames(account, {next_id, last}));
      next_id = last + 1;
    }
  }
  return blocks;
}

// A frame of which any sender accepts a piece has an outcome. The others have no id in the run, and
// count once each sender of the set in force has discarded a piece.
void read_discards(LedgerSession& ledger, RunAccount& account) {
  std::vector<SenderId> senders;
  std::map<SenderId, std::uint64_t> unmatched_counts;
  const auto record_discard = [&](const PiecesDiscarded& discard) {
    if (discard.run_id != account.run.run_id) return;
    account.discard_counts.at(to_integer(discard.cause)) += discard.piece_count;
    if (discard.cause != DiscardCause::kDuplicate && discard.cause != DiscardCause::kOutsideRun)
      return;
    unmatched_counts[discard.sender_id] += discard.piece_count;
    if (std::ranges::count(senders, discard.sender_id) == 0) return;
    std::uint64_t frame_count = discard.piece_count;
    for (const SenderId id : senders) frame_count = std::min(frame_count, unmatched_counts[id]);
    for (const SenderId id : senders) unmatched_counts[id] -= frame_count;
    account.discarded_frame_count += frame_count;
  };
  const auto record_start = [&](const RunChanged& change) {
    if (change.run.run_id == account.run.run_id && senders.empty()) senders = change.run.senders;
  };
  const auto record_change = [&](const SendersChanged& change) {
    if (change.run.run_id == account.run.run_id) senders = change.run.senders;
  };
  ledger.visit_records(
      {.types = get_type_mask<PiecesDiscarded, RunChanged, SendersChanged>()},
      [&](const IndexedRecord& entry) {
        std::visit(Overloaded{record_discard, record_start, record_change, [](const auto&) {}},
                   entry.record.event);
        return true;
      });
}

Json describe_discarded_pieces(const RunAccount& account) {
  Json by_cause;
  for (std::uint8_t index = 0; index < to_integer(DiscardCause::kCount); ++index)
    by_cause[std::string(get_name(DiscardCause{index}))] = account.discard_counts.at(index);
  return by_cause;
}

// Adds the sizes of the frames of `run_id` in `frames`, or marks them as incomplete.
void read_sizes(LedgerSession& ledger, RunId run_id, const FrameSet& frames, RecordTypeMask types,
                RunAccount& account) {
  const auto add_save = [&](const FrameSaved& save) {
    if (!save.is_copy)
      account.progress.outcomes[Outcome::kSaved].payload_bytes += save.payload_bytes;
  };
  const auto add_release = [&](const FrameReleased& release) {
    if (!release.is_late)
      account.progress.releases[release.result].payload_bytes += release.payload_bytes;
  };
  const auto add_loss = [&](const FrameRecordsLost& loss) {
    if (loss.is_unordered) return;  // They were never saved.
    account.are_saved_bytes_incomplete |= loss.outcome == Outcome::kSaved;
    account.results_with_incomplete_bytes.insert(loss.result);
  };
  for (const FrameRange range : frames) {
    ledger.visit_records(
        {.types = types, .frames = RunFrames{run_id, range}}, [&](const IndexedRecord& entry) {
          std::visit(Overloaded{add_save, add_release, add_loss, [](const auto&) {}},
                     entry.record.event);
          return true;
        });
  }
}

FrameSet intersect_frames(const FrameSet& left, const FrameSet& right) {
  return subtract_frames(left, subtract_frames(left, right));
}

// Adds the releases and sizes of the `saved` frames, which runs before `run_id` in its series have
// recorded.
void add_inherited_releases(LedgerSession& ledger, RunId run_id,
                            std::map<RunId, RunId> previous_run_ids, FrameSet saved,
                            RunAccount& account) {
  RunProgress& progress = account.progress;
  while (!saved.empty() && previous_run_ids.contains(run_id)) {
    run_id = previous_run_ids.extract(run_id).mapped();
    RunProgress earlier = ledger.summarize_run(run_id);
    for (const auto& [result, totals] : earlier.releases) {
      for (const FrameRange range : intersect_frames(saved, totals.frames))
        add_frames(progress.releases[result].frames, range);
    }
    const FrameSet& recorded = earlier.outcomes[Outcome::kSaved].frames;
    read_sizes(
        ledger, run_id, intersect_frames(saved, recorded),
        get_type_mask<FrameSaved, FrameReleased, FrameRecordsLost>() | kUnreconstructedRelease,
        account);
    saved = subtract_frames(saved, recorded);
  }
  // Their records are archived.
  for (const FrameRange range : saved) {
    add_frames(progress.releases[ReleaseResult::kUnknown].frames, range);
    account.are_saved_bytes_incomplete = true;
    account.results_with_incomplete_bytes.insert(ReleaseResult::kUnknown);
  }
}

// Derives the members that follow from `run` and `progress`, and clips that to the run.
void classify_frames(RunAccount& account) {
  const RunInfo& run = account.run;
  for (const Outcome outcome : list_frame_outcomes())
    account.progress.outcomes.try_emplace(outcome);
  for (std::uint8_t index = 0; index < to_integer(ReleaseResult::kCount); ++index) {
    account.progress.releases.try_emplace(static_cast<ReleaseResult>(index));
  }
  account.unreleased = account.progress.outcomes.at(Outcome::kSaved).frames;
  FrameSet unknown{{run.first_frame_id, kMaxFrameId}};
  for (const auto& [outcome, totals] : account.progress.outcomes) {
    unknown = subtract_frames(unknown, totals.frames);
  }
  const FrameId saved_end = account.unreleased.empty() ? 0 : account.unreleased.back().last + 1;
  for (const auto& [result, totals] : account.progress.releases) {
    unknown = subtract_frames(unknown, totals.frames);
    account.unreleased = subtract_frames(account.unreleased, totals.frames);
  }
  const FrameId decided_end = unknown.empty() ? kMaxFrameId + 1 : unknown.front().first;
  const FrameSet beyond_end{
      {run.end_frame_id.value_or(std::max(saved_end, decided_end)), kMaxFrameId}};
  account.frame_ids = subtract_frames({{run.first_frame_id, kMaxFrameId}}, beyond_end);
  if (run.is_active()) {
    account.frame_ids = subtract_frames(account.frame_ids, unknown);
  } else {
    account.without_outcome = subtract_frames(unknown, beyond_end);
  }
  FrameSet outside_run = beyond_end;
  if (run.first_frame_id > 0) add_frames(outside_run, {0, run.first_frame_id - 1});
  const auto clip_frames = [&](FrameSet& frames) {
    const std::uint64_t count = count_frames(frames);
    frames = subtract_frames(frames, outside_run);
    return count - count_frames(frames);
  };
  for (auto& [outcome, totals] : account.progress.outcomes) {
    (is_drop_reason(outcome) ? account.beyond_end_drop_count : account.beyond_end_save_count) +=
        clip_frames(totals.frames);
  }
  for (auto& [result, totals] : account.progress.releases) {
    account.beyond_end_release_counts[result] = clip_frames(totals.frames);
  }
  account.has_unreleased_frame_beyond_end = clip_frames(account.unreleased) > 0;
}

// A run with one set needs no such tables.
std::string format_sender_sets(const Json& report) {
  if (report.value("sender_sets", Json()).size() < 2) return "";
  Json rows = Json::array();
  for (const auto& item : report["sender_live_fractions"].items()) {
    if (item.value() != report["live_fraction"])
      rows.push_back({{"sender", item.key()}, {"live_fraction", item.value()}});
  }
  return "\n" +
         format_objects(report["sender_sets"],
                        {"first_frame_id", "last_frame_id", "live_count", "excluded_senders"}) +
         "\n" + format_objects(rows, {"sender", "live_fraction"});
}

std::string format_inferred_bounds(const Json& report) {
  const bool is_start = report["is_start_inferred"] == true;
  const bool is_end = report["is_end_inferred"] == true;
  if (!is_start && !is_end) return "";
  return fmt::format("Inferred from the published frame ids: {}\n", is_start && is_end
                                                                        ? "the start and the end"
                                                                    : is_start ? "the start"
                                                                               : "the end");
}

}  // namespace

std::uint64_t count_live_frames(const RunAccount& account, FrameRange range) {
  const FrameSet& reconstructed =
      account.progress.releases.at(ReleaseResult::kReconstructed).frames;
  return count_frames_within(reconstructed, range) + count_frames_within(account.unreleased, range);
}

Json compute_live_fraction(const RunAccount& account, std::uint64_t live_count) {
  const double frame_count = static_cast<double>(count_frames(account.frame_ids)) +
                             static_cast<double>(account.discarded_frame_count);
  return frame_count == 0 ? Json() : Json(static_cast<double>(live_count) / frame_count);
}

RunAccount read_run_account(LedgerSession& ledger, const RunInfo& run) {
  RunAccount account{.run = run, .progress = ledger.summarize_run(run.run_id)};
  RunProgress& progress = account.progress;
  const FrameId end_frame_id = run.end_frame_id.value_or(kMaxFrameId + 1);
  std::map<RunId, RunId> previous_run_ids;
  FrameSet saved;
  const auto read_record = [&](const IndexedRecord& entry) {
    if (const auto* change = std::get_if<RunEndChanged>(&entry.record.event)) {
      if (change->run_id == run.run_id) account.is_end_provisional = change->is_provisional;
      return true;
    }
    const auto& frames = std::get<FramesInherited>(entry.record.event);
    if (frames.outcome == Outcome::kSaved) previous_run_ids[frames.run_id] = frames.previous_run_id;
    const FrameId first = std::max(frames.range.first, run.first_frame_id);
    const FrameId end = std::min(frames.range.last + 1, end_frame_id);
    if (frames.run_id != run.run_id || first >= end) return true;
    add_frames(frames.outcome == Outcome::kUnknown
                   ? progress.releases[ReleaseResult::kUnknown].frames
                   : progress.outcomes[frames.outcome].frames,
               {first, end - 1});
    if (frames.outcome == Outcome::kSaved) add_frames(saved, {first, end - 1});
    if (frames.outcome == Outcome::kUnknown)
      account.results_with_incomplete_bytes.insert(ReleaseResult::kUnknown);
    return true;
  };
  ledger.visit_records({.types = get_type_mask<FramesInherited, RunEndChanged>()}, read_record);
  add_inherited_releases(ledger, run.run_id, std::move(previous_run_ids), std::move(saved),
                         account);
  read_sizes(ledger, run.run_id, {{0, kMaxFrameId}}, get_type_mask<FrameRecordsLost>(), account);
  read_discards(ledger, account);
  account.late_frames = read_late_frames(ledger, run.run_id);
  classify_frames(account);
  return account;
}

RunAccount make_run_account(const RunInfo& run, RunProgress progress) {
  RunAccount account{.run = run, .progress = std::move(progress)};
  classify_frames(account);
  return account;
}

Json describe_run_account(const RunAccount& account,
                          std::optional<std::uint64_t> block_frame_count) {
  const std::uint64_t without_outcome_count = count_frames(account.without_outcome);
  const std::uint64_t pending_count = count_frames(account.unreleased) + without_outcome_count;
  const FrameTotals& saved = account.progress.outcomes.at(Outcome::kSaved);
  Json report = describe_run(account.run);
  report["is_final"] = account.run.state == RunState::kStopped && pending_count == 0 &&
                       !account.has_unreleased_frame_beyond_end && !account.is_end_provisional;
  report["is_end_provisional"] = account.is_end_provisional;
  report["total"] = 0;
  std::uint64_t released_count = 0;
  report["saved"] = count_frames(saved.frames);
  Json bytes{{"saved", saved.payload_bytes}};
  std::uint64_t pending_bytes = saved.payload_bytes;
  for (const auto& [result, totals] : account.progress.releases) {
    report[get_name(result)] = count_frames(totals.frames);
    released_count += count_frames(totals.frames);
    bytes[get_name(result)] = totals.payload_bytes;
    pending_bytes -= std::min(pending_bytes, totals.payload_bytes);
  }
  bytes["pending"] = pending_bytes;
  report["pending"] = pending_count;
  report["without_outcome"] = without_outcome_count;
  Json by_reason;
  std::uint64_t dropped_count = 0;
  for (const auto& [outcome, totals] : account.progress.outcomes) {
    if (!is_listed_drop_reason(outcome, count_frames(totals.frames))) continue;
    by_reason[std::string(get_name(outcome))] = count_frames(totals.frames);
    dropped_count += count_frames(totals.frames);
  }
  report["dropped"] = dropped_count;
  report["dropped_by_reason"] = by_reason;
  report["dropped_beyond_end"] = account.beyond_end_drop_count;
  report["saved_beyond_end"] = account.beyond_end_save_count;
  for (const auto& [result, count] : account.beyond_end_release_counts) {
    report["released_beyond_end"][get_name(result)] = count;
  }
  report["total"] = released_count + pending_count + dropped_count;
  report["bytes"] = report["min_bytes"] = bytes;
  if (account.are_saved_bytes_incomplete) report["bytes"]["saved"] = nullptr;
  for (const ReleaseResult result : account.results_with_incomplete_bytes)
    report["bytes"][get_name(result)] = nullptr;
  report["late_frames"] = describe_late_frames(account.late_frames);
  report["discarded_frames"] = account.discarded_frame_count;
  report["discarded_pieces"] = describe_discarded_pieces(account);
  report["live_fraction"] =
      compute_live_fraction(account, count_live_frames(account, {0, kMaxFrameId}));
  report["blocks"] = describe_blocks(
      account, choose_block_size(count_frames(account.frame_ids), block_frame_count));
  return report;
}

std::string format_run_account(const Json& report) {
  Json rows = Json::array();
  for (const char* state : {"reconstructed", "pending", "failed", "lost", "unknown"}) {
    rows.push_back(
        {{"state", state}, {"frames", report[state]}, {"bytes", report["bytes"][state]}});
  }
  for (const auto& item : report["dropped_by_reason"].items()) {
    rows.push_back({{"state", "dropped: " + item.key()}, {"frames", item.value()}});
  }
  rows.push_back(
      {{"state", "total"}, {"frames", report["total"]}, {"bytes", report["bytes"]["saved"]}});
  return fill_template("Run {run_id}, {state}; final: {is_final}; live fraction {live_fraction}",
                       report) +
         fill_template(report.value("excluded_senders", Json()).empty()
                           ? "\n"
                           : ", but 0 for the excluded senders: {excluded_senders}\n",
                       report) +
         fill_template(
             "Senders: {senders}\n"
             "Discarded: {discarded_frames} whole frames; pieces: {discarded_pieces}\n",
             report) +
         (report["is_end_provisional"] == true
              ? "The end is provisional until the run's senders return.\n"
              : "") +
         format_inferred_bounds(report) + format_sender_sets(report) +
         format_late_frames(report["late_frames"]) +
         fill_template(report["saved_beyond_end"] == 0
                           ? "\n"
                           : "Outside the run: {saved_beyond_end} saved; {released_beyond_end}\n\n",
                       report) +
         format_objects(rows, {"state", "frames", "bytes"}) + "\n" +
         format_objects(report["blocks"],
                        {"first_frame_id", "last_frame_id", "live_count", "live_fraction"}) +
         (report.contains("ranges") ? "\n" + format_frame_ranges_as_csv(report["ranges"]) : "");
}

Json describe_frame_ranges(const RunAccount& account) {
  std::map<FrameId, std::pair<FrameId, std::string>> by_first;
  const auto add_ranges = [&](const FrameSet& frames, std::string_view state) {
    for (const FrameRange& range : frames) by_first[range.first] = {range.last, std::string(state)};
  };
  for (const auto& [outcome, totals] : account.progress.outcomes) {
    if (is_drop_reason(outcome)) add_ranges(totals.frames, get_name(outcome));
  }
  for (const auto& [result, totals] : account.progress.releases) {
    add_ranges(totals.frames, get_name(result));
  }
  add_ranges(account.unreleased, "pending");
  add_ranges(account.without_outcome, "without_outcome");
  Json ranges = Json::array();
  for (const auto& [first, rest] : by_first) {
    ranges.push_back(
        {{"first_frame_id", first}, {"last_frame_id", rest.first}, {"state", rest.second}});
  }
  return ranges;
}

std::string format_frame_ranges_as_csv(const Json& ranges) {
  std::string text = "first_frame_id,last_frame_id,state\n";
  for (const Json& range : ranges) {
    text += fill_template("{first_frame_id},{last_frame_id},{state}\n", range);
  }
  return text;
}

}  // namespace tfb
