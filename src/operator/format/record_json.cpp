#include "operator/format/record_json.h"

#include <fmt/core.h>

#include "operator/format/enum_names.h"

namespace tfb {
namespace {

// Hexadecimal, because many JSON readers round a 64-bit number.
template <typename Identity>
Json describe_identity(Identity identity) {
  return identity == Identity{} ? Json() : Json(fmt::format("{:016x}", to_integer(identity)));
}

// Adds the fields of one event to `json`.
struct FieldWriter {
  Json& json;
  const NodeDirectory& nodes;

  template <typename Event>
  void add_frame_fields(const Event& event) {
    json["run_id"] = event.key.run_id;
    json["frame_id"] = event.key.frame_id;
    if constexpr (requires { event.attempt; }) {
      set_position_member(json, "attempt", to_integer(event.attempt));
    }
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
    set_position_member(json, "incarnation", to_integer(event.incarnation));
    json["labels"] = event.profile.labels;
  }

  void operator()(const ReceiverRegistered& event) {
    json["receiver"] = event.profile.name;
    set_position_member(json, "incarnation", to_integer(event.incarnation));
    json["labels"] = event.profile.labels;
    json["slot_count"] = event.profile.slot_count;
    json["slot_bytes"] = event.profile.slot_bytes;
    if (event.profile.buffer_bytes != 0) json["buffer_bytes"] = event.profile.buffer_bytes;
    json["capacity_hz"] = event.profile.capacity_hz;
    if (event.profile.is_job) json["is_job"] = true;
  }

  void operator()(const RunChanged& event) {
    if (event.is_restored) json["is_restored"] = true;
    json.update(describe_run(event.run));
    json["senders"] = nodes.get_names(event.run.senders);
    json["run_uid"] = describe_identity(event.run.run_uid);
    if (event.run.state == RunState::kRunning) {
      const NodeSelector& selector = event.run.receivers;
      json["receiver_selection"] = {{"names", selector.name_patterns},
                                    {"excluded_names", selector.excluded_name_patterns},
                                    {"labels", selector.labels}};
    }
    if (!event.run.end_frame_id && !event.run.sender_sets.is_empty())
      json["other_sets"] = describe_other_sets(event.run, 0, 0);
  }

  void operator()(const RunContinued& event) {
    json["previous_run_id"] = event.previous_run_id;
    json["run_id"] = event.run.run_id;
    json["first_frame_id"] = event.run.first_frame_id;
    json["excluded_senders"] = nodes.get_names(event.excluded_senders);
    json["included_senders"] = nodes.get_names(event.included_senders);
    json["is_automatic"] = event.is_automatic;
  }

  void operator()(const SendersChanged& event) {
    const RunInfo& run = event.run;
    json["run_id"] = run.run_id;
    json["sender_set_index"] = run.sender_set_index;
    json["first_frame_id"] = run.sender_set_boundary;
    json["senders"] = nodes.get_names(run.senders);
    json["excluded_senders"] = nodes.get_names(event.excluded_senders);
    json["included_senders"] = nodes.get_names(event.included_senders);
    json["is_automatic"] = event.is_automatic;
    json["auto_exclusion_counts"] = run.auto_exclusion_counts;
    json["other_sets"] = describe_other_sets(run, event.first_frame_id, run.sender_set_boundary);
  }

  // The frames from `first_frame_id` on that the record's `senders` do not describe. Those apply
  // from `boundary` on, so a restored change also lists the ranges below it that equal them.
  Json describe_other_sets(const RunInfo& run, FrameId first_frame_id, FrameId boundary) const {
    Json sets = Json::array();
    for (auto [range, senders] : run.split_by_senders({first_frame_id, kMaxFrameId})) {
      if (*senders == run.senders) {
        if (range.first >= boundary) continue;
        range.last = std::min(range.last, boundary - 1);
      }
      sets.push_back({{"first_frame_id", range.first},
                      {"last_frame_id", range.last},
                      {"senders", nodes.get_names(*senders)}});
    }
    return sets;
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

  void operator()(const RestorationBegun& event) {
    json["max_omitted_run_id"] = event.max_omitted_run_id;
  }

  void operator()(const OutageObserved& event) {
    json["duration_ms"] = to_milliseconds(event.duration);
    json["end_age_ms"] = to_milliseconds(event.end_age);
  }

  void operator()(const SendersListed& event) {
    for (const ListedSender& sender : event.senders) json["senders"].push_back(sender.name);
  }

  void operator()(const FrameAssigned& event) {
    add_frame_fields(event);
    set_position_member(json, "incarnation", to_integer(event.incarnation));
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
    if (event.is_late) json["is_late"] = true;
    json["age_us"] = event.age.count();
    json["frame_digest"] = describe_identity(event.frame_digest);
  }

  void operator()(const FrameReturned& event) {
    add_frame_fields(event);
    json["cause"] = get_name(event.cause);
  }

  void operator()(const FrameRecordsLost& event) {
    add_range_fields(event.run_id, event.range);
    json["outcome"] = get_name(event.outcome);
    if (event.result != ReleaseResult::kUnknown) json["result"] = get_name(event.result);
  }

  void operator()(const FramesDropped& event) {
    add_range_fields(event.run_id, event.range);
    json["reason"] = get_name(event.reason);
    json["senders"] = nodes.get_names(event.senders);
    json["receiver"] = event.receiver_id ? Json(nodes.get_name(*event.receiver_id)) : Json();
    if (event.attribution != Attribution::kNone) json["attribution"] = get_name(event.attribution);
    if (event.size) json.update(describe_frame_size(*event.size, nodes));
  }

  void operator()(const PiecesDiscarded& event) {
    json["run_id"] = event.run_id;
    json["sender"] = nodes.get_name(get_node_id(event.sender_id));
    json["cause"] = get_name(event.cause);
    json["piece_count"] = event.piece_count;
    json["latest_run_id"] = event.latest_key.run_id;
    json["latest_frame_id"] = event.latest_key.frame_id;
  }

  void operator()(const CopyQuarantined& event) {
    add_frame_fields(event);
    json["is_backup"] = event.is_backup;
  }

  void operator()(const FrameReleased& event) {
    add_frame_fields(event);
    if (event.is_late) json["is_late"] = true;
    json["result"] = get_name(event.result);
    json["payload_bytes"] = event.payload_bytes;
    json["frame_digest"] = describe_identity(event.frame_digest);
  }

  void operator()(const BackupAssigned& event) {
    add_frame_fields(event);
    set_position_member(json, "incarnation", to_integer(event.incarnation));
    json["frame_bytes"] = event.frame_bytes;
    json["source"] = event.source_id ? Json(nodes.get_name(*event.source_id)) : Json();
  }

  void operator()(const BackupSaved& event) { add_frame_fields(event); }

  void operator()(const BackupDiscarded& event) {
    add_frame_fields(event);
    json["cause"] = get_name(event.cause);
  }

  void operator()(const PiecesReleased& event) { add_frame_fields(event); }

  void operator()(const PiecesRetained& event) {
    add_frame_fields(event);
    json["sender"] = nodes.get_name(event.sender_id);
  }

  void operator()(const ReceiverChanged& event) {
    json["receiver"] = nodes.get_name(event.receiver_id);
    json["is_draining"] = event.is_draining;
    json["is_retired"] = event.is_retired && !event.has_left;
    if (event.has_left) json["has_left"] = true;
    if (event.assigned_run_id) json["assigned_run_id"] = *event.assigned_run_id;
    json["capacity_hz"] = event.capacity_hz;
  }

  void operator()(const OperatorCommandLogged& event) { json["description"] = event.description; }

  void operator()(const ConditionObserved& event) {
    json["role"] = get_role_name(event.role);
    json["node"] = nodes.get_name({event.role, event.node_index});
    json["condition"] = get_name(event.condition);
    if (event.age) json["age_ms"] = event.age->count();
    if (event.condition == NodeCondition::kPaused) json["duration_ms"] = event.duration.count();
    json["senders"] = nodes.get_names(event.senders);
  }
};

}  // namespace

Json describe_run(const RunInfo& run) {
  return {{"run_id", run.run_id},
          {"state", get_name(run.state)},
          {"first_frame_id", run.first_frame_id},
          {"end_frame_id", to_nullable_json(run.end_frame_id)},
          {"is_start_inferred", to_nullable_json(run.is_start_inferred)},
          {"is_end_inferred", to_nullable_json(run.is_end_inferred)},
          {"sender_count", run.senders.size()},
          {"sender_set_index", run.sender_set_index},
          {"sender_set_first_frame_id", run.get_latest_boundary()}};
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

Json describe_frame_size(const FrameSize& size, const NodeDirectory& nodes) {
  Json json{{"frame_bytes", size.frame_bytes}};
  if (size.largest_piece) {
    json["largest_piece_bytes"] = size.largest_piece->size_bytes;
    json["largest_piece_sender"] = nodes.get_name(get_node_id(size.largest_piece->sender_id));
  }
  return json;
}

}  // namespace tfb
