#include "emulator/readout_record.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <cmath>

namespace tfb {

namespace {

constexpr std::uint64_t kRowBytes = 4 * sizeof(std::uint32_t) + 3;

ReadoutRecord::Header make_header(std::uint32_t index, const std::vector<double>& due_times_s) {
  ReadoutRecord::Header header{.index = index, .row_count = due_times_s.size(), .tick_ns = 1000};
  const double last_time_s = due_times_s.empty() ? 0 : std::ranges::max(due_times_s);
  while (last_time_s > 4.0 * static_cast<double>(header.tick_ns)) header.tick_ns *= 10;
  return header;
}

MappedFile open_or_create_record(const std::filesystem::path& path,
                                 const ReadoutRecord::Header& header,
                                 const std::vector<double>& due_times_s) {
  if (!exists(path)) {
    const std::filesystem::path temporary_path = path.string() + ".new";
    const auto descriptor = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
    std::uint64_t offset_bytes = 0;
    const auto append_bytes = [&](ByteView bytes) {
      write_at_offset(descriptor.get(), offset_bytes, bytes);
      offset_bytes += bytes.size();
    };
    std::vector<std::uint32_t> due_ticks(header.row_count);
    std::ranges::transform(due_times_s, due_ticks.begin(), [&](double time_s) {
      return static_cast<std::uint32_t>(
          std::llround(time_s * 1e9 / static_cast<double>(header.tick_ns)));
    });
    append_bytes(get_object_bytes(header));
    append_bytes(get_array_bytes<std::uint32_t>(due_ticks));
    append_bytes(Bytes(3 * sizeof(std::uint32_t) * header.row_count, 0xFF));  // Other times.
    append_bytes(Bytes(header.row_count, 0));                                 // Kinds.
    append_bytes(Bytes(2 * header.row_count, ReadoutRecord::kNoOutcome));
    rename(temporary_path, path);
  }
  return {path, O_RDWR, PROT_READ | PROT_WRITE};
}

}  // namespace

ReadoutRecord::ReadoutRecord(const std::filesystem::path& path, std::uint32_t index,
                             const std::vector<double>& due_times_s)
    : file_(open_or_create_record(path, make_header(index, due_times_s), due_times_s)) {
  const Header expected = make_header(index, due_times_s);
  const ByteView identity = get_object_bytes(expected).first(offsetof(Header, start_count));
  if (file_.get_bytes().size() != sizeof(Header) + expected.row_count * kRowBytes ||
      !std::equal(identity.begin(), identity.end(), file_.get_bytes().begin())) {
    throw std::runtime_error(path.string() + " is not a record of this readout and plan");
  }
  MappedFile::prefault_range(file_.get_bytes());
  header = file_.get_array<Header>(0, 1).data();
  std::uint64_t offset_bytes = sizeof(Header);
  const auto map_column = [&]<typename Value>(std::span<Value>& column) {
    column = file_.get_array<Value>(offset_bytes, expected.row_count);
    offset_bytes += column.size_bytes();
  };
  for (auto* column : {&due_times, &publish_times, &outcome_times, &release_times}) {
    map_column(*column);
  }
  map_column(kinds);
  map_column(outcomes);
  map_column(duplicate_outcomes);
  ++header->start_count;
}

std::uint32_t ReadoutRecord::convert_to_ticks(Duration time) const {
  const std::int64_t ticks = time / Duration(header->tick_ns);
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(ticks, 0, kNoTime - 1));
}

}  // namespace tfb
