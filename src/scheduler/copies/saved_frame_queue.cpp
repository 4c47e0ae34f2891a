#include "scheduler/copies/saved_frame_queue.h"

#include "base/check.h"
#include "scheduler/copies/frame_mover.h"
#include "scheduler/state/restored_size.h"
#include "scheduler/state/usable_slots.h"

namespace tfb {

namespace {

// A receiver's silence or backoff changes with time alone. It is well below credit_wait, after
// which a reservation expires.
constexpr Duration kQueueCheckPeriod = 50ms;
// These bound a step to about 2 ms.
constexpr std::size_t kMaxStepQueuedFrameCount = 512;
constexpr std::size_t kMaxStepRunCount = kMaxPartitionCount;
constexpr std::size_t kMaxStepSkipCount = 4096;

bool needs_owner(const FrameRecord* frame) {
  return frame != nullptr && frame->is_saved && !frame->get_primary_id();
}

}  // namespace

SavedFrameQueue::SavedFrameQueue(const ClusterState& state, const FarmMonitor& farm,
                                 std::deque<FrameDispatcher>& dispatchers,
                                 ProposeCommand propose_command)
    : state_(state),
      farm_(farm),
      dispatchers_(dispatchers),
      propose_command_(std::move(propose_command)) {
  scan_frames();
}

void SavedFrameQueue::scan_frames() {
  if (!scan_key_) return;
  auto entry = state_.frames.lower_bound(*scan_key_);
  for (std::size_t count = 0; count < kMaxStepSkipCount && entry != state_.frames.end();
       ++count, ++entry) {
    if (needs_owner(&entry->second)) add_frame(entry->first);
  }
  scan_key_ = entry == state_.frames.end() ? std::nullopt : std::optional(entry->first);
}

void SavedFrameQueue::add_frame(FrameKey key) {
  runs_[key.run_id].frame_ids.insert(key.frame_id);
  check_time_ = kLongAgo;
}

void SavedFrameQueue::record_effects(const Effects& effects) {
  for (const FrameKey key : effects.disowned_frames) add_frame(key);
  for (const LedgerEvent& event : effects.events) {
    const auto* save = std::get_if<FrameSaved>(&event);
    if (save != nullptr && save->receiver_id == kUnknownReceiverId) add_frame(save->key);
    if (!std::holds_alternative<RunChanged>(event)) continue;
    for (auto& [run_id, queue] : runs_) queue.ranking.reset();
    check_time_ = kLongAgo;
  }
}

std::vector<ExtentRequest> SavedFrameQueue::assign_frames(TimePoint now) {
  scan_frames();
  if (runs_.empty()) return {};
  const bool is_full_check = now >= check_time_ && check_pacer_.is_due(now);
  const std::vector<ReceiverId> ready_ids = take_ready_receivers(is_full_check, now);
  if (ready_ids.empty() && !is_full_check) return {};
  const std::size_t run_count = std::min(runs_.size(), kMaxStepRunCount);
  std::vector<ExtentRequest> requests;
  step_frame_count_ = 0;
  auto run = runs_.lower_bound(next_run_id_);
  for (std::size_t count = 0; count < run_count && step_frame_count_ < kMaxStepQueuedFrameCount;
       ++count) {
    if (run == runs_.end()) run = runs_.begin();
    RunQueue& queue = run->second;
    if (is_full_check || !queue.ranking) queue.ranking.emplace(state_, farm_, run->first, now);
    Pass pass{run->first, queue, ready_ids};
    const FrameId next_id = visit_frames(pass, 0, kMaxWaitingFrameCount, now);
    for (const FrameKey key : pass.skipped_keys) {
      if (is_full_check) requests.push_back(create_extent_request(key, *queue.ranking, now));
    }
    // A frame that can be assigned must not wait behind those that cannot.
    if (next_id != 0 && !ready_ids.empty()) {
      queue.resume_id =
          visit_frames(pass, std::max(next_id, queue.resume_id),
                       is_full_check ? kMaxStepSkipCount / run_count : kMaxWaitingFrameCount, now);
    }
    run = queue.frame_ids.empty() ? runs_.erase(run) : std::next(run);
  }
  next_run_id_ = run == runs_.end() ? 0 : run->first;
  if (is_full_check) {
    check_time_ = now + kQueueCheckPeriod;
    check_pacer_.record_scan(run_count * state_.receivers.size(), now);
  }
  if (step_frame_count_ >= kMaxStepQueuedFrameCount) check_time_ = kLongAgo;
  return requests;
}

// A saved frame cannot be reassigned, so it waits for a trusted receiver.
std::vector<ReceiverId> SavedFrameQueue::take_ready_receivers(bool is_full_check, TimePoint now) {
  std::vector<ReceiverId> ids;
  const auto add_if_ready = [&](ReceiverId id) {
    if (state_.get_receiver(id).accepts_frames() && has_free_credit(state_, farm_, id) &&
        get_dispatcher(id).is_trusted(id, now)) {
      ids.push_back(id);
    }
  };
  if (is_full_check) {
    for (std::uint32_t index = 0; index < state_.receivers.size(); ++index)
      add_if_ready(ReceiverId{index});
  } else {
    std::ranges::for_each(changed_ids_, add_if_ready);
  }
  changed_ids_.clear();
  return ids;
}

FrameId SavedFrameQueue::visit_frames(Pass& pass, FrameId first_id, std::size_t max_skip_count,
                                      TimePoint now) {
  std::set<FrameId>& frame_ids = pass.queue.frame_ids;
  pass.skipped_keys.clear();
  auto next = frame_ids.lower_bound(first_id);
  while (next != frame_ids.end() && pass.skipped_keys.size() < max_skip_count &&
         step_frame_count_ < kMaxStepQueuedFrameCount) {
    const FrameKey key{pass.run_id, *next};
    const FrameRecord* frame = state_.find_frame(key);
    // Only the oldest frames have reservations, which make space that a smaller frame lacks.
    if (first_id == 0) pass.min_refused_bytes.clear();
    if (!needs_owner(frame) || try_assign_frame(pass, key, *frame, now)) {
      next = frame_ids.erase(next);
      ++step_frame_count_;
    } else {
      pass.skipped_keys.push_back(key);
      ++next;
    }
  }
  return next == frame_ids.end() ? 0 : *next;
}

bool SavedFrameQueue::try_assign_frame(Pass& pass, FrameKey key, const FrameRecord& frame,
                                       TimePoint now) {
  if (pass.receiver_ids.empty() || !state_.has_known_source(key)) return false;
  const OwnerRanking& ranking = pass.queue.ranking.value();
  std::uint64_t frame_bytes = frame.frame_bytes;
  if (frame.copies.retired_owner_id == kUnknownReceiverId &&
      ranking.find_best_rank(frame_bytes) == OwnerRank::kNone) {
    frame_bytes = cap_restored_size(state_, frame_bytes, frame.payload_bytes);
  }
  const OwnerRank rank = ranking.find_best_rank(frame_bytes);
  std::uint64_t& min_refused_bytes =
      pass.min_refused_bytes.try_emplace(rank, UINT64_MAX).first->second;
  if (frame_bytes >= min_refused_bytes) return false;
  for (FrameDispatcher& dispatcher : dispatchers_)
    dispatcher.get_extents().collect_reservation(key);
  const bool is_of_other_run = rank == OwnerRank::kActiveRun && state_.partitions.size() > 1;
  // The least loaded receiver, and of equals the one with the most time before its turn.
  const auto get_order = [&](ReceiverId id) {
    const ReceiverRecord& receiver = state_.get_receiver(id);
    return std::pair(receiver.frames.size(), UINT64_MAX - receiver.next_turn);
  };
  std::optional<ReceiverId> best_id;
  for (const ReceiverId id : pass.receiver_ids) {
    if ((!best_id || get_order(id) <= get_order(*best_id)) && ranking.is_eligible(id, rank) &&
        has_free_credit(state_, farm_, id) &&
        get_dispatcher(id).get_extents().fits_frame(id, frame_bytes) &&
        (!is_of_other_run || has_room_for_other_run(id))) {
      best_id = id;
    }
  }
  if (!best_id) {
    min_refused_bytes = frame_bytes;
    return false;
  }
  const ReceiverRecord& receiver = state_.get_receiver(*best_id);
  AssignFrame command{key,
                      *best_id,
                      receiver.incarnation,
                      receiver.assignment_count + 1,
                      farm_.get_receiver(*best_id).report.credit_limit,
                      frame_bytes,
                      frame.payload_bytes};
  command.extent_offset =
      get_dispatcher(*best_id).get_extents().get_extent_offset(*best_id, frame_bytes);
  const bool is_assigned = propose_command_(command, now);
  check_invariant(is_assigned, "a saved frame can be assigned to a receiver with credit");
  if (is_of_other_run) other_run_keys_[*best_id] = key;
  return true;
}

// A backlog of another run's frames must not make the receiver's own run refuse frames. So beyond
// half of its buffer, the receiver takes them one at a time.
bool SavedFrameQueue::has_room_for_other_run(ReceiverId receiver_id) const {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  if (2 * receiver.frames.size() < receiver.profile.slot_count &&
      2 * count_used_bytes(receiver) <= receiver.profile.buffer_bytes) {
    return true;
  }
  const auto latest = other_run_keys_.find(receiver_id);
  const FrameRecord* frame =
      latest == other_run_keys_.end() ? nullptr : state_.find_frame(latest->second);
  return frame == nullptr || frame->receiver_id != receiver_id;
}

// A receiver that no run selects gets no new frames, so it needs no reservation.
ExtentRequest SavedFrameQueue::create_extent_request(FrameKey key, const OwnerRanking& ranking,
                                                     TimePoint now) const {
  ExtentRequest request{key};
  if (!state_.has_known_source(key)) return request;
  const OwnerRank rank = ranking.find_best_rank(state_.frames.at(key).frame_bytes);
  for (std::uint32_t index = 0; index < state_.receivers.size(); ++index) {
    const ReceiverId id{index};
    const ReceiverRecord& receiver = state_.receivers[index];
    if (receiver.profile.buffer_bytes != 0 && receiver.is_selected && receiver.accepts_frames() &&
        ranking.is_eligible(id, rank) && farm_.is_receiver_up(state_, id, now)) {
      request.receiver_ids.push_back(id);
    }
  }
  return request;
}

}  // namespace tfb
