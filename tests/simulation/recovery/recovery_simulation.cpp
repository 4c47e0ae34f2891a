#include "recovery/recovery_simulation.h"

#include "recovery/concurrent_run_control.h"
#include "recovery/forking_simulation.h"
#include "recovery/verdict_checker.h"

namespace tfb::simulation {
namespace {

class RecoverySimulation final : public ForkingSimulation {
 public:
  RecoverySimulation(std::uint64_t seed, TraceLevel trace_level, Profile profile)
      : ForkingSimulation(seed,
                          make_recovery_shape(seed, seed % 4 == 0 ? 8 << 10 : 128 << 10, profile),
                          trace_level),
        has_jobs_(profile == Profile::kRecoveryJobs),
        repeats_frame_ids_(seed % 8 == 5 && profile != Profile::kRecoveryRuns) {
    if (profile == Profile::kRecoveryRuns) concurrent_runs_.emplace(cluster_, random_);
  }

 private:
  void run_phases() override {
    wait_for_replicas();
    copy_replicas();
    generate_frame();
    start_run(kCommandTimeout);
    if (concurrent_runs_) start_run(kCommandTimeout);
    if (repeats_frame_ids_) repeat_frame_ids();
    for (std::uint32_t count = random_.draw_integer(1, 4); count > 0; --count) {
      run_steps();
      lose_decisions();
    }
    run_steps();
    check_building_resumes();
    if (has_jobs_) check_former_jobs_leave();
    check_copies_are_settled();
  }

  struct ReplicaDisk {
    StoredConsensusState log;
    std::vector<LedgerRecord> ledger;
  };

  void run_steps() {
    const WeightedSteps steps{
        {4, [&] { start_run(kCommandTimeout); }},
        {concurrent_runs_ ? 0 : 1, [&] { stop_run(kCommandTimeout); }},
        {concurrent_runs_ ? 0 : 1, [&] { continue_run(); }},
        {concurrent_runs_ ? 1 : 0, [&] { concurrent_runs_->stop_random_run(kCommandTimeout); }},
        {concurrent_runs_ ? 4 : 0,
         [&] { concurrent_runs_->change_random_run(kCommandTimeout / 4); }},
        {2, [&] { copy_replicas(); }},
        {2, [&] { reorder_senders(); }},
        {3,
         [&] {
           set_workers(random_.draw_element({0.0, 0.5, 0.5, 1.0}));
         }},
        {2, [&] { remove_node(draw_element(cluster_.receivers)); }},
        {2, [&] { cause_backups(); }},
        {3, [&] { return_nodes(0.6); }},
        {2, [&] { wipe_receiver(draw_element(cluster_.receivers)); }},
        {1, [&] { restart_nodes(0.5); }},
        {has_jobs_ ? 8 : 0, [&] { end_job(draw_element(cluster_.receivers)); }},
    };
    for (std::uint32_t count = random_.draw_integer(1, 6); count > 0; --count) {
      run_random_step(steps);
      environment_.run_for(random_.draw_log_duration(20ms, 1500ms));
      if (concurrent_runs_) concurrent_runs_->check_runs();
    }
  }

  // Runs.

  void generate_frame() {
    if (concurrent_runs_) concurrent_runs_->publish_frames(next_serial_);
    if (is_publishing_) {
      cluster_.publish_frame(next_key_, next_serial_++);
      ++next_key_.frame_id;
    }
    environment_.schedule_after(frame_period_, [this] { generate_frame(); });
  }

  bool stop_run(Duration timeout) {
    if (concurrent_runs_) return concurrent_runs_->stop_all_runs(timeout);
    is_publishing_ = false;
    if (!cluster_.get_status().run.is_active()) return true;
    record_step("stop_run");
    const StopRunRequest request{.drop_incomplete_frames = true, .accepts_provisional_end = true};
    return execute_command({"stop", request}, timeout) &&
           environment_.run_until([&] { return !cluster_.get_status().run.is_active(); }, timeout);
  }

  // The default run id is that of a lost run, unless the log has learned of that one.
  void start_run(Duration timeout) {
    if (concurrent_runs_) return concurrent_runs_->start_random_run(timeout);
    if (!stop_run(timeout)) return;
    const FrameId first_frame_id = random_.draw_bool(0.7) ? 0 : next_key_.frame_id;
    StartRunRequest request{.allow_unready_receivers = true,
                            .is_start_open = random_.draw_bool(0.3)};
    if (!request.is_start_open) request.first_frame_id = first_frame_id;
    for (const ForkingSender& sender : cluster_.senders) {
      if (is_absent(sender)) request.senders.excluded_name_patterns.push_back(sender.get_name());
    }
    if (request.senders.excluded_name_patterns.size() == cluster_.senders.size()) return;
    const std::optional<RunInfo> run = execute_command({"start", request}, timeout);
    if (!run) return;
    next_key_ = {run->run_id, first_frame_id};
    is_publishing_ = true;
    record_run("start_run", *run);
  }

  void continue_run() {
    if (!is_publishing_ || !cluster_.get_status().run.is_active()) return;
    ContinueRunRequest request{.previous_run_id = next_key_.run_id,
                               .allow_unready_receivers = true};
    (random_.draw_bool(0.5) ? request.excluded_patterns : request.included_patterns) = {
        draw_element(cluster_.senders).get_name()};
    request.keeps_run_id = random_.draw_bool(0.5);
    const RunId previous_run_id = cluster_.get_status().run.run_id;
    const std::optional<RunInfo> run = execute_command({"restart", request}, kCommandTimeout / 4);
    if (run && run->run_id != previous_run_id) record_run("continue_run", *run);
    if (run && request.keeps_run_id)
      record_step("change_senders", fmt::format("sender_set_index={}", run->sender_set_index));
  }

  void record_run(const std::string& step, const RunInfo& run) {
    record_step(step, fmt::format("run_id={} at {}", run.run_id, next_key_));
    if (!used_run_ids_.insert(run.run_id).second) ++cluster_.event_counts["reused_run_id"];
  }

  // Senders and receivers.

  void cause_backups() {
    ForkingReceiver& owner = draw_element(cluster_.receivers);
    owner.has_worker = false;
    environment_.run_for(10 * frame_period_);
    remove_node(owner);
    environment_.run_for(random_.draw_duration(3s, 4s));
  }

  // The operator gives up the vanished jobs that may have a last copy. No other may remain.
  void check_former_jobs_leave() {
    const auto list_former_jobs = [&] {
      // A follower may lack the report with a job's claims.
      const ForkingReplica& leader =
          cluster_.replicas[cluster_.get_status().leader_index.value_or(0)];
      std::vector<ReceiverSummary> jobs =
          leader.find_replica()->get_status(leader.get_local_time()).receivers;
      std::erase_if(jobs, [&](const ReceiverSummary& job) {
        const auto is_running = [&](const ForkingReceiver& host) {
          return host.get_profile().name == job.profile.name;
        };
        return job.has_left ||
               (!job.is_draining && std::ranges::any_of(cluster_.receivers, is_running));
      });
      return jobs;
    };
    environment_.run_for(2 * kJobRetirementDelay);
    for (const ReceiverSummary& job : list_former_jobs()) {
      if (job.is_up || job.saved_count + job.backup_count == 0) continue;
      record_step("retire", job.profile.name);
      execute_command({"retire", RetireRequest{{{job.profile.name}}}}, kCommandTimeout);
    }
    const Duration end_time = environment_.get_time() + kLivenessTimeout;
    for (auto jobs = list_former_jobs(); !jobs.empty(); jobs = list_former_jobs()) {
      require_property(environment_.get_time() < end_time, "liveness: {} does not leave",
                       jobs.front().profile.name);
      environment_.run_for(500ms);
    }
  }

  // As in docs/operations/senders.md, but saved frames may be pending.
  void reorder_senders() {
    if (!stop_run(kCommandTimeout)) return;
    SenderOrder& order = cluster_.sender_order;
    const std::size_t index = random_.draw_bits() % order.size();
    std::swap(order[index], order[(index + 1) % order.size()]);
    record_step("reorder", fmt::to_string(fmt::join(cluster_.list_sender_names(), " ")));
    restart_cluster();
  }

  // Replicas.

  void copy_replicas() {
    record_step("copy_replicas", fmt::to_string(replica_copies_.size()));
    std::vector<ReplicaDisk>& disks = replica_copies_.emplace_back();
    for (const ForkingReplica& host : cluster_.replicas) disks.push_back({host.log, host.ledger});
  }

  // Each node misses the recovery, has lost its data, or takes part.
  void disturb_nodes() {
    const double absence_probability = random_.draw_element({0.0, 0.3, 0.6, 1.0});
    for (Host& host : cluster_.receivers) {
      if (random_.draw_bool(absence_probability)) remove_node(host);
    }
    const double sender_probability = random_.draw_element({0.0, 0.4, 1.0, 1.0});
    const double wipe_probability = random_.draw_element({0.0, 0.6, 1.0});
    for (ForkingSender& host : cluster_.senders) {
      if (!random_.draw_bool(sender_probability)) continue;
      random_.draw_bool(wipe_probability) ? wipe_sender(host) : remove_node(host);
    }
    if (random_.draw_bool(0.3)) restart_nodes(0.7);
  }

  void lose_decisions() {
    ForkingReplica& survivor = draw_element(cluster_.replicas);
    const bool is_rollback = random_.draw_bool(0.7);
    if (random_.draw_bool(0.6)) set_workers(0.3);
    const Callback end_isolation = is_rollback ? [] {} : isolate_host(survivor);
    environment_.run_for(random_.draw_log_duration(20ms, 1500ms));
    for (const Host& host : cluster_.replicas) host.kill_process();
    end_isolation();
    disturb_nodes();
    environment_.run_for(random_.draw_log_duration(10ms, 2500ms));
    if (is_rollback && roll_back_replicas()) return record_step("automatic_recovery");
    record_step("force_recovery", survivor.get_name());
    for (ForkingReplica& host : cluster_.replicas) {
      host.kill_process();
      if (&host != &survivor) host.wipe_disk();
    }
    survivor.force_recovery();
    for (Host& host : cluster_.replicas) host.start_process();
    wait_for_replicas();
  }

  // Only absent receivers remember the latest frames, whose ids the readouts then publish again
  // with other bytes, in the same run.
  void repeat_frame_ids() {
    record_step("repeat_frame_ids", fmt::format("from {}", next_key_));
    const ReplicaDisk disk{cluster_.replicas[0].log, cluster_.replicas[0].ledger};
    const FrameKey first_key = next_key_;
    set_workers(0.3);
    environment_.run_for(20 * frame_period_);
    if (random_.draw_bool(0.5)) cause_backups();
    for (ForkingReceiver& host : cluster_.receivers) {
      if (!host.slots.empty() || !host.backups.empty()) remove_node(host);
    }
    for (ForkingSender& host : cluster_.senders) wipe_sender(host);
    const bool was_publishing = std::exchange(is_publishing_, false);
    recover_from_disk(disk);
    next_key_ = first_key;
    is_publishing_ = was_publishing;
    set_workers(random_.draw_element({0.0, 0.5, 1.0}));
    environment_.run_for(20 * frame_period_);
    if (random_.draw_bool(0.5)) return;
    // The new frames then need owners among the receivers that have the former ones.
    std::vector<Host*> owners;
    for (Host& host : cluster_.receivers) {
      if (!is_absent(host)) owners.push_back(&host);
    }
    for (const Host& host : cluster_.replicas) host.kill_process();
    return_nodes(1);
    for (Host* host : owners) kill_node(*host);
    recover_from_disk(disk);
  }

  void recover_from_disk(const ReplicaDisk& disk) {
    for (ForkingReplica& host : cluster_.replicas) {
      host.kill_process();
      host.wipe_disk();
    }
    ForkingReplica& survivor = cluster_.replicas[0];
    survivor.log = disk.log;
    survivor.ledger = disk.ledger;
    survivor.force_recovery();
    for (Host& host : cluster_.replicas) host.start_process();
    wait_for_replicas();
    environment_.run_for(4s);
  }

  // Returns true if they recover without a command.
  bool roll_back_replicas() {
    const std::size_t copy_index = random_.draw_bits() % (replica_copies_.size() + 1);
    const bool is_bootstrap = copy_index == replica_copies_.size();
    is_bootstrap ? record_step("bootstrap") : record_step("rollback", fmt::to_string(copy_index));
    for (ForkingReplica& host : cluster_.replicas) {
      const ReplicaDisk disk = is_bootstrap ? ReplicaDisk{make_bootstrap_state()}
                                            : replica_copies_[copy_index][host.index];
      host.log = disk.log;
      host.ledger = disk.ledger;
      host.start_process();
    }
    return environment_.run_until([&] { return cluster_.are_all_replicas_voters(); }, 1200ms);
  }

  // The end.

  void check_building_resumes() {
    return_nodes(1);
    set_workers(1);
    environment_.run_for(5s);
    if (concurrent_runs_) return check_concurrent_building_resumes();
    start_run(kLivenessTimeout);
    require_property(is_publishing_, "liveness: no run starts");
    const auto& frames = cluster_.checker.frames;
    wait_until("building resumes", [&, first_serial = next_serial_] {
      return std::any_of(frames.lower_bound(first_serial), frames.end(),
                         [](const auto& entry) { return entry.second.delivery_count > 0; });
    });
    require_property(stop_run(kLivenessTimeout), "liveness: the last run does not stop");
  }

  void check_concurrent_building_resumes() {
    concurrent_runs_->check_runs();
    require_property(
        stop_run(kLivenessTimeout) &&
            concurrent_runs_->start_run({"sender-0"}, {"receiver-0", "receiver-1"},
                                        kLivenessTimeout) &&
            concurrent_runs_->start_run({"sender-1", "sender-2"}, {"receiver-2", "receiver-3"},
                                        kLivenessTimeout),
        "liveness: two runs do not start");
    const auto& frames = cluster_.checker.frames;
    for (const std::size_t sender_count : {1, 2}) {
      wait_until("building resumes in both runs", [&, first_serial = next_serial_] {
        return std::any_of(frames.lower_bound(first_serial), frames.end(), [&](const auto& entry) {
          return entry.second.delivery_count > 0 && entry.second.senders.size() == sender_count;
        });
      });
    }
    require_property(stop_run(kLivenessTimeout), "liveness: the last runs do not stop");
  }

  // Each saved frame is then delivered, unless the log cannot list it or faults have destroyed its
  // copies.
  void check_copies_are_settled() {
    const Duration end_time = environment_.get_time() + kLivenessTimeout;
    while (const std::optional<std::string> violation = find_unsettled_backup(cluster_)) {
      require_property(environment_.get_time() < end_time, "{}", *violation);
      environment_.run_for(500ms);
    }
    check_buffers_are_empty();
  }

  const bool has_jobs_;
  const bool repeats_frame_ids_;
  const Duration frame_period_ = random_.draw_log_duration(10ms, 100ms);
  std::optional<ConcurrentRunControl> concurrent_runs_;  // It replaces the next two.
  bool is_publishing_ = false;
  FrameKey next_key_;
  FrameSerial next_serial_ = 0;
  std::set<RunId> used_run_ids_;
  std::vector<std::vector<ReplicaDisk>> replica_copies_;
};

}  // namespace

SimulationResult run_recovery_simulation(std::uint64_t seed, TraceLevel trace_level,
                                         Profile profile) {
  return RecoverySimulation(seed, trace_level, profile).run_seed();
}

}  // namespace tfb::simulation
