#include "scheduler/distribution/view_publisher.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"

namespace tfb {

namespace {

// Keeps one round short enough for the Raft timers.
constexpr std::size_t kMaxViewsPerRound = 256;

void describe_attempt(const ClusterState& state, std::optional<ReceiverId> source_id,
                      ListedFrame& frame) {
  frame.senders = state.run_senders.at(frame.key.run_id);
  frame.piece_ids = state.get_piece_ids(frame.key.run_id);
  if (source_id) frame.source = state.get_copy_source(frame.key, *source_id);
  if (source_id || !state.frames.at(frame.key).is_saved) return;
  for (const SenderId id : frame.senders) {
    frame.sender_names.push_back(state.senders.at(to_integer(id)).profile.name);
  }
}

// The target of a move lists the frame as unsaved, so that it never offers an older copy of it.
void describe_moves(const ClusterState& state, ReceiverView& view) {
  view.worker_fault = state.get_receiver(view.receiver_id).worker_fault;
  for (ListedFrame& frame : view.frames) {
    const auto move = state.moves.find(frame.key);
    if (move != state.moves.end()) frame.fence = move->second.attempt;
    const auto deferral = state.deferrals.find(frame.key);
    if (deferral != state.deferrals.end()) frame.fence = deferral->second;
    const auto failures = state.failures.find(frame.key);
    if (failures == state.failures.end()) continue;
    frame.is_quarantine_allowed = failures->second.is_quarantine_allowed;
    frame.delivery_counts = failures->second.counts;
  }
  for (const auto& [key, move] : state.moves) {
    if (move.receiver_id != view.receiver_id) continue;
    const FrameRecord& frame = state.frames.at(key);
    view.frames.push_back({.key = key,
                           .attempt = move.attempt,
                           .frame_bytes = frame.frame_bytes,
                           .fence = move.attempt});
    describe_attempt(state, move.source ? move.source->holder_id : frame.receiver_id,
                     view.frames.back());
  }
}

// For a frame that a receiver had at `position`. A run whose start is open has no known ids yet.
// The `position` of a frame that release 0.2.0 recorded as orphaned follows its gap.
bool is_conflicting(const ClusterState& state, FrameKey key, LogPosition position,
                    bool is_orphaned) {
  return (is_orphaned || state.decision_loss.find_original_gap(position) != nullptr) &&
         state.decision_loss.has_started_after(key.run_id, position) &&
         (state.is_run_start_open ? state.history.find_outcome(key).has_value()
                                  : state.is_frame_key_used(key));
}

}  // namespace

ViewPublisher::ViewPublisher(const ClusterState& state, ReplicaOutput& output)
    : state_(state), output_(output) {}

void ViewPublisher::add_subscriber(ConnectionId connection, const SubscribeReceiver& subscription) {
  remove_subscriber(connection);
  const NodeKnowledge& knowledge = subscription.knowledge;
  Subscriber& subscriber = subscribers_[connection] = {subscription.name, knowledge.position};
  for (const KnownFrame& frame : knowledge.frames) {
    subscriber.frame_positions.push_back({frame.key, knowledge.position});
  }
  for (std::size_t index = 0; index < knowledge.orphaned_frames.size(); ++index) {
    const LogPosition position = knowledge.get_lost_position(index);
    subscriber.frame_positions.push_back({knowledge.orphaned_frames[index],
                                          position != 0 ? position : knowledge.position,
                                          /*is_orphaned=*/true});
  }
  index_subscriber(connection);
}

std::optional<ReceiverId> ViewPublisher::remove_subscriber(ConnectionId connection) {
  const auto entry = subscribers_.find(connection);
  if (entry == subscribers_.end()) return std::nullopt;
  const std::optional<ReceiverId> receiver_id = entry->second.receiver_id;
  unregistered_.erase({entry->second.name, connection});
  if (entry->second.is_outdated) std::erase(outdated_, connection);
  subscribers_.erase(entry);
  if (!receiver_id) return std::nullopt;
  Connections& connections = get_connections(*receiver_id);
  connections.erase(std::find(connections.begin(), connections.end(), connection));
  return connections.empty() ? receiver_id : std::nullopt;
}

void ViewPublisher::mark_changed(ReceiverId receiver_id) {
  for (const ConnectionId connection : get_connections(receiver_id)) mark_outdated(connection);
  if (unregistered_.empty()) return;
  const std::string& name = state_.get_receiver(receiver_id).profile.name;
  for (auto entry = unregistered_.lower_bound({name, ConnectionId{}});
       entry != unregistered_.end() && entry->first == name; entry = unregistered_.erase(entry)) {
    index_subscriber(entry->second);
  }
}

void ViewPublisher::mark_all_changed() {
  registered_.clear();
  unregistered_.clear();
  for (const auto& entry : subscribers_) index_subscriber(entry.first);
}

void ViewPublisher::send_views() {
  const DecisionLoss& loss = state_.decision_loss;
  if (std::exchange(loss_command_count_, loss.command_count) != loss.command_count) {
    mark_all_changed();
  }
  if (loss.command_count != 0) mark_changed_conflicts();
  for (std::size_t count = 0; count < kMaxViewsPerRound && !outdated_.empty(); ++count) {
    Subscriber& subscriber = subscribers_.at(outdated_.front());
    subscriber.is_outdated = false;
    // A receiver that knows of lost decisions waits for their restoration.
    const PositionGap* gap = loss.find_original_gap(subscriber.known_position);
    if (gap == nullptr || gap->is_loss_recorded) {
      ReceiverView view = create_view(subscriber.receiver_id);
      view.gap_end_position = gap != nullptr ? gap->last : 0;
      view.conflicting_frames = subscriber.sent_conflicts = list_conflicts(subscriber);
      output_.send_to_node(outdated_.front(), encode(ReceiverMessage{std::move(view)}));
    }
    outdated_.pop_front();
  }
}

// A run takes keys without a change to the receivers that have orphaned frames with them: with its
// range, or with each outcome while its start is open.
void ViewPublisher::mark_changed_conflicts() {
  const RunInfo& run = state_.run;
  const RunRange range{run.run_id, run.first_frame_id, run.end_frame_id, state_.is_run_start_open};
  if (std::exchange(checked_range_, range) == range && !state_.is_run_start_open) return;
  for (const auto& [connection, subscriber] : subscribers_) {
    if (list_conflicts(subscriber) != subscriber.sent_conflicts) mark_outdated(connection);
  }
}

std::vector<FrameKey> ViewPublisher::list_conflicts(const Subscriber& subscriber) const {
  std::vector<FrameKey> keys;
  for (const auto& [key, position, is_orphaned] : subscriber.frame_positions) {
    if (is_conflicting(state_, key, position, is_orphaned)) keys.push_back(key);
  }
  return keys;
}

void ViewPublisher::index_subscriber(ConnectionId connection) {
  Subscriber& subscriber = subscribers_.at(connection);
  const auto entry = state_.receiver_ids.find(subscriber.name);
  if (entry == state_.receiver_ids.end()) {
    subscriber.receiver_id.reset();
    unregistered_.emplace(subscriber.name, connection);
  } else {
    subscriber.receiver_id = entry->second;
    get_connections(entry->second).push_back(connection);
  }
  mark_outdated(connection);
}

void ViewPublisher::mark_outdated(ConnectionId connection) {
  if (!std::exchange(subscribers_.at(connection).is_outdated, true))
    outdated_.push_back(connection);
}

ViewPublisher::Connections& ViewPublisher::get_connections(ReceiverId receiver_id) {
  registered_.resize(state_.receivers.size());
  return registered_.at(to_integer(receiver_id));
}

ReceiverView ViewPublisher::create_view(std::optional<ReceiverId> receiver_id) const {
  if (!receiver_id) return {.position = state_.position};
  const ReceiverRecord& receiver = state_.get_receiver(*receiver_id);
  ReceiverView view{state_.position,           *receiver_id,
                    receiver.incarnation,      receiver.process_token,
                    receiver.is_shutting_down, receiver.is_retired,
                    receiver.assignment_count, receiver.probe_position};
  for (const FrameKey key : receiver.frames) {
    const FrameRecord& frame = state_.frames.at(key);
    view.frames.push_back(
        {key, frame.attempt, frame.is_saved, frame.frame_bytes, {}, frame.is_incomplete()});
    if (frame.attempt != AttemptId{})
      describe_attempt(state_, frame.copies.source_id, view.frames.back());
  }
  for (const FrameKey key : receiver.backups) {
    const FrameRecord& frame = state_.frames.at(key);
    for (const BackupRecord& backup : frame.copies.backups) {
      if (backup.holder_id != receiver_id) continue;
      view.backups.push_back({key, backup.attempt, backup.is_saved, frame.frame_bytes});
      if (!backup.is_saved) describe_attempt(state_, backup.source_id, view.backups.back());
    }
  }
  view.capacity_hz = receiver.capacity_hz;
  view.loss_position = state_.decision_loss.command_position;
  view.copy_token = receiver.copy_token;
  view.path_test = state_.path_test;
  describe_moves(state_, view);
  return view;
}

}  // namespace tfb
