#pragma once

#include "scheduler/operator_requests.h"
#include "scheduler/run_boundaries.h"

namespace tfb {

// One method per request about runs. Each fills the plan, or returns the cause of a refusal.
class RunPlanner {
 public:
  RunPlanner(const RequestContext& context, RequestPlan& plan);

  Refusal operator()(const StartRunRequest& request);
  Refusal operator()(const ContinueRunRequest& request);
  Refusal operator()(const StopRunRequest& request);

 private:
  using NodeNames = std::map<Liveness, std::vector<std::string>>;

  std::vector<SenderId> select_senders(const NodeSelector& selector) const;
  Refusal check_run_id(RunId run_id) const;
  Refusal check_senders(const std::vector<SenderId>& senders);
  Refusal check_receivers(const RunInfo& run, bool allow_unready_receivers);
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
  // Names the nodes that are not up. The request is deferred while one of them is unknown.
  Refusal require_nodes(NodeNames names, const char* cause, bool is_optional = false);
  Refusal check_silent_senders(bool accepts_provisional_end);
  Refusal check_last_frame_id(FrameId last_frame_id) const;
  // Oldest first.
  std::vector<RunInfo> list_active_runs() const;
  void plan_stop(std::optional<FrameId> last_frame_id);
  void drop_incomplete_frames();

  const RequestContext& context_;
  const ClusterState& state_;
  const RunBoundaries boundaries_;
  RequestPlan& plan_;
};

}  // namespace tfb
