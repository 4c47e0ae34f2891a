// Frozen: the snapshot of the format versions 1 to 3, which had one partition.
#include "base/codec.h"
#include "scheduler/state/cluster_state.h"

namespace tfb {

namespace {

struct Version3State {
  static constexpr std::size_t kVersion1FieldCount = 14;
  static constexpr std::size_t kVersion2FieldCount = 22;

  std::uint32_t format_version = 0;
  LogPosition position = 0;
  std::uint64_t record_count = 0;
  VirtualTime virtual_time = 0;
  RunInfo run;
  RunCounters counters;
  FrameKey newest_frame;
  std::vector<SenderRecord> senders;
  std::vector<ReceiverRecord> receivers;
  std::map<std::string, ReceiverId> receiver_ids;
  FrameTable frames;
  std::map<RunId, std::vector<SenderId>> run_senders;
  OutcomeHistory history;
  ReplicaAddresses replica_addresses;
  RunCatalog run_catalog;
  bool is_run_start_open = false;
  std::size_t listed_sender_count = 0;
  std::map<RunId, std::vector<SenderId>> run_piece_ids;
  std::map<FrameKey, FrameMove> moves;
  std::map<FrameKey, FrameFailures> failures;
  std::map<FrameKey, AttemptId> deferrals;
  DecisionLoss decision_loss;
  bool is_run_end_reached = false;
  ReleaseCounts total_release_counts{};
  std::vector<ProvisionalRun> provisional_runs;
  PathTest path_test;
  std::vector<RunId> listed_run_ids;  // Unused.
};

}  // namespace

std::optional<ClusterState> decode_version3_state(ByteView snapshot, std::uint32_t format_version) {
  auto stored = decode<Version3State>(snapshot, format_version);
  if (!stored) return std::nullopt;
  ClusterState state;
  state.partitions[0] = {
      .run = std::move(stored->run),
      .counters = stored->counters,
      .virtual_time = stored->virtual_time,
      .newest_frame = stored->newest_frame,
      .is_run_start_open = stored->is_run_start_open,
      .is_run_end_reached = stored->is_run_end_reached,
      .provisional_runs = std::move(stored->provisional_runs),
      .uncertain_end = std::exchange(stored->decision_loss.version3_uncertain_end, {})};
  state.format_version = stored->format_version;
  state.position = stored->position;
  state.record_count = stored->record_count;
  state.listed_sender_count = stored->listed_sender_count;
  state.total_release_counts = stored->total_release_counts;
  state.senders = std::move(stored->senders);
  state.receivers = std::move(stored->receivers);
  state.receiver_ids = std::move(stored->receiver_ids);
  state.frames = std::move(stored->frames);
  state.run_senders = std::move(stored->run_senders);
  state.history = std::move(stored->history);
  state.replica_addresses = std::move(stored->replica_addresses);
  state.run_catalog = std::move(stored->run_catalog);
  state.run_piece_ids = std::move(stored->run_piece_ids);
  state.moves = std::move(stored->moves);
  state.failures = std::move(stored->failures);
  state.deferrals = std::move(stored->deferrals);
  state.decision_loss = std::move(stored->decision_loss);
  state.path_test = std::move(stored->path_test);
  return state;
}

}  // namespace tfb
