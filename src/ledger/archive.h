// Moves old records out of a ledger. An empty file INDEX.start marks the records below INDEX as
// archived: they are neither read, nor copied, nor missing. INDEX.names keeps those of them that
// give later records their node names, and the receivers' retirements. In an archive, an empty file
// INDEX.end marks the start of the first run that it does not have whole, FIRST-END.range names all
// the records that were copied, and INDEX.pending exists until the command has finished.
#pragma once

#include <filesystem>

#include "ledger/query.h"

namespace tfb {

// 0 if nothing is archived.
std::uint64_t read_start_index(const std::filesystem::path& directory);
// Durable. The highest index that was ever written counts.
void write_start_index(const std::filesystem::path& directory, std::uint64_t start_index);
// Durable. The start index is then 0.
void remove_start_markers(const std::filesystem::path& directory);
// Returns nullopt unless `directory` is an archive.
std::optional<std::uint64_t> read_archive_end_index(const std::filesystem::path& directory);
// The index after an archive's last record, whatever its files have lost since. Returns nullopt for
// an archive of release 0.4.0 or earlier, and for a replica's ledger.
std::optional<std::uint64_t> read_archive_record_count(const std::filesystem::path& directory);
// True if the file is damaged, or absent from an archive.
bool are_archived_names_lost(const std::filesystem::path& directory);
// In ledger order. Empty if the file is absent or damaged.
std::vector<IndexedRecord> read_archived_names(const std::filesystem::path& directory,
                                               std::uint64_t start_index);

// Copies all records of the runs before `run_id` to the ledger of `output_directory`, syncs them,
// and removes those before the start of `run_id` from the ledger of `data_directory`, which no
// process may be writing. Returns their range. Throws std::runtime_error, before it changes either
// ledger, if the run is unknown, an earlier run is not final, records are missing or damaged, or
// `output_directory` already has a ledger other than the copy of an interrupted, equal call.
RecordRange archive_ledger(const std::filesystem::path& data_directory, RunId run_id,
                           const std::filesystem::path& output_directory);

}  // namespace tfb
