#include "operator/client/sender_history.h"

#include <fmt/core.h>

#include "operator/client/record_ids.h"

namespace tfb {

void SenderHistory::add_record(const IndexedRecord& entry, NodeDirectory& nodes) {
  const auto record_name = [&](SenderId id, const SenderProfile& profile) {
    const SenderId directory_id = nodes.find_or_add_sender(profile);
    auto& changes = changes_[id];
    if (changes.empty() || changes.rbegin()->second != directory_id) {
      changes[entry.index] = directory_id;
    }
  };
  if (const auto* registration = std::get_if<SenderRegistered>(&entry.record.event)) {
    record_name(registration->sender_id, registration->profile);
    return;
  }
  for (const ListedSender& sender : std::get<SendersListed>(entry.record.event).senders) {
    record_name(sender.sender_id, {sender.name});
  }
}

void SenderHistory::translate_ids(IndexedRecord& entry, NodeDirectory& nodes) const {
  translate_node_ids<SenderId>(entry.record.event, NodeRole::kSender,
                               [&](SenderId id) { return translate_id(id, entry.index, nodes); });
}

// The list of a run directly follows its start. Any later name may belong to another cluster file.
SenderId SenderHistory::translate_id(SenderId id, std::uint64_t record_index,
                                     NodeDirectory& nodes) const {
  const auto changes = changes_.find(id);
  if (changes == changes_.end()) return id;
  const auto next = changes->second.upper_bound(record_index);
  if (next != changes->second.begin()) return std::prev(next)->second;
  if (next->first == record_index + 1) return next->second;
  return nodes.find_or_add_sender({fmt::format("sender#{}", to_integer(id))});
}

}  // namespace tfb
