#include "operator/api/operator_api.h"

#include <fmt/core.h>

namespace tfb {

TimePoint make_deadline(const CommonOptions& options) {
  const double seconds =
      options.timeout_s.value_or(options.waits ? kDefaultWaitSeconds : kDefaultTimeoutSeconds);
  if (!(seconds > 0 && seconds <= kMaxTimeoutSeconds)) {
    throw std::invalid_argument(
        fmt::format("--timeout {} is out of range: expected above 0, and at most {}", seconds,
                    kMaxTimeoutSeconds));
  }
  return get_current_time() + convert_seconds(seconds);
}

const ClusterConfig& OperatorApi::get_config() {
  if (!config_) config_ = load_cluster_config(context_.config_path);
  return *config_;
}

ClusterClient& OperatorApi::get_observer() {
  if (!observer_) observer_.emplace(get_config(), PeerRole::kObserver);
  return *observer_;
}

ClusterView OperatorApi::fetch_view(const CommonOptions& options) {
  return get_observer().fetch_view(make_deadline(options));
}

}  // namespace tfb
