#include <set>
#include <span>

#include "consensus/membership.h"
#include "operator/diagnosis/symptom.h"
#include "protocol/tuning.h"

namespace tfb {
namespace {

using std::chrono::microseconds;

// A fault is noticed with some delay.
constexpr microseconds kDetectionTime = 1s;
// Within it, a receiver's silence has become a condition.
constexpr Duration kSilenceTimeout = kMissedPeriodCount * kReceiverHeartbeatPeriod + kDetectionTime;

bool is_outage(FaultCause cause) {
  return cause == FaultCause::kReplicaUnreachable || cause == FaultCause::kSenderDown ||
         cause == FaultCause::kSenderSilent || cause == FaultCause::kReceiverDown ||
         cause == FaultCause::kReceiverSilent;
}

bool is_explained_by_outage(FaultCause cause) {
  return cause == FaultCause::kLeaderChanged || cause == FaultCause::kMissingPieces ||
         cause == FaultCause::kBrokenPath || cause == FaultCause::kSlowTransfer ||
         cause == FaultCause::kConnectionsReset || cause == FaultCause::kLeaderPath;
}

std::vector<NodeId> get_node_ids(const std::vector<SenderId>& senders) {
  std::vector<NodeId> ids;
  for (const SenderId id : senders) ids.push_back(get_node_id(id));
  return ids;
}

// One method per record type.
class SymptomReader {
 public:
  SymptomReader(const LedgerContext& context, microseconds now) : context_(context), now_(now) {}

  void read_record(const LedgerRecord& record) {
    time_ = record.unix_time;
    std::visit(*this, record.event);
  }

  // Forgets the symptoms so far, except the conditions that last.
  void begin_period(microseconds start_time) {
    const std::vector<Symptom> earlier_symptoms = std::exchange(symptoms, {});
    term_start_index_ = 0;
    period_start_time_ = start_time;
    for (auto& [node, index] : open_conditions_) {
      symptoms.push_back(earlier_symptoms[std::exchange(index, symptoms.size())]);
      symptoms.back().start_time = std::max(symptoms.back().start_time, start_time);
    }
  }

  void operator()(const LeaderElected& event) {
    term_start_index_ = symptoms.size();
    // Each leader observes the replicas anew.
    for (std::uint32_t index = 0; index < kMaxReplicaCount; ++index) {
      end_condition({NodeRole::kScheduler, index});
    }
    if (const auto previous = std::exchange(context_.leader_index, event.replica_index)) {
      add_symptom(FaultCause::kLeaderChanged, {{NodeRole::kScheduler, *previous}});
    }
  }

  void operator()(const RunChanged& event) {
    if (!event.is_restored) context_.record_run(event.run);
  }

  // A sender that has left the cluster file is no longer at fault.
  void operator()(const SendersListed& event) {
    auto removed = open_conditions_;
    for (const ListedSender& sender : event.senders) removed.erase(get_node_id(sender.sender_id));
    for (const auto& [node, index] : removed) {
      if (node.role == NodeRole::kSender) end_condition(node);
    }
  }

  // A quick restart leaves no other trace.
  void operator()(const SenderRegistered& event) {
    const NodeId sender = get_node_id(event.sender_id);
    const bool is_repeat = lost_registrations_.erase(sender) > 0;
    const auto entry = open_conditions_.find(sender);
    const bool is_down =
        entry != open_conditions_.end() && symptoms[entry->second].cause == FaultCause::kSenderDown;
    end_condition(sender);
    if (!is_down && !is_repeat && !context_.active_run_ids.empty()) {
      add_symptom(FaultCause::kSenderDown, {sender});
    }
  }

  void operator()(const ReceiverChanged& event) {
    if (!event.is_retired) return;
    end_condition(get_node_id(event.receiver_id));
    retired_receivers_.insert(get_node_id(event.receiver_id));
  }

  // A restart is the only record of a receiver that exits while the leader awaits reconnections.
  void operator()(const ReceiverRegistered& event) {
    const NodeId receiver = get_node_id(event.receiver_id);
    const bool is_new = registered_receivers_.insert(receiver).second;
    const bool was_retired = retired_receivers_.erase(receiver) > 0;
    const auto entry = open_conditions_.find(receiver);
    const bool is_absent =
        entry != open_conditions_.end() && is_outage(symptoms[entry->second].cause);
    if (lost_registrations_.erase(receiver) > 0) {
      if (!is_absent) attribute_silence_to_recovery(receiver);
      return;
    }
    if (!is_new && !was_retired && !is_absent && !context_.active_run_ids.empty()) {
      add_symptom(FaultCause::kReceiverDown, {receiver});
    }
    registration_times.emplace(time_, receiver);
  }

  void operator()(const ConditionObserved& event) {
    const NodeId node{event.role, event.node_index};
    if (event.condition == NodeCondition::kRegistrationLost) {
      lost_registrations_.insert(node);
      if (event.age && time_ - *event.age >= period_start_time_) {
        Symptom& restart =
            add_symptom(*get_fault_cause(event.role, NodeCondition::kDisconnected), {node});
        restart.start_time = restart.end_time = time_ - *event.age;
        registration_times.emplace(restart.start_time, node);
      }
      return;
    }
    if (event.condition == NodeCondition::kPaused) {
      const microseconds end_time = time_ - event.age.value_or(0ms);
      pauses.emplace(
          node,
          Symptom{FaultCause::kReceiverSilent, {node}, {}, end_time - event.duration, end_time});
      return;
    }
    if (retired_receivers_.contains(node)) return;
    // The connections of a silent node time out later, which is no new fault.
    if (event.condition == NodeCondition::kDisconnected && is_silent(node)) return;
    if (is_silent(node)) silence_times_[node] = time_;
    end_condition(node);
    const auto cause = get_fault_cause(event.role, event.condition);
    if (!cause) return;
    if (cause == FaultCause::kDecisionsLost) {
      add_symptom(*cause, {});  // No record ends it.
      return;
    }
    open_conditions_[node] = symptoms.size();
    Symptom& symptom = add_symptom(*cause, {node});
    symptom.end_time = std::max(now_, time_);
    symptom.is_active = true;
    if (cause == FaultCause::kBrokenPath) {
      symptom.peers = std::exchange(symptom.nodes, get_node_ids(event.senders));
    } else if (cause == FaultCause::kLeaderPath && context_.leader_index) {
      symptom.peers =
          std::exchange(symptom.nodes, {{NodeRole::kScheduler, *context_.leader_index}});
    } else if (cause == FaultCause::kReplicaUnreachable && context_.leader_index) {
      symptom.peers = {{NodeRole::kScheduler, *context_.leader_index}};
    }
  }

  void operator()(const AttemptRevoked& event) {
    const NodeId receiver = get_node_id(event.receiver_id);
    switch (event.cause) {
      case RevocationCause::kReceiverSilent:
        add_symptom(FaultCause::kReceiverSilent, {receiver}).cost.retry_count = 1;
        silence_times_[receiver] = time_;
        break;
      case RevocationCause::kReceiverDisconnected:
        add_symptom(was_silent(receiver) ? FaultCause::kReceiverSilent : FaultCause::kReceiverDown,
                    {receiver})
            .cost.retry_count = 1;
        break;
      case RevocationCause::kMissingSenders:
        add_path_symptom(event.missing_senders, receiver).cost.retry_count = 1;
        break;
      case RevocationCause::kSlowTransfer:
        add_symptom(FaultCause::kSlowTransfer, {receiver}).cost.retry_count = 1;
        break;
      case RevocationCause::kFrameDropped:
      case RevocationCause::kAssignedEarly:
      case RevocationCause::kMoveCancelled:
      case RevocationCause::kSourceChanged:
      case RevocationCause::kRecordsLost:
      case RevocationCause::kCount:
        break;
      case RevocationCause::kReceiverRestarted:
      case RevocationCause::kReceiverRetired:
        if (lost_registrations_.contains(receiver)) {
          add_symptom(FaultCause::kDecisionsLost, {}).cost.retry_count = 1;
        } else {
          add_symptom(FaultCause::kReceiverDown, {receiver}).cost.retry_count = 1;
        }
    }
  }

  void operator()(const FramesDropped& event) {
    Symptom& symptom = add_drop_symptom(event);
    symptom.cost.drop_count = count_frames(event.range);
    symptom.attribution = event.attribution;
  }

  void operator()(const FrameRecordsLost& event) {
    if (!event.is_unordered) add_symptom(FaultCause::kDecisionsLost, {});
  }

  void operator()(const PiecesDiscarded& event) {
    add_symptom(event.cause == DiscardCause::kCorrupt ? FaultCause::kPiecesCorrupt
                                                      : FaultCause::kPiecesDiscarded,
                {get_node_id(event.sender_id)});
  }

  void operator()(const FrameReleased& event) {
    if (event.result == ReleaseResult::kReconstructed || event.result == ReleaseResult::kUnknown) {
      return;
    }
    const bool is_lost = event.result == ReleaseResult::kLost;
    add_symptom(is_lost ? FaultCause::kFrameLost : FaultCause::kWorkerLost,
                {get_node_id(event.receiver_id)})
        .cost.unreconstructed_count = 1;
  }

  void operator()(const auto&) {}

  std::vector<Symptom> symptoms;
  std::multimap<NodeId, Symptom> pauses;                   // As the receivers have measured them.
  std::multimap<microseconds, NodeId> registration_times;  // Of the receivers' incarnations.

 private:
  Symptom& add_symptom(FaultCause cause, std::vector<NodeId> nodes,
                       std::vector<NodeId> peers = {}) {
    return symptoms.emplace_back(Symptom{cause, std::move(nodes), std::move(peers), time_, time_});
  }

  Symptom& add_path_symptom(const std::vector<SenderId>& senders, std::optional<NodeId> receiver) {
    const auto receivers = receiver ? std::vector{*receiver} : std::vector<NodeId>{};
    if (senders.empty()) return add_symptom(FaultCause::kSlowTransfer, receivers);
    return add_symptom(FaultCause::kBrokenPath, get_node_ids(senders), receivers);
  }

  // A record of an earlier format has only its reason.
  Symptom& add_transfer_symptom(const FramesDropped& event) {
    const auto receiver =
        event.receiver_id ? std::optional(get_node_id(*event.receiver_id)) : std::nullopt;
    // Either end may be healthy, so neither is responsible.
    if (event.reason == Outcome::kNoBandwidth && event.attribution == Attribution::kPath)
      return add_symptom(FaultCause::kNoBandwidth, {}, get_node_ids(event.senders));
    if (event.attribution == Attribution::kLink || event.attribution == Attribution::kCpu ||
        (event.reason == Outcome::kNoBandwidth && event.attribution != Attribution::kUnreachable)) {
      std::vector<NodeId> nodes = get_node_ids(event.senders);
      if (receiver) nodes.push_back(*receiver);
      return add_symptom(FaultCause::kNoBandwidth, nodes);
    }
    if (event.attribution == Attribution::kUndetermined)
      return add_symptom(FaultCause::kTransferTimeout, {});
    return add_path_symptom(event.senders, receiver);
  }

  Symptom& add_drop_symptom(const FramesDropped& event) {
    std::vector<NodeId> nodes = get_node_ids(event.senders);
    switch (event.reason) {
      case Outcome::kNoCredit:
        return add_symptom(FaultCause::kNoFreeSlot, {});
      case Outcome::kMissingPiece:
        if (event.attribution == Attribution::kCpu) return add_transfer_symptom(event);
        return add_symptom(nodes.empty() ? FaultCause::kRunStopped : FaultCause::kMissingPieces,
                           nodes);
      case Outcome::kSenderOverflow:
        return add_symptom(FaultCause::kSenderOverflow, nodes);
      case Outcome::kFrameTooLarge:
        return add_symptom(FaultCause::kFrameTooLarge, nodes);
      case Outcome::kTransferTimeout:
      case Outcome::kNoBandwidth:
        return add_transfer_symptom(event);
      case Outcome::kOutsideRun:
        return add_symptom(FaultCause::kRunStartedLate, {});
      default:
        if (event.attribution == Attribution::kSchedulerLoad)
          return add_symptom(FaultCause::kSchedulerOverloaded, {});
        if (!nodes.empty()) return add_symptom(FaultCause::kSenderSilent, nodes);
        // No leader recorded which replicas were absent.
        return add_symptom(FaultCause::kNoMajority, {});
    }
  }

  // Until a receiver repeats a lost registration, the leader ignores its reports.
  void attribute_silence_to_recovery(NodeId receiver) {
    for (Symptom& symptom : std::span(symptoms).subspan(term_start_index_)) {
      if (symptom.cause == FaultCause::kReceiverSilent && symptom.nodes.front() == receiver &&
          symptom.cost.retry_count > 0) {
        symptom.cause = FaultCause::kDecisionsLost;
        symptom.nodes.clear();
      }
    }
  }

  bool is_silent(NodeId node) const {
    const auto entry = open_conditions_.find(node);
    return entry != open_conditions_.end() &&
           symptoms[entry->second].cause == get_fault_cause(node.role, NodeCondition::kSilent);
  }

  // A connection can time out just as the silence ends, and before that has become a condition.
  bool was_silent(NodeId node) const {
    const auto entry = silence_times_.find(node);
    return is_silent(node) ||
           (entry != silence_times_.end() && time_ - entry->second < kSilenceTimeout);
  }

  void end_condition(NodeId node) {
    const auto entry = open_conditions_.extract(node);
    if (!entry) return;
    symptoms[entry.mapped()].end_time = time_;
    symptoms[entry.mapped()].is_active = false;
  }

  LedgerContext context_;
  microseconds now_;
  microseconds time_{};
  microseconds period_start_time_{};
  std::map<NodeId, std::size_t> open_conditions_;  // Indexes into `symptoms`.
  std::map<NodeId, microseconds> silence_times_;   // The latest evidence that a node was silent.
  std::size_t term_start_index_ = 0;     // Of the current term's first entry in `symptoms`.
  std::set<NodeId> lost_registrations_;  // The nodes whose next registration is a repeat.
  std::set<NodeId> registered_receivers_;
  std::set<NodeId> retired_receivers_;
};

using Outages = std::multimap<NodeId, Symptom>;

void attribute_to_outage(Symptom& symptom, const Outages& outages) {
  for (const std::vector<NodeId>& involved : {symptom.nodes, symptom.peers}) {
    for (const NodeId node : involved) {
      for (auto [entry, end] = outages.equal_range(node); entry != end; ++entry) {
        const Symptom& outage = entry->second;
        if (symptom.start_time < outage.start_time - kDetectionTime ||
            symptom.end_time > outage.end_time + kAftermathTime) {
          continue;
        }
        symptom.cause = outage.cause;
        symptom.nodes = {node};
        symptom.peers.clear();
        return;
      }
    }
  }
}

// An outage that drops no frame shows only as a gap in the records before its election.
std::vector<microseconds> find_late_elections(LedgerSession& ledger,
                                              const std::vector<IndexedRecord>& records) {
  std::vector<microseconds> times;
  const IndexedRecord* election = nullptr;
  for (const IndexedRecord& entry : records) {
    if (std::holds_alternative<LeaderElected>(entry.record.event)) election = &entry;
    // Only a term with retries needs the query.
    if (election == nullptr || !std::holds_alternative<AttemptRevoked>(entry.record.event))
      continue;
    for (const IndexedRecord& last : ledger.find_last_records({}, 1, {}, election->index)) {
      if (election->record.unix_time - last.record.unix_time > kReconnectTime) {
        times.push_back(election->record.unix_time);
      }
    }
    election = nullptr;
  }
  return times;
}

// For each receiver, when it first saved an attempt that was assigned between the two times.
std::map<NodeId, microseconds> find_first_saves(LedgerSession& ledger, microseconds min_time,
                                                microseconds max_time) {
  std::set<AttemptId> attempts;
  std::map<NodeId, microseconds> save_times;
  const RecordFilter filter{.types = get_type_mask<FrameAssigned, FrameSaved>(),
                            .min_unix_time = min_time,
                            .max_unix_time = max_time};
  for (const IndexedRecord& entry : ledger.find_last_records(filter, kMaxRecordCount)) {
    if (const auto* assignment = std::get_if<FrameAssigned>(&entry.record.event)) {
      attempts.insert(assignment->attempt);
    } else if (const auto& save = std::get<FrameSaved>(entry.record.event);
               attempts.contains(save.attempt)) {
      save_times.try_emplace(get_node_id(save.receiver_id), entry.record.unix_time);
    }
  }
  return save_times;
}

// Schedulers that were cut off have a majority again before the receivers have reconnected, so the
// first attempts are retried. Such a receiver is not at fault, unless it has restarted or paused,
// has already saved a new frame, or the leader, which waits for the reconnections, has recorded its
// absence.
void attribute_reconnections(LedgerSession& ledger, const Outages& outages,
                             std::vector<Symptom>& symptoms,
                             const std::multimap<microseconds, NodeId>& registration_times,
                             const std::vector<microseconds>& late_election_times) {
  std::vector<std::pair<FaultCause, microseconds>> outage_ends;
  microseconds aftermath_end_time = microseconds::min();
  for (const Symptom& symptom : symptoms) {
    if (symptom.cause != FaultCause::kNoMajority) continue;
    // An outage's first drop is recorded at its end.
    if (symptom.start_time > aftermath_end_time) {
      outage_ends.emplace_back(FaultCause::kNoMajority, symptom.start_time);
    }
    aftermath_end_time = symptom.start_time + kAftermathTime;
  }
  for (const microseconds time : late_election_times) {
    outage_ends.emplace_back(FaultCause::kLeaderChanged, time);
  }
  for (const auto& [cause, majority_time] : outage_ends) {
    const microseconds min_time = majority_time - kDetectionTime;
    const auto max_time = majority_time + kSilenceTimeout;
    std::set<NodeId> faulty_receivers;
    for (auto entry = registration_times.lower_bound(min_time);
         entry != registration_times.end() && entry->first <= max_time; ++entry) {
      faulty_receivers.insert(entry->second);
    }
    // Only a recorded condition has a duration there. `symptoms` also has the outages' effects.
    for (const auto& [node, outage] : outages) {
      if ((outage.is_active || outage.end_time > outage.start_time) &&
          outage.end_time >= min_time && outage.start_time <= max_time) {
        faulty_receivers.insert(node);
      }
    }
    std::vector<Symptom*> candidates;
    for (Symptom& symptom : symptoms) {
      const bool is_receiver_outage = symptom.cause == FaultCause::kReceiverDown ||
                                      symptom.cause == FaultCause::kReceiverSilent;
      if (is_receiver_outage && symptom.start_time >= min_time &&
          symptom.start_time <= majority_time + kDetectionTime) {
        candidates.push_back(&symptom);
      }
    }
    if (candidates.empty()) continue;
    // The first drop can follow the election.
    const auto save_times =
        find_first_saves(ledger, cause == FaultCause::kNoMajority ? min_time : majority_time,
                         majority_time + kDetectionTime);
    for (const Symptom* symptom : candidates) {
      const auto save = save_times.find(symptom->nodes.front());
      if (symptom->cost.retry_count > 0 && save != save_times.end() &&
          save->second < symptom->start_time) {
        faulty_receivers.insert(save->first);
      }
    }
    for (Symptom* symptom : candidates) {
      if (faulty_receivers.contains(symptom->nodes.front())) continue;
      *symptom = {.cause = cause,
                  .start_time = majority_time,
                  .end_time = majority_time,
                  .cost = symptom->cost};
    }
  }
}

// A full queue can break a connection. That is no second fault while the drops name the link of
// one of the path's ends, which still carries pieces.
void attribute_lost_connections_to_overload(std::vector<Symptom>& symptoms) {
  std::map<NodeId, std::vector<microseconds>> drop_times;
  for (const Symptom& symptom : symptoms) {
    if (symptom.attribution != Attribution::kLink) continue;
    for (const NodeId node : symptom.nodes) drop_times[node].push_back(symptom.start_time);
  }
  for (auto& [node, times] : drop_times) std::ranges::sort(times);
  for (Symptom& symptom : symptoms) {
    if (symptom.cause != FaultCause::kBrokenPath || symptom.cost.drop_count > 0) continue;
    const auto is_overloaded = [&](NodeId node) {
      const std::vector<microseconds>& times = drop_times[node];
      return std::ranges::all_of(std::array{symptom.start_time, symptom.end_time}, [&](auto time) {
        const auto drop_time = std::ranges::lower_bound(times, time - kAftermathTime);
        return drop_time != times.end() && *drop_time <= time + kAftermathTime;
      });
    };
    if (!std::ranges::all_of(symptom.nodes, is_overloaded)) {
      if (std::ranges::none_of(symptom.peers, is_overloaded)) continue;
      symptom.nodes = symptom.peers;
    }
    symptom.cause = FaultCause::kNoBandwidth;
    symptom.peers.clear();
  }
}

// A link that is overloaded loses packets, so attempts are retried for missing pieces. That shows a
// broken path only if the receiver has lost the connection, or a frame has timed out for that
// sender.
void attribute_retries_to_overload(std::vector<Symptom>& symptoms) {
  const auto is_retry = [](const Symptom& symptom) { return symptom.cost.retry_count > 0; };
  std::map<microseconds, std::vector<NodeId>> bottlenecks;  // By the time of a drop.
  Outages broken_paths;                                     // By sender.
  for (const Symptom& symptom : symptoms) {
    if (symptom.cause == FaultCause::kNoBandwidth) bottlenecks[symptom.start_time] = symptom.nodes;
    if (symptom.cause != FaultCause::kBrokenPath || is_retry(symptom)) continue;
    for (const NodeId node : symptom.nodes) {
      // Consecutive drops extend one entry.
      const auto [first, end] = broken_paths.equal_range(node);
      if (first != end && symptom.start_time <= std::prev(end)->second.end_time + kAftermathTime) {
        microseconds& end_time = std::prev(end)->second.end_time;
        end_time = std::max(end_time, symptom.end_time);
      } else {
        broken_paths.emplace(
            node, Symptom{.start_time = symptom.start_time, .end_time = symptom.end_time});
      }
    }
  }
  for (Symptom& symptom : symptoms) {
    if (symptom.cause != FaultCause::kBrokenPath || !is_retry(symptom)) continue;
    const auto has_broken_path = [&](NodeId node) {
      const auto [first, end] = broken_paths.equal_range(node);
      return std::any_of(first, end, [&](const auto& entry) {
        return symptom.start_time >= entry.second.start_time - kAftermathTime &&
               symptom.start_time <= entry.second.end_time + kAftermathTime;
      });
    };
    const auto drop = bottlenecks.lower_bound(symptom.start_time - kAftermathTime);
    if (drop == bottlenecks.end() || drop->first > symptom.start_time + kAftermathTime ||
        std::ranges::any_of(symptom.nodes, has_broken_path)) {
      continue;
    }
    symptom.cause = FaultCause::kNoBandwidth;
    symptom.nodes = drop->second;
    symptom.peers.clear();
  }
}

}  // namespace

std::optional<FaultCause> get_fault_cause(NodeRole role, NodeCondition condition) {
  const bool is_sender = role == NodeRole::kSender;
  if (condition == NodeCondition::kRecovered) return std::nullopt;
  if (role == NodeRole::kScheduler && condition != NodeCondition::kDecisionsLost)
    return FaultCause::kReplicaUnreachable;
  switch (condition) {
    case NodeCondition::kSilent:
      return is_sender ? FaultCause::kSenderSilent : FaultCause::kReceiverSilent;
    case NodeCondition::kDisconnected:
      return is_sender ? FaultCause::kSenderDown : FaultCause::kReceiverDown;
    case NodeCondition::kFull:
      return FaultCause::kNoFreeSlot;
    case NodeCondition::kBrokenPath:
      return FaultCause::kBrokenPath;
    case NodeCondition::kLeaderPath:
      return FaultCause::kLeaderPath;
    case NodeCondition::kSlowUplink:
      return FaultCause::kSlowUplink;
    case NodeCondition::kReadoutLate:
      return FaultCause::kMissingPieces;
    case NodeCondition::kWorkerLost:
      return FaultCause::kWorkerLost;
    case NodeCondition::kWorkerHung:
      return FaultCause::kWorkerHung;
    case NodeCondition::kWorkersFailing:
      return FaultCause::kWorkersFailing;
    case NodeCondition::kWorkerAbsent:
      return FaultCause::kWorkerAbsent;
    case NodeCondition::kConnectionsReset:
      return FaultCause::kConnectionsReset;
    case NodeCondition::kDecisionsLost:
    case NodeCondition::kRegistrationLost:
      return FaultCause::kDecisionsLost;
    case NodeCondition::kPaused:
    case NodeCondition::kRecovered:
    case NodeCondition::kCount:
      break;
  }
  return std::nullopt;
}

RecordTypeMask get_condition_record_types() {
  return get_type_mask<ConditionObserved, LeaderElected, RunChanged, SendersListed,
                       SenderRegistered, ReceiverRegistered, ReceiverChanged>();
}

std::vector<Symptom> find_recorded_symptoms(LedgerSession& ledger,
                                            const std::vector<IndexedRecord>& earlier_records,
                                            const std::vector<IndexedRecord>& records,
                                            const LedgerContext& context, microseconds start_time,
                                            microseconds now) {
  SymptomReader reader(context, now);
  for (const IndexedRecord& entry : earlier_records) reader.read_record(entry.record);
  reader.begin_period(start_time);
  for (const IndexedRecord& entry : records) reader.read_record(entry.record);
  Outages outages;
  for (const Symptom& symptom : reader.symptoms) {
    if (is_outage(symptom.cause)) outages.emplace(symptom.nodes.front(), symptom);
  }
  for (Symptom& symptom : reader.symptoms) {
    if (is_explained_by_outage(symptom.cause) || symptom.attribution == Attribution::kCpu)
      attribute_to_outage(symptom, outages);
  }
  outages.merge(reader.pauses);
  attribute_reconnections(ledger, outages, reader.symptoms, reader.registration_times,
                          find_late_elections(ledger, records));
  attribute_lost_connections_to_overload(reader.symptoms);
  attribute_retries_to_overload(reader.symptoms);
  return std::move(reader.symptoms);
}

}  // namespace tfb
