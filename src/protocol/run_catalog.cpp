#include "protocol/run_catalog.h"

#include <algorithm>
#include <utility>

namespace tfb {

bool RunCatalog::SeriesPrefix::contains_run(RunId run_id) const {
  return std::ranges::any_of(
      run_ids, [&](RunIdRange range) { return range.first <= run_id && run_id <= range.last; });
}

RunId RunCatalog::SeriesPrefix::append_run(RunId run_id, RunId successor_id) {
  RunId removed_id = 0;
  if (std::exchange(next_run_id, successor_id) != run_id) {
    for (const RunIdRange range : std::exchange(run_ids, {}))
      removed_id = std::max(removed_id, range.last);
  }
  if (run_ids.empty() || run_ids.back().last + 1 != run_id) run_ids.push_back({run_id});
  run_ids.back().last = run_id;
  if (run_ids.size() > kMaxRunCount) {
    removed_id = run_ids[1].last;
    run_ids.erase(run_ids.begin() + 1);
  }
  return removed_id;
}

void RunCatalog::record_change(const RunInfo& run, const std::vector<RunId>& active_run_ids) {
  const auto stopping = std::ranges::find(stopping_runs, run.run_id, &RunInfo::run_id);
  if (stopping != stopping_runs.end()) {
    *stopping = run;
    if (!run.is_active()) stopping_runs.erase(stopping);
  }
  if (run.state != RunState::kRunning || run.run_id == 0) return;
  entries.try_emplace(run.run_id);
  // The lowest id goes first, so that one which was typed too high never locks out the others.
  const auto is_removable = [&](const auto& entry) {
    const RunId last_id = find_last_of_series(entry.first);
    return last_id == run.run_id || std::ranges::count(active_run_ids, last_id) == 0;
  };
  while (entries.size() > kMaxRunCount) {
    const RunId lowest_id = std::ranges::find_if(entries, is_removable)->first;
    RunId removed_id = lowest_id;
    if (find_last_of_series(removed_id) == run.run_id) {
      const std::vector<RunId> series = list_series(run.run_id);
      if (series.size() <= kMaxRunCount) break;
      removed_id = series[0];
      forgotten_run_id =
          std::max(forgotten_run_id, series_prefix.append_run(removed_id, series[1]));
    }
    if (removed_id == lowest_id) forgotten_run_id = std::max(forgotten_run_id, removed_id);
    const Entry removed = entries.at(removed_id);
    if (removed.previous_run_id != 0) entries.at(removed.previous_run_id).next_run_id = 0;
    if (removed.next_run_id != 0) entries.at(removed.next_run_id).previous_run_id = 0;
    entries.erase(removed_id);
  }
}

void RunCatalog::record_continuation(const RunInfo& previous, const RunInfo& next,
                                     bool is_automatic) {
  if (previous.run_id == 0) return;
  Entry& last = entries[previous.run_id];
  if (last.next_run_id != 0 || has_started(next.run_id) || next.first_frame_id < last.boundary)
    return;
  last.next_run_id = next.run_id;
  entries[next.run_id] = {.previous_run_id = previous.run_id,
                          .boundary = next.first_frame_id,
                          .is_automatic = is_automatic,
                          .changes_senders = previous.senders != next.senders};
  RunInfo& stopping = stopping_runs.emplace_back(previous);
  stopping.state = RunState::kStopping;
  stopping.set_end(next.first_frame_id, next.is_start_inferred);
}

bool RunCatalog::is_consistent() const {
  std::size_t reached_count = 0;
  for (auto first = entries.begin(); first != entries.end(); ++first) {
    if (first->first == 0 || first->second.previous_run_id != 0) continue;
    ++reached_count;
    for (auto entry = first; entry->second.next_run_id != 0; ++reached_count) {
      const auto next = entries.find(entry->second.next_run_id);
      if (next == entries.end() || next->second.previous_run_id != entry->first ||
          next->second.boundary < entry->second.boundary)
        return false;
      entry = next;
    }
  }
  return reached_count == entries.size();
}

RunId RunCatalog::find_unused_run_id(RunId previous_run_id) const {
  const auto find_after = [&](RunId run_id) {
    while (run_id != UINT64_MAX) {
      run_id = std::min(std::max(run_id, forgotten_run_id), kMaxRunId) + 1;
      if (!has_started(run_id)) break;
    }
    return run_id;
  };
  const RunId run_id = find_after(previous_run_id);
  return run_id <= kMaxRunId ? run_id : find_after(0);
}

void RunCatalog::add_to_list(RunId run_id, std::vector<RunId>& run_ids) const {
  std::erase_if(run_ids, [&](RunId id) { return id == run_id || !entries.contains(id); });
  run_ids.push_back(run_id);
}

std::vector<RunId> RunCatalog::list_series(RunId run_id) const {
  std::vector<RunId> series{find_last_of_series(run_id)};
  while (entries.contains(series.back()) && entries.at(series.back()).previous_run_id != 0) {
    series.push_back(entries.at(series.back()).previous_run_id);
  }
  std::ranges::reverse(series);
  return series;
}

RunId RunCatalog::find_last_of_series(RunId run_id) const {
  return resolve_key({run_id, UINT64_MAX}).run_id;
}

RunId RunCatalog::get_series_id(RunId run_id) const {
  const RunId first_id = list_series(run_id).front();
  const auto entry = entries.find(first_id);
  const bool has_lost_series = entry != entries.end() && entry->second.lost_series_id != 0;
  return has_lost_series ? entry->second.lost_series_id : first_id;
}

RunId RunCatalog::follow_sender_changes(RunId run_id) const {
  while (entries.contains(run_id)) {
    const RunId next_run_id = entries.at(run_id).next_run_id;
    if (next_run_id == 0) break;
    const Entry& next = entries.at(next_run_id);
    if (!next.changes_senders && !next.is_automatic) break;
    run_id = next_run_id;
  }
  return run_id;
}

FrameKey RunCatalog::resolve_key(FrameKey stamped) const {
  auto entry = entries.find(stamped.run_id);
  if (entry == entries.end()) {
    entry = entries.find(series_prefix.next_run_id);
    if (entry == entries.end() || stamped.frame_id < entry->second.boundary ||
        !series_prefix.contains_run(stamped.run_id)) {
      return stamped;
    }
  }
  while (entry->second.next_run_id != 0) entry = entries.find(entry->second.next_run_id);
  while (entry->second.previous_run_id != 0 && stamped.frame_id < entry->second.boundary) {
    entry = entries.find(entry->second.previous_run_id);
  }
  return {entry->first, stamped.frame_id};
}

std::vector<RunFrames> RunCatalog::resolve_range(RunId stamped_run_id, FrameRange range) const {
  std::vector<RunFrames> parts;
  const RunId last_run_id = resolve_key({stamped_run_id, range.last}).run_id;
  while (range.first <= range.last) {
    RunFrames& part =
        parts.emplace_back(RunFrames{resolve_key({stamped_run_id, range.first}).run_id, range});
    if (part.run_id == last_run_id) break;
    const auto entry = entries.find(part.run_id);
    const RunId next_run_id =
        entry != entries.end() ? entry->second.next_run_id : series_prefix.next_run_id;
    range.first = entries.at(next_run_id).boundary;
    part.range.last = range.first - 1;
  }
  return parts;
}

const RunInfo& RunCatalog::get_run(const RunInfo& latest, FrameId frame_id) const {
  const auto run = std::ranges::find_if(stopping_runs, [&](const RunInfo& stopping) {
    return stopping.partition_index == latest.partition_index &&
           stopping.contains_frame({stopping.run_id, frame_id});
  });
  return run == stopping_runs.end() ? latest : *run;
}

}  // namespace tfb
