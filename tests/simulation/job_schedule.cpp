#include "job_schedule.h"

#include "operator_client.h"
#include "receiver_host.h"

namespace tfb::simulation {

namespace {

constexpr Duration kSignalPeriod = 50ms;
// After the last fault. It covers an election, the reconnections and kJobRetirementDelay.
constexpr Duration kRetirementTimeout = 12s;
constexpr Duration kAbandonPeriod = 2s;

// A process that another fault restarts meanwhile gets the signal too.
void terminate_job(ClusterContext& context, ReceiverHost& host) {
  if (host.is_destroyed()) return;
  host.is_job_ending = true;
  if (Process* process = host.get_process()) process->request_shutdown();
  context.environment.schedule_after(kSignalPeriod, [&] { terminate_job(context, host); });
}

bool is_in_ledger(const ReceiverHistory& job) {
  return job.incarnation != Incarnation{} && !job.has_left;
}

// Only a job that may have had the last copy of a frame needs the operator.
void retire_preempted_job(ClusterContext& context, std::size_t index) {
  const History& history = context.history;
  if (!is_in_ledger(history.receivers[index])) return;
  const auto depends_on_job = [&](const auto& entry) {
    const FrameHistory& frame = entry.second;
    const auto is_on_job = [&](const auto& backup) { return backup.second.holder_index == index; };
    return !frame.is_released &&
           (frame.owner_index == index || std::ranges::any_of(frame.backups, is_on_job)) &&
           (frame.is_piece_destroyed || frame.are_pieces_released ||
            context.scenario.release_on_saved);
  };
  require_property(std::ranges::any_of(history.frames, depends_on_job),
                   "liveness: receiver-{} has vanished, and is not retired", index);
  ++context.history.event_counts["job.retired_by_operator"];
  execute_command(context, {"retire", RetireRequest{{{make_receiver_name(index)}}}},
                  [](const CommandResult&) {});
}

// The command accepts only the frames that wait for `senders` or `holders`.
void abandon_destroyed_frames(ClusterContext& context) {
  std::set<RunId> run_ids;
  for (const auto& [key, frame] : context.history.frames) {
    if (frame.may_have_unlisted_copy && !frame.is_released && frame.backups.empty() &&
        frame.current_attempt != AttemptId{} &&
        (frame.is_piece_destroyed || frame.are_pieces_released ||
         context.scenario.release_on_saved)) {
      run_ids.insert(context.history.get_run(key).run_id);
    }
  }
  for (const RunId run_id : run_ids) {
    ++context.history.event_counts["abandoned_by_operator"];
    execute_command(context, {"abandon", AbandonRequest{run_id}}, [](const CommandResult&) {});
  }
  context.environment.schedule_after(kAbandonPeriod,
                                     [&context] { abandon_destroyed_frames(context); });
}

}  // namespace

void draw_jobs(Scenario& scenario, Random& random) {
  scenario.frame_period = std::max<Duration>(scenario.frame_period, 20ms);
  scenario.fault_period = random.draw_duration(2s, 14s);
  scenario.has_run_series = random.draw_bool(0.15);
  std::vector<ReceiverShape>& receivers = scenario.receivers;
  const std::size_t machine_count = receivers.size();
  for (ReceiverShape& receiver : receivers) receiver.job.emplace();
  const double preemption_probability = random.draw_element({0.0, 0.3, 0.7});
  // The first receiver runs throughout.
  for (std::size_t index = 1; index < receivers.size() && receivers.size() < machine_count + 16;
       ++index) {
    JobPlan& job = *receivers[index].job;
    const Duration end_time = job.start_time.value_or(0s) + random.draw_log_duration(5ms, 8s);
    if (end_time >= scenario.fault_period - 500ms) continue;
    job.end_time = end_time;
    job.is_preempted = random.draw_bool(preemption_probability);
    ReceiverShape successor = receivers[index];
    successor.job = {.start_time = end_time + random.draw_log_duration(1ms, 500ms)};
    receivers.push_back(successor);
  }
  scenario.faults = draw_faults(scenario, random);
  // These address a name that may have left, or expect it to stay.
  std::erase_if(scenario.faults, [](const Fault& fault) {
    return fault.kind == FaultKind::kDrain || fault.kind == FaultKind::kSetCapacity ||
           fault.kind == FaultKind::kRetire || fault.kind == FaultKind::kDuplicateName;
  });
  // A job that lives on while the others take it for vanished.
  if (receivers.size() > 1 && random.draw_bool(0.5)) {
    const auto index = random.draw_integer(1, static_cast<std::uint32_t>(receivers.size() - 1));
    scenario.faults.push_back(
        {random.draw_element({FaultKind::kIsolate, FaultKind::kPause, FaultKind::kBlockOutput}),
         random.draw_duration(0s, scenario.fault_period),
         random.draw_duration(kJobRetirementDelay / 2, 2 * kJobRetirementDelay),
         {TargetRole::kReceivers, index}});
    // Its queue outlasts the lease.
    Fault slowdown = scenario.faults.back();
    slowdown.kind = random.draw_element({FaultKind::kSlowWorkers, FaultKind::kKillWorkers});
    slowdown.start_time = std::max<Duration>(slowdown.start_time - 500ms, 0s);
    slowdown.duration = random.draw_duration(1s, slowdown.duration);
    scenario.faults.push_back(slowdown);
  }
}

void schedule_jobs(ClusterContext& context) {
  const Scenario& scenario = context.scenario;
  Duration fault_end_time = scenario.fault_period;
  for (const Fault& fault : scenario.faults)
    fault_end_time = std::max(fault_end_time, fault.start_time + fault.duration);
  Environment& environment = context.environment;
  environment.schedule_after(fault_end_time + kRetirementTimeout + kAbandonPeriod,
                             [&context] { abandon_destroyed_frames(context); });
  for (std::size_t index = 0; index < scenario.receivers.size(); ++index) {
    const std::optional<JobPlan>& job = scenario.receivers[index].job;
    ReceiverHost& host = *context.receivers[index];
    if (job && job->start_time)
      environment.schedule_after(*job->start_time, [&host] { host.start_job(); });
    if (!job || !job->end_time) continue;
    environment.schedule_after(*job->end_time, [&, index] {
      environment.write_trace(TraceLevel::kFaults, "{} ends, is_preempted={}", host.get_name(),
                              job->is_preempted);
      if (job->is_preempted) return host.destroy_machine();
      host.begin_absence();
      terminate_job(context, host);
    });
    if (!job->is_preempted) continue;
    environment.schedule_after(fault_end_time + kRetirementTimeout,
                               [&context, index] { retire_preempted_job(context, index); });
  }
}

std::string find_unfinished_job(const ClusterContext& context) {
  for (std::size_t index = 0; index < context.receivers.size(); ++index) {
    const std::optional<JobPlan>& job = context.scenario.receivers[index].job;
    if (job && job->end_time &&
        (!context.receivers[index]->is_destroyed() ||
         is_in_ledger(context.history.receivers[index]))) {
      return make_receiver_name(index) + " has not left";
    }
  }
  return "";
}

}  // namespace tfb::simulation
