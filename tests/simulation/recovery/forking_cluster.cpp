#include "recovery/forking_cluster.h"

#include "recovery/record_trace.h"

namespace tfb::simulation {
namespace {

constexpr std::uint32_t kSenderCount = 3;
constexpr std::uint32_t kReceiverCount = 4;

}  // namespace

ForkingHost::ForkingHost(ForkingCluster& owner, std::string name)
    : Host(owner.environment, std::move(name), 50us), cluster(owner) {}

ForkingCluster::ForkingCluster(std::uint64_t seed, std::size_t sender_journal_bytes,
                               TraceLevel trace_level, Profile profile)
    : has_jobs(profile == Profile::kRecoveryJobs),
      buffer_bytes(profile == Profile::kRecoveryExtents
                       ? (3 * kSenderCount + seed % 8) * kForkingPieceBytes
                       : 0),
      environment(seed, trace_level) {
  for (ReplicaIndex index = 0; index < kReplicaCount; ++index) replicas.emplace_back(*this, index);
  for (std::uint32_t index = 0; index < kSenderCount; ++index) {
    sender_order.push_back(&senders.emplace_back(*this, index, sender_journal_bytes));
  }
  for (std::uint32_t index = 0; index < kReceiverCount; ++index) {
    receivers.emplace_back(*this, fmt::format("receiver-{}", index));
  }
  for (Host& host : replicas) host.start_process();
  for (Host& host : senders) host.start_process();
  for (Host& host : receivers) host.start_process();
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
    if (const auto* save = std::get_if<FrameSaved>(&record.event)) checker.record_save(*save);
    if (environment.is_tracing(TraceLevel::kFrames) && replica.find_replica() != nullptr &&
        replica.find_replica()->is_leader()) {
      environment.write_trace(TraceLevel::kFrames, "record {}: {}", first_index++,
                              describe_event(record.event));
    }
  }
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
