#pragma once

#include <boost/pfr/core.hpp>
#include <optional>

#include "protocol/ledger_record.h"

namespace tfb {

// Visits the values of type Id in any event, so that a new type of record needs no code here.
template <typename Id, typename Value, typename Visitor>
void visit_ids(Value& value, const Visitor& visit) {
  if constexpr (std::is_same_v<Value, Id>) {
    visit(value);
  } else if constexpr (std::is_same_v<Value, std::optional<Id>>) {
    if (value) visit(*value);
  } else if constexpr (requires { value.begin(); }) {
    for (auto& element : value) visit_ids<Id>(element, visit);
  } else if constexpr (std::is_aggregate_v<Value>) {
    boost::pfr::for_each_field(value, [&](auto& field) { visit_ids<Id>(field, visit); });
  }
}

// Replaces each id of a node of `role` in `event` by translate(id).
template <typename Id, typename Translator>
void translate_node_ids(LedgerEvent& event, NodeRole role, const Translator& translate) {
  const auto replace_id = [&](Id& id) { id = translate(id); };
  std::visit([&](auto& content) { visit_ids<Id>(content, replace_id); }, event);
  auto* condition = std::get_if<ConditionObserved>(&event);
  if (condition != nullptr && condition->role == role) {
    condition->node_index = to_integer(translate(static_cast<Id>(condition->node_index)));
  }
}

}  // namespace tfb
