#include "node/scheduler/node_io_thread.h"

namespace tfb {
namespace {

// Above these, no socket is read, and the replica's thread waits.
constexpr std::size_t kMaxInputBytes = 1 << 20;
constexpr std::size_t kMaxOutputBytes = 16 << 20;

}  // namespace

void NodeIoThread::Batch::add_entry(Type type, ConnectionId connection, ByteView message) {
  entries.push_back({type, connection, bytes.size(), message.size()});
  bytes.insert(bytes.end(), message.begin(), message.end());
}

ByteView NodeIoThread::Batch::get_message(const Entry& entry) const {
  return ByteView(bytes).subspan(entry.offset, entry.size_bytes);
}

void NodeIoThread::Batch::take_entries(Batch& other) {
  if (entries.empty()) return std::swap(*this, other);
  for (const Entry& entry : other.entries)
    add_entry(entry.type, entry.connection, other.get_message(entry));
  other.clear_entries();
}

void NodeIoThread::Batch::clear_entries() {
  entries.clear();
  bytes.clear();
  if (bytes.capacity() > kMaxInputBytes) bytes.shrink_to_fit();
}

NodeIoThread::NodeIoThread(EventLoop& replica_loop, const ReplicaDirectory& directory,
                           Duration poll_period, NodeConnections::Callbacks callbacks)
    : replica_loop_(replica_loop),
      poll_period_(poll_period),
      callbacks_(std::move(callbacks)),
      connections_(socket_loop_.get_loop(), directory,
                   {[this](ConnectionId connection, ByteView message) {
                      read_batch_.add_entry(Batch::Type::kMessage, connection, message);
                      return true;
                    },
                    [this](ConnectionId connection) {
                      read_batch_.add_entry(Batch::Type::kClose, connection);
                    }}),
      thread_([this] { run_thread(); }) {}

NodeIoThread::~NodeIoThread() {
  is_stopping_ = true;
  loop_.get_task_queue()->post_task([] {});
  thread_.join();
}

void NodeIoThread::adopt_socket(FileDescriptor socket, const std::string& name) {
  loop_.get_task_queue()->post_task(
      [this, name, shared = std::make_shared<FileDescriptor>(std::move(socket))] {
        connections_.adopt_socket(std::move(*shared), name);
      });
}

void NodeIoThread::queue_message(ConnectionId connection, ByteView message) {
  output_.add_entry(Batch::Type::kMessage, connection, message);
}

void NodeIoThread::send_addresses() {
  loop_.get_task_queue()->post_task([this] { connections_.send_addresses(); });
}

void NodeIoThread::dispatch_input() {
  const TimePoint end_time = std::chrono::steady_clock::now() + 2 * poll_period_;
  while (std::chrono::steady_clock::now() < end_time) {
    if (!has_unread_input()) {
      input_.clear_entries();
      input_index_ = 0;
      const std::lock_guard lock(mutex_);
      input_.take_entries(shared_input_);
      if (input_.entries.empty()) return;
    }
    const Batch::Entry& entry = input_.entries[input_index_++];
    if (entry.type == Batch::Type::kCongested) {
      congested_.insert(entry.connection);
    } else if (entry.type == Batch::Type::kUncongested) {
      congested_.erase(entry.connection);
    } else if (entry.type == Batch::Type::kClose) {
      rejected_.erase(entry.connection);
      callbacks_.on_disconnected(entry.connection);
    } else if (!rejected_.contains(entry.connection) &&
               !callbacks_.on_message(entry.connection, input_.get_message(entry))) {
      rejected_.insert(entry.connection);
      output_.add_entry(Batch::Type::kClose, entry.connection);
    }
  }
}

void NodeIoThread::flush_messages(TimePoint busy_time) {
  busy_time_ = busy_time;
  if (output_.entries.empty()) return;
  std::unique_lock lock(mutex_);
  output_taken_.wait(lock, [this] { return shared_output_.bytes.size() <= kMaxOutputBytes; });
  const bool needs_task = shared_output_.entries.empty();
  shared_output_.take_entries(output_);
  lock.unlock();
  if (needs_task) loop_.get_task_queue()->post_task([this] { write_output(); });
}

void NodeIoThread::run_thread() {
  bool is_input_full = false;
  while (!is_stopping_) {
    const TimePoint poll_time =
        is_input_full ? loop_.get_time() + poll_period_ : socket_loop_.get_next_deadline();
    loop_.run_once(connections_.has_unflushed_messages() ? loop_.get_time() : poll_time);
    connections_.flush_slice();
    std::unique_lock lock(mutex_);
    is_input_full = shared_input_.bytes.size() > kMaxInputBytes;
    lock.unlock();
    if (!is_input_full) socket_loop_.poll_if_due(busy_time_);
    publish_input();
  }
}

void NodeIoThread::write_output() {
  {
    const std::lock_guard lock(mutex_);
    write_batch_.take_entries(shared_output_);
  }
  output_taken_.notify_one();
  for (const Batch::Entry& entry : write_batch_.entries) {
    if (entry.type == Batch::Type::kClose) {
      connections_.reject_connection(entry.connection);
      continue;
    }
    connections_.queue_message(entry.connection, write_batch_.get_message(entry));
    if (connections_.is_congested(entry.connection) &&
        reported_congested_.insert(entry.connection).second) {
      read_batch_.add_entry(Batch::Type::kCongested, entry.connection);
    }
  }
  write_batch_.clear_entries();
}

void NodeIoThread::publish_input() {
  std::erase_if(reported_congested_, [this](ConnectionId connection) {
    if (connections_.is_congested(connection)) return false;
    read_batch_.add_entry(Batch::Type::kUncongested, connection);
    return true;
  });
  if (read_batch_.entries.empty()) return;
  std::unique_lock lock(mutex_);
  const bool needs_wake_up = shared_input_.entries.empty();
  shared_input_.take_entries(read_batch_);
  lock.unlock();
  if (needs_wake_up) replica_loop_.get_task_queue()->post_task([] {});
}

}  // namespace tfb
