#include "base/file_content.h"

#include <fcntl.h>

#include "base/log.h"
#include "base/mapped_file.h"

namespace tfb {
namespace {

// The page cache reads no less, so one bad sector makes this much unreadable.
constexpr std::uint64_t kReadUnitBytes = 4096;
// A frame buffer may be larger than the memory.
constexpr std::uint64_t kChunkBytes = 4 << 20;

}  // namespace

FileContent read_file_content(const std::filesystem::path& path, std::uint64_t offset,
                              std::uint64_t max_bytes) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  auto file_bytes = static_cast<std::uint64_t>(
      check_system_call(lseek(file.get(), 0, SEEK_END), "cannot seek in " + path.string()));
  if (file_bytes > offset) file_bytes = offset + std::min(file_bytes - offset, max_bytes);
  FileContent content{Bytes(file_bytes - std::min(offset, file_bytes))};
  // A file system may fail a whole read because of one sector, so later reads cover one unit each.
  bool has_failed = false;
  for (std::uint64_t position = offset; position < file_bytes;) {
    const std::uint64_t end =
        has_failed ? std::min(round_up(position + 1, kReadUnitBytes), file_bytes) : file_bytes;
    const ssize_t size = pread(file.get(), &content.bytes[position - offset], end - position,
                               static_cast<off_t>(position));
    if (size == 0) {
      content.bytes.resize(position - offset);  // Another process has truncated the file.
      break;
    }
    if (size > 0) {
      position += static_cast<std::uint64_t>(size);
    } else if (errno != EINTR && std::exchange(has_failed, true)) {
      content.error_number = errno;
      content.unreadable_bytes += end - position;
      if (!content.first_unreadable_offset) content.first_unreadable_offset = position;
      position = end;
    }
  }
  return content;
}

void check_readability(const std::filesystem::path& path, const FileContent& content) {
  if (content.unreadable_bytes == 0 || content.unreadable_bytes < content.bytes.size()) return;
  throw std::system_error(content.error_number, std::generic_category(),
                          "cannot read " + path.string());
}

bool replace_unreadable_file(const std::filesystem::path& path, ByteView header) {
  if (!exists(path)) return false;
  const std::uint64_t file_bytes = file_size(path);
  std::uint64_t unreadable_bytes = 0;
  for (std::uint64_t offset = 0; offset < file_bytes && unreadable_bytes == 0;
       offset += kChunkBytes) {
    const FileContent content = read_file_content(path, offset, kChunkBytes);
    if (offset == 0) check_readability(path, content);
    unreadable_bytes = content.unreadable_bytes;
  }
  if (std::exchange(unreadable_bytes, 0) == 0) return false;
  const std::filesystem::path temporary_path = path.string() + ".new";
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC);
  for (std::uint64_t offset = 0; offset < file_bytes; offset += kChunkBytes) {
    const FileContent content = read_file_content(path, offset, kChunkBytes);
    unreadable_bytes += content.unreadable_bytes;
    write_at_offset(file.get(), offset, content.bytes);
    if (content.first_unreadable_offset == 0) write_at_offset(file.get(), 0, header);
  }
  sync_file_and_directory(file.get(), temporary_path);
  rename(path, std::filesystem::path(path.string() + ".damaged"));
  rename(temporary_path, path);
  log_warning("file_unreadable", {{"file", path.string()}, {"unreadable_bytes", unreadable_bytes}});
  return true;
}

}  // namespace tfb
