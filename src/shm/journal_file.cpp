#include "shm/journal_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "base/file_content.h"
#include "base/log.h"

namespace tfb {
namespace {

constexpr BufferFormat kFormat{{'T', 'F', 'B', 'J', 'O', 'U', 'R', 'N'}, 1};

MappedFile open_journal(const std::filesystem::path& path, std::uint64_t memory_bytes) {
  const BufferHeader header{kFormat, sizeof(BufferHeader) + memory_bytes};
  try {
    replace_unreadable_file(path, get_object_bytes(header));
    if (exists(path)) check_buffer_format(MappedFile(path, O_RDONLY, PROT_READ), kFormat);
  } catch (const std::runtime_error& error) {
    log_warning("journal_damaged", {{"cause", error.what()}});
    rename(path, std::filesystem::path(path.string() + ".damaged"));
  }
  return open_or_create_buffer(path, header, [](const MappedFile&) { return true; });
}

}  // namespace

JournalFile::JournalFile(const std::filesystem::path& data_directory, std::uint64_t memory_bytes)
    : file_(open_journal(data_directory / kName, memory_bytes)) {}

}  // namespace tfb
