#include "base/mapped_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <future>

#include "base/check.h"

namespace tfb {

namespace {

struct flock make_lock(int type, std::int64_t offset) {
  return {.l_type = static_cast<short>(type), .l_whence = SEEK_SET, .l_start = offset, .l_len = 1};
}

struct stat get_status(int descriptor) {
  struct stat status {};
  check_system_call(fstat(descriptor, &status), "fstat");
  return status;
}

}  // namespace

FileDescriptor open_file(const std::filesystem::path& path, int flags) {
  const std::string operation = "cannot open " + path.string();
  return FileDescriptor(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0660), operation));
}

void write_at_offset(int descriptor, std::uint64_t offset_bytes, ByteView bytes) {
  while (!bytes.empty()) {
    const auto written_bytes = static_cast<std::size_t>(check_system_call(
        pwrite(descriptor, bytes.data(), bytes.size(), static_cast<off_t>(offset_bytes)),
        "pwrite"));
    offset_bytes += written_bytes;
    bytes = bytes.subspan(written_bytes);
  }
}

void sync_directory(const std::filesystem::path& path) {
  const std::string operation = "cannot sync " + path.string();
  check_system_call(fsync(open_file(path, O_RDONLY | O_DIRECTORY).get()), operation);
}

void create_synced_directories(const std::filesystem::path& path) {
  if (is_directory(path)) return;
  const std::filesystem::path parent = absolute(path).parent_path();
  if (!exists(parent)) create_synced_directories(parent);
  create_directory(path);
  sync_directory(parent);
}

void sync_file_and_directory(int descriptor, const std::filesystem::path& path) {
  const std::string operation = "cannot sync " + path.string();
  check_system_call(fsync(descriptor), operation);
  sync_directory(absolute(path).parent_path());
}

MappedFile::MappedFile(std::filesystem::path path, int flags, int protection)
    : path_(std::move(path)), descriptor_(open_file(path_, flags)) {
  const auto size_bytes = static_cast<std::size_t>(get_status(get_descriptor()).st_size);
  if (size_bytes == 0) return;
  const std::string operation = "cannot map " + path_.string();
  void* address = mmap(nullptr, size_bytes, protection, MAP_SHARED, get_descriptor(), 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, operation);
  bytes_ = {static_cast<std::uint8_t*>(address), size_bytes};
}

MappedFile::MappedFile(MappedFile&& other) noexcept
    : path_(std::move(other.path_)),
      descriptor_(std::move(other.descriptor_)),
      bytes_(std::exchange(other.bytes_, {})) {}

MappedFile::~MappedFile() {
  if (!bytes_.empty()) munmap(bytes_.data(), bytes_.size());
}

std::uint8_t* MappedFile::get_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const {
  check_invariant(offset_bytes <= bytes_.size() && size_bytes <= bytes_.size() - offset_bytes,
                  "the range is inside the mapped file");
  return bytes_.data() + offset_bytes;
}

void MappedFile::allow_writes_from(std::uint64_t offset_bytes) const {
  const auto range = bytes_.subspan(offset_bytes);
  check_system_call(mprotect(range.data(), range.size(), PROT_READ | PROT_WRITE), "mprotect");
}

// On tmpfs, a read fault also maps the page for writing; see journal/buffer-page-faults.md.
void MappedFile::prefault_range(ByteView range) {
  constexpr std::uint64_t kMaxThreadCount = 4;
  constexpr std::uint64_t kMinThreadBytes = 1 << 30;
  const auto prefault_part = [](ByteView part) {
    check_system_call(
        madvise(const_cast<std::uint8_t*>(part.data()), part.size(), MADV_POPULATE_READ),
        "cannot prefault the buffer");
  };
  const std::uint64_t part_bytes =
      round_up(std::max(range.size() / kMaxThreadCount, kMinThreadBytes), kPageBytes);
  std::vector<std::future<void>> results;
  for (; range.size() > part_bytes; range = range.subspan(part_bytes)) {
    results.push_back(std::async(std::launch::async, prefault_part, range.first(part_bytes)));
  }
  prefault_part(range);
  for (auto& result : results) result.get();
}

void MappedFile::sync_range(ByteView range) const {
  const std::string operation = "cannot sync " + path_.string();
  check_system_call(msync(const_cast<std::uint8_t*>(range.data()), range.size(), MS_SYNC),
                    operation);
}

bool MappedFile::try_lock(std::int64_t offset, bool is_shared) const {
  auto lock = make_lock(is_shared ? F_RDLCK : F_WRLCK, offset);
  const int result = fcntl(get_descriptor(), F_OFD_SETLK, &lock);
  if (result < 0 && errno == EAGAIN) return false;
  check_system_call(result, "F_OFD_SETLK");
  return true;
}

void MappedFile::unlock(std::int64_t offset) const noexcept {
  auto lock = make_lock(F_UNLCK, offset);
  check_invariant(fcntl(get_descriptor(), F_OFD_SETLK, &lock) == 0, "unlocking succeeds");
}

bool MappedFile::is_locked_elsewhere(std::int64_t offset) const {
  auto lock = make_lock(F_WRLCK, offset);
  check_system_call(fcntl(get_descriptor(), F_OFD_GETLK, &lock), "F_OFD_GETLK");
  return lock.l_type != F_UNLCK;
}

std::uint64_t MappedFile::get_file_id() const {
  struct statx status {};
  check_system_call(statx(descriptor_.get(), "", AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &status),
                    "statx");
  const std::uint64_t birth_time_ns =
      static_cast<std::uint64_t>(status.stx_btime.tv_sec) * 1'000'000'000 +
      status.stx_btime.tv_nsec;
  return (status.stx_ino + birth_time_ns) << 1 | 1;
}

bool MappedFile::is_deleted() const { return get_status(get_descriptor()).st_nlink == 0; }

bool MappedFile::is_on_tmpfs() const {
  struct statfs status {};
  check_system_call(fstatfs(get_descriptor(), &status), "fstatfs");
  return status.f_type == TMPFS_MAGIC;
}

}  // namespace tfb
