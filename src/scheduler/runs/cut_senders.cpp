#include "scheduler/runs/cut_senders.h"

#include <set>

namespace tfb {

namespace {

std::vector<SenderId> select_senders_above(const std::map<SenderId, std::size_t>& receiver_counts,
                                           std::size_t threshold) {
  std::vector<SenderId> senders;
  for (const auto& [sender_id, receiver_count] : receiver_counts) {
    if (receiver_count > threshold) senders.push_back(sender_id);
  }
  return senders;
}

}  // namespace

std::vector<SenderId> list_unreachable_senders(const ClusterState& state,
                                               const PartitionState& partition,
                                               const FarmMonitor& farm) {
  std::map<SenderId, std::size_t> receiver_counts;
  std::size_t in_service_count = 0;
  for (const auto& [name, receiver_id] : state.receiver_ids) {
    const ReceiverRecord& receiver = state.get_receiver(receiver_id);
    if (!partition.has_receiver(receiver) || !receiver.is_in_service() ||
        !receiver.is_presumed_up())
      continue;
    ++in_service_count;
    for (const SenderId id : farm.get_receiver(receiver_id).report.disconnected_senders) {
      ++receiver_counts[id];
    }
  }
  return select_senders_above(receiver_counts, in_service_count / 2);
}

std::vector<SenderId> list_cut_senders(const ClusterState& state, const FrameTracker& tracker,
                                       const FarmMonitor& farm, TimePoint now) {
  std::map<SenderId, std::size_t> receiver_counts;
  for (const auto& [name, receiver_id] : state.receiver_ids) {
    std::set<SenderId> stalling_senders;
    for (const SlotReport& slot : farm.get_receiver(receiver_id).report.slots) {
      if (!slot.forecast || !slot.forecast->is_stalled ||
          tracker.get_age(slot.key, now) <= farm.get_timing().drop_margin) {
        continue;
      }
      const std::vector<SenderId>& senders =
          slot.overdue_senders.empty() ? slot.missing_senders : slot.overdue_senders;
      stalling_senders.insert(senders.begin(), senders.end());
    }
    for (const SenderId id : stalling_senders) ++receiver_counts[id];
  }
  std::vector<SenderId> senders;
  // The fault of a single path may be the receiver's.
  std::ranges::set_union(select_senders_above(receiver_counts, 1),
                         list_unreachable_senders(state, tracker.get_partition(), farm),
                         std::back_inserter(senders));
  return senders;
}

}  // namespace tfb
