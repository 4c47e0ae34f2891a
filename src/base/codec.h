// Binary encoding of aggregates, for messages and stored records. Fields follow in declaration
// order: integers, enums and durations as LEB128, containers with their element count, a variant
// with its index. An enum with a member `kCount` is range-checked on decoding.
//
// An aggregate or a std::array starts with its length in bytes. It may grow at its end: a reader
// skips unknown fields, and leaves missing ones at their defaults. An aggregate that declares
// `static constexpr bool kIsPositional = true` has no length. Its fields are then fixed for a
// format version.
//
// Decoding fails for an aggregate whose method `bool is_well_formed() const` returns false.
//
// In the format versions up to kPositionalVersion, no aggregate has a length. One that was stored
// in such a version N and has grown since declares `static constexpr std::size_t
// kVersionNFieldCount`, which also applies to the versions below N that have no count of their own.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <boost/pfr/core.hpp>
#include <chrono>
#include <limits>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include "base/bytes.h"

namespace tfb {

inline constexpr std::uint32_t kPositionalVersion = 3;

// Starts a stored record whose aggregates have lengths, where a positional one is also possible.
// It is an overlong LEB128 integer, so no positional record starts with it.
inline constexpr std::array<std::uint8_t, 2> kLengthMarker = {0x80, 0x00};

enum class Encoding : std::uint8_t { kWithLengths, kPositional };

namespace codec_detail {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept ByteString = std::is_same_v<T, Bytes> || std::is_same_v<T, std::string> || T::kIsByteString;
template <typename T>
concept Map = requires {
  typename T::mapped_type;
};
template <typename T>
concept Container = requires(T container) {
  container.clear();
};
template <typename T>
concept FixedArray = !Container<T> && requires(T array) {
  array.fill({});
};
template <typename T>
concept Positional = T::kIsPositional;

template <typename Aggregate, typename Visitor>
void visit_fields(Aggregate& value, const Visitor& visit) {
  if constexpr (FixedArray<std::remove_const_t<Aggregate>>) {
    for (auto& element : value) visit(element);
  } else {
    boost::pfr::for_each_field(value, visit);
  }
}

inline void append_integer(std::uint64_t bits, Bytes& output) {
  for (; bits >= 0x80; bits >>= 7) output.push_back(static_cast<std::uint8_t>(bits | 0x80));
  output.push_back(static_cast<std::uint8_t>(bits));
}

// Replaces the byte at `offset` by the count of the bytes that follow it.
void write_length(std::size_t offset, Bytes& output);

}  // namespace codec_detail

// Appends the encoding of `value` to `output`.
template <Encoding kEncoding = Encoding::kWithLengths, typename T>
void append_encoded(const T& value, Bytes& output) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    codec_detail::append_integer(static_cast<std::uint64_t>(value), output);
  } else if constexpr (std::is_same_v<T, double>) {
    append_encoded<kEncoding>(std::bit_cast<std::uint64_t>(value), output);
  } else if constexpr (codec_detail::kIsInstance<T, std::chrono::duration>) {
    append_encoded<kEncoding>(value.count(), output);
  } else if constexpr (codec_detail::kIsInstance<T, std::optional>) {
    append_encoded<kEncoding>(value.has_value(), output);
    if (value) append_encoded<kEncoding>(*value, output);
  } else if constexpr (codec_detail::kIsInstance<T, std::variant>) {
    append_encoded<kEncoding>(value.index(), output);
    std::visit([&](const auto& alternative) { append_encoded<kEncoding>(alternative, output); },
               value);
  } else if constexpr (codec_detail::kIsInstance<T, std::pair>) {
    append_encoded<kEncoding>(value.first, output);
    append_encoded<kEncoding>(value.second, output);
  } else if constexpr (codec_detail::ByteString<T>) {
    append_encoded<kEncoding>(value.size(), output);
    output.insert(output.end(), value.begin(), value.end());
  } else if constexpr (codec_detail::Container<T>) {
    append_encoded(value.size(), output);
    for (const auto& element : value) append_encoded<kEncoding>(element, output);
  } else {
    constexpr bool kHasLength = kEncoding == Encoding::kWithLengths && !codec_detail::Positional<T>;
    const std::size_t offset = output.size();
    if (kHasLength) output.push_back(0);
    codec_detail::visit_fields(
        value, [&](const auto& field) { append_encoded<kEncoding>(field, output); });
    if (kHasLength) codec_detail::write_length(offset, output);
  }
}

template <Encoding kEncoding = Encoding::kWithLengths, typename T>
Bytes encode(const T& value) {
  Bytes output;
  output.reserve(128);
  append_encoded<kEncoding>(value, output);
  return output;
}

// Starts an empty `output` with kLengthMarker. Decoder::create_for_record reads the result.
template <typename T>
void append_to_record(const T& value, Bytes& output) {
  if (output.empty()) output.assign(kLengthMarker.begin(), kLengthMarker.end());
  append_encoded(value, output);
}

template <typename T>
Bytes encode_record(const T& value) {
  Bytes output;
  append_to_record(value, output);
  return output;
}

// Reads consecutive values from untrusted bytes. It reserves little for elements that may be
// absent, so its memory use is proportional to the input size.
class Decoder {
 public:
  static constexpr std::uint32_t kLatestVersion = UINT32_MAX;

  explicit Decoder(ByteView input, std::uint32_t format_version = kLatestVersion)
      : input_(input), format_version_(format_version) {}

  // Reads what follows kLengthMarker, or a record without it in `positional_version`.
  static Decoder create_for_record(ByteView record,
                                   std::uint32_t positional_version = kPositionalVersion);

  ByteView get_remaining_bytes() const { return input_; }

  // Returns nullopt unless the remaining input is exactly one well-formed T.
  template <typename T>
  std::optional<T> read_last_value() {
    T value{};
    if (!read_value(value) || !input_.empty()) return std::nullopt;
    return value;
  }

  // Returns false if the input is truncated or malformed; `value` is then unspecified.
  template <typename T>
  [[nodiscard]] bool read_value(T& value) {
    if constexpr (std::is_integral_v<T>) {
      return read_integer(value);
    } else if constexpr (std::is_enum_v<T>) {
      std::underlying_type_t<T> integer{};
      if (!read_integer(integer)) return false;
      value = static_cast<T>(integer);
      if constexpr (requires { T::kCount; }) return value < T::kCount;
      return true;
    } else if constexpr (std::is_same_v<T, double>) {
      std::uint64_t bits = 0;
      const bool is_valid = read_integer(bits);
      value = std::bit_cast<double>(bits);
      return is_valid;
    } else if constexpr (codec_detail::kIsInstance<T, std::chrono::duration>) {
      typename T::rep count{};
      const bool is_valid = read_integer(count);
      value = T(count);
      return is_valid;
    } else if constexpr (codec_detail::kIsInstance<T, std::optional>) {
      bool has_value = false;
      value.reset();
      return read_integer(has_value) && (!has_value || read_value(value.emplace()));
    } else if constexpr (codec_detail::kIsInstance<T, std::variant>) {
      std::size_t index = 0;
      return read_integer(index) &&
             read_alternative(value, index, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (codec_detail::kIsInstance<T, std::pair>) {
      return read_value(value.first) && read_value(value.second);
    } else if constexpr (codec_detail::Container<T>) {
      return read_container(value);
    } else {
      return read_aggregate(value);
    }
  }

 private:
  static constexpr std::size_t kMaxReservedBytes = 1000;  // Before a container's elements are read.

  template <typename T>
  bool read_aggregate(T& value) {
    const bool has_lengths = format_version_ > kPositionalVersion;
    std::optional<ByteView> following_bytes;
    if (has_lengths && !codec_detail::Positional<T>) {
      following_bytes = enter_aggregate();
      if (!following_bytes) return false;
    }
    bool is_valid = true;
    std::size_t field_index = 0;
    codec_detail::visit_fields(value, [&](auto& field) {
      const bool is_stored = following_bytes ? !input_.empty() : has_stored_field<T>(field_index++);
      if (is_stored) is_valid = is_valid && read_value(field);
    });
    if (following_bytes) input_ = *following_bytes;
    if constexpr (requires { value.is_well_formed(); }) return is_valid && value.is_well_formed();
    return is_valid;
  }

  // Reads a length, and limits the input to it. Returns the bytes after that limit.
  std::optional<ByteView> enter_aggregate();

  template <typename T>
  bool has_stored_field(std::size_t index) const {
    if constexpr (requires { T::kVersion1FieldCount; }) {
      if (format_version_ <= 1) return index < T::kVersion1FieldCount;
    }
    if constexpr (requires { T::kVersion2FieldCount; }) {
      if (format_version_ <= 2) return index < T::kVersion2FieldCount;
    }
    if constexpr (requires { T::kVersion3FieldCount; }) {
      if (format_version_ <= 3) return index < T::kVersion3FieldCount;
    }
    return true;
  }

  template <typename Integer>
  bool read_integer(Integer& value) {
    constexpr std::size_t kMaxIntegerBytes = 10;
    const ByteView bytes = input_.first(std::min(input_.size(), kMaxIntegerBytes));
    std::uint64_t bits = 0;
    for (std::size_t index = 0; index < bytes.size(); ++index) {
      bits |= std::uint64_t{bytes[index] & 0x7FU} << 7 * index;
      if (bytes[index] < 0x80) {
        input_ = input_.subspan(index + 1);
        value = static_cast<Integer>(bits);
        return static_cast<std::uint64_t>(value) == bits;
      }
    }
    return false;
  }

  template <typename Variant, std::size_t... kIndexes>
  bool read_alternative(Variant& value, std::size_t index, std::index_sequence<kIndexes...>) {
    return ((index == kIndexes && read_value(value.template emplace<kIndexes>())) || ...);
  }

  template <typename T>
  bool read_container(T& container) {
    std::size_t size = 0;
    if (!read_integer(size) || size > input_.size()) return false;
    container.clear();
    if constexpr (codec_detail::ByteString<T>) {
      container.assign(input_.data(), input_.data() + size);
      input_ = input_.subspan(size);
    } else if constexpr (codec_detail::Map<T>) {
      for (; size > 0; --size) {
        std::pair<typename T::key_type, typename T::mapped_type> element{};
        if (!read_value(element)) return false;
        container.insert(container.end(), std::move(element));
      }
    } else {
      if constexpr (requires { container.reserve(size); })
        container.reserve(std::min(size, kMaxReservedBytes / sizeof(typename T::value_type)));
      for (; size > 0; --size) {
        if (!read_value(container.emplace_back())) return false;
      }
    }
    return true;
  }

  ByteView input_;
  std::uint32_t format_version_;
};

// Returns nullopt unless `input` is exactly one well-formed T.
template <typename T>
std::optional<T> decode(ByteView input, std::uint32_t format_version = Decoder::kLatestVersion) {
  return Decoder(input, format_version).read_last_value<T>();
}

// The same for the result of encode_record, or for a record in `positional_version`.
template <typename T>
std::optional<T> decode_record(ByteView record,
                               std::uint32_t positional_version = kPositionalVersion) {
  return Decoder::create_for_record(record, positional_version).read_last_value<T>();
}

}  // namespace tfb
