#include <fmt/format.h>

#include "operator/format/json_text.h"
#include "operator/reports/status_report.h"
#include "operator/reports/waiting_report.h"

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

std::string format_fill_state(const Json& time_until_full_s) {
  if (time_until_full_s.is_null()) return "the farm is not filling";
  if (time_until_full_s == 0) return "the farm is FULL";
  return fmt::format("full in {:.0f} s", time_until_full_s.get<double>());
}

std::string format_rates(const Json& rates) {
  if (rates.is_null()) return "Rates       unknown: the leader did not answer\n";
  return fmt::format(
      "Rates       {:.1f} frames/s in, {:.1f} frames/s released; {}\n"
      "Deadline    margin {:.0f} ms (slowest frame {:.1f} ms)\n",
      rates["frame_rate_hz"].get<double>(), rates["release_rate_hz"].get<double>(),
      format_fill_state(rates["time_until_full_s"]), rates["deadline_margin_ms"].get<double>(),
      rates["max_frame_age_ms"].get<double>());
}

std::string format_measured_speed(const Json& status) {
  const Json& receivers = status["receivers"];
  if (status["rates"].is_null() || status["rates"]["utilisation"].is_null()) return "";
  return fmt::format(
      "Measured    capacity {:.1f} frames/s, {:.0f}% in use; from {} of {} receivers\n",
      receivers["measured_capacity_hz"].get<double>(),
      100 * status["rates"]["utilisation"].get<double>(), receivers["measured_count"].get<int>(),
      receivers["ready"].get<int>());
}

std::string format_capacity(const Json& status) {
  return fill_template(
             "Slots       {free_slot_count} of {slot_count} free; capacity {capacity_hz} "
             "frames/s\n",
             status["receivers"]) +
         format_measured_speed(status);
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

std::string format_concurrent_runs(const Json& runs) {
  std::string text;
  if (runs.size() < 2) return text;
  for (const Json& run : runs) {
    text += fill_template(
        "Active      run {run_id}, {state}, with {sender_count} senders and {receiver_count} "
        "receivers: {frames/saved} saved, {frames/dropped} dropped\n",
        run);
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

std::string format_replica_faults(const Json& status) {
  std::string text;
  for (const Json& replica : status["replicas"]) {
    if (replica["is_disk_full"] == true)
      text += fill_template("            {name}: DISK FULL\n", replica);
    if (replica["is_disk_blocked"] == true)
      text += fill_template("            {name}: DISK BLOCKED\n", replica);
    if (replica["role"] == "leader" || replica["role"] == "follower") continue;
    text += fill_template("            {name}: {role} ({error})\n", replica);
  }
  return text;
}

}  // namespace

std::string format_replicas(const Json& replicas) {
  return format_majority(replicas) +
         format_objects(replicas["replicas"],
                        {"name", "role", "lag_entry_count", "missing_record_count", "error"});
}

std::string format_status(const Json& status) {
  std::string text = "Schedulers  " + format_majority(status) + format_replica_faults(status);
  if (status["answered_by"].is_null()) return text;
  text += fill_template(
      "Run         {run/run_id}, {run/state}, from frame {run/first_frame_id}, with "
      "{run/sender_count} senders\n",
      status);
  if (!status["pending_run_id"].is_null()) {
    text += fill_template("            run {pending_run_id} starts when it has stopped\n", status);
  }
  if (status["run"]["is_end_planned"] == true) {
    text += fmt::format(
        "            waits for frame {0}; if the readouts have ended: "
        "tfb run stop --last-frame-id {0} --readout-ended\n",
        status["run"]["end_frame_id"].get<std::uint64_t>() - 1);
  }
  text += fill_template(
      "Frames      {frames/saved} saved ({frames/reconstructed} reconstructed, {frames/pending} "
      "pending, {frames/failed} failed, {frames/lost} lost), {frames/dropped} dropped, "
      "{frames/retries} retries\n",
      status);
  text += format_details("dropped as ", status["frames"]["dropped_by_reason"]);
  text += format_details("pieces discarded as ", status["frames"]["discarded_pieces"]);
  text += format_concurrent_runs(status["runs"]);
  for (const Json& drop : status["active_drops"]) {
    text += fill_template("DROPPING    ACTIVE: {reason}", drop);
    if (!drop["nodes"].empty()) text += fill_template(", because of {nodes}", drop);
    text += drop.contains("attribution") ? fill_template(" ({attribution})\n", drop) : "\n";
  }
  text += format_waiting_summary(status["frames"]["waiting"]);
  text += format_rates(status["rates"]);
  text += fill_template(status["senders"]["up"].is_null()
                            ? "Senders     unknown: the leader did not answer\n"
                            : "Senders     {up} of {total} up; {held_piece_count} pieces held\n",
                        status["senders"]);
  text +=
      format_details("", {{"down", status["senders"]["down_nodes"]},
                          {"DISCARDING PIECES", status["senders"]["discarding_nodes"]},
                          {"NO RECEIVER REACHES", status["senders"]["unreachable_nodes"]},
                          {"not in the run", status["senders"]["excluded_nodes"]},
                          {"EXCLUDED AUTOMATICALLY", status["senders"]["auto_excluded_nodes"]}});
  if (status["senders"]["is_list_outdated"] == true) {
    text +=
        "            the scheduler's cluster file has other senders: stop the run to apply it\n";
  }
  text += fill_template(
      "Receivers   {up} of {total} up, {ready} ready, {full} full, {draining} draining, {retired} "
      "retired\n",
      status["receivers"]);
  text += format_details("", {{"down", status["receivers"]["down_nodes"]},
                              {"not in the run", status["receivers"]["excluded_nodes"]}});
  if (status["receivers"]["unlisted_backup_count"] != 0) {
    text +=
        fill_template("            {unlisted_backup_count} backup files that the log cannot list\n",
                      status["receivers"]);
  }
  text += format_hung_workers(status["hung_workers"]);
  text += format_capacity(status) + "\n";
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
         format_objects(
             status["receiver_nodes"],
             {"name", "is_up", "is_ready", "is_draining", "is_retired", "condition",
              "building_count", "saved_count", "capacity_hz", "measured_capacity_hz", "labels"});
}

}  // namespace tfb
