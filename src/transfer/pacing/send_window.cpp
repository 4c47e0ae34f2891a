#include "transfer/pacing/send_window.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/transport_tuning.h"
#include "transfer/pacing/wire.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxProbeCredit = kProbeBudget * kPiecesPerLoss;
// The span of the probes, which is just below the time after which TCP retransmits.
constexpr Duration kCongestedStallTime = kOverdueDelay * (1 << (kProbeBudget - 1));
// A delay in both directions can show as two gaps, and a write can need two round trips.
constexpr int kGapsPerWrite = 4;
// The largest IP packet. A longer write is acknowledged in parts.
constexpr std::uint64_t kMaxIpPacketBytes = 65'535;

}  // namespace

SendWindow::SendWindow(SocketBacklogReader read_backlog)
    : read_backlog_(std::move(read_backlog)), probe_credit_(kMaxProbeCredit) {}

void SendWindow::set_round_trip(ReceiverId receiver_id, Duration round_trip) {
  round_trips_.resize(std::max<std::size_t>(round_trips_.size(), to_integer(receiver_id) + 1));
  round_trips_[to_integer(receiver_id)] = round_trip;
  presumption_time_ = kLongAgo;
}

void SendWindow::begin_write(ReceiverId receiver_id, AttemptId attempt, std::uint64_t payload_bytes,
                             bool is_receiver_idle, TimePoint now) {
  update_rate(now);
  latest_write_bytes_ = std::min(payload_bytes, kMaxIpPacketBytes);
  if (writes_.empty()) silence_time_ = poll_time_ = now;
  const auto next = std::ranges::lower_bound(writes_, receiver_id, {}, &Write::receiver_id);
  pending_count_ += next == writes_.end() || next->receiver_id != receiver_id;
  writes_.insert(next, {receiver_id, attempt, payload_bytes, now, now, is_receiver_idle});
  pending_bytes_ += scale_bytes(receiver_id, payload_bytes);
  oldest_time_ = std::min(oldest_time_, now + get_extra_delay(receiver_id));
}

void SendWindow::end_write(ReceiverId receiver_id, TimePoint now) {
  const auto write = std::ranges::lower_bound(writes_, receiver_id, {}, &Write::receiver_id);
  if (write == writes_.end() || write->receiver_id != receiver_id) return;
  write->probe_time = now + get_period() + get_extra_delay(receiver_id);
  was_full_at_poll_ = false;
}

void SendWindow::settle_writes(AttemptId attempt, TimePoint now) {
  // No later poll would see that this write has ended the silence, which would become a stall.
  const auto is_acknowledged = [&](const Write& write) {
    return write.attempt == attempt && write.is_complete() &&
           read_backlog_(write.receiver_id).byte_count == 0;
  };
  if (silence_time_ <= now - kOverdueDelay && std::ranges::any_of(writes_, is_acknowledged))
    read_sockets(now);
  const std::size_t count = std::erase_if(writes_, [&](const Write& write) {
    if (write.attempt != attempt) return false;
    if (write.is_complete()) delivered_bytes_ += write.pending_bytes;
    settled_write_time_ = std::max(settled_write_time_, write.begin_time);
    return true;
  });
  probe_credit_ += count;
  if (count > 0) count_pending_writes();
}

void SendWindow::discard_writes(ReceiverId receiver_id) {
  std::erase_if(writes_, [&](const Write& write) { return write.receiver_id == receiver_id; });
  count_pending_writes();
}

void SendWindow::poll_acknowledgements(TimePoint now) {
  // A poll that is early shares a wake-up that happens anyway.
  if (now + (is_full() ? Duration() : kOverdueDelay - kQueueDelay) >= get_next_poll_time())
    read_sockets(now);
}

void SendWindow::read_sockets(TimePoint now) {
  if (const TimePoint write_time = collect_acknowledgements(now); write_time != kLongAgo) {
    record_acknowledgement(write_time, now);
    acknowledgement_time_ = now;
  } else if (now - get_stall_time() >= std::max(silence_time_, oldest_time_)) {
    overtaking_time_ = now;
  }
  poll_time_ = now;
  count_pending_writes();
  update_rate(now);
  if (round_.progress_count >= kProbeBudget * min_write_count_ &&
      now - round_.start_time >= get_period())
    update_min_write_count(now);
  select_probe_targets(now);
  was_full_at_poll_ = is_full();
  round_.is_count_limited |=
      was_full_at_poll_ && is_congested() && pending_count_ == min_write_count_;
}

void SendWindow::record_acknowledgement(TimePoint write_time, TimePoint now) {
  // Only the silence up to the previous poll is certain: this process may have been paused.
  if (poll_time_ - silence_time_ >= get_stall_time()) {
    path_change_time_ = now;
    max_path_delay_ = path_delay_ + kGapsPerWrite * (now - silence_time_);
  }
  silence_time_ = now;
  if (write_time < path_change_time_) {
    path_delay_ = std::clamp(poll_time_ - write_time, 0ns, max_path_delay_);
    return;
  }
  path_delay_ = std::min(path_delay_, now - write_time);
  if (was_full_at_poll_ && poll_time_ - oldest_time_ >= get_period()) congestion_time_ = now;
}

TimePoint SendWindow::get_next_poll_time() const {
  if (writes_.empty()) return kNever;
  if (!is_full()) return poll_time_ + kOverdueDelay;
  if (!was_full_at_poll_) return poll_time_;
  return poll_time_ +
         std::clamp((poll_time_ - oldest_time_) / kPollDivisor, kWakeupRoundTrip, kQueueDelay);
}

bool SendWindow::is_full() const {
  return pending_count_ >= min_write_count_ && pending_bytes_ > get_window_bytes();
}

// Given a whole large piece, TCP would fill the queue until it overflows. The connections share the
// window: if a few slow ones filled it, their rate would shrink it further.
std::uint64_t SendWindow::get_write_limit(ReceiverId receiver_id, std::size_t flow_count) const {
  if (is_full()) return 0;
  if (!is_congested()) return UINT64_MAX;
  const std::uint64_t window_bytes = get_window_bytes();
  // Smaller shares would gain no rate, and only delay the oldest pieces.
  flow_count = std::min<std::size_t>(flow_count, window_bytes / kCacheBlockBytes);
  // Behind this host's own link, no connection is slow by itself, and TCP would share it equally.
  if (was_link_busy_at_poll_) flow_count = std::min(flow_count, kParallelFlowCount);
  const auto own_writes = find_writes(receiver_id);
  const auto get_share = [&](std::size_t count) {
    return std::max(window_bytes / std::max<std::size_t>(count, kQueueMargin), kInitialWindowBytes);
  };
  // Beyond the window, min_write_count_ admits one write per connection.
  if (pending_bytes_ > window_bytes) return own_writes.empty() ? get_share(kQueueMargin) : 0;
  std::uint64_t own_bytes = 0;
  for (const Write& write : own_writes) own_bytes += scale_bytes(receiver_id, write.pending_bytes);
  const bool has_share = own_bytes > kInitialWindowBytes && own_bytes * flow_count > window_bytes;
  return has_share ? 0 : get_share(flow_count);
}

std::uint64_t SendWindow::get_link_limit(ReceiverId receiver_id,
                                         std::uint64_t link_bytes_per_s) const {
  if (link_bytes_per_s == 0) return UINT64_MAX;
  const double period_bytes = static_cast<double>(link_bytes_per_s) *
                              to_seconds(get_period() + get_extra_delay(receiver_id) + kQueueDelay);
  const std::uint64_t limit_bytes =
      std::max(static_cast<std::uint64_t>(period_bytes), kQueueMargin * kInitialWindowBytes);
  std::uint64_t free_bytes = limit_bytes;
  for (const Write& write : find_writes(receiver_id)) {
    free_bytes -= std::min(free_bytes, write.pending_bytes);
  }
  // One write of the whole limit would outlast a period, and so count as the path's delay.
  return std::min(free_bytes, limit_bytes / kQueueMargin);
}

std::span<const SendWindow::Write> SendWindow::find_writes(ReceiverId receiver_id) const {
  return {std::ranges::lower_bound(writes_, receiver_id, {}, &Write::receiver_id),
          std::ranges::upper_bound(writes_, receiver_id, {}, &Write::receiver_id)};
}

std::uint64_t SendWindow::get_window_bytes() const {
  const auto period_bytes = static_cast<std::uint64_t>(bytes_per_s_ * to_seconds(get_period()));
  return kQueueMargin *
         std::max(period_bytes, is_congested() ? 0 : delivered_bytes_ - period_start_bytes_);
}

// A write may take longer than the window lasts because of its own receiver or path. The number of
// writes then grows for as long as the total rate grows at least half as much.
void SendWindow::update_min_write_count(TimePoint now) {
  const Round round = std::exchange(round_, {now});
  const double rate = static_cast<double>(round.byte_count) / to_seconds(now - round.start_time);
  const std::size_t count = min_write_count_;
  const std::size_t earlier_count = std::exchange(earlier_write_count_, 0);
  const double earlier_rate = std::exchange(earlier_bytes_per_s_, rate);
  if (earlier_count > 0 && 2 * rate * static_cast<double>(earlier_count) <
                               earlier_rate * static_cast<double>(earlier_count + count)) {
    min_write_count_ =
        std::max<std::size_t>(earlier_count / (round.is_count_limited ? 2 : 1), kQueueMargin);
  } else if (round.is_count_limited) {
    earlier_write_count_ = count;
    min_write_count_ += earlier_count > 0 ? count : count / 2;
  } else {
    min_write_count_ = std::clamp<std::size_t>(2 * pending_count_, kQueueMargin, count);
  }
}

// On a shared link, acknowledgements come in bursts, which must not count as the rate. Without a
// queue, a gap only means that there was nothing to send.
void SendWindow::update_rate(TimePoint now) {
  if (now - period_time_ < get_period() || delivered_bytes_ == period_start_bytes_) return;
  const Duration elapsed = now - std::exchange(period_time_, now);
  const std::uint64_t byte_count =
      delivered_bytes_ - std::exchange(period_start_bytes_, delivered_bytes_);
  const double sample = static_cast<double>(byte_count) / to_seconds(elapsed);
  const double weight_s = to_seconds(is_congested() ? elapsed : kOverdueDelay);
  bytes_per_s_ += (sample - bytes_per_s_) * weight_s /
                  (weight_s + to_seconds(kCongestedStallTime + path_delay_));
  if (!is_congested()) bytes_per_s_ = std::max(bytes_per_s_, sample);
}

std::uint64_t SendWindow::estimate_link_bytes_per_s(TimePoint now) const {
  const double busy_percent = long_link_use_.get_percent(now);
  if (busy_percent == 0) return 0;
  return static_cast<std::uint64_t>(delivery_rate_.get_amount_per_s(now) * 100 / busy_percent);
}

std::vector<ReceiverId> SendWindow::take_probe_targets() {
  return std::exchange(probe_targets_, {});
}

std::vector<ReceiverId> SendWindow::list_unacknowledging_receivers() const {
  std::vector<ReceiverId> receivers;
  if (is_congested()) return receivers;
  for (auto next = writes_.begin(); next != writes_.end(); ++next) {
    const Write& write = *next;
    // Only a connection's oldest write has progress.
    if (next + 1 != writes_.end() && next[1].receiver_id == write.receiver_id) continue;
    if (write.begin_time < std::max(acknowledged_write_time_, settled_write_time_) &&
        !write.is_held_back &&
        write.progress_time + get_period() + get_extra_delay(write.receiver_id) <= poll_time_) {
      receivers.push_back(write.receiver_id);
    }
  }
  return receivers;
}

// Behind a queue, gaps between acknowledgements are normal, and must not let more writes into it.
// A slow link also leaves a gap for each write, which would make its queue count as the path.
Duration SendWindow::get_stall_time() const {
  if (is_congested()) return kCongestedStallTime + path_delay_;
  if (bytes_per_s_ == 0) return get_period();
  const double write_time_s = static_cast<double>(latest_write_bytes_) / bytes_per_s_;
  return get_period() + convert_seconds(std::min(kQueueMargin * write_time_s,
                                                 to_seconds(kCongestedStallTime - kOverdueDelay)));
}

bool SendWindow::is_congested() const { return silence_time_ - congestion_time_ < kMaxBackoff; }

Duration SendWindow::get_period() const { return kOverdueDelay + path_delay_; }

Duration SendWindow::get_extra_delay(ReceiverId receiver_id) const {
  const Duration presumed =
      poll_time_ < presumption_time_ + kMaxBackoff ? presumed_round_trip_ : 0ns;
  return std::max({round_trips_[to_integer(receiver_id)], presumed, path_delay_}) - path_delay_;
}

std::uint64_t SendWindow::scale_bytes(ReceiverId receiver_id, std::uint64_t byte_count) const {
  const double factor =
      to_seconds(get_period()) / to_seconds(get_period() + get_extra_delay(receiver_id));
  return static_cast<std::uint64_t>(static_cast<double>(byte_count) * factor);
}

// `write` was acknowledged between poll_time_ and `now`.
void SendWindow::update_round_trip(const Write& write, TimePoint now) {
  Duration& round_trip = round_trips_[to_integer(write.receiver_id)];
  round_trip = std::min(round_trip, now - write.begin_time);
  if (write.begin_time >= acknowledged_write_time_) {
    acknowledged_write_time_ = write.begin_time;
    queue_delay_ = now - write.begin_time - std::max(round_trip, path_delay_);
  } else if (write.is_receiver_idle) {
    const Duration delay = poll_time_ - write.begin_time - std::max(queue_delay_, 0ns);
    if (delay > round_trip + kQueueDelay && queue_delay_ < kOverdueDelay) {
      presumed_round_trip_ = delay;
      presumption_time_ = now;
    }
    round_trip = std::max(round_trip, delay);
  }
}

// A socket's unacknowledged bytes are those of its newest writes.
TimePoint SendWindow::collect_acknowledgements(TimePoint now) {
  TimePoint latest_time = kLongAgo;
  std::optional<ReceiverId> receiver_id;
  std::uint64_t socket_bytes = 0;
  bool is_held_back = false;
  bool is_in_host_queue = false;
  // Of the newest writes to the sockets that have packets in this host's queue.
  TimePoint first_queued_time = kNever;
  TimePoint last_queued_time = kLongAgo;
  std::erase_if(writes_, [&](Write& write) {
    if (std::exchange(receiver_id, write.receiver_id) != write.receiver_id) {
      const SocketBacklog backlog = read_backlog_(write.receiver_id);
      socket_bytes = backlog.byte_count;
      is_in_host_queue = backlog.is_in_host_queue;
      if (is_in_host_queue) {
        first_queued_time = std::min(first_queued_time, write.begin_time);
        last_queued_time = std::max(last_queued_time, write.begin_time);
      }
      is_held_back = backlog.remote_round_trip &&
                     *backlog.remote_round_trip <
                         kQueueDelay + path_delay_ + get_extra_delay(write.receiver_id);
    }
    write.is_held_back = is_held_back && !is_congested();
    write.is_in_host_queue = is_in_host_queue;
    if (!write.is_complete()) return false;
    const bool is_acknowledged = socket_bytes == 0;
    if (is_acknowledged || socket_bytes < write.pending_bytes) {
      const std::uint64_t byte_count =
          std::exchange(write.pending_bytes, socket_bytes) - socket_bytes;
      delivered_bytes_ += byte_count;
      ++round_.progress_count;
      round_.byte_count += byte_count;
      write.progress_time = now;
      write.probe_time = now + get_period() + get_extra_delay(write.receiver_id);
      latest_time = std::max(latest_time, write.begin_time);
    }
    socket_bytes -= std::min(socket_bytes, write.pending_bytes + sizeof(ChunkHeader));
    if (!is_acknowledged) return false;
    overtaking_time_ = std::max(overtaking_time_, write.begin_time);
    if (poll_time_ - write.begin_time < kQueueDelay + path_delay_)
      empty_queue_time_ = std::max(empty_queue_time_, write.begin_time);
    update_round_trip(write, now);
    probe_credit_ += write.is_probed && !is_congested() ? kPiecesPerLoss : 1;
    return true;
  });
  const std::uint64_t new_bytes = delivered_bytes_ - std::exchange(polled_bytes_, delivered_bytes_);
  delivery_rate_.add_amount(static_cast<double>(new_bytes), now - poll_time_, now);
  // An overtaken packet waits for its next hop's address. A late poll shows nothing of a pause.
  was_link_busy_at_poll_ =
      first_queued_time != kNever && last_queued_time >= acknowledged_write_time_;
  if (was_link_busy_at_poll_) {
    const Duration duration =
        std::min(now - std::max(poll_time_, first_queued_time), kOverdueDelay + kQueueDelay);
    link_use_.add_busy_time(duration, now);
    long_link_use_.add_busy_time(duration, now);
  }
  return latest_time;
}

void SendWindow::select_probe_targets(TimePoint now) {
  probe_credit_ = std::min(probe_credit_, kMaxProbeCredit);
  std::optional<ReceiverId> receiver_id;
  for (Write& write : writes_) {
    // A newer write to the same socket has the effect of a probe.
    if (std::exchange(receiver_id, write.receiver_id) == write.receiver_id) continue;
    if (write.begin_time >= overtaking_time_ || write.probe_time > now) continue;
    if (probe_credit_ < kPiecesPerLoss || probe_targets_.size() == kProbeBudget) return;
    probe_credit_ -= kPiecesPerLoss;
    write.probe_time = now + (now - write.begin_time);
    write.is_probed = true;
    probe_targets_.push_back(write.receiver_id);
  }
}

// The queue that all paths share was empty after the connection's oldest write began. This host's
// own link may let a later write pass, because it serves the sockets in turn.
bool SendWindow::has_own_queue(const Write& oldest_write) const {
  return !oldest_write.is_in_host_queue &&
         oldest_write.begin_time + get_period() < empty_queue_time_;
}

void SendWindow::count_pending_writes() {
  pending_count_ = pending_bytes_ = 0;
  oldest_time_ = kNever;
  std::optional<ReceiverId> receiver_id;
  auto oldest = writes_.begin();  // Of the same connection.
  for (const Write& write : writes_) {
    while (oldest + 1 != writes_.end() && oldest[1].receiver_id <= write.receiver_id) ++oldest;
    if (write.is_held_back || has_own_queue(*oldest)) continue;
    const Duration extra_delay = get_extra_delay(write.receiver_id);
    if (write.begin_time < overtaking_time_ &&
        (!write.is_complete() ||
         write.progress_time + get_stall_time() + extra_delay <= poll_time_))
      continue;
    // A second write to one socket adds nothing to the rate.
    pending_count_ += std::exchange(receiver_id, write.receiver_id) != write.receiver_id;
    pending_bytes_ += scale_bytes(write.receiver_id, write.pending_bytes);
    oldest_time_ = std::min(oldest_time_, write.begin_time + extra_delay);
  }
}

}  // namespace tfb
