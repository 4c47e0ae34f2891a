#include "recovery/forking_cluster.h"

#include "recovery/record_trace.h"

namespace tfb::simulation {

ForkingShape make_recovery_shape(std::uint64_t seed, std::size_t sender_journal_bytes,
                                 Profile profile) {
  ForkingShape shape{.sender_journal_bytes = sender_journal_bytes};
  for (auto& receiver : shape.receivers) receiver.is_job = profile == Profile::kRecoveryJobs;
  if (profile == Profile::kRecoveryExtents)
    shape.buffer_bytes = (3 * std::uint64_t{shape.sender_count} + seed % 8) * kForkingPieceBytes;
  return shape;
}

ForkingHost::ForkingHost(ForkingCluster& owner, std::string name)
    : Host(owner.environment, std::move(name), 50us), cluster(owner) {}

ForkingCluster::ForkingCluster(std::uint64_t seed, ForkingShape cluster_shape,
                               TraceLevel trace_level)
    : shape(std::move(cluster_shape)), environment(seed, trace_level) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) replicas.emplace_back(*this, index);
  for (std::uint32_t index = 0; index < shape.sender_count; ++index) {
    const ForkingSender& sender = senders.emplace_back(*this, index, shape.sender_journal_bytes);
    if (index < shape.listed_sender_count) sender_order.push_back(&sender);
  }
  for (const auto& receiver : shape.receivers)
    receivers.emplace_back(*this, receivers.size(), receiver);
  for (Host& host : replicas) host.start_process();
  for (Host& host : senders) {
    if (is_listed(host)) host.start_process();
  }
  for (Host& host : receivers) host.start_process();
}

bool ForkingCluster::is_listed(const Host& sender) const {
  return std::ranges::count(sender_order, &sender) > 0;
}

SenderId ForkingCluster::get_sender_id(const ForkingSender& sender) const {
  return static_cast<SenderId>(std::ranges::find(sender_order, &sender) - sender_order.begin());
}

std::vector<std::string> ForkingCluster::list_sender_names() const {
  std::vector<std::string> names(sender_order.size());
  std::ranges::transform(sender_order, names.begin(), &Host::get_name);
  return names;
}

void ForkingCluster::publish_frame(FrameKey key, FrameSerial serial,
                                   const std::set<std::string>* readouts) {
  checker.frames[serial] = {key};
  for (ForkingSender& sender : senders) {
    if (readouts == nullptr || readouts->contains(sender.get_name()))
      sender.publish_piece(key, serial);
  }
}

void ForkingCluster::observe_records(const ForkingReplica& replica, std::uint64_t first_index,
                                     std::span<const LedgerRecord> records) {
  for (const LedgerRecord& record : records) {
    if (const auto* change = std::get_if<RunChanged>(&record.event))
      checker.record_run(change->run);
    if (const auto* change = std::get_if<SendersChanged>(&record.event))
      checker.record_run(change->run);
    if (const auto* save = std::get_if<FrameSaved>(&record.event)) checker.record_save(*save);
    if (environment.is_tracing(TraceLevel::kFrames) && replica.find_replica() != nullptr &&
        replica.find_replica()->is_leader()) {
      environment.write_trace(TraceLevel::kFrames, "record {}: {}", first_index++,
                              describe_event(record.event));
    }
  }
}

ClusterStatus ForkingCluster::get_status() const {
  const ForkingReplica& host = replicas.front();
  return host.find_replica()->get_status(host.get_local_time());
}

bool ForkingCluster::are_all_replicas_voters() const {
  return std::ranges::all_of(replicas, [](const ForkingReplica& host) {
    const ClusterStatus status = host.find_replica()->get_status(host.get_local_time());
    return status.is_caught_up && status.leader_index && status.replicas[host.index].is_voter;
  });
}

CommandResult ForkingCluster::execute_command(const OperatorCommand& command, Duration timeout) {
  CommandResult failure{.status = CommandStatus::kRefused};
  const Duration end_time = environment.get_time() + timeout;
  for (std::size_t attempt = 0; environment.get_time() < end_time; ++attempt) {
    const auto result = std::make_shared<std::optional<CommandResult>>();
    replicas[attempt % replicas.size()].submit_command(command, result);
    environment.run_until([&] { return result->has_value(); }, 200ms);
    if (*result && (*result)->status == CommandStatus::kDone) return **result;
    if (*result && !(*result)->message.empty()) failure.message = (*result)->message;
    environment.run_for(10ms);
  }
  return failure;
}

}  // namespace tfb::simulation
