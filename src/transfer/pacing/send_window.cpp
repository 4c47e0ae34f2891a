#include "transfer/pacing/send_window.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/transport_tuning.h"
#include "transfer/pacing/wire.h"

namespace tfb {

namespace {

constexpr std::size_t kMaxProbeCredit = kProbeBudget * kPiecesPerLoss;

}  // namespace

SendWindow::SendWindow(UnacknowledgedBytesReader read_bytes)
    : read_bytes_(std::move(read_bytes)), probe_credit_(kMaxProbeCredit) {}

void SendWindow::begin_write(ReceiverId receiver_id, AttemptId attempt, std::uint64_t payload_bytes,
                             TimePoint now) {
  if (writes_.empty()) silence_time_ = poll_time_ = now;
  writes_.insert(std::ranges::lower_bound(writes_, receiver_id, {}, &Write::receiver_id),
                 {receiver_id, attempt, payload_bytes, now});
  ++pending_count_;
  pending_bytes_ += payload_bytes;
  oldest_time_ = std::min(oldest_time_, now);
}

void SendWindow::end_write(ReceiverId receiver_id, TimePoint now) {
  const auto write = std::ranges::lower_bound(writes_, receiver_id, {}, &Write::receiver_id);
  if (write == writes_.end() || write->receiver_id != receiver_id) return;
  write->probe_time = now + get_period();
  was_full_at_poll_ = false;
}

void SendWindow::settle_writes(AttemptId attempt) {
  const std::size_t count = std::erase_if(writes_, [&](const Write& write) {
    if (write.attempt != attempt) return false;
    if (write.is_complete()) delivered_bytes_ += write.pending_bytes;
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
  if (now + (is_full() ? Duration() : kOverdueDelay - kQueueDelay) < get_next_poll_time()) return;
  if (const TimePoint write_time = collect_acknowledgements(now); write_time != kLongAgo) {
    // Only the silence up to the previous poll is certain: this process may have been paused.
    path_delay_ = std::min(std::max(path_delay_, poll_time_ - silence_time_), now - write_time);
    silence_time_ = now;
  } else if (now - get_period() >= std::max(silence_time_, oldest_time_)) {
    overtaking_time_ = now;
  }
  if (now - period_time_ >= get_period() && delivered_bytes_ > period_start_bytes_) {
    previous_period_bytes_ =
        delivered_bytes_ - std::exchange(period_start_bytes_, delivered_bytes_);
    period_time_ = now;
  }
  count_pending_writes();
  select_probe_targets(now);
  poll_time_ = now;
  was_full_at_poll_ = is_full();
}

TimePoint SendWindow::get_next_poll_time() const {
  if (writes_.empty()) return kNever;
  if (!is_full()) return poll_time_ + kOverdueDelay;
  if (!was_full_at_poll_) return poll_time_;
  return poll_time_ +
         std::clamp((poll_time_ - oldest_time_) / kPollDivisor, kWakeupRoundTrip, kQueueDelay);
}

bool SendWindow::is_full() const {
  const std::uint64_t period_bytes =
      std::max(previous_period_bytes_, delivered_bytes_ - period_start_bytes_);
  return pending_count_ >= kQueueMargin && pending_bytes_ > kQueueMargin * period_bytes;
}

std::vector<ReceiverId> SendWindow::take_probe_targets() {
  return std::exchange(probe_targets_, {});
}

Duration SendWindow::get_period() const { return kOverdueDelay + path_delay_; }

// A socket's unacknowledged bytes are those of its newest writes.
TimePoint SendWindow::collect_acknowledgements(TimePoint now) {
  TimePoint latest_time = kLongAgo;
  std::optional<ReceiverId> receiver_id;
  std::uint64_t socket_bytes = 0;
  std::erase_if(writes_, [&](Write& write) {
    if (!write.is_complete()) return false;
    if (std::exchange(receiver_id, write.receiver_id) != write.receiver_id) {
      socket_bytes = read_bytes_(write.receiver_id);
    }
    const bool is_acknowledged = socket_bytes == 0;
    if (is_acknowledged || socket_bytes < write.pending_bytes) {
      delivered_bytes_ += std::exchange(write.pending_bytes, socket_bytes) - socket_bytes;
      write.probe_time = now + get_period();
      latest_time = std::max(latest_time, write.begin_time);
    }
    socket_bytes -= std::min(socket_bytes, write.pending_bytes + sizeof(ChunkHeader));
    if (!is_acknowledged) return false;
    overtaking_time_ = std::max(overtaking_time_, write.begin_time);
    ++probe_credit_;
    return true;
  });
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
    probe_targets_.push_back(write.receiver_id);
  }
}

void SendWindow::count_pending_writes() {
  pending_count_ = pending_bytes_ = 0;
  oldest_time_ = kNever;
  for (const Write& write : writes_) {
    if (write.begin_time < overtaking_time_) continue;
    ++pending_count_;
    pending_bytes_ += write.pending_bytes;
    oldest_time_ = std::min(oldest_time_, write.begin_time);
  }
}

}  // namespace tfb
