#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "base/time.h"
#include "protocol/ids.h"

namespace tfb {

// The senders that need the space of their pieces: they have just overflowed, or are about to.
class FullSenders {
 public:
  void add_sender(SenderId sender_id, TimePoint now) { times_[sender_id] = now; }
  // Call periodically. A sender that stays full is added again within a second.
  void remove_expired_senders(TimePoint now) {
    std::erase_if(times_, [&](const auto& entry) { return now - entry.second > 1s; });
  }
  bool is_empty() const { return times_.empty(); }
  // Returns one of the ascending `sender_ids`.
  std::optional<SenderId> find_sender(const std::vector<SenderId>& sender_ids) const {
    const auto entry = std::ranges::find_if(times_, [&](const auto& candidate) {
      return std::ranges::binary_search(sender_ids, candidate.first);
    });
    return entry == times_.end() ? std::nullopt : std::optional(entry->first);
  }

 private:
  std::map<SenderId, TimePoint> times_;
};

}  // namespace tfb
