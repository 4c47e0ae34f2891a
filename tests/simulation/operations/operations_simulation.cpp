#include "operations/operations_simulation.h"

#include "recovery/concurrent_run_control.h"
#include "recovery/forking_simulation.h"

namespace tfb::simulation {
namespace {

constexpr Duration kFirstBackupDeadline = 10s;  // P7.
constexpr Duration kBurstFramePeriod = 2ms;
// A replica knows a node's state after a heartbeat, of which one may be lost.
constexpr Duration kStatusDelay = 2 * kReceiverHeartbeatPeriod;

ForkingShape draw_shape(std::uint64_t seed) {
  Random random(~seed);
  ForkingShape shape{.sender_count = 5,
                     .listed_sender_count = random.draw_integer(3, 4),
                     .sender_journal_bytes = 256 << 10,
                     .loses_decisions = false};
  const bool has_many_slots = random.draw_bool(0.1);
  const std::uint32_t machine_count = random.draw_element({1U, 2U, 2U, 3U, 6U});
  const double job_probability = random.draw_element({0.0, 0.0, 0.5, 1.0});
  shape.receivers.resize(has_many_slots ? random.draw_integer(2, 4) : random.draw_integer(3, 6));
  for (ForkingShape::Receiver& receiver : shape.receivers) {
    receiver = {fmt::format("machine-{}", random.draw_integer(1, machine_count)),
                has_many_slots ? random.draw_integer(200, 700) : random.draw_integer(2, 8),
                random.draw_bool(job_probability)};
  }
  if (!has_many_slots && random.draw_bool(0.2))
    shape.buffer_bytes = random.draw_integer(shape.sender_count, 20) * kForkingPieceBytes;
  return shape;
}

bool is_in_service(const ReceiverSummary& receiver) {
  return receiver.is_up && !receiver.is_draining && !receiver.is_retired;
}

class OperationsSimulation final : public ForkingSimulation {
 public:
  OperationsSimulation(std::uint64_t seed, TraceLevel trace_level)
      : ForkingSimulation(seed, draw_shape(seed), trace_level) {
    for (ForkingReceiver& host : cluster_.receivers)
      host.reports_absent_worker = random_.draw_bool(0.3);
    for (ForkingSender& host : cluster_.senders) {
      if (random_.draw_bool(0.15)) host.ring_piece_count = random_.draw_integer(2, 20);
      if (!cluster_.is_listed(host)) host.block_start();
    }
  }

 private:
  void run_phases() override {
    wait_for_replicas();
    generate_frames();
    for (std::uint32_t count = random_.draw_integer(1, 3); count > 0; --count)
      runs_.start_random_run(kStepTimeout);
    if (random_.draw_bool(0.5)) set_workers(0.5);
    run_steps();
    end_faults();
    check_frames_are_delivered();
    require_property(runs_.stop_all_runs(kLivenessTimeout), "liveness: the runs do not stop");
    check_buffers_are_empty();
    wait_until("the backups are deleted", [&] {
      return std::ranges::all_of(cluster_.receivers,
                                 [](auto& host) { return host.backups.empty(); });
    });
  }

  void run_steps() {
    const bool has_many_slots = cluster_.receivers.front().shape.slot_count >= 100;
    const WeightedSteps steps{
        {4, [&] { runs_.start_random_run(kStepTimeout); }},
        {1, [&] { runs_.stop_random_run(kStepTimeout); }},
        {2, [&] { runs_.change_random_run(kStepTimeout); }},
        {3, [&] { runs_.end_calibration(kStepTimeout); }},
        {1, [&] { runs_.unassign_random_receiver(kStepTimeout); }},
        {2, [&] { runs_.restart_stopped_run(kStepTimeout); }},
        {3,
         [&] {
           set_workers(random_.draw_element({0.0, 0.5, 0.5, 1.0}));
         }},
        {3, [&] { remove_owner(); }},
        {1, [&] { remove_node(draw_listed_sender()); }},
        {1, [&] { wipe_sender(draw_listed_sender()); }},
        {1, [&] { lose_machine(); }},
        {3, [&] { retire_absent_receiver(); }},
        {2, [&] { return_nodes(0.6); }},
        {1, [&] { restart_nodes(0.4); }},
        {1, [&] { restart_replica(); }},
        {2, [&] { end_random_job(); }},
        {1, [&] { append_sender(); }},
        {2, [&] { change_sender_list(); }},
        {has_many_slots ? 6 : 1, [&] { check_backup_deadline(); }},
    };
    for (std::uint32_t count = random_.draw_integer(3, 12); count > 0; --count) {
      run_random_step(steps);
      environment_.run_for(random_.draw_log_duration(20ms, 4s));
      runs_.check_runs();
    }
  }

  void generate_frames() {
    runs_.publish_frames(next_serial_);
    environment_.schedule_after(frame_period_, [this] { generate_frames(); });
  }

  // Receivers and replicas.

  // It gets frames that its worker does not take.
  void fill_slots(ForkingReceiver& host) {
    host.has_worker = false;
    const Duration period = std::exchange(frame_period_, kBurstFramePeriod);
    environment_.run_until([&] { return host.slots.size() == host.shape.slot_count; },
                           period + 3 * kBurstFramePeriod * host.shape.slot_count);
    frame_period_ = period;
  }

  void remove_owner() {
    ForkingReceiver& host = draw_element(cluster_.receivers);
    if (is_absent(host)) return;
    fill_slots(host);
    remove_node(host);
  }

  void lose_machine() {
    const std::string name = draw_element(cluster_.receivers).shape.machine_name;
    record_step("lose_machine", name);
    for (ForkingReceiver& host : cluster_.receivers) {
      if (host.shape.machine_name != name) continue;
      kill_node(host);
      wipe_receiver(host);
    }
  }

  // The manual says that its copies count as destroyed, so they may end as files.
  void retire_receiver(ForkingReceiver& host) {
    const std::string name = host.get_profile().name;
    record_step("retire", name);
    host.has_been_retired = true;
    cluster_.checker.record_fault(host);
    for (const FrameCopy* copy : host.list_copies())
      cluster_.checker.frames.at(copy->get_serial()).retired_receivers.insert(&host);
    execute_command({"retire", RetireRequest{{{name}}}}, kCommandTimeout);
  }

  void retire_absent_receiver() {
    std::vector<ForkingReceiver*> hosts;
    for (ForkingReceiver& host : cluster_.receivers) {
      if (is_absent(host)) hosts.push_back(&host);
    }
    if (!hosts.empty()) retire_receiver(*draw_element(hosts));
  }

  void end_random_job() {
    if (ForkingReceiver& host = draw_element(cluster_.receivers); host.shape.is_job) end_job(host);
  }

  void restart_replica() {
    Host& host = draw_element(cluster_.replicas);
    record_step("restart", host.get_name());
    host.kill_process();
    host.start_process();
    wait_for_replicas();
  }

  // The sender list, as in docs/operations/senders.md. Saved frames may be pending.

  ForkingSender& draw_listed_sender() {
    while (true) {
      if (ForkingSender& host = draw_element(cluster_.senders); cluster_.is_listed(host))
        return host;
    }
  }

  void list_sender(ForkingSender& host) {
    record_step("append_sender", host.get_name());
    cluster_.checker.record_appended_sender(host);
    cluster_.sender_order.push_back(&host);
    host.unblock_start();
  }

  void append_sender() {
    ForkingSender& host = draw_element(cluster_.senders);
    if (cluster_.is_listed(host)) return;
    list_sender(host);
    if (random_.draw_bool(0.5)) runs_.add_readout(host.get_name());
    restart_cluster();
  }

  void change_sender_list() {
    if (!runs_.stop_all_runs(kCommandTimeout)) return;
    SenderOrder& order = cluster_.sender_order;
    if (ForkingSender& host = draw_listed_sender(); order.size() > 2 && random_.draw_bool(0.6)) {
      record_step("remove_sender", host.get_name());
      host.kill_process();
      host.block_start();
      std::erase(order, &host);
    } else {
      const std::size_t index = random_.draw_bits() % order.size();
      std::swap(order[index], order[(index + 1) % order.size()]);
      record_step("reorder", fmt::to_string(fmt::join(cluster_.list_sender_names(), " ")));
    }
    restart_cluster();
    if (random_.draw_bool(0.5)) runs_.restart_stopped_run(kStepTimeout);
  }

  // The checks.

  bool is_pending(FrameSerial serial) const {
    const PublishedFrame& frame = cluster_.checker.frames.at(serial);
    return frame.is_saved && frame.delivery_count == 0 && !frame.is_quarantined;
  }

  bool has_copy(FrameSerial serial) const {
    return cluster_.checker.has_receiver_copy(serial) || cluster_.checker.has_all_pieces(serial);
  }

  bool has_copy(FrameKey key) const {
    return std::ranges::any_of(cluster_.checker.frames, [&](const auto& entry) {
      return entry.second.saved_key == key && has_copy(entry.first);
    });
  }

  bool has_listed_senders(FrameSerial serial) const {
    return std::ranges::all_of(cluster_.checker.frames.at(serial).senders,
                               [&](const Host* host) { return cluster_.is_listed(*host); });
  }

  // Nothing else fails while a receiver stays away with its frames.
  void check_backup_deadline() {
    return_nodes(1);
    environment_.run_for(kStatusDelay);
    ForkingReceiver& owner = draw_element(cluster_.receivers);
    fill_slots(owner);
    const std::string name = owner.get_profile().name;
    const auto is_holder = [&](const ReceiverSummary& receiver) {
      return is_in_service(receiver) && receiver.profile.name != name;
    };
    if (std::ranges::none_of(cluster_.get_status().receivers, is_holder)) return;
    std::map<FrameSerial, FrameKey> keys;
    for (const auto& [slot_index, slot] : owner.slots) {
      const FrameSerial serial = slot.copy.get_serial();
      if (is_pending(serial) && cluster_.checker.has_all_pieces(serial) &&
          has_listed_senders(serial))
        keys[serial] = slot.copy.key;
    }
    record_step("check_backups", fmt::format("{} frames of {}", keys.size(), name));
    kill_node(owner);
    const auto remove_protected_frames = [&] {
      for (const ForkingReceiver& host : cluster_.receivers) {
        if (&host == &owner) continue;
        for (const FrameCopy* copy : host.list_copies()) keys.erase(copy->get_serial());
      }
      std::erase_if(keys, [&](const auto& entry) { return !is_pending(entry.first); });
      return keys.empty();
    };
    if (environment_.run_until(remove_protected_frames, kFirstBackupDeadline)) return;
    throw Violation(fmt::format("P7: {} frames of {} have no backup after {} s, such as {}",
                                keys.size(), name, kFirstBackupDeadline / 1s,
                                keys.begin()->second));
  }

  // Some absent receivers never return. A removed sender returns if a frame needs it.
  void end_faults() {
    record_step("end_faults");
    for (ForkingReceiver& host : cluster_.receivers) {
      if (!is_absent(host) || &host == &cluster_.receivers.front() || random_.draw_bool(0.5))
        continue;
      host.kill_process();
      host.block_start();
      retire_receiver(host);
      host.slots.clear();
      host.backups.clear();
    }
    return_nodes(1);
    set_workers(1);
    const std::size_t listed_count = cluster_.sender_order.size();
    for (ForkingSender& host : cluster_.senders) {
      const auto is_needed = [&](const auto& entry) {
        return entry.second.delivery_count == 0 &&
               std::ranges::count(entry.second.senders, &host) > 0;
      };
      if (!cluster_.is_listed(host) && std::ranges::any_of(cluster_.checker.frames, is_needed))
        list_sender(host);
    }
    if (cluster_.sender_order.size() != listed_count) restart_cluster();
  }

  std::vector<WaitingFrame> list_waiting_frames() const {
    WaitScan scan({.max_listed_count = WaitQuery::kMaxListedCount});
    const ForkingReplica& host = cluster_.replicas.front();
    host.find_replica()->advance_scan(scan, SIZE_MAX, host.get_local_time());
    return scan.take_report().frames;
  }

  // The least that the manual asks of an operator. Each command could hide a forgotten frame.
  void follow_status_advice() {
    const ClusterStatus status = cluster_.get_status();
    for (const ReceiverSummary& receiver : status.receivers) {
      const auto is_running = [&](const ForkingReceiver& host) {
        return host.get_process() != nullptr && host.get_profile().name == receiver.profile.name;
      };
      if (receiver.is_retired || std::ranges::any_of(cluster_.receivers, is_running)) continue;
      record_step("retire", receiver.profile.name);
      execute_command({"retire", RetireRequest{{{receiver.profile.name}}}}, kCommandTimeout);
    }
    for (Host& host : cluster_.receivers) {
      if (host.is_start_blocked() && std::ranges::none_of(status.receivers, is_in_service)) {
        record_step("replace_receiver", host.get_name());
        return host.unblock_start();
      }
    }
    for (const WaitingFrame& wait : list_waiting_frames()) {
      if (wait.cause != WaitCause::kHolders || has_copy(wait.key)) continue;
      record_step("abandon", fmt::format("{}", wait.key));
      execute_command({"abandon", AbandonRequest{wait.key.run_id, wait.key.frame_id}},
                      kStepTimeout);
    }
    for (const ActiveRun& active : status.runs) {
      const auto serves_run = [&](const ReceiverSummary& receiver) {
        return is_in_service(receiver) && receiver.run_id == active.run.run_id;
      };
      if (std::ranges::none_of(status.receivers, serves_run))
        runs_.stop_run(active.run, kCommandTimeout);
    }
    if (cluster_.get_status().runs.empty())
      runs_.start_run({draw_listed_sender().get_name()}, {"*"}, kCommandTimeout);
  }

  // Returns why the frames that were published before `end_serial` are not settled.
  std::optional<std::string> find_waiting_frame(FrameSerial end_serial) const {
    const CopyChecker& checker = cluster_.checker;
    const std::vector<WaitingFrame> waits = list_waiting_frames();
    for (const auto& [serial, frame] : checker.frames) {
      if (serial >= end_serial) break;
      if (!is_pending(serial) || !has_copy(serial)) continue;
      const auto wait = std::ranges::find(waits, frame.saved_key, &WaitingFrame::key);
      return fmt::format("no delivery: {} (serial {}) has a copy, and {}", frame.saved_key, serial,
                         wait == waits.end() ? "the log does not list it"
                                             : fmt::format("waits for {}", get_name(wait->cause)));
    }
    for (const WaitingFrame& wait : waits) {
      if (wait.cause == WaitCause::kWorker) continue;
      return fmt::format("no release: {} waits for {}", wait.key, get_name(wait.cause));
    }
    return std::nullopt;
  }

  void check_frames_are_delivered() {
    const FrameSerial end_serial = next_serial_;
    const Duration end_time = environment_.get_time() + kLivenessTimeout;
    environment_.run_for(kStatusDelay);
    while (const std::optional<std::string> violation = find_waiting_frame(end_serial)) {
      require_property(environment_.get_time() < end_time, "{}", *violation);
      follow_status_advice();
      environment_.run_for(kStatusDelay);
    }
    for (const auto& [serial, frame] : cluster_.checker.frames) {
      require_property(
          !frame.is_saved || !frame.is_quarantined || frame.delivery_count > 0 ||
              !frame.retired_receivers.empty(),
          "no delivery: {} (serial {}) is a file, although no operator has retired its "
          "receiver",
          frame.saved_key, serial);
    }
  }

  static constexpr Duration kStepTimeout = 500ms;  // The steps also issue impossible commands.

  ConcurrentRunControl runs_{cluster_, random_};
  Duration frame_period_ = random_.draw_log_duration(30ms, 200ms);
  FrameSerial next_serial_ = 0;
};

}  // namespace

SimulationResult run_operations_simulation(std::uint64_t seed, TraceLevel trace_level) {
  return OperationsSimulation(seed, trace_level).run_seed();
}

}  // namespace tfb::simulation
