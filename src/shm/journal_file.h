#pragma once

#include "protocol/node_knowledge.h"
#include "shm/buffer_file.h"

namespace tfb {

// The file decisions.journal: the memory of a node's RecordJournal. It is not synced.
class JournalFile {
 public:
  static constexpr const char* kName = "decisions.journal";

  // A node can work without its earlier journal, so one with an invalid header or of another node
  // is renamed and replaced.
  JournalFile(const std::filesystem::path& data_directory, std::uint64_t memory_bytes);

  std::span<std::uint8_t> get_memory() const {
    return file_.get_bytes().subspan(sizeof(BufferHeader));
  }

 private:
  MappedFile file_;
};

}  // namespace tfb
