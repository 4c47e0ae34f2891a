#pragma once

#include "protocol/node_knowledge.h"
#include "shm/buffer_file.h"

namespace tfb {

// The file decisions.journal: the memory of a node's RecordJournal. It is not synced.
class JournalFile {
 public:
  JournalFile(const std::filesystem::path& data_directory, std::uint64_t memory_bytes)
      : file_(open_or_create_buffer(data_directory / "decisions.journal",
                                    {kFormat, sizeof(BufferHeader) + memory_bytes},
                                    [](const MappedFile&) { return true; })) {}

  std::span<std::uint8_t> get_memory() const {
    return file_.get_bytes().subspan(sizeof(BufferHeader));
  }

 private:
  static constexpr BufferFormat kFormat{{'T', 'F', 'B', 'J', 'O', 'U', 'R', 'N'}, 1};

  MappedFile file_;
};

}  // namespace tfb
