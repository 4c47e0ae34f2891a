#include "scheduler/distribution/view_publisher.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "base/codec.h"
#include "protocol/frame_group.h"
#include "protocol/sender_lists.h"
#include "scheduler/state/claim_rules.h"

namespace tfb {

namespace {

// Keeps one round short enough for the Raft timers.
constexpr std::size_t kMaxViewsPerRound = 256;

ListedFrame describe_frame(const ClusterState& state, FrameKey key, const FrameRecord& record,
                           AttemptId attempt, bool is_saved) {
  return {.key = key,
          .attempt = attempt,
          .is_saved = is_saved,
          .frame_bytes = record.frame_bytes,
          .run_uid = state.run_history.get_run_uid(key.run_id),
          .frame_digest = record.frame_digest,
          .payload_bytes = record.is_incomplete() ? 0 : record.payload_bytes};
}

void describe_attempt(const ClusterState& state, std::optional<ReceiverId> source_id,
                      ListedFrame& frame) {
  frame.senders = state.get_senders(frame.key);
  frame.piece_ids = state.get_piece_ids(frame.key);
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
    frame.has_exhausted_receiver = !failures->second.receivers.empty();
  }
  for (const auto& [key, move] : state.moves) {
    if (move.receiver_id != view.receiver_id) continue;
    const FrameRecord& frame = state.frames.at(key);
    view.frames.push_back(describe_frame(state, key, frame, move.attempt, /*is_saved=*/false));
    view.frames.back().fence = move.attempt;
    describe_attempt(state, move.source ? move.source->holder_id : frame.receiver_id,
                     view.frames.back());
  }
}

void describe_extents(const ReceiverRecord& receiver, ReceiverView& view) {
  if (receiver.extents.entries.empty()) return;
  std::vector<FrameExtent> entries = receiver.extents.entries;
  std::ranges::sort(entries, {}, &FrameExtent::key);
  for (ListedFrame& frame : view.frames) {
    const auto entry = std::ranges::lower_bound(entries, frame.key, {}, &FrameExtent::key);
    if (entry != entries.end() && entry->key == frame.key) frame.extent = entry->extent;
  }
}

}  // namespace

ViewPublisher::ViewPublisher(const ClusterState& state, ReplicaOutput& output)
    : state_(state), output_(output) {}

void ViewPublisher::add_subscriber(ConnectionId connection, const SubscribeReceiver& subscription) {
  remove_subscriber(connection);
  subscribers_[connection] = {subscription.name, subscription.knowledge.get_point(),
                              subscription.sender_names_checksum};
  index_subscriber(connection);
}

std::optional<ReceiverId> ViewPublisher::remove_subscriber(ConnectionId connection) {
  const auto entry = subscribers_.find(connection);
  if (entry == subscribers_.end()) return std::nullopt;
  const std::optional<ReceiverId> receiver_id = entry->second.receiver_id;
  unregistered_.erase({entry->second.name, connection});
  if (entry->second.is_outdated) std::erase(outdated_, connection);
  waiting_.erase(connection);
  subscribers_.erase(entry);
  if (!receiver_id) return std::nullopt;
  Connections& connections = get_connections(*receiver_id);
  connections.erase(std::find(connections.begin(), connections.end(), connection));
  return connections.empty() ? receiver_id : std::nullopt;
}

void ViewPublisher::mark_changed(ReceiverId receiver_id) {
  for (const ConnectionId connection : get_connections(receiver_id)) mark_outdated(connection);
  if (unregistered_.empty() || state_.get_receiver(receiver_id).has_left) return;
  const std::string& name = state_.get_receiver(receiver_id).profile.name;
  for (auto entry = unregistered_.lower_bound({name, ConnectionId{}});
       entry != unregistered_.end() && entry->first == name; entry = unregistered_.erase(entry)) {
    index_subscriber(entry->second);
  }
}

void ViewPublisher::forget_receiver(ReceiverId receiver_id) {
  for (const ConnectionId connection : std::exchange(get_connections(receiver_id), {})) {
    index_subscriber(connection);
  }
}

void ViewPublisher::mark_all_changed() {
  registered_.clear();
  unregistered_.clear();
  for (const auto& entry : subscribers_) index_subscriber(entry.first);
}

void ViewPublisher::send_views(ViewTimestamp timestamp,
                               const std::function<double(PartitionIndex)>& get_frame_rate_hz) {
  const LogPosition restored_run_position = get_restored_run_position(state_);
  if (std::exchange(restored_run_position_, restored_run_position) != restored_run_position) {
    mark_all_changed();
  }
  if (std::exchange(checked_position_, state_.position) != state_.position) {
    for (const ConnectionId connection : std::exchange(waiting_, {})) mark_outdated(connection);
    if (open_runs_.update_runs()) mark_all_changed();
  }
  for (std::size_t count = 0; count < kMaxViewsPerRound && !outdated_.empty(); ++count) {
    const ConnectionId connection = outdated_.front();
    outdated_.pop_front();
    Subscriber& subscriber = subscribers_.at(connection);
    subscriber.is_outdated = false;
    // A view from before the loss would make the receiver delete the copies that the log lacks.
    if (subscriber.point && !state_.has_point(*subscriber.point) &&
        !state_.is_loss_recorded(*subscriber.point)) {
      waiting_.insert(connection);
      continue;
    }
    subscriber.point.reset();
    ReceiverView view = create_view(subscriber.receiver_id);
    view.timestamp = timestamp;
    if (subscriber.receiver_id) {
      view.max_group_size = get_max_group_size(
          get_frame_rate_hz(state_.get_receiver(view.receiver_id).partition_index),
          view.capacity_hz, state_.get_receiver(view.receiver_id).profile.slot_count);
    }
    pack_sender_lists(view.frames);
    open_runs_.add_to_view(view, subscriber.sender_names_checksum);
    output_.send_to_node(connection, encode(ReceiverMessage{std::move(view)}));
  }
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
  if (!receiver_id) {
    return {.position = state_.position,
            .loss_position = state_.decision_loss.command_position,
            .epoch_id = state_.lineage.epoch_id};
  }
  const ReceiverRecord& receiver = state_.get_receiver(*receiver_id);
  ReceiverView view{state_.position,           *receiver_id,
                    receiver.incarnation,      receiver.process_token,
                    receiver.is_shutting_down, receiver.is_retired,
                    receiver.assignment_count, receiver.probe_position};
  view.frames.reserve(receiver.frames.size());
  auto entry = state_.frames.end();
  for (const FrameKey key : receiver.frames) {
    // The records of a group are adjacent.
    if (entry == state_.frames.end() || ++entry == state_.frames.end() || entry->first != key)
      entry = state_.frames.find(key);
    check_invariant(entry != state_.frames.end(), "a receiver's frame has a record");
    const FrameRecord& frame = entry->second;
    view.frames.push_back(describe_frame(state_, key, frame, frame.attempt, frame.is_saved));
    view.frames.back().is_incomplete = frame.is_incomplete();
    if (frame.attempt != AttemptId{})
      describe_attempt(state_, frame.copies.source_id, view.frames.back());
  }
  for (const FrameKey key : receiver.backups) {
    const FrameRecord& frame = state_.frames.at(key);
    for (const BackupRecord& backup : frame.copies.backups) {
      if (backup.holder_id != receiver_id) continue;
      view.backups.push_back(describe_frame(state_, key, frame, backup.attempt, backup.is_saved));
      if (!backup.is_saved) describe_attempt(state_, backup.source_id, view.backups.back());
    }
  }
  view.epoch_id = state_.lineage.epoch_id;
  view.requeued_frame_count = receiver.requeued_frames.size();
  view.is_run_active = state_.has_active_run();
  view.capacity_hz = receiver.capacity_hz;
  view.lease_token = receiver.lease_token;
  view.retirement_position = receiver.retirement_position;
  view.loss_position = state_.decision_loss.command_position;
  view.restored_run_position = restored_run_position_;
  std::ranges::copy(get_verdicts(state_, *receiver_id), std::back_inserter(view.verdicts));
  view.copy_token = receiver.copy_token;
  view.cluster_uid = state_.decision_loss.cluster_uid;
  view.path_test = state_.path_test;
  describe_moves(state_, view);
  describe_extents(receiver, view);
  return view;
}

}  // namespace tfb
