// Draws the faults of a scenario.
#include <array>

#include "scenario.h"

namespace tfb::simulation {

namespace {

enum RoleMask : std::uint8_t { kNoRole = 0, kReplica = 1, kSender = 2, kReceiver = 4, kAny = 7 };

struct FaultType {
  std::string_view name;
  std::uint32_t weight;
  std::uint8_t roles;
  std::uint8_t tolerated_roles = roles;
  bool has_peer = false;
};

// Indexed by FaultKind.
constexpr std::array<FaultType, to_integer(FaultKind::kCount)> kFaultTypes{{
    {"kill", 8, kAny},
    {"terminate", 2, kAny},
    {"crash_in_step", 4, kAny},
    {"pause", 8, kAny},
    {"power_loss", 4, kAny, kReplica | kReceiver},
    {"wipe", 4, kAny, kReplica | kReceiver},
    {"rollback", 4, kAny, kReplica | kReceiver},
    {"slow_disk", 2, kReplica | kReceiver},
    {"step_wall_clock", 1, kReplica},
    {"duplicate_name", 2, kSender | kReceiver, kReceiver},
    {"isolate", 4, kAny},
    {"partition", 4, kAny, kAny, true},
    {"block_output", 3, kAny, kAny, true},
    {"block_input", 3, kAny, kAny, true},
    {"delay", 3, kAny, kReplica | kReceiver, true},
    {"loss", 2, kAny, kReplica | kReceiver, true},
    {"reset_connections", 3, kAny, kAny, true},
    {"limit_link", 1, kReceiver},
    {"kill_at_fault_point", 2, kReceiver},
    {"pause_at_fault_point", 2, kReceiver},
    {"kill_workers", 2, kReceiver},
    {"slow_workers", 2, kReceiver},
    {"drain", 1, kReceiver},
    {"retire", 2, kReceiver},
    {"set_capacity", 1, kReceiver},
    {"omit_pieces", 1, kSender},
    {"skip_pieces", 1, kSender},
    {"overflow_pieces", 1, kSender},
    {"overflow_range", 1, kSender},
    {"oversize_pieces", 1, kSender},
    {"duplicate_pieces", 2, kSender},
    {"delay_pieces", 2, kSender},
    {"stray_piece", 1, kSender},
    {"poison_frame", 1, kNoRole},
    {"frame_id_gap", 1, kNoRole},
    {"silence", 1, kNoRole},
    {"overload", 1, kNoRole},
    {"restart_run", 3, kNoRole},
    {"lose_machine", 0, kReceiver},
    {"fill_backup_disk", 0, kReceiver},
    {"delete_backups", 0, kReceiver},
    {"hang_workers", 0, kReceiver},
    {"crash_workers", 0, kReceiver},
}};

// A frame may be dropped if a piece cannot be sent within 1.2 s. Outages can hit the same frame
// one after another, and each lasts up to twice its duration because of TCP's backoff.
constexpr Duration kToleratedSenderOutage = 400ms;
constexpr Duration kReconnectTime = 100ms;

class FaultPlanner {
 public:
  FaultPlanner(const Scenario& scenario, Random& random) : scenario_(scenario), random_(random) {
    // A seed with few kinds of faults reaches deeper combinations of them than one with all.
    const double probability = random_.draw_element({0.1, 0.3, 1.0});
    for (std::size_t index = 0; index < kFaultTypes.size() || kinds_.empty(); ++index) {
      const auto kind = static_cast<FaultKind>(index % kFaultTypes.size());
      if (is_allowed(kind) && random_.draw_bool(probability)) {
        kinds_.insert(kinds_.end(), kFaultTypes[to_integer(kind)].weight, kind);
      }
    }
  }

  std::optional<Fault> draw_fault(Duration start_time) {
    Fault fault{.kind = kinds_[random_.draw_bits() % kinds_.size()], .start_time = start_time};
    const FaultType& type = kFaultTypes[to_integer(fault.kind)];
    fault.duration = random_.draw_log_duration(5ms, random_.draw_bool(0.5) ? 500ms : 4s);
    // Around the frame deadline, the leader's and the senders' decisions race.
    if (random_.draw_bool(0.15)) fault.duration = random_.draw_duration(1500ms, 2200ms);
    fault.target = draw_target(scenario_.is_tolerated() ? type.tolerated_roles : type.roles);
    if (type.has_peer && (fault.kind == FaultKind::kPartition || random_.draw_bool(0.5))) {
      fault.peer = draw_target(kAny);
    }
    // A long absence would earn a large burst.
    if (scenario_.has_balance_check() && fault.target.role == TargetRole::kReceivers &&
        random_.draw_bool(0.2))
      fault.duration *= 4;
    if (fault.target.count == 0 || fault.peer.count == 0) return std::nullopt;
    if (scenario_.is_tolerated() && is_sender_outage(fault)) {
      fault.duration = std::min(fault.duration, remaining_outage_);
      remaining_outage_ -= fault.duration + kReconnectTime;
      if (fault.duration <= 0s) return std::nullopt;
    }
    return fault;
  }

 private:
  // The balance check needs receivers that are never full, and constant shares.
  bool is_allowed(FaultKind kind) const {
    if (kFaultTypes[to_integer(kind)].weight == 0) return false;
    if (scenario_.links && kind == FaultKind::kOverload) return false;  // See Bottleneck.
    return !scenario_.has_balance_check() ||
           (kind != FaultKind::kOverload && kind != FaultKind::kSetCapacity);
  }

  static bool is_sender_outage(const Fault& fault) {
    const bool has_other_path =
        fault.peer.role != TargetRole::kNone && fault.peer.role != TargetRole::kSenders;
    const bool is_readout_fault = fault.kind >= FaultKind::kOmitPieces;
    return fault.target.role == TargetRole::kSenders && !has_other_path && !is_readout_fault;
  }

  Target draw_target(std::uint8_t roles) {
    if (roles == kNoRole) return {};
    RoleMask role = kNoRole;
    while ((role & roles) == 0) role = random_.draw_element({kReplica, kSender, kReceiver});
    if (role == kSender) return draw_range(TargetRole::kSenders, scenario_.sender_count);
    if (role == kReceiver) {
      // Tolerated faults leave half of the receivers healthy.
      const auto count = static_cast<std::uint32_t>(scenario_.receivers.size());
      return draw_range(TargetRole::kReceivers, scenario_.is_tolerated() ? count / 2 : count);
    }
    if (random_.draw_bool(0.5)) return {TargetRole::kLeader};
    if (scenario_.is_tolerated() || random_.draw_bool(0.5)) {
      return {TargetRole::kFollowers, random_.draw_integer(0, scenario_.replica_count - 2)};
    }
    if (random_.draw_bool(0.4)) return {TargetRole::kReplicas, 0, scenario_.replica_count};
    return draw_range(TargetRole::kReplicas, scenario_.replica_count);
  }

  Target draw_range(TargetRole role, std::uint32_t node_count) {
    constexpr std::uint32_t kMaxNodeCount = 35;
    if (node_count == 0) return {role, 0, 0};
    const std::uint32_t count =
        random_.draw_bool(0.7) ? 1 : random_.draw_integer(1, std::min(node_count, kMaxNodeCount));
    return {role, random_.draw_integer(0, node_count - count), count};
  }

  const Scenario& scenario_;
  Random& random_;
  std::vector<FaultKind> kinds_;
  Duration remaining_outage_ = kToleratedSenderOutage;
};

}  // namespace

std::string_view get_name(FaultKind kind) { return kFaultTypes[to_integer(kind)].name; }

std::vector<Fault> draw_faults(const Scenario& scenario, Random& random) {
  FaultPlanner planner(scenario, random);
  std::vector<Fault> faults;
  Duration start_time{};
  // The senders decide alone only after a deadline without a majority, so that case is made common.
  if (!scenario.is_tolerated() && random.draw_bool(0.2)) {
    start_time = random.draw_duration(0s, scenario.fault_period / 2);
    faults.push_back(
        {random.draw_element({FaultKind::kKill, FaultKind::kPause, FaultKind::kIsolate}),
         start_time,
         random.draw_duration(1500ms, 4s),
         {TargetRole::kReplicas, 0, scenario.replica_count}});
  }
  const std::uint32_t min_count = scenario.profile == Profile::kFullShape ? 12 : 1;
  for (std::uint32_t count = random.draw_integer(min_count, 16); count > 0; --count) {
    // Half of the faults hit the recovery from the previous one.
    if (!faults.empty() && random.draw_bool(0.5)) {
      if (random.draw_bool(0.4)) start_time += faults.back().duration;
      start_time += random.draw_log_duration(100us, 200ms);
    } else {
      start_time = random.draw_duration(0s, scenario.fault_period);
    }
    start_time %= scenario.fault_period;
    if (const auto fault = planner.draw_fault(start_time)) faults.push_back(*fault);
  }
  return faults;
}

std::vector<Fault> draw_worker_faults(const Scenario& scenario, Random& random) {
  const auto receiver_count = static_cast<std::uint32_t>(scenario.receivers.size());
  const bool is_farm_fault = random.draw_bool(0.15) || receiver_count == 1;
  const std::uint32_t count =
      is_farm_fault ? receiver_count : random.draw_integer(1, receiver_count / 2);
  const bool has_other_faults =
      !scenario.is_tolerated() || (!is_farm_fault && random.draw_bool(0.5));
  std::vector<Fault> faults =
      has_other_faults ? draw_faults(scenario, random) : std::vector<Fault>{};
  const Duration start_time = random.draw_duration(0s, scenario.fault_period / 8);
  faults.push_back(
      {random.draw_element({FaultKind::kHangWorkers, FaultKind::kCrashWorkers}),
       start_time,
       random.draw_duration(scenario.fault_period / 2, scenario.fault_period - start_time),
       {TargetRole::kReceivers, random.draw_integer(0, receiver_count - count), count}});
  return faults;
}

}  // namespace tfb::simulation
