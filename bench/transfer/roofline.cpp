// Measures what bounds large transfers: memory bandwidth, checksum speed, and the CPU time of each
// way to move bytes from one mapped file through a loopback TCP connection into another.
// Usage: transfer_roofline DIRECTORY, on the file system to measure, with 2 GiB free.
#include <fcntl.h>
#include <fmt/format.h>
#include <liburing.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include <cstring>
#include <thread>

#include "base/checksum.h"
#include "net/socket.h"
#include "transfer/data_socket.h"

namespace tfb {
namespace {

constexpr std::size_t kFileBytes = 1 << 30;
constexpr std::size_t kChunkBytes = 1 << 20;
constexpr std::size_t kReadBytes = 256 << 10;
constexpr double kFileGigabytes = kFileBytes / 1e9;

struct Buffer {
  explicit Buffer(const char* directory)
      : file(check_system_call(open(directory, O_TMPFILE | O_RDWR, 0600), directory)) {
    check_system_call(ftruncate(file.get(), kFileBytes), "ftruncate");
    void* const address =
        mmap(nullptr, kFileBytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
    check_system_call(address == MAP_FAILED ? -1 : 0, "mmap");
    data = static_cast<std::uint8_t*>(std::memset(address, 1, kFileBytes));
  }

  FileDescriptor file;
  std::uint8_t* data;
};

double measure_seconds(clockid_t clock, const std::function<void()>& work) {
  timespec start{};
  timespec end{};
  clock_gettime(clock, &start);
  work();
  clock_gettime(clock, &end);
  return static_cast<double>(end.tv_sec - start.tv_sec) +
         static_cast<double>(end.tv_nsec - start.tv_nsec) / 1e9;
}

// Each thread runs work(offset, size) on its share of the file.
void print_bandwidth(const char* name, std::size_t thread_count,
                     const std::function<void(std::size_t, std::size_t)>& work) {
  const std::size_t size = kFileBytes / thread_count;
  const double seconds = measure_seconds(CLOCK_MONOTONIC, [&] {
    std::vector<std::jthread> threads;
    for (std::size_t index = 0; index < thread_count; ++index) {
      threads.emplace_back(work, index * size, size);
    }
  });
  fmt::print("{:<26} {:2} threads {:6.1f} GB/s\n", name, thread_count, kFileGigabytes / seconds);
}

// Sends at most `size` bytes from `offset`, and returns the count.
using SendFunction = std::function<ssize_t(int socket, std::size_t offset, std::size_t size)>;

void send_file(int socket, const Buffer& source, const SendFunction& send_some) {
  Checksum checksum;
  for (std::size_t offset = 0; offset < kFileBytes;) {
    checksum.add_bytes({source.data + offset, kChunkBytes});
    for (const std::size_t end = offset + kChunkBytes; offset < end;) {
      offset += check_system_call(send_some(socket, offset, end - offset), "send");
    }
  }
}

void receive_file(int socket, const Buffer& destination, bool is_checksum_in_cache) {
  Checksum checksum;
  for (std::size_t offset = 0; offset < kFileBytes;) {
    const std::size_t size = std::min(kReadBytes, kFileBytes - offset);
    const ssize_t result = recv(socket, destination.data + offset, size, MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) {
      const int low_water_bytes = static_cast<int>(std::min(kChunkBytes, kFileBytes - offset));
      set_socket_option(socket, SOL_SOCKET, SO_RCVLOWAT, low_water_bytes);
      pollfd request{socket, POLLIN};
      poll(&request, 1, -1);
      continue;
    }
    const auto count = static_cast<std::size_t>(check_system_call(result, "recv"));
    if (is_checksum_in_cache) checksum.add_bytes({destination.data + offset, count});
    offset += count;
  }
  if (!is_checksum_in_cache) checksum.add_bytes({destination.data, kFileBytes});
}

void print_transfer(const char* name, const Buffer& source, const Buffer& destination,
                    const SendFunction& send_some, bool is_checksum_in_cache = true) {
  const FileDescriptor listener =
      create_listening_socket(resolve_address({"127.0.0.1"}), tune_data_socket);
  const FileDescriptor input =
      create_connecting_socket(get_local_address(listener.get()), std::nullopt, tune_data_socket);
  for (const int socket : {listener.get(), input.get()}) fcntl(socket, F_SETFL, 0);
  const FileDescriptor output(
      check_system_call(accept(listener.get(), nullptr, nullptr), "accept"));
  set_socket_option(output.get(), SOL_SOCKET, SO_ZEROCOPY, 1);
  double sender_s = 0;
  double receiver_s = 0;
  const double seconds = measure_seconds(CLOCK_MONOTONIC, [&] {
    const std::jthread sender([&] {
      sender_s = measure_seconds(CLOCK_THREAD_CPUTIME_ID,
                                 [&] { send_file(output.get(), source, send_some); });
    });
    receiver_s = measure_seconds(CLOCK_THREAD_CPUTIME_ID, [&] {
      receive_file(input.get(), destination, is_checksum_in_cache);
    });
  });
  fmt::print("{:<26} {:5.2f} GB/s, CPU ms per GB: sender {:3.0f}, receiver {:3.0f}\n", name,
             kFileGigabytes / seconds, sender_s * 1e3 / kFileGigabytes,
             receiver_s * 1e3 / kFileGigabytes);
}

void print_memory_limits(const Buffer& source, const Buffer& destination) {
  for (const std::size_t thread_count : {1, 8, 16}) {
    print_bandwidth("memcpy", thread_count, [&](std::size_t offset, std::size_t size) {
      std::memcpy(destination.data + offset, source.data + offset, size);
    });
  }
  print_bandwidth("checksum from memory", 1, [&](std::size_t offset, std::size_t size) {
    compute_checksum({source.data + offset, size});
  });
  print_bandwidth("checksum in cache", 1, [&](std::size_t, std::size_t size) {
    for (; size > 0; size -= kReadBytes) compute_checksum({source.data, kReadBytes});
  });
}

void print_transfer_costs(const Buffer& source, const Buffer& destination) {
  const SendFunction send_copy = [&](int socket, std::size_t offset, std::size_t size) {
    return send(socket, source.data + offset, size, 0);
  };
  print_transfer("send", source, destination, send_copy);
  print_transfer("send, checksum afterwards", source, destination, send_copy, false);
  print_transfer("sendfile", source, destination,
                 [&](int socket, std::size_t offset, std::size_t size) {
                   auto file_offset = static_cast<off_t>(offset);
                   return sendfile(socket, source.file.get(), &file_offset, size);
                 });
  print_transfer("MSG_ZEROCOPY", source, destination,
                 [&](int socket, std::size_t offset, std::size_t size) {
                   msghdr notification{};
                   while (recvmsg(socket, &notification, MSG_ERRQUEUE) >= 0) {
                   }
                   return send(socket, source.data + offset, size, MSG_ZEROCOPY);
                 });
  io_uring ring{};
  errno = -io_uring_queue_init(8, &ring, 0);
  check_system_call(-errno, "io_uring_queue_init");
  print_transfer(
      "io_uring send", source, destination, [&](int socket, std::size_t offset, std::size_t size) {
        io_uring_prep_send(io_uring_get_sqe(&ring), socket, source.data + offset, size, 0);
        io_uring_submit_and_wait(&ring, 1);
        io_uring_cqe* completion = nullptr;
        io_uring_wait_cqe(&ring, &completion);
        const ssize_t count = completion->res;
        io_uring_cqe_seen(&ring, completion);
        return count;
      });
  io_uring_queue_exit(&ring);
}

}  // namespace
}  // namespace tfb

int main(int argc, char** argv) try {
  if (argc != 2) throw std::invalid_argument("expected one argument, a directory");
  const tfb::Buffer source(argv[1]);
  const tfb::Buffer destination(argv[1]);
  tfb::print_memory_limits(source, destination);
  for (int run = 0; run < 3; ++run) tfb::print_transfer_costs(source, destination);
} catch (const std::exception& error) {
  fmt::print(stderr, "transfer_roofline: {}\n", error.what());
  return 1;
}
