#include "node/sender/piece_quarantine.h"

#include <fcntl.h>
#include <fmt/core.h>

#include "base/mapped_file.h"

namespace tfb {

std::filesystem::path write_quarantined_piece(const std::filesystem::path& data_directory,
                                              const FrameIdentity& frame,
                                              std::span<const ByteView> segments) {
  std::filesystem::path path =
      data_directory / "quarantine" /
      fmt::format("run-{}-frame-{}-{:016x}-{:016x}.piece", frame.key.run_id, frame.key.frame_id,
                  to_integer(frame.run_uid), to_integer(frame.frame_digest));
  try {
    create_synced_directories(path.parent_path());
    const FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_TRUNC);
    std::uint64_t offset_bytes = 0;
    for (const ByteView segment : segments) {
      write_at_offset(file.get(), offset_bytes, segment);
      offset_bytes += segment.size();
    }
    sync_file_and_directory(file.get(), path);
  } catch (const std::system_error& error) {
    std::error_code ignored_error;
    remove(path, ignored_error);  // A part of the piece would only keep the file system full.
    throw std::system_error(error.code(), "cannot quarantine a saved piece as " + path.string());
  }
  return path;
}

}  // namespace tfb
