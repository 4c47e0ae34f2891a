#include "operator/sender_history.h"

#include <fmt/core.h>

#include <boost/pfr/core.hpp>

namespace tfb {
namespace {

// Visits the ids in any event, so that a new type of record needs no code here.
template <typename Value, typename Visitor>
void visit_sender_ids(Value& value, const Visitor& visit) {
  if constexpr (std::is_same_v<Value, SenderId>) {
    visit(value);
  } else if constexpr (std::is_same_v<Value, std::optional<SenderId>>) {
    if (value) visit(*value);
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) visit_sender_ids(element, visit);
  } else if constexpr (std::is_aggregate_v<Value>) {
    boost::pfr::for_each_field(value, [&](auto& field) { visit_sender_ids(field, visit); });
  }
}

}  // namespace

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
  const auto translate = [&](SenderId& id) { id = translate_id(id, entry.index, nodes); };
  std::visit([&](auto& event) { visit_sender_ids(event, translate); }, entry.record.event);
  auto* condition = std::get_if<ConditionObserved>(&entry.record.event);
  if (condition != nullptr && condition->role == NodeRole::kSender) {
    condition->node_index =
        to_integer(translate_id(static_cast<SenderId>(condition->node_index), entry.index, nodes));
  }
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
