#pragma once

#include "shm/frame_layout.h"

namespace tfb {

// A client's mapping of the frame buffer, which can follow the receiver's change of its sizes.
class FrameBufferMapping {
 public:
  // `flags` are for open. Throws std::runtime_error on a timeout or an incompatible buffer.
  FrameBufferMapping(const std::filesystem::path& data_directory, int flags, Duration timeout);

  bool is_open() const { return file_.has_value(); }
  // Valid while the mapping is open.
  const MappedFile& get_file() const { return *file_; }
  const FrameLayout& get_layout() const { return *layout_; }

  // Returns false if the mapping is closed and the new buffer does not appear by `deadline`.
  bool try_open(TimePoint deadline);
  // Closes the mapping and returns true if `may_close` and the receiver has resized the buffer.
  // Its addresses stay readable, because a program may still have a view of a released frame.
  // Otherwise throws std::runtime_error if the buffer was deleted or replaced.
  bool close_if_resized(bool may_close);
  void open_buffer(Duration timeout);

 private:
  std::filesystem::path path_;
  int flags_;
  std::optional<MappedFile> file_;
  std::optional<FrameLayout> layout_;
  std::vector<MappedFile> closed_files_;  // They occupy only address space.
};

}  // namespace tfb
