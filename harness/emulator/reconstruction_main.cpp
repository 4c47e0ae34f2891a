// Verifies each frame, holds it for its processing time, and records both; see
// docs/development/emulators.md.
#include <fcntl.h>

#include <array>
#include <csignal>
#include <iostream>
#include <thread>

#include "base/mapped_file.h"
#include "emulator/program.h"
#include "emulator/workload.h"
#include "tfb/frame_consumer.h"

namespace tfb {

namespace {

using Seconds = std::chrono::duration<double>;

struct RecordHeader {
  std::array<char, 8> magic{'T', 'F', 'B', 'R', 'E', 'C', 'O', 'N'};
  std::uint32_t version = 2;
  std::uint32_t index = 0;
};

struct RecordEntry {
  enum class Kind : std::uint8_t { kStarted, kAcquired, kVerified, kProcessed };

  std::int64_t time_ns = 0;
  std::uint64_t run_id = 0;
  std::uint64_t frame_id = 0;
  std::uint64_t frame_bytes = 0;
  std::uint32_t piece_count = 0;
  std::uint32_t invalid_piece_count = 0;
  std::int32_t process_id = getpid();
  Kind kind = Kind::kStarted;
  bool is_possible_redelivery = false;
  std::uint16_t padding = 0;
  std::uint64_t extent_offset = 0;
  std::uint64_t extent_bytes = 0;
};
static_assert(sizeof(RecordEntry) == 64);

// The file is open for appending, which overrides the offset.
template <typename T>
void append_to_record(const FileDescriptor& record, const T& value) {
  write_at_offset(record.get(), 0, get_object_bytes(value));
}

FileDescriptor open_record(const EmulatorOptions& options) {
  auto record = open_file(options.record_file, O_WRONLY | O_CREAT | O_APPEND);
  if (is_empty(options.record_file)) append_to_record(record, RecordHeader{.index = options.index});
  append_to_record(record, RecordEntry{});
  return record;
}

bool is_crash_planned(const EmulatorOptions& options, const FrameView& frame, double time_s) {
  return std::ranges::any_of(options.plan.events, [&](const PlannedEvent& event) {
    return event.targets_node(PlannedAction::kCrashOnFrame, options.index) &&
           event.is_active(time_s) && event.frame_id == frame.frame_id;
  });
}

void record_extent(const FrameView& view, ByteView region, RecordEntry& entry) {
  std::uint64_t begin = region.size();
  std::uint64_t end = 0;
  for (const PieceView& piece : view.pieces) {
    const auto offset = static_cast<std::uint64_t>(piece.payload.data() - region.data());
    begin = std::min(begin, offset);
    end = std::max(end, offset + piece.payload.size());
  }
  entry.extent_offset = begin;
  entry.extent_bytes = end - std::min(begin, end);
}

void process_frame(const EmulatorOptions& options, const FileDescriptor& record, ByteView region,
                   const AcquiredFrame& frame, TimePoint start_time) {
  const auto get_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  const FrameView view = frame.get_view();
  RecordEntry entry{.run_id = view.run_id,
                    .frame_id = view.frame_id,
                    .piece_count = static_cast<std::uint32_t>(view.pieces.size()),
                    .is_possible_redelivery = frame.is_possible_redelivery()};
  for (const PieceView& piece : view.pieces) entry.frame_bytes += piece.payload.size();
  record_extent(view, region, entry);
  const auto append_entry = [&](RecordEntry::Kind kind) {
    entry.kind = kind;
    entry.time_ns = Duration(get_time()).count();
    append_to_record(record, entry);
  };

  const double acquire_time_s = Seconds(get_time()).count();
  append_entry(RecordEntry::Kind::kAcquired);
  entry.invalid_piece_count = count_invalid_pieces(options.plan, view);
  append_entry(RecordEntry::Kind::kVerified);
  if (is_crash_planned(options, view, acquire_time_s)) raise(SIGKILL);
  const Seconds finish_time(get_finish_time_s(options.plan, options.index, view, acquire_time_s));
  while (get_time() < finish_time) {
    std::this_thread::sleep_for(std::min<Seconds>(finish_time - get_time(), 1h));
  }
  append_entry(RecordEntry::Kind::kProcessed);
}

FrameConsumer open_consumer(const EmulatorOptions& options) {
  constexpr std::uint64_t kMinPrefaultRegionBytes = 256 << 20;
  FrameConsumer consumer(options.data_directory, Duration::max());
  if (consumer.get_region().size() >= kMinPrefaultRegionBytes) consumer.prefault_region();
  return consumer;
}

void run_worker(const EmulatorOptions& options, const FileDescriptor& record,
                FrameConsumer consumer) {
  std::optional<TimePoint> start_time;
  while (auto frame = consumer.acquire_frame(Duration::max())) {
    if (!start_time) start_time = wait_for_start_time(options.start_file);
    process_frame(options, record, consumer.get_region(), *frame, *start_time);
    consumer.release_frame(std::move(*frame));
  }
}

// An error in a further worker ends the process, as one in the first does.
void run_further_worker(const EmulatorOptions& options) {
  try {
    run_worker(options, open_file(options.record_file, O_WRONLY | O_APPEND),
               open_consumer(options));
  } catch (const std::exception& error) {
    std::cerr << error.what() << '\n';
    std::_Exit(EXIT_FAILURE);
  }
}

void run_reconstruction(const EmulatorOptions& options) {
  const std::uint32_t worker_count = options.plan.get_receiver_group(options.index).worker_count;
  FrameConsumer consumer = open_consumer(options);
  const FileDescriptor record = open_record(options);
  for (std::uint32_t index = 1; index < worker_count; ++index)
    std::thread(run_further_worker, options).detach();
  run_worker(options, record, std::move(consumer));
}

}  // namespace

}  // namespace tfb

int main(int argument_count, char** arguments) {
  return tfb::run_emulator_program(argument_count, arguments, tfb::run_reconstruction);
}
