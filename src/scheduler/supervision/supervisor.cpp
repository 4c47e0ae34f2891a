#include "scheduler/supervision/supervisor.h"

namespace tfb {

namespace {

// A move takes at least this long, so kMaxSlotCount frames leave within about 3 s.
constexpr Duration kCheckPeriod = 50ms;

using Verdict = TakeoverGuard::Verdict;

}  // namespace

Supervisor::Supervisor(Leader& leader, const FarmMonitor& farm, const Timing& timing, TimePoint now)
    : leader_(leader),
      guard_(leader.get_state(), farm, timing, now),
      deferrer_(leader.get_state(), farm),
      workers_(leader.get_state(), farm, now),
      mover_(leader.get_state(), farm, timing, std::bind_front(&Leader::propose_command, &leader)),
      check_time_(now) {}

bool Supervisor::handle_registration(const RegisterSender& registration, TimePoint now) {
  const Verdict verdict = guard_.check_registration(registration, now);
  if (verdict == Verdict::kAdmit) leader_.propose_command(registration, now);
  return verdict != Verdict::kRefuse;
}

bool Supervisor::handle_registration(const RegisterReceiver& registration, TimePoint now) {
  const Verdict verdict = guard_.check_registration(registration, now);
  if (verdict == Verdict::kAdmit) leader_.propose_command(registration, now);
  if (verdict == Verdict::kWait) {
    leader_.propose_command(
        ProbeReceiver{leader_.get_state().receiver_ids.at(registration.profile.name)}, now);
  }
  return verdict != Verdict::kRefuse;
}

void Supervisor::handle_handover(const HandoverReport& report, TimePoint now) {
  for (const Command& command : deferrer_.record_handover(report, now)) {
    leader_.propose_command(command, now);
  }
}

void Supervisor::advance_time(double frame_rate_hz, TimePoint now) {
  if (now < check_time_) {
    if (mover_.has_awaited_credit()) mover_.advance_time(now);
    return;
  }
  check_time_ = now + kCheckPeriod;
  for (const SetWorkerFault& change : workers_.find_changes(frame_rate_hz, now)) {
    leader_.propose_command(change, now);
  }
  for (const Command& command : deferrer_.find_expired_deferrals(now)) {
    leader_.propose_command(command, now);
  }
  mover_.advance_time(now);
}

}  // namespace tfb
