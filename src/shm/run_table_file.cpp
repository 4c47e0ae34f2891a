#include "shm/run_table_file.h"

#include <fcntl.h>

#include "base/cancellation_guard.h"
#include "base/checksum.h"
#include "base/codec.h"
#include "base/file_content.h"
#include "base/mapped_file.h"

namespace tfb {

void write_run_table(const std::filesystem::path& data_directory, ByteView record) {
  const std::filesystem::path path = data_directory / kRunTableName;
  const std::filesystem::path temporary_path = path.string() + ".new";
  write_at_offset(open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC).get(), 0, record);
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
