#include "net/identity.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>

#include "base/check.h"
#include "base/mapped_file.h"

namespace tfb {

Key read_key_file(const std::filesystem::path& path) {
  const std::string operation = fmt::format("cannot read key file {}", path.string());
  const FileDescriptor file(check_system_call(open(path.c_str(), O_RDONLY | O_CLOEXEC), operation));
  std::array<char, 256> text{};
  const ssize_t text_bytes =
      check_system_call(read(file.get(), text.data(), text.size()), operation);
  Key key{};
  std::size_t key_bytes = 0;
  // Editors add line endings and a byte order mark.
  if (sodium_hex2bin(key.data(), key.size(), text.data(), text_bytes, " \t\r\n\xEF\xBB\xBF",
                     &key_bytes, nullptr) != 0 ||
      key_bytes != key.size()) {
    throw std::runtime_error(operation +
                             ": expected 64 hexadecimal digits, as `tfb key generate` writes");
  }
  return key;
}

void create_key_file(const std::filesystem::path& path) {
  check_invariant(sodium_init() >= 0, "libsodium is initialized");
  Key key{};
  randombytes_buf(key.data(), key.size());
  const std::string text = fmt::format("{:02x}\n", fmt::join(key, ""));
  const std::string operation = fmt::format("cannot create key file {}", path.string());
  const FileDescriptor file(check_system_call(
      open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600), operation));
  check_system_call(write(file.get(), text.data(), text.size()), operation);
  sync_file_and_directory(file.get(), path);
}

}  // namespace tfb
