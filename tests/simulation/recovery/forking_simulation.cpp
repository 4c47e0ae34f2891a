#include "recovery/forking_simulation.h"

namespace tfb::simulation {

SimulationResult ForkingSimulation::run_seed() {
  SimulationResult result;
  try {
    run_phases();
  } catch (const std::exception& error) {
    result.violation =
        fmt::format("{} (at {:.6f} s)", error.what(), to_seconds(environment_.get_time()));
  }
  result.simulated_time = environment_.get_time();
  result.event_counts = cluster_.event_counts;
  return result;
}

void ForkingSimulation::run_random_step(const WeightedSteps& steps) {
  std::vector<const Callback*> choices;
  for (const auto& [weight, step] : steps) choices.insert(choices.end(), weight, &step);
  (*draw_element(choices))();
}

void ForkingSimulation::record_step(const std::string& name, std::string_view detail) {
  environment_.write_trace(TraceLevel::kFaults, "step {} {}", name, detail);
  ++cluster_.event_counts["step." + name];
}

void ForkingSimulation::wait_until(std::string_view description,
                                   const std::function<bool()>& condition) {
  require_property(environment_.run_until(condition, kLivenessTimeout),
                   "liveness: timeout until {}", description);
}

void ForkingSimulation::wait_for_replicas() {
  wait_until("all replicas vote", [&] { return cluster_.are_all_replicas_voters(); });
}

std::optional<RunInfo> ForkingSimulation::execute_command(const OperatorCommand& command,
                                                          Duration timeout) {
  const CommandResult result = cluster_.execute_command(command, timeout);
  if (result.status == CommandStatus::kDone) return result.run;
  record_step("refused", command.description + ": " + result.message);
  return std::nullopt;
}

Callback ForkingSimulation::isolate_host(Host& host) {
  Network& network = cluster_.network;
  const std::array rules{network.add_rule({{&host}, {}, {.is_blocked = true}}),
                         network.add_rule({{}, {&host}, {.is_blocked = true}})};
  return [&network, rules] {
    for (const auto& rule : rules) network.remove_rule(rule);
  };
}

void ForkingSimulation::remove_node(Host& host) {
  if (is_absent(host)) return;
  if (random_.draw_bool(0.6)) return kill_node(host);
  record_step("isolate", host.get_name());
  absences_[host.get_name()] = isolate_host(host);
}

void ForkingSimulation::kill_node(Host& host) {
  record_step("kill", host.get_name());
  host.kill_process();
  Callback& end_absence = absences_[host.get_name()];
  end_absence = [&host, end_isolation = end_absence] {
    if (end_isolation) end_isolation();
    host.start_process();
  };
}

void ForkingSimulation::return_nodes(double probability) {
  std::erase_if(absences_, [&](const auto& absence) {
    if (!random_.draw_bool(probability)) return false;
    record_step("return", absence.first);
    absence.second();
    return true;
  });
}

void ForkingSimulation::restart_nodes(double probability) {
  const auto restart_node = [&](Host& host) {
    if (host.get_process() == nullptr || !random_.draw_bool(probability)) return;
    record_step("restart", host.get_name());
    host.kill_process();
    host.start_process();
  };
  std::ranges::for_each(cluster_.senders, restart_node);
  std::ranges::for_each(cluster_.receivers, restart_node);
}

void ForkingSimulation::restart_cluster() {
  restart_nodes(1);
  for (Host& host : cluster_.replicas) {
    host.kill_process();
    host.start_process();
    wait_for_replicas();
  }
}

void ForkingSimulation::set_workers(double probability) {
  record_step("set_workers", fmt::to_string(probability));
  for (ForkingReceiver& host : cluster_.receivers) host.has_worker = random_.draw_bool(probability);
}

// The slots are in memory, and the backups can be on another disk than the journal.
void ForkingSimulation::wipe_receiver(ForkingReceiver& host) {
  const bool is_running = host.get_process() != nullptr;
  const bool loses_journal = random_.draw_bool(0.7);
  const bool loses_backups = random_.draw_bool(0.3);
  record_step("wipe", fmt::format("{} journal={} backups={}", host.get_name(), loses_journal,
                                  loses_backups));
  host.kill_process();
  cluster_.checker.record_fault(host);
  host.slots.clear();
  if (loses_journal) std::ranges::fill(host.journal, 0);
  for (auto& [attempt, backup] : host.backups) backup.is_journaled &= !loses_journal;
  if (loses_backups) host.backups.clear();
  if (is_running) host.start_process();
}

void ForkingSimulation::wipe_sender(ForkingSender& host) {
  if (is_absent(host)) return;
  record_step("wipe", host.get_name());
  host.kill_process();
  host.pieces.clear();
  host.quarantined_pieces.clear();
  host.stored_state.clear();
  std::ranges::fill(host.journal, 0);
  host.start_process();
}

void ForkingSimulation::end_job(ForkingReceiver& host) {
  Process* process = host.get_process();
  if (process == nullptr) return;
  const bool is_preempted = random_.draw_bool(0.4);
  record_step(is_preempted ? "preempt_job" : "end_job", host.get_profile().name);
  is_preempted ? host.start_next_job() : process->request_shutdown();
  if (random_.draw_bool(0.3)) environment_.run_for(random_.draw_duration(4s, 7s));
}

void ForkingSimulation::check_buffers_are_empty() {
  wait_until("the receivers' slots are empty", [&] {
    return std::ranges::all_of(cluster_.receivers, [](auto& host) { return host.slots.empty(); });
  });
  wait_until("the senders release their pieces", [&] {
    return std::ranges::all_of(cluster_.sender_order,
                               [](auto* host) { return host->pieces.empty(); });
  });
  environment_.run_for(500ms);
  const CopyChecker& checker = cluster_.checker;
  for (const auto& [serial, frame] : checker.frames) {
    if (!frame.is_saved) continue;
    const bool is_file =
        frame.is_quarantined || checker.has_receiver_copy(serial) || checker.has_all_pieces(serial);
    const char* undelivered_state = is_file ? "saved.file" : "saved.destroyed_by_fault";
    ++cluster_.event_counts[frame.delivery_count > 0 ? "saved.delivered" : undelivered_state];
    if (frame.unmarked_delivery_count > 1) ++cluster_.event_counts["unmarked_redelivery"];
  }
}

}  // namespace tfb::simulation
