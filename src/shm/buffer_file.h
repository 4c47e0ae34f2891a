// Creation and validation of the files that nodes share with their clients.
#pragma once

#include <array>
#include <atomic>
#include <functional>
#include <optional>

#include "base/mapped_file.h"
#include "base/time.h"

namespace tfb {

// An integer that another process may access at any time. A store publishes all earlier writes.
template <typename Integer>
class Shared {
 public:
  Integer load() const { return value_.load(std::memory_order_acquire); }
  void store(Integer value) { value_.store(value, std::memory_order_release); }
  // Also orders all earlier stores before all later loads.
  Integer exchange(Integer value) { return value_.exchange(value); }

 private:
  static_assert(std::atomic<Integer>::is_always_lock_free);
  std::atomic<Integer> value_;
};

struct BufferFormat {
  std::array<char, 8> magic{};
  std::uint64_t version = 0;
};

using BootId = std::array<char, 40>;
BootId read_boot_id();

// The first bytes of a buffer file. They never change.
struct BufferHeader {
  BufferFormat format;
  std::uint64_t file_bytes = 0;
  std::array<std::uint64_t, 3> dimensions{};  // Their meaning depends on the format.
  BootId boot_id{};                           // Of the machine, when the file was created.
};

// Of the field that check_file_owner reads. It lies in the padding after the header.
inline constexpr std::uint64_t kOwnerOffset = 112;

// Every attached producer and consumer shares the first lock, and every monitor the second.
inline constexpr std::int64_t kClientLockOffset = 0;
inline constexpr std::int64_t kMonitorLockOffset = 1;

const BufferHeader& get_buffer_header(const MappedFile& file);

// Throws std::runtime_error if the magic number, the version or the size is wrong.
void check_buffer_format(const MappedFile& file, const BufferFormat& expected);

// Throws std::runtime_error that names the parameter unless minimum <= value <= maximum.
void check_parameter_range(std::string_view name, std::uint64_t value, std::uint64_t minimum,
                           std::uint64_t maximum);

// For a node: opens the file for writing, with all of its space reserved. An existing file is kept
// if `can_keep` says so, and is replaced otherwise, also under its clients; `can_keep` may throw
// instead. It is also given a file of an earlier version, which it may upgrade in place. A new file
// appears atomically, and is zero after `header`. A file of another format or node is an error.
// After save_previous_buffer, `carry_over` writes the saved content to the new file before that
// appears. If it throws, or the process ends, the next call tries again.
// `free_space` gets the deleted file, which clients may keep open, and no later call can reach.
// The existing file may have a later version than `header`, up to `max_version`.
MappedFile open_or_create_buffer(
    const std::filesystem::path& path, BufferHeader header,
    const std::function<bool(const MappedFile&)>& can_keep,
    const std::function<void(const MappedFile& previous, const MappedFile& next)>& carry_over = {},
    std::uint64_t owner_offset = kOwnerOffset,
    const std::function<void(const MappedFile& deleted)>& free_space = {},
    std::uint64_t max_version = 0);

// Writes a temporary file, and renames it to `path` when it is durable.
void create_file_atomically(
    const std::filesystem::path& path,
    const std::function<void(int, const std::filesystem::path&)>& write_file);

// A removed buffer occupies its space until its clients have closed it. This waits up to 3 s.
void wait_for_clients(const std::function<bool()>& is_waiting);

// False if no directory has a name for the file, so that no process can open it again.
bool has_link(const MappedFile& file);

// For `can_keep`, before it returns false: saves the `ranges` of `file` in a sparse copy, because
// the file system may have no space for the old and the new buffer at once.
void save_previous_buffer(const MappedFile& file, std::span<const ByteView> ranges);

// Without the reservation, a full file system would end the process with SIGBUS during a run.
void reserve_space(int descriptor, const std::filesystem::path& path, std::uint64_t size_bytes);

// Creates or replaces the file atomically. `write_content` gets it before it appears.
void create_buffer(const std::filesystem::path& path, const BufferHeader& header,
                   const std::function<void(const MappedFile&)>& write_content = {});

// Writes the `ranges` of `file` at the same offsets of the descriptor `destination`.
void copy_file_ranges(const MappedFile& file, std::span<const ByteView> ranges, int destination);

// For a client: polls `is_ready`. Throws std::system_error that names `path` after `timeout`.
void wait_for_node_file(const std::filesystem::path& path, Duration timeout,
                        const std::function<bool()>& is_ready);

// For a client: waits until the file exists, has no earlier version and `is_usable`, and maps it
// read-only. `flags` are for open. With O_RDONLY, the client is a monitor. It also accepts the
// earlier versions from `min_version` on.
MappedFile wait_for_buffer(const std::filesystem::path& path, const BufferFormat& format, int flags,
                           Duration timeout, bool (*is_usable)(const MappedFile&) = nullptr,
                           std::uint64_t min_version = UINT64_MAX);

// Throws std::runtime_error if a client's file is no longer the one in the data directory.
void check_buffer_is_current(const MappedFile& file);

// Saturates, so that Duration::max() means no timeout.
TimePoint get_deadline_after(Duration timeout);

}  // namespace tfb
