#include "base/codec.h"

#include <algorithm>

namespace tfb {

void codec_detail::write_length(std::size_t offset, Bytes& output) {
  std::size_t length = output.size() - offset - 1;
  if (length >= 0x80) {
    const std::size_t extra_byte_count = (std::bit_width(length) - 1) / 7;
    output.insert(output.begin() + static_cast<std::ptrdiff_t>(offset), extra_byte_count, 0);
  }
  for (; length >= 0x80; length >>= 7) output[offset++] = static_cast<std::uint8_t>(length | 0x80);
  output[offset] = static_cast<std::uint8_t>(length);
}

Decoder Decoder::create_for_record(ByteView record, std::uint32_t positional_version) {
  const ByteView prefix = record.first(std::min(record.size(), kLengthMarker.size()));
  if (std::ranges::equal(prefix, kLengthMarker)) return Decoder(record.subspan(prefix.size()));
  return Decoder(record, positional_version);
}

std::optional<ByteView> Decoder::enter_aggregate() {
  std::size_t length = 0;
  if (!read_integer(length) || length > input_.size()) return std::nullopt;
  const ByteView following_bytes = input_.subspan(length);
  input_ = input_.first(length);
  return following_bytes;
}

}  // namespace tfb
