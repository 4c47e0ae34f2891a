#include "operator/reports/waiting_report.h"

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

Json describe_waiting_frames(const WaitReport& waits) {
  Json entries = Json::array();
  for (const WaitingFrame& frame : waits.frames) {
    entries.push_back({{"run_id", frame.key.run_id},
                       {"frame_id", frame.key.frame_id},
                       {"owner", to_nullable_json(frame.owner_name)},
                       {"waits_for", get_name(frame.cause)},
                       {"down_nodes", frame.down_node_names},
                       {"backups", frame.holder_names},
                       {"are_pieces_released", frame.are_pieces_released}});
  }
  return {{"is_truncated", waits.count_frames() > waits.frames.size()}, {"frames", entries}};
}

std::string format_waiting_frames(const Json& report) {
  return format_objects(report["frames"], {"run_id", "frame_id", "owner", "waits_for", "down_nodes",
                                           "backups", "are_pieces_released"}) +
         (report["is_truncated"] == true ? "More frames wait: raise --limit.\n" : "");
}

Json summarize_waiting_frames(const WaitReport& waits) {
  Json summary = Json::array();
  for (std::uint8_t index = 0; index < to_integer(WaitCause::kCount); ++index) {
    const WaitGroup& group = waits.groups.at(index);
    const std::uint64_t frame_count =
        WaitCause{index} == WaitCause::kWorker ? group.backed_up_count : group.frame_count;
    if (frame_count == 0) continue;
    summary.push_back({{"waits_for", get_name(WaitCause{index})},
                       {"frame_count", frame_count},
                       {"backed_up_count", group.backed_up_count},
                       {"nodes", group.node_names},
                       {"action", kActions[index]}});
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
