// The container of both ledger formats: a versioned header, then checksummed blocks.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <set>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace tfb {

// Files of earlier versions are read, never extended.
inline constexpr std::uint32_t kLedgerFormatVersion = 4;
inline constexpr std::uint64_t kFileHeaderBytes = 16;

enum class LedgerFileType { kSegment, kIndex };

struct BlockHeader {
  std::uint64_t checksum = 0;  // Of the other fields and the payload.
  std::uint64_t first_index = 0;
  std::uint32_t record_count = 0;
  std::uint32_t payload_bytes = 0;
};

std::filesystem::path get_ledger_file_path(const std::filesystem::path& directory,
                                           std::uint64_t first_index, LedgerFileType type);

// For the files that are named FIRST-SECOND.EXTENSION.
using NumberPair = std::pair<std::uint64_t, std::uint64_t>;
std::filesystem::path get_number_pair_path(const std::filesystem::path& directory,
                                           NumberPair numbers, std::string_view extension);
std::set<NumberPair> list_number_pairs(const std::filesystem::path& directory,
                                       std::string_view extension);

void append_file_header(LedgerFileType type, Bytes& output);
void append_block(std::uint64_t first_index, std::uint32_t record_count, ByteView payload,
                  Bytes& output);

// True if `tail`, which follows a file's intact blocks, can be the remains of an interrupted write.
bool is_torn_tail(ByteView tail);
// Finds the intact blocks in any part of a file, also those after damage.
void search_blocks(ByteView bytes,
                   const std::function<void(const BlockHeader&, ByteView payload)>& visit);

// Reads blocks in order, and stops at the first one that is torn, damaged or unreadable.
class BlockReader {
 public:
  // A missing file, or one with a damaged header, has no blocks. Throws if the file cannot be
  // opened, or if an intact header has an unknown version.
  BlockReader(const std::filesystem::path& path, LedgerFileType type);

  // Later reads then come from the disk, except those of pages that are not synced.
  void evict_cached_pages() const;
  // Moves to the next block. The header is verified only by read_payload.
  std::optional<BlockHeader> read_next_header();
  // The view is valid until the next call.
  std::optional<ByteView> read_payload();
  // The file offset after the current block.
  std::uint64_t get_end_offset() const { return end_offset_; }
  // 0 if the file is missing or its header is damaged.
  std::uint32_t get_format_version() const { return format_version_; }

 private:
  bool read_bytes(std::uint64_t offset, void* destination, std::size_t size) const;

  FileDescriptor file_;
  std::uint32_t format_version_ = 0;
  std::uint64_t file_bytes_ = 0;
  std::uint64_t end_offset_ = kFileHeaderBytes;
  BlockHeader header_;
  Bytes buffer_;
};

}  // namespace tfb
