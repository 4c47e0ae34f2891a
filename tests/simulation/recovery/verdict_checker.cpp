#include "recovery/verdict_checker.h"

#include "base/overloaded.h"

namespace tfb::simulation {
namespace {

bool has_event(const ForkingCluster& cluster,
               const std::function<bool(const LedgerEvent&)>& is_match) {
  return std::ranges::any_of(cluster.replicas, [&](const ForkingReplica& replica) {
    return std::ranges::any_of(replica.applied_records, is_match, &LedgerRecord::event) ||
           std::ranges::any_of(replica.ledger, is_match, &LedgerRecord::event);
  });
}

bool has_run(const ForkingCluster& cluster, RunId run_id) {
  return has_event(cluster, [&](const LedgerEvent& event) {
    const auto* change = std::get_if<RunChanged>(&event);
    return change != nullptr && change->run.run_id == run_id;
  });
}

// True if the log has another run_uid or digest for the frame's ids, or a release without a digest.
bool has_conflict(const ForkingCluster& cluster, const FrameIdentity& frame) {
  const FrameKey key = frame.key;
  const Overloaded is_conflict{
      [&](const RunChanged& change) {
        return change.run.run_id == key.run_id && change.run.run_uid != frame.run_uid;
      },
      [&](const FrameSaved& save) {
        return save.key == key && save.frame_digest != frame.frame_digest;
      },
      [&](const FrameRecordsLost& loss) {
        return loss.run_id == key.run_id && loss.range.first <= key.frame_id &&
               key.frame_id <= loss.range.last && loss.result == ReleaseResult::kReconstructed;
      },
      [](const auto&) { return false; }};
  return has_event(cluster,
                   [&](const LedgerEvent& event) { return std::visit(is_conflict, event); });
}

bool was_retired(const ForkingReceiver& receiver) {
  std::optional<ReceiverId> receiver_id;
  return has_event(receiver.cluster, [&](const LedgerEvent& event) {
    const auto* registration = std::get_if<ReceiverRegistered>(&event);
    if (registration != nullptr && registration->profile.name == receiver.get_profile().name)
      receiver_id = registration->receiver_id;
    const auto* change = std::get_if<ReceiverChanged>(&event);
    return change != nullptr && change->is_retired && change->receiver_id == receiver_id;
  });
}

bool is_recorded_as_lost(const ForkingCluster& cluster, FrameKey key) {
  return has_event(cluster, [&](const LedgerEvent& event) {
    const auto* release = std::get_if<FrameReleased>(&event);
    return release != nullptr && release->key == key && release->result == ReleaseResult::kLost;
  });
}

// True if the log has this run, and the save is the frame's outcome.
bool has_timely_save(const ForkingCluster& cluster, const FrameIdentity& frame) {
  const auto is_other_run = [&](const LedgerEvent& event) {
    const auto* change = std::get_if<RunChanged>(&event);
    return change != nullptr && change->run.run_id == frame.key.run_id &&
           change->run.run_uid != frame.run_uid;
  };
  return !has_event(cluster, is_other_run) && has_event(cluster, [&](const LedgerEvent& event) {
    const auto* save = std::get_if<FrameSaved>(&event);
    return save != nullptr && save->key == frame.key && !save->is_copy;
  });
}

FrameIdentity identify_copy(const FrameCopy& copy, RunUid run_uid) {
  return {.key = copy.key, .run_uid = run_uid, .frame_digest = copy.compute_digest()};
}

}  // namespace

// A receiver that has not offered the slot may know of no save.
void check_slot_quarantine(const ForkingReceiver& receiver, const ForkingReceiver::Slot& slot) {
  // An operator's retirement gives up the copy, so its frame may already be recorded as lost.
  const PublishedFrame& frame = receiver.cluster.checker.frames.at(slot.copy.get_serial());
  if (frame.retired_receivers.contains(&receiver) && was_retired(receiver) &&
      is_recorded_as_lost(receiver.cluster, slot.copy.key))
    return;
  require_property(
      !slot.was_offered || has_conflict(receiver.cluster, identify_copy(slot.copy, slot.run_uid)),
      "no delivery: {} quarantines {} (serial {}), which the log can list", receiver.get_name(),
      slot.copy.key, slot.copy.get_serial());
}

// A release as unknown resolves no conflict: other senders may have their pieces in files already,
// and all of these files together are then the frame's last copy.
void check_piece_quarantine(const ForkingSender& sender, const FrameIdentity& frame) {
  const auto is_unknown_release = [&](const LedgerEvent& event) {
    const auto* release = std::get_if<FrameReleased>(&event);
    return release != nullptr && release->key == frame.key &&
           release->frame_digest == frame.frame_digest &&
           release->result == ReleaseResult::kUnknown;
  };
  if (frame.frame_digest == FrameDigest{}) {
    require_property(!has_timely_save(sender.cluster, frame),
                     "no delivery: {} quarantines its piece of {} as unverified, but it is saved",
                     sender.get_name(), frame.key);
    return;
  }
  require_property(
      has_conflict(sender.cluster, frame) || has_event(sender.cluster, is_unknown_release),
      "no delivery: {} quarantines its piece of {}, which the log can list", sender.get_name(),
      frame.key);
}

std::optional<std::string> find_unsettled_backup(const ForkingCluster& cluster) {
  for (const ForkingReceiver& receiver : cluster.receivers) {
    for (const auto& [attempt, backup] : receiver.backups) {
      const FrameCopy& copy = backup.copy;
      const bool is_of_cluster =
          backup.is_journaled || backup.origin.is_of_cluster(receiver.cluster_uid);
      if (!is_of_cluster && !has_run(cluster, copy.key.run_id)) continue;
      if (has_conflict(cluster, identify_copy(copy, backup.run_uid))) continue;
      const bool is_delivered = cluster.checker.frames.at(copy.get_serial()).delivery_count > 0;
      return fmt::format("{}: {} keeps its backup of {} (serial {}), which the log can list",
                         is_delivered ? "no deletion" : "no delivery", receiver.get_name(),
                         copy.key, copy.get_serial());
    }
  }
  return std::nullopt;
}

}  // namespace tfb::simulation
