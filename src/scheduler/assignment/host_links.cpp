#include "scheduler/assignment/host_links.h"

#include <algorithm>

#include "base/overloaded.h"

namespace tfb {

void HostLinks::update_receiver(ReceiverId receiver_id, bool is_usable) {
  const std::string_view endpoint = state_.get_receiver(receiver_id).copy_address;
  const std::string_view address = endpoint.substr(0, endpoint.rfind(':'));
  receiver_links_.resize(state_.receivers.size());
  is_usable_.resize(state_.receivers.size());
  auto& entry = receiver_links_[to_integer(receiver_id)];
  if (is_usable_[to_integer(receiver_id)] && --(*entry)->second.usable_count == 0)
    --usable_link_count_;
  if (!entry || (*entry)->first != address) {
    if (entry && --(*entry)->second.receiver_count == 0) links_.erase(*entry);
    entry = links_.emplace(address, Link{}).first;
    ++(*entry)->second.receiver_count;
  }
  is_usable_[to_integer(receiver_id)] = is_usable;
  if (is_usable && (*entry)->second.usable_count++ == 0) ++usable_link_count_;
}

// Without the margin, a host with several turns due would get frames at the whole rate of its link,
// and a queue there would never drain.
void HostLinks::reserve_link(ReceiverId receiver_id, std::uint64_t frame_bytes, TimePoint now) {
  Link* const link = find_link(receiver_id);
  if (link == nullptr) return;
  link->receiver_id = receiver_id;
  link->reserved_duration =
      scale_duration(farm_.get_wire_time(receiver_id, frame_bytes), kLagMargin);
  link->idle_time = std::min(std::max(link->idle_time, now) + link->reserved_duration,
                             now + farm_.get_timing().get_drop_age());
}

void HostLinks::record_event(const LedgerEvent& event, TimePoint now) {
  const auto handle_assignment = [&](const FrameAssigned& assignment) {
    if (assignment.is_saved) reserve_link(assignment.receiver_id, assignment.frame_bytes, now);
  };
  const auto handle_backup = [&](const BackupAssigned& backup) {
    reserve_link(backup.receiver_id, backup.frame_bytes, now);
  };
  // Bytes of a revoked attempt are still in the link's queue, or are retransmitted.
  const auto handle_revocation = [&](const AttemptRevoked& revocation) {
    if (Link* const link = find_link(revocation.receiver_id))
      link->idle_time = std::max(link->idle_time, now + link->reserved_duration);
  };
  const auto handle_save = [&](const FrameSaved& save) {
    Link* const link = find_link(save.receiver_id);
    if (link != nullptr && !save.is_copy && link->receiver_id == save.receiver_id)
      link->idle_time = now;
  };
  std::visit(Overloaded{handle_assignment, handle_backup, handle_revocation, handle_save,
                        [](const auto&) {}},
             event);
}

Duration HostLinks::get_wait_time(ReceiverId receiver_id, TimePoint now) const {
  const Link* const link = find_link(receiver_id);
  return link != nullptr ? std::max(link->idle_time, now) - now : 0ns;
}

// Returns null for a receiver that is alone on its host: it puts its own transfers in sequence.
HostLinks::Link* HostLinks::find_link(ReceiverId receiver_id) const {
  if (to_integer(receiver_id) >= receiver_links_.size()) return nullptr;
  const auto& entry = receiver_links_[to_integer(receiver_id)];
  return entry && (*entry)->second.receiver_count > 1 ? &(*entry)->second : nullptr;
}

}  // namespace tfb
