#include "scheduler/distribution/view_publisher.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "protocol/frame_group.h"
#include "scheduler/distribution/view_entries.h"
#include "scheduler/distribution/view_filter.h"
#include "scheduler/state/claim_rules.h"

namespace tfb {

namespace {

// Keeps one round short enough for the Raft timers.
constexpr std::size_t kMaxViewsPerRound = 256;

// See ViewEntries::get_cost.
constexpr std::size_t kMaxPartCost = 2048;
constexpr std::size_t kMaxRoundCost = 2 * kMaxPartCost;
constexpr std::size_t kMaxWholeViewSize = 32;

std::size_t count_entries(const ReceiverRecord& receiver) {
  return receiver.frames.size() + receiver.backups.size();
}

// Returns them in ascending order.
std::vector<FrameKey> take_part_keys(std::deque<FrameKey>& unsent_keys, std::size_t max_count) {
  const auto end =
      unsent_keys.begin() + std::min<std::ptrdiff_t>(std::ssize(unsent_keys), max_count);
  std::vector<FrameKey> keys(unsent_keys.begin(), end);
  unsent_keys.erase(unsent_keys.begin(), end);
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  return keys;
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
  congested_.erase(connection);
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
    subscribers_.at(connection).unsent_keys.reset();
    index_subscriber(connection);
  }
}

bool ViewPublisher::is_any_view_in_parts(std::span<const ReceiverId> receiver_ids) {
  return has_sent_part_ && std::ranges::any_of(receiver_ids, [&](ReceiverId receiver_id) {
           return std::ranges::any_of(get_connections(receiver_id), [&](ConnectionId connection) {
             return subscribers_.at(connection).unsent_keys.has_value();
           });
         });
}

void ViewPublisher::record_changes(std::span<const ReceiverId> receiver_ids,
                                   const std::optional<std::vector<FrameKey>>& keys) {
  for (const ReceiverId receiver_id : std::set(receiver_ids.begin(), receiver_ids.end())) {
    const std::size_t max_count = 2 * count_entries(state_.get_receiver(receiver_id));
    for (const ConnectionId connection : get_connections(receiver_id)) {
      auto& unsent_keys = subscribers_.at(connection).unsent_keys;
      if (keys && unsent_keys && unsent_keys->size() + keys->size() <= max_count) {
        unsent_keys->insert(unsent_keys->end(), keys->begin(), keys->end());
      } else {
        unsent_keys.reset();
      }
    }
  }
}

void ViewPublisher::discard_parts() {
  for (auto& entry : subscribers_) entry.second.unsent_keys.reset();
}

void ViewPublisher::mark_all_changed() {
  registered_.clear();
  unregistered_.clear();
  for (const auto& entry : subscribers_) index_subscriber(entry.first);
}

void ViewPublisher::record_round_trip(ConnectionId connection, Duration round_trip) {
  if (const auto entry = subscribers_.find(connection); entry != subscribers_.end())
    entry->second.round_trip = round_trip;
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
  std::erase_if(congested_, [&](ConnectionId connection) {
    if (output_.is_node_congested(connection)) return false;
    mark_outdated(connection);
    return true;
  });
  std::size_t cost = 0;
  for (std::size_t count = 0;
       count < kMaxViewsPerRound && cost < kMaxRoundCost && !outdated_.empty(); ++count) {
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
    if (output_.is_node_congested(connection)) {
      congested_.insert(connection);
      continue;
    }
    subscriber.point.reset();
    ReceiverView view = create_view(subscriber.receiver_id);
    view.timestamp = timestamp;
    if (subscriber.receiver_id) {
      const ReceiverRecord& record = state_.get_receiver(view.receiver_id);
      view.max_group_size = get_max_group_size(get_frame_rate_hz(record.partition_index),
                                               view.capacity_hz, record.profile.slot_count);
      view.timestamp.has_slow_path =
          get_idle_slot_fraction(record, subscriber.round_trip / 2) > kSlowPathIdleSlotFraction;
    }
    cost += send_view(connection, subscriber, std::move(view));
  }
}

std::size_t ViewPublisher::send_view(ConnectionId connection, Subscriber& subscriber,
                                     ReceiverView view) {
  open_runs_.add_to_view(view, subscriber.receiver_id, subscriber.sender_names_checksum);
  ViewEntries entries(state_, view);
  const ReceiverRecord* receiver =
      subscriber.receiver_id ? &state_.get_receiver(*subscriber.receiver_id) : nullptr;
  if (receiver == nullptr || count_entries(*receiver) <= kMaxWholeViewSize) {
    subscriber.unsent_keys.reset();
    if (receiver != nullptr) entries.add_all_entries();
    output_.send_to_node(connection, encode(ReceiverMessage{std::move(view)}));
    return 0;
  }
  has_sent_part_ = true;
  const bool is_first = !subscriber.unsent_keys;
  if (is_first) subscriber.unsent_keys = entries.list_keys();
  std::deque<FrameKey>& unsent_keys = *subscriber.unsent_keys;
  std::vector<FrameKey> keys = take_part_keys(unsent_keys, kMaxPartCost);
  const auto end = keys.begin() + entries.add_entries(keys, kMaxPartCost);
  unsent_keys.insert(unsent_keys.begin(), end, keys.end());
  keys.erase(end, keys.end());
  if (!unsent_keys.empty()) mark_outdated(connection);
  const std::size_t cost = entries.get_cost();
  output_.send_to_node(
      connection, encode(ReceiverMessage{
                      ViewPart{is_first, unsent_keys.empty(), std::move(keys), std::move(view)}}));
  return cost;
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
  view.epoch_id = state_.lineage.epoch_id;
  view.requeued_frame_count = receiver.requeued_frames.size();
  view.is_run_active = state_.has_active_run();
  view.capacity_hz = receiver.capacity_hz;
  view.lease_token = receiver.lease_token;
  view.retirement_position = receiver.retirement_position;
  view.replacement_position = receiver.replacement_position;
  view.loss_position = state_.decision_loss.command_position;
  view.restored_run_position = restored_run_position_;
  std::ranges::copy(get_verdicts(state_, *receiver_id), std::back_inserter(view.verdicts));
  view.copy_token = receiver.copy_token;
  view.cluster_uid = state_.decision_loss.cluster_uid;
  view.path_test = state_.path_test;
  view.worker_fault = receiver.worker_fault;
  return view;
}

}  // namespace tfb
