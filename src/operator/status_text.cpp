#include <fmt/format.h>

#include "operator/json_text.h"
#include "operator/status_report.h"
#include "operator/waiting_report.h"

namespace tfb {
namespace {

std::string format_majority(const Json& status) {
  if (status["recovery_obstacle"] != "none") {
    return fill_template(
        "RECOVERY WAITS ({recovery_obstacle}): no frame is being built; see tfb diagnose\n",
        status);
  }
  if (status["is_rejected"] == true) return "UNKNOWN: the replicas reject this command\n";
  if (status["has_majority"] == false) return "NO MAJORITY: no frame is being built\n";
  return fill_template(
      "leader {leader} in term {term}; further failures tolerated: {tolerated_failure_count}\n",
      status);
}

std::string format_rates(const Json& rates) {
  if (rates.is_null()) return "Rates       unknown: the leader did not answer\n";
  const Json& time_until_full = rates["time_until_full_s"];
  return fmt::format(
      "Rates       {:.1f} frames/s in, {:.1f} frames/s released; {}\n"
      "Deadline    margin {:.0f} ms (slowest frame {:.1f} ms)\n",
      rates["frame_rate_hz"].get<double>(), rates["release_rate_hz"].get<double>(),
      time_until_full.is_null() ? "the farm is not filling"
                                : fmt::format("full in {:.0f} s", time_until_full.get<double>()),
      rates["deadline_margin_ms"].get<double>(), rates["max_frame_age_ms"].get<double>());
}

// One line for each item of `counts` that is neither zero nor empty.
std::string format_details(const std::string& prefix, const Json& counts) {
  std::string text;
  for (const auto& item : counts.items()) {
    if (item.value() == 0 || item.value().empty()) continue;
    text += fmt::format("            {}{}: {}\n", prefix, item.key(), format_value(item.value()));
  }
  return text;
}

std::string format_hung_workers(const Json& workers) {
  constexpr std::size_t kMaxLineCount = 10;
  std::string text;
  for (std::size_t index = 0; index < std::min(workers.size(), kMaxLineCount); ++index) {
    const Json& worker = workers[index];
    std::string line = "            hung worker: {receiver}, ";
    if (worker.contains("process_id")) {
      line += worker["process_id"].is_null() ? "process unknown" : "process {process_id}";
      line += ", has held frame {frame_id} of run {run_id} for {hold_duration_s} s\n";
    } else {
      line += "takes no frame\n";
    }
    text += fill_template(line, worker);
  }
  if (workers.size() <= kMaxLineCount) return text;
  return text + fmt::format("            and {} more\n", workers.size() - kMaxLineCount);
}

}  // namespace

std::string format_replicas(const Json& replicas) {
  return format_majority(replicas) +
         format_objects(replicas["replicas"],
                        {"name", "role", "lag_entry_count", "missing_record_count", "error"});
}

std::string format_status(const Json& status) {
  std::string text = "Schedulers  " + format_majority(status);
  for (const Json& replica : status["replicas"]) {
    if (replica["is_disk_full"] == true)
      text += fill_template("            {name}: DISK FULL\n", replica);
    if (replica["role"] == "leader" || replica["role"] == "follower") continue;
    text += fill_template("            {name}: {role} ({error})\n", replica);
  }
  if (status["answered_by"].is_null()) return text;
  text += fill_template(
      "Run         {run/run_id}, {run/state}, from frame {run/first_frame_id}, with "
      "{run/sender_count} senders\n"
      "Frames      {frames/saved} saved ({frames/reconstructed} reconstructed, {frames/pending} "
      "pending, {frames/failed} failed, {frames/lost} lost), {frames/dropped} dropped, "
      "{frames/retries} retries\n",
      status);
  text += format_details("dropped as ", status["frames"]["dropped_by_reason"]);
  text += format_details("pieces discarded as ", status["frames"]["discarded_pieces"]);
  for (const Json& drop : status["active_drops"]) {
    text +=
        fill_template(drop["nodes"].empty() ? "DROPPING    ACTIVE: {reason}\n"
                                            : "DROPPING    ACTIVE: {reason}, because of {nodes}\n",
                      drop);
  }
  text += format_waiting_summary(status["frames"]["waiting"]);
  text += format_rates(status["rates"]);
  text += fill_template(status["senders"]["up"].is_null()
                            ? "Senders     unknown: the leader did not answer\n"
                            : "Senders     {up} of {total} up; {held_piece_count} pieces held\n",
                        status["senders"]);
  text += format_details("", {{"down", status["senders"]["down_nodes"]},
                              {"DISCARDING PIECES", status["senders"]["discarding_nodes"]},
                              {"not in the run", status["senders"]["excluded_nodes"]}});
  if (status["senders"]["is_list_outdated"] == true) {
    text +=
        "            the scheduler's cluster file has other senders: stop the run to apply it\n";
  }
  text += fill_template(
      "Receivers   {up} of {total} up, {ready} ready, {full} full, {draining} draining, {retired} "
      "retired\n",
      status["receivers"]);
  text += format_details("", {{"down", status["receivers"]["down_nodes"]}});
  text += format_hung_workers(status["hung_workers"]);
  text += fill_template(
      "Slots       {free_slot_count} of {slot_count} free; capacity {capacity_hz} frames/s\n\n",
      status["receivers"]);
  for (const Json& row : status["receiver_map"]) {
    text += fill_template("{first_node}  {symbols}\n", row);
  }
  text +=
      ". empty  1-9 frames held  # full  ? not ready  D draining  H hung worker  x down  R "
      "retired\n";
  if (!status.contains("sender_nodes")) return text;
  return text + "\n" +
         format_objects(status["sender_nodes"],
                        {"name", "is_up", "condition", "held_piece_count", "labels"}) +
         "\n" +
         format_objects(status["receiver_nodes"],
                        {"name", "is_up", "is_ready", "is_draining", "is_retired", "condition",
                         "building_count", "saved_count", "capacity_hz", "labels"});
}

}  // namespace tfb
