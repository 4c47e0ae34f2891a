#include "shm/buffer_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <thread>

#include "base/file_owner.h"

namespace tfb {

namespace {

// A smaller file is mapped and unmapped within milliseconds anyway, and huge pages are zeroed at
// once, also if they are never used. See journal/sender-restart.md.
constexpr std::uint64_t kMinHugePageFileBytes = 64 << 20;

// Must precede the reservation, whose small pages would have to be copied.
void request_huge_pages(int descriptor, const std::filesystem::path& path,
                        std::uint64_t size_bytes) {
  if (size_bytes < kMinHugePageFileBytes || space(path).available < size_bytes) return;
  check_system_call(ftruncate(descriptor, static_cast<off_t>(size_bytes)), "ftruncate");
  const MappedFile file(path, O_RDWR, PROT_READ | PROT_WRITE);
  if (file.is_on_tmpfs()) file.allocate_huge_pages();
}

std::filesystem::path get_previous_path(const std::filesystem::path& path) {
  return path.string() + ".previous";
}

std::uint64_t count_reserved_bytes(int descriptor) {
  struct stat status {};
  check_system_call(fstat(descriptor, &status), "fstat");
  return static_cast<std::uint64_t>(status.st_blocks) * 512;
}

bool needs_freed_space(const std::filesystem::path& directory, std::uint64_t size_bytes) {
  const auto sizes = space(directory);
  return sizes.available < size_bytes && sizes.capacity >= size_bytes;
}

}  // namespace

void create_file_atomically(
    const std::filesystem::path& path,
    const std::function<void(int, const std::filesystem::path&)>& write_file) {
  const std::filesystem::path temporary_path = path.string() + ".new";
  const auto descriptor = open_file(temporary_path, O_RDWR | O_CREAT | O_TRUNC);
  try {
    write_file(descriptor.get(), temporary_path);
    check_system_call(fdatasync(descriptor.get()), "fdatasync");
  } catch (...) {
    remove(temporary_path);
    throw;
  }
  rename(temporary_path, path);
  sync_file_and_directory(descriptor.get(), path);
}

void wait_for_clients(const std::function<bool()>& is_waiting) {
  constexpr Duration kClientCloseTimeout = 3s;
  const TimePoint deadline = get_deadline_after(kClientCloseTimeout);
  while (is_waiting() && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(10ms);
  }
}

bool has_link(const MappedFile& file) {
  struct stat status {};
  check_system_call(fstat(file.get_descriptor(), &status), "fstat");
  return status.st_nlink > 0;
}

void check_buffer_format(const MappedFile& file, const BufferFormat& expected) {
  const std::string path = file.get_path().string();
  if (file.get_bytes().size() < sizeof(BufferHeader) ||
      get_buffer_header(file).format.magic != expected.magic) {
    throw std::runtime_error(fmt::format("{} is not a tfb buffer: expected the magic number {}",
                                         path, std::string_view(expected.magic.data(), 8)));
  }
  const BufferHeader& header = get_buffer_header(file);
  if (header.format.version == 0 || header.format.version > expected.version) {
    throw std::runtime_error(fmt::format("{} has format version {}: expected {}", path,
                                         header.format.version, expected.version));
  }
  // An interrupted upgrade may have extended the file.
  const bool may_be_longer = header.format.version < expected.version;
  if (header.file_bytes > file.get_bytes().size() ||
      (header.file_bytes < file.get_bytes().size() && !may_be_longer)) {
    throw std::runtime_error(fmt::format("{} has {} bytes: expected {}", path,
                                         file.get_bytes().size(), header.file_bytes));
  }
}

void reserve_space(int descriptor, const std::filesystem::path& path, std::uint64_t size_bytes) {
  const std::uint64_t reserved_bytes = count_reserved_bytes(descriptor);
  if (reserved_bytes >= size_bytes) return;
  const std::uint64_t available_bytes = space(path).available + reserved_bytes;
  int error = available_bytes < size_bytes ? ENOSPC : EINTR;
  // On tmpfs, any signal interrupts the call.
  while (error == EINTR) error = posix_fallocate(descriptor, 0, static_cast<off_t>(size_bytes));
  if (error != 0) {
    throw std::system_error(error, std::generic_category(),
                            fmt::format("{} needs {} bytes, and its file system has {} available",
                                        path.string(), size_bytes, available_bytes));
  }
}

void create_buffer(const std::filesystem::path& path, const BufferHeader& header,
                   const std::function<void(const MappedFile&)>& write_content) {
  create_file_atomically(path, [&](int descriptor, const std::filesystem::path& temporary_path) {
    request_huge_pages(descriptor, temporary_path, header.file_bytes);
    reserve_space(descriptor, temporary_path, header.file_bytes);
    write_at_offset(descriptor, 0, get_object_bytes(header));
    if (write_content) write_content(MappedFile(temporary_path, O_RDWR, PROT_READ | PROT_WRITE));
  });
}

void copy_file_ranges(const MappedFile& file, std::span<const ByteView> ranges, int destination) {
  for (const ByteView range : ranges) {
    write_at_offset(destination, file.get_offset(range.data()), range);
  }
}

void save_previous_buffer(const MappedFile& file, std::span<const ByteView> ranges) {
  create_file_atomically(get_previous_path(file.get_path()), [&](int descriptor, const auto& path) {
    resize_file(path, file.get_bytes().size());
    copy_file_ranges(file, ranges, descriptor);
  });
}

BootId read_boot_id() {
  BootId boot_id{};
  const auto file = open_file("/proc/sys/kernel/random/boot_id", O_RDONLY);
  check_system_call(read(file.get(), boot_id.data(), boot_id.size()), "cannot read the boot id");
  return boot_id;
}

const BufferHeader& get_buffer_header(const MappedFile& file) {
  return file.get_array<BufferHeader>(0, 1)[0];
}

void check_parameter_range(std::string_view name, std::uint64_t value, std::uint64_t minimum,
                           std::uint64_t maximum) {
  if (value >= minimum && value <= maximum) return;
  throw std::runtime_error(
      fmt::format("{}={} is out of range: expected {} to {}", name, value, minimum, maximum));
}

MappedFile open_or_create_buffer(
    const std::filesystem::path& path, BufferHeader header,
    const std::function<bool(const MappedFile&)>& can_keep,
    const std::function<void(const MappedFile& previous, const MappedFile& next)>& carry_over,
    std::uint64_t owner_offset, const std::function<void(const MappedFile& deleted)>& free_space,
    std::uint64_t max_version) {
  const BufferFormat latest_format{header.format.magic,
                                   std::max(header.format.version, max_version)};
  const std::filesystem::path previous_path = get_previous_path(path);
  const std::filesystem::path directory = absolute(path).parent_path();
  const auto needs_space = [&] { return needs_freed_space(directory, header.file_bytes); };
  const bool has_existing_file = exists(path);
  if (has_existing_file) {
    const MappedFile file(path, O_RDWR, PROT_READ | PROT_WRITE);
    check_buffer_format(file, latest_format);
    check_file_owner(file, owner_offset);
    remove(previous_path);  // Its replacement has either ended, or not begun.
    if (can_keep(file)) {
      MappedFile kept_file(path, O_RDWR, PROT_READ | PROT_WRITE);  // An upgrade changes the size.
      const std::uint64_t file_bytes = kept_file.get_bytes().size();
      const std::uint64_t reserved_bytes = count_reserved_bytes(kept_file.get_descriptor());
      if (reserved_bytes < file_bytes)
        wait_for_clients([&] { return needs_freed_space(directory, file_bytes - reserved_bytes); });
      reserve_space(kept_file.get_descriptor(), path, file_bytes);
      record_file_owner(kept_file, owner_offset);
      return kept_file;
    }
    remove(path);
    if (free_space && !has_link(file)) {
      sync_directory(directory);  // A power loss must not restore the name of the emptied file.
      // A client that still reads takes its pages again, for which the new file may leave no space.
      wait_for_clients([&] {
        return needs_space() && (file.is_locked_elsewhere(kClientLockOffset) ||
                                 file.is_locked_elsewhere(kMonitorLockOffset));
      });
      free_space(file);
    }
  }
  if (has_existing_file) wait_for_clients(needs_space);
  header.boot_id = read_boot_id();
  create_buffer(path, header, [&](const MappedFile& next) {
    record_file_owner(next, owner_offset);
    if (!carry_over || !exists(previous_path)) return;
    const MappedFile previous(previous_path, O_RDONLY, PROT_READ);
    check_buffer_format(previous, latest_format);
    check_file_owner(previous, owner_offset);
    carry_over(previous, next);
  });
  remove(previous_path);
  return {path, O_RDWR, PROT_READ | PROT_WRITE};
}

void wait_for_node_file(const std::filesystem::path& path, Duration timeout,
                        const std::function<bool()>& is_ready) {
  const TimePoint deadline = get_deadline_after(timeout);
  for (Duration delay = 2ms; !is_ready(); delay = std::min<Duration>(2 * delay, 100ms)) {
    const Duration remaining = deadline - std::chrono::steady_clock::now();
    if (remaining <= 0s) {
      throw std::system_error(
          std::make_error_code(std::errc::timed_out),
          fmt::format(
              "no node created {} within {} s: check that the node runs with this data_directory",
              path.string(), to_seconds(timeout)));
    }
    std::this_thread::sleep_for(std::min(delay, remaining));
  }
}

MappedFile wait_for_buffer(const std::filesystem::path& path, const BufferFormat& format, int flags,
                           Duration timeout, bool (*is_usable)(const MappedFile&),
                           std::uint64_t min_version) {
  std::optional<MappedFile> file;
  wait_for_node_file(path, timeout, [&] {
    file.reset();  // A replaced file occupies its space while it is open.
    try {
      file.emplace(path, flags, PROT_READ);
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory) throw;
      return false;
    }
    check_buffer_format(*file, format);
    check_file_owner(*file, kOwnerOffset);
    const std::int64_t lock_offset = flags == O_RDONLY ? kMonitorLockOffset : kClientLockOffset;
    return get_buffer_header(*file).format.version >= std::min(min_version, format.version) &&
           (is_usable == nullptr || is_usable(*file)) &&
           file->try_lock(lock_offset, /*is_shared=*/true) && !file->is_deleted();
  });
  return std::move(file).value();
}

void check_buffer_is_current(const MappedFile& file) {
  if (!file.is_deleted()) return;
  throw std::runtime_error(
      fmt::format("{} was deleted or replaced: open it again", file.get_path().string()));
}

TimePoint get_deadline_after(Duration timeout) {
  const TimePoint now = std::chrono::steady_clock::now();
  return now + std::clamp<Duration>(timeout, 0s, kNever - now);
}

}  // namespace tfb
