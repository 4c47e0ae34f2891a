#include "operator/client/receiver_history.h"

#include "operator/client/record_ids.h"

namespace tfb {

void ReceiverHistory::add_record(const IndexedRecord& entry, NodeDirectory& nodes) {
  const auto& registration = std::get<ReceiverRegistered>(entry.record.event);
  const ReceiverId directory_id =
      nodes.find_or_add_receiver(registration.profile, registration.receiver_id);
  auto& changes = changes_[registration.receiver_id];
  // If the ledger lacks earlier registrations, they may have been of other jobs.
  if (changes.empty()) changes[0] = registration.profile.is_job ? kUnknownReceiverId : directory_id;
  if (changes.rbegin()->second != directory_id) changes[entry.index] = directory_id;
}

void ReceiverHistory::translate_ids(IndexedRecord& entry) const {
  translate_node_ids<ReceiverId>(entry.record.event, NodeRole::kReceiver, [&](ReceiverId id) {
    const auto changes = changes_.find(id);
    return changes == changes_.end() ? id
                                     : std::prev(changes->second.upper_bound(entry.index))->second;
  });
}

}  // namespace tfb
