#include "shm/journal_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>

#include "base/file_content.h"
#include "base/file_owner.h"
#include "base/log.h"

namespace tfb {
namespace {

constexpr BufferFormat kFormat{{'T', 'F', 'B', 'J', 'O', 'U', 'R', 'N'}, 1};
// The records follow the header without padding, and the dimensions are unused.
constexpr std::uint64_t kJournalOwnerOffset = offsetof(BufferHeader, dimensions);

// Each half of the memory is one segment of the RecordJournal.
void enlarge_journal(const MappedFile& file, const BufferHeader& header) {
  create_buffer(file.get_path(), header, [&](const MappedFile& next) {
    const ByteView source = file.get_bytes().subspan(sizeof header);
    const std::span<std::uint8_t> destination = next.get_bytes().subspan(sizeof header);
    for (const std::size_t index : {0, 1}) {
      std::ranges::copy(source.subspan(index * (source.size() / 2), source.size() / 2),
                        destination.subspan(index * (destination.size() / 2)).begin());
    }
  });
}

MappedFile open_journal(const std::filesystem::path& path, std::uint64_t memory_bytes) {
  const BufferHeader header{kFormat, sizeof(BufferHeader) + memory_bytes};
  try {
    replace_unreadable_file(path, get_object_bytes(header));
    if (exists(path)) {
      const MappedFile file(path, O_RDONLY, PROT_READ);
      check_buffer_format(file, kFormat);
      check_file_owner(file, kJournalOwnerOffset);
    }
  } catch (const std::runtime_error& error) {
    log_warning("journal_damaged", {{"cause", error.what()}});
    rename(path, std::filesystem::path(path.string() + ".damaged"));
  }
  if (exists(path) && file_size(path) < header.file_bytes) {
    enlarge_journal({path, O_RDONLY, PROT_READ}, header);
  }
  return open_or_create_buffer(
      path, header, [](const MappedFile&) { return true; }, {}, kJournalOwnerOffset);
}

}  // namespace

JournalFile::JournalFile(const std::filesystem::path& data_directory, std::uint64_t memory_bytes,
                         const char* name)
    : file_(open_journal(data_directory / name, memory_bytes)) {}

}  // namespace tfb
