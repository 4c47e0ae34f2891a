#include "shm/piece_layout.h"

#include "protocol/ids.h"

namespace tfb {

namespace {

static_assert(round_up(sizeof(SenderState), 64) == 128, "format version 1 has this section size");

constexpr std::uint64_t kMaxDescriptorCount = 1 << 22;

struct SectionOffsets {
  explicit SectionOffsets(std::uint64_t count)
      : sender(round_up(sizeof(BufferHeader), 64)),
        results(round_up(sender + sizeof(SenderState), 64)),
        event_ring(results + count * sizeof(SharedWord)),
        producer(round_up(event_ring + count * sizeof(SharedIndex), kPageBytes)),
        descriptors(producer + sizeof(ProducerState)),
        segments(descriptors + count * sizeof(PieceDescriptor)),
        publish_ring(segments + count * kSegmentsPerDescriptor * sizeof(SegmentEntry)),
        region(round_up(publish_ring + count * sizeof(SharedIndex), kPageBytes)) {}

  std::uint64_t sender, results, event_ring, producer, descriptors, segments, publish_ring, region;
};

}  // namespace

BufferHeader make_piece_buffer_header(PieceDimensions dimensions) {
  check_parameter_range("region_bytes", dimensions.region_bytes, 1, kMaxPieceBytes);
  check_parameter_range("descriptor_count", dimensions.descriptor_count, 1, kMaxDescriptorCount);
  return {kPieceBufferFormat,
          SectionOffsets(dimensions.descriptor_count).region + dimensions.region_bytes,
          {dimensions.region_bytes, dimensions.descriptor_count}};
}

PieceLayout::PieceLayout(const MappedFile& file) {
  const BufferHeader header = get_buffer_header(file);
  const std::uint64_t region_bytes = header.dimensions[0];
  const std::uint64_t count = header.dimensions[1];
  if (make_piece_buffer_header({region_bytes, count}).file_bytes != file.get_bytes().size()) {
    throw std::runtime_error(file.get_path().string() + " has a corrupt header");
  }
  const SectionOffsets offsets(count);
  sender = file.get_array<SenderState>(offsets.sender, 1).data();
  results = file.get_array<SharedWord>(offsets.results, count);
  event_ring = file.get_array<SharedIndex>(offsets.event_ring, count);
  producer = file.get_array<ProducerState>(offsets.producer, 1).data();
  descriptors = file.get_array<PieceDescriptor>(offsets.descriptors, count);
  segments = file.get_array<SegmentEntry>(offsets.segments, count * kSegmentsPerDescriptor);
  publish_ring = file.get_array<SharedIndex>(offsets.publish_ring, count);
  region = file.get_array<std::uint8_t>(offsets.region, region_bytes);
}

bool has_valid_payloads(const MappedFile& file) {
  if (get_buffer_header(file).boot_id != read_boot_id()) return false;
  const std::uint64_t file_id = PieceLayout(file).sender->file_id.load();
  return file_id == 0 || file_id == file.get_file_id();
}

}  // namespace tfb
