// Files of frames, in the format of docs/guide/recordings.md.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "tfb/frame_view.h"

#pragma GCC visibility push(default)
namespace tfb {

// Not thread-safe. Every method throws std::runtime_error with the path and the cause.
class RecordingWriter {
 public:
  // Creates the file. An existing file is an error, and stays as it is.
  explicit RecordingWriter(const std::filesystem::path& path);
  ~RecordingWriter();

  // Stores each piece with its PieceView::checksum. After an error, the file ends with the last
  // complete frame.
  void write_frame(const FrameView& frame);
  // Blocks until the frames written so far are durable.
  void sync_file();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

// Maps the file, and copies no payload. Not thread-safe.
class RecordingReader {
 public:
  // Throws std::runtime_error if the file is not a recording of a supported version.
  explicit RecordingReader(const std::filesystem::path& path);
  ~RecordingReader();

  // Returns the next frame after verifying its checksums, or nullopt at the end. The list of pieces
  // is valid until the next call, and their payloads for the life of the reader. Throws
  // std::runtime_error with the file offset if the frame is truncated or corrupt.
  std::optional<FrameView> read_frame();

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tfb
#pragma GCC visibility pop
