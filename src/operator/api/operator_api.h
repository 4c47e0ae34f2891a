// What an operation needs from its caller, and its access to the cluster. All calls block.
#pragma once

#include "operator/api/operation.h"
#include "operator/client/cluster_client.h"

namespace tfb {

inline constexpr double kDefaultTimeoutSeconds = 5;
inline constexpr double kDefaultWaitSeconds = 60;
inline constexpr double kMaxTimeoutSeconds = 1e6;
inline constexpr std::size_t kMaxDescriptionBytes = 1024;

// The timeout starts with this call. Throws std::invalid_argument if it is out of range.
TimePoint make_deadline(const CommonOptions& options);

struct CallContext {
  std::string config_path;
  bool has_explicit_config = true;  // Otherwise a query of a data directory does not read it.
  std::string description;          // Who issues a command; it is written to the ledger.
  std::uint64_t request_token = 0;  // As in OperatorCommand. 0: a random one.
  // If set, an export passes each record to it instead of returning one page of them.
  std::function<void(const Json&)> write_record;
  std::stop_token cancellation;  // Of a command; see ClusterClient.
};

// It reads the cluster file and connects on first use. One thread uses it at a time.
class OperatorApi {
 public:
  explicit OperatorApi(CallContext context) : context_(std::move(context)) {}

  const CallContext& get_context() const { return context_; }
  const ClusterConfig& get_config();
  ClusterClient& get_observer();
  ClusterView fetch_view(const CommonOptions& options);

 private:
  CallContext context_;
  std::optional<ClusterConfig> config_;
  std::optional<ClusterClient> observer_;
};

}  // namespace tfb
