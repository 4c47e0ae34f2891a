#include "ledger/segment.h"

#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/codec.h"
#include "base/file_content.h"
#include "base/mapped_file.h"
#include "ledger/block_file.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;

BlockReader open_reader(const fs::path& directory, std::uint64_t first_index, LedgerFileType type) {
  return {get_ledger_file_path(directory, first_index, type), type};
}

bool has_valid_frames(const LedgerRecord& record) {
  const auto frames = get_record_frames(record);
  return !frames ||
         (frames->range.first <= frames->range.last && frames->range.last <= kMaxFrameId);
}

// Decodes all records of a block, or returns false.
bool decode_records(const BlockHeader& header, std::optional<ByteView> payload,
                    std::vector<IndexedRecord>& records) {
  if (!payload) return false;
  Decoder decoder = Decoder::create_for_record(*payload);
  records.clear();
  while (records.size() < header.record_count) {
    IndexedRecord& entry = records.emplace_back();
    entry.index = header.first_index + records.size() - 1;
    if (!decoder.read_value(entry.record) || !has_valid_frames(entry.record)) return false;
  }
  return decoder.get_remaining_bytes().empty();
}

template <typename T>
std::optional<T> read_next_value(BlockReader& reader) {
  const auto payload = reader.read_next_header() ? reader.read_payload() : std::nullopt;
  return payload ? decode<T>(*payload, reader.get_format_version()) : std::nullopt;
}

std::set<std::uint64_t> list_segments(const fs::path& directory) {
  std::set<std::uint64_t> first_indexes;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const fs::path& path = entry.path();
    const std::string name = path.filename();
    std::uint64_t first_index = 0;
    std::from_chars(name.data(), name.data() + name.size(), first_index);
    if (path == get_ledger_file_path(directory, first_index, LedgerFileType::kSegment)) {
      first_indexes.insert(first_index);
    }
  }
  return first_indexes;
}

SegmentSummary load_segment_summary(const fs::path& directory, std::uint64_t first_index,
                                    std::uint64_t end_index) {
  BlockReader reader = open_reader(directory, first_index, LedgerFileType::kIndex);
  const auto summary = read_next_value<SegmentSummary>(reader);
  std::error_code error;
  const std::uint64_t file_bytes =
      fs::file_size(get_ledger_file_path(directory, first_index, LedgerFileType::kSegment), error);
  if (summary && summary->file_bytes == file_bytes && summary->range.first == first_index &&
      summary->range.end > first_index && summary->range.end <= end_index) {
    return *summary;
  }
  return summarize_segment(directory, first_index, end_index);
}

}  // namespace

void add_record(SegmentSummary& summary, const LedgerRecord& record) {
  ++summary.range.end;
  summary.types |= get_type_mask(record);
  summary.min_unix_time = std::min(summary.min_unix_time, record.unix_time);
  summary.max_unix_time = std::max(summary.max_unix_time, record.unix_time);
  if (const auto frames = get_record_frames(record)) {
    FrameRange& bounds =
        summary.frame_bounds.try_emplace(frames->run_id, frames->range).first->second;
    bounds = {std::min(bounds.first, frames->range.first),
              std::max(bounds.last, frames->range.last)};
  }
}

bool may_match_filter(const RecordFilter& filter, const SegmentSummary& summary) {
  if ((filter.types & summary.types) == 0 || summary.max_unix_time < filter.min_unix_time ||
      summary.min_unix_time > filter.max_unix_time) {
    return false;
  }
  if (!filter.frames) return true;
  const auto bounds = summary.frame_bounds.find(filter.frames->run_id);
  return bounds != summary.frame_bounds.end() &&
         has_overlap(*filter.frames, {bounds->first, bounds->second});
}

std::uint64_t scan_segment(const fs::path& directory, std::uint64_t first_index, RecordRange range,
                           const RecordVisitor& visit) {
  BlockReader reader = open_reader(directory, first_index, LedgerFileType::kSegment);
  std::vector<IndexedRecord> records;
  for (std::uint64_t block_index = first_index; range.first < range.end;) {
    const auto header = reader.read_next_header();
    if (!header || header->first_index != block_index) break;
    block_index += header->record_count;
    if (block_index <= range.first) continue;
    if (!decode_records(*header, reader.read_payload(), records)) break;
    for (const IndexedRecord& entry : records) {
      if (entry.index < range.first || entry.index >= range.end) continue;
      ++range.first;
      if (!visit(entry)) return range.first;
    }
  }
  return range.first;
}

SegmentSummary summarize_segment(const fs::path& directory, std::uint64_t first_index,
                                 std::uint64_t end_index) {
  BlockReader reader = open_reader(directory, first_index, LedgerFileType::kSegment);
  SegmentSummary summary{.range = {first_index, first_index}};
  std::vector<IndexedRecord> records;
  while (const auto header = reader.read_next_header()) {
    if (header->first_index != summary.range.end ||
        header->record_count > end_index - summary.range.end ||
        !decode_records(*header, reader.read_payload(), records)) {
      break;
    }
    for (const IndexedRecord& entry : records) add_record(summary, entry.record);
    summary.file_bytes = reader.get_end_offset();
  }
  return summary;
}

std::vector<SegmentSummary> load_segment_summaries(const fs::path& directory) {
  const std::set<std::uint64_t> first_indexes = list_segments(directory);
  std::vector<SegmentSummary> summaries;
  for (auto next = first_indexes.begin(); next != first_indexes.end();) {
    const std::uint64_t first_index = *next++;
    summaries.push_back(load_segment_summary(directory, first_index,
                                             next == first_indexes.end() ? UINT64_MAX : *next));
  }
  return summaries;
}

std::uint64_t find_end_index(const fs::path& directory) {
  const std::set<std::uint64_t> first_indexes = list_segments(directory);
  if (first_indexes.empty()) return 0;
  std::uint64_t end_index = *first_indexes.rbegin();
  const fs::path path = get_ledger_file_path(directory, end_index, LedgerFileType::kSegment);
  search_blocks(read_file_content(path).bytes, [&](const BlockHeader& header, ByteView) {
    end_index = header.first_index + header.record_count;
  });
  return end_index;
}

std::vector<RecordBatch> salvage_records(ByteView bytes) {
  std::vector<RecordBatch> batches;
  std::vector<IndexedRecord> records;
  search_blocks(bytes, [&](const BlockHeader& header, ByteView payload) {
    if (!decode_records(header, payload, records)) return;
    RecordBatch& batch = batches.emplace_back(RecordBatch{header.first_index});
    for (IndexedRecord& entry : records) batch.records.push_back(std::move(entry.record));
  });
  return batches;
}

bool write_segment_index(const fs::path& directory, SegmentSummary summary) {
  SegmentIndex index;
  const RecordTypeMask routine_types = get_routine_type_mask();
  const auto add_to_index = [&](const IndexedRecord& entry) {
    if (const auto frames = get_record_frames(entry.record)) {
      add_record(index.runs[frames->run_id], entry.record);
    }
    if ((get_type_mask(entry.record) & routine_types) == 0) {
      append_to_record(entry, index.other_records);
    }
    return true;
  };
  const RecordRange range = summary.range;
  if (scan_segment(directory, range.first, range, add_to_index) != range.end) return false;

  summary.is_sealed = true;
  Bytes contents;
  append_file_header(LedgerFileType::kIndex, contents);
  append_block(range.first, 0, encode(summary), contents);
  append_block(range.first, 0, encode(index), contents);
  const fs::path path = get_ledger_file_path(directory, range.first, LedgerFileType::kIndex);
  write_at_offset(open_file(path, O_WRONLY | O_CREAT | O_TRUNC).get(), 0, contents);
  return true;
}

std::optional<SegmentIndex> read_segment_index(const fs::path& directory,
                                               std::uint64_t first_index) {
  BlockReader reader = open_reader(directory, first_index, LedgerFileType::kIndex);
  return read_next_value<SegmentSummary>(reader) ? read_next_value<SegmentIndex>(reader)
                                                 : std::nullopt;
}

}  // namespace tfb
