#include "transfer/path_repair.h"

#include <algorithm>

namespace tfb {

void PathRepair::probe_overdue_senders(SlotAssembly& assembly) {
  const AttemptId attempt = assembly.frame.get_assembly().attempt;
  if (!context_.grants.is_last_of_group(attempt)) return;
  const TimePoint now = context_.loop.get_time();
  for (const SenderId sender_id : list_overdue_senders(assembly)) {
    if (const auto entry = suspects_.find(sender_id); entry != suspects_.end()) {
      Suspect& suspect = entry->second;
      if (suspect.attempt < attempt && !is_piece_missing(suspect.attempt, sender_id)) {
        suspect = {attempt, now, suspect.probe_time};
      }
      // TCP repeats that probe. Meanwhile, the sender may return at another address, or a firewall
      // may pass only new connections.
      if (has_unacknowledged_probe(sender_id)) {
        connections_.check_address(sender_id);
        race_connection(assembly.frame, sender_id);
        continue;
      }
      if (now - std::max(suspect.overdue_time, suspect.probe_time) < kMaxBackoff) continue;
    }
    send_probe(assembly, sender_id);
  }
}

void PathRepair::record_connection_event(SenderId sender_id, ConnectionEvent event) {
  for (const auto& [attempt, assembly] : context_.assemblies) {
    if (!assembly->frame.is_missing(sender_id)) continue;
    if (event == ConnectionEvent::kClosed && suspects_.contains(sender_id)) {
      assembly->probe_budget += kProbeBudget;
    }
    // Grants end with their connection, and a restarted sender would begin its schedule anew.
    IncomingConnection* const connection = connections_.find_connection(sender_id);
    if (event == ConnectionEvent::kConnected && connection != nullptr &&
        (context_.grants.requires_grants() ||
         context_.grants.is_overdue(attempt, sender_id, context_.loop.get_time()))) {
      connection->send_feedback({FeedbackKind::kGrant, attempt, kWholePiece});
    }
  }
}

void PathRepair::record_completion(const SlotAssembly& assembly) {
  std::erase_if(suspects_, [&](const auto& entry) {
    return entry.second.attempt < assembly.frame.get_assembly().attempt;
  });
}

void PathRepair::record_cancellation(SlotAssembly& assembly) {
  const std::vector<SenderId> overdue_senders = list_overdue_senders(assembly);
  const Duration probe_timeout = get_probe_timeout(assembly.frame);
  for (const SenderId sender_id : assembly.frame.get_missing_senders()) {
    const IncomingConnection* const connection = connections_.find_connection(sender_id);
    const auto suspect = suspects_.find(sender_id);
    if (connection == nullptr) {
      connections_.replace_connection(sender_id);
    } else if (suspect == suspects_.end() ||
               context_.loop.get_time() - suspect->second.probe_time < kOverdueDelay) {
      continue;
    } else if (!connection->has_answered(context_.loop.get_time() - suspect->second.probe_time)) {
      if (is_probe_expired(sender_id, probe_timeout)) connections_.replace_connection(sender_id);
    } else if (std::ranges::binary_search(overdue_senders, sender_id)) {
      // Its attempts may all be cancelled before kMaxBackoff has passed.
      send_probe(assembly, sender_id);
    }
  }
}

// A new connection wins only if the old one is broken, so it may be dialed before the leader
// revokes the attempt. Behind a queue, each dial is in vain and adds to it, so only one is that
// early.
void PathRepair::race_connection(const FrameAssembly& frame, SenderId sender_id) {
  const bool is_early = raced_sender_id_.value_or(sender_id) == sender_id ||
                        !has_unacknowledged_probe(*raced_sender_id_);
  const Duration timeout = std::max(get_probe_timeout(frame), is_early ? 0ns : kMaxBackoff / 2);
  if (!is_probe_expired(sender_id, timeout)) return;
  if (is_early) raced_sender_id_ = sender_id;
  connections_.dial_replacement(sender_id);
}

// If most senders are silent, a shared queue is the likely cause, and handshakes would add to it.
Duration PathRepair::get_probe_timeout(const FrameAssembly& frame) const {
  const auto is_silent = [&](SenderId sender_id) { return has_unacknowledged_probe(sender_id); };
  const bool is_shared = 2 * frame.get_missing_count() > frame.get_assembly().senders.size() &&
                         std::ranges::count_if(frame.get_missing_senders(), is_silent) > 1;
  return is_shared ? kMaxBackoff : kOverdueDelay;
}

// For a suspect that has a connection.
bool PathRepair::is_probe_expired(SenderId sender_id, Duration timeout) const {
  const Duration age = context_.loop.get_time() - suspects_.at(sender_id).probe_time;
  const IncomingConnection& connection = *connections_.find_connection(sender_id);
  return age >= timeout + connection.get_round_trip() && !connection.has_answered(age);
}

bool PathRepair::is_piece_missing(AttemptId attempt, SenderId sender_id) const {
  const auto entry = context_.assemblies.find(attempt);
  return entry != context_.assemblies.end() && entry->second->frame.is_missing(sender_id);
}

bool PathRepair::has_unacknowledged_probe(SenderId sender_id) const {
  const IncomingConnection* const connection = connections_.find_connection(sender_id);
  return connection != nullptr && connection->has_unacknowledged_feedback();
}

// While the attempt waits for a sender that is known to be down, a probe would only load it.
std::vector<SenderId> PathRepair::list_overdue_senders(const SlotAssembly& assembly) const {
  if (assembly.is_suspended) return {};
  return context_.grants.list_overdue_senders(assembly.frame.get_assembly().attempt,
                                              context_.loop.get_time());
}

// A probe draws a reset from a half-open connection, and from a sender in retransmission backoff.
void PathRepair::send_probe(SlotAssembly& assembly, SenderId sender_id) {
  if (assembly.probe_budget == 0) return;
  --assembly.probe_budget;
  const AttemptId attempt = assembly.frame.get_assembly().attempt;
  const TimePoint now = context_.loop.get_time();
  suspects_[sender_id] = {attempt, now, now};
  if (IncomingConnection* const connection = connections_.find_connection(sender_id)) {
    connection->send_feedback({FeedbackKind::kProbe, attempt, kWholePiece});
    connections_.check_address(sender_id);
  } else {
    connections_.request_connection(sender_id);
  }
}

}  // namespace tfb
