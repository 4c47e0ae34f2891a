#include "simulation.h"

#include <algorithm>

#include "bandwidth_checker.h"
#include "fault_injector.h"
#include "job_schedule.h"
#include "permanent_faults.h"
#include "replica_host.h"
#include "service_checker.h"
#include "topology.h"

namespace tfb::simulation {

namespace {

constexpr std::uint32_t kProbeFrameCount = 5;

class Simulation {
 public:
  Simulation(const Scenario& scenario, std::uint64_t seed, TraceLevel trace_level)
      : scenario_(scenario),
        environment_(seed, trace_level),
        topology_(environment_, scenario),
        network_(environment_, scenario.network),
        history_{.receivers = std::vector<ReceiverHistory>(scenario.receivers.size())},
        ledger_checker_(environment_, scenario, history_),
        context_{environment_, scenario, network_, history_, ledger_checker_},
        injector_(context_, detectors_) {
    for (std::uint32_t index = 0; index < scenario.detector_count; ++index)
      detectors_.emplace_back(context_, index);
    for (ReplicaIndex index = 0; index < scenario.replica_count; ++index) {
      add_host(context_.replicas, index);
    }
    for (std::uint32_t index = 0; index < scenario.sender_count; ++index) {
      add_host(context_.senders, static_cast<SenderId>(index));
    }
    for (std::size_t index = 0; index < scenario.receivers.size(); ++index) {
      add_host(context_.receivers, index);
    }
    if (scenario.links) topology_.connect_hosts(context_);
    ledger_checker_.on_assignment = [this](std::size_t index, const FrameAssigned& assignment) {
      context_.receivers[index]->check_assignment(assignment);
      history_.frames[assignment.key].assignments.push_back({environment_.get_time(), index});
    };
    ledger_checker_.on_drop = [this](const FramesDropped& drop) {
      // Only a replica whose steps take time can be saturated.
      if (scenario_.replica_cpu_factor > 0 && drop.attribution == Attribution::kSchedulerLoad)
        return;
      if (scenario_.links) {
        count_attribution(history_, scenario_, drop, environment_.get_time());
        check_drop_and_continue(drop);
      } else if (scenario_.is_tolerated()) {
        check_drop_is_unavoidable(history_, scenario_, drop, environment_.get_time());
      }
    };
  }

  SimulationResult run_phases() {
    SimulationResult result;
    try {
      environment_.write_trace(TraceLevel::kFaults, "{}", describe_scenario(scenario_));
      start_cluster();
      history_.load_start_time = environment_.get_time();
      for (Host* replica : context_.replicas) replica->message_count = 0;
      run_faults();
      for (const Detector& detector : detectors_) check_building_resumes(detector);
      const TimeInterval load_period{history_.load_start_time, environment_.get_time()};
      const std::uint64_t message_count =
          std::ranges::max(context_.replicas, {}, &Host::message_count)->message_count;
      stop_cluster();
      if (scenario_.links) {
        result.measurements = measure_service(history_, scenario_, message_count);
        result.measurements.emplace_back(
            "unbalanced_receivers", count_unbalanced_receivers(history_, scenario_, load_period));
        check_goodput(history_, scenario_);
      }
      if (scenario_.is_tolerated()) result.max_latency = check_frame_deadlines(history_);
      if (scenario_.has_balance_check()) {
        history_.event_counts["balance_share"] += check_balance(history_, scenario_, load_period);
      }
    } catch (const std::runtime_error& violation) {  // A Violation, or a fatal error of a node.
      record_violation(violation);
    }
    result.violation = first_violation_;
    result.ledger_digest = ledger_checker_.get_digest();
    result.simulated_time = environment_.get_time();
    result.event_counts = std::move(history_.event_counts);
    for (const ReplicaHost* replica : context_.replicas) {
      if (replica->cpu_factor > 0) result.replica_cpu.push_back(replica->cpu_seconds);
    }
    return result;
  }

 private:
  template <typename HostType, typename Index>
  void add_host(std::vector<HostType*>& hosts, Index index) {
    auto host = std::make_unique<HostType>(context_, index);
    hosts.push_back(host.get());
    hosts_.push_back(std::move(host));
  }

  void record_violation(const std::runtime_error& violation) {
    if (first_violation_) return;
    first_violation_ =
        fmt::format("{} (at {:.6f} s)", violation.what(), to_seconds(environment_.get_time()));
  }

  // The run continues after a wrong drop, so that its measurements are complete.
  void check_drop_and_continue(const FramesDropped& drop) {
    if (first_violation_) return;
    try {
      check_drop_on_links(history_, scenario_, drop, environment_.get_time());
    } catch (const Violation& violation) {
      record_violation(violation);
    }
  }

  // `find_wait_reason` returns what has not happened yet, or an empty string.
  void wait_until_resolved(const std::function<std::string()>& find_wait_reason) {
    const ReceiverShape slowest =
        std::ranges::max(scenario_.receivers, {}, &ReceiverShape::processing_time);
    const Duration timeout = 20s + 20 * slowest.processing_time;
    const bool is_resolved =
        environment_.run_until([&] { return find_wait_reason().empty(); }, timeout);
    require_property(is_resolved, "liveness: {}", find_wait_reason());
  }

  void start_cluster() {
    for (const auto& host : hosts_) {
      environment_.schedule_after(context_.get_random().draw_duration(0ms, 30ms),
                                  [this, &host] { supervise_host(*host); });
    }
    wait_until_resolved([this] { return find_unready_node(); });
    for (Detector& detector : detectors_) detector.start_run();
    wait_until_resolved([this] {
      return std::ranges::all_of(detectors_, &Detector::is_running) ? "" : "the run does not start";
    });
  }

  // Restarts a process that exited because it was superseded.
  void supervise_host(Host& host) {
    host.start_process();
    environment_.schedule_after(200ms, [this, &host] { supervise_host(host); });
  }

  void run_faults() {
    injector_.schedule_faults();
    schedule_jobs(context_);
    for (const Duration time : scenario_.backup_check_times) {
      environment_.schedule_after(time, [this] { check_backups(context_); });
    }
    schedule_first_backup_checks(context_);
    topology_.schedule_bottleneck();
    environment_.run_for(scenario_.fault_period);
    wait_until_resolved([this] {
      return injector_.has_pending_faults() ? "an operator command has no effect" : "";
    });
    environment_.write_trace(TraceLevel::kFaults, "all faults have ended");
    wait_until_resolved([this] { return find_unfinished_job(context_); });
    wait_until_resolved([this] { return find_unready_node(); });
  }

  void check_building_resumes(const Detector& detector) {
    wait_until_resolved([&] { return detector.is_running() ? "" : "the run does not restart"; });
    const FrameKey first_frame = detector.get_next_frame();
    wait_until_resolved([&] {
      const auto saved_count =
          std::count_if(history_.frames.lower_bound(first_frame),
                        history_.frames.upper_bound({first_frame.run_id, UINT64_MAX}),
                        [](const auto& entry) { return entry.second.owner_index.has_value(); });
      return saved_count >= kProbeFrameCount ? "" : "building does not resume";
    });
  }

  void stop_cluster() {
    for (Detector& detector : detectors_) detector.stop_run();
    wait_until_resolved([this] {
      return std::ranges::all_of(detectors_, &Detector::is_stopped) ? "" : "the run does not stop";
    });
    wait_until_resolved([this] { return find_unreleased_resource(); });
    wait_until_resolved([this] { return find_unready_node(); });
  }

  std::string find_unready_node() const {
    const RecoveryWaitReason wait_reason = context_.replicas.front()->get_recovery_wait_reason();
    if (wait_reason != RecoveryWaitReason::kNone) {
      return fmt::format("the recovery waits with reason={}", get_name(wait_reason));
    }
    for (const SenderHost* sender : context_.senders) {
      if (!sender->is_registered()) return sender->get_name() + " is not registered";
    }
    for (const ReceiverHost* receiver : context_.receivers) {
      if (!receiver->is_ready() && !receiver->is_destroyed())
        return receiver->get_name() + " is not ready";
    }
    for (const ReplicaHost* replica : context_.replicas) {
      if (!replica->is_voter()) return replica->get_name() + " is not a voter";
    }
    return "";
  }

  std::string find_unreleased_resource() const {
    for (const auto& [key, frame] : history_.frames) {
      if (frame.owner_index && !frame.is_released) return fmt::format("{} is not released", key);
    }
    for (const SenderHost* sender : context_.senders) {
      for (const auto& [handle, buffered] : sender->get_pieces()) {
        return fmt::format("{} holds a piece of {}", sender->get_name(), buffered.piece.key);
      }
    }
    for (const ReceiverHost* receiver : context_.receivers) {
      if (receiver->is_destroyed()) continue;
      if (receiver->has_open_run()) return receiver->get_name() + " has not published a run's end";
      if (!receiver->list_backups().empty()) return receiver->get_name() + " has a backup";
      for (const Slot& slot : receiver->get_slots()) {
        if (slot.state == SlotState::kEmpty) continue;
        return fmt::format("{} has a slot with {}", receiver->get_name(), slot.key);
      }
    }
    for (const ReplicaHost* replica : context_.replicas) {
      if (replica->get_ledger_record_count() < ledger_checker_.get_record_count()) {
        return replica->get_name() + " has an incomplete ledger";
      }
    }
    return "";
  }

  const Scenario& scenario_;
  Environment environment_;
  Topology topology_;
  Network network_;
  History history_;
  LedgerChecker ledger_checker_;
  ClusterContext context_;
  std::vector<std::unique_ptr<Host>> hosts_;
  std::deque<Detector> detectors_;
  FaultInjector injector_;
  std::optional<std::string> first_violation_;
};

}  // namespace

SimulationResult run_simulation(const Scenario& scenario, std::uint64_t seed,
                                TraceLevel trace_level) {
  return Simulation(scenario, seed, trace_level).run_phases();
}

}  // namespace tfb::simulation
