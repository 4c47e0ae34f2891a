#include "scheduler/leader/job_monitor.h"

#include "scheduler/copies/copy_inventory.h"

namespace tfb {

namespace {

// A process that exits closes its connection at once. That of a cut path times out after 3 s.
constexpr Duration kMaxExitReportAge = 2 * kReceiverHeartbeatPeriod;
constexpr Duration kMaxSenderSilence = kMissedPeriodCount * kReceiverHeartbeatPeriod;

}  // namespace

void JobMonitor::check_jobs(TimePoint now) {
  leases_.resize(state_.receivers.size());
  for (std::uint32_t index = 0; index < leases_.size(); ++index) {
    const ReceiverHealth& health = farm_.get_receiver(ReceiverId{index});
    bool& has_exited = leases_[index].has_exited;
    has_exited =
        health.is_disconnected && (has_exited || now - health.report_time < kMaxExitReportAge);
  }
  is_isolated_ = is_leader_isolated(now);
  for (std::uint32_t index = 0; index < leases_.size(); ++index) {
    const ReceiverRecord& receiver = state_.receivers[index];
    if (receiver.profile.is_job && !receiver.has_left) check_job(ReceiverId{index}, now);
  }
}

void JobMonitor::check_job(ReceiverId job_id, TimePoint now) {
  const ReceiverRecord& job = state_.get_receiver(job_id);
  const ReceiverReport* report = farm_.find_report(state_, job_id);
  Lease& lease = leases_[to_integer(job_id)];
  const bool is_renewed =
      report != nullptr && report->lease_token > job.lease_token &&
      propose_command_(RenewLease{job_id, job.incarnation, *report->lease_token}, now);
  if (is_renewed || lease.incarnation != job.incarnation || (is_isolated_ && !lease.has_exited)) {
    lease.incarnation = job.incarnation;
    lease.start_time = now;
  }
  if (!job.is_retired && has_vanished(job_id, now) && !may_have_last_copy(job_id, now)) {
    propose_command_(RetireJob{job_id, job.incarnation}, now);
  }
  if (job.is_retired || (report != nullptr && report->requests_removal)) {
    propose_command_(RemoveReceiver{job_id, job.incarnation}, now);
  }
}

// The silence of a job says nothing about it while the other nodes are silent too.
bool JobMonitor::is_leader_isolated(TimePoint now) const {
  std::size_t receiver_count = 0;
  std::size_t up_count = 0;
  for (std::uint32_t index = 0; index < leases_.size(); ++index) {
    if (state_.receivers[index].is_retired || leases_[index].has_exited) continue;
    ++receiver_count;
    up_count += farm_.is_receiver_up(state_, ReceiverId{index}, now) ? 1 : 0;
  }
  if (2 * up_count >= receiver_count) return false;
  if (up_count == 0 && receiver_count > 1) return true;
  std::size_t heard_count = 0;
  for (std::size_t index = 0; index < state_.senders.size(); ++index)
    heard_count +=
        farm_.is_sender_heard(static_cast<SenderId>(index), kMaxSenderSilence, now) ? 1 : 0;
  return 2 * heard_count < state_.senders.size();
}

// The lease proves that the job offers no frame. The silence excludes the schedulers' own outages.
bool JobMonitor::has_vanished(ReceiverId job_id, TimePoint now) const {
  const std::chrono::milliseconds delay = state_.get_receiver(job_id).profile.retire_after;
  const Duration absence =
      std::min(now - leases_[to_integer(job_id)].start_time, farm_.get_silence_in_service(job_id));
  return delay > 0ms && std::chrono::floor<std::chrono::milliseconds>(absence) >= delay &&
         farm_.get_receiver_liveness(state_, job_id, now) == Liveness::kDown;
}

// The job may only be cut off, so giving up such a copy is left to an operator.
bool JobMonitor::may_have_last_copy(ReceiverId job_id, TimePoint now) const {
  // The log does not list a claimed copy, and a retired job gets no verdict on it.
  if (!farm_.get_receiver(job_id).report.claims.empty()) return true;
  const CopyInventory inventory(state_, farm_, now);
  const auto is_last_copy = [&](FrameKey key) {
    return state_.frames.at(key).is_saved && !inventory.list_copies(key).has_copy_outside({job_id});
  };
  const ReceiverRecord& job = state_.get_receiver(job_id);
  return std::ranges::any_of(job.frames, is_last_copy) ||
         std::ranges::any_of(job.backups, is_last_copy);
}

}  // namespace tfb
