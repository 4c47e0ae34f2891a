#include "recovery/concurrent_run_control.h"

#include <fmt/format.h>

namespace tfb::simulation {

namespace {

std::set<std::string> list_names(const ClusterStatus& status, const RunInfo& run) {
  std::set<std::string> names;
  for (const SenderId id : run.senders)
    names.insert(status.senders.at(to_integer(id)).profile.name);
  return names;
}

NodeSelector make_selector(const std::set<std::string>& names) {
  return {{names.begin(), names.end()}};
}

}  // namespace

void ConcurrentRunControl::publish_frames(FrameSerial& next_serial) {
  for (Stream& stream : streams_) {
    cluster_.publish_frame(stream.next_key, next_serial++, &stream.senders);
    ++stream.next_key.frame_id;
  }
}

bool ConcurrentRunControl::start_run(const std::set<std::string>& senders,
                                     const std::set<std::string>& receivers, Duration timeout) {
  const ClusterStatus status = cluster_.get_status();
  for (const ActiveRun& active : status.runs) {
    const auto is_selected = [&](const std::string& name) { return senders.contains(name); };
    if (std::ranges::any_of(list_names(status, active.run), is_selected) &&
        !stop_run(active.run, timeout))
      return false;
  }
  remove_readouts(senders);
  execute_command({"unassign", AssignRequest{0, make_selector(receivers), /*is_forced=*/true}},
                  timeout);
  const StartRunRequest request{.senders = make_selector(senders),
                                .receivers = make_selector(receivers),
                                .allow_unready_receivers = true,
                                .is_start_open = random_.draw_bool(0.3)};
  const std::optional<RunInfo> run = execute_command({"start", request}, timeout);
  if (!run) return false;
  streams_.push_back({{run->run_id, 0}, senders});
  if (cluster_.get_status().runs.size() > 1) ++cluster_.event_counts["concurrent_start"];
  return true;
}

void ConcurrentRunControl::start_random_run(Duration timeout) {
  std::set<std::string> senders;
  std::set<std::string> receivers;
  for (std::uint32_t count = random_.draw_element({1U, 1U, 2U}); count > 0; --count)
    senders.insert(draw_sender_name());
  for (std::uint32_t count = 2; count > 0; --count) receivers.insert(draw_receiver_pattern());
  start_run(senders, receivers, timeout);
}

void ConcurrentRunControl::stop_random_run(Duration timeout) {
  if (const auto run = draw_active_run()) stop_run(*run, timeout);
}

void ConcurrentRunControl::change_random_run(Duration timeout) {
  const std::optional<RunInfo> run = draw_active_run();
  if (!run) return;
  if (random_.draw_bool(0.3)) {
    const std::string name = draw_receiver_pattern();
    execute_command({"assign", AssignRequest{run->run_id, {{name}}, /*is_forced=*/true}}, timeout);
    return;
  }
  const std::set<std::string> senders = list_names(cluster_.get_status(), *run);
  const std::string name = draw_sender_name();
  ContinueRunRequest request{.previous_run_id = run->run_id,
                             .allow_unready_receivers = true,
                             .keeps_run_id = random_.draw_bool(0.5)};
  (senders.contains(name) ? request.excluded_patterns : request.included_patterns) = {name};
  if (!execute_command({"change", request}, timeout) || senders.contains(name)) return;
  remove_readouts({name});
  for (Stream& stream : streams_) {
    if (std::ranges::find_first_of(stream.senders, senders) != stream.senders.end())
      stream.senders.insert(name);
  }
}

void ConcurrentRunControl::unassign_random_receiver(Duration timeout) {
  execute_command({"unassign", AssignRequest{0, {{draw_receiver_pattern()}}, /*is_forced=*/true}},
                  timeout);
}

void ConcurrentRunControl::end_calibration(Duration timeout) {
  const RunInfo calibration = cluster_.get_status().run;
  if (!calibration.is_active() || !stop_run(calibration, timeout)) return;
  if (const std::optional<RunInfo> run = draw_active_run()) {
    execute_command(
        {"assign", AssignRequest{run->run_id, calibration.receivers, /*is_forced=*/true}}, timeout);
  }
}

void ConcurrentRunControl::restart_stopped_run(Duration timeout) {
  if (stopped_runs_.empty()) return;
  const auto [run_id, senders] =
      std::next(stopped_runs_.begin(), random_.draw_integer(0, stopped_runs_.size() - 1))->second;
  const ContinueRunRequest request{.previous_run_id = run_id,
                                   .run_id = cluster_.get_status().next_run_id,
                                   .allow_unready_receivers = true};
  const std::optional<RunInfo> run = execute_command({"restart_run", request}, timeout);
  if (!run || run->run_id != request.run_id) return;
  const std::set<std::string> names = list_names(cluster_.get_status(), *run);
  require_property(std::ranges::includes(senders, names),
                   "runs: run {} restarts run {} of the senders {} with {}", run->run_id, run_id,
                   fmt::join(senders, " "), fmt::join(names, " "));
  remove_readouts(names);
  streams_.push_back({{run->run_id, run->first_frame_id}, names});
}

void ConcurrentRunControl::add_readout(const std::string& sender) {
  if (!streams_.empty()) streams_[random_.draw_bits() % streams_.size()].senders.insert(sender);
}

bool ConcurrentRunControl::stop_all_runs(Duration timeout) {
  streams_.clear();
  return std::ranges::all_of(cluster_.get_status().runs, [&](const ActiveRun& active) {
    return stop_run(active.run, timeout);
  });
}

void ConcurrentRunControl::check_runs() const {
  const ClusterStatus status = cluster_.get_status();
  if (!status.is_caught_up) return;
  std::set<SenderId> ids;
  for (const ActiveRun& active : status.runs) {
    for (const SenderId id : active.run.senders) {
      require_property(ids.insert(id).second, "runs: run {} shares sender {} with another",
                       active.run.run_id, to_integer(id));
    }
  }
}

std::string ConcurrentRunControl::draw_sender_name() {
  std::vector<std::string> names = cluster_.list_sender_names();
  std::ranges::sort(names);
  return names[random_.draw_bits() % names.size()];
}

std::string ConcurrentRunControl::draw_receiver_pattern() {
  return cluster_.receivers[random_.draw_bits() % cluster_.receivers.size()].get_name_pattern();
}

std::optional<RunInfo> ConcurrentRunControl::draw_active_run() {
  const std::vector<ActiveRun> runs = cluster_.get_status().runs;
  if (runs.empty()) return std::nullopt;
  return runs[random_.draw_bits() % runs.size()].run;
}

std::optional<RunInfo> ConcurrentRunControl::execute_command(const OperatorCommand& command,
                                                             Duration timeout) {
  const CommandResult result = cluster_.execute_command(command, timeout);
  const bool is_done = result.status == CommandStatus::kDone;
  cluster_.environment.write_trace(TraceLevel::kFaults, "step {}: {}", command.description,
                                   result.message);
  ++cluster_.event_counts[fmt::format("step.{}{}", command.description, is_done ? "" : ".refused")];
  return is_done ? std::optional(result.run) : std::nullopt;
}

bool ConcurrentRunControl::stop_run(const RunInfo& run, Duration timeout) {
  const std::set<std::string> senders = list_names(cluster_.get_status(), run);
  remove_readouts(senders);
  const StopRunRequest request{
      .drop_incomplete_frames = true, .run_id = run.run_id, .accepts_provisional_end = true};
  const auto is_stopped = [&] {
    return std::ranges::none_of(cluster_.get_status().runs, [&](const ActiveRun& active) {
      return active.run.run_id == run.run_id;
    });
  };
  if (!execute_command({"stop", request}, timeout) ||
      !cluster_.environment.run_until(is_stopped, timeout))
    return false;
  stopped_runs_[run.partition_index] = {run.run_id, senders};
  return true;
}

void ConcurrentRunControl::remove_readouts(const std::set<std::string>& senders) {
  for (Stream& stream : streams_)
    std::erase_if(stream.senders, [&](const std::string& name) { return senders.contains(name); });
  std::erase_if(streams_, [](const Stream& stream) { return stream.senders.empty(); });
}

}  // namespace tfb::simulation
