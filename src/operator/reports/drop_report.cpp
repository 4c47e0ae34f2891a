#include "operator/reports/drop_report.h"

#include "operator/format/enum_names.h"

namespace tfb {

std::string get_responsible_name(const RecentDrop& drop, const ClusterStatus& status) {
  if (drop.sender_id) return status.senders.at(to_integer(*drop.sender_id)).profile.name;
  if (drop.receiver_id == kUnknownReceiverId) return "unknown";
  if (drop.receiver_id) return status.receivers.at(to_integer(*drop.receiver_id)).profile.name;
  return {};
}

Json describe_active_drops(const ClusterStatus& status) {
  std::map<std::pair<Outcome, Attribution>, std::vector<std::string>> names_by_cause;
  for (const RecentDrop& drop : status.recent_drops) {
    if (drop.age >= kActiveDropTime) continue;
    std::vector<std::string>& names = names_by_cause[{drop.reason, drop.attribution}];
    if (auto name = get_responsible_name(drop, status); !name.empty()) names.push_back(name);
  }
  Json drops = Json::array();
  for (const auto& [cause, names] : names_by_cause) {
    const auto [reason, attribution] = cause;
    drops.push_back({{"reason", get_name(reason)}, {"nodes", names}});
    if (attribution != Attribution::kNone) drops.back()["attribution"] = get_name(attribution);
  }
  return drops;
}

}  // namespace tfb
