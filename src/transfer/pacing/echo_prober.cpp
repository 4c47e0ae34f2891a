#include "transfer/pacing/echo_prober.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace tfb {

namespace {

// Above the time of a real frame with one retry, and two windows below the age at which a backlog
// is shed.
constexpr Duration kLateAge = 500ms;
// After the last late piece. It is the default frame deadline, so an older piece is for a copy.
constexpr Duration kProbingDuration = 2s;

std::uint64_t create_timestamp(TimePoint time) {
  return static_cast<std::uint64_t>(time.time_since_epoch() / 1ns);
}

}  // namespace

void EchoProber::record_connection(ReceiverId receiver_id, Incarnation incarnation,
                                   Duration round_trip) {
  const std::size_t index = to_integer(receiver_id);
  if (index >= paths_.size()) paths_.resize(index + 1);
  Path& path = paths_[index];
  if (path.incarnation != incarnation) path = {incarnation};
  path.min_round_trip = std::min(path.min_round_trip, round_trip);
}

void EchoProber::record_piece_age(Duration age, bool starts_comparisons, TimePoint now) {
  if (age < kLateAge || age > kProbingDuration) return;
  end_time_ = now + kProbingDuration;
  if (starts_comparisons) comparison_end_time_ = end_time_;
  request_time_ = std::min(request_time_, now + kPeriod);
}

std::vector<EchoRequest> EchoProber::take_requests(const Filter& is_idle, const Filter& is_drained,
                                                   TimePoint now) {
  std::vector<EchoRequest> requests;
  if (now < request_time_) return requests;
  timer_lateness_.add_sample(now - request_time_, now);
  request_time_ = now < end_time_ ? now + kPeriod : kNever;
  // The echoes of a sender that waits for a CPU show nothing about the network, and add load.
  if (create_report(now).has_cpu_queue()) return requests;
  if (const auto id = select_receiver(is_idle)) requests.push_back({*id, create_timestamp(now)});
  if (now < comparison_end_time_) {
    add_comparison(is_idle, is_drained, now, requests);
  } else if (const auto id = requests.empty() ? select_receiver(is_drained) : std::nullopt) {
    requests.push_back({*id, create_timestamp(now)});
    Path& path = paths_[to_integer(*id)];
    path.busy_request_time = path.drained_request_time = now;
  }
  return requests;
}

// Steps of the golden ratio spread the requests of every window over all racks.
std::optional<ReceiverId> EchoProber::select_receiver(const Filter& filter) {
  rotation_phase_ = std::fmod(rotation_phase_ + std::numbers::phi, 1.0);
  const std::size_t count = paths_.size();
  const auto first_index = static_cast<std::size_t>(rotation_phase_ * static_cast<double>(count));
  for (std::size_t offset = 0; offset < count; ++offset) {
    const auto receiver_id = static_cast<ReceiverId>((first_index + offset) % count);
    if (filter(receiver_id)) return receiver_id;
  }
  return std::nullopt;
}

// Behind the connection's own bytes, an echo would also wait for its congestion window, which a
// queue at this sender shrinks too.
EchoComparator* EchoProber::select_comparator(const Filter& is_drained, TimePoint now) {
  EchoComparator* searcher = nullptr;
  for (EchoComparator& comparator : comparators_) {
    const auto candidate_id = comparator.get_candidate(now);
    if (!comparator.is_due(now)) continue;
    if (candidate_id && is_drained(*candidate_id)) return &comparator;
    if (!candidate_id) searcher = &comparator;
  }
  return searcher;
}

// The reference is the idle receiver in `requests`, if there is one.
void EchoProber::add_comparison(const Filter& is_idle, const Filter& is_drained, TimePoint now,
                                std::vector<EchoRequest>& requests) {
  EchoComparator* const comparator = select_comparator(is_drained, now);
  if (comparator == nullptr) return;
  const auto is_new_candidate = [&](ReceiverId id) {
    const auto has_id = [&](const EchoComparator& other) { return other.get_candidate(now) == id; };
    return !is_idle(id) && is_drained(id) && std::ranges::none_of(comparators_, has_id);
  };
  auto candidate_id = comparator->get_candidate(now);
  if (!candidate_id) candidate_id = select_receiver(is_new_candidate);
  if (!candidate_id) return;
  const auto is_reference = [&](ReceiverId id) { return id != candidate_id && is_drained(id); };
  const auto reference_id =
      requests.empty() ? select_receiver(is_reference) : requests.front().receiver_id;
  if (!reference_id || !is_reference(*reference_id)) return;
  comparator->begin_comparison(*candidate_id, *reference_id, now);
  // The reference goes last, so a slow link of this sender cannot make it the quicker one.
  requests.clear();
  for (const ReceiverId id : {*candidate_id, *reference_id}) {
    requests.push_back({id, create_timestamp(now)});
    if (!is_idle(id)) paths_[to_integer(id)].busy_request_time = now;
  }
}

bool EchoProber::record_echo(ReceiverId receiver_id, std::uint64_t timestamp, Duration answer_delay,
                             TimePoint now) {
  if (timestamp > create_timestamp(now)) return false;
  const Duration round_trip(create_timestamp(now) - timestamp);
  Path& path = paths_.at(to_integer(receiver_id));
  path.min_round_trip = std::min(path.min_round_trip, round_trip);
  const Duration delay = round_trip - path.min_round_trip;
  if (now - round_trip > path.busy_request_time) echo_delays_.add_sample(delay, now);
  if (now - round_trip == path.drained_request_time) drained_delays_.add_sample(delay, now);
  for (EchoComparator& comparator : comparators_)
    comparator.record_echo(receiver_id, now - round_trip, delay - answer_delay, now);
  return true;
}

QueueReport EchoProber::create_report(TimePoint now) const {
  QueueReport report;
  report.timer_lateness = to_microseconds(timer_lateness_.find_quantile(0.5, now).value_or(0ns));
  const auto minimum = echo_delays_.find_quantile(0, now);
  const auto median = echo_delays_.find_quantile(0.5, now);
  if (minimum && median) {
    report.data_path_delay = {to_microseconds(*minimum), to_microseconds(*median)};
  } else if (const auto drained_median = drained_delays_.find_quantile(0.5, now)) {
    report.data_path_delay = {0us, to_microseconds(*drained_median)};
  }
  for (const EchoComparator& comparator : comparators_) {
    if (const auto id = comparator.find_queued_receiver(now)) report.queued_receiver_id = id;
  }
  return report;
}

}  // namespace tfb
