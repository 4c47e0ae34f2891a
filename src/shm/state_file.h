#pragma once

#include "base/mapped_file.h"

namespace tfb {

// A small value that survives the end of its process at any instruction, and damage to one of its
// two copies. It is not synced: after a
// power loss it may be old or empty, but never torn.
class StateFile {
 public:
  static constexpr const char* kName = "sender.state";
  static constexpr std::size_t kMaxStateBytes = 4072;
  static constexpr std::uint64_t kBlockBytes = 4096;
  static constexpr std::uint64_t kFileBytes = 3 * kBlockBytes;  // The header and both copies.

  explicit StateFile(const std::filesystem::path& path);

  void store_state(ByteView state);
  Bytes load_state() const;
  // Each store_state adds 1.
  std::uint64_t get_version() const { return version_; }
  bool is_deleted() const { return file_.is_deleted(); }

 private:
  struct Copy;
  const Copy* find_newest_copy() const;

  MappedFile file_;
  std::span<Copy> copies_;
  std::uint64_t version_ = 0;
};

}  // namespace tfb
