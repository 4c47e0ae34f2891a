#pragma once

#include "protocol/node_knowledge.h"
#include "shm/buffer_file.h"

namespace tfb {

// The memory of a node's RecordJournal, in a file. It is not synced.
class JournalFile {
 public:
  static constexpr const char* kName = "decisions.journal";
  static constexpr const char* kOutcomesName = "outcomes.journal";  // Only senders have it.

  // A node can work without its earlier journal, so one with an invalid header or of another node
  // is renamed and replaced. A smaller one is enlarged.
  JournalFile(const std::filesystem::path& data_directory, std::uint64_t memory_bytes,
              const char* name = kName);

  std::span<std::uint8_t> get_memory() const {
    return file_.get_bytes().subspan(sizeof(BufferHeader));
  }

 private:
  MappedFile file_;
};

}  // namespace tfb
