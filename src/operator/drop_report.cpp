#include "operator/drop_report.h"

namespace tfb {

std::string get_responsible_name(const RecentDrop& drop, const ClusterStatus& status) {
  if (drop.sender_id) return status.senders.at(to_integer(*drop.sender_id)).profile.name;
  if (drop.receiver_id) return status.receivers.at(to_integer(*drop.receiver_id)).profile.name;
  return {};
}

Json describe_active_drops(const ClusterStatus& status) {
  std::map<Outcome, std::vector<std::string>> names_by_reason;
  for (const RecentDrop& drop : status.recent_drops) {
    if (drop.age >= kActiveDropTime) continue;
    std::vector<std::string>& names = names_by_reason[drop.reason];
    if (auto name = get_responsible_name(drop, status); !name.empty()) names.push_back(name);
  }
  Json drops = Json::array();
  for (const auto& [reason, names] : names_by_reason) {
    drops.push_back({{"reason", get_name(reason)}, {"nodes", names}});
  }
  return drops;
}

}  // namespace tfb
