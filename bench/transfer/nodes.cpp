#include "nodes.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include <algorithm>
#include <list>
#include <thread>

#include "transfer/piece_receiver.h"
#include "transfer/piece_sender.h"

namespace tfb {

namespace {

constexpr Incarnation kIncarnation{1};
// The first paused_sender_count senders stop for this long, just after they begin each piece.
constexpr Duration kPauseDuration = 60ms;
constexpr Duration kStartPollPeriod = 100ms;

// Like the nodes' buffers on tmpfs, it has huge pages.
MappedFile create_buffer(std::uint64_t size_bytes) {
  const FileDescriptor descriptor(check_system_call(memfd_create("buffer", 0), "memfd_create"));
  check_system_call(ftruncate(descriptor.get(), static_cast<off_t>(size_bytes)), "ftruncate");
  MappedFile file("/proc/self/fd/" + std::to_string(descriptor.get()), O_RDWR,
                  PROT_READ | PROT_WRITE);
  file.allocate_huge_pages();
  std::ranges::fill(file.get_bytes(), 1);
  return file;
}

AttemptId get_attempt(std::size_t frame_index) { return AttemptId{frame_index + 1}; }

std::string get_sender_name(std::size_t index) { return "sender-" + std::to_string(index); }

Credentials create_credentials(PeerRole role, std::string name) {
  return {"benchmark", role, std::move(name), Key{}};
}

void wait_for_start(const Benchmark& benchmark, EventLoop& loop) {
  while (!benchmark.is_started()) loop.run_once(loop.get_time() + kStartPollPeriod);
}

PieceReceiverOptions create_receiver_options(const Benchmark& benchmark) {
  const BenchmarkOptions& options = benchmark.options;
  PieceReceiverOptions result{.link_bytes_per_s = options.link_mbit_s * 1e6 / 8,
                              .link_queue_bytes = options.link_queue_kib << 10,
                              .max_thread_count = options.receiver_thread_count};
  for (std::size_t index = 0; index < options.sender_count; ++index) {
    while (benchmark.ports[index] == 0) std::this_thread::sleep_for(10ms);
    result.senders.push_back(
        {get_sender_name(index), {options.sender_address, benchmark.ports[index]}});
  }
  return result;
}

}  // namespace

TimePoint Benchmark::get_frame_time(std::size_t frame_index) const {
  const std::chrono::duration<double, std::milli> period(options.frame_period_ms);
  const std::size_t burst_start = frame_index - frame_index % options.burst_frame_count;
  return state->start_time.load() + std::chrono::duration_cast<Duration>(period * burst_start);
}

std::size_t Benchmark::get_receiver_index(std::size_t frame_index) const {
  return frame_index / options.group_frame_count % options.receiver_count;
}

void run_sender(const Benchmark& benchmark, std::size_t sender_index) {
  const BenchmarkOptions& options = benchmark.options;
  std::uint64_t region_bytes = std::max<std::uint64_t>(options.region_bytes, 1);
  for (const auto& sizes : benchmark.piece_sizes) {
    region_bytes = std::max(region_bytes, sizes[sender_index]);
  }
  const MappedFile region = create_buffer(region_bytes);
  EventLoop loop;
  const Credentials credentials =
      create_credentials(PeerRole::kSender, get_sender_name(sender_index));
  PieceSender sender(loop, credentials,
                     {{options.sender_address},
                      options.sender_thread_count,
                      0,
                      options.is_copying ? nullptr : &region});
  benchmark.ports[sender_index] = sender.get_port();
  wait_for_start(benchmark, loop);

  std::list<std::pair<std::size_t, ByteView>> open_pieces;
  std::uint64_t offset = 0;
  for (std::size_t index = 0;;) {
    const std::size_t first_index = index;
    for (; index < options.frame_count && benchmark.get_frame_time(index) <= loop.get_time();
         ++index) {
      const std::uint64_t size = benchmark.piece_sizes[index][sender_index];
      if (offset + size > region_bytes) offset = 0;
      const auto& piece = open_pieces.emplace_back(index, region.get_bytes().subspan(offset, size));
      offset += size;
      sender.start_transfer({.attempt = get_attempt(index),
                             .key = {1, index},
                             .receiver_id = ReceiverId(benchmark.get_receiver_index(index)),
                             .receiver_incarnation = kIncarnation,
                             .frame_bytes = benchmark.frame_sizes[index],
                             .publish_time = benchmark.get_frame_time(index) + Duration(index),
                             .payload_bytes = benchmark.payload_sizes[index]},
                            {&piece.second, 1});
    }
    open_pieces.remove_if([&](const auto& piece) {
      if (benchmark.build_times[piece.first].load() == TimePoint()) return false;
      sender.end_transfer(get_attempt(piece.first));
      return true;
    });
    sender.flush_transfers();
    if (index > first_index && sender_index < options.paused_sender_count) {
      std::this_thread::sleep_for(kPauseDuration);
    }
    const TimePoint poll_time = open_pieces.empty() ? kNever : loop.get_time() + 50ms;
    loop.run_once(std::min(poll_time,
                           index < options.frame_count ? benchmark.get_frame_time(index) : kNever));
  }
}

void run_receiver(const Benchmark& benchmark, std::size_t receiver_index) {
  const BenchmarkOptions& options = benchmark.options;
  if (!options.receiver_namespace.empty()) {
    const FileDescriptor file(
        check_system_call(open(options.receiver_namespace.c_str(), O_RDONLY), "open"));
    check_system_call(setns(file.get(), CLONE_NEWNET), "setns");
  }
  const std::uint64_t slot_bytes = std::ranges::max(benchmark.frame_sizes);
  const MappedFile slots = create_buffer(options.slot_count * slot_bytes + 1);
  std::vector<bool> is_slot_used(options.slot_count);
  PieceReceiverCallbacks callbacks;
  callbacks.on_connection_event = [](SenderId, ConnectionEvent) {};
  callbacks.on_assembly_complete = [&](const Assembly& assembly, const auto&) {
    benchmark.build_times[assembly.key.frame_id] = std::chrono::steady_clock::now();
    is_slot_used[assembly.slot_index] = false;
  };
  EventLoop loop;
  const Credentials credentials = create_credentials(PeerRole::kReceiver, "receiver");
  PieceReceiver receiver(loop, credentials, create_receiver_options(benchmark), callbacks);
  receiver.connect_to_senders(ReceiverId(receiver_index), kIncarnation);
  while (receiver.get_counters().connected_sender_count < options.sender_count) loop.run_once();
  ++benchmark.state->ready_count;
  wait_for_start(benchmark, loop);

  Assembly assembly;
  for (std::size_t index = 0; index < options.sender_count; ++index) {
    assembly.senders.push_back(SenderId(index));
  }
  for (std::size_t index = 0, count = 0; index < options.frame_count; ++index) {
    if (benchmark.get_receiver_index(index) != receiver_index) continue;
    const TimePoint frame_time = benchmark.get_frame_time(index);
    while (loop.get_time() < frame_time) loop.run_once(frame_time);
    // The slots are used in turn.
    assembly.slot_index = static_cast<SlotIndex>(count++ % options.slot_count);
    while (is_slot_used[assembly.slot_index]) loop.run_once();
    is_slot_used[assembly.slot_index] = true;
    assembly.attempt = get_attempt(index);
    assembly.key = {1, index};
    assembly.frame_bytes = benchmark.frame_sizes[index];
    assembly.payload_bytes = benchmark.payload_sizes[index];
    receiver.begin_assembly(
        assembly, slots.get_bytes().subspan(assembly.slot_index * slot_bytes, slot_bytes));
  }
  while (true) loop.run_once();
}

}  // namespace tfb
