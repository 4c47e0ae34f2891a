#include "transfer/path_repair.h"

#include <algorithm>
#include <bit>

namespace tfb {

namespace {

// A round follows each such period without progress.
constexpr Duration kProbePeriod = 20ms;
// Rounds 1 and 2, and every multiple of this, send probes. On a fast path so does round 4, and
// progress makes round 2 the next.
constexpr std::size_t kMaxRoundsPerProbe = 8;
// Without a sign of a broken path, the senders are only late, and more probes would delay them.
constexpr std::size_t kSampleProbeCount = 4;
constexpr std::size_t kRoundsPerDial = 6;
constexpr std::size_t kMaxDialDelayFactor = 4;  // With that many disconnected senders, or more.
// The leader revokes an attempt sooner if only this receiver's paths fail. Otherwise the sender is
// at fault, and handshakes from every receiver would keep a slow one from recovering.
constexpr Duration kMaxOwnFaultAge = 400ms;

}  // namespace

void PathRepair::check_assembly(SlotAssembly& assembly) {
  if (assembly.frame.get_missing_count() == 0) return;
  const TimePoint now = context_.loop.get_time();
  check_probe_answer(assembly);
  if (now - kProbePeriod < std::max(assembly.progress_time, assembly.probe_time)) return;
  if (assembly.is_path_fast && assembly.progress_time > assembly.probe_time) {
    assembly.probe_round_count = 1;
  }
  assembly.probe_time = now;
  assembly.probed_sender.reset();
  ++assembly.probe_round_count;
  repeat_dials(assembly);
  if (const std::size_t probe_count = count_probes(assembly)) send_probes(assembly, probe_count);
}

// A prompt acknowledgement shows that no queue delays the pieces.
void PathRepair::check_probe_answer(SlotAssembly& assembly) const {
  if (assembly.is_path_fast || !assembly.probed_sender) return;
  const IncomingConnection* const connection =
      connections_.find_connection(*assembly.probed_sender);
  assembly.is_path_fast = context_.loop.get_time() - assembly.probe_time < kProbePeriod * 3 / 2 &&
                          (connection == nullptr || !connection->has_unacknowledged_feedback());
}

std::size_t PathRepair::count_probes(const SlotAssembly& assembly) const {
  const std::size_t round_number = assembly.probe_round_count;
  const bool is_periodic = round_number % kMaxRoundsPerProbe == 0;
  const bool has_closed =
      context_.counters.closed_connection_count > assembly.closed_connection_count;
  if (has_closed && round_number == 1) return sender_count_;
  if (!assembly.is_path_fast) {
    // Round 2 replaces a lost probe. If many pieces are late too, a queue is the likelier cause.
    const std::size_t initial_round_count = are_few_missing(assembly) ? 2 : 1;
    return round_number <= initial_round_count || is_periodic ? 1 : 0;
  }
  if (!std::has_single_bit(round_number) && !is_periodic) return 0;
  return has_closed || are_few_missing(assembly) ? sender_count_ : kSampleProbeCount;
}

// A probe draws a reset from a half-open connection, and makes the sender repeat a lost packet.
void PathRepair::send_probes(SlotAssembly& assembly, std::size_t probe_count) {
  const AttemptId attempt = assembly.frame.get_assembly().attempt;
  for (auto* connection : connections_.list_missing_connections(assembly.frame)) {
    connection->close_if_in_backoff();
    if (probe_count == 0 || !connection->send_probe(attempt, kProbePeriod, assembly.is_path_fast))
      continue;
    --probe_count;
    assembly.probed_sender = connection->get_sender_id();
  }
}

// The kernel repeats a lost SYN only after 1 s. One sender is tried at a time, which spares a
// saturated host. Only an answer within one round shows a healed path, and then all are tried.
void PathRepair::repeat_dials(SlotAssembly& assembly) {
  std::vector<SenderId> senders = assembly.frame.get_missing_senders();
  std::erase_if(senders, [&](SenderId id) { return connections_.find_connection(id) != nullptr; });
  const auto dialed_sender = std::exchange(assembly.dialed_sender, std::nullopt);
  const std::size_t round_count = kRoundsPerDial * std::min(senders.size(), kMaxDialDelayFactor);
  if (dialed_sender && connections_.find_connection(*dialed_sender) != nullptr) {
    for (const SenderId sender_id : senders) connections_.repeat_dial(sender_id);
  } else if (!senders.empty() && assembly.probe_round_count % round_count == 0) {
    assembly.dialed_sender = senders[assembly.probe_round_count / round_count % senders.size()];
    connections_.repeat_dial(*assembly.dialed_sender);
  }
}

void PathRepair::replace_failed_connections(const SlotAssembly& assembly) {
  if (context_.loop.get_time() - assembly.begin_time >= kMaxOwnFaultAge) return;
  const bool is_path_silent = is_any_probe_unacknowledged(assembly);
  for (const SenderId sender_id : assembly.frame.get_missing_senders()) {
    const IncomingConnection* const connection = connections_.find_connection(sender_id);
    if (connection == nullptr || is_path_silent ||
        (are_few_missing(assembly) && connection->is_stalled(kProbePeriod))) {
      connections_.replace_connection(sender_id);
    }
  }
}

// If many senders are silent on working paths, they are overloaded.
bool PathRepair::are_few_missing(const SlotAssembly& assembly) const {
  return assembly.frame.get_missing_count() <= sender_count_ / 8 + 1;
}

bool PathRepair::is_any_probe_unacknowledged(const SlotAssembly& assembly) const {
  return std::ranges::any_of(connections_.list_missing_connections(assembly.frame),
                             [](const IncomingConnection* connection) {
                               return connection->has_unacknowledged_probe(kProbePeriod);
                             });
}

}  // namespace tfb
