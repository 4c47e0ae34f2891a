#include "ledger/archive.h"

#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <charconv>
#include <set>

#include "base/checksum.h"
#include "base/codec.h"
#include "base/mapped_file.h"
#include "ledger/block_file.h"
#include "ledger/lost_ranges.h"
#include "ledger/reader.h"
#include "ledger/run_starts.h"

namespace tfb {
namespace {

namespace fs = std::filesystem;

using SegmentMap = std::map<std::uint64_t, SegmentSummary>;  // By first index.

constexpr LedgerFileType kFileTypes[] = {LedgerFileType::kIndex, LedgerFileType::kSegment};

fs::path get_marker_path(const fs::path& directory, std::uint64_t index, std::string_view suffix) {
  return directory / fmt::format("{:020}.{}", index, suffix);
}

std::optional<std::uint64_t> find_highest_marker(const fs::path& directory,
                                                 std::string_view suffix) {
  std::optional<std::uint64_t> highest_index;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    std::uint64_t index = 0;
    std::from_chars(name.data(), name.data() + name.size(), index);
    if (entry.path() == get_marker_path(directory, index, suffix)) {
      highest_index = std::max(highest_index.value_or(0), index);
    }
  }
  return highest_index;
}

void write_marker(const fs::path& path, ByteView contents = {}) {
  const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
  write_at_offset(file.get(), 0, contents);
  sync_file_and_directory(file.get(), path);
}

std::optional<std::vector<IndexedRecord>> read_names_file(const fs::path& path) {
  BlockReader reader(path, LedgerFileType::kIndex);
  const auto payload = reader.read_next_header() ? reader.read_payload() : std::nullopt;
  return payload ? decode_record<std::vector<IndexedRecord>>(*payload) : std::nullopt;
}

// Reads the file back, because the source of `records` is about to be removed.
void write_archived_names(const fs::path& directory, std::uint64_t start_index,
                          const std::vector<IndexedRecord>& records) {
  const fs::path path = get_marker_path(directory, start_index, "names");
  Bytes contents;
  append_file_header(LedgerFileType::kIndex, contents);
  append_block(start_index, 0, encode_record(records), contents);
  write_marker(path, contents);
  BlockReader(path, LedgerFileType::kIndex).evict_cached_pages();
  if (!read_names_file(path)) {
    throw std::system_error(std::make_error_code(std::errc::io_error),
                            "read back " + path.string());
  }
}

// A replica that took its start index from a peer has no such file.
std::vector<IndexedRecord> read_intact_names(const fs::path& directory, std::uint64_t start_index) {
  const fs::path path = get_marker_path(directory, start_index, "names");
  auto records = read_names_file(path);
  if (!records && fs::exists(path)) {
    throw std::runtime_error(
        fmt::format("cannot archive: {} is damaged or unreadable; replace it with a peer's file of "
                    "the same name, or move it away to give up the archived node names",
                    path.string()));
  }
  return std::move(records).value_or(std::vector<IndexedRecord>{});
}

[[noreturn]] void reject_unknown_run(RunId run_id) {
  throw std::runtime_error(fmt::format("cannot archive: the ledger has no run {}", run_id));
}

bool is_run_archived(const LedgerReader& reader, RunId run_id) {
  RunStartIndex starts(reader.get_end_index());
  LedgerQuery query{{0, reader.get_end_index()}, {.types = RunStartIndex::get_record_types()}};
  while (query.range.first < query.range.end) {
    const LedgerPage page = reader.read_page(query);
    starts.add_page(page);
    query.range.first = page.next_index;
  }
  return starts.list_archived_runs().contains(run_id);
}

// Follows the ledger until every run that starts before `kept_run_id` has a final report. Their
// stops and releases can follow that start.
class ArchivePlanner {
 public:
  explicit ArchivePlanner(RunId kept_run_id) : kept_run_id_(kept_run_id) {}

  void add_record(const IndexedRecord& entry) {
    entry_ = &entry;
    end_index = entry.index + 1;
    std::visit(*this, entry.record.event);
    if (start_index)
      std::erase_if(open_runs_, [](const auto& run) { return run.second.is_final(); });
  }

  void operator()(const RunChanged& event) {
    const RunInfo& run = event.run;
    // A run whose start is in an earlier archive has only records with an end.
    const bool is_start = !start_index && !run.end_frame_id;
    if (is_start && run.run_id == kept_run_id_) {
      start_index = entry_->index;
    } else if (is_start || open_runs_.contains(run.run_id)) {
      archived_run_ids_.insert(run.run_id);
      OpenRun& open_run = open_runs_[run.run_id];
      open_run.is_active = run.is_active();
      open_run.is_reserved = event.is_restored && run.senders.empty();
    }
  }
  void operator()(const RunEndChanged& event) {
    const auto run = open_runs_.find(event.run_id);
    if (run != open_runs_.end()) run->second.is_end_provisional = event.is_provisional;
  }
  void operator()(const FrameSaved& event) {
    const auto run = open_runs_.find(event.key.run_id);
    if (run != open_runs_.end()) run->second.unreleased.insert(event.key.frame_id);
  }
  void operator()(const FrameReleased& event) {
    erase_frames(event.key.run_id, {event.key.frame_id, event.key.frame_id});
  }
  void operator()(const FramesInherited& event) {
    if (event.outcome != Outcome::kSaved || archived_run_ids_.contains(event.run_id) ||
        (event.run_id != kept_run_id_ && !archived_run_ids_.contains(event.previous_run_id))) {
      return;
    }
    throw std::runtime_error(
        fmt::format("cannot archive: the report of run {} needs the records of frame {} in run {}; "
                    "choose another --before-run",
                    event.run_id, event.range.first, event.previous_run_id));
  }
  void operator()(const FrameRecordsLost& event) { erase_frames(event.run_id, event.range); }
  void operator()(const SenderRegistered& event) { keep_name(to_integer(event.sender_id)); }
  void operator()(const ReceiverRegistered& event) { keep_name(to_integer(event.receiver_id)); }
  void operator()(const ReceiverChanged& event) {
    if (event.is_retired) keep_name(to_integer(event.receiver_id));
  }
  void operator()(const SendersListed& /*event*/) { keep_name(0); }
  void operator()(const auto& /*event*/) {}

  // The gap may have the stops and the releases that the open runs wait for.
  void skip_gap() {
    for (auto& [run_id, run] : open_runs_) run = {};
  }

  bool is_complete() const { return start_index && open_runs_.empty(); }

  void check_complete() const {
    if (is_complete()) return;
    if (!start_index) reject_unknown_run(kept_run_id_);
    const auto& [run_id, run] = *open_runs_.begin();
    throw std::runtime_error(
        fmt::format("cannot archive: run {0} has {1}; start the replica, and repeat this when tfb "
                    "run report --run-id {0} is final",
                    run_id, run.is_end_provisional ? "a provisional end" : "pending frames"));
  }

  std::vector<IndexedRecord> list_names() const {
    std::vector<IndexedRecord> records;
    for (const auto& [key, entry] : names_) records.push_back(entry);
    std::ranges::sort(records, {}, &IndexedRecord::index);
    return records;
  }

  std::optional<std::uint64_t> start_index;  // Of the run that stays.
  std::uint64_t end_index = 0;               // After the last added record.

 private:
  struct OpenRun {
    bool is_final() const {
      return !is_active && unreleased.empty() && (!is_end_provisional || is_reserved);
    }

    bool is_active = false;
    bool is_end_provisional = false;
    // A recovery has found only the run's id. No command ends that state, so it blocks no archive.
    bool is_reserved = false;
    std::set<FrameId> unreleased;
  };

  void erase_frames(RunId run_id, FrameRange range) {
    const auto run = open_runs_.find(run_id);
    if (run == open_runs_.end()) return;
    std::set<FrameId>& frame_ids = run->second.unreleased;
    frame_ids.erase(frame_ids.lower_bound(range.first), frame_ids.upper_bound(range.last));
  }

  void keep_name(std::uint32_t node_index) {
    if (!start_index) names_[{entry_->record.event.index(), node_index}] = *entry_;
  }

  RunId kept_run_id_;
  const IndexedRecord* entry_ = nullptr;
  std::set<RunId> archived_run_ids_;
  std::map<RunId, OpenRun> open_runs_;
  std::map<std::pair<std::size_t, std::uint32_t>, IndexedRecord> names_;  // By type and node.
};

[[noreturn]] void reject_damage(std::uint64_t index, const fs::path& directory) {
  throw std::runtime_error(fmt::format("cannot archive: the record with index={} is damaged in {}",
                                       index, directory.string()));
}

// On a full disk, an interrupted command has removed segments before it wrote the start index.
// Returns those of its copy in `output`.
SegmentMap find_removed_segments(const LedgerReader& reader, const fs::path& output) {
  SegmentMap segments;
  if (read_start_index(output) != reader.get_start_index()) return segments;
  const std::uint64_t end_index = read_archive_end_index(output).value_or(0);
  for (const SegmentSummary& segment : LedgerReader(output).list_segments()) {
    const RecordRange range{std::max(segment.range.first, reader.get_start_index()),
                            segment.range.end};
    if (range.end <= end_index && reader.find_missing_ranges(range) == std::vector{range}) {
      segments[segment.range.first] = segment;
    }
  }
  return segments;
}

// Returns the segments that hold the records of the archived runs.
std::vector<SegmentSummary> scan_ledger(const fs::path& directory, const fs::path& output,
                                        const LedgerReader& reader,
                                        const SegmentMap& removed_segments,
                                        ArchivePlanner& planner) {
  std::uint64_t index = reader.get_start_index();
  for (const IndexedRecord& entry : read_intact_names(directory, index)) planner.add_record(entry);
  SegmentMap all_segments = removed_segments;
  for (const SegmentSummary& segment : reader.list_segments()) {
    all_segments.emplace(segment.range.first, segment);
  }
  std::vector<SegmentSummary> segments;
  for (const auto& [segment_index, segment] : all_segments) {
    if (planner.is_complete()) break;
    if (segment.range.first > index && is_range_lost(directory, {index, segment.range.first})) {
      if (!list_number_pairs(directory, "salvage").empty()) {
        throw std::runtime_error(
            fmt::format("cannot archive: the record with index={} may be in an unreadable "
                        "*.salvage file of {}; "
                        "move that file away to give it up",
                        index, directory.string()));
      }
      planner.skip_gap();
      index = segment.range.first;
    }
    if (segment.range.first > index) {
      throw std::runtime_error(
          fmt::format("cannot archive: the ledger lacks the record with index={}; start the "
                      "replica, so that it copies the record from a peer",
                      index));
    }
    const std::uint64_t first_index = index;
    const fs::path& source = removed_segments.contains(segment_index) ? output : directory;
    index = scan_segment(source, segment.range.first, {index, segment.range.end},
                         [&](const IndexedRecord& entry) {
                           planner.add_record(entry);
                           return !planner.is_complete();
                         });
    if (!planner.is_complete() && index < segment.range.end) reject_damage(index, source);
    const bool has_only_kept_runs = planner.start_index == first_index && index == first_index + 1;
    if (!has_only_kept_runs || !planner.is_complete()) segments.push_back(segment);
  }
  planner.check_complete();
  return segments;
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
  constexpr auto kType = LedgerFileType::kSegment;
  BlockReader(get_ledger_file_path(output, range.first, kType), kType).evict_cached_pages();
  const std::uint64_t end_index = summarize_segment(output, range.first, range.end).range.end;
  if (end_index != range.end) reject_damage(end_index, output);
}

// The archive gets its name only when it is complete, so no query takes a part for the whole.
void write_archive(const fs::path& directory, const fs::path& output, RecordRange range,
                   const std::vector<SegmentSummary>& segments) {
  const fs::path partial_output = output.string() + ".partial";
  fs::remove_all(partial_output);
  create_synced_directories(partial_output);
  write_archived_names(partial_output, range.first, read_intact_names(directory, range.first));
  write_start_index(partial_output, range.first);
  write_marker(get_marker_path(partial_output, range.end, "end"));
  write_marker(get_marker_path(partial_output, range.end, "pending"));
  const std::uint64_t record_count = segments.empty() ? range.end : segments.back().range.end;
  write_marker(get_number_pair_path(partial_output, {range.first, record_count}, "range"));
  for (const SegmentSummary& segment : segments) {
    copy_segment(directory, partial_output, segment.range);
  }
  fs::rename(partial_output, output);
  sync_directory(fs::absolute(output).parent_path());
}

[[noreturn]] void reject_output(const fs::path& output) {
  throw std::runtime_error(fmt::format("cannot archive: {} exists", output.string()));
}

void check_output_directory(const fs::path& directory, const fs::path& output_directory) {
  if (output_directory.empty())
    throw std::invalid_argument("--output-directory is empty: expected a path");
  const fs::path relative = fs::relative(fs::absolute(output_directory), fs::absolute(directory));
  if (relative.empty() || *relative.begin() == "..") return;
  throw std::invalid_argument(
      fmt::format("--output-directory {} is invalid: expected a path outside the ledger {}",
                  output_directory.string(), directory.string()));
}

std::vector<std::uint64_t> compute_record_checksums(const fs::path& directory,
                                                    std::uint64_t first_index, RecordRange range) {
  std::vector<std::uint64_t> checksums;
  scan_segment(directory, first_index, range, [&](const IndexedRecord& entry) {
    checksums.push_back(compute_checksum(encode(entry.record)));
    return true;
  });
  return checksums;
}

// The copy of an interrupted command may be of another ledger, or may have been damaged since.
void verify_archive(const fs::path& directory, const fs::path& output, RecordRange range,
                    const std::vector<SegmentSummary>& segments,
                    const SegmentMap& removed_segments) {
  const bool has_names = !read_intact_names(output, range.first).empty();
  for (const SegmentSummary& segment : segments) {
    const RecordRange overlap{std::max(range.first, segment.range.first),
                              std::min(range.end, segment.range.end)};
    // scan_ledger has read a removed segment from the copy.
    if (overlap.first >= overlap.end || removed_segments.contains(segment.range.first)) continue;
    const auto checksums = compute_record_checksums(output, segment.range.first, overlap);
    if (checksums.size() != overlap.end - overlap.first ||
        checksums != compute_record_checksums(directory, segment.range.first, overlap)) {
      reject_output(output);
    }
  }
  if (!has_names) {
    const auto names = read_intact_names(directory, range.first);
    if (!names.empty()) write_archived_names(output, range.first, names);
  }
  sync_directory(fs::absolute(output).parent_path());
}

void remove_segments(const fs::path& directory, const std::vector<SegmentSummary>& segments,
                     std::uint64_t end_index) {
  for (const SegmentSummary& segment : segments) {
    if (segment.range.end > end_index) continue;
    for (const LedgerFileType type : kFileTypes) {
      fs::remove(get_ledger_file_path(directory, segment.range.first, type));
    }
  }
}

}  // namespace

std::uint64_t read_start_index(const fs::path& directory) {
  return find_highest_marker(directory, "start").value_or(0);
}

void write_start_index(const fs::path& directory, std::uint64_t start_index) {
  write_marker(get_marker_path(directory, start_index, "start"));
}

void remove_start_markers(const fs::path& directory) {
  while (const auto index = find_highest_marker(directory, "start")) {
    fs::remove(get_marker_path(directory, *index, "start"));
  }
  sync_directory(directory);
}

std::optional<std::uint64_t> read_archive_end_index(const fs::path& directory) {
  return find_highest_marker(directory, "end");
}

std::optional<std::uint64_t> read_archive_record_count(const fs::path& directory) {
  const std::set<NumberPair> ranges = list_number_pairs(directory, "range");
  return ranges.empty() ? std::nullopt : std::optional(ranges.rbegin()->second);
}

bool are_archived_names_lost(const fs::path& directory) {
  const std::uint64_t start_index = read_start_index(directory);
  const fs::path path = get_marker_path(directory, start_index, "names");
  return start_index > 0 && !read_names_file(path) &&
         (fs::exists(path) || read_archive_end_index(directory));
}

std::vector<IndexedRecord> read_archived_names(const fs::path& directory,
                                               std::uint64_t start_index) {
  return read_names_file(get_marker_path(directory, start_index, "names"))
      .value_or(std::vector<IndexedRecord>{});
}

RecordRange archive_ledger(const fs::path& data_directory, RunId run_id,
                           const fs::path& output_directory) {
  const fs::path directory = get_ledger_directory(data_directory);
  const fs::path output = get_ledger_directory(output_directory);
  check_output_directory(directory, output_directory);
  const bool is_repeat = fs::exists(output);
  if (is_repeat && !(fs::is_directory(output) && find_highest_marker(output, "pending"))) {
    reject_output(output);
  }
  const LedgerReader reader(directory);
  if (is_run_archived(reader, run_id)) reject_unknown_run(run_id);
  ArchivePlanner planner(run_id);
  const SegmentMap removed_segments =
      is_repeat ? find_removed_segments(reader, output) : SegmentMap{};
  const std::vector<SegmentSummary> segments =
      scan_ledger(directory, output, reader, removed_segments, planner);
  const RecordRange range{reader.get_start_index(), planner.start_index.value()};
  // An interrupted command may have written the start index already, so that `range` is empty.
  const RecordRange archived_range{is_repeat ? read_start_index(output) : range.first, range.end};
  const bool is_empty = range.first == range.end;
  if (!is_repeat) {
    write_archive(directory, output, range, segments);
  } else if (read_archive_end_index(output) == range.end && (is_empty || archived_range == range)) {
    verify_archive(directory, output,
                   {archived_range.first, is_empty ? range.end : planner.end_index}, segments,
                   removed_segments);
  } else {
    reject_output(output);
  }
  const auto finish_archive = [&] {
    if (archived_range.first < range.end) {
      remove_segments(directory, segments, range.end);
      fs::remove(get_marker_path(directory, archived_range.first, "names"));
    }
    fs::remove(get_marker_path(output, range.end, "pending"));
    return archived_range;
  };
  if (is_empty) return finish_archive();
  const auto write_start = [&] {
    write_archived_names(directory, range.end, planner.list_names());
    write_start_index(directory, range.end);
  };
  try {
    write_start();
  } catch (const std::system_error& error) {
    const bool is_full = error.code() == std::errc::no_space_on_device;
    const bool frees_space = is_full && segments.front().range.end <= range.end;
    if (!frees_space && read_start_index(directory) == range.first) {
      std::error_code ignored_error;  // Without its start marker, this file is never read.
      fs::remove(get_marker_path(directory, range.end, "names"), ignored_error);
      // It would block another run_id. An earlier command's copy may be the only one of a ledger.
      if (!is_repeat) fs::remove_all(output);
      throw std::runtime_error(
          is_full ? fmt::format(
                        "cannot archive: the disk of {} is full, and the runs before {} fill no "
                        "whole segment, so no space would be freed; nothing is changed: choose a "
                        "later run, or free "
                        "space otherwise",
                        directory.string(), run_id)
                  : fmt::format("cannot archive: {}; nothing is changed", error.what()));
    }
    if (!is_full) throw;
    // On a full disk, the removal comes first. After a crash, the records count as missing until a
    // repeat.
    remove_segments(directory, segments, range.end);
    write_start();
  }
  return finish_archive();
}

}  // namespace tfb
