#include "operator/reports/sender_report.h"

namespace tfb {
namespace {

// The list directly follows the run's start. A run of format version 1 has none.
std::set<SenderId> find_listed_senders(LedgerSession& ledger, RunId run_id) {
  std::set<SenderId> senders;
  std::optional<std::uint64_t> start_index;
  const auto read_record = [&](const IndexedRecord& entry) {
    if (!start_index) {
      const auto* change = std::get_if<RunChanged>(&entry.record.event);
      if (change != nullptr && change->run.run_id == run_id) start_index = entry.index;
      return true;
    }
    const auto* list = std::get_if<SendersListed>(&entry.record.event);
    if (list == nullptr || entry.index != *start_index + 1) return false;
    for (const ListedSender& sender : list->senders) senders.insert(sender.sender_id);
    return false;
  };
  ledger.visit_records({.types = get_type_mask<RunChanged, SendersListed>()}, read_record);
  return senders;
}

}  // namespace

void add_sender_report(LedgerSession& ledger, const NodeDirectory& nodes, const RunAccount& account,
                       const RunSenders& senders, Json& report) {
  std::set<SenderId> excluded = find_listed_senders(ledger, account.run.run_id);
  std::map<SenderId, std::uint64_t> live_counts;  // By piece id.
  Json sets = Json::array();
  const FrameSet& frame_ids = account.frame_ids;
  const FrameRange bounds = frame_ids.empty()
                                ? FrameRange{1, 0}
                                : FrameRange{frame_ids.front().first, frame_ids.back().last};
  for (const auto& [range, piece_ids] : senders.sets.split_range(bounds)) {
    const std::uint64_t live_count = count_live_frames(account, range);
    std::set<SenderId> absent = excluded;
    for (const auto& [piece_id, sender_id] : senders.sender_ids) absent.insert(sender_id);
    for (const SenderId piece_id : *piece_ids) {
      live_counts[piece_id] += live_count;
      absent.erase(senders.sender_ids.at(piece_id));
    }
    sets.push_back(
        {{"first_frame_id", range.first},
         {"last_frame_id", range.last},
         {"live_count", live_count},
         {"excluded_senders", nodes.get_names(std::vector(absent.begin(), absent.end()))}});
  }
  Json fractions = Json::object();
  report["senders"] = report["sender_ids"] = Json::array();
  for (const auto& [piece_id, sender_id] : senders.sender_ids) {
    const std::string name = nodes.get_name(get_node_id(sender_id));
    report["senders"].push_back(name);
    report["sender_ids"].push_back(piece_id);
    fractions[name] = compute_live_fraction(account, live_counts[piece_id]);
    excluded.erase(sender_id);
  }
  for (const SenderId id : excluded) fractions[nodes.get_name(get_node_id(id))] = 0.0;
  report["excluded_senders"] = nodes.get_names(std::vector(excluded.begin(), excluded.end()));
  report["sender_live_fractions"] = fractions;
  report["sender_sets"] = sets;
}

}  // namespace tfb
