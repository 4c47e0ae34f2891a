#pragma once

#include <cstdint>
#include <filesystem>
#include <span>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace tfb {

// A multiple of the page size of every supported machine.
inline constexpr std::uint64_t kPageBytes = 65536;
inline constexpr std::uint64_t kHugePageBytes = 2 << 20;

constexpr std::uint64_t round_up(std::uint64_t value, std::uint64_t alignment) {
  return (value + alignment - 1) / alignment * alignment;
}

template <typename T>
ByteView get_object_bytes(const T& object) {
  return {reinterpret_cast<const std::uint8_t*>(&object), sizeof(T)};
}

template <typename T>
ByteView get_array_bytes(std::span<const T> objects) {
  return {reinterpret_cast<const std::uint8_t*>(objects.data()), objects.size_bytes()};
}

// These functions throw std::system_error.
FileDescriptor open_file(const std::filesystem::path& path, int flags);
void write_at_offset(int descriptor, std::uint64_t offset_bytes, ByteView bytes);
void sync_directory(const std::filesystem::path& path);
// Creates `path` and its missing parents, and makes each new directory entry durable.
void create_synced_directories(const std::filesystem::path& path);
// Makes a file's data and its directory entry durable.
void sync_file_and_directory(int descriptor, const std::filesystem::path& path);
// True if `path` no longer names the open file: it was deleted, renamed or replaced.
bool is_file_deleted(int descriptor, const std::filesystem::path& path);

// The same test as is_file_deleted, for a thread that does not own the descriptor.
class FileIdentity {
 public:
  FileIdentity(int descriptor, std::filesystem::path path);
  bool is_deleted() const;

 private:
  std::filesystem::path path_;
  std::uint64_t device_ = 0;
  std::uint64_t inode_ = 0;
};

// A shared mapping of a whole file. Every method throws std::system_error.
class MappedFile {
 public:
  // `flags` are for open, and `protection` is for mmap.
  MappedFile(const std::filesystem::path& path, int flags, int protection);
  MappedFile(MappedFile&& other) noexcept;
  MappedFile& operator=(MappedFile&& other) = delete;
  ~MappedFile();

  const std::filesystem::path& get_path() const { return path_; }
  int get_descriptor() const { return descriptor_.get(); }
  std::span<std::uint8_t> get_bytes() const { return bytes_; }
  // Aborts unless the array is inside the file.
  template <typename T>
  std::span<T> get_array(std::uint64_t offset_bytes, std::uint64_t count) const {
    return {reinterpret_cast<T*>(get_range(offset_bytes, count * sizeof(T))), count};
  }
  std::uint64_t get_offset(const void* address) const {
    return static_cast<std::uint64_t>(static_cast<const std::uint8_t*>(address) - bytes_.data());
  }

  // Each range starts at a multiple of kPageBytes.
  void allow_writes(std::uint64_t offset_bytes, std::uint64_t end_offset_bytes) const;
  static void prefault_range(ByteView range);
  void sync_range(ByteView range) const;
  // For an empty file on tmpfs. Ranges for which the kernel has no huge page stay as they are.
  void allocate_huge_pages() const;

  // Closes the file, which frees its space if it is deleted. get_bytes stays readable, as zeros.
  void close_file();

  // Locks belong to this object, and name a byte offset that may be beyond the end of the file. The
  // kernel drops them when the object is destroyed or its process exits. None blocks.
  [[nodiscard]] bool try_lock(std::int64_t offset, bool is_shared = false) const;
  void unlock(std::int64_t offset) const noexcept;
  bool is_locked_elsewhere(std::int64_t offset, std::int64_t byte_count = 1) const;
  // Takes or drops a lock of the process instead, if that is possible. It only serves
  // find_locking_process, because closing any descriptor of the file in this process drops it.
  void set_process_lock(std::int64_t offset, bool is_locked) const noexcept;
  // Returns the id that the holder has in the caller's PID namespace, or 0 if there is none.
  std::uint32_t find_locking_process(std::int64_t offset) const;

  // Differs in a copy of the file, also if that reuses the inode number. Never 0.
  std::uint64_t get_file_id() const;
  bool is_deleted() const { return is_file_deleted(get_descriptor(), path_); }
  bool is_on_tmpfs() const;

 private:
  std::uint8_t* get_range(std::uint64_t offset_bytes, std::uint64_t size_bytes) const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::span<std::uint8_t> bytes_;
};

}  // namespace tfb
