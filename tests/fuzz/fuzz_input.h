// Turns a fuzzer's bytes into values of any type that base/codec.h encodes.
#pragma once

#include "base/codec.h"

namespace tfb::fuzz {

// Most integers are small, or close to a limit or to `integer_base`, so that the ids in unrelated
// messages often match. An exhausted input yields zeros.
class FuzzInput {
 public:
  explicit FuzzInput(ByteView bytes) : bytes_(bytes) {}

  bool is_empty() const { return bytes_.empty(); }

  std::uint8_t take_byte() {
    if (bytes_.empty()) return 0;
    const std::uint8_t byte = bytes_.front();
    bytes_ = bytes_.subspan(1);
    return byte;
  }

  Bytes take_bytes(std::size_t max_size) {
    const ByteView taken = bytes_.first(std::min(max_size, bytes_.size()));
    bytes_ = bytes_.subspan(taken.size());
    return {taken.begin(), taken.end()};
  }

  std::uint64_t take_integer() {
    const std::uint8_t selector = take_byte();
    if (selector < 160) return selector % 4;
    if (selector < 224) return integer_base + selector % 32;
    if (selector < 232) return UINT64_MAX - selector % 8;
    if (selector < 240) return (std::uint64_t{1} << take_byte() % 64) - selector % 2;
    std::uint64_t value = 0;
    for (int index = 0; index <= selector % 8; ++index) value = value << 8 | take_byte();
    return value;
  }

  template <typename T>
  T take_value() {
    T value{};
    fill_value(value);
    return value;
  }

  // Returns the encoding of `value`, now and then with a wrong byte or cut short.
  template <typename T>
  Bytes encode_with_damage(const T& value) {
    Bytes bytes = encode(value);
    const std::uint8_t selector = take_byte();
    if (selector >= 240) bytes[take_byte() % bytes.size()] = take_byte();
    if (selector >= 252) bytes.resize(take_byte() % bytes.size());
    return bytes;
  }

  std::uint64_t integer_base = 0;

 private:
  template <typename T>
  void fill_value(T& value) {
    using codec_detail::kIsInstance;
    const auto fill_part = [this](auto& part) { this->fill_value(part); };
    if constexpr (requires { T::kCount; }) {
      value = static_cast<T>(take_byte() % static_cast<unsigned>(T::kCount));
    } else if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      value = static_cast<T>(take_integer());
    } else if constexpr (std::is_same_v<T, double>) {
      const std::uint64_t integer = take_integer();
      value = integer < 65536 ? static_cast<double>(integer) : std::bit_cast<double>(integer);
    } else if constexpr (kIsInstance<T, std::chrono::duration>) {
      value = T(static_cast<typename T::rep>(take_integer()));
    } else if constexpr (kIsInstance<T, std::optional>) {
      if (take_byte() % 2 == 1) fill_value(value.emplace());
    } else if constexpr (kIsInstance<T, std::variant>) {
      fill_variant(value, std::make_index_sequence<std::variant_size_v<T>>());
    } else if constexpr (kIsInstance<T, std::pair>) {
      fill_value(value.first);
      fill_value(value.second);
    } else if constexpr (requires { T::kIsByteString; }) {
      value = take_value<Bytes>();
    } else if constexpr (codec_detail::Map<T>) {
      using Entry = std::pair<typename T::key_type, typename T::mapped_type>;
      for (int count = take_byte() % 4; count > 0; --count)
        value.insert(value.end(), take_value<Entry>());
    } else if constexpr (codec_detail::Container<T> || codec_detail::FixedArray<T>) {
      if constexpr (codec_detail::Container<T>) value.resize(take_byte() % 4);
      for (auto& element : value) fill_value(element);
    } else {
      boost::pfr::for_each_field(value, fill_part);
      if constexpr (requires { value.is_well_formed(); }) {
        if (!value.is_well_formed()) value = {};
      }
    }
  }

  template <typename Variant, std::size_t... kIndexes>
  void fill_variant(Variant& value, std::index_sequence<kIndexes...> /*indexes*/) {
    const std::size_t index = take_byte() % sizeof...(kIndexes);
    ((index == kIndexes ? fill_value(value.template emplace<kIndexes>()) : void()), ...);
  }

  ByteView bytes_;
};

}  // namespace tfb::fuzz
