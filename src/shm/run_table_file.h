// The file with a receiver's RunTable. The frame buffer has the checksum of the current table, so
// a worker notices a change without a system call, and never takes an outdated file for current.
#pragma once

#include <filesystem>

#include "base/bytes.h"
#include "protocol/run_table.h"

namespace tfb {

inline constexpr const char* kRunTableName = "runs.table";

struct StoredRunTable {
  RunTable table;
  std::uint64_t checksum = 0;
};

// Replaces the file atomically, or in place on a full file system. `record` is an encoded RunTable.
// Throws std::system_error.
void write_run_table(const std::filesystem::path& data_directory, ByteView record);
// Returns nullopt if the file is absent, unreadable or malformed.
std::optional<StoredRunTable> read_run_table(const std::filesystem::path& data_directory);

}  // namespace tfb
