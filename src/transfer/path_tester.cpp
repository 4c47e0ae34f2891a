#include "transfer/path_tester.h"

namespace tfb {

namespace {

// Per kOverdueDelay. The probes of all receivers then spread over 0.3 s at 240 senders.
constexpr std::size_t kMaxProbesPerStep = 16;
// TCP sends a probe three times within it.
constexpr Duration kAnswerTimeout = kSynTimeout;

}  // namespace

PathTester::PathTester(EventLoop& loop, SenderConnections& connections, std::size_t sender_count,
                       std::function<void()> on_finished)
    : loop_(loop),
      connections_(connections),
      sender_count_(sender_count),
      on_finished_(std::move(on_finished)),
      timer_(loop, [this] { advance_tests(); }) {}

void PathTester::test_paths(const std::vector<SenderId>& senders) {
  // An earlier test is no fresh evidence, and its failure is no reason to test further senders.
  queue_.clear();
  probe_times_.clear();
  is_requested_ = has_queued_all_ = true;
  if (senders.empty()) queue_senders(sender_count_);
  for (const SenderId sender_id : senders) queue_sender(sender_id);
  timer_.set_deadline(loop_.get_time());
}

void PathTester::test_some_paths() {
  if (!probe_times_.empty()) return;
  queue_senders(kProbeBudget);
  timer_.set_deadline(loop_.get_time());
}

void PathTester::queue_senders(std::size_t count) {
  for (std::size_t step = 0; step < sender_count_ && count > 0; ++step) {
    count -= queue_sender(static_cast<SenderId>(next_index_++ % sender_count_));
  }
}

bool PathTester::queue_sender(SenderId sender_id) {
  const bool is_new = connections_.find_connection(sender_id) != nullptr &&
                      probe_times_.emplace(sender_id, kNever).second;
  if (is_new) queue_.push_back(sender_id);
  return is_new;
}

void PathTester::advance_tests() {
  const TimePoint now = loop_.get_time();
  bool has_failure = false;
  for (auto entry = probe_times_.begin(); entry != probe_times_.end();) {
    const auto [sender_id, probe_time] = *entry;
    const IncomingConnection* const connection = connections_.find_connection(sender_id);
    const bool is_answered = probe_time != kNever &&
                             (connection == nullptr || connection->has_answered(now - probe_time));
    const bool is_failed = !is_answered && probe_time <= now - kAnswerTimeout;
    if (is_failed) connections_.replace_connection(sender_id);
    has_failure |= is_failed;
    entry = is_answered || is_failed ? probe_times_.erase(entry) : std::next(entry);
  }
  if (has_failure && !std::exchange(has_queued_all_, true)) queue_senders(sender_count_);
  for (std::size_t count = 0; count < kMaxProbesPerStep && !queue_.empty(); ++count) {
    connections_.repeat_grant_mode(queue_.front());
    probe_times_.at(queue_.front()) = now;
    queue_.pop_front();
  }
  if (!probe_times_.empty()) return timer_.set_timeout(kOverdueDelay);
  has_queued_all_ = false;
  if (std::exchange(is_requested_, false)) on_finished_();
}

}  // namespace tfb
