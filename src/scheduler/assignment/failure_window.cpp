#include "scheduler/assignment/failure_window.h"

#include <algorithm>

#include "protocol/tuning.h"

namespace tfb {

namespace {

// One failure may be a passing fault. Behind a bottleneck, the window itself causes some saves, so
// a receiver that has failed often needs several to leave it.
constexpr int kMinFailureBalance = 2;
constexpr int kMaxFailureBalance = 2 * kMinFailureBalance;
// A repaired receiver waits for at most this many failures in a row, which take about the tolerance
// of a balance window.
constexpr std::size_t kMaxReceiversPerAttempt = 16;

}  // namespace

bool FailureWindow::Entry::is_failing() const { return failure_balance >= kMinFailureBalance; }

void FailureWindow::update_receiver(ReceiverId receiver_id, bool has_attempt) {
  Entry& entry = get_entry(receiver_id);
  if (entry.has_attempt != has_attempt)
    set_entry(entry, {entry.failure_balance, has_attempt, save_count_});
}

void FailureWindow::record_failure(ReceiverId receiver_id, bool is_frame_dropped) {
  Entry& entry = get_entry(receiver_id);
  // Without another save in its time, the fault may be one of the whole farm.
  if (!entry.has_attempt || entry.start_save_count == save_count_) return;
  if (entry.is_failing()) max_open_count_ = std::min(get_max_open_count(), open_count_) - 1;
  const int balance = entry.failure_balance + (is_frame_dropped ? kMinFailureBalance : 1);
  set_entry(entry, {std::min(balance, kMaxFailureBalance), true, save_count_});
}

void FailureWindow::record_save(ReceiverId receiver_id) {
  ++save_count_;
  Entry& entry = get_entry(receiver_id);
  if (entry.failure_balance == 0) return;
  if (entry.is_failing()) max_open_count_ = get_max_open_count() + 1;
  set_entry(entry, {entry.failure_balance - 1, entry.has_attempt, save_count_});
}

// A new process may have another path.
void FailureWindow::record_event(const LedgerEvent& event) {
  if (const auto* registration = std::get_if<ReceiverRegistered>(&event))
    set_entry(get_entry(registration->receiver_id), {});
}

bool FailureWindow::is_full(ReceiverId receiver_id) const {
  return open_count_ >= get_max_open_count() && to_integer(receiver_id) < entries_.size() &&
         entries_[to_integer(receiver_id)].is_failing();
}

std::size_t FailureWindow::get_max_open_count() const {
  return std::max({max_open_count_, kMinWindowCount, failing_count_ / kMaxReceiversPerAttempt});
}

FailureWindow::Entry& FailureWindow::get_entry(ReceiverId receiver_id) {
  entries_.resize(std::max<std::size_t>(entries_.size(), to_integer(receiver_id) + 1));
  return entries_[to_integer(receiver_id)];
}

void FailureWindow::set_entry(Entry& entry, const Entry& value) {
  failing_count_ += value.is_failing();
  failing_count_ -= entry.is_failing();
  open_count_ += value.has_attempt && value.is_failing();
  open_count_ -= entry.has_attempt && entry.is_failing();
  entry = value;
}

}  // namespace tfb
