#include "ledger/store.h"

#include <fcntl.h>

#include <cstring>

#include "base/codec.h"
#include "base/file_content.h"
#include "base/log.h"
#include "base/mapped_file.h"
#include "ledger/archive.h"
#include "ledger/block_file.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;

// A block or a segment ends with the record that reaches its limit.
constexpr std::size_t kMaxBlockBytes = 64 << 10;
constexpr std::uint64_t kMaxSegmentBytes = 32 << 20;

const fs::path& create_directory_path(const fs::path& directory) {
  fs::create_directories(directory);
  return directory;
}

// Appends `tail` to PATH.removed, for manual recovery. Durable.
void preserve_tail(const fs::path& path, ByteView tail) {
  const fs::path copy_path = path.string() + ".removed";
  const FileDescriptor copy = open_file(copy_path, O_WRONLY | O_CREAT);
  const std::uint64_t copy_bytes = fs::file_size(copy_path);
  try {
    write_at_offset(copy.get(), copy_bytes, tail);
    check_system_call(fdatasync(copy.get()), "cannot sync " + copy_path.string());
    sync_directory(path.parent_path());
  } catch (const std::system_error&) {
    fs::resize_file(copy_path, copy_bytes);  // The caller repeats the cut.
    throw;
  }
}

}  // namespace

LedgerStore::LedgerStore(const fs::path& directory, std::uint64_t segment_record_count)
    : directory_(directory),
      segment_record_count_(segment_record_count),
      reader_(create_directory_path(directory)),
      salvage_files_(directory) {
  sync_directory(directory_ / "..");
  for (const SegmentSummary& summary : reader_.list_segments()) {
    if (summary.is_sealed) continue;
    // A power loss can leave an index file empty.
    const fs::path index_path =
        get_ledger_file_path(directory_, summary.range.first, LedgerFileType::kIndex);
    const bool was_sealed = fs::exists(index_path) && !fs::is_empty(index_path);
    if (rewrite_tail(summary) || was_sealed) record_damage(summary.range.first);
  }
  read_salvage_files();
}

void LedgerStore::append_records(std::uint64_t first_index, std::span<const LedgerRecord> records,
                                 std::uint64_t replay_start_index) {
  if (auto index = find_difference(first_index, records)) {
    if (*index == replay_start_index && *index > reader_.get_start_index() &&
        reader_.find_missing_ranges({*index - 1, *index}).empty()) {
      --*index;
    }
    // From the end, so that the difference is found again after a crash.
    while (reader_.find_segment(UINT64_MAX).value().range.first > *index) {
      cut_abandoned_records(reader_.find_segment(UINT64_MAX).value().range.first);
    }
    cut_abandoned_records(*index);
  }
  store_missing_records(first_index, records);
}

void LedgerStore::write_records(std::uint64_t first_index, std::span<const LedgerRecord> records) {
  while (const auto index = find_difference(first_index, records)) {
    cut_abandoned_records(*index);
    // The difference may begin earlier. The gap makes the copier compare those records too.
    if (*index == first_index && first_index > reader_.get_start_index() &&
        reader_.find_missing_ranges({first_index - 1, first_index}).empty()) {
      cut_abandoned_records(first_index - 1);
    }
  }
  store_missing_records(first_index, records);
}

void LedgerStore::store_missing_records(std::uint64_t first_index,
                                        std::span<const LedgerRecord> records) {
  for (RecordRange gap : reader_.find_missing_ranges({first_index, first_index + records.size()})) {
    while (gap.first < gap.end) {
      gap.first += append_to_segment(gap.first,
                                     records.subspan(gap.first - first_index, gap.end - gap.first));
    }
  }
}

std::optional<std::uint64_t> LedgerStore::find_difference(std::uint64_t first_index,
                                                          std::span<const LedgerRecord> records) {
  LedgerQuery query{.range = {first_index, first_index + records.size()}};
  while (query.range.first < query.range.end) {
    const auto repair = [this](std::uint64_t segment) { repair_segment(segment); };
    LedgerPage page = reader_.read_page(query, repair);
    // A repair stores the blocks after the damage again, and those may differ too.
    if (!page.missing.empty()) page = reader_.read_page(query, repair);
    query.range.first = page.next_index;
    for (const IndexedRecord& stored : page.records) {
      if (encode(stored.record) == encode(records[stored.index - first_index])) continue;
      log_warning("ledger_history_differs", {{"record_index", stored.index}});
      return stored.index;
    }
  }
  return std::nullopt;
}

void LedgerStore::cut_abandoned_records(std::uint64_t index) {
  if (index <= reader_.get_start_index()) clear_start_index();  // The archive may differ too.
  salvage_files_.limit_files(index);
  const std::uint64_t first_index = reader_.find_segment(index).value().range.first;
  rewrite_tail(summarize_segment(directory_, first_index, index), index);
  read_salvage_files();
}

std::size_t LedgerStore::append_to_segment(std::uint64_t first_index,
                                           std::span<const LedgerRecord> records) {
  SegmentSummary summary{.range = {first_index, first_index}};
  if (const auto previous = reader_.find_segment(first_index);
      previous && previous->range.end == first_index && can_extend(*previous)) {
    summary = *previous;
  }
  const std::uint64_t offset = summary.file_bytes;
  Bytes output;
  if (offset == 0) {
    append_file_header(LedgerFileType::kSegment, output);
    is_directory_synced_ = false;
  }
  Bytes payload;
  std::uint32_t count = 0;
  do {
    append_to_record(records[count], payload);
    add_record(summary, records[count++]);
  } while (count < records.size() && payload.size() < kMaxBlockBytes && !is_full(summary));
  append_block(first_index, count, payload, output);

  write_at_offset(open_for_writing(summary.range.first, first_index).get(), offset, output);
  summary.file_bytes += output.size();
  reader_.update_segment(summary);
  unsealed_segments_.insert(summary.range.first);
  return count;
}

bool LedgerStore::sync_segments() {
  for (auto next = unsynced_files_.begin(); next != unsynced_files_.end();) {
    auto& [key, file] = *next++;
    const std::uint64_t first_index = key;
    if (!file.has_failed && fdatasync(file.descriptor.get()) != 0) {
      log_error("ledger_sync_failed", {{"first_index", first_index}, {"cause", strerror(errno)}});
      file.has_failed = true;
    }
    if (file.has_failed) {
      has_lost_writes_ = true;
      rewrite_tail(summarize_segment(directory_, first_index, file.synced_end_index));
    } else {
      unsynced_files_.erase(first_index);
    }
  }
  if (!is_directory_synced_) sync_directory(directory_);
  is_directory_synced_ = true;
  if (has_lost_writes_) {
    read_salvage_files();
  } else {
    salvage_files_.remove_stored_files();
  }
  return !std::exchange(has_lost_writes_, false);
}

void LedgerStore::seal_segments() {
  for (const std::uint64_t first_index : std::set(unsealed_segments_)) {
    SegmentSummary summary = reader_.find_segment(first_index).value();
    const bool has_successor =
        reader_.find_segment(summary.range.end).value().range.first != first_index;
    if (unsynced_files_.contains(first_index) || (!is_full(summary) && !has_successor)) continue;
    if (write_segment_index(directory_, summary)) {
      summary.is_sealed = true;
      reader_.update_segment(summary);
      unsealed_segments_.erase(first_index);
    } else {
      repair_segment(first_index);
    }
  }
}

void LedgerStore::raise_start_index(std::uint64_t start_index) {
  if (start_index <= reader_.get_start_index()) return;
  write_start_index(directory_, start_index);
  reader_.set_start_index(start_index);
}

void LedgerStore::clear_start_index() {
  if (reader_.get_start_index() == 0) return;
  log_warning("ledger_start_cleared", {{"start_index", reader_.get_start_index()}});
  remove_start_markers(directory_);
  reader_.set_start_index(0);
}

void LedgerStore::repair_segment(std::uint64_t first_index) {
  const auto segment = reader_.find_segment(first_index);
  if (!segment || segment->range.first != first_index) return;
  const SegmentSummary intact_part = summarize_segment(directory_, first_index, segment->range.end);
  if (intact_part.range == segment->range &&
      (!segment->is_sealed || read_segment_index(directory_, first_index))) {
    return;
  }
  rewrite_tail(intact_part);
  record_damage(first_index);
  read_salvage_files();
}

void LedgerStore::record_damage(std::uint64_t first_index) {
  log_warning("ledger_segment_damaged", {{"first_index", first_index}});
  ++damaged_segment_count_;
}

void LedgerStore::read_salvage_files() {
  salvage_files_.read_files([this](const RecordBatch& batch) {
    store_missing_records(batch.first_index, batch.records);
  });
}

bool LedgerStore::rewrite_tail(const SegmentSummary& kept_part, std::uint64_t end_index) {
  const std::uint64_t first_index = kept_part.range.first;
  const fs::path path = get_ledger_file_path(directory_, first_index, LedgerFileType::kSegment);
  salvage_files_.mark_unstored();
  const FileContent tail =
      fs::exists(path) ? read_file_content(path, kept_part.file_bytes) : FileContent();
  if (tail.unreadable_bytes > 0) {
    // No copy would be complete, and the error may pass.
    salvage_files_.move_file(path, end_index);
    truncate_file({.range = {first_index, first_index}}, {});
    return true;
  }
  const std::vector<RecordBatch> batches = salvage_records(tail.bytes);
  if (!batches.empty() && batches.front().first_index < end_index) {
    salvage_files_.create_file(tail.bytes, end_index);
  }
  truncate_file(kept_part, tail.bytes);
  const std::size_t header_bytes = kept_part.file_bytes == 0 ? kFileHeaderBytes : 0;
  return !batches.empty() ||
         !is_torn_tail(ByteView(tail.bytes).subspan(std::min(header_bytes, tail.bytes.size())));
}

void LedgerStore::truncate_file(const SegmentSummary& summary, ByteView tail) {
  const std::uint64_t first_index = summary.range.first;
  const fs::path path = get_ledger_file_path(directory_, first_index, LedgerFileType::kSegment);
  if (!tail.empty()) preserve_tail(path, tail);
  reader_.update_segment(summary);
  unsealed_segments_.erase(first_index);
  unsynced_files_.erase(first_index);
  is_directory_synced_ = false;
  fs::remove(get_ledger_file_path(directory_, first_index, LedgerFileType::kIndex));
  if (!tail.empty()) {
    log_warning("ledger_segment_cut", {{"file", path.string()}, {"end_index", summary.range.end}});
    fs::resize_file(path, summary.file_bytes);
  }
  if (summary.range.end == first_index) {
    fs::remove(path);
  } else {
    unsealed_segments_.insert(first_index);
    open_for_writing(first_index, first_index);  // A previous process may have left it unsynced.
  }
}

bool LedgerStore::is_full(const SegmentSummary& summary) const {
  return summary.range.end - summary.range.first >= segment_record_count_ ||
         summary.file_bytes >= kMaxSegmentBytes;
}

// An earlier release would take the newer records in a file of its own version for damage.
bool LedgerStore::can_extend(const SegmentSummary& summary) const {
  if (summary.is_sealed || is_full(summary)) return false;
  constexpr auto kType = LedgerFileType::kSegment;
  const BlockReader file(get_ledger_file_path(directory_, summary.range.first, kType), kType);
  return file.get_format_version() == kLedgerFormatVersion;
}

const FileDescriptor& LedgerStore::open_for_writing(std::uint64_t first_index,
                                                    std::uint64_t synced_end_index) {
  if (!unsynced_files_.contains(first_index)) {
    const fs::path path = get_ledger_file_path(directory_, first_index, LedgerFileType::kSegment);
    unsynced_files_[first_index] = {open_file(path, O_WRONLY | O_CREAT), synced_end_index};
  }
  return unsynced_files_.at(first_index).descriptor;
}

}  // namespace tfb
