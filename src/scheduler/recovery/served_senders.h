#pragma once

#include <bitset>
#include <optional>

#include "consensus/sender_service.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

// The senders whose status one leader has accepted.
class ServedSenders {
 public:
  // Returns nullopt if it has that sender already.
  std::optional<SenderService> add_sender(SenderId sender_id, const ClusterState& state) {
    const std::size_t index = to_integer(sender_id);
    if (index >= senders_.size() || senders_[index]) return std::nullopt;
    senders_.set(index);
    const bool is_majority = senders_.count() == state.listed_sender_count / 2 + 1;
    return SenderService{is_majority ? state.position : 0, /*has_served=*/true};
  }

 private:
  std::bitset<kMaxSenderCount> senders_;
};

}  // namespace tfb
