// Reads files from a disk that may have unreadable sectors. A mapping would raise SIGBUS on one.
#pragma once

#include <filesystem>
#include <optional>

#include "base/bytes.h"

namespace tfb {

struct FileContent {
  Bytes bytes;  // Zeros in place of the unreadable bytes.
  std::uint64_t unreadable_bytes = 0;
  std::optional<std::uint64_t> first_unreadable_offset;  // In the file.
  int error_number = 0;                                  // Of the last read that failed.
};

// Reads from `offset` to the end of the file, and at most `max_bytes`. Throws std::system_error if
// it cannot be opened.
FileContent read_file_content(const std::filesystem::path& path, std::uint64_t offset = 0,
                              std::uint64_t max_bytes = UINT64_MAX);

// Call before mapping a file whose format detects zeroed parts. If the file has unreadable
// sectors, it is kept as PATH.damaged and replaced by its readable bytes, with `header` if its
// start is unreadable; the result is then true. Throws std::system_error, and changes nothing, if
// no byte of its first 4 MiB is readable: the whole disk has failed.
bool replace_unreadable_file(const std::filesystem::path& path, ByteView header = {});

// Throws std::system_error if `content` is not empty and has no readable byte.
void check_readability(const std::filesystem::path& path, const FileContent& content);

}  // namespace tfb
