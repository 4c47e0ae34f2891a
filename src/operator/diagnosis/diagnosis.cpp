#include "operator/diagnosis/diagnosis.h"

#include "operator/diagnosis/finding.h"
#include "operator/format/enum_names.h"
#include "operator/format/json_text.h"
#include "operator/format/text.h"
#include "protocol/tuning.h"

namespace tfb {
namespace {

struct CauseText {
  const char* category;
  const char* name;
  const char* explanation;
};

// In the order of FaultCause.
constexpr CauseText kCauseTexts[] = {
    {"scheduler", "decisions_lost",
     "A recovery lost committed decisions. The run report has the frames that no node knew."},
    {"scheduler", "log_incomplete",
     "Every replica's log lacks committed decisions. Restore a newer disk, or force a recovery."},
    {"scheduler", "senders_absent",
     "The recovery waits for half of the run's senders. Start or reconnect them."},
    {"scheduler", "logs_empty",
     "No replica has a readable log. Bootstrap a new cluster; otherwise restore a disk, or force a "
     "recovery as the runbook says."},
    {"scheduler", "no_majority", "No scheduler majority. Start or reconnect the replicas."},
    {"scheduler", "scheduler_overloaded",
     "The leader's thread cannot carry the frame rate. Lower the rate, or give it a faster core."},
    {"scheduler", "replica_unreachable",
     "The leader does not reach the replica. Check its process, its host and the path."},
    {"network", "replica_path", "Both replicas answer, but the leader does not reach the other."},
    {"scheduler", "disk_full",
     "The replica's disk is full: its ledger falls behind, and it exits when its log must grow."},
    {"scheduler", "disk_blocked",
     "The replica's log writes do not complete, so it counts for no majority. Check its disk."},
    {"sender", "sender_down", "Its connections closed: the process ended or restarted."},
    {"sender", "sender_silent", "The sender is paused, or its host is down or cut off."},
    {"network", "leader_path", "Their reports reach the leader only through other replicas."},
    {"receiver", "receiver_silent", "The receiver is paused, or its host is down or cut off."},
    {"receiver", "receiver_down", "Its connections closed: the process ended, or was cut off."},
    {"network", "connections_reset", "The sender stayed up, but its connections were reset."},
    {"network", "slow_uplink",
     "Most receivers behind this uplink are slower than the others, which get part of their "
     "frames."},
    {"network", "no_bandwidth",
     "A link or a CPU cannot carry the load. The named nodes have stated its queue."},
    {"network", "broken_path",
     "Both ends are up, but pieces do not arrive. Check the path, and that the receiver was "
     "restarted after the sender was added."},
    {"network", "slow_transfer", "Pieces arrive too slowly. Check the receiver's link and load."},
    {"network", "transfer_timeout", "Frames were not built in time, and no node has shown why."},
    {"readout", "pieces_corrupt",
     "Pieces changed before their release. The readout overwrote them, or the sender's buffer was "
     "damaged or restored."},
    {"readout", "pieces_discarded",
     "The readout repeats frame ids, as after a counter wrap, or its ids are outside the run."},
    {"readout", "missing_pieces",
     "The sender is up, but its readout publishes late, not at all, or with other ids than the "
     "rest."},
    {"readout", "frame_too_large", "Frames exceed slot_bytes on every receiver."},
    {"sender", "sender_overflow", "The sender's buffer was full. Check its held pieces."},
    {"reconstruction", "workers_failing",
     "Its workers exit on frames that others reconstruct. Repair it, then run tfb undrain."},
    {"reconstruction", "worker_hung",
     "A worker makes no progress; tfb status names it. Kill it, or retire the receiver."},
    {"reconstruction", "worker_lost", "A reconstruction worker exited while it held a frame."},
    {"reconstruction", "worker_absent", "A frame waits, but no reconstruction worker is running."},
    {"receiver", "frame_lost", "The receiver lost a saved frame, and a sender its second copy."},
    {"reconstruction", "no_free_slot", "Receivers are full, or none is available."},
    {"reconstruction", "falling_behind", "Frames arrive faster than reconstruction releases them."},
    {"scheduler", "replica_recovering", "The replica is catching up, and does not vote yet."},
    {"scheduler", "leader_changed", "The leader stalled, restarted or handed over."},
    {"scheduler", "ledger_incomplete", "The replica's ledger lacks records that no peer supplies."},
    {"operation", "auto_excluded",
     "Every frame lacks the sender's piece. When it works again: tfb run include NAME."},
    {"operation", "not_started", "The node is in the cluster file, but has never registered."},
    {"operation", "run_started_late",
     "The readouts published these frames too long before their run started. Start it first."},
    {"operation", "run_stopped", "The frames were beyond the run's last frame id."},
};
static_assert(std::size(kCauseTexts) == to_integer(FaultCause::kCount));

Json describe_cost(const FaultCost& cost) {
  return {{"drop_count", cost.drop_count},
          {"retry_count", cost.retry_count},
          {"unreconstructed_count", cost.unreconstructed_count}};
}

std::vector<NodeId> list_ids(const std::map<NodeId, FaultCost>& costs) {
  std::vector<NodeId> ids;
  for (const auto& [id, cost] : costs) ids.push_back(id);
  return ids;
}

Json describe_finding(const Finding& finding, const NodeDirectory& nodes) {
  const CauseText& text = kCauseTexts[to_integer(finding.cause)];
  Json json{{"category", text.category},
            {"cause", text.name},
            {"nodes", nodes.get_sorted_names(list_ids(finding.nodes))},
            {"labels", nodes.find_distinctive_labels(list_ids(finding.nodes))},
            {"peers", nodes.get_sorted_names(list_ids(finding.peers))},
            {"explanation", text.explanation},
            {"is_active", finding.is_active},
            {"start_time", format_unix_time(finding.start_time)},
            {"end_time", finding.is_active ? Json() : Json(format_unix_time(finding.end_time))}};
  json.update(describe_cost(finding.cost));
  Json& by_attribution = json["drops_by_attribution"] = Json::object();
  for (const auto& [attribution, count] : finding.drop_counts)
    by_attribution[get_name(attribution)] = count;
  Json& by_node = json["cost_by_node"] = Json::array();
  for (const auto& [id, cost] : finding.nodes) {
    if (cost.drop_count + cost.retry_count + cost.unreconstructed_count == 0) continue;
    by_node.emplace_back(Json{{"name", nodes.get_name(id)}}).update(describe_cost(cost));
  }
  return json;
}

// False if the elected leader has saved a frame, dropped one for another reason than an outage, or
// changed a run before `max_time`.
bool is_election_after_outage(LedgerSession& ledger, const IndexedRecord& election,
                              std::chrono::microseconds max_time, std::uint64_t end_index) {
  if (election.record.unix_time >= max_time) return true;
  const auto is_normal_operation = [](const LedgerRecord& record) {
    const auto* drop = std::get_if<FramesDropped>(&record.event);
    return drop == nullptr || drop->reason != Outcome::kSchedulerUnavailable ||
           drop->attribution == Attribution::kSchedulerLoad;
  };
  const auto last =
      ledger.find_last_records({.types = get_type_mask<FrameSaved, FramesDropped, RunChanged>(),
                                .min_unix_time = election.record.unix_time,
                                .max_unix_time = max_time},
                               1, is_normal_operation, end_index);
  return last.empty() || last.front().index < election.index;
}

// The start of the longest interval without records that ends from `min_time` on, and below
// `end_index`. Returns nullopt if none exceeds kReconnectTime.
std::optional<std::chrono::microseconds> find_longest_gap(LedgerSession& ledger,
                                                          std::chrono::microseconds min_time,
                                                          std::uint64_t end_index) {
  auto records =
      ledger.find_last_records({.min_unix_time = min_time}, kMaxRecordCount, {}, end_index);
  if (records.empty()) return std::nullopt;
  const auto earlier = ledger.find_last_records({}, 1, {}, records.front().index);
  records.insert(records.begin(), earlier.begin(), earlier.end());
  std::optional<std::chrono::microseconds> start_time;
  Duration max_duration = kReconnectTime;
  for (std::size_t index = 1; index < records.size(); ++index) {
    const auto time = records[index - 1].record.unix_time;
    if (records[index].record.unix_time - time <= max_duration) continue;
    max_duration = records[index].record.unix_time - time;
    start_time = time;
  }
  return start_time;
}

// Nothing is recorded without a majority, so its loss follows the last record before the election.
// If the leader has kept its term, only a gap in the records shows it.
void set_outage_onsets(LedgerSession& ledger, const std::vector<IndexedRecord>& records,
                       std::chrono::microseconds min_time, std::vector<Symptom>& symptoms) {
  auto entry = records.begin();
  auto previous_time = std::chrono::microseconds::min();
  for (Symptom& symptom : symptoms) {
    if (symptom.cause != FaultCause::kNoMajority) continue;
    const IndexedRecord* election = nullptr;
    for (; entry != records.end() && entry->record.unix_time <= symptom.start_time; ++entry) {
      if (std::holds_alternative<LeaderElected>(entry->record.event)) election = &*entry;
    }
    if (entry == records.begin()) continue;
    const std::uint64_t end_index = std::prev(entry)->index + 1;
    const auto min_end_time = symptom.start_time - kAftermathTime;
    if (election != nullptr &&
        is_election_after_outage(ledger, *election, min_end_time, end_index)) {
      for (const IndexedRecord& last : ledger.find_last_records({}, 1, {}, election->index)) {
        symptom.onset_time = last.record.unix_time;
      }
    } else if (previous_time < min_end_time) {  // Only an outage's first drop needs the query.
      symptom.onset_time = find_longest_gap(ledger, min_end_time, end_index);
    }
    if (symptom.onset_time) symptom.onset_time = std::max(*symptom.onset_time, min_time);
    previous_time = std::max(previous_time, symptom.start_time);
  }
}

}  // namespace

LedgerEvidence collect_ledger_evidence(LedgerSession& ledger, RecordFilter period) {
  period.types = ~get_routine_type_mask();
  const std::vector<IndexedRecord> records = ledger.find_last_records(period, kMaxRecordCount);
  const bool is_truncated = records.size() == kMaxRecordCount;
  std::vector<IndexedRecord> earlier_records = ledger.find_last_records(
      {.types = get_condition_record_types(), .max_unix_time = period.max_unix_time},
      kMaxRecordCount, {}, records.empty() ? UINT64_MAX : records.front().index);
  const auto& oldest_records = earlier_records.empty() ? records : earlier_records;
  const LedgerContext context = ledger.find_context_before(oldest_records);
  // They distinguish a restart from the registration of a new or retired receiver.
  const auto receiver_records = ledger.find_receiver_records_before(oldest_records);
  earlier_records.insert(earlier_records.begin(), receiver_records.begin(), receiver_records.end());
  std::vector<Symptom> symptoms = find_recorded_symptoms(
      ledger, earlier_records, records, context, period.min_unix_time, period.max_unix_time);
  set_outage_onsets(ledger, records, period.min_unix_time, symptoms);
  add_lasting_symptoms(ledger, period, symptoms);
  return {std::move(symptoms), is_truncated};
}

Json describe_diagnosis(LedgerEvidence evidence, const NodeDirectory& nodes,
                        const RecordFilter& period, std::size_t limit) {
  const std::vector<Finding> findings =
      form_findings(std::move(evidence.symptoms), period.max_unix_time);
  Json entries = Json::array();
  std::map<FaultCause, FaultCost> costs;
  std::size_t active_count = 0;
  for (const Finding& finding : findings) {
    if (entries.size() < limit) entries.push_back(describe_finding(finding, nodes));
    costs[finding.cause] += finding.cost;
    active_count += finding.is_active;
  }
  Json by_cause = Json::array();
  for (const auto& [cause, cost] : costs) {
    const CauseText& text = kCauseTexts[to_integer(cause)];
    by_cause.emplace_back(Json{{"category", text.category}, {"cause", text.name}})
        .update(describe_cost(cost));
  }
  return {{"findings", entries},
          {"cost_by_cause", by_cause},
          {"finding_count", findings.size()},
          {"active_finding_count", active_count},
          {"since", format_unix_time(period.min_unix_time)},
          {"until", format_unix_time(period.max_unix_time)},
          {"is_truncated", evidence.is_truncated}};
}

std::string format_diagnosis(const Json& report) {
  std::string text;
  for (const Json& finding : report["findings"]) {
    text += fill_template(
        finding["nodes"].empty() ? "{category}: {cause}" : "{category}: {cause}: {nodes}", finding);
    if (!finding["labels"].empty()) text += fill_template(" ({labels})", finding);
    if (!finding["peers"].empty()) text += fill_template(", with {peers}", finding);
    text += fill_template(finding["is_active"] == true ? "\n  ACTIVE since {start_time}"
                                                       : "\n  {start_time} to {end_time}",
                          finding);
    text += fill_template("; dropped {drop_count}", finding);
    if (!finding["drops_by_attribution"].empty())
      text += fill_template(" ({drops_by_attribution})", finding);
    text += fill_template(
        ", retried {retry_count}, failed or lost "
        "{unreconstructed_count}\n  {explanation}\n\n",
        finding);
  }
  text += fill_template(
      "Findings from {since} to {until}: {finding_count}, of which active: "
      "{active_finding_count}\n",
      report);
  if (report["is_truncated"] == true)
    text += "Only the newest records of this period were examined.\n";
  if (report["findings"].empty()) return text;
  return text + format_objects(report["cost_by_cause"], {"category", "cause", "drop_count",
                                                         "retry_count", "unreconstructed_count"});
}

}  // namespace tfb
