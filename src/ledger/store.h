// The changes to a ledger directory: appending, syncing, sealing and cutting segments.
#pragma once

#include <set>
#include <span>

#include "base/file_descriptor.h"
#include "ledger/reader.h"
#include "ledger/salvage_files.h"

namespace tfb {

// One thread at a time calls the methods, which block and throw std::system_error. Any thread may
// call the first two.
class LedgerStore {
 public:
  // Creates `directory`, and repairs the segments that are not sealed.
  LedgerStore(const std::filesystem::path& directory, std::uint64_t segment_record_count);

  const LedgerReader& get_reader() const { return reader_; }
  std::uint64_t get_damaged_segment_count() const { return damaged_segment_count_; }

  // As write_records, for the end of the log: nothing that is stored after a difference is kept.
  // A difference at `replay_start_index`, as after a snapshot, may begin earlier. The record before
  // it is then removed too, so that the copy of that gap compares the earlier ones with a peer's.
  void append_records(std::uint64_t first_index, std::span<const LedgerRecord> records,
                      std::uint64_t replay_start_index = 0);
  // Stores the records that are missing. A stored record that differs is from a history that a
  // forced recovery abandoned: its segment is cut there. The call may be repeated after an error.
  void write_records(std::uint64_t first_index, std::span<const LedgerRecord> records);
  // Returns true if all records are durable. Otherwise the disk has failed to sync a file, and its
  // end is cut off: write the records since the last successful call again, and repeat the call.
  bool sync_segments();
  // Writes the index files of synced segments that will not grow.
  void seal_segments();
  // Marks the records below `start_index` as archived. It removes no file.
  void raise_start_index(std::uint64_t start_index);
  // No record counts as archived any longer.
  void clear_start_index();
  // Removes the damaged blocks of a segment. The intact ones after them go to new segments.
  // It changes nothing if the segment and its index file are intact.
  void repair_segment(std::uint64_t first_index);
  // Stores the missing records that can be read from the salvage files.
  void read_salvage_files();
  bool has_salvage_files() const { return !salvage_files_.is_empty(); }

 private:
  struct UnsyncedFile {
    FileDescriptor descriptor;  // It stays open, so that fdatasync reports writeback errors.
    std::uint64_t synced_end_index = 0;
    bool has_failed = false;  // The kernel reports an error once, so a later sync proves nothing.
  };

  void store_missing_records(std::uint64_t first_index, std::span<const LedgerRecord> records);
  // Cuts the file after `kept_part`, and leaves its later intact records below `end_index` to
  // read_salvage_files.
  // Returns true if the part that it has cut is more than a torn tail.
  bool rewrite_tail(const SegmentSummary& kept_part, std::uint64_t end_index = UINT64_MAX);
  // Returns the index of the first stored record that differs.
  std::optional<std::uint64_t> find_difference(std::uint64_t first_index,
                                               std::span<const LedgerRecord> records);
  // Removes the record with `index`, and the later ones of its segment.
  void cut_abandoned_records(std::uint64_t index);
  // Returns how many records fitted into the segment.
  std::size_t append_to_segment(std::uint64_t first_index, std::span<const LedgerRecord> records);
  void truncate_file(const SegmentSummary& summary, ByteView tail);
  void record_damage(std::uint64_t first_index);
  bool is_full(const SegmentSummary& summary) const;
  bool can_extend(const SegmentSummary& summary) const;
  const FileDescriptor& open_for_writing(std::uint64_t first_index, std::uint64_t synced_end_index);

  std::filesystem::path directory_;
  std::uint64_t segment_record_count_;
  LedgerReader reader_;
  // Both by first index.
  std::map<std::uint64_t, UnsyncedFile> unsynced_files_;
  std::set<std::uint64_t> unsealed_segments_;
  SalvageFiles salvage_files_;
  bool is_directory_synced_ = false;
  bool has_lost_writes_ = false;  // Since sync_segments has last returned.
  std::atomic<std::uint64_t> damaged_segment_count_ = 0;
};

}  // namespace tfb
