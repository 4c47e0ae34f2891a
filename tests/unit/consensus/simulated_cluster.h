// Consensus replicas on a simulated clock, network and disks. Safety is checked at every step.
#pragma once

#include <functional>
#include <map>
#include <random>

#include "consensus/consensus.h"

namespace tfb {

struct SimulationOptions {
  std::uint32_t replica_count = 3;
  std::uint64_t seed = 1;
  std::uint32_t snapshot_interval_entries = 64;
  std::size_t snapshot_padding_bytes = 0;
  std::size_t entry_padding_bytes = 0;
  Duration link_delay = 500us;  // Each delay is drawn from half to one and a half times its value.
  Duration base_link_delay{};   // Added to each drawn link delay.
  Duration copy_time{};  // A leader stalls this long at the start of its term, and at a snapshot.
  Duration sync_delay = 500us;
  double loss_probability = 0;
  double slow_sync_probability = 0;  // Of a sync that takes 50 to 100 ms.
  bool is_bootstrapped = true;
};

class SimulatedCluster;

// One replica. Its application is the list of applied commands, each of which is one ledger record.
class SimulatedReplica : public ConsensusOutput, public ReplicatedApplication {
 public:
  SimulatedReplica(SimulatedCluster& cluster, ReplicaIndex index)
      : cluster_(cluster), index_(index) {}

  void start_process();
  // Loses the writes that are not durable. Peers see their connection close unless `is_silent`.
  void stop_process(bool is_silent = false);
  void pause_process(Duration duration);
  bool is_running() const { return consensus != nullptr; }
  bool is_paused() const;
  // Runs `input` now, or after a pause, unless this process stops first.
  void deliver_input(std::function<void()> input);
  // Unlike a change of is_disk_stalled, it resumes without a further write.
  void set_disk_stalled(bool is_stalled) {
    is_disk_stalled = is_stalled;
    start_sync();
  }
  void run_due_inputs();
  TimePoint get_next_deadline() const;

  void send_consensus_message(ReplicaIndex peer, ByteView message) override;
  void write_storage(std::uint64_t sequence, StorageWrite write) override;
  void store_restart_record(const RestartRecord& record) override { restart_record = record; }
  void apply_entry(ByteView entry) override;
  Bytes create_snapshot() override;
  void restore_snapshot(ByteView snapshot) override;
  Duration get_busy_time(bool is_copy_imminent) const override;
  std::uint64_t get_applied_record_count() const override { return applied_count; }
  std::uint64_t get_durable_record_count() const override;
  void begin_recovery_check(std::uint64_t /*check_id*/,
                            std::span<const ByteView> /*unapplied_entries*/,
                            std::optional<std::size_t> /*quorum_entry_count*/) override {}
  bool advance_recovery_check() override;

  std::unique_ptr<Consensus> consensus;
  StoredConsensusState disk;
  RestartRecord restart_record;
  std::uint64_t applied_count = 0;
  std::uint64_t restore_count = 0;
  std::uint64_t ledger_limit = UINT64_MAX;  // The ledger stalls at this record count.
  bool is_disk_stalled = false;
  std::vector<std::pair<std::uint64_t, StorageWrite>> unsynced_writes;

 private:
  void start_sync();
  void stall_for_copy();

  SimulatedCluster& cluster_;
  ReplicaIndex index_;
  std::uint64_t process_number_ = 0;
  bool is_syncing_ = false;
  bool was_leader_ = false;
  TimePoint resume_time_;
  std::vector<std::function<void()>> inputs_;
};

class SimulatedCluster {
 public:
  explicit SimulatedCluster(const SimulationOptions& simulation_options);

  SimulatedReplica& get_replica(ReplicaIndex index) { return *replicas_[index]; }
  void run_for(Duration duration);
  // Returns whether `predicate` became true within `timeout`.
  [[nodiscard]] bool run_until(const std::function<bool()>& predicate, Duration timeout = 5s);
  // Until every replica is a caught-up voter and has applied a new command.
  [[nodiscard]] bool run_until_healthy(Duration timeout = 5s);
  // Until a command that is submitted from now on is applied.
  [[nodiscard]] bool run_until_commit(Duration timeout = 5s);

  // The leader of the highest term. 0 before the first election.
  ReplicaIndex get_leader_index() const {
    return leaders_by_term_.empty() ? 0 : leaders_by_term_.rbegin()->second;
  }
  std::size_t get_election_count() const { return leaders_by_term_.size(); }
  void set_link_cut(ReplicaIndex source, ReplicaIndex destination, bool is_cut);
  void heal_links();
  // Each message then occupies the link for at least `duration`, so a queue can grow.
  void set_message_duration(ReplicaIndex source, ReplicaIndex destination, Duration duration) {
    links_[{source, destination}].message_duration = duration;
  }

  void schedule_event(Duration delay, std::function<void()> event);
  Duration draw_delay(Duration mean);
  bool draw_boolean(double probability);
  void send_message(ReplicaIndex source, ReplicaIndex destination, Bytes message);
  // Like a closed TCP connection, it arrives after the messages sent before.
  void send_disconnection(ReplicaIndex source);

  SimulationOptions options;
  std::mt19937_64 random;
  TimePoint now;
  bool is_submitting = true;                      // Every leader submits a command each 1 ms.
  std::vector<std::uint64_t> committed_commands;  // Commands are numbered in submission order.
  std::vector<std::uint64_t> command_terms;       // Indexed by command number.
  bool is_checking_application = true;
  bool is_recovery_check_passing = true;
  std::size_t max_message_bytes = 0;
  std::function<void(ReplicaIndex, ByteView)> message_observer;

 private:
  struct Link {
    bool is_cut = false;
    TimePoint last_arrival_time;
    Duration message_duration{};
  };

  void run_next_event(TimePoint end_time);
  void send_on_link(ReplicaIndex source, ReplicaIndex destination, std::function<void()> input);
  void submit_commands();
  void check_leaders();

  std::vector<std::unique_ptr<SimulatedReplica>> replicas_;
  std::multimap<TimePoint, std::function<void()>> events_;
  std::map<std::pair<ReplicaIndex, ReplicaIndex>, Link> links_;
  std::map<std::uint64_t, ReplicaIndex> leaders_by_term_;
};

}  // namespace tfb
