#include "protocol/run_history.h"

#include <algorithm>
#include <set>
#include <utility>

namespace tfb {
namespace {

using SenderList = std::vector<std::string>;

std::size_t find_or_add_list(std::vector<SenderList>& lists, const SenderList& names) {
  const auto index = static_cast<std::size_t>(std::ranges::find(lists, names) - lists.begin());
  if (index == lists.size()) lists.push_back(names);
  return index;
}

// Most searches are for the latest run.
auto* find_run(auto& entries, RunId run_id) {
  const auto entry = std::find_if(entries.rbegin(), entries.rend(),
                                  [&](const auto& other) { return other.run.run_id == run_id; });
  return entry == entries.rend() ? nullptr : &*entry;
}

}  // namespace

bool RunDescriptor::has_sender_names() const {
  std::set<std::string_view> names;
  const std::vector<SenderId> piece_ids = run.list_all_senders();
  for (const SenderId piece_id : piece_ids) {
    if (to_integer(piece_id) < sender_names.size())
      names.insert(sender_names[to_integer(piece_id)]);
  }
  names.erase("");
  return !names.empty() && names.size() == piece_ids.size() &&
         sender_names.size() <= kMaxSenderCount && std::ranges::is_sorted(run.senders);
}

bool RunHistory::is_consistent() const {
  return std::ranges::all_of(
      entries, [&](const Entry& entry) { return entry.list_index < sender_lists.size(); });
}

const RunHistory::Entry* RunHistory::find_entry(RunId run_id) const {
  return find_run(entries, run_id);
}

std::optional<RunDescriptor> RunHistory::find_descriptor(RunId run_id) const {
  const Entry* entry = find_entry(run_id);
  return entry != nullptr ? std::optional(get_descriptor(*entry)) : std::nullopt;
}

RunUid RunHistory::get_run_uid(RunId run_id) const {
  const Entry* entry = find_entry(run_id);
  return entry != nullptr ? entry->run.run_uid : RunUid{};
}

void RunHistory::record_descriptor(const RunDescriptor& descriptor, bool is_restored) {
  Entry* entry = find_run(entries, descriptor.run.run_id);
  (entry != nullptr ? *entry : entries.emplace_back()) =
      Entry{descriptor.run, find_or_add_list(sender_lists, descriptor.sender_names), is_restored};
}

void RunHistory::record_sender_change(const RunDescriptor& descriptor) {
  Entry* entry = find_run(entries, descriptor.run.run_id);
  if (entry == nullptr) return;
  entry->run = descriptor.run;
  entry->list_index = find_or_add_list(sender_lists, descriptor.sender_names);
  remove_unused_lists();
}

bool RunHistory::record_change(const RunInfo& run) {
  Entry* entry = find_run(entries, run.run_id);
  if (entry == nullptr) return false;
  entry->run.state = run.state;
  entry->run.first_frame_id = run.first_frame_id;
  entry->run.set_end(run.end_frame_id, run.is_end_inferred);
  return true;
}

void RunHistory::remove_unused_lists() {
  const std::vector<SenderList> lists = std::exchange(sender_lists, {});
  for (Entry& entry : entries) {
    entry.list_index = find_or_add_list(sender_lists, lists.at(entry.list_index));
  }
}

}  // namespace tfb
