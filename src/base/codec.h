// Binary encoding of aggregates, for messages and stored records. Fields follow in declaration
// order: integers, enums and durations as LEB128, containers with a length prefix, a variant with
// its index. Reordering or adding a field or an alternative changes the format.
//
// An enum with a member `kCount` is range-checked on decoding.
//
// A stored aggregate grows only at its end. It then declares `static constexpr std::size_t
// kVersion1FieldCount` or `kVersion2FieldCount`, and data of that format version, or an earlier
// one, leaves the later fields at their defaults.
#pragma once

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

namespace codec_detail {

template <typename T, template <typename...> typename Template>
inline constexpr bool kIsInstance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool kIsInstance<Template<Arguments...>, Template> = true;

template <typename T>
concept ByteString = std::is_same_v<T, Bytes> || std::is_same_v<T, std::string>;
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

}  // namespace codec_detail

// Appends the encoding of `value` to `output`.
template <typename T>
void append_encoded(const T& value, Bytes& output) {
  if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
    auto bits = static_cast<std::uint64_t>(value);
    for (; bits >= 0x80; bits >>= 7) output.push_back(static_cast<std::uint8_t>(bits | 0x80));
    output.push_back(static_cast<std::uint8_t>(bits));
  } else if constexpr (std::is_same_v<T, double>) {
    append_encoded(std::bit_cast<std::uint64_t>(value), output);
  } else if constexpr (codec_detail::kIsInstance<T, std::chrono::duration>) {
    append_encoded(value.count(), output);
  } else if constexpr (codec_detail::kIsInstance<T, std::optional>) {
    append_encoded(value.has_value(), output);
    if (value) append_encoded(*value, output);
  } else if constexpr (codec_detail::kIsInstance<T, std::variant>) {
    append_encoded(value.index(), output);
    std::visit([&](const auto& alternative) { append_encoded(alternative, output); }, value);
  } else if constexpr (codec_detail::kIsInstance<T, std::pair>) {
    append_encoded(value.first, output);
    append_encoded(value.second, output);
  } else if constexpr (codec_detail::ByteString<T>) {
    append_encoded(value.size(), output);
    output.insert(output.end(), value.begin(), value.end());
  } else if constexpr (codec_detail::Container<T> || codec_detail::FixedArray<T>) {
    if constexpr (codec_detail::Container<T>) append_encoded(value.size(), output);
    for (const auto& element : value) append_encoded(element, output);
  } else {
    boost::pfr::for_each_field(value, [&](const auto& field) { append_encoded(field, output); });
  }
}

template <typename T>
Bytes encode(const T& value) {
  Bytes output;
  output.reserve(128);
  append_encoded(value, output);
  return output;
}

// Reads consecutive values from untrusted bytes. It allocates only for elements that are present,
// so its memory use is proportional to the input size.
class Decoder {
 public:
  static constexpr std::uint32_t kLatestVersion = UINT32_MAX;

  explicit Decoder(ByteView input, std::uint32_t format_version = kLatestVersion)
      : input_(input), format_version_(format_version) {}

  ByteView get_remaining_bytes() const { return input_; }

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
      bool is_valid = true;
      std::size_t part_index = 0;
      const auto read_part = [&](auto& part) {
        if (has_stored_field<T>(part_index++)) is_valid = is_valid && read_value(part);
      };
      if constexpr (codec_detail::FixedArray<T>) {
        for (auto& element : value) read_part(element);
      } else {
        boost::pfr::for_each_field(value, read_part);
      }
      return is_valid;
    }
  }

 private:
  template <typename T>
  bool has_stored_field(std::size_t index) const {
    if constexpr (requires { T::kVersion1FieldCount; }) {
      if (format_version_ <= 1) return index < T::kVersion1FieldCount;
    }
    if constexpr (requires { T::kVersion2FieldCount; }) {
      if (format_version_ <= 2) return index < T::kVersion2FieldCount;
    }
    return true;
  }

  template <typename Integer>
  bool read_integer(Integer& value) {
    std::uint64_t bits = 0;
    for (unsigned shift = 0; shift < 64 && !input_.empty(); shift += 7) {
      const std::uint8_t byte = input_.front();
      input_ = input_.subspan(1);
      bits |= std::uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) {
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
  Decoder decoder(input, format_version);
  T value{};
  if (!decoder.read_value(value) || !decoder.get_remaining_bytes().empty()) return std::nullopt;
  return value;
}

}  // namespace tfb
