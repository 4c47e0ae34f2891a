#include "forked_log.h"

#include "recorded_output.h"
#include "scheduler/distribution/decision_stream.h"
#include "sender/decision_journal.h"
#include "sender/snapshot_collector.h"

namespace tfb {
namespace {

template <typename Id>
Id create_unique_id() {
  static std::uint64_t count = 0;
  return Id{++count};
}

void assign_to_free_receiver(ForkedLog& log, FrameKey key) {
  for (const auto& [name, id] : log.state.receiver_ids) {
    const ReceiverRecord& receiver = log.state.get_receiver(id);
    if (log.commit_command(AssignFrame{key, id, receiver.incarnation, receiver.assignment_count + 1,
                                       UINT64_MAX, 128, 100})) {
      return;
    }
  }
}

}  // namespace

ForkedLog::ForkedLog() {
  begin_term();
  commit_command(ListSenders{{"a", "b"}});
  for (std::size_t index = 0; index < kReceiverCount; ++index)
    commit_command(make_registration(index));
}

bool ForkedLog::commit_command(const Command& command) {
  RecordedOutput output;
  DecisionStream stream(state, Timing(), output);
  stream.append_events({});
  stream.clear_backlog();
  stream.add_subscriber(ConnectionId{1}, {.position = state.position,
                                          .knowledge = {.epoch_id = state.lineage.epoch_id}});
  Effects effects;
  if (!apply_command(state, command, effects)) return false;
  events.insert(events.end(), effects.events.begin(), effects.events.end());
  stream.append_events(effects.events);
  if (std::holds_alternative<ListSenders>(command)) stream.clear_backlog();
  SnapshotCollector collector{Timing()};
  std::optional<DecisionBatch> batch;
  for (TimePoint now{1h}; !batch; now += 1s) {
    stream.send_batches(1, now);
    for (SenderMessage& message : std::exchange(output.messages, {})) {
      if (auto* part = std::get_if<SenderSnapshot>(&message); part == nullptr) {
        batch = std::get<DecisionBatch>(message);
      } else if (const auto snapshot = collector.add_part(0, std::move(*part))) {
        DecisionJournal journal({});
        journal.record_snapshot(*snapshot);
        summary = journal.get_summary();
      }
    }
    if (const auto receipt = collector.take_receipt(now))
      stream.record_receipt(ConnectionId{1}, receipt->message);
  }
  if (!batch->decisions.empty())
    summary.apply_decisions(decode<Decisions>(batch->decisions).value());
  summary.position = batch->to_position;
  return true;
}

void ForkedLog::begin_term(std::uint64_t term) {
  commit_command(BeginTerm{.term = term, .epoch_id = create_unique_id<EpochId>()});
}

RunInfo ForkedLog::describe_next_run(RunId run_id, FrameId first_frame_id) const {
  RunInfo run{.run_id = run_id,
              .state = RunState::kRunning,
              .first_frame_id = first_frame_id,
              .run_uid = create_unique_id<RunUid>()};
  for (std::size_t index = 0; index < state.listed_sender_count; ++index)
    run.senders.push_back(static_cast<SenderId>(index));
  return run;
}

void ForkedLog::start_run(RunId run_id) { commit_command(RunChanged{describe_next_run(run_id)}); }

void ForkedLog::stop_run(FrameId end_frame_id) {
  for (const RunState run_state : {RunState::kStopping, RunState::kStopped}) {
    commit_command(RunChanged{{.run_id = state.partitions[0].run.run_id,
                               .state = run_state,
                               .end_frame_id = end_frame_id}});
  }
}

void ForkedLog::assign_frame(FrameId frame_id) {
  assign_to_free_receiver(*this, state.get_frame_key(state.partitions[0], frame_id));
}

FrameDigest ForkedLog::save_frame(FrameId frame_id) {
  assign_frame(frame_id);
  const FrameKey key = state.get_frame_key(state.partitions[0], frame_id);
  const auto digest = create_unique_id<FrameDigest>();
  if (const FrameRecord* frame = state.find_frame(key)) {
    commit_command(SaveFrame{.key = key, .attempt = frame->attempt, .frame_digest = digest});
  }
  return digest;
}

void ForkedLog::release_frame(FrameKey key, ReleaseResult result) {
  assign_to_free_receiver(*this, key);
  const ReceiverId owner_id = state.frames.at(key).receiver_id.value();
  commit_command(ReleaseFrame{key, state.get_receiver(owner_id).incarnation, result});
}

std::vector<Command> ForkedLog::plan_restoration(const std::vector<HistorySummary>& summaries,
                                                 const SentPiecesByName& sent_pieces) const {
  LossEvidence evidence{.beginning = {create_unique_id<EpochId>()},
                        .is_forced = true,
                        .summaries = summaries,
                        .sent_pieces = sent_pieces};
  for (const HistorySummary& lost : summaries) {
    evidence.beginning.min_position = std::max(evidence.beginning.min_position, lost.position);
    evidence.beginning.lost_points.add_point(lost.get_point());
  }
  return merge_summaries(state, evidence);
}

void ForkedLog::restore_decisions(const std::vector<HistorySummary>& summaries,
                                  const SentPiecesByName& sent_pieces) {
  for (const Command& command : plan_restoration(summaries, sent_pieces))
    EXPECT_TRUE(commit_command(command));
}

}  // namespace tfb
