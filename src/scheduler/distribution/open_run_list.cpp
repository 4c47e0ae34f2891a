#include "scheduler/distribution/open_run_list.h"

#include <utility>

namespace tfb {

bool OpenRunList::update_runs() {
  const auto previous = std::exchange(names_checksums_, {});
  for (const PartitionState& partition : state_.partitions) {
    if (partition.run.is_active()) names_checksums_[partition.run.run_id];
  }
  for (const RunInfo& run : state_.run_catalog.stopping_runs) names_checksums_[run.run_id];
  for (auto frame = state_.frames.begin(); frame != state_.frames.end();
       frame = state_.frames.upper_bound({frame->first.run_id, kMaxFrameId})) {
    names_checksums_[frame->first.run_id];
  }
  std::map<const void*, std::uint64_t> list_checksums;  // Most runs share one list.
  for (auto& [run_id, checksum] : names_checksums_) {
    const std::vector<std::string>& names = get_sender_names(run_id);
    const auto [entry, is_new] = list_checksums.try_emplace(&names);
    if (is_new) entry->second = compute_names_checksum(names);
    checksum = entry->second;
  }
  const bool was_restoring = std::exchange(is_restoring_, state_.decision_loss.is_restoring());
  const auto has_ended = [&](const auto& entry) { return !names_checksums_.contains(entry.first); };
  return !is_restoring_ && (was_restoring || std::ranges::any_of(previous, has_ended));
}

void OpenRunList::add_to_view(ReceiverView& view, std::optional<ReceiverId> receiver_id,
                              std::uint64_t names_checksum) const {
  view.is_restoring = is_restoring_;
  for (const auto& entry : names_checksums_) {
    OpenRun& run = view.open_runs.emplace_back(OpenRun{entry.first});
    if (entry.second != names_checksum && receiver_id && has_frame(*receiver_id, run.run_id))
      run.sender_names = get_sender_names(run.run_id);
  }
}

bool OpenRunList::has_frame(ReceiverId receiver_id, RunId run_id) const {
  return std::ranges::count(state_.get_receiver(receiver_id).frames, run_id, &FrameKey::run_id) >
             0 ||
         std::ranges::any_of(state_.moves, [&](const auto& entry) {
           return entry.first.run_id == run_id && entry.second.receiver_id == receiver_id;
         });
}

const std::vector<std::string>& OpenRunList::get_sender_names(RunId run_id) const {
  static const std::vector<std::string> no_names;
  const RunHistory::Entry* entry = state_.run_history.find_entry(run_id);
  return entry != nullptr ? state_.run_history.sender_lists.at(entry->list_index) : no_names;
}

}  // namespace tfb
