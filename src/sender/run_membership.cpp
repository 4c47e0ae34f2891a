#include "sender/run_membership.h"

#include <algorithm>

namespace tfb {
namespace {

// The latest consecutive frames that need the piece of `id`. A saved frame beyond the boundary has
// kept an earlier set, and does not count.
std::optional<FrameRange> find_latest_membership(const RunInfo& run, SenderId id) {
  const FrameId boundary = std::min(run.get_latest_boundary(), kMaxFrameId);
  SenderSets sets = run.get_sender_sets();
  sets.replace_ranges({{boundary, kMaxFrameId}}, SenderSets::create_uniform(run.senders));
  std::optional<FrameRange> range;
  bool is_open = false;
  for (const auto& [part, senders] : sets.split_range({run.first_frame_id, kMaxFrameId})) {
    const bool is_member = senders->empty() || std::ranges::binary_search(*senders, id);
    if (is_member) range = {is_open ? range->first : part.first, part.last};
    is_open = is_member;
  }
  return range;
}

RunMembership::Status get_set_status(const std::vector<SenderId>& senders,
                                     std::optional<SenderId> id) {
  return id && std::ranges::binary_search(senders, *id) ? RunMembership::Status::kIncluded
                                                        : RunMembership::Status::kExcluded;
}

}  // namespace

void RunMembership::apply_snapshot(const SenderSnapshot& snapshot) {
  run_sets_.clear();
  statuses_.clear();
  for (const RunId run_id : snapshot.excluded_run_ids) statuses_[run_id] = Status::kExcluded;
  for (const RunId run_id : snapshot.included_run_ids) statuses_[run_id] = Status::kIncluded;
  // The summary has only the latest runs.
  if (!run_.sender_sets.is_empty()) record_run(run_);
  const RunHistory& history = snapshot.summary.runs;
  if (!history.is_consistent()) return;
  for (const RunHistory::Entry& entry : history.entries) {
    if (entry.run.sender_sets.is_empty()) continue;
    const std::vector<std::string>& names = history.sender_lists[entry.list_index];
    const auto name = std::ranges::find(names, options_.profile.name);
    RunSets& run_sets = run_sets_[entry.run.run_id] = {entry.run.sender_sets};
    if (name != names.end()) run_sets.piece_id = static_cast<SenderId>(name - names.begin());
  }
}

void RunMembership::record_run(const RunInfo& run) {
  if (run.sender_sets.is_empty()) {
    statuses_[run.run_id] = get_set_status(run.senders, options_.sender_id);
  } else {
    run_sets_[run.run_id] = {run.sender_sets, options_.sender_id};
  }
}

void RunMembership::remove_runs(const std::function<bool(RunId)>& has_pieces) {
  const auto is_unused = [&](const auto& entry) {
    return !catalog_.entries.contains(entry.first) && !has_pieces(entry.first);
  };
  std::erase_if(run_sets_, is_unused);
  std::erase_if(statuses_, is_unused);
}

RunMembership::Status RunMembership::get_status(FrameKey key) const {
  if (const auto entry = run_sets_.find(key.run_id); entry != run_sets_.end()) {
    const std::vector<SenderId>& senders = entry->second.sets.get_senders(key.frame_id);
    return senders.empty() ? Status::kForgotten : get_set_status(senders, entry->second.piece_id);
  }
  const RunInfo& run = catalog_.get_run(run_, key.frame_id);
  if (key.run_id == run.run_id) return get_set_status(run.senders, options_.sender_id);
  const auto entry = statuses_.find(key.run_id);
  return entry == statuses_.end() ? Status::kUnknown : entry->second;
}

bool RunMembership::awaits_inclusion() const {
  return options_.is_included_automatically && run_.is_active() &&
         !run_.contains_sender(options_.sender_id) &&
         run_.auto_exclusion_counts.contains(options_.profile.name);
}

FrameId RunMembership::find_first_owed_frame(FrameId frame_id,
                                             const OutcomeHistory& history) const {
  FrameId first_owed_id = frame_id;
  for (auto run = catalog_.stopping_runs.rbegin(); run != catalog_.stopping_runs.rend(); ++run) {
    if (run->partition_index != run_.partition_index || run->first_frame_id >= frame_id) continue;
    if (!run->contains_sender(options_.sender_id)) break;
    const FrameId first_id =
        find_latest_membership(*run, options_.sender_id).value_or(FrameRange{frame_id}).first;
    const FrameId hole_id = history.ranges.find_first_hole({run->run_id, first_id});
    if (hole_id < run->end_frame_id) first_owed_id = std::min(first_owed_id, hole_id);
    if (first_id > run->first_frame_id) break;
  }
  return first_owed_id;
}

// The readout of an excluded sender still owes the pieces up to the boundary. That of an included
// one begins at the boundary. One that awaits its inclusion must keep publishing.
RunMembership::Announcement RunMembership::create_announcement(
    const OutcomeHistory& history) const {
  const SenderId id = options_.sender_id;
  Announcement announcement{run_};
  RunInfo& run = announcement.run;
  if (awaits_inclusion()) {
    run.senders = {id};
    run.first_frame_id = find_first_owed_frame(run.first_frame_id, history);
    return announcement;
  }
  for (const RunInfo& stopping : catalog_.stopping_runs) {
    if (stopping.contains_sender(id) && !run_.contains_sender(id)) run = stopping;
  }
  const FrameId run_first_frame_id = run.first_frame_id;
  const std::optional<FrameRange> range =
      run.sender_sets.is_empty() ? std::nullopt : find_latest_membership(run, id);
  if (range) run.first_frame_id = std::min(range->first, run.end_frame_id.value_or(range->first));
  // After an inclusion within the run, the earlier runs' frames are beyond a gap.
  if (run.contains_sender(id) && run.first_frame_id == run_first_frame_id)
    run.first_frame_id = find_first_owed_frame(run.first_frame_id, history);
  if (!range || run.contains_sender(id)) return announcement;
  run.end_frame_id = std::min(range->last + 1, run.end_frame_id.value_or(range->last + 1));
  if (run.is_active() && !history.ranges.find_holes(run.run_id, *range).empty()) {
    run.senders = {id};
    announcement.owed_frames = {run.run_id, *range};
  }
  return announcement;
}

}  // namespace tfb
