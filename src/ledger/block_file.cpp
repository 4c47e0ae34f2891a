#include "ledger/block_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cstring>

#include "base/checksum.h"
#include "base/mapped_file.h"

namespace tfb {
namespace {

struct FileHeader {
  std::array<char, 8> magic{};
  std::uint32_t version = 0;
  std::uint32_t inverted_version = 0;  // Tells a damaged header from one of another release.
};

static_assert(std::endian::native == std::endian::little, "headers are stored as they are");
static_assert(sizeof(FileHeader) == kFileHeaderBytes && sizeof(BlockHeader) == 24);

std::array<char, 8> get_magic(LedgerFileType type) {
  if (type == LedgerFileType::kSegment) return {'T', 'F', 'B', 'L', 'E', 'D', 'G', 'R'};
  return {'T', 'F', 'B', 'L', 'I', 'N', 'D', 'X'};
}

template <typename Header>
void append_header(const Header& header, Bytes& output) {
  output.resize(output.size() + sizeof header);
  std::memcpy(&output[output.size() - sizeof header], &header, sizeof header);
}

std::uint64_t compute_block_checksum(ByteView block) {
  return compute_checksum(block.subspan(sizeof(BlockHeader::checksum)));
}

}  // namespace

std::filesystem::path get_ledger_file_path(const std::filesystem::path& directory,
                                           std::uint64_t first_index, LedgerFileType type) {
  return directory / fmt::format("{:020}.{}", first_index,
                                 type == LedgerFileType::kSegment ? "segment" : "index");
}

std::filesystem::path get_number_pair_path(const std::filesystem::path& directory,
                                           NumberPair numbers, std::string_view extension) {
  return directory / fmt::format("{:020}-{:020}.{}", numbers.first, numbers.second, extension);
}

std::set<NumberPair> list_number_pairs(const std::filesystem::path& directory,
                                       std::string_view extension) {
  std::set<NumberPair> pairs;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    const std::string name = entry.path().filename();
    const char* const end = name.data() + name.size();
    NumberPair numbers;
    const char* const separator = std::from_chars(name.data(), end, numbers.first).ptr;
    if (separator != end) std::from_chars(separator + 1, end, numbers.second);
    if (entry.path() == get_number_pair_path(directory, numbers, extension)) pairs.insert(numbers);
  }
  return pairs;
}

void append_file_header(LedgerFileType type, Bytes& output) {
  append_header(FileHeader{get_magic(type), kLedgerFormatVersion, ~kLedgerFormatVersion}, output);
}

void append_block(std::uint64_t first_index, std::uint32_t record_count, ByteView payload,
                  Bytes& output) {
  const std::size_t offset = output.size();
  const auto payload_bytes = static_cast<std::uint32_t>(payload.size());
  append_header(BlockHeader{0, first_index, record_count, payload_bytes}, output);
  output.insert(output.end(), payload.begin(), payload.end());
  const std::uint64_t checksum = compute_block_checksum(ByteView(output).subspan(offset));
  std::memcpy(&output[offset], &checksum, sizeof checksum);
}

// After a power loss, a file can end in zeros.
bool is_torn_tail(ByteView tail) {
  BlockHeader header;
  if (tail.size() <= sizeof header) return true;
  std::memcpy(&header, tail.data(), sizeof header);
  return header.payload_bytes > tail.size() - sizeof header ||
         std::ranges::count(tail.last(sizeof header), 0) == sizeof header;
}

void search_blocks(ByteView bytes,
                   const std::function<void(const BlockHeader&, ByteView payload)>& visit) {
  ByteView rest = bytes;
  for (BlockHeader header; rest.size() > sizeof header;) {
    std::memcpy(&header, rest.data(), sizeof header);
    const std::size_t block_bytes = sizeof header + header.payload_bytes;
    const bool is_intact = block_bytes <= rest.size() && header.record_count > 0 &&
                           header.record_count <= header.payload_bytes &&
                           compute_block_checksum(rest.first(block_bytes)) == header.checksum;
    if (is_intact) visit(header, rest.subspan(sizeof header, header.payload_bytes));
    rest = rest.subspan(is_intact ? block_bytes : 1);
  }
}

BlockReader::BlockReader(const std::filesystem::path& path, LedgerFileType type)
    : file_(open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_.is_open() && errno == ENOENT) return;
  check_system_call(file_.get(), "open " + path.string());
  FileHeader header;
  if (!read_bytes(0, &header, sizeof header) || header.magic != get_magic(type) ||
      header.inverted_version != ~header.version) {
    return;
  }
  if (header.version == 0 || header.version > kLedgerFormatVersion) {
    throw std::runtime_error(fmt::format("{} has format version {}: expected 1 to {}",
                                         path.string(), header.version, kLedgerFormatVersion));
  }
  format_version_ = header.version;
  file_bytes_ = static_cast<std::uint64_t>(
      check_system_call(lseek(file_.get(), 0, SEEK_END), "seek in " + path.string()));
}

void BlockReader::evict_cached_pages() const {
  posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
}

std::optional<BlockHeader> BlockReader::read_next_header() {
  const std::uint64_t payload_offset = end_offset_ + sizeof header_;
  if (payload_offset > file_bytes_ || !read_bytes(end_offset_, &header_, sizeof header_) ||
      header_.payload_bytes > file_bytes_ - payload_offset) {
    return std::nullopt;
  }
  end_offset_ = payload_offset + header_.payload_bytes;
  return header_;
}

std::optional<ByteView> BlockReader::read_payload() {
  buffer_.resize(sizeof header_ + header_.payload_bytes);
  if (!read_bytes(end_offset_ - buffer_.size(), buffer_.data(), buffer_.size()) ||
      compute_block_checksum(buffer_) != header_.checksum) {
    return std::nullopt;
  }
  return ByteView(buffer_).subspan(sizeof header_);
}

bool BlockReader::read_bytes(std::uint64_t offset, void* destination, std::size_t size) const {
  return pread(file_.get(), destination, size, static_cast<off_t>(offset)) ==
         static_cast<ssize_t>(size);
}

}  // namespace tfb
