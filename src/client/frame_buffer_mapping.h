#pragma once

#include <exception>

#include "shm/frame_layout.h"

namespace tfb {

// A client's mapping of the frame buffer, which can follow the receiver's change of its sizes.
class FrameBufferMapping {
 public:
  // `flags` are for open. Throws std::runtime_error on a timeout or an incompatible buffer.
  FrameBufferMapping(const std::filesystem::path& data_directory, int flags, Duration timeout);

  bool is_open() const { return file_.has_value(); }
  bool has_failed() const { return deletion_error_ != nullptr; }
  // Valid while the mapping is open.
  const MappedFile& get_file() const { return *file_; }
  const FrameLayout& get_layout() const { return *layout_; }

  // Returns false if the mapping is closed and the new buffer does not appear by `deadline`.
  bool try_open(TimePoint deadline);
  enum class Use : std::uint8_t { kNone, kAddress, kContent };
  // Closes the mapping and returns true if the receiver has resized the buffer and `use` is kNone.
  // Its addresses stay readable, because a program may still have a view of a released frame.
  // Otherwise throws std::runtime_error if the buffer was deleted or replaced. Except with
  // kContent, that frees the file's space, and every later open_buffer throws too.
  bool close_if_resized(Use use);
  void open_buffer(Duration timeout);

 private:
  std::filesystem::path path_;
  int flags_;
  std::exception_ptr deletion_error_;
  std::optional<MappedFile> file_;
  std::optional<FrameLayout> layout_;
  std::vector<MappedFile> closed_files_;  // They occupy only address space.
};

}  // namespace tfb
