#include "protocol/registration.h"

#include <algorithm>

namespace tfb {

bool RunInfo::contains_frame(FrameKey key) const {
  return key.run_id == run_id && key.frame_id >= first_frame_id &&
         key.frame_id < end_frame_id.value_or(kMaxFrameId + 1);
}

bool RunInfo::contains_sender(SenderId sender_id) const {
  return std::binary_search(senders.begin(), senders.end(), sender_id);
}

std::vector<SenderId> RunInfo::list_all_senders() const {
  std::vector<SenderId> all_senders = senders;
  for (const std::vector<SenderId>& list : sender_sets.lists) {
    std::vector<SenderId> merged;
    std::ranges::set_union(all_senders, list, std::back_inserter(merged));
    all_senders = std::move(merged);
  }
  return all_senders;
}

FrameId RunInfo::get_latest_boundary() const {
  return std::max(first_frame_id, sender_set_boundary);
}

}  // namespace tfb
