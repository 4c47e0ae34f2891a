#include "scheduler/health/queue_monitor.h"

#include <algorithm>

namespace tfb {

namespace {

constexpr Duration kIterationResolution = 1ms;
constexpr Duration kCheckPeriod = 50ms;
// An idle receiver has one deadline per heartbeat, so it measures only some of its stalls.
constexpr Duration kStallMemory = 5 * kReceiverHeartbeatPeriod;
constexpr std::size_t kMaxIterationCount = 2000;
// A path with less delay shows that the resources on it have no queue.
constexpr Duration kClearDelay = kQueueDelay / 2;

template <typename Path, typename Id>
Path& obtain_path(std::vector<Path>& paths, Id id) {
  if (to_integer(id) >= paths.size()) paths.resize(std::size_t{to_integer(id)} + 1);
  return paths[to_integer(id)];
}

}  // namespace

void QueueMonitor::advance_time(TimePoint now) {
  if (iteration_times_.empty() || now - iteration_times_.back() >= kIterationResolution) {
    if (iteration_times_.size() == kMaxIterationCount) iteration_times_.pop_front();
    iteration_times_.push_back(now);
  }
  if (now - check_time_ < kCheckPeriod) return;
  check_time_ = now;
  check_data_paths(now);
  const SampleGrid grid(timing_, now);
  const auto has_ended = [&](const auto& entry) {
    const auto& [link, cpu, busy_link, stalls] = entry.second;
    return (link.get_samples(grid) | cpu.get_samples(grid) | busy_link.get_samples(grid) |
            stalls.get_samples(grid)) == 0;
  };
  std::erase_if(senders_, has_ended);
  std::erase_if(receivers_, has_ended);
}

// A sender's echoes are frequent and evenly spaced, so a standing queue delays most of them.
bool QueueMonitor::time_batch_echo(const SenderStatus& status, TimePoint send_time, TimePoint now) {
  return time_echo(obtain_path(sender_paths_, status.sender_id),
                   {status.incarnation, send_time, status.answer_delay_us * 1us}, 0.25, now);
}

// Many views follow the end of a transfer, when the receiver's queue is shortest.
void QueueMonitor::time_view_echo(const ReceiverReport& report, TimePoint send_time,
                                  Duration answer_delay, TimePoint now) {
  ControlPath& path = obtain_path(receiver_paths_, report.receiver_id);
  if (now - path.stall_time > kStallMemory) path.stall_duration = {};
  if (report.queues.has_stalls()) {
    path.stall_time = now;
    path.stall_duration = std::max(
        path.stall_duration, SampleGrid(timing_, now).get_duration(report.queues.stall_samples));
  }
  if (time_echo(path, {report.incarnation, send_time, answer_delay}, 0.5, now) &&
      !report.queues.has_cpu_queue()) {
    record_statement(receivers_[report.receiver_id].link, now);
  }
}

bool QueueMonitor::time_echo(ControlPath& path, const Echo& echo, double quantile, TimePoint now) {
  if (path.incarnation != echo.incarnation) path = {echo.incarnation};
  const Duration round_trip = now - echo.send_time - echo.answer_delay;
  path.min_round_trip = std::clamp(round_trip, 0ns, path.min_round_trip);
  // The message had left by the next iteration, and the echo had not arrived at the previous one.
  // The time outside those two may be this replica's own.
  const auto departure =
      std::ranges::upper_bound(iteration_times_, echo.send_time + kIterationResolution / 2);
  const Duration outside_time =
      departure == iteration_times_.end() ? 0ns : iteration_times_.back() - *departure;
  const Duration delay = outside_time - echo.answer_delay - path.min_round_trip;
  if (!path.delays.add_sample(delay, now)) return false;
  if (std::max(delay, path.delays.find_quantile(0.75, now).value_or(kClearDelay)) < kClearDelay)
    clear_path_time_ = now;
  // A queue at this replica's link delays every node. A message also waits for a stalled process.
  return std::min(delay, path.delays.find_quantile(quantile, now).value_or(0ns)) >
             kQueueDelay + path.stall_duration &&
         now - clear_path_time_ < kQueueWindow / 4;
}

// A node that waits for a CPU also reads its messages late.
void QueueMonitor::record_status(const SenderStatus& status, TimePoint now) {
  const QueueReport& queues = status.queues;
  ControlPath& path = obtain_path(sender_paths_, status.sender_id);
  path.has_data_contact = queues.has_data_contact;
  path.published_bytes_per_s = queues.published_bytes_per_s;
  if (queues.is_link_overloaded()) {
    StatedQueues& stated = senders_[status.sender_id];
    record_statement(queues.has_declared_rate() ? stated.link : stated.busy_link, now);
  }
  if (queues.has_cpu_queue()) record_statement(senders_[status.sender_id].cpu, now);
  if (queues.has_stalls()) {
    const SampleGrid grid(timing_, now);
    senders_[status.sender_id].stalls.set_samples(queues.stall_samples, grid);
    const SampleMask recent_stalls = queues.stall_samples & grid.select_samples(now - kQueueWindow);
    if (grid.get_duration(recent_stalls) > scale_duration(kQueueWindow, kSlackShare)) return;
  }
  if (queues.has_cpu_queue()) return;
  if (status.has_control_delay) record_statement(senders_[status.sender_id].link, now);
  if (queues.data_path_delay) data_path_delays_[status.sender_id] = *queues.data_path_delay;
  if (const auto id = queues.queued_receiver_id; id && to_integer(*id) < kMaxReceiverCount)
    record_statement(receivers_[*id].link, now);
}

void QueueMonitor::record_report(const ReceiverReport& report, TimePoint now) {
  const QueueReport& queues = report.queues;
  if (queues.is_link_busy()) record_statement(receivers_[report.receiver_id].busy_link, now);
  if (queues.has_cpu_queue()) record_statement(receivers_[report.receiver_id].cpu, now);
  if (queues.has_stalls())
    receivers_[report.receiver_id].stalls.set_samples(queues.stall_samples, {timing_, now});
}

// All senders' echoes come from the same receivers. If a quarter of the senders see no queue, there
// is none at those receivers or in the core.
void QueueMonitor::check_data_paths(TimePoint now) {
  const auto clear_count = std::ranges::count_if(data_path_delays_, [](const auto& entry) {
    return entry.second.median < to_microseconds(kClearDelay);
  });
  if (clear_count > 0 && 4 * clear_count >= std::ssize(data_path_delays_)) {
    clear_data_time_ = now;
    for (const auto& [sender_id, delay] : data_path_delays_) {
      if (delay.minimum > to_microseconds(kQueueDelay))
        record_statement(senders_[sender_id].link, now);
    }
  }
  data_path_delays_.clear();
}

}  // namespace tfb
