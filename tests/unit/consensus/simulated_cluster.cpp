#include "simulated_cluster.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/codec.h"

namespace tfb {
namespace {

// Both a command and a snapshot: the command's number, or the count of applied commands.
struct PaddedNumber {
  std::uint64_t number = 0;
  Bytes padding;
};

std::uint64_t decode_number(ByteView bytes) {
  const auto value = decode<PaddedNumber>(bytes);
  EXPECT_TRUE(value.has_value());
  return value ? value->number : 0;
}

}  // namespace

void SimulatedReplica::start_process() {
  const SimulationOptions& options = cluster_.options;
  applied_count = 0;
  consensus = std::make_unique<Consensus>(
      ConsensusOptions{.replica_index = index_,
                       .replica_count = options.replica_count,
                       .random_seed = cluster_.random(),
                       .snapshot_interval_entries = options.snapshot_interval_entries,
                       .restart_record = restart_record},
      disk, *this, *this, cluster_.now);
}

void SimulatedReplica::stop_process(bool is_silent) {
  consensus.reset();
  ++process_number_;
  unsynced_writes.clear();
  inputs_.clear();
  is_syncing_ = false;
  resume_time_ = {};
  if (!is_silent) cluster_.send_disconnection(index_);
}

void SimulatedReplica::pause_process(Duration duration) { resume_time_ = cluster_.now + duration; }

bool SimulatedReplica::is_paused() const { return cluster_.now < resume_time_; }

void SimulatedReplica::deliver_input(std::function<void()> input) {
  if (is_running()) inputs_.push_back(std::move(input));
}

void SimulatedReplica::run_due_inputs() {
  if (get_next_deadline() > cluster_.now) return;
  // After a stall, an event loop may run its timers before it reads its sockets.
  if (cluster_.now == resume_time_ && cluster_.draw_boolean(0.5)) {
    consensus->advance_time(cluster_.now);
  }
  for (const auto& input : std::exchange(inputs_, {})) input();
  consensus->advance_time(cluster_.now);
  ASSERT_GT(consensus->get_next_deadline(), cluster_.now);
  if (!std::exchange(was_leader_, consensus->is_leader()) && was_leader_) stall_for_copy();
  start_sync();
}

void SimulatedReplica::stall_for_copy() {
  if (cluster_.options.copy_time > 0s && consensus->is_leader()) {
    pause_process(cluster_.options.copy_time);
  }
}

TimePoint SimulatedReplica::get_next_deadline() const {
  if (!is_running()) return kNever;
  return std::max(resume_time_, inputs_.empty() ? consensus->get_next_deadline() : cluster_.now);
}

void SimulatedReplica::send_consensus_message(ReplicaIndex peer, ByteView message) {
  cluster_.send_message(index_, peer, Bytes(message.begin(), message.end()));
}

void SimulatedReplica::write_storage(std::uint64_t sequence, StorageWrite write) {
  if (const auto* compaction = std::get_if<CompactionWrite>(&write)) {
    EXPECT_GE(get_durable_record_count(), decode_number(compaction->snapshot.data));
  }
  unsynced_writes.emplace_back(sequence, std::move(write));
}

void SimulatedReplica::start_sync() {
  if (is_syncing_ || is_disk_stalled || unsynced_writes.empty()) return;
  is_syncing_ = true;
  const bool is_slow = cluster_.draw_boolean(cluster_.options.slow_sync_probability);
  const Duration delay =
      is_slow ? 25ms + cluster_.draw_delay(50ms) : cluster_.draw_delay(cluster_.options.sync_delay);
  cluster_.schedule_event(
      delay, [this, process = process_number_, count = std::ssize(unsynced_writes)] {
        if (process != process_number_) return;
        const auto end = unsynced_writes.begin() + count;
        const std::uint64_t sequence = (end - 1)->first;
        for (auto write = unsynced_writes.begin(); write != end; ++write) {
          apply_storage_write(disk, std::move(write->second));
        }
        unsynced_writes.erase(unsynced_writes.begin(), end);
        is_syncing_ = false;
        deliver_input([this, sequence] { consensus->complete_writes(sequence, cluster_.now); });
      });
}

void SimulatedReplica::apply_entry(ByteView entry) {
  if (!cluster_.is_checking_application) return;
  const std::uint64_t command = decode_number(entry);
  std::vector<std::uint64_t>& committed = cluster_.committed_commands;
  if (applied_count == committed.size()) {
    if (!committed.empty()) {
      EXPECT_GE(cluster_.command_terms[command], cluster_.command_terms[committed.back()]);
    }
    committed.push_back(command);
  }
  ASSERT_EQ(committed[applied_count++], command) << "a committed entry was replaced";
}

Duration SimulatedReplica::get_busy_time(bool is_copy_imminent) const {
  return is_copy_imminent ? cluster_.options.copy_time : 0s;
}

Bytes SimulatedReplica::create_snapshot() {
  stall_for_copy();
  return encode(PaddedNumber{applied_count, Bytes(cluster_.options.snapshot_padding_bytes)});
}

void SimulatedReplica::restore_snapshot(ByteView snapshot) {
  if (!cluster_.is_checking_application) return;
  const std::uint64_t count = decode_number(snapshot);
  EXPECT_GE(count, applied_count);
  applied_count = count;
  ++restore_count;
}

std::uint64_t SimulatedReplica::get_durable_record_count() const {
  return std::min(applied_count, ledger_limit);
}

bool SimulatedReplica::advance_recovery_check() { return cluster_.is_recovery_check_passing; }

SimulatedCluster::SimulatedCluster(const SimulationOptions& simulation_options)
    : options(simulation_options), random(options.seed) {
  for (ReplicaIndex index = 0; index < options.replica_count; ++index) {
    replicas_.push_back(std::make_unique<SimulatedReplica>(*this, index));
    if (options.is_bootstrapped) replicas_.back()->disk = make_bootstrap_state();
    now += draw_delay(2ms);
    replicas_.back()->start_process();
  }
  submit_commands();
}

void SimulatedCluster::run_for(Duration duration) {
  static_cast<void>(run_until([] { return false; }, duration));
}

bool SimulatedCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const TimePoint end_time = now + timeout;
  while (!predicate()) {
    if (now >= end_time || testing::Test::HasFailure()) return false;
    run_next_event(end_time);
  }
  return true;
}

bool SimulatedCluster::run_until_healthy(Duration timeout) {
  const std::uint64_t committed_count = committed_commands.size();
  const auto is_healthy = [&](const std::unique_ptr<SimulatedReplica>& replica) {
    return replica->applied_count > committed_count && replica->consensus->is_caught_up() &&
           replica->consensus->get_leader_index() &&
           std::ranges::all_of(replica->consensus->get_members(), &ConsensusMember::is_voter);
  };
  return run_until([&] { return std::ranges::all_of(replicas_, is_healthy); }, timeout) &&
         run_until_commit(timeout);
}

bool SimulatedCluster::run_until_commit(Duration timeout) {
  const std::uint64_t command = command_terms.size();
  return run_until(
      [&] { return !committed_commands.empty() && committed_commands.back() >= command; }, timeout);
}

void SimulatedCluster::set_link_cut(ReplicaIndex source, ReplicaIndex destination, bool is_cut) {
  links_[{source, destination}].is_cut = is_cut;
}

void SimulatedCluster::heal_links() {
  for (auto& link : links_) link.second.is_cut = false;
}

void SimulatedCluster::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(now + delay, std::move(event));
}

Duration SimulatedCluster::draw_delay(Duration mean) {
  return mean / 2 + Duration(random() % static_cast<std::uint64_t>(mean.count()));
}

bool SimulatedCluster::draw_boolean(double probability) {
  return std::bernoulli_distribution(probability)(random);
}

void SimulatedCluster::send_message(ReplicaIndex source, ReplicaIndex destination, Bytes message) {
  max_message_bytes = std::max(max_message_bytes, message.size());
  if (message_observer) message_observer(source, message);
  if (draw_boolean(options.loss_probability)) return;
  const std::function<void()> input = [this, source, destination, bytes = std::move(message)] {
    EXPECT_TRUE(get_replica(destination).consensus->receive_message(source, bytes, now));
  };
  if (draw_boolean(options.loss_probability / 4)) {
    // The message was on an earlier connection, and those of a later one overtake it.
    schedule_event(draw_delay(200ms),
                   [this, destination, input] { get_replica(destination).deliver_input(input); });
  } else {
    send_on_link(source, destination, input);
  }
}

void SimulatedCluster::send_disconnection(ReplicaIndex source) {
  for (ReplicaIndex destination = 0; destination < options.replica_count; ++destination) {
    if (destination == source) continue;
    send_on_link(source, destination, [this, source, destination] {
      get_replica(destination).consensus->handle_peer_disconnect(source, now);
    });
  }
}

void SimulatedCluster::send_on_link(ReplicaIndex source, ReplicaIndex destination,
                                    std::function<void()> input) {
  Link& link = links_[{source, destination}];
  if (link.is_cut) return;
  link.last_arrival_time = std::max(link.last_arrival_time + link.message_duration,
                                    now + options.base_link_delay + draw_delay(options.link_delay));
  schedule_event(link.last_arrival_time - now, [this, destination, input = std::move(input)] {
    get_replica(destination).deliver_input(input);
  });
}

void SimulatedCluster::run_next_event(TimePoint end_time) {
  TimePoint next_time = std::min(end_time, events_.begin()->first);
  for (const auto& replica : replicas_)
    next_time = std::min(next_time, replica->get_next_deadline());
  now = std::max(now, next_time);
  if (events_.begin()->first <= now) events_.extract(events_.begin()).mapped()();
  for (const auto& replica : replicas_) replica->run_due_inputs();
  check_leaders();
}

void SimulatedCluster::submit_commands() {
  schedule_event(1ms, [this] { submit_commands(); });
  for (const auto& replica : replicas_) {
    if (!is_submitting || !replica->is_running() || replica->is_paused() ||
        !replica->consensus->is_leader()) {
      continue;
    }
    const PaddedNumber command{command_terms.size(), Bytes(options.entry_padding_bytes)};
    command_terms.push_back(replica->consensus->get_term());
    replica->consensus->submit_entry(encode(command), now);
    replica->deliver_input([] {});
  }
}

void SimulatedCluster::check_leaders() {
  for (ReplicaIndex index = 0; index < options.replica_count; ++index) {
    const SimulatedReplica& replica = get_replica(index);
    if (!replica.is_running() || !replica.consensus->is_leader()) continue;
    const auto leader = leaders_by_term_.emplace(replica.consensus->get_term(), index).first;
    ASSERT_EQ(leader->second, index) << "two leaders in one term";
  }
}

}  // namespace tfb
