#include "base/file_owner.h"

#include <fmt/format.h>

#include <fstream>

#include "base/cancellation_guard.h"
#include "base/checksum.h"

namespace tfb {

namespace {

struct OwnerField {
  std::uint64_t get_expected_checksum() const {
    return compute_checksum(get_object_bytes(identity_checksum));
  }

  std::uint64_t identity_checksum = 0;
  std::uint64_t checksum = 0;
};

// The result is empty if the identity is absent, or was zero-filled by a power loss.
std::string read_identity(const MappedFile& file) {
  const CancellationGuard guard;  // As in open_file.
  std::string identity;
  std::getline(std::ifstream(file.get_path().parent_path() / kIdentityFileName), identity);
  return identity.starts_with('\0') ? std::string() : identity;
}

OwnerField make_owner_field(std::string_view identity) {
  OwnerField field{compute_checksum(get_array_bytes<char>(identity))};
  field.checksum = field.get_expected_checksum();
  return field;
}

}  // namespace

bool has_file_owner(const MappedFile& file, std::uint64_t offset) {
  const OwnerField stored = file.get_array<OwnerField>(offset, 1)[0];
  return stored.checksum == stored.get_expected_checksum();
}

void check_file_owner(const MappedFile& file, std::uint64_t offset) {
  const std::string identity = read_identity(file);
  if (identity.empty() || file.get_bytes().size() < offset + sizeof(OwnerField)) return;
  if (!has_file_owner(file, offset) ||
      file.get_array<OwnerField>(offset, 1)[0].checksum == make_owner_field(identity).checksum) {
    return;
  }
  throw std::runtime_error(fmt::format(
      "{} belongs to another node or cluster than its directory, whose identity is {:?}: move the "
      "file out of the directory, and restore this node's own if there is a copy",
      file.get_path().string(), identity));
}

void record_file_owner(const MappedFile& file, std::uint64_t offset) {
  const std::string identity = read_identity(file);
  if (identity.empty()) return;
  write_at_offset(file.get_descriptor(), offset, get_object_bytes(make_owner_field(identity)));
}

}  // namespace tfb
