#include "preflight/backup_check.h"

#include <fmt/core.h>

#include "preflight/placement_check.h"
#include "protocol/backup_timing.h"

namespace tfb {

namespace {

// Measured with small frames on four busy CPUs. See journal/backup-planner.md.
constexpr double kMaxBackupRateHz = 1500;

double count_link_nodes(const ClusterConfig& config, const NodeGroup& group) {
  return sum_link_bytes_per_s(config, group, [](const NodeGroup&) { return 1.0; });
}

// Returns infinity if the link is not declared.
double get_spare_bytes_per_s(const ClusterConfig& config, const FarmLoad& load,
                             const NodeGroup& group) {
  if (group.settings.link_mbit_s == 0) return std::numeric_limits<double>::infinity();
  return get_payload_bytes_per_s(group.settings) *
         std::max(0.0, 1 - load.get_link_load(config, group));
}

// The rate of first backups after the loss of one link's `lost_receivers`, and what limits it.
std::pair<double, std::string_view> find_backup_rate(const ClusterConfig& config,
                                                     const FarmLoad& load,
                                                     const NodeGroup& lost_receivers) {
  std::pair<double, std::string_view> limit{kMaxBackupRateHz, "the scheduler"};
  double holder_bytes_per_s = 0;
  for (const NodeGroup& group : config.groups) {
    if (group.role == NodeRole::kScheduler) continue;
    const double spare_bytes_per_s = get_spare_bytes_per_s(config, load, group);
    if (group.role == NodeRole::kReceiver) {
      const double link_count =
          static_cast<double>(group.count_expected_nodes()) / count_link_nodes(config, group) -
          (&group == &lost_receivers ? 1 : 0);
      if (link_count > 0) holder_bytes_per_s += link_count * spare_bytes_per_s;
    } else if (group.settings.piece_bytes != 0) {
      const double link_bytes = sum_link_bytes_per_s(config, group, [](const NodeGroup& senders) {
        return static_cast<double>(senders.settings.piece_bytes);
      });
      limit = std::min(limit, {spare_bytes_per_s / link_bytes, "a sender's link"});
    }
  }
  if (load.frame_bytes == 0 || holder_bytes_per_s == 0) return limit;
  return std::min(limit, {holder_bytes_per_s / load.frame_bytes, "the other receivers' links"});
}

}  // namespace

void check_backup_time(const ClusterConfig& config, const FarmLoad& load,
                       const NodeGroup& receivers, Findings& findings) {
  if (config.release_on_saved || count_expected_nodes(config, NodeRole::kReceiver) < 2) return;
  const auto [rate_hz, cause] = find_backup_rate(config, load, receivers);
  if (rate_hz == 0) return;  // The check of that link reports it.
  const double slot_count = sum_link_bytes_per_s(config, receivers, [&](const NodeGroup& group) {
    return load.count_buffered_frames(group.settings);
  });
  const double usual_count = slot_count * std::min(1.0, load.processing_count / load.slot_count);
  const double max_count = rate_hz * to_seconds(kBackupCopyTime);
  findings.push_back(
      {select_severity(usual_count > max_count, slot_count > max_count), "backup_time",
       fmt::format(
           "{}: the frame count of a lost machine is {:.0f}, and at most {:.0f}; {:.0f} get "
           "a backup within 10 s, limited by {}",
           describe_group(receivers), usual_count, slot_count, max_count, cause)});
}

}  // namespace tfb
