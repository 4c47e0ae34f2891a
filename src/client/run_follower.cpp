#include "client/run_follower.h"

#include <fmt/format.h>

namespace tfb {

RunFollower::SenderNames RunFollower::add_run(RunId run_id, std::uint64_t checksum) {
  if (ended_run_ids_.contains(run_id)) {
    throw std::runtime_error(fmt::format(
        "{} offers a frame of run_id={}, whose end this consumer has reported: the run was "
        "recovered or its id is used again; create a new consumer",
        data_directory_.string(), run_id));
  }
  if (run_id != 0) added_run_ids_.insert(run_id);  // Only a recording can have run 0.
  // The file is replaced before the checksum, and a newer one still has the run of a held frame.
  load_table(checksum);
  const OpenRun* run = stored_ ? stored_->table.find_run(run_id) : nullptr;
  if (run == nullptr) return nullptr;
  return {stored_, run->sender_names ? &*run->sender_names : &stored_->table.sender_names};
}

std::optional<RunId> RunFollower::take_ended_run(std::uint64_t checksum) {
  awaits_run_end_ = !added_run_ids_.empty();
  if (added_run_ids_.empty()) return std::nullopt;
  load_table(checksum);
  if (!stored_ || stored_->checksum != checksum) return std::nullopt;
  examined_checksum_ = checksum;
  const RunTable& table = stored_->table;
  const auto ended = std::ranges::find_if(added_run_ids_, [&](RunId run_id) {
    return table.is_complete && table.find_run(run_id) == nullptr;
  });
  if (ended == added_run_ids_.end()) return std::nullopt;
  return *ended_run_ids_.insert(added_run_ids_.extract(ended)).position;
}

void RunFollower::load_table(std::uint64_t checksum) {
  if (checksum == 0 || (stored_ && stored_->checksum == checksum)) return;
  auto stored = read_run_table(data_directory_);
  stored_ = stored ? std::make_shared<const StoredRunTable>(std::move(*stored)) : nullptr;
}

}  // namespace tfb
