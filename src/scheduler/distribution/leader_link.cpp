#include "scheduler/distribution/leader_link.h"

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "protocol/sender_lists.h"

namespace tfb {

namespace {

// The notices of two replica timeouts. A forwarded copy of an unread report adds to the backlog.
constexpr int kMaxDeferralCount = 2 * (kMissedPeriodCount + 1);

}  // namespace

void LeaderLink::forward_report(NodeReport report) {
  if (!leader_) {
    ++sequence_;
    return;
  }
  if (auto* receiver_report = std::get_if<ReceiverReport>(&report))
    pack_sender_lists(receiver_report->slots);
  reports_.push_back(std::move(report));
}

void LeaderLink::announce_report(const ReceiverReport& report) {
  if (leader_) notices_.push_back({report.receiver_id, report.incarnation, report.sequence});
}

std::vector<ReceiverId> LeaderLink::list_missing_reports(ReplicaIndex follower,
                                                         const std::vector<ReportNotice>& notices,
                                                         const FarmMonitor& farm) {
  const auto is_missing = [&](const ReportNotice& notice) {
    const ReceiverReport& report = farm.get_receiver(notice.receiver_id).report;
    return report.incarnation != notice.incarnation || report.sequence < notice.sequence;
  };
  Follower& known = followers_[follower];
  std::vector<ReportNotice>& awaited = known.awaited_reports;
  std::vector<ReceiverId> receiver_ids;
  if (known.deferral_count > 0) {
    --known.deferral_count;
  } else {
    known.deferral_count = kMaxDeferralCount;
    for (const ReportNotice& notice : std::exchange(awaited, {})) {
      if (is_missing(notice)) receiver_ids.push_back(notice.receiver_id);
    }
  }
  for (const ReportNotice& notice : notices) {
    if (!is_missing(notice)) continue;
    const ReceiverHealth& health = farm.get_receiver(notice.receiver_id);
    const bool has_direct_path = health.direct_report_time != kLongAgo && !health.is_disconnected &&
                                 health.direct_report_time >= health.report_time;
    has_direct_path ? awaited.push_back(notice) : receiver_ids.push_back(notice.receiver_id);
  }
  std::ranges::sort(receiver_ids);
  receiver_ids.erase(std::unique(receiver_ids.begin(), receiver_ids.end()), receiver_ids.end());
  return receiver_ids;
}

void LeaderLink::record_input_drain() {
  for (auto& entry : followers_) entry.second.deferral_count = 0;
}

void LeaderLink::receive_receipt(const ForwardReceipt& receipt, LogPosition applied_position,
                                 TimePoint now) {
  gap_count_ = receipt.gap_count;
  while (!requests_.empty() && requests_.front().sequence <= receipt.sequence)
    requests_.pop_front();
  if (applied_position < std::min(required_position_, receipt.position)) return;
  required_position_ = receipt.position;
  receipt_time_ = now;
}

ForwardReceipt LeaderLink::create_receipt(ReplicaIndex follower, std::uint64_t sequence,
                                          LogPosition applied_position) {
  Follower& known = followers_[follower];
  known.gap_count += std::exchange(known.sequence, sequence) + 1 != sequence;
  return {applied_position, known.gap_count, sequence};
}

void LeaderLink::advance_time(std::optional<ReplicaIndex> leader, TimePoint now) {
  if (std::exchange(leader_, leader) != leader || !leader) {
    request_time_ = receipt_time_ = kLongAgo;
    requests_.clear();
  }
  // Until the first receipt, the leader may still be committing its first entry.
  const Duration period =
      is_working(now) ? timing_.replica_timeout / (kMissedPeriodCount + 1) : kMinBatchPeriod;
  const bool needs_receipt = now - request_time_ >= period;
  if (reports_.empty() && !needs_receipt) return;
  ForwardedReports message{std::exchange(reports_, {}), needs_receipt, ++sequence_};
  if (needs_receipt) message.notices = std::exchange(notices_, {});
  if (!leader_) return;
  if (needs_receipt) request_time_ = now;
  if (needs_receipt && get_round_trip_time(now) <= timing_.get_sender_timeout())
    requests_.push_back({sequence_, now});
  output_.send_to_replica(*leader_, encode(ReplicaMessage{std::move(message)}));
}

TimePoint LeaderLink::get_next_deadline() const {
  return leader_ ? request_time_ + timing_.replica_timeout / (kMissedPeriodCount + 1) : kNever;
}

}  // namespace tfb
