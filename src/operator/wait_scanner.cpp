#include "operator/wait_scanner.h"

namespace tfb {

namespace {

constexpr Duration kStepDuration = 1ms;
constexpr int kIdleFactor = 2;  // So it takes at most a third of the thread.
constexpr std::size_t kFramesPerClockRead = 256;

}  // namespace

WaitScanner::WaitScanner(EventLoop& replica_loop, const Replica& replica)
    : replica_(replica), timer_(replica_loop, [this] { run_step(); }) {}

void WaitScanner::add_query(const WaitQuery& query, Callback on_report) {
  auto request = std::ranges::find_if(
      requests_, [&](const Request& queued) { return queued.query == query && !queued.scan; });
  if (request == requests_.end()) request = requests_.insert(request, {query});
  request->callbacks.push_back(std::move(on_report));
  timer_.set_deadline(next_step_time_);
}

void WaitScanner::run_step() {
  Request& request = requests_.front();
  if (!request.scan) request.scan.emplace(request.query);
  const TimePoint start_time = std::chrono::steady_clock::now();
  TimePoint now = start_time;
  bool is_complete = false;
  while (!is_complete && now - start_time < kStepDuration) {
    is_complete = replica_.advance_scan(*request.scan, kFramesPerClockRead, now);
    now = std::chrono::steady_clock::now();
  }
  next_step_time_ = now + kIdleFactor * std::min(now - start_time, 2 * kStepDuration);
  if (is_complete) {
    const auto report = std::make_shared<const WaitReport>(request.scan->take_report());
    const std::vector<Callback> callbacks = std::move(request.callbacks);
    requests_.pop_front();
    for (const Callback& callback : callbacks) callback(report);
  }
  timer_.set_deadline(requests_.empty() ? kNever : next_step_time_);
}

}  // namespace tfb
