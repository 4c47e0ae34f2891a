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
  std::vector<SenderId> select_senders(const NodeSelector& selector) const;
  Refusal check_run_id(RunId run_id) const;
  Refusal check_senders(const std::vector<SenderId>& senders);
  Refusal check_receivers(const RunInfo& run, bool allow_unready_receivers);
  bool is_ready(ReceiverId id, const RunInfo& run) const;
  void plan_stop(std::optional<FrameId> last_frame_id);
  void drop_incomplete_frames();

  const RequestContext& context_;
  const ClusterState& state_;
  const RunBoundaries boundaries_;
  RequestPlan& plan_;
};

}  // namespace tfb
