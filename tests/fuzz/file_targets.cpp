// The readers of stored formats and shared buffers, on valid files with arbitrary damage.
#include <fcntl.h>

#include <fstream>
#include <numeric>
#include <set>

#include "base/check.h"
#include "base/checksum.h"
#include "base/mapped_file.h"
#include "consensus/log_format.h"
#include "ledger/store.h"
#include "shm/frame_store.h"
#include "shm/piece_store.h"
#include "support/temporary_directory.h"
#include "targets.h"
#include "tfb/piece_producer.h"
#include "tfb/recording.h"

namespace tfb::fuzz {

namespace {

namespace fs = std::filesystem;

// Changes a few integers of the file, mostly among the bytes that are in use, hence not zero.
void damage_file(const fs::path& path, FuzzInput& input) {
  const FileDescriptor file = open_file(path, O_RDWR);
  Bytes bytes(fs::file_size(path));
  check_system_call(pread(file.get(), bytes.data(), bytes.size(), 0), "pread");
  std::vector<std::size_t> used_offsets{0};
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    if (bytes[offset] != 0) used_offsets.push_back(offset);
  }
  for (int count = input.take_byte() % 4; count > 0; --count) {
    std::size_t offset = used_offsets[input.take_byte() * used_offsets.size() / 256];
    offset += input.take_byte() % 64;
    const auto value = std::bit_cast<std::array<std::uint8_t, 8>>(input.take_integer());
    const std::size_t size = 1 << input.take_byte() % 4;
    if (offset + size <= bytes.size()) write_at_offset(file.get(), offset, {value.data(), size});
  }
}

void damage_or_truncate_file(const fs::path& path, FuzzInput& input) {
  damage_file(path, input);
  if (input.take_byte() >= 224)
    fs::resize_file(path, fs::file_size(path) * input.take_byte() / 256);
}

// AddressSanitizer or the kernel reports a span that is not backed by memory.
void read_all_bytes(ByteView bytes) {
  [[maybe_unused]] volatile const unsigned sum = std::accumulate(bytes.begin(), bytes.end(), 0U);
}

// A std::runtime_error is the documented answer to a damaged file.
template <typename Function>
void call_allowing_refusal(Function function) {
  try {
    function();
  } catch (const std::runtime_error&) {
    return;
  }
}

}  // namespace

void fuzz_consensus_log(FuzzInput& input) {
  Bytes file = encode_log_checkpoint(
      input.take_byte() < 224 ? make_bootstrap_state() : input.take_value<StoredConsensusState>());
  for (int count = input.take_byte() % 8; count > 0; --count) {
    append_log_record(input.take_value<StorageWrite>(), file);
  }
  const std::size_t offset = file.size() * input.take_byte() / 256;
  file[offset] ^= input.take_byte();
  file.resize(file.size() - std::min<std::size_t>(file.size(), input.take_byte() % 32));
  call_allowing_refusal([&] { decode_log(file); });
}

// Every record that is still returned must be the one that was written.
void fuzz_ledger(FuzzInput& input) {
  constexpr std::uint64_t kSegmentRecordCount = 4;
  const TemporaryDirectory directory("/dev/shm");
  std::vector<LedgerRecord> records(1 + input.take_byte() % 10);
  {
    LedgerStore store(directory.get_path(), kSegmentRecordCount);
    for (std::size_t index = 0; index < records.size(); ++index) {
      records[index] = input.take_value<LedgerRecord>();
      store.write_records(index, {&records[index], 1});
    }
    store.sync_segments();
    store.seal_segments();
  }
  const std::set<fs::path> paths(fs::directory_iterator(directory.get_path()), {});
  for (const fs::path& path : paths) damage_or_truncate_file(path, input);
  call_allowing_refusal([&] {
    const LedgerStore store(directory.get_path(), kSegmentRecordCount);
    for (std::uint64_t first = 0; first < records.size(); ++first) {
      const LedgerPage page = store.get_reader().read_page({{first, records.size()}});
      for (const IndexedRecord& found : page.records) {
        check_invariant(encode(found.record) == encode(records.at(found.index)),
                        "a returned record is intact");
      }
    }
    store.get_reader().read_page(input.take_value<LedgerQuery>());
  });
}

void fuzz_recording(FuzzInput& input) {
  const TemporaryDirectory directory("/dev/shm");
  const fs::path path = directory.get_path() / "recording.tfb";
  // The timer of libFuzzer can interrupt fs::copy_file, which then throws.
  std::ofstream(path) << std::ifstream(fs::path(TFB_SAMPLE_DIRECTORY) / "recording-v1.tfb").rdbuf();
  damage_or_truncate_file(path, input);
  call_allowing_refusal([&] {
    RecordingReader reader(path);
    while (const auto frame = reader.read_frame()) {
      for (const PieceView& piece : frame->pieces) read_all_bytes(piece.payload);
    }
  });
}

// The buffer is damaged while the sender runs, which must not throw, and then it restarts.
void fuzz_piece_buffer(FuzzInput& input) {
  const TemporaryDirectory directory("/dev/shm");
  const PieceStoreOptions options{directory.get_path(), 4096, 8};
  std::optional<PieceStore> store(options);
  PieceProducer producer(directory.get_path());
  for (std::uint64_t frame_id = 0; frame_id < 10; ++frame_id) {
    const Segment segments[] = {{frame_id * 64, 8}, {frame_id * 64 + 32, 8}};
    const bool is_queued =
        producer.publish_piece({1, frame_id}, segments) == PublishResult::kQueued;
    check_invariant(is_queued == (frame_id < options.descriptor_count),
                    "only the excess overflows");
  }
  const auto poll_pieces = [&] {
    for (int count = 0; count < 100; ++count) {
      store->poll_overflow_range();
      const auto piece = store->poll_piece(std::chrono::steady_clock::now());
      if (!piece) return;
      for (const ByteView segment : store->get_segments(piece->handle)) read_all_bytes(segment);
      if (count % 2 == 0) continue;
      store->report_outcome(piece->handle, Outcome::kSaved);
      store->release_piece(piece->handle);
    }
  };
  damage_file(directory.get_path() / "pieces.buffer", input);
  poll_pieces();
  store->store_state(input.take_bytes(8));
  store.reset();
  damage_file(directory.get_path() / "sender.state", input);
  call_allowing_refusal([&] { store.emplace(options).load_state(); });
  if (store) poll_pieces();
}

void fuzz_frame_buffer(FuzzInput& input) {
  const TemporaryDirectory directory("/dev/shm");
  const FrameStoreOptions options{directory.get_path(), 2, 4096, 2};
  {
    FrameStore store(options);
    const PieceLocation pieces[] = {
        {SenderId{0}, 0, 8, compute_checksum(store.get_slot_memory(0).first(8))},
        {SenderId{1}, 64, 0, compute_checksum({})}};
    store.seal_slot(0, {1, 2}, pieces);
    store.offer_slot(0, false);
  }
  damage_or_truncate_file(directory.get_path() / "frames.buffer", input);
  call_allowing_refusal([&] {
    FrameStore store(options);
    store.poll_events();
    for (const StoredSlot& slot : store.get_stored_slots()) {
      if (slot.state == StoredSlotState::kSealed)
        store.quarantine_slot(slot.slot_index, directory.get_path());
    }
  });
}

}  // namespace tfb::fuzz
