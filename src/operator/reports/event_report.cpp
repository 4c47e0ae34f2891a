#include "operator/reports/event_report.h"

#include <fmt/format.h>

#include <set>

#include "operator/format/enum_names.h"
#include "operator/format/json_text.h"
#include "operator/format/record_json.h"
#include "operator/format/text.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxEventRecordCount = 100'000;
constexpr Duration kMergeGap = 1s;

struct Event {
  std::string message;
  std::set<NodeId> nodes;
  std::set<NodeId> peers;
  bool is_path = false;  // The fault may be at either end.
  std::string type;
  std::chrono::microseconds first_time{};
  std::chrono::microseconds last_time{};
};

// Turns records into events, in ledger order.
class EventReader {
 public:
  EventReader(const NodeDirectory& nodes, const LedgerContext& context)
      : nodes_(nodes), leader_index_(context.leader_index) {}

  Event operator()(const LeaderElected& event) {
    const NodeId leader{NodeRole::kScheduler, event.replica_index};
    const auto previous = std::exchange(leader_index_, event.replica_index);
    if (!previous || previous == event.replica_index) {
      return {fmt::format("elected leader in term {}", event.term), {leader}};
    }
    return {fmt::format("lost leadership to {} in term {}", nodes_.get_name(leader), event.term),
            {{NodeRole::kScheduler, *previous}}};
  }

  Event operator()(const SenderRegistered& event) {
    return {"sender started", {get_node_id(event.sender_id)}};
  }

  Event operator()(const ReceiverRegistered& event) {
    return {"receiver started", {get_node_id(event.receiver_id)}};
  }

  Event operator()(const RunChanged& event) {
    return {fmt::format("run {} is {}", event.run.run_id, get_name(event.run.state))};
  }

  Event operator()(const RunContinued& event) {
    return {fmt::format("run {} continues run {} from frame {}{}{}{}", event.run.run_id,
                        event.previous_run_id, event.run.first_frame_id,
                        describe_senders("without", event.excluded_senders),
                        describe_senders("with", event.included_senders),
                        event.is_automatic ? ", because of auto_exclude_after_s" : "")};
  }

  Event operator()(const SendersChanged& event) {
    if (event.first_frame_id > kMaxFrameId) {
      return {fmt::format("run {} keeps its senders, and changes its automatic exclusions",
                          event.run.run_id)};
    }
    return {fmt::format("run {} has sender set {} from frame {}{}{}{}", event.run.run_id,
                        event.run.sender_set_index, event.run.sender_set_boundary,
                        describe_senders("without", event.excluded_senders),
                        describe_senders("with", event.included_senders),
                        event.is_automatic ? ", automatically" : "")};
  }

  Event operator()(const RunEndChanged& event) {
    if (event.end_frame_id) {
      return {fmt::format("run {} had frames up to {}", event.run_id, *event.end_frame_id - 1)};
    }
    return {fmt::format("the end of run {} is {}", event.run_id,
                        event.is_provisional ? "provisional" : "final")};
  }

  Event operator()(const RestorationBegun& event) {
    if (event.max_omitted_run_id == 0) return {"a recovery restores the decisions that nodes know"};
    return {fmt::format("a recovery has lost the records of runs with ids up to {}",
                        event.max_omitted_run_id)};
  }

  Event operator()(const OutageObserved& event) {
    return {fmt::format("no scheduler led for {:.1f} s", to_seconds(event.duration))};
  }

  Event operator()(const ReceiverChanged& event) {
    std::string message = fmt::format("in service at {:.4g} frames/s", event.capacity_hz);
    if (event.is_draining) message = "draining";
    if (event.is_retired) message = event.has_left ? "job left" : "retired";
    if (const auto run_id = event.assigned_run_id)
      message = *run_id != 0 ? fmt::format("in run {}", *run_id) : "leaves its run";
    return {message, {get_node_id(event.receiver_id)}};
  }

  Event operator()(const OperatorCommandLogged& event) { return {event.description}; }

  Event operator()(const ConditionObserved& event) {
    const bool is_path = event.condition == NodeCondition::kBrokenPath ||
                         event.condition == NodeCondition::kLeaderPath;
    Event result{fmt::format("{} {}", is_path ? "network" : get_role_name(event.role),
                             get_name(event.condition)),
                 {{event.role, event.node_index}}};
    result.is_path = is_path;
    for (const SenderId id : event.senders) result.peers.insert(get_node_id(id));
    const bool involves_leader =
        event.condition == NodeCondition::kLeaderPath ||
        (event.role == NodeRole::kScheduler && event.condition != NodeCondition::kRecovered);
    if (involves_leader && leader_index_)
      result.peers.insert({NodeRole::kScheduler, *leader_index_});
    return result;
  }

  Event operator()(const FrameReturned& event) {
    return {fmt::format("frame {} of run {} is given back ({})", event.key.frame_id,
                        event.key.run_id, get_name(event.cause)),
            {get_node_id(event.receiver_id)}};
  }

  Event operator()(const FrameRecordsLost& event) {
    if (event.is_unordered) {
      return {
          fmt::format("frames {} to {} of run {} were not saved, and may have followed its stop",
                      event.range.first, event.range.last, event.run_id)};
    }
    return {fmt::format("the records of frames {} to {} of run {} are lost; outcome: {}",
                        event.range.first, event.range.last, event.run_id,
                        get_name(event.outcome))};
  }

  Event operator()(const FrameReleased& event) {
    return {fmt::format("frame {} of run {} is {}", event.key.frame_id, event.key.run_id,
                        get_name(event.result)),
            {get_node_id(event.receiver_id)}};
  }

  Event operator()(const CopyQuarantined& event) {
    return {fmt::format("a copy with the ids of frame {} of run {} is kept in the {} directory",
                        event.key.frame_id, event.key.run_id,
                        event.is_backup ? "backup" : "quarantine"),
            {get_node_id(event.receiver_id)}};
  }

  Event operator()(const BackupSaved& event) {
    return {"saved a backup", {get_node_id(event.receiver_id)}};
  }

  Event operator()(const BackupDiscarded& event) {
    return {"discarded a backup: " + get_name(event.cause), {get_node_id(event.receiver_id)}};
  }

 private:
  std::string describe_senders(const char* change, const std::vector<SenderId>& ids) const {
    if (ids.empty()) return "";
    return fmt::format(", {} {}", change, format_node_names(nodes_.get_sorted_names(ids)));
  }

  const NodeDirectory& nodes_;
  std::optional<ReplicaIndex> leader_index_;
};

// The records for which EventReader has a method, except the releases of reconstructed frames.
template <typename... Types>
RecordTypeMask get_readable_types(const std::variant<Types...>& /*event*/) {
  const RecordTypeMask types =
      ((std::invocable<EventReader&, const Types&> ? get_type_mask<Types>() : 0) | ...);
  return (types & ~get_routine_type_mask()) | kUnreconstructedRelease;
}

Event read_event(const IndexedRecord& entry, EventReader& reader) {
  Event event = std::visit(
      [&](const auto& content) {
        if constexpr (requires { reader(content); }) return reader(content);
        return Event{};
      },
      entry.record.event);
  event.type = get_type_name(entry.record.event);
  event.first_time = event.last_time = entry.record.unix_time;
  return event;
}

std::vector<Event> merge_events(const std::vector<IndexedRecord>& records, EventReader& reader) {
  std::vector<Event> events;
  std::map<std::string, std::size_t> latest_by_message;
  for (const IndexedRecord& entry : records) {
    Event event = read_event(entry, reader);
    const auto latest = latest_by_message.find(event.message);
    Event* similar = latest != latest_by_message.end() ? &events[latest->second] : nullptr;
    // A second event of the same node stays visible.
    if (similar != nullptr && !event.nodes.empty() &&
        !similar->nodes.contains(*event.nodes.begin()) &&
        std::chrono::abs(event.last_time - similar->last_time) < kMergeGap) {
      similar->nodes.merge(event.nodes);
      similar->peers.merge(event.peers);
      similar->last_time = event.last_time;
    } else {
      latest_by_message[event.message] = events.size();
      events.push_back(std::move(event));
    }
  }
  return events;
}

Json describe_event(Event event, const NodeDirectory& nodes) {
  // What several paths have in common comes first.
  if (event.is_path && !event.peers.empty() && event.peers.size() < event.nodes.size())
    event.nodes.swap(event.peers);
  return {{"time", format_unix_time(event.first_time)},
          {"unix_time_us", event.first_time.count()},
          {"type", event.type},
          {"nodes", nodes.get_sorted_names(event.nodes)},
          {"message", event.message},
          {"peers", nodes.get_sorted_names(event.peers)}};
}

}  // namespace

RecordTypeMask get_event_types() { return get_readable_types(LedgerEvent{}); }

Json describe_each_event(LedgerSession& ledger, const NodeDirectory& nodes,
                         const std::vector<IndexedRecord>& records) {
  EventReader reader(nodes, ledger.find_context_before(records));
  Json events = Json::array();
  for (const IndexedRecord& entry : records) {
    events.push_back(describe_event(read_event(entry, reader), nodes));
    events.back()["record"] = describe_record(entry, nodes);
  }
  return events;
}

Json describe_events(LedgerSession& ledger, const NodeDirectory& nodes, RecordFilter filter,
                     std::size_t limit) {
  filter.types = get_event_types();
  const std::vector<IndexedRecord> records = ledger.find_last_records(filter, kMaxEventRecordCount);
  EventReader reader(nodes, ledger.find_context_before(records));
  std::vector<Event> events = merge_events(records, reader);
  Json entries = Json::array();
  for (auto event = events.rbegin(); event != events.rend() && entries.size() < limit; ++event) {
    entries.push_back(describe_event(std::move(*event), nodes));
  }
  return {{"is_truncated", events.size() > limit || records.size() == kMaxEventRecordCount},
          {"events", entries}};
}

std::string format_events(const Json& report) {
  std::string text;
  for (const Json& event : report["events"]) {
    text += fill_template(
        event["nodes"].empty() ? "{time}  {message}" : "{time}  {nodes}: {message}", event);
    text += fill_template(event["peers"].empty() ? "\n" : " (with {peers})\n", event);
  }
  if (report["is_truncated"] == true) text += "Older events exist: use --limit or --until.\n";
  return text;
}

}  // namespace tfb
