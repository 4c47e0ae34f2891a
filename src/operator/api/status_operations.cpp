// The queries that show the present state.
#include "operator/api/operator_api.h"
#include "operator/reports/status_report.h"

namespace tfb {
namespace {

struct StatusOptions : CommonOptions {
  bool lists_nodes = false;
};

Answer::Quality get_quality(const ClusterView& view) {
  return view.has_majority() ? Answer::Quality::kComplete : Answer::Quality::kOutdated;
}

Answer query_status(OperatorApi& api, const StatusOptions& options) {
  const ClusterView view = api.get_observer().fetch_view(make_deadline(options), WaitQuery{});
  return {describe_status(api.get_config(), view, options.lists_nodes), format_status,
          get_quality(view)};
}

Answer query_replicas(OperatorApi& api, const CommonOptions& options) {
  const ClusterView view = api.fetch_view(options);
  return {describe_replicas(view), format_replicas, get_quality(view)};
}

}  // namespace

void add_status_operations(Operations& operations) {
  const auto [status, options] = add_operation<StatusOptions>(
      operations,
      {"status", Operation::Kind::kStatusQuery,
       "Show the schedulers, the run, the rates and a map of the receivers", "tfb status --watch"},
      query_status);
  status.add_parameter("--nodes", &options.lists_nodes, "List every sender and receiver");
  status.add_parameter("--watch", &options.watches, "Repeat every second, until interrupted")
      .caller = Caller::kCommandLine;

  add_operation<CommonOptions>(
      operations,
      {"replica list", Operation::Kind::kStatusQuery,
       "Show each replica's role and lag, and the failures still tolerated", "tfb replica list"},
      query_replicas);
}

}  // namespace tfb
