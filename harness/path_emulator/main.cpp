// tfb-path-emulator: returns the packets of a TUN device after a delay, or at a limited rate.
// tfb-cluster uses it for the actions `delay`, `limit_link` and `limit_packet_rate`.
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <netinet/ip.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <chrono>
#include <cstring>
#include <iostream>
#include <map>
#include <mutex>
#include <optional>
#include <thread>
#include <unordered_map>
#include <vector>

#include "base/file_descriptor.h"

namespace tfb {
namespace {

using SteadyTime = std::chrono::steady_clock::time_point;
using std::chrono::nanoseconds;

constexpr std::chrono::milliseconds kLinkQueueTime{100};       // A longer backlog drops packets.
constexpr std::size_t kMaxHeldBytes = std::size_t{256} << 20;  // Per thread.
constexpr unsigned kMaxThreadCount = 8;
constexpr int kMaxReadCount = 64;  // Packets read before the due ones are written.

struct PathOptions {
  std::string device;
  double delay_ms = 0;
  double link_mbit_s = 0;
  double packets_per_s = 0;
  std::string link_per = "source";
};

// Decides when each packet arrives. Thread-safe.
class PathModel {
 public:
  explicit PathModel(const PathOptions& options)
      : delay_(static_cast<std::int64_t>(options.delay_ms * 1e6)),
        byte_time_ns_(options.link_mbit_s > 0 ? 8e3 / options.link_mbit_s : 0),
        packet_time_ns_(options.packets_per_s > 0 ? 1e9 / options.packets_per_s : 0),
        source_mask_(options.link_per == "source" ? UINT32_MAX : 0),
        destination_mask_(options.link_per == "destination" ? UINT32_MAX : 0) {}

  // Returns nothing if the queue of the packet's link is full. A packet rate stands for a busy
  // host, which delays packets and drops none.
  std::optional<SteadyTime> schedule_packet(const iphdr& header, std::size_t size_bytes,
                                            SteadyTime now) {
    if (byte_time_ns_ == 0 && packet_time_ns_ == 0) return now + delay_;
    const std::scoped_lock lock(mutex_);
    SteadyTime& idle_time =
        link_idle_times_[(header.saddr & source_mask_) | (header.daddr & destination_mask_)];
    if (byte_time_ns_ > 0 && idle_time > now + kLinkQueueTime) return std::nullopt;
    const double busy_ns = packet_time_ns_ + static_cast<double>(size_bytes) * byte_time_ns_;
    idle_time = std::max(idle_time, now) + nanoseconds(static_cast<std::int64_t>(busy_ns));
    return idle_time + delay_;
  }

 private:
  nanoseconds delay_;
  double byte_time_ns_;
  double packet_time_ns_;
  std::uint32_t source_mask_;
  std::uint32_t destination_mask_;
  std::mutex mutex_;
  std::unordered_map<std::uint32_t, SteadyTime> link_idle_times_;  // By masked node address.
};

// Serves one queue of the device. The kernel keeps each connection on one queue, and so in order.
class QueueForwarder {
 public:
  QueueForwarder(const std::string& device, PathModel& model)
      : queue_(check_system_call(open("/dev/net/tun", O_RDWR | O_NONBLOCK), "open /dev/net/tun")),
        model_(&model) {
    ifreq request{};
    request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE;
    device.copy(request.ifr_name, IFNAMSIZ - 1);
    check_system_call(ioctl(queue_.get(), TUNSETIFF, &request), "attach to --device " + device);
  }

  [[noreturn]] void forward_packets() {
    while (true) {
      wait_for_work();
      read_packets();
      write_due_packets();
    }
  }

 private:
  void wait_for_work() const {
    nanoseconds timeout = std::chrono::hours(1);
    if (!held_packets_.empty()) {
      timeout = std::max(held_packets_.begin()->first - SteadyTime::clock::now(), nanoseconds(0));
    }
    const timespec limit{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
    pollfd request{queue_.get(), POLLIN, 0};
    ppoll(&request, 1, &limit, nullptr);
  }

  void read_packets() {
    for (int count = 0; count < kMaxReadCount; ++count) {
      const ssize_t result = read(queue_.get(), buffer_.data(), buffer_.size());
      if (result < 0) return;
      const auto size_bytes = static_cast<std::size_t>(result);
      iphdr header{};
      std::memcpy(&header, buffer_.data(), sizeof header);
      const auto due_time = model_->schedule_packet(header, size_bytes, SteadyTime::clock::now());
      if (!due_time || held_bytes_ + size_bytes > kMaxHeldBytes) continue;
      held_bytes_ += size_bytes;
      held_packets_.emplace(*due_time, std::string(buffer_.data(), size_bytes));
    }
  }

  void write_due_packets() {
    const SteadyTime now = SteadyTime::clock::now();
    while (!held_packets_.empty() && held_packets_.begin()->first <= now) {
      const std::string packet = std::move(held_packets_.extract(held_packets_.begin()).mapped());
      held_bytes_ -= packet.size();
      check_system_call(write(queue_.get(), packet.data(), packet.size()), "write a packet");
    }
  }

  FileDescriptor queue_;
  PathModel* model_;
  std::vector<char> buffer_ = std::vector<char>(IP_MAXPACKET);
  std::multimap<SteadyTime, std::string> held_packets_;  // By due time, then by arrival.
  std::size_t held_bytes_ = 0;
};

void emulate_path(const PathOptions& options) {
  PathModel model(options);
  std::vector<QueueForwarder> forwarders;
  const unsigned thread_count = std::min(std::thread::hardware_concurrency(), kMaxThreadCount);
  while (forwarders.size() < thread_count) forwarders.emplace_back(options.device, model);
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (QueueForwarder& forwarder : forwarders) {
    threads.emplace_back(&QueueForwarder::forward_packets, &forwarder);
  }
}

}  // namespace
}  // namespace tfb

int main(int argc, char** argv) try {
  tfb::PathOptions options;
  CLI::App application("Returns the packets of a TUN device after a delay, or at a limited rate");
  application.add_option("--device", options.device, "A multi-queue TUN device")->required();
  application.add_option("--delay-ms", options.delay_ms)->check(CLI::NonNegativeNumber);
  application.add_option("--link-mbit-s", options.link_mbit_s, "0 means unlimited")
      ->check(CLI::NonNegativeNumber);
  application.add_option("--packets-per-s", options.packets_per_s, "0 means unlimited")
      ->check(CLI::NonNegativeNumber);
  application.add_option("--link-per", options.link_per, "What has one link each")
      ->check(CLI::IsMember({"source", "destination", "device"}));
  CLI11_PARSE(application, argc, argv);
  tfb::emulate_path(options);
} catch (const std::exception& error) {
  std::cerr << "tfb-path-emulator: " << error.what() << '\n';
  return 2;
}
