#include "node/receiver/fault_injector.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <csignal>

namespace tfb {

FaultInjector::FaultInjector(const std::filesystem::path& path, std::uint32_t receiver_index)
    : receiver_index_(receiver_index) {
  if (path.empty()) return;
  const MappedFile& file = file_.emplace(path, O_RDWR, PROT_READ | PROT_WRITE);
  const FaultFileHeader expected;
  const std::size_t size = file.get_bytes().size();
  const auto* header =
      size < sizeof expected ? nullptr : file.get_array<FaultFileHeader>(0, 1).data();
  if (header == nullptr || header->magic != expected.magic || header->version != expected.version ||
      size < sizeof expected + header->record_count * sizeof(FaultRecord)) {
    throw std::runtime_error("fault file " + path.string() +
                             " is invalid: expected TFBFAULT, version 1 and complete records");
  }
  records_ = file.get_array<FaultRecord>(sizeof expected, header->record_count);
}

void FaultInjector::reach_point(FaultPoint point) {
  for (FaultRecord& record : records_) {
    FaultState state = record.state;
    if (state != FaultState::kArmed || record.point != to_integer(point) ||
        (record.targets[receiver_index_ / 8] >> (receiver_index_ % 8) & 1) == 0 ||
        !record.state.compare_exchange_strong(state, FaultState::kClaimed)) {
      continue;
    }
    record.receiver_index = receiver_index_;
    record.monotonic_time_ns = std::chrono::steady_clock::now().time_since_epoch() / 1ns;
    record.state = FaultState::kFired;
    std::raise(static_cast<int>(record.signal_number));
    return;
  }
}

}  // namespace tfb
