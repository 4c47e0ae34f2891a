#include "scheduler/leader/node_registrar.h"

namespace tfb {

namespace {

using Verdict = TakeoverGuard::Verdict;

}  // namespace

bool NodeRegistrar::handle_registration(const RegisterSender& registration, TimePoint now) {
  const Verdict verdict = guard_.check_registration(registration, now);
  if (verdict == Verdict::kAdmit) proposer_.propose_command(registration, now);
  return verdict != Verdict::kRefuse;
}

bool NodeRegistrar::handle_registration(const RegisterReceiver& registration, TimePoint now) {
  const Verdict verdict = guard_.check_registration(registration, now);
  if (verdict == Verdict::kAdmit) proposer_.propose_command(registration, now);
  if (verdict == Verdict::kWait) {
    proposer_.propose_command(
        ProbeReceiver{proposer_.get_state().receiver_ids.at(registration.profile.name)}, now);
  }
  return verdict != Verdict::kRefuse;
}

}  // namespace tfb
