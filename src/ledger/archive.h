// Moves old records out of a ledger. An empty file INDEX.start marks the records below INDEX as
// archived: they are neither read, nor copied, nor missing.
#pragma once

#include <filesystem>

#include "ledger/query.h"

namespace tfb {

// 0 if nothing is archived.
std::uint64_t read_start_index(const std::filesystem::path& directory);
// Durable. The highest index that was ever written counts.
void write_start_index(const std::filesystem::path& directory, std::uint64_t start_index);

// Copies the records before the start of `run_id` to the ledger of `output_directory`, syncs them,
// and removes them from the ledger of `data_directory`, which no process may be writing. Returns
// their range. Throws std::runtime_error, before it changes that ledger, if the run is unknown,
// records are missing or damaged, or `output_directory` already has a ledger.
RecordRange archive_ledger(const std::filesystem::path& data_directory, RunId run_id,
                           const std::filesystem::path& output_directory);

}  // namespace tfb
