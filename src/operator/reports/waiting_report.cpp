#include "operator/reports/waiting_report.h"

#include <set>

#include "operator/format/json_text.h"

namespace tfb {
namespace {

// Indexed by WaitCause.
constexpr const char* kActions[] = {
    "restart the worker if it hangs",
    "start the receiver, or use tfb retire",
    "add a receiver whose slots fit, or use tfb abandon",
    "if this lasts, check the owner's log and its network",
    "start the senders, or use tfb abandon",
    "start a holder, or use tfb abandon",
};
static_assert(std::size(kActions) == to_integer(WaitCause::kCount));

}  // namespace

Json describe_waiting_frames(std::span<const WaitingFrame> frames, std::size_t limit) {
  Json entries = Json::array();
  for (const WaitingFrame& frame : frames.first(std::min(limit, frames.size()))) {
    entries.push_back({{"run_id", frame.key.run_id},
                       {"frame_id", frame.key.frame_id},
                       {"owner", to_nullable_json(frame.owner_name)},
                       {"waits_for", get_name(frame.cause)},
                       {"down_nodes", frame.down_node_names},
                       {"backups", frame.holder_names},
                       {"are_pieces_released", frame.are_pieces_released}});
  }
  return {{"is_truncated", frames.size() > limit}, {"frames", entries}};
}

std::string format_waiting_frames(const Json& report) {
  return format_objects(report["frames"], {"run_id", "frame_id", "owner", "waits_for", "down_nodes",
                                           "backups", "are_pieces_released"}) +
         (report["is_truncated"] == true ? "More frames wait: raise --limit.\n" : "");
}

Json summarize_waiting_frames(std::span<const WaitingFrame> frames) {
  struct Group {
    std::size_t frame_count = 0;
    std::size_t backed_up_count = 0;
    std::set<std::string> node_names;
  };
  std::map<WaitCause, Group> groups;
  for (const WaitingFrame& frame : frames) {
    if (frame.cause == WaitCause::kWorker && frame.holder_names.empty()) continue;
    Group& group = groups[frame.cause];
    ++group.frame_count;
    group.backed_up_count += frame.holder_names.empty() ? 0 : 1;
    group.node_names.insert(frame.down_node_names.begin(), frame.down_node_names.end());
    if (frame.down_node_names.empty() && frame.owner_name)
      group.node_names.insert(*frame.owner_name);
  }
  Json summary = Json::array();
  for (const auto& [cause, group] : groups) {
    summary.push_back({{"waits_for", get_name(cause)},
                       {"frame_count", group.frame_count},
                       {"backed_up_count", group.backed_up_count},
                       {"nodes", group.node_names},
                       {"action", kActions[to_integer(cause)]}});
  }
  return summary;
}

std::string format_waiting_summary(const Json& summary) {
  std::string text;
  for (const Json& group : summary) {
    text += fill_template(
        "            {frame_count} wait for {waits_for} {nodes} ({backed_up_count} with a backup): "
        "{action}\n",
        group);
  }
  return text;
}

}  // namespace tfb
