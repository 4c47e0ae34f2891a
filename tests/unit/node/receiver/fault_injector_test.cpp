#include "node/receiver/fault_injector.h"

#include <sys/mman.h>

#include "support/temporary_directory.h"
#include "support/test_utilities.h"

namespace tfb {
namespace {

volatile std::sig_atomic_t signal_count = 0;

class FaultInjectorTest : public testing::Test {
 protected:
  FaultInjectorTest() {
    const FileDescriptor file = open_file(path_, O_CREAT | O_RDWR);
    write_at_offset(file.get(), 0, get_object_bytes(FaultFileHeader{.record_count = 1}));
    resize_file(path_, sizeof(FaultFileHeader) + sizeof(FaultRecord));
    signal_count = 0;
    std::signal(SIGUSR1, [](int) { signal_count = signal_count + 1; });
  }

  TemporaryDirectory directory_;
  std::filesystem::path path_ = directory_.get_path() / "faults";
};

TEST_F(FaultInjectorTest, FiresOnceOnTheFirstTargetAtTheArmedPoint) {
  const MappedFile file(path_, O_RDWR, PROT_READ | PROT_WRITE);
  FaultRecord& record = file.get_array<FaultRecord>(sizeof(FaultFileHeader), 1)[0];
  record.point = to_integer(FaultPoint::kBeforeAck);
  record.signal_number = SIGUSR1;
  record.targets[1] = 0b110;  // Receivers 9 and 10.
  FaultInjector target(path_, 10);
  target.reach_point(FaultPoint::kBeforeAck);
  record.state = FaultState::kArmed;
  target.reach_point(FaultPoint::kBuilding);
  FaultInjector(path_, 8).reach_point(FaultPoint::kBeforeAck);
  FaultInjector({}, 9).reach_point(FaultPoint::kBeforeAck);
  EXPECT_EQ(signal_count, 0);

  const auto start_time_ns = std::chrono::steady_clock::now().time_since_epoch() / 1ns;
  target.reach_point(FaultPoint::kBeforeAck);
  FaultInjector(path_, 9).reach_point(FaultPoint::kBeforeAck);
  EXPECT_EQ(signal_count, 1);
  EXPECT_EQ(record.state, FaultState::kFired);
  EXPECT_EQ(record.receiver_index, 10);
  EXPECT_GE(record.monotonic_time_ns, start_time_ns);
}

TEST_F(FaultInjectorTest, RefusesATruncatedFile) {
  for (const std::uintmax_t size : {file_size(path_) - 1, std::uintmax_t{8}}) {
    resize_file(path_, size);
    EXPECT_THAT([&] { FaultInjector(path_, 0); }, throws_message("expected TFBFAULT"));
  }
}

}  // namespace
}  // namespace tfb
