#include "consensus/log_format.h"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "base/checksum.h"
#include "base/codec.h"

namespace tfb {
namespace {

static_assert(std::endian::native == std::endian::little);

struct FileHeader {
  std::array<char, 8> magic = {'T', 'F', 'B', 'R', 'A', 'F', 'T', '\n'};
  std::uint64_t version = 2;
};

struct RecordHeader {
  std::uint64_t payload_bytes = 0;
  std::uint64_t checksum = 0;
};

template <typename T>
void append_record(const T& value, Bytes& output) {
  const std::size_t header_offset = output.size();
  const std::size_t payload_offset = header_offset + sizeof(RecordHeader);
  output.resize(payload_offset);
  append_encoded<Encoding::kPositional>(value, output);
  const ByteView payload = ByteView(output).subspan(payload_offset);
  const RecordHeader header{payload.size(), compute_checksum(payload)};
  std::memcpy(&output[header_offset], &header, sizeof header);
}

// Consumes a header from `input`, unless it is too short.
template <typename Header>
std::optional<Header> read_header(ByteView& input) {
  Header header;
  if (input.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, input.data(), sizeof header);
  input = input.subspan(sizeof header);
  return header;
}

template <typename T>
std::optional<T> read_record(ByteView& input, std::uint64_t version) {
  const auto header = read_header<RecordHeader>(input);
  if (!header || header->payload_bytes > input.size()) return std::nullopt;
  const ByteView payload = input.first(header->payload_bytes);
  if (compute_checksum(payload) != header->checksum) return std::nullopt;
  input = input.subspan(payload.size());
  return decode<T>(payload, static_cast<std::uint32_t>(version));
}

}  // namespace

Bytes encode_log_checkpoint(const StoredConsensusState& state) {
  const auto header = std::bit_cast<std::array<std::uint8_t, sizeof(FileHeader)>>(FileHeader{});
  Bytes output(header.begin(), header.end());
  append_record(state, output);
  return output;
}

void append_log_record(const StorageWrite& write, Bytes& output) { append_record(write, output); }

DecodedLog decode_log(ByteView file) {
  const FileHeader expected;
  ByteView input = file;
  const auto header = read_header<FileHeader>(input);
  if (!header || header->magic != expected.magic) return {.damage_offset = 0};
  if (header->version == 0 || header->version > expected.version) {
    throw std::runtime_error(fmt::format("format version={} is not supported: expected 1 to {}",
                                         header->version, expected.version));
  }
  auto state = read_record<StoredConsensusState>(input, header->version);
  if (!state) return {.damage_offset = sizeof(FileHeader)};
  while (std::ranges::any_of(input, [](std::uint8_t byte) { return byte != 0; })) {
    const std::size_t offset = file.size() - input.size();
    auto write = read_record<StorageWrite>(input, header->version);
    if (!write || !can_apply_storage_write(*state, *write)) return {std::move(*state), offset};
    apply_storage_write(*state, std::move(*write));
  }
  return {std::move(*state)};
}

}  // namespace tfb
