#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <string_view>
#include <system_error>
#include <utility>

#include "base/cancellation_guard.h"

namespace tfb {

// Returns `result`, or throws std::system_error with errno and `operation` if it is negative.
template <typename Integer>
Integer check_system_call(Integer result, std::string_view operation) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), std::string(operation));
  return result;
}

// Owns one file descriptor.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (!is_open()) return;
    const CancellationGuard guard;
    close(value_);
  }

  int get() const { return value_; }
  bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

}  // namespace tfb
