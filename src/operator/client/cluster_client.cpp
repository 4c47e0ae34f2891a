#include "operator/client/cluster_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/codec.h"
#include "operator/client/errors.h"

namespace tfb {
namespace {

constexpr Duration kFollowerGracePeriod = 150ms;
constexpr Duration kElectionWait = 500ms;
constexpr Duration kRetryPeriod = 50ms;
// A leader that is silent for this long may be paused: look for its successor.
constexpr Duration kCommandTimeout = 1s;
// An operator may be farther away than a node.
constexpr Duration kConnectTimeout = 900ms;

}  // namespace

ClusterClient::ClusterClient(const ClusterConfig& config, PeerRole role,
                             std::stop_token cancellation)
    : cancellation_(std::move(cancellation)),
      credentials_(load_credentials(config, role, "operator")) {
  for (const NodeConfig& node : list_nodes(config, NodeRole::kScheduler)) {
    names_.push_back(node.name);
    channels_.push_back(
        std::make_unique<ReplicaChannel>(loop_, credentials_,
                                         DialOptions{.endpoint = node.endpoint,
                                                     .peer_name = node.name,
                                                     .connect_timeout = kConnectTimeout}));
  }
}

ClusterView ClusterClient::fetch_view(TimePoint deadline) {
  return collect_statuses(deadline, kFollowerGracePeriod);
}

ClusterView ClusterClient::fetch_view(TimePoint deadline, const WaitQuery& query) {
  for (;; std::this_thread::sleep_for(kRetryPeriod)) {
    ClusterView view = fetch_view(deadline);
    const ClusterStatus& best = view.get_status();
    if (view.find_best_status() == nullptr || (best.waits && query == WaitQuery{})) return view;
    ReplicaView& replica = view.replicas.at(best.replica_index);
    auto reply = exchange_request(best.replica_index, query,
                                  std::max(deadline, get_current_time() + kElectionWait));
    if (auto* report = reply ? std::get_if<WaitReport>(&*reply) : nullptr) {
      replica.status->cluster.waits = std::move(*report);
      return view;
    }
    if (get_current_time() >= deadline) {
      throw OperatorError(OperatorError::Kind::kUnavailable,
                          fmt::format("{} did not count the waiting frames in time", replica.name));
    }
  }
}

ClusterView ClusterClient::fetch_ledger_ends(TimePoint deadline) {
  return collect_statuses(deadline, kFollowerGracePeriod, LedgerEndRequest{});
}

ClusterView ClusterClient::collect_statuses(TimePoint deadline, Duration grace_period,
                                            const OperatorRequest& request) {
  ClusterView view{std::vector<ReplicaView>(channels_.size())};
  for (const auto& channel : channels_) channel->send_request(request);
  TimePoint election_deadline = get_current_time() + kElectionWait;
  TimePoint retry_time = get_current_time() + kRetryPeriod;
  for (bool is_done = false; !is_done;) {
    loop_.run_once(get_current_time() + ReplicaChannel::kPollPeriod);
    const TimePoint now = get_current_time();
    bool is_waiting = false;
    for (std::size_t index = 0; index < channels_.size(); ++index) {
      auto reply = channels_[index]->take_reply();
      if (auto* status = reply ? std::get_if<ReplicaStatus>(&*reply) : nullptr) {
        if (status->cluster.recovery_wait_reason == RecoveryWaitReason::kSurveying) {
          election_deadline = now + kElectionWait;
        }
        view.replicas[index].status = std::move(*status);
      }
      is_waiting |= channels_[index]->is_waiting();
      if (!channels_[index]->is_waiting())
        view.replicas[index].error = channels_[index]->get_error();
    }
    if (view.has_leader_status()) {
      deadline = std::min(deadline, is_waiting ? now + grace_period : now);
    } else if (now >= election_deadline && (view.find_best_status() != nullptr || !is_waiting)) {
      deadline = now;
    } else if (now >= retry_time && now < deadline) {
      check_cancellation();
      retry_time = now + kRetryPeriod;
      for (const auto& channel : channels_) {
        if (!channel->is_waiting()) channel->send_request(request);
      }
    }
    is_done = now >= deadline;
  }
  for (std::size_t index = 0; index < channels_.size(); ++index) {
    view.replicas[index].name = names_[index];
    if (view.replicas[index].error.empty()) view.replicas[index].error = "no reply";
  }
  return view;
}

ClusterStatus ClusterClient::fetch_leader_status(TimePoint deadline) {
  for (;; std::this_thread::sleep_for(kRetryPeriod)) {
    // The last round gets time for an answer, so that the error describes the replicas truly.
    const ClusterView view =
        collect_statuses(std::max(deadline, get_current_time() + kElectionWait), {});
    if (view.has_leader_status()) return view.get_status();
    check_cancellation();
    if (get_current_time() < deadline) continue;
    throw OperatorError(OperatorError::Kind::kUnavailable,
                        fmt::format("no leader answered ({})", view.describe_replicas()));
  }
}

CommandResult ClusterClient::submit_command(const OperatorCommand& command, TimePoint deadline) {
  if (const std::size_t size = encode(OperatorRequest(command)).size();
      size > kMaxOperatorRequestBytes) {
    throw std::invalid_argument(fmt::format("the command has {} bytes: expected at most {}", size,
                                            kMaxOperatorRequestBytes));
  }
  CommandResult deferral;
  ReplicaIndex leader_index = 0;
  do {
    // Only a leader gives the cause of a deferral.
    if (deferral.message.empty()) leader_index = fetch_leader_status(deadline).replica_index;
    auto reply = exchange_request(leader_index, command, get_current_time() + kCommandTimeout);
    const auto* result = reply ? std::get_if<CommandResult>(&*reply) : nullptr;
    if (result != nullptr && result->status != CommandStatus::kNotLeader) return *result;
    deferral = result != nullptr ? *result : CommandResult{};
    std::this_thread::sleep_for(kRetryPeriod);
    check_cancellation();
  } while (get_current_time() < deadline);
  if (!deferral.message.empty()) throw DeferralError(deferral.message, deferral.node_names);
  throw OperatorError(OperatorError::Kind::kUnavailable,
                      "no leader confirmed the command; it may have been committed, and it is safe "
                      "to repeat it");
}

void ClusterClient::check_cancellation() const {
  if (cancellation_.stop_requested()) throw CancellationError();
}

std::optional<OperatorReply> ClusterClient::exchange_request(ReplicaIndex replica_index,
                                                             const OperatorRequest& request,
                                                             TimePoint deadline) {
  return channels_.at(replica_index)->exchange_request(request, deadline);
}

}  // namespace tfb
