#include "ledger/archive.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <charconv>

#include "base/mapped_file.h"
#include "ledger/block_file.h"
#include "ledger/reader.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;

constexpr LedgerFileType kFileTypes[] = {LedgerFileType::kIndex, LedgerFileType::kSegment};

fs::path get_start_path(const fs::path& directory, std::uint64_t start_index) {
  return directory / fmt::format("{:020}.start", start_index);
}

std::uint64_t find_run_start(const LedgerReader& reader, RunId run_id) {
  LedgerQuery query{{0, reader.get_end_index()}, {.types = get_type_mask<RunChanged>()}};
  while (query.range.first < query.range.end) {
    const LedgerPage page = reader.read_page(query);
    if (!page.missing.empty()) {
      throw std::runtime_error(
          fmt::format("cannot archive: the ledger lacks the record with index={}; start the "
                      "replica, so that it copies the record from a peer",
                      page.missing.front().first));
    }
    for (const IndexedRecord& entry : page.records) {
      if (std::get<RunChanged>(entry.record.event).run.run_id == run_id) return entry.index;
    }
    query.range.first = page.next_index;
  }
  throw std::runtime_error(fmt::format("cannot archive: the ledger has no run {}", run_id));
}

// Reads the copy back, because the original is about to be removed.
void copy_segment(const fs::path& directory, const fs::path& output, RecordRange range) {
  for (const LedgerFileType type : kFileTypes) {
    const fs::path source = get_ledger_file_path(directory, range.first, type);
    const fs::path copy = get_ledger_file_path(output, range.first, type);
    if (!fs::exists(source)) continue;
    fs::copy_file(source, copy);
    sync_file_and_directory(open_file(copy, O_RDONLY).get(), copy);
  }
  const std::uint64_t end_index = summarize_segment(output, range.first, range.end).range.end;
  if (end_index == range.end) return;
  throw std::runtime_error(fmt::format("cannot archive: the record with index={} is damaged in {}",
                                       end_index, output.string()));
}

}  // namespace

std::uint64_t read_start_index(const fs::path& directory) {
  std::uint64_t start_index = 0;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    std::uint64_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (entry.path() == get_start_path(directory, index))
      start_index = std::max(start_index, index);
  }
  return start_index;
}

void write_start_index(const fs::path& directory, std::uint64_t start_index) {
  const fs::path path = get_start_path(directory, start_index);
  sync_file_and_directory(open_file(path, O_WRONLY | O_CREAT).get(), path);
}

RecordRange archive_ledger(const fs::path& data_directory, RunId run_id,
                           const fs::path& output_directory) {
  const fs::path directory = get_ledger_directory(data_directory);
  const fs::path output = get_ledger_directory(output_directory);
  if (fs::exists(output)) {
    throw std::runtime_error(fmt::format("cannot archive: {} exists", output.string()));
  }
  const LedgerReader reader(directory);
  const RecordRange range{reader.get_start_index(), find_run_start(reader, run_id)};
  std::vector<SegmentSummary> segments = reader.list_segments();
  std::erase_if(segments, [&](const auto& segment) { return segment.range.first >= range.end; });

  create_synced_directories(output);
  write_start_index(output, range.first);
  for (const SegmentSummary& segment : segments) copy_segment(directory, output, segment.range);
  write_start_index(directory, range.end);
  for (const SegmentSummary& segment : segments) {
    if (segment.range.end > range.end) continue;
    for (const LedgerFileType type : kFileTypes) {
      fs::remove(get_ledger_file_path(directory, segment.range.first, type));
    }
  }
  return range;
}

}  // namespace tfb
