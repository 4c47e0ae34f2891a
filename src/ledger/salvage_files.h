// Files that hold blocks which were cut from a segment, until their records are stored again. They
// make a repair safe against a crash, and keep unreadable blocks for the case that the error
// passes.
#pragma once

#include "ledger/segment.h"

namespace tfb {

// NUMBER-END.salvage is any part of a segment file. Its records from index END on are of an
// abandoned history. The methods block, and throw std::system_error.
class SalvageFiles {
 public:
  // Finds the files of an earlier process.
  explicit SalvageFiles(std::filesystem::path directory);

  bool is_empty() const { return files_.empty(); }
  // Both are durable.
  void create_file(ByteView content, std::uint64_t end_index);
  void move_file(const std::filesystem::path& path, std::uint64_t end_index);
  // The records from `end_index` on are abandoned in every file.
  void limit_files(std::uint64_t end_index);

  // Passes each intact block to `store_batch`.
  void read_files(const std::function<void(const RecordBatch&)>& store_batch);
  // Call before a segment is cut, which may remove what read_files has stored.
  void mark_unstored();
  // Call when the segments are durable. Removes the files that read_files has read completely.
  void remove_stored_files();

 private:
  struct File {
    std::uint64_t number = 0;
    std::uint64_t end_index = 0;
    bool is_stored = false;
  };

  std::filesystem::path get_path(const File& file) const;

  std::filesystem::path directory_;
  std::vector<File> files_;
};

}  // namespace tfb
