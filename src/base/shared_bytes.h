#pragma once

#include <algorithm>
#include <memory>

#include "base/bytes.h"

namespace tfb {

// Bytes whose copies share one immutable buffer, also between threads. It is encoded like Bytes.
class SharedBytes {
 public:
  static constexpr bool kIsByteString = true;

  SharedBytes() = default;
  // NOLINTNEXTLINE(*-explicit-*): it stands for Bytes.
  SharedBytes(Bytes bytes) : bytes_(std::make_shared<const Bytes>(std::move(bytes))) {}

  bool operator==(const SharedBytes& other) const { return std::ranges::equal(*this, other); }

  const std::uint8_t* begin() const { return bytes_ ? bytes_->data() : nullptr; }
  const std::uint8_t* end() const { return begin() + size(); }
  std::size_t size() const { return bytes_ ? bytes_->size() : 0; }

  void clear() { bytes_.reset(); }
  void assign(const std::uint8_t* first, const std::uint8_t* last) { *this = Bytes(first, last); }

 private:
  std::shared_ptr<const Bytes> bytes_;
};

}  // namespace tfb
