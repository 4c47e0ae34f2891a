#include "shm/state_file.h"

#include <algorithm>

#include "base/check.h"
#include "base/checksum.h"
#include "base/file_content.h"
#include "shm/buffer_file.h"

namespace tfb {

namespace {

constexpr BufferFormat kStateFormat{{'T', 'F', 'B', 'S', 'T', 'A', 'T', 'E'}, 1};

MappedFile open_state_file(const std::filesystem::path& path) {
  const BufferHeader header{kStateFormat, StateFile::kFileBytes};
  replace_unreadable_file(path, get_object_bytes(header));
  return open_or_create_buffer(path, header, [](const MappedFile& file) {
    return file.get_bytes().size() == StateFile::kFileBytes;
  });
}

}  // namespace

struct StateFile::Copy {
  std::uint64_t checksum;  // Of the following fields, up to the end of the state.
  std::uint64_t version;
  std::uint64_t size_bytes;
  std::array<std::uint8_t, kMaxStateBytes> bytes;

  std::uint64_t get_expected_checksum() const {
    return compute_checksum(get_object_bytes(*this)
                                .first(offsetof(Copy, bytes) + size_bytes)
                                .subspan(sizeof(checksum)));
  }
};

StateFile::StateFile(const std::filesystem::path& path)
    : file_(open_state_file(path)), copies_(file_.get_array<Copy>(kBlockBytes, 2)) {
  if (const Copy* newest = find_newest_copy()) version_ = newest->version;
}

const StateFile::Copy* StateFile::find_newest_copy() const {
  const Copy* newest = nullptr;
  for (const Copy& copy : copies_) {
    if (copy.size_bytes > kMaxStateBytes || copy.checksum != copy.get_expected_checksum()) continue;
    if (newest == nullptr || copy.version > newest->version) newest = &copy;
  }
  return newest;
}

void StateFile::store_state(ByteView state) {
  check_invariant(state.size() <= kMaxStateBytes, "the state fits its file");
  // One copy stays intact if the process ends here, and if the other is damaged later.
  const std::size_t first_index = find_newest_copy() == copies_.data() ? 1 : 0;
  ++version_;
  for (const std::size_t index : {first_index, 1 - first_index}) {
    Copy& copy = copies_[index];
    copy.version = version_;
    copy.size_bytes = state.size();
    std::ranges::copy(state, copy.bytes.begin());
    copy.checksum = copy.get_expected_checksum();
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
}

Bytes StateFile::load_state() const {
  const Copy* newest = find_newest_copy();
  if (newest == nullptr) return {};
  return {newest->bytes.data(), newest->bytes.data() + newest->size_bytes};
}

}  // namespace tfb
