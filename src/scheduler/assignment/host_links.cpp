#include "scheduler/assignment/host_links.h"

#include <algorithm>
#include <utility>

#include "base/overloaded.h"

namespace tfb {

namespace {

// A host is crowded once it has one attempt more than this multiple of its share of the open ones.
constexpr double kMaxShareFactor = 2;

bool is_timeout(RevocationCause cause) {
  return cause == RevocationCause::kReceiverSilent || cause == RevocationCause::kMissingSenders ||
         cause == RevocationCause::kSlowTransfer;
}

}  // namespace

void HostLinks::update_receiver(ReceiverId receiver_id, bool is_usable) {
  const std::string_view endpoint = state_.get_receiver(receiver_id).copy_address;
  const std::string_view address = endpoint.substr(0, endpoint.rfind(':'));
  members_.resize(state_.receivers.size());
  Member& member = members_[to_integer(receiver_id)];
  auto& entry = member.link;
  if (entry) {
    Link& link = (*entry)->second;
    if (member.is_usable && --link.usable_count == 0) --usable_link_count_;
    link.capacity_hz -= member.capacity_hz;
    link.open_count -= member.open_count;
  }
  if (!entry || (*entry)->first != address) {
    if (entry && --(*entry)->second.receiver_count == 0) links_.erase(*entry);
    entry = links_.emplace(address, Link{}).first;
    ++(*entry)->second.receiver_count;
  }
  const double capacity_hz = is_usable ? state_.get_receiver(receiver_id).capacity_hz : 0;
  capacity_hz_ += capacity_hz - std::exchange(member.capacity_hz, capacity_hz);
  member.is_usable = is_usable;
  Link& link = (*entry)->second;
  if (is_usable && link.usable_count++ == 0) ++usable_link_count_;
  link.capacity_hz += capacity_hz;
  link.open_count += member.open_count;
}

// The attempts of earlier leaders end without having been counted.
void HostLinks::count_attempt(ReceiverId receiver_id, bool is_open) {
  if (to_integer(receiver_id) >= members_.size()) return;
  Member& member = members_[to_integer(receiver_id)];
  if (!member.link || (!is_open && member.open_count == 0)) return;
  for (std::size_t* count : {&member.open_count, &(*member.link)->second.open_count, &open_count_})
    *count = is_open ? *count + 1 : *count - 1;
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
    count_attempt(assignment.receiver_id, /*is_open=*/true);
    if (assignment.is_saved) reserve_link(assignment.receiver_id, assignment.frame_bytes, now);
  };
  const auto handle_backup = [&](const BackupAssigned& backup) {
    reserve_link(backup.receiver_id, backup.frame_bytes, now);
  };
  // Bytes of a revoked attempt are still in the link's queue, or are retransmitted.
  const auto handle_revocation = [&](const AttemptRevoked& revocation) {
    count_attempt(revocation.receiver_id, /*is_open=*/false);
    Link* const link = find_link(revocation.receiver_id);
    if (link == nullptr) return;
    link->idle_time = std::max(link->idle_time, now + link->reserved_duration);
    if (!is_timeout(revocation.cause)) return;
    link->timeout_count = count_timeouts(*link, now) + 1;
    link->timeout_attempt = std::max(link->timeout_attempt, revocation.attempt);
    link->timeout_time = now;
  };
  const auto handle_save = [&](const FrameSaved& save) {
    count_attempt(save.receiver_id, /*is_open=*/false);
    Link* const link = find_link(save.receiver_id);
    if (link == nullptr || save.is_copy) return;
    if (link->receiver_id == save.receiver_id) link->idle_time = now;
    if (save.attempt > link->timeout_attempt) link->timeout_count = 0;
  };
  std::visit(Overloaded{handle_assignment, handle_backup, handle_revocation, handle_save,
                        [](const auto&) {}},
             event);
}

Duration HostLinks::get_wait_time(ReceiverId receiver_id, TimePoint now) const {
  const Link* const link = find_link(receiver_id);
  return link != nullptr ? std::max(link->idle_time, now) - now : 0ns;
}

// The bytes of a revoked attempt stay in the host's queue, for up to the allowance of an empty
// farm.
std::size_t HostLinks::count_timeouts(const Link& link, TimePoint now) const {
  const Duration duration = scale_duration(farm_.get_timing().get_drop_age(), kSlackShare);
  return now - link.timeout_time < duration ? link.timeout_count : 0;
}

bool HostLinks::is_crowded(ReceiverId receiver_id, TimePoint now) const {
  const Link* const link = find_minority_link(receiver_id);
  if (link == nullptr) return false;
  const double share = static_cast<double>(open_count_) * link->capacity_hz / capacity_hz_;
  return static_cast<double>(link->open_count + count_timeouts(*link, now)) >=
         kMaxShareFactor * share + 1;
}

bool HostLinks::has_recent_timeout(ReceiverId receiver_id, TimePoint now) const {
  const Link* const link = find_minority_link(receiver_id);
  return link != nullptr && now - link->timeout_time < farm_.get_timing().get_drop_age();
}

// Also returns null if the other hosts together have less capacity, and cannot replace this one.
const HostLinks::Link* HostLinks::find_minority_link(ReceiverId receiver_id) const {
  const Link* const link = find_link(receiver_id);
  return link != nullptr && link->usable_count > 0 && 2 * link->capacity_hz < capacity_hz_
             ? link
             : nullptr;
}

// Returns null for a receiver that is alone on its host: it puts its own transfers in sequence.
HostLinks::Link* HostLinks::find_link(ReceiverId receiver_id) const {
  if (to_integer(receiver_id) >= members_.size()) return nullptr;
  const auto& entry = members_[to_integer(receiver_id)].link;
  return entry && (*entry)->second.receiver_count > 1 ? &(*entry)->second : nullptr;
}

}  // namespace tfb
