// Ties a node's files to its name and cluster, so that a file of another node is not used.
#pragma once

#include "base/mapped_file.h"

namespace tfb {

// The file in a data_directory that names its node and cluster.
inline constexpr const char* kIdentityFileName = "identity";

// The owner field has 16 bytes at `offset`: the checksum of the identity file in the directory of
// `file`, and a checksum of that value. A file of release 0.2.0, or with a damaged field, has no
// owner. Both functions do nothing in a directory without an identity.

// Throws std::runtime_error if the file has another owner.
void check_file_owner(const MappedFile& file, std::uint64_t offset);
void record_file_owner(const MappedFile& file, std::uint64_t offset);

// False for a file that only release 0.2.0 or earlier has used, and for a damaged field.
bool has_file_owner(const MappedFile& file, std::uint64_t offset);

}  // namespace tfb
