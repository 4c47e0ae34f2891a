#pragma once

#include "scheduler/leader/operator_requests.h"
#include "scheduler/runs/run_boundaries.h"

namespace tfb {

// One method per request about runs. Each fills the plan, or returns the cause of a refusal.
class RunPlanner {
 public:
  // `index` may be that of a new partition only for a StartRunRequest.
  RunPlanner(const RequestContext& context, PartitionIndex index, RequestPlan& plan);

  Refusal operator()(const StartRunRequest& request);
  Refusal operator()(const ContinueRunRequest& request);
  Refusal operator()(const StopRunRequest& request);
  // For a request that keeps the run's id.
  Refusal plan_sender_change(const ContinueRunRequest& request, bool is_automatic);

 private:
  using NodeNames = std::map<Liveness, std::vector<std::string>>;

  Refusal confirm_active_run(std::optional<FrameId> first_frame_id);
  Refusal plan_continuation(const ContinueRunRequest& request, std::vector<SenderId> senders);
  Refusal plan_pending_run(const PendingRun& next);
  void await_pending_run(RunId run_id);
  // Refuses if one of `senders` is in the latest run and down.
  Refusal check_remaining_senders(const std::vector<SenderId>& senders);
  Refusal check_included_senders(const std::vector<SenderId>& senders);
  RunBoundaries get_boundaries() const;
  const FrameTracker& get_tracker() const {
    return context_.proposer.get_tracker(partition_.get_index());
  }
  // These refuse the nodes of another partition.
  Refusal check_sender_owners(const std::vector<SenderId>& senders);
  Refusal check_receiver_owners(const NodeSelector& selector);
  Refusal check_run_id(RunId run_id) const;
  Refusal check_senders(const std::vector<SenderId>& senders);
  Refusal check_receivers(const RunInfo& run, bool allow_unready_receivers, bool keeps_assignments);
  // Names the sender of `run` that most of `receivers` have failed to reach, if any has.
  std::string describe_unreached_sender(const std::vector<std::string>& receivers,
                                        const RunInfo& run) const;
  // `senders` are those of the next run.
  Refusal check_inclusion(const std::vector<SenderId>& senders, bool allow_unready_receivers);
  std::uint32_t count_path_groups(const std::vector<std::string>& receivers) const;
  // Defers the request until `receivers` have tested their paths to `senders`, or to all if that is
  // empty. A receiver whose test fails is no longer ready.
  Refusal require_path_test(const std::vector<std::string>& receivers,
                            const std::vector<SenderId>& senders);
  // kUp if the receiver is up, and connected to each of `senders`.
  Liveness get_readiness(ReceiverId id, const std::vector<SenderId>& senders) const;
  // Names the nodes that are not up. The request is deferred while one of them is unknown, or if it
  // waits for nodes.
  Refusal require_nodes(NodeNames names, const char* cause, bool is_optional = false);
  Refusal check_silent_senders(bool accepts_provisional_end);
  Refusal check_last_frame_id(FrameId last_frame_id) const;
  // Oldest first.
  std::vector<RunInfo> list_active_runs() const;
  void plan_stop(std::optional<FrameId> last_frame_id);
  void drop_incomplete_frames();

  const RequestContext& context_;
  const ClusterState& state_;
  const PartitionState new_partition_;
  const PartitionState& partition_;

  RequestPlan& plan_;
  bool waits_for_nodes_ = false;
};

Refusal require_started_run(const ClusterState& state, RunId run_id);
bool is_run_active(const ClusterState& state, RunId run_id);
// The message of a stop of `run_id`, and of its wait.
std::string describe_stop(const ClusterState& state, RunId run_id, bool is_end_provisional);
std::vector<std::string> list_sender_names(const ClusterState& state,
                                           const std::vector<SenderId>& senders);

}  // namespace tfb
