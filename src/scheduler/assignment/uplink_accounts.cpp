#include "scheduler/assignment/uplink_accounts.h"

#include <algorithm>

#include "base/overloaded.h"
#include "protocol/uplink.h"
#include "scheduler/state/unsaved_frames.h"

namespace tfb {

void UplinkAccounts::inherit_limits(const std::vector<UplinkLimit>& limits, TimePoint now) {
  for (const UplinkLimit& limit : limits) {
    accounts_[limit.name] = {.is_declared = true,
                             .base_delay = limit.base_delay,
                             .max_open_count = limit.max_open_count,
                             .limit_end_time = now + farm_.get_timing().frame_deadline};
  }
  if (limits.empty()) return;
  for (const FrameKey key : list_unsaved_frames(state_)) {
    const FrameRecord& frame = state_.frames.at(key);
    if (!frame.receiver_id) continue;
    const ReceiverRecord& receiver = state_.get_receiver(*frame.receiver_id);
    const auto entry = accounts_.find(get_uplink_name(receiver.profile.labels));
    if (entry == accounts_.end() || !partition_.has_receiver(receiver)) continue;
    ++entry->second.open_count;
    attempts_[frame.attempt] = {&entry->second, kLongAgo};
  }
}

std::vector<UplinkLimit> UplinkAccounts::list_limits(TimePoint now) const {
  std::vector<UplinkLimit> limits;
  for (const auto& [name, account] : accounts_) {
    if (now < account.limit_end_time)
      limits.push_back({name, account.max_open_count, account.base_delay});
  }
  return limits;
}

void UplinkAccounts::update_receiver(ReceiverId receiver_id) {
  const ReceiverRecord& receiver = state_.get_receiver(receiver_id);
  const std::string_view name = get_uplink_name(receiver.profile.labels);
  auto entry = accounts_.find(name);
  if (entry == accounts_.end()) entry = accounts_.emplace(name, Account{!name.empty()}).first;
  Account& account = entry->second;
  members_.resize(state_.receivers.size());
  Member& member = members_[to_integer(receiver_id)];
  if (member.account != nullptr &&
      (member.account != &account || !partition_.has_receiver(receiver) ||
       !receiver.accepts_frames() || farm_.get_receiver(receiver_id).is_disconnected ||
       !receiver.is_presumed_up())) {
    set_lateness(member, std::nullopt);
  }
  member.account = &account;
}

void UplinkAccounts::set_lateness(Member& member, std::optional<bool> is_late) {
  member.account->timed_count += is_late.has_value();
  member.account->timed_count -= member.was_late.has_value();
  member.account->late_count += is_late.value_or(false);
  member.account->late_count -= member.was_late.value_or(false);
  member.was_late = is_late;
}

void UplinkAccounts::record_event(const LedgerEvent& event, TimePoint now) {
  if (accounts_.size() < 2) return;
  const auto handle_assignment = [&](const FrameAssigned& assignment) {
    Account* const account = find_account(assignment.receiver_id);
    if (account == nullptr || assignment.is_saved || assignment.payload_bytes == kUnknownBytes)
      return;
    attempts_[assignment.attempt] = {account, now, assignment.frame_bytes, ++account->open_count,
                                     ++account->start_count};
  };
  const auto handle_revocation = [&](const AttemptRevoked& revocation) {
    end_attempt(revocation.attempt, revocation.receiver_id, /*is_saved=*/false, now);
  };
  const auto handle_save = [&](const FrameSaved& save) {
    end_attempt(save.attempt, save.receiver_id, /*is_saved=*/true, now);
  };
  std::visit(Overloaded{handle_assignment, handle_revocation, handle_save, [](const auto&) {}},
             event);
}

// The median of what other uplinks have saved during the attempt. A delay that the senders
// or the CPUs cause is in both.
std::optional<Duration> UplinkAccounts::find_reference_delay(const Attempt& attempt) const {
  std::vector<Duration> delays;
  for (const Save& save : saves_) {
    if (save.account != attempt.account && save.time > attempt.start_time)
      delays.push_back(save.delay);
  }
  if (delays.empty()) return std::nullopt;
  const auto median = delays.begin() + std::ssize(delays) / 2;
  std::ranges::nth_element(delays, median);
  return *median;
}

void UplinkAccounts::end_attempt(AttemptId id, ReceiverId receiver_id, bool is_saved,
                                 TimePoint now) {
  const auto entry = attempts_.extract(id);
  if (!entry) return;
  const Attempt& attempt = entry.mapped();
  Account& account = *attempt.account;
  --account.open_count;
  if (!is_saved) account.failure_time = now;
  if (attempt.start_time == kLongAgo) return;
  const Duration duration = now - attempt.start_time;
  const Duration wire_time = farm_.get_wire_time(receiver_id, attempt.frame_bytes);
  const Duration delay = std::max(duration - wire_time, 0ns);
  if (is_saved) {
    if (saves_.size() == kAverageSampleCount) saves_.pop_front();
    saves_.push_back({&account, now, delay});
    // No limit shortens the delay of an attempt that had the uplink to itself, such as a distance.
    const bool was_alone = attempt.open_count == 1 && attempt.start_count == account.start_count;
    const bool is_base = was_alone && is_limited(receiver_id, now);
    account.base_delay = is_base ? delay : std::min(account.base_delay, delay);
  }
  Member& member = members_[to_integer(receiver_id)];
  if (!account.is_declared || member.account != &account) return;
  const Timing& timing = farm_.get_timing();
  const Duration queue_target = std::max(wire_time / 2, timing.get_lag_timeout());
  Duration base_delay = account.base_delay;
  if (delay > base_delay + queue_target) {
    const auto reference_delay = find_reference_delay(attempt);
    if (!reference_delay) return;
    base_delay = std::max(base_delay, scale_duration(*reference_delay, kLagMargin));
  }
  if (delay <= base_delay + queue_target) {
    if (!is_saved) return;
    if (is_limited(receiver_id, now)) account.max_open_count += 1 / account.max_open_count;
    return set_lateness(member, false);
  }
  // One slow receiver must not limit its neighbours, nor a fault that every uplink has met.
  const bool is_new = member.was_late != true;
  set_lateness(member, true);
  const bool is_shared =
      account.late_count > 1 && 2 * account.late_count > account.timed_count &&
      std::ranges::any_of(accounts_, [&](const auto& other) {
        return 4 * other.second.late_count < other.second.timed_count || !other.second.is_declared;
      });
  if (!is_shared && !(is_new && is_limited(receiver_id, now))) return;
  if (attempt.start_time > account.decrease_time) {
    // By Little's law, this many attempts use the uplink without a queue.
    account.max_open_count =
        std::max(1.0, static_cast<double>(attempt.open_count) * to_seconds(wire_time + base_delay) /
                          to_seconds(duration));
    account.decrease_time = now;
  }
  account.limit_end_time = now + timing.frame_deadline;
}

bool UplinkAccounts::is_limited(ReceiverId receiver_id, TimePoint now) const {
  const Account* const account = find_account(receiver_id);
  return account != nullptr && now < account->limit_end_time;
}

bool UplinkAccounts::is_full(ReceiverId receiver_id, TimePoint now) const {
  if (!is_limited(receiver_id, now)) return false;
  const Account& account = *find_account(receiver_id);
  return static_cast<double>(account.open_count + 1) > account.max_open_count;
}

bool UplinkAccounts::has_recent_failure(ReceiverId receiver_id, TimePoint now) const {
  const Account* const account = find_account(receiver_id);
  return account != nullptr && account->is_declared &&
         now - account->failure_time < farm_.get_timing().get_drop_age();
}

UplinkAccounts::Account* UplinkAccounts::find_account(ReceiverId receiver_id) const {
  return to_integer(receiver_id) < members_.size() ? members_[to_integer(receiver_id)].account
                                                   : nullptr;
}

}  // namespace tfb
