#pragma once

#include "scheduler/state/cluster_state.h"

namespace tfb {

// The open runs of a state, as the views list them. See OpenRun.
class OpenRunList {
 public:
  explicit OpenRunList(const ClusterState& state) : state_(state) {}

  // Call it after a change of the state. Returns true if a run may have ended.
  bool update_runs();
  // `names_checksum` is that of the receiver's SubscribeReceiver.
  void add_to_view(ReceiverView& view, std::optional<ReceiverId> receiver_id,
                   std::uint64_t names_checksum) const;

 private:
  // Also one that moves to the receiver.
  bool has_frame(ReceiverId receiver_id, RunId run_id) const;
  const std::vector<std::string>& get_sender_names(RunId run_id) const;

  const ClusterState& state_;
  std::map<RunId, std::uint64_t> names_checksums_;  // Of each open run.
  bool is_restoring_ = false;
};

}  // namespace tfb
