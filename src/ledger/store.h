// The changes to a ledger directory: appending, syncing, sealing and cutting segments.
#pragma once

#include <set>
#include <span>

#include "base/file_descriptor.h"
#include "ledger/reader.h"

namespace tfb {

// One thread at a time calls the methods, which block and throw std::system_error. Any thread may
// call the const methods.
class LedgerStore {
 public:
  // Creates `directory`, and repairs the segments that are not sealed.
  LedgerStore(const std::filesystem::path& directory, std::uint64_t segment_record_count);

  const LedgerReader& get_reader() const { return reader_; }
  std::uint64_t get_damaged_segment_count() const { return damaged_segment_count_; }

  // Stores the records that are missing. A stored record that differs is from a history that a
  // forced recovery abandoned: its segment is cut there. The call may be repeated after an error.
  void write_records(std::uint64_t first_index, std::span<const LedgerRecord> records);
  // Makes all records durable. Those that the disk fails to sync are cut off.
  void sync_segments();
  // Writes the index files of synced segments that will not grow.
  void seal_segments();
  // Marks the records below `start_index` as archived. It removes no file.
  void raise_start_index(std::uint64_t start_index);
  // Removes the damaged blocks of a segment. The intact ones after them go to new segments.
  // It changes nothing if the segment and its index file are intact.
  void repair_segment(std::uint64_t first_index);

 private:
  struct UnsyncedFile {
    FileDescriptor descriptor;  // It stays open, so that fdatasync reports writeback errors.
    std::uint64_t synced_end_index = 0;
    bool has_failed = false;  // The kernel reports an error once, so a later sync proves nothing.
  };

  void store_missing_records(std::uint64_t first_index, std::span<const LedgerRecord> records);
  void remove_damage(const SegmentSummary& intact_part);
  // Cuts the segment before the block that holds `end_index`.
  void cut_segment(std::uint64_t first_index, std::uint64_t end_index);
  void cut_differing_records(std::uint64_t first_index, std::span<const LedgerRecord> records);
  // Returns how many records fitted into the segment.
  std::size_t append_to_segment(std::uint64_t first_index, std::span<const LedgerRecord> records);
  void truncate_file(const SegmentSummary& summary);
  bool is_full(const SegmentSummary& summary) const;
  bool can_extend(const SegmentSummary& summary) const;
  const FileDescriptor& open_for_writing(std::uint64_t first_index, std::uint64_t synced_end_index);

  std::filesystem::path directory_;
  std::uint64_t segment_record_count_;
  LedgerReader reader_;
  // Both by first index.
  std::map<std::uint64_t, UnsyncedFile> unsynced_files_;
  std::set<std::uint64_t> unsealed_segments_;
  bool is_directory_synced_ = false;
  std::atomic<std::uint64_t> damaged_segment_count_ = 0;
};

}  // namespace tfb
