#include "net/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/prefetch.h"
#include "net/epoll_wait.h"

namespace tfb {

TaskQueue::TaskQueue()
    : event_(check_system_call(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void TaskQueue::post_task(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() > 1) return;
  lock.unlock();
  eventfd_write(event_.get(), 1);
}

void TaskQueue::run_tasks() {
  eventfd_t count = 0;
  eventfd_read(event_.get(), &count);
  std::unique_lock lock(mutex_);
  const auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

EventLoop::EventLoop()
    : epoll_(check_system_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      time_(std::chrono::steady_clock::now()),
      task_queue_(std::make_shared<TaskQueue>()),
      task_watch_(std::make_unique<Watch>(*this, task_queue_->event_.get(), EPOLLIN,
                                          [this](std::uint32_t) { task_queue_->run_tasks(); })) {}

EventLoop::~EventLoop() = default;

TimePoint EventLoop::get_next_deadline() const {
  return timers_.empty() ? kNever : timers_.begin()->first;
}

std::size_t EventLoop::run_once(TimePoint deadline, std::size_t max_event_count) {
  deadline = std::min(deadline, get_next_deadline());
  const TimePoint now = std::chrono::steady_clock::now();
  const Duration timeout = std::max(deadline, now) - now;
  const timespec limit{timeout / 1s, (timeout % 1s).count()};
  const int capacity = static_cast<int>(max_event_count);
  int count = wait_for_epoll_events(epoll_.get(), std::span(events_).first(max_event_count),
                                    deadline == kNever ? nullptr : &limit);
  // SIGSTOP interrupts the wait. Input that arrived during the pause precedes the expired timers.
  while (count < 0 && errno == EINTR) count = epoll_wait(epoll_.get(), events_.data(), capacity, 0);
  update_time();
  if (timeout > 0ns) idle_duration_ += time_ - now;
  pending_events_ = std::span(events_).first(check_system_call(count, "epoll_pwait2"));
  // With thousands of sockets, the watches are cold. Their cache misses then overlap.
  for (const epoll_event& event : pending_events_)
    prefetch_object(*static_cast<const Watch*>(event.data.ptr));
  while (!pending_events_.empty()) {
    const epoll_event event = pending_events_.front();
    pending_events_ = pending_events_.subspan(1);
    if (auto* watch = static_cast<Watch*>(event.data.ptr)) watch->callback_(event.events);
  }
  run_timers();
  return count;
}

void EventLoop::run_timers() {
  // The count ends the loop when a callback sets a deadline that is already due.
  for (std::size_t count = timers_.size(); count > 0 && get_next_deadline() <= time_; --count) {
    Timer& timer = *timers_.begin()->second;
    timer.set_deadline(kNever);
    timer.callback_();
  }
}

Watch::Watch(EventLoop& loop, int descriptor, std::uint32_t events, Callback callback)
    : loop_(loop), descriptor_(descriptor), events_(events), callback_(std::move(callback)) {
  epoll_event event{events, {.ptr = this}};
  check_system_call(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_ADD, descriptor_, &event), "epoll_ctl");
}

Watch::~Watch() {
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, descriptor_, nullptr);
  for (epoll_event& event : loop_.pending_events_) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
}

void Watch::set_events(std::uint32_t events) {
  if (std::exchange(events_, events) == events) return;
  epoll_event event{events, {.ptr = this}};
  check_system_call(epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_MOD, descriptor_, &event), "epoll_ctl");
}

Timer::Timer(EventLoop& loop, std::function<void()> callback)
    : loop_(loop), callback_(std::move(callback)) {}

void Timer::set_deadline(TimePoint deadline) {
  if (deadline == deadline_) return;
  if (deadline_ != kNever) loop_.timers_.erase(position_);
  deadline_ = deadline;
  if (deadline_ != kNever) position_ = loop_.timers_.emplace(deadline_, this);
}

}  // namespace tfb
