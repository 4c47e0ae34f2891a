#include "operator/record_json.h"

#include "operator/enum_names.h"

namespace tfb {
namespace {

// Adds the fields of one event to `json`.
struct FieldWriter {
  Json& json;
  const NodeDirectory& nodes;

  template <typename Event>
  void add_frame_fields(const Event& event) {
    json["run_id"] = event.key.run_id;
    json["frame_id"] = event.key.frame_id;
    if constexpr (requires { event.attempt; }) json["attempt"] = to_integer(event.attempt);
    if constexpr (requires { event.receiver_id; }) {
      json["receiver"] = nodes.get_name(event.receiver_id);
    }
  }

  void add_range_fields(RunId run_id, FrameRange range) {
    json["run_id"] = run_id;
    json["first_frame_id"] = range.first;
    json["last_frame_id"] = range.last;
  }

  void operator()(const LeaderElected& event) {
    json["term"] = event.term;
    json["replica"] = nodes.get_name({NodeRole::kScheduler, event.replica_index});
  }

  void operator()(const SenderRegistered& event) {
    json["sender"] = event.profile.name;
    json["incarnation"] = to_integer(event.incarnation);
    json["labels"] = event.profile.labels;
  }

  void operator()(const ReceiverRegistered& event) {
    json["receiver"] = event.profile.name;
    json["incarnation"] = to_integer(event.incarnation);
    json["labels"] = event.profile.labels;
    json["slot_count"] = event.profile.slot_count;
    json["slot_bytes"] = event.profile.slot_bytes;
    json["capacity_hz"] = event.profile.capacity_hz;
  }

  void operator()(const RunChanged& event) {
    json.update(describe_run(event.run));
    json["senders"] = nodes.get_names(event.run.senders);
  }

  void operator()(const RunContinued& event) {
    json["previous_run_id"] = event.previous_run_id;
    json["run_id"] = event.run.run_id;
    json["first_frame_id"] = event.run.first_frame_id;
    json["excluded_senders"] = nodes.get_names(event.excluded_senders);
    json["included_senders"] = nodes.get_names(event.included_senders);
    json["is_automatic"] = event.is_automatic;
  }

  void operator()(const FramesInherited& event) {
    add_range_fields(event.run_id, event.range);
    json["outcome"] = get_name(event.outcome);
    json["previous_run_id"] = event.previous_run_id;
  }

  void operator()(const RunEndChanged& event) {
    json["run_id"] = event.run_id;
    json["is_provisional"] = event.is_provisional;
    if (event.end_frame_id) json["end_frame_id"] = *event.end_frame_id;
  }

  void operator()(const SendersListed& event) {
    for (const ListedSender& sender : event.senders) json["senders"].push_back(sender.name);
  }

  void operator()(const FrameAssigned& event) {
    add_frame_fields(event);
    json["incarnation"] = to_integer(event.incarnation);
    json["number"] = event.number;
    json["credit_limit"] = event.credit_limit;
    json["frame_bytes"] = event.frame_bytes;
    json["payload_bytes"] =
        event.payload_bytes == kUnknownBytes ? Json() : Json(event.payload_bytes);
    json["is_saved"] = event.is_saved;
    json["age_us"] = event.age.count();
  }

  void operator()(const AttemptRevoked& event) {
    add_frame_fields(event);
    json["cause"] = get_name(event.cause);
    json["missing_senders"] = nodes.get_names(event.missing_senders);
  }

  void operator()(const FrameSaved& event) {
    add_frame_fields(event);
    json["payload_bytes"] = event.payload_bytes;
    json["is_copy"] = event.is_copy;
    json["age_us"] = event.age.count();
  }

  void operator()(const FrameReturned& event) {
    add_frame_fields(event);
    json["cause"] = get_name(event.cause);
  }

  void operator()(const FrameRecordsLost& event) {
    add_range_fields(event.run_id, event.range);
    json["outcome"] = get_name(event.outcome);
  }

  void operator()(const FramesDropped& event) {
    add_range_fields(event.run_id, event.range);
    json["reason"] = get_name(event.reason);
    json["senders"] = nodes.get_names(event.senders);
    json["receiver"] = event.receiver_id ? Json(nodes.get_name(*event.receiver_id)) : Json();
  }

  void operator()(const PiecesDiscarded& event) {
    json["run_id"] = event.run_id;
    json["sender"] = nodes.get_name(get_node_id(event.sender_id));
    json["cause"] = get_name(event.cause);
    json["piece_count"] = event.piece_count;
    json["latest_run_id"] = event.latest_key.run_id;
    json["latest_frame_id"] = event.latest_key.frame_id;
  }

  void operator()(const FrameReleased& event) {
    add_frame_fields(event);
    json["result"] = get_name(event.result);
    json["payload_bytes"] = event.payload_bytes;
  }

  void operator()(const BackupAssigned& event) {
    add_frame_fields(event);
    json["incarnation"] = to_integer(event.incarnation);
    json["frame_bytes"] = event.frame_bytes;
    json["source"] = event.source_id ? Json(nodes.get_name(*event.source_id)) : Json();
  }

  void operator()(const BackupSaved& event) { add_frame_fields(event); }

  void operator()(const BackupDiscarded& event) {
    add_frame_fields(event);
    json["cause"] = get_name(event.cause);
  }

  void operator()(const PiecesReleased& event) { add_frame_fields(event); }

  void operator()(const ReceiverChanged& event) {
    json["receiver"] = nodes.get_name(event.receiver_id);
    json["is_draining"] = event.is_draining;
    json["is_retired"] = event.is_retired;
    json["capacity_hz"] = event.capacity_hz;
  }

  void operator()(const OperatorCommandLogged& event) { json["description"] = event.description; }

  void operator()(const ConditionObserved& event) {
    json["role"] = get_role_name(event.role);
    json["node"] = nodes.get_name({event.role, event.node_index});
    json["condition"] = get_name(event.condition);
    json["senders"] = nodes.get_names(event.senders);
  }
};

}  // namespace

Json describe_run(const RunInfo& run) {
  return {{"run_id", run.run_id},
          {"state", get_name(run.state)},
          {"first_frame_id", run.first_frame_id},
          {"end_frame_id", to_nullable_json(run.end_frame_id)},
          {"sender_count", run.senders.size()}};
}

Json describe_record(const IndexedRecord& entry, const NodeDirectory& nodes) {
  Json json;
  json["index"] = entry.index;
  json["unix_time_us"] = entry.record.unix_time.count();
  json["type"] = get_type_name(entry.record.event);
  std::visit(FieldWriter{json, nodes}, entry.record.event);
  return json;
}

Json describe_gap(RecordRange gap) {
  return {{"index", gap.first}, {"type", "records_missing"}, {"count", gap.end - gap.first}};
}

}  // namespace tfb
