#include "process.h"

#include <ctime>

#include "network.h"

namespace tfb::simulation {

namespace {

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

}  // namespace

Process::Process(Host& host) : host_(host) { request_step(get_environment().get_time()); }

Environment& Process::get_environment() const { return host_.get_environment(); }

TimePoint Process::get_local_time() const { return host_.get_local_time(); }

void Process::post_input(Callback input) {
  if (!is_alive_) return;
  inputs_.push_back(std::move(input));
  if (inputs_.size() == 1) request_step(get_environment().get_time());
}

void Process::post_input_after(Duration delay, Callback input) {
  get_environment().schedule_after(
      delay, [this, input = std::move(input)]() mutable { post_input(std::move(input)); });
}

void Process::pause_execution() {
  ++pause_count_;
  for (Socket* socket : sockets_) socket->update_flows();
}

void Process::resume_execution() {
  if (--pause_count_ == 0) request_step(get_environment().get_time());
  for (Socket* socket : sockets_) socket->update_flows();
}

void Process::exit_process() {
  if (!std::exchange(is_alive_, false)) return;
  get_environment().write_trace(TraceLevel::kFaults, "{} exits", host_.get_name());
  for (Socket* socket : sockets_) socket->close_connection();
  handle_exit();
}

void Process::add_socket(Socket& socket) {
  if (sockets_.size() == sockets_.capacity()) {
    std::erase_if(sockets_, [](const Socket* other) { return !other->is_open(); });
  }
  sockets_.push_back(&socket);
}

bool Process::begin_output() {
  if (outputs_until_crash_ && (*outputs_until_crash_)-- == 0) exit_process();
  return is_alive_;
}

void Process::request_step(Duration time) {
  Environment& environment = get_environment();
  step_time_ = std::min(step_time_, time + host_.draw_wake_latency());
  if (step_time_ >= timer_time_) return;
  timer_time_ = step_time_;
  environment.schedule_after(timer_time_ - environment.get_time(), [this] { handle_timer(); });
}

// A step runs only for an input or at a deadline, so a deadline that the state machine omits
// shows as a stall.
void Process::handle_timer() {
  const Duration time = get_environment().get_time();
  if (!is_alive_ || time < timer_time_) return;
  timer_time_ = Duration::max();
  if (is_paused()) return;
  step_time_ = std::max(step_time_, busy_until_);
  if (step_time_ <= time) {
    host_.cpu_factor > 0 ? run_measured_step() : run_step();
  } else if (step_time_ != Duration::max()) {
    request_step(step_time_);
  }
}

void Process::run_measured_step() {
  const Duration start_time = get_thread_cpu_time();
  run_step();
  const Duration step_time = scale_duration(get_thread_cpu_time() - start_time, host_.cpu_factor);
  add_busy_time(step_time);
  busy_until_ = get_environment().get_time() + step_time;
  host_.cpu_seconds.resize(get_environment().get_time() / 1s + 1);
  CpuUse& use = host_.cpu_seconds.back();
  use = {use.total_time + step_time, std::max(use.max_step_time, step_time)};
}

void Process::run_step() {
  step_time_ = Duration::max();
  running_inputs_.swap(inputs_);
  for (const Callback& input : running_inputs_) {
    if (is_alive_) input();
  }
  running_inputs_.clear();
  if (!is_alive_) return;
  const TimePoint deadline = advance_state_machine();
  if (deadline == kNever) return;
  const Duration delay = std::max(deadline, get_local_time()) - get_local_time();
  overdue_step_count_ = delay > 0s ? 0 : overdue_step_count_ + 1;
  require_property(overdue_step_count_ < 1000, "busy loop: the deadline of {} stays in the past",
                   host_.get_name());
  request_step(get_environment().get_time() + delay);
}

Host::Host(Environment& environment, std::string name, Duration max_wake_latency)
    : environment_(environment), name_(std::move(name)), max_wake_latency_(max_wake_latency) {
  reset_clock();
}

Duration Host::draw_wake_latency() const {
  return environment_.get_random().draw_duration(1us, max_wake_latency_);
}

Process* Host::get_process() const {
  return !processes_.empty() && processes_.back()->is_alive() ? processes_.back().get() : nullptr;
}

void Host::start_process() {
  if (get_process() != nullptr || !is_powered() || start_block_count_ > 0) return;
  environment_.write_trace(TraceLevel::kFaults, "{} starts", name_);
  processes_.push_back(create_process());
}

void Host::kill_process() const {
  if (Process* process = get_process()) process->exit_process();
}

void Host::unblock_start() {
  --start_block_count_;
  start_process();
}

void Host::cut_power() {
  if (power_loss_count_++ > 0) return;
  kill_process();
  handle_power_loss();
  reset_clock();
}

void Host::restore_power() {
  --power_loss_count_;
  start_process();
}

// The monotonic clock counts from the boot, which may have been a moment or months ago.
void Host::reset_clock() {
  const Duration uptime = environment_.get_random().draw_log_duration(100ms, 10000h);
  clock_origin_ = TimePoint(uptime - environment_.get_time());
}

}  // namespace tfb::simulation
