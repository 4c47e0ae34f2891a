#include "shm/run_table_file.h"

#include <fcntl.h>

#include "base/cancellation_guard.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/file_content.h"
#include "base/mapped_file.h"

namespace tfb {

namespace {

// The end of a run shrinks the table, so it needs no new block. A reader of a partial write finds
// another checksum than the buffer's.
void overwrite_file(const std::filesystem::path& path, ByteView record) {
  const FileDescriptor file = open_file(path, O_WRONLY);
  const auto size_bytes = static_cast<off_t>(record.size());
  if (const int error = posix_fallocate(file.get(), 0, size_bytes); error != 0)
    throw std::system_error(error, std::generic_category(), "cannot extend " + path.string());
  write_at_offset(file.get(), 0, record);
  resize_file(path, record.size());
}

}  // namespace

void write_run_table(const std::filesystem::path& data_directory, ByteView record) {
  const std::filesystem::path path = data_directory / kRunTableName;
  const std::filesystem::path temporary_path = path.string() + ".new";
  try {
    write_at_offset(open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC).get(), 0, record);
  } catch (const std::system_error& error) {
    if ((error.code().value() != ENOSPC && error.code().value() != EDQUOT) || !exists(path)) throw;
    return overwrite_file(path, record);
  }
  rename(temporary_path, path);
}

std::optional<StoredRunTable> read_run_table(const std::filesystem::path& data_directory) {
  const CancellationGuard guard;
  try {
    const Bytes record = read_file_content(data_directory / kRunTableName).bytes;
    auto table = decode_record<RunTable>(record);
    if (!table) return std::nullopt;
    return StoredRunTable{std::move(*table), compute_checksum(record)};
  } catch (const std::system_error&) {
    return std::nullopt;
  }
}

}  // namespace tfb
