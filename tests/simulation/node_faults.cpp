// The faults of FaultInjector that hit one node.
#include "fault_injector.h"
#include "operator_client.h"
#include "scheduler/health/takeover_guard.h"

namespace tfb::simulation {

namespace {

// Adds `amount` to `value`, and returns the callback that subtracts it.
Callback add_temporarily(Duration& value, Duration amount) {
  value += amount;
  return [&value, amount] { value -= amount; };
}

Callback pause_process(Process* process) {
  if (process == nullptr) return nullptr;
  process->pause_execution();
  return [process] { process->resume_execution(); };
}

// `stop` makes the process exit, possibly later. The result kills it if it has not, and restarts.
Callback stop_process(Host& host, const std::function<void(Process&)>& stop) {
  host.block_start();
  Process* process = host.get_process();
  if (process != nullptr) stop(*process);
  return [&host, process] {
    if (process != nullptr) process->exit_process();
    host.unblock_start();
  };
}

NodeSelector select_receiver(const ReceiverHost& receiver) { return {{receiver.get_name()}}; }

// The undrain of a retired receiver is refused until its restart, which a destroyed one never has.
void undrain_receiver(ClusterContext& context, ReceiverHost& receiver, const Callback& on_done) {
  execute_command(context, {"undrain", DrainRequest{select_receiver(receiver), false}},
                  [=, &context, &receiver](const CommandResult& result) {
                    if (result.status == CommandStatus::kDone || receiver.is_destroyed())
                      return on_done();
                    context.environment.schedule_after(20ms, [=, &context, &receiver] {
                      undrain_receiver(context, receiver, on_done);
                    });
                  });
}

}  // namespace

FaultInjector::Undo FaultInjector::begin_node_fault(const Fault& fault, const Node& node) {
  Host& host = *node.host;
  Random& random = context_.get_random();
  switch (fault.kind) {
    case FaultKind::kKill:
      return stop_process(host, &Process::exit_process);
    case FaultKind::kTerminate:
      return stop_process(host, &Process::request_shutdown);
    case FaultKind::kCrashInStep:
      return stop_process(host,
                          [&](Process& process) { process.arm_crash(random.draw_integer(0, 30)); });
    case FaultKind::kPause:
      return pause_process(host.get_process());
    case FaultKind::kPowerLoss:
      host.cut_power();
      return [&host] { host.restore_power(); };
    case FaultKind::kWipe:
    case FaultKind::kRollback:
      return replace_disk(fault, node);
    case FaultKind::kSlowDisk:
      return add_temporarily(host.disk_delay, random.draw_log_duration(5ms, fault.duration + 5ms));
    case FaultKind::kStepWallClock:
      host.wall_clock_offset += random.draw_duration(-24h, 24h);
      return nullptr;
    case FaultKind::kDuplicateName:
      return start_duplicate(fault, node);
    case FaultKind::kHangWorkers:
      return hang_workers(fault, node.index);
    default:
      return node.role == NodeRole::kReceiver
                 ? begin_receiver_fault(fault, *context_.receivers[node.index])
                 : begin_readout_fault(fault.kind, node.index);
  }
}

FaultInjector::Undo FaultInjector::replace_disk(const Fault& fault, const Node& node) {
  const Undo restart = stop_process(*node.host, &Process::exit_process);
  fault.kind == FaultKind::kWipe ? node.host->wipe_disk() : node.host->restore_disk_copy();
  if (node.role != NodeRole::kSender) return restart;
  SenderHost& sender = *context_.senders[node.index];
  ++sender.readout_stop_count;
  return [&sender, restart] {
    --sender.readout_stop_count;
    restart();
  };
}

// A second machine, with an empty disk, runs a node of the same name.
FaultInjector::Undo FaultInjector::start_duplicate(const Fault& fault, const Node& node) {
  History& history = context_.history;
  Callback record_takeover = [] {};
  if (node.role == NodeRole::kSender) {
    auto duplicate =
        std::make_unique<SenderHost>(context_, static_cast<SenderId>(node.index), "-duplicate");
    duplicate->expect_duplicate();
    context_.senders[node.index]->expect_duplicate();
    duplicate_hosts_.push_back(std::move(duplicate));
  } else {
    // Nobody would retire the name again.
    if (context_.receivers[node.index]->is_destroyed()) return nullptr;
    history.receivers[node.index].has_had_duplicate = true;
    for (const FrameKey key : history.receivers[node.index].frames) {
      history.frames[key].is_copy_destroyed = true;
    }
    auto duplicate = std::make_unique<ReceiverHost>(context_, node.index, "-duplicate");
    // If both processes have been running, the registered one keeps its name for kRefusalDelay.
    record_takeover = [this, node, incumbent = duplicate.get()] {
      if (!incumbent->is_ready() || node.host->get_process() == nullptr) return;
      const Duration time = context_.environment.get_time();
      context_.history.receivers[node.index].takeover_intervals.push_back(
          {time, time + TakeoverGuard::kRefusalDelay});
    };
    duplicate_hosts_.push_back(std::move(duplicate));
  }
  Host& duplicate = *duplicate_hosts_.back();
  duplicate.start_process();
  node.host->block_start();
  return [&duplicate, original = node.host, record_takeover,
          check_name = expect_no_takeover(fault, node)] {
    check_name();
    record_takeover();
    duplicate.kill_process();
    duplicate.wipe_disk();
    original->unblock_start();
  };
}

FaultInjector::Undo FaultInjector::begin_receiver_fault(const Fault& fault,
                                                        ReceiverHost& receiver) {
  Random& random = context_.get_random();
  const auto run_command = [this](const OperatorCommand& command, const Callback& on_done) {
    ++pending_fault_count_;
    repeat_until_done(context_, command, [this, on_done] {
      --pending_fault_count_;
      on_done();
    });
  };
  switch (fault.kind) {
    case FaultKind::kLimitLink: {
      const Duration max_piece_time = random.draw_log_duration(800us, 1600ms);
      return context_.network.limit_payload_rate(
          receiver, context_.scenario.max_piece_bytes / to_seconds(max_piece_time));
    }
    case FaultKind::kKillWorkers:
      receiver.stop_workers();
      return [&receiver] { receiver.restart_workers(); };
    case FaultKind::kCrashWorkers:
      receiver.record_worker_fault();
      ++receiver.worker_defect_count;
      return [&receiver] { --receiver.worker_defect_count; };
    case FaultKind::kSlowWorkers:
      receiver.record_worker_fault();
      return add_temporarily(receiver.extra_processing_time, fault.duration);
    case FaultKind::kDrain:
      run_command({"drain", DrainRequest{select_receiver(receiver), true, true}},
                  [=, this, &receiver] {
                    ++pending_fault_count_;
                    context_.environment.schedule_after(fault.duration, [=, this, &receiver] {
                      undrain_receiver(context_, receiver, [this] { --pending_fault_count_; });
                    });
                  });
      return nullptr;
    case FaultKind::kSetCapacity:
      run_command({"set capacity", SetCapacityRequest{select_receiver(receiver),
                                                      receiver.get_profile().capacity_hz *
                                                          random.draw_real(0.1, 5)}},
                  [] {});
      return nullptr;
    case FaultKind::kRetire:
      return retire_receiver(receiver);
    case FaultKind::kLoseMachine:
      receiver.destroy_machine();
      return [=, &receiver] {
        run_command({"retire", RetireRequest{select_receiver(receiver)}}, [] {});
      };
    case FaultKind::kFillBackupDisk:
      ++receiver.full_disk_count;
      return [&receiver] { --receiver.full_disk_count; };
    case FaultKind::kDeleteBackups:
      receiver.replace_backups({});
      return nullptr;
    default:
      return arm_fault_point(fault.kind, receiver);
  }
}

FaultInjector::Undo FaultInjector::arm_fault_point(FaultKind kind, ReceiverHost& receiver) {
  const FaultPoint point = context_.get_random().draw_element(
      {FaultPoint::kBuilding, FaultPoint::kBeforeAck, FaultPoint::kAfterSave});
  const auto undo = std::make_shared<Undo>();
  receiver.arm_fault_point(point, [=, &receiver](Process& process) {
    *undo = kind == FaultKind::kPauseAtFaultPoint ? pause_process(&process)
                                                  : stop_process(receiver, &Process::exit_process);
  });
  return [=, &receiver] {
    receiver.arm_fault_point(point, nullptr);
    if (*undo) (*undo)();
  };
}

// The operator stops the machine, retires it, and starts it again with its old slots. It starts
// only when the command has an answer.
FaultInjector::Undo FaultInjector::retire_receiver(ReceiverHost& receiver) {
  const Undo restart = stop_process(receiver, &Process::exit_process);
  receiver.stop_workers();
  receiver.block_start();
  ++pending_fault_count_;
  const auto receiver_index =
      std::ranges::find(context_.receivers, &receiver) - context_.receivers.begin();
  auto& intervals = context_.history.receivers[receiver_index].fault_intervals;
  const std::size_t index = intervals.size();
  intervals.push_back({context_.environment.get_time(), Duration::max()});
  context_.environment.schedule_after(20ms, [=, this, &receiver, &intervals] {
    execute_command(context_, {"retire", RetireRequest{select_receiver(receiver)}},
                    [=, this, &receiver, &intervals](const CommandResult&) {
                      intervals[index].end = context_.environment.get_time();
                      --pending_fault_count_;
                      receiver.unblock_start();
                    });
  });
  return [&receiver, restart] {
    restart();
    receiver.restart_workers();
  };
}

}  // namespace tfb::simulation
