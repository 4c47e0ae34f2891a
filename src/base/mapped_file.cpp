#include "base/mapped_file.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <linux/mman.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <future>
#include <mutex>

#include "base/cancellation_guard.h"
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

bool has_lost_name(dev_t device, ino_t inode, const std::filesystem::path& path) {
  struct stat named {};
  if (stat(path.c_str(), &named) != 0) return errno == ENOENT || errno == ENOTDIR;
  return named.st_ino != inode || named.st_dev != device;
}

// The kernel maps a huge page with one entry only at an address that is aligned like its offset.
void* map_aligned(int descriptor, std::size_t size_bytes, int protection) {
  const std::size_t mapped_bytes = round_up(size_bytes, static_cast<std::size_t>(getpagesize()));
  void* const reservation =
      mmap(nullptr, mapped_bytes + kHugePageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (reservation == MAP_FAILED) return MAP_FAILED;
  const std::size_t gap_bytes = -reinterpret_cast<std::uintptr_t>(reservation) % kHugePageBytes;
  std::uint8_t* const address = static_cast<std::uint8_t*>(reservation) + gap_bytes;
  if (gap_bytes > 0) munmap(reservation, gap_bytes);
  munmap(address + mapped_bytes, kHugePageBytes - gap_bytes);
  void* const result = mmap(address, size_bytes, protection, MAP_SHARED | MAP_FIXED, descriptor, 0);
  if (result == MAP_FAILED) munmap(address, mapped_bytes);
  return result;
}

// Divides a large range among threads, at multiples of kHugePageBytes.
void process_in_parallel(ByteView range, const std::function<void(ByteView)>& process_part) {
  constexpr std::uint64_t kMaxThreadCount = 8;
  constexpr std::uint64_t kMinThreadBytes = 256 << 20;
  const std::uint64_t part_bytes =
      round_up(std::max(range.size() / kMaxThreadCount, kMinThreadBytes), kHugePageBytes);
  const CancellationGuard guard;  // A future's destructor joins its thread.
  std::vector<std::future<void>> results;
  for (; range.size() > part_bytes; range = range.subspan(part_bytes)) {
    results.push_back(std::async(std::launch::async, process_part, range.first(part_bytes)));
  }
  process_part(range);
  for (auto& result : results) result.get();
}

// A client may run with a closed standard stream, whose output must never reach a file. The closed
// ones have placeholders for as long as any thread has a guard.
class StandardStreamGuard {
 public:
  StandardStreamGuard() {
    static const int error_number = pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); },
                                                   [] {
                                                     guard_count = 0;
                                                     close_placeholders();
                                                     mutex.unlock();
                                                   });
    check_invariant(error_number == 0, "pthread_atfork succeeds");
    const std::lock_guard lock(mutex);
    ++guard_count;
    for (int standard = STDIN_FILENO; standard <= STDERR_FILENO; ++standard) {
      if (fcntl(standard, F_GETFD) < 0) placeholders.at(standard) = open("/", O_PATH | O_CLOEXEC);
    }
  }
  StandardStreamGuard(const StandardStreamGuard&) = delete;
  StandardStreamGuard& operator=(const StandardStreamGuard&) = delete;
  ~StandardStreamGuard() {
    const std::lock_guard lock(mutex);
    if (--guard_count == 0) close_placeholders();
  }

 private:
  static void close_placeholders() {
    const CancellationGuard guard;
    for (int& descriptor : placeholders) {
      if (descriptor >= 0) close(std::exchange(descriptor, -1));
    }
  }

  static inline std::mutex mutex;
  static inline std::size_t guard_count = 0;
  static inline std::array placeholders{-1, -1, -1};
};

}  // namespace

FileDescriptor open_file(const std::filesystem::path& path, int flags) {
  const std::string operation = "cannot open " + path.string();
  // glibc can act on a cancellation after the kernel has opened the file, which leaks the
  // descriptor.
  pthread_testcancel();
  const CancellationGuard cancellation_guard;
  const StandardStreamGuard guard;
  FileDescriptor file(check_system_call(open(path.c_str(), flags | O_CLOEXEC, 0660), operation));
  if (file.get() > STDERR_FILENO) return file;
  // Another thread of the program has just closed this descriptor.
  return FileDescriptor(
      check_system_call(fcntl(file.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1), operation));
}

void write_at_offset(int descriptor, std::uint64_t offset_bytes, ByteView bytes) {
  const CancellationGuard guard;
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

bool is_file_deleted(int descriptor, const std::filesystem::path& path) {
  const struct stat opened = get_status(descriptor);
  return opened.st_nlink == 0 || has_lost_name(opened.st_dev, opened.st_ino, path);
}

FileIdentity::FileIdentity(int descriptor, std::filesystem::path path) : path_(std::move(path)) {
  const struct stat opened = get_status(descriptor);
  device_ = opened.st_dev;
  inode_ = opened.st_ino;
}

bool FileIdentity::is_deleted() const { return has_lost_name(device_, inode_, path_); }

MappedFile::MappedFile(const std::filesystem::path& path, int flags, int protection)
    : path_(absolute(path)), descriptor_(open_file(path_, flags)) {
  const auto size_bytes = static_cast<std::size_t>(get_status(get_descriptor()).st_size);
  if (size_bytes == 0) return;
  const std::string operation = "cannot map " + path_.string();
  void* address = map_aligned(get_descriptor(), size_bytes, protection);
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

void MappedFile::allow_writes(std::uint64_t offset_bytes, std::uint64_t end_offset_bytes) const {
  const auto range = bytes_.first(end_offset_bytes).subspan(offset_bytes);
  check_system_call(mprotect(range.data(), range.size(), PROT_READ | PROT_WRITE), "mprotect");
}

// On tmpfs, a read fault also maps the page for writing; see journal/buffer-page-faults.md.
void MappedFile::prefault_range(ByteView range) {
  process_in_parallel(range, [](ByteView part) {
    check_system_call(
        madvise(const_cast<std::uint8_t*>(part.data()), part.size(), MADV_POPULATE_READ),
        "cannot prefault the buffer");
  });
}

// MADV_COLLAPSE needs no mount option or kernel setting, but skips a range without any page.
void MappedFile::allocate_huge_pages() const {
  process_in_parallel(bytes_, [this](ByteView part) {
    for (; part.size() >= kHugePageBytes; part = part.subspan(kHugePageBytes)) {
      if (fallocate(get_descriptor(), 0, static_cast<off_t>(get_offset(part.data())), 1) != 0) {
        return;
      }
      auto* const address = const_cast<std::uint8_t*>(part.data());
      madvise(address, 1, MADV_POPULATE_READ);
      madvise(address, kHugePageBytes, MADV_COLLAPSE);
    }
  });
}

void MappedFile::sync_range(ByteView range) const {
  const std::string operation = "cannot sync " + path_.string();
  check_system_call(msync(const_cast<std::uint8_t*>(range.data()), range.size(), MS_SYNC),
                    operation);
}

void MappedFile::close_file() {
  const void* address =
      mmap(bytes_.data(), bytes_.size(), PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  check_system_call(address == MAP_FAILED ? -1 : 0, "cannot unmap " + path_.string());
  descriptor_ = {};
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

bool MappedFile::is_locked_elsewhere(std::int64_t offset, std::int64_t byte_count) const {
  auto lock = make_lock(F_WRLCK, offset);
  lock.l_len = byte_count;
  check_system_call(fcntl(get_descriptor(), F_OFD_GETLK, &lock), "F_OFD_GETLK");
  return lock.l_type != F_UNLCK;
}

void MappedFile::set_process_lock(std::int64_t offset, bool is_locked) const noexcept {
  auto lock = make_lock(is_locked ? F_WRLCK : F_UNLCK, offset);
  fcntl(get_descriptor(), F_SETLK, &lock);
}

std::uint32_t MappedFile::find_locking_process(std::int64_t offset) const {
  auto lock = make_lock(F_WRLCK, offset);
  check_system_call(fcntl(get_descriptor(), F_OFD_GETLK, &lock), "F_OFD_GETLK");
  return lock.l_type == F_UNLCK ? 0 : static_cast<std::uint32_t>(std::max(lock.l_pid, 0));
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

bool MappedFile::is_on_tmpfs() const {
  struct statfs status {};
  check_system_call(fstatfs(get_descriptor(), &status), "fstatfs");
  return status.f_type == TMPFS_MAGIC;
}

}  // namespace tfb
