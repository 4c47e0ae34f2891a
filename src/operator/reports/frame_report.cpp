#include "operator/reports/frame_report.h"

#include <fmt/format.h>

#include "base/overloaded.h"
#include "operator/client/errors.h"
#include "operator/format/enum_names.h"
#include "operator/format/json_text.h"
#include "operator/format/record_json.h"
#include "operator/format/text.h"
#include "protocol/outcome_ranges.h"

namespace tfb {
namespace {

// Returns nullopt unless the record is a frame's outcome.
std::optional<Outcome> get_outcome(const LedgerRecord& record) {
  if (const auto* dropped = std::get_if<FramesDropped>(&record.event)) return dropped->reason;
  if (const auto* loss = std::get_if<FrameRecordsLost>(&record.event)) return loss->outcome;
  if (const auto* frames = std::get_if<FramesInherited>(&record.event)) return frames->outcome;
  const auto* saved = std::get_if<FrameSaved>(&record.event);
  return saved != nullptr && !saved->is_copy ? std::optional(Outcome::kSaved) : std::nullopt;
}

// A dropped range is clipped to `bounds`.
Json describe_outcome(const LedgerRecord& record, const NodeDirectory& nodes, FrameRange bounds) {
  const FrameRange range = get_record_frames(record).value().range;
  Json json{{"frame_id", std::max(range.first, bounds.first)},
            {"last_frame_id", std::min(range.last, bounds.last)},
            {"outcome", get_name(get_outcome(record).value())},
            {"time", format_unix_time(record.unix_time)}};
  if (std::holds_alternative<FrameRecordsLost>(record.event)) return json;
  if (const auto* frames = std::get_if<FramesInherited>(&record.event)) {
    json["previous_run_id"] = frames->previous_run_id;
    return json;
  }
  if (const auto* saved = std::get_if<FrameSaved>(&record.event)) {
    json["receiver"] = nodes.get_name(saved->receiver_id);
    json["payload_bytes"] = saved->payload_bytes;
    json["latency_ms"] = to_milliseconds(saved->age);
    return json;
  }
  const auto& dropped = std::get<FramesDropped>(record.event);
  std::vector<std::string> names = nodes.get_names(dropped.senders);
  if (dropped.receiver_id) names.push_back(nodes.get_name(*dropped.receiver_id));
  json["responsible_nodes"] = names;
  if (dropped.attribution != Attribution::kNone)
    json["attribution"] = get_name(dropped.attribution);
  if (dropped.size) json.update(describe_frame_size(*dropped.size, nodes));
  return json;
}

// Updates the attempt that `record` starts or ends.
void update_attempts(const LedgerRecord& record, const NodeDirectory& nodes,
                     std::map<AttemptId, Json>& attempts) {
  const auto end_attempt = [&](AttemptId id, const std::string& result) -> Json& {
    Json& attempt = attempts[id];
    attempt["result"] = result;
    if (attempt.contains("unix_time_us")) {
      const std::chrono::microseconds start(attempt["unix_time_us"].get<std::int64_t>());
      attempt["duration_ms"] = to_milliseconds(record.unix_time - start);
    }
    return attempt;
  };
  std::visit(Overloaded{[&](const FrameAssigned& event) {
                          Json& attempt = attempts[event.attempt] = Json::object();
                          set_position_member(attempt, "attempt", to_integer(event.attempt));
                          attempt.update({{"receiver", nodes.get_name(event.receiver_id)},
                                          {"time", format_unix_time(record.unix_time)},
                                          {"unix_time_us", record.unix_time.count()},
                                          {"age_ms", to_milliseconds(event.age)},
                                          {"result", nullptr}});
                        },
                        [&](const AttemptRevoked& event) {
                          end_attempt(event.attempt, get_name(event.cause))["missing_senders"] =
                              nodes.get_names(event.missing_senders);
                        },
                        [&](const FrameSaved& event) {
                          end_attempt(event.attempt, event.is_copy ? "copied" : "saved");
                        },
                        [](const auto&) {}},
             record.event);
}

}  // namespace

Json describe_outcomes(LedgerSession& ledger, const NodeDirectory& nodes,
                       const FrameSelection& selection) {
  const std::string& name = selection.outcome;
  RecordFilter filter = selection.filter;
  filter.types = name.empty() || name == "saved" ? get_type_mask<FrameSaved>() : 0;
  if (name != "saved") filter.types |= get_type_mask<FramesDropped>();
  if (name != "dropped") filter.types |= get_type_mask<FrameRecordsLost>();
  filter.types |= get_type_mask<FramesInherited>();
  const auto is_selected = [&](const LedgerRecord& record) {
    const auto outcome = get_outcome(record);
    return outcome && (name.empty() || (name == "dropped" && is_drop_reason(*outcome)) ||
                       name == get_name(*outcome));
  };
  std::vector<IndexedRecord> records =
      selection.selects_oldest ? ledger.find_first_records(filter, selection.limit + 1, is_selected)
                               : ledger.find_last_records(filter, selection.limit + 1, is_selected);
  const bool is_truncated = records.size() > selection.limit;
  if (is_truncated) records.erase(selection.selects_oldest ? records.end() - 1 : records.begin());

  std::multimap<FrameId, const LedgerRecord*> by_frame_id;
  for (const IndexedRecord& entry : records) {
    by_frame_id.emplace(get_record_frames(entry.record).value().range.first, &entry.record);
  }
  Json frames = Json::array();
  for (const auto& [frame_id, record] : by_frame_id) {
    frames.push_back(describe_outcome(*record, nodes, filter.frames.value().range));
  }
  return {{"run_id", filter.frames->run_id}, {"is_truncated", is_truncated}, {"frames", frames}};
}

std::string format_outcomes(const Json& report) {
  std::vector<std::string> columns{"frame_id",   "last_frame_id",     "outcome",
                                   "time",       "receiver",          "payload_bytes",
                                   "latency_ms", "responsible_nodes", "attribution"};
  const Json& frames = report["frames"];
  if (std::ranges::any_of(frames, [](const Json& frame) { return frame.contains("frame_bytes"); }))
    columns.insert(columns.end(), {"frame_bytes", "largest_piece_bytes", "largest_piece_sender"});
  return fill_template("Run {run_id}\n", report) + format_objects(frames, columns) +
         (report["is_truncated"] == true ? "More frames match: raise --limit.\n" : "");
}

Json describe_frame_history(LedgerSession& ledger, const NodeDirectory& nodes, FrameKey key) {
  const FrameRange range{key.frame_id, key.frame_id};
  Json history{{"run_id", key.run_id},
               {"frame_id", key.frame_id},
               {"outcome", nullptr},
               {"release", nullptr},
               {"frame_digest", nullptr}};
  std::map<AttemptId, Json> attempts;
  Json records = Json::array();
  ledger.visit_records({.frames = RunFrames{key.run_id, range}}, [&](const IndexedRecord& entry) {
    const LedgerRecord& record = entry.record;
    records.push_back(describe_record(entry, nodes));
    if (const Json digest = records.back().value("frame_digest", Json()); !digest.is_null()) {
      history["frame_digest"] = digest;
    }
    update_attempts(record, nodes, attempts);
    if (get_outcome(record)) history.update(describe_outcome(record, nodes, range));
    if (const auto* released = std::get_if<FrameReleased>(&record.event)) {
      history["release"] = {{"result", get_name(released->result)},
                            {"receiver", nodes.get_name(released->receiver_id)},
                            {"time", format_unix_time(record.unix_time)}};
    }
    return true;
  });
  if (records.empty() && ledger.count_missing_records() == 0) {
    ledger.reject_query(
        fmt::format("the ledger has no record of frame {} in run {}", key.frame_id, key.run_id));
  }
  history.erase("last_frame_id");
  history["attempts"] = Json::array();
  for (const auto& [id, attempt] : attempts) history["attempts"].push_back(attempt);
  history["records"] = records;
  return history;
}

std::string format_frame_history(const Json& history) {
  std::vector<std::vector<std::string>> rows;
  for (const auto& item : history.items()) {
    if (item.key() == "attempts" || item.key() == "records") break;
    rows.push_back({item.key(), format_value(item.value())});
  }
  return format_table(rows) + "\n" +
         format_objects(history["attempts"], {"attempt", "receiver", "time", "age_ms", "result",
                                              "duration_ms", "missing_senders"});
}

}  // namespace tfb
