#include "scheduler/copies/frame_requeuer.h"

#include <set>

#include "base/check.h"
#include "scheduler/copies/frame_mover.h"
#include "scheduler/copies/frame_sample.h"
#include "scheduler/copies/holder_selector.h"

namespace tfb {

namespace {

// In the order of preference.
struct Target {
  bool has_broken_path = false;
  bool is_stalled = false;  // Its workers may hang, or wait for a frame that fills their batch.
  bool has_last_delivery_failed = false;
  std::size_t frame_count = 0;
  ReceiverId receiver_id{};
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const Target&) const = default;
};

}  // namespace

void FrameRequeuer::advance_time(TimePoint now) {
  std::erase_if(write_times_,
                [&](const auto& entry) { return now - entry.second >= kWriteRetryDelay; });
  ++scan_index_;
  std::map<LogPosition, FrameKey> queue;
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto id = static_cast<ReceiverId>(index);
    const ReceiverReport& report = farm_.get_receiver(id).report;
    for (const RequeueRequest& request : report.workers.requeue_requests) {
      if (farm_.is_receiver_up(state_, id, now)) handle_request(report, request, now);
    }
    for (const FrameKey key : sample_frames(state_.receivers[index].requeued_frames, scan_index_)) {
      queue.emplace(state_.frames.at(key).copies.requeue_position, key);
    }
  }
  full_targets_.clear();
  extent_requests_.clear();
  if (!queue.empty()) assign_frames(queue, now);
}

bool FrameRequeuer::has_awaited_credit() const {
  return std::ranges::any_of(full_targets_,
                             [&](ReceiverId id) { return has_free_credit(state_, farm_, id); });
}

void FrameRequeuer::handle_request(const ReceiverReport& report, const RequeueRequest& request,
                                   TimePoint now) {
  const ReceiverId owner_id = report.receiver_id;
  const FrameRecord* frame = state_.find_frame(request.key);
  if (frame == nullptr || frame->receiver_id != owner_id) return;
  if (request.backup_attempt != AttemptId{}) {
    propose_command_(RequeueFrame{request.key, report.incarnation, report.view_position,
                                  request.backup_attempt, report.workers.are_deliveries_failing},
                     now);
  } else if (frame->copies.find_backup(owner_id) == nullptr &&
             state_.get_receiver(owner_id).accepts_frames() &&
             has_backup_capacity(state_, farm_, owner_id, *frame) &&
             write_times_.try_emplace({owner_id, request.key}, now).second) {
    propose_command_(AssignBackup{request.key, owner_id, owner_id}, now);
  }
}

void FrameRequeuer::assign_frames(const std::map<LogPosition, FrameKey>& queue, TimePoint now) {
  std::vector<ReceiverId> available_ids;
  std::set<Target> targets;
  for (std::size_t index = 0; index < state_.receivers.size(); ++index) {
    const auto id = static_cast<ReceiverId>(index);
    if (!state_.receivers[index].accepts_frames() || !farm_.is_receiver_up(state_, id, now))
      continue;
    available_ids.push_back(id);
    if (has_redelivery(id)) continue;
    if (!has_free_credit(state_, farm_, id)) {
      full_targets_.push_back(id);
      continue;
    }
    const WorkerReport& workers = farm_.get_receiver(id).report.workers;
    targets.insert({!farm_.find_broken_paths(state_, id, now).empty(), workers.is_stalled(),
                    workers.has_last_delivery_failed, state_.receivers[index].frames.size(), id});
  }
  const CopyInventory inventory(state_, farm_, now);
  std::map<RunId, OwnerRanking> rankings;
  std::map<RunId, std::size_t> request_counts;
  for (const auto& entry : queue) {
    const FrameKey key = entry.second;
    const OwnerRanking& ranking =
        rankings.try_emplace(key.run_id, state_, farm_, key.run_id, now).first->second;
    const auto can_take_frame = [&](ReceiverId id) {
      return has_free_credit(state_, farm_, id) && is_eligible(id, key, ranking, available_ids) &&
             find_offset(id, key);
    };
    if (is_copy_unlikely(inventory, key)) {
      if (const auto id = std::ranges::find_if(available_ids, can_take_frame);
          id != available_ids.end()) {
        assign_frame(key, *id, now);
        continue;
      }
    }
    std::size_t& request_count = request_counts[key.run_id];
    const bool can_request = request_count < kMaxWaitingFrameCount && !full_targets_.empty();
    if ((targets.empty() && !can_request) || inventory.list_copies(key).awaits_holders()) continue;
    const auto target = std::ranges::find_if(targets, can_take_frame, &Target::receiver_id);
    if (target != targets.end()) {
      assign_frame(key, targets.extract(target).value().receiver_id, now);
    } else if (request_count < kMaxWaitingFrameCount) {
      ++request_count;
      std::vector<ReceiverId> receiver_ids;
      std::ranges::transform(targets, std::back_inserter(receiver_ids), &Target::receiver_id);
      receiver_ids.insert(receiver_ids.end(), full_targets_.begin(), full_targets_.end());
      std::erase_if(receiver_ids,
                    [&](ReceiverId id) { return !is_eligible(id, key, ranking, available_ids); });
      extent_requests_.push_back({key, std::move(receiver_ids)});
    }
  }
}

// The attempt of such a frame mostly confirms its loss, so it need not wait for other redeliveries.
bool FrameRequeuer::is_copy_unlikely(const CopyInventory& inventory, FrameKey key) const {
  if (!state_.frames.at(key).copies.backups.empty()) return false;
  const PieceState pieces = inventory.list_copies(key).pieces;
  return pieces == PieceState::kUnverified || pieces == PieceState::kReleased;
}

// If one view had the requeue and the return, the former owner would keep the frame in its old
// extent, which the log gives to other frames.
std::optional<std::uint64_t> FrameRequeuer::find_offset(ReceiverId receiver_id,
                                                        FrameKey key) const {
  const FrameRecord& frame = state_.frames.at(key);
  if (receiver_id == frame.copies.retired_owner_id &&
      state_.get_receiver(receiver_id).profile.buffer_bytes != 0 &&
      farm_.get_receiver(receiver_id).report.view_position < frame.copies.requeue_position) {
    return std::nullopt;
  }
  return find_extent_offset(state_, farm_, receiver_id, frame.frame_bytes);
}

void FrameRequeuer::assign_frame(FrameKey key, ReceiverId receiver_id, TimePoint now) {
  const FrameRecord& frame = state_.frames.at(key);
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  AssignFrame command{key,
                      receiver_id,
                      receiver.incarnation,
                      receiver.assignment_count + 1,
                      farm_.get_receiver(receiver_id).report.credit_limit,
                      frame.frame_bytes,
                      frame.payload_bytes};
  command.extent_offset = find_offset(receiver_id, key).value();
  const bool is_assigned = propose_command_(command, now);
  check_invariant(is_assigned, "a requeued frame can be assigned to a receiver with credit");
}

// The log decides for the frames that the receiver's report does not cover yet.
bool FrameRequeuer::has_redelivery(ReceiverId receiver_id) const {
  const ReceiverReport& report = farm_.get_receiver(receiver_id).report;
  return report.workers.has_redelivery ||
         std::ranges::any_of(state_.get_receiver(receiver_id).frames, [&](FrameKey key) {
           const FrameRecord& frame = state_.frames.at(key);
           return state_.failures.contains(key) &&
                  (frame.attempt != AttemptId{} ||
                   frame.copies.slot_position > report.view_position);
         });
}

// A receiver that the frame has exhausted gets it again only if no other is available.
bool FrameRequeuer::is_eligible(ReceiverId receiver_id, FrameKey key, const OwnerRanking& ranking,
                                const std::vector<ReceiverId>& available_ids) const {
  const std::uint64_t frame_bytes = state_.frames.at(key).frame_bytes;
  const OwnerRank rank = ranking.find_best_rank(frame_bytes);
  const auto fits_slot = [&](ReceiverId id) {
    return ranking.is_eligible(id, rank) &&
           frame_bytes <= state_.get_receiver(id).profile.slot_bytes;
  };
  const auto is_untried = [&](ReceiverId id) {
    return fits_slot(id) && std::ranges::count(state_.failures.at(key).receivers, id) == 0;
  };
  return is_untried(receiver_id) ||
         (fits_slot(receiver_id) && std::ranges::none_of(available_ids, is_untried));
}

}  // namespace tfb
