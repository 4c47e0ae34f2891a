#include "shm/piece_layout.h"

#include "protocol/buffer_limits.h"

namespace tfb {

namespace {

static_assert(round_up(sizeof(SenderState), 64) == 128, "format version 1 has this section size");
static_assert(sizeof(SharedClock) + 3 * sizeof(SharedWord) <= 64,
              "format version 2 has this section size");
static_assert(sizeof(PieceDescriptor) == 64, "format version 1 has this descriptor size");
static_assert(sizeof(SegmentEntry) == 24, "format version 1 has this segment size");

// The low byte of a stored result is the outcome or kNoOutcome, and this flag.
constexpr std::uint64_t kReleaseFlag = 0x80;
constexpr std::uint64_t kNoOutcome = 0x7F;

std::uint64_t seal_result(std::uint64_t sequence, std::uint64_t low_byte) {
  return compute_field_checksum(sequence, low_byte) << 8 | low_byte;
}

std::optional<PieceResult> decode_result(std::uint64_t word) {
  if ((word & 0xFF) == kNoOutcome) return PieceResult{};
  const auto outcome = static_cast<Outcome>(word & kNoOutcome);
  if (outcome >= Outcome::kCount) return std::nullopt;
  return PieceResult{outcome, (word & kReleaseFlag) != 0};
}

struct SectionOffsets {
  SectionOffsets(std::uint64_t region_bytes, std::uint64_t count)
      : sender(round_up(sizeof(BufferHeader), 64)),
        results(round_up(sender + sizeof(SenderState), 64)),
        event_ring(results + count * sizeof(SharedWord)),
        producer(round_up(event_ring + count * sizeof(SharedIndex), kPageBytes)),
        descriptors(producer + sizeof(ProducerState)),
        segments(descriptors + count * sizeof(PieceDescriptor)),
        publish_ring(segments + count * kSegmentsPerDescriptor * sizeof(SegmentEntry)),
        region(round_up(publish_ring + count * sizeof(SharedIndex), kPageBytes)),
        overflow_checksums(round_up(region + region_bytes, 64)),
        clock(round_up(overflow_checksums + kOverflowRingSize * sizeof(SharedWord), kPageBytes)),
        records(round_up(clock + sizeof(SharedClock) + 3 * sizeof(SharedWord), 64)),
        end(records + count * sizeof(PieceRecord)) {}

  std::uint64_t sender, results, event_ring, producer, descriptors, segments;
  std::uint64_t publish_ring, region, overflow_checksums, clock, records, end;
};

}  // namespace

BufferHeader make_piece_buffer_header(PieceDimensions dimensions) {
  check_parameter_range("region_bytes", dimensions.region_bytes, 1, kMaxPieceBytes);
  check_parameter_range("descriptor_count", dimensions.descriptor_count, 1, kMaxDescriptorCount);
  return {kPieceBufferFormat,
          SectionOffsets(dimensions.region_bytes, dimensions.descriptor_count).end,
          {dimensions.region_bytes, dimensions.descriptor_count}};
}

PieceLayout::PieceLayout(const MappedFile& file, BufferHeader header) {
  const std::uint64_t region_bytes = header.dimensions[0];
  const std::uint64_t count = header.dimensions[1];
  const std::uint64_t file_bytes = make_piece_buffer_header({region_bytes, count}).file_bytes;
  const SectionOffsets offsets(region_bytes, count);
  const bool has_records = header.format.version > 1;
  if (header.file_bytes != (has_records ? file_bytes : offsets.region + region_bytes) ||
      header.file_bytes > file.get_bytes().size()) {
    throw std::runtime_error(file.get_path().string() + " has a corrupt header");
  }
  sender = file.get_array<SenderState>(offsets.sender, 1).data();
  results = file.get_array<SharedWord>(offsets.results, count);
  event_ring = file.get_array<SharedIndex>(offsets.event_ring, count);
  producer = file.get_array<ProducerState>(offsets.producer, 1).data();
  descriptors = file.get_array<PieceDescriptor>(offsets.descriptors, count);
  segments = file.get_array<SegmentEntry>(offsets.segments, count * kSegmentsPerDescriptor);
  publish_ring = file.get_array<SharedIndex>(offsets.publish_ring, count);
  region = file.get_array<std::uint8_t>(offsets.region, region_bytes);
  if (!has_records) return;
  overflow_checksums = file.get_array<SharedWord>(offsets.overflow_checksums, kOverflowRingSize);
  clock = file.get_array<SharedClock>(offsets.clock, 1).data();
  const auto words = file.get_array<SharedWord>(offsets.clock + sizeof(SharedClock), 3);
  is_state_outdated = words.data();
  state_version = &words[1];
  last_file_id = &words[2];
  records = file.get_array<PieceRecord>(offsets.records, count);
}

void PieceLayout::store_supplied_checksum(PieceDescriptor& descriptor,
                                          std::uint64_t payload_checksum) const {
  SegmentEntry* last = nullptr;
  visit_segments(descriptor.first_segment_index.load(), descriptor.segment_count.load(),
                 [&](std::uint32_t index, auto, auto) { last = &segments[index]; });
  if (last != nullptr) {
    last->next_index.store(static_cast<std::uint32_t>(payload_checksum));
    last->checksum_high_bits.store(static_cast<std::uint32_t>(payload_checksum >> 32));
  }
  descriptor.segments_checksum.store(
      compute_field_checksum(descriptor.segments_checksum.load(), payload_checksum));
}

std::optional<PieceResult> PieceLayout::read_result(std::uint32_t index,
                                                    std::uint64_t sequence) const {
  if (!records.empty()) {
    const std::uint64_t word = records[index].result.load();
    if (word == seal_result(sequence, word & 0xFF)) return decode_result(word);
    if (records[index].get_verified_sequence() != sequence) return std::nullopt;
  }
  const std::uint64_t word = results[index].load();
  return word >> 8 == sequence ? decode_result(word) : std::nullopt;
}

void PieceLayout::write_result(std::uint32_t index, std::uint64_t sequence,
                               PieceResult result) const {
  const std::uint64_t low_byte = (result.outcome ? to_integer(*result.outcome) : kNoOutcome) |
                                 (result.is_released ? kReleaseFlag : 0);
  records[index].result.store(seal_result(sequence, low_byte));
  results[index].store(sequence << 8 | low_byte);
}

// A container may have its own boot id, or none, so that is the last resort.
bool is_from_this_boot(const MappedFile& file) {
  const PieceLayout layout(file);
  const std::uint64_t file_id = file.get_file_id();
  const bool is_own_file =
      layout.sender->file_id.load() == file_id ||
      (layout.last_file_id != nullptr && layout.last_file_id->load() == file_id);
  return file.is_locked_elsewhere(kProducerLockOffset) || (file.is_on_tmpfs() && is_own_file) ||
         get_buffer_header(file).boot_id == read_boot_id();
}

bool has_valid_payloads(const MappedFile& file) {
  const std::uint64_t file_id = PieceLayout(file).sender->file_id.load();
  return (file_id == 0 || file_id == file.get_file_id()) && is_from_this_boot(file);
}

}  // namespace tfb
