#include "base/log.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "base/condition_wait.h"
#include "base/line_format.h"
#include "base/rate_limiter.h"

namespace tfb {
namespace {

constexpr std::size_t kMaxQueuedBytes = 64 << 10;
constexpr Duration kFlushTimeout = 200ms;

// Queues lines for a thread of its own, so that a full pipe or a slow disk stalls only that thread.
class LogWriter {
 public:
  explicit LogWriter(std::string node_name) : node_name_(std::move(node_name)) {
    std::thread([this] { write_lines(); }).detach();
  }

  void add_line(std::string_view level, std::string_view event, LogFields fields) {
    const std::lock_guard lock(mutex_);
    RateLimiter& limiter = limiters_[event];
    if (!limiter.try_acquire(std::chrono::steady_clock::now()) || queue_.size() > kMaxQueuedBytes) {
      ++limiter.suppressed_count;
      return;
    }
    const auto now = std::chrono::system_clock::now();
    queue_ += fmt::format("time={:%FT%T}.{:03}Z level={} node={} event={}",
                          fmt::gmtime(std::chrono::system_clock::to_time_t(now)),
                          now.time_since_epoch() / 1ms % 1000, level, node_name_, event);
    for (const LogField& field : fields) append_log_field(field, queue_);
    if (limiter.suppressed_count > 0) {
      append_log_field({"suppressed_count", std::exchange(limiter.suppressed_count, 0)}, queue_);
    }
    queue_ += '\n';
    changed_.notify_all();
  }

  void wait_until_written() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kFlushTimeout, [&] { return queue_.empty() && !is_writing_; });
  }

 private:
  [[noreturn]] void write_lines() {
    std::unique_lock lock(mutex_);
    while (true) {
      wait_without_timeout(changed_, lock, [&] { return !queue_.empty(); });
      const std::string lines = std::exchange(queue_, {});
      is_writing_ = true;
      lock.unlock();
      for (std::string_view remaining = lines; !remaining.empty();) {
        const ssize_t written_bytes = write(STDERR_FILENO, remaining.data(), remaining.size());
        if (written_bytes <= 0) break;
        remaining.remove_prefix(written_bytes);
      }
      lock.lock();
      is_writing_ = false;
      changed_.notify_all();
    }
  }

  std::string node_name_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::string_view, RateLimiter> limiters_;
  std::string queue_;
  bool is_writing_ = false;
};

// Never destroyed: its thread may be blocked in write() when the process exits.
std::atomic<LogWriter*> log_writer = nullptr;

void add_line(std::string_view level, std::string_view event, LogFields fields) {
  if (LogWriter* writer = log_writer) writer->add_line(level, event, fields);
}

}  // namespace

void start_logging(std::string node_name) { log_writer = new LogWriter(std::move(node_name)); }

void flush_log() {
  if (LogWriter* writer = log_writer) writer->wait_until_written();
}

void log_info(std::string_view event, LogFields fields) { add_line("info", event, fields); }
void log_warning(std::string_view event, LogFields fields) { add_line("warning", event, fields); }
void log_error(std::string_view event, LogFields fields) { add_line("error", event, fields); }

}  // namespace tfb
