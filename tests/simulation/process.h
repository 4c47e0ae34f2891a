// Simulated machines and the node processes on them.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "link.h"

namespace tfb::simulation {

class Host;
class Socket;

// Within one second of simulated time.
struct CpuUse {
  Duration total_time{};
  Duration max_step_time{};
};

// An event loop: it passes a batch of inputs to its state machine, then advances the time. The
// object outlives the simulated process, so callbacks may refer to it.
class Process {
 public:
  explicit Process(Host& host);
  virtual ~Process() = default;

  Host& get_host() const { return host_; }
  bool is_alive() const { return is_alive_; }
  bool is_paused() const { return pause_count_ > 0; }
  TimePoint get_local_time() const;

  // Runs `input` in the next step, unless the process has exited by then.
  void post_input(Callback input);
  void post_input_after(Duration delay, Callback input);
  void pause_execution();
  void resume_execution();
  void exit_process();
  // The process exits within a step, instead of its output number `output_count` from now.
  void arm_crash(std::uint32_t output_count) { outputs_until_crash_ = output_count; }
  // SIGTERM.
  virtual void request_shutdown() { exit_process(); }

  // `hello` is the first message of a connection that another process opened.
  virtual void accept_connection(Socket& /*socket*/, ByteView /*hello*/) {}
  void add_socket(Socket& socket);
  const std::vector<Socket*>& get_sockets() const { return sockets_; }

 protected:
  Environment& get_environment() const;
  // Every output of the state machine calls this first, and has no effect if it returns false.
  bool begin_output();
  // Returns the state machine's next deadline.
  virtual TimePoint advance_state_machine() = 0;
  virtual void handle_exit() {}
  // After a step whose CPU time has passed as simulated time.
  virtual void add_busy_time(Duration /*duration*/) {}

 private:
  void request_step(Duration time);
  void handle_timer();
  void run_step();
  void run_measured_step();

  Host& host_;
  bool is_alive_ = true;
  std::uint32_t pause_count_ = 0;
  std::optional<std::uint32_t> outputs_until_crash_;
  std::vector<Callback> inputs_;
  std::vector<Callback> running_inputs_;
  Duration step_time_ = Duration::max();
  Duration timer_time_ = Duration::max();  // Of the earliest timer event; at most step_time_.
  Duration busy_until_{};
  std::uint32_t overdue_step_count_ = 0;
  std::vector<Socket*> sockets_;
};

// One machine with one node: its clock, its disk, and a supervisor that starts the process.
class Host {
 public:
  Host(Environment& environment, std::string name, Duration max_wake_latency);
  virtual ~Host() = default;

  Environment& get_environment() const { return environment_; }
  const std::string& get_name() const { return name_; }
  TimePoint get_local_time() const { return clock_origin_ + environment_.get_time(); }
  Duration draw_wake_latency() const;
  bool is_powered() const { return power_loss_count_ == 0; }
  // Null unless a process is alive.
  Process* get_process() const;

  // Does nothing while a process is alive, the power is off or a start is blocked.
  void start_process();
  void kill_process() const;
  void block_start() { ++start_block_count_; }
  void unblock_start();
  bool is_start_blocked() const { return start_block_count_ > 0; }
  void cut_power();
  void restore_power();

  // These require that no process is alive.
  virtual void wipe_disk() = 0;
  virtual void restore_disk_copy() = 0;
  virtual void save_disk_copy() = 0;

  // How much longer than normal a disk sync takes.
  Duration disk_delay{};
  Duration wall_clock_offset{};
  HostLinks links;
  std::uint64_t message_count = 0;  // Sent and received, without payloads.
  // This multiple of each step's real CPU time delays the next step, and is added to cpu_seconds.
  double cpu_factor = 0;
  std::vector<CpuUse> cpu_seconds;

 protected:
  virtual std::unique_ptr<Process> create_process() = 0;
  virtual void handle_power_loss() = 0;

 private:
  void reset_clock();

  Environment& environment_;
  std::string name_;
  Duration max_wake_latency_;
  TimePoint clock_origin_;
  std::uint32_t start_block_count_ = 0;
  std::uint32_t power_loss_count_ = 0;
  std::vector<std::unique_ptr<Process>> processes_;  // Only the last can be alive.
};

}  // namespace tfb::simulation
