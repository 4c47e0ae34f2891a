#include "shm/mapping_limiter.h"

#include <sys/mman.h>

#include <fstream>

#include "shm/buffer_file.h"
#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

std::uint64_t read_mapped_bytes(const MappedFile& file) {
  std::ifstream mappings("/proc/self/smaps");
  std::string word;
  while (mappings >> word && word != file.get_path()) {
  }
  while (mappings >> word && word != "Rss:") {
  }
  std::uint64_t size_kib = 0;
  mappings >> size_kib;
  return size_kib << 10;
}

TEST(MappingLimiterTest, UnmapsWhatWasReadOnceTheLimitIsReached) {
  constexpr std::uint64_t kLimitBytes = 4 * kHugePageBytes;
  const TemporaryDirectory directory("/dev/shm");
  create_buffer(directory.get_path() / "buffer", {.file_bytes = 3 * kLimitBytes});
  const MappedFile file(directory.get_path() / "buffer", O_RDWR, PROT_READ | PROT_WRITE);
  std::ranges::fill(file.get_bytes(), 7);
  const auto read_repeatedly = [&](std::uint64_t size_bytes) {
    MappingLimiter limiter(file.get_bytes(), kLimitBytes);
    const ByteView segment = file.get_bytes().first(size_bytes);
    for (int count = 0; count < 10; ++count) limiter.record_read({&segment, 1});
  };

  read_repeatedly(kLimitBytes / 2);
  EXPECT_EQ(read_mapped_bytes(file), 3 * kLimitBytes);
  read_repeatedly(kLimitBytes);
  EXPECT_EQ(read_mapped_bytes(file), 2 * kLimitBytes);
  EXPECT_EQ(std::ranges::count(file.get_bytes(), 7), 3 * kLimitBytes);
}

}  // namespace
}  // namespace tfb
