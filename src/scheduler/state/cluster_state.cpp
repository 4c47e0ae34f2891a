#include "scheduler/state/cluster_state.h"

#include "base/codec.h"
#include "base/prefetch.h"
#include "scheduler/state/range_commands.h"
#include "scheduler/state/transition.h"

namespace tfb {

namespace {

// Frames mostly leave in the order of their arrival, so the search is short.
template <typename Element, typename Projection = std::identity>
void erase_element(std::vector<Element>& elements, FrameKey key, Projection get_key = {}) {
  if (const auto element = std::ranges::find(elements, key, get_key); element != elements.end())
    elements.erase(element);
}

}  // namespace

void ReceiverRecord::remove_frame(FrameKey key) {
  erase_element(frames, key);
  extents.remove_extent(key);
  remove_open_attempt(key);
}

void ReceiverRecord::remove_open_attempt(FrameKey key) {
  erase_element(open_attempts, key, &OpenAttempt::key);
}

bool ClusterState::is_loss_recorded(LogPoint point) const {
  if (point.position >= decision_loss.command_position) return false;
  if (decision_loss.lost_points.find_last_point(point) != nullptr) return true;
  const PositionGap* gap = decision_loss.find_gap(point.position);
  return point.epoch_id == EpochId{} && gap != nullptr && gap->is_loss_recorded;
}

const std::vector<SenderId>& ClusterState::get_senders(FrameKey key) const {
  const auto sets = run_sender_sets.find(key.run_id);
  return sets == run_sender_sets.end() ? run_senders.at(key.run_id)
                                       : sets->second.get_senders(key.frame_id);
}

std::vector<SenderId> ClusterState::get_piece_ids(FrameKey key) const {
  const auto all_ids = run_piece_ids.find(key.run_id);
  if (all_ids == run_piece_ids.end()) return {};
  const std::vector<SenderId>& all_senders = run_senders.at(key.run_id);
  const std::vector<SenderId>& frame_senders = get_senders(key);
  std::vector<SenderId> piece_ids;
  for (std::size_t index = 0; index < all_senders.size(); ++index) {
    if (std::ranges::binary_search(frame_senders, all_senders[index]))
      piece_ids.push_back(all_ids->second.at(index));
  }
  return piece_ids;
}

std::vector<std::string> ClusterState::list_sender_names() const {
  std::vector<std::string> names(listed_sender_count);
  for (std::size_t index = 0; index < names.size(); ++index)
    names[index] = senders[index].profile.name;
  return names;
}

bool ClusterState::can_use_run_id(const RunInfo& next) const {
  const RunHistory::Entry* entry = run_history.find_entry(next.run_id);
  return !run_catalog.has_started(next.run_id) ||
         (entry != nullptr && entry->is_reserved() && entry->run.run_uid == next.run_uid);
}

bool apply_command(ClusterState& state, const Command& command, Effects& effects,
                   std::uint32_t format_version) {
  const LogPosition position = state.position;
  expand_range(command, [&](const auto& next) {
    if (const FrameRecord* frame = state.find_frame(next.key)) prefetch_object(*frame);
  });
  if (expand_range(command,
                   [&](const auto& next) { apply_command(state, next, effects, format_version); }))
    return state.position != position;
  const std::size_t event_count = effects.events.size();
  const std::size_t receiver_count = effects.changed_receivers.size();
  Transition transition(state, effects, format_version);
  if (!std::visit(transition, command)) return false;
  if (state.partitions.size() > 1) transition.finish_receiver_moves(receiver_count);
  ++state.position;
  if (format_version <= kPositionalVersion) return true;
  // The lost decisions may have cancelled it.
  if (state.decision_loss.is_restoring()) {
    for (PartitionState& partition : state.partitions) partition.pending_run.reset();
  }
  for (const LedgerEvent& event : std::span(effects.events).subspan(event_count)) {
    state.operator_state.record_event(event, state);
  }
  return true;
}

bool is_valid_capacity(double capacity_hz) { return capacity_hz >= 1e-4 && capacity_hz <= 1e6; }

}  // namespace tfb
