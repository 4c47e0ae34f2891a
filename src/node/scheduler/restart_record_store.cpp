#include "node/scheduler/restart_record_store.h"

#include <fmt/core.h>
#include <sys/shm.h>

#include <array>
#include <atomic>
#include <chrono>
#include <thread>

#include "base/checksum.h"
#include "base/log.h"
#include "base/mapped_file.h"

namespace tfb {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// The memory of a predecessor that has exited stays attached while a process reads it in /proc.
constexpr int kMaxDetachCheckCount = 200;
constexpr std::chrono::milliseconds kDetachCheckPeriod{10};

}  // namespace

// A new segment is zero.
struct RestartRecordStore::Segment {
  std::atomic<std::uint32_t> format_version;
  std::atomic<std::uint32_t> store_count;
  std::array<RestartRecord, 2> records;  // The latest has the index store_count % 2.
};

void RestartRecordStore::Detacher::operator()(Segment* segment) const { shmdt(segment); }

RestartRecordStore::RestartRecordStore(const std::string& replica_identity) {
  try {
    attach_segment(replica_identity);
  } catch (const std::runtime_error& error) {
    segment_.reset();
    log_warning("restart_record_unavailable", {{"cause", error.what()}});
  }
}

void RestartRecordStore::attach_segment(const std::string& replica_identity) {
  // The key 0 is IPC_PRIVATE.
  const auto key =
      static_cast<key_t>(compute_checksum(get_array_bytes<char>(replica_identity)) | 1U);
  const int id = check_system_call(shmget(key, sizeof(Segment), IPC_CREAT | 0600), "shmget");
  void* address = shmat(id, nullptr, 0);
  check_system_call(reinterpret_cast<std::intptr_t>(address), "shmat");
  segment_.reset(static_cast<Segment*>(address));
  shmid_ds status{};
  for (int count = 0; count < kMaxDetachCheckCount; ++count) {
    check_system_call(shmctl(id, IPC_STAT, &status), "shmctl");
    if (status.shm_nattch == 1) break;
    std::this_thread::sleep_for(kDetachCheckPeriod);
  }
  if (status.shm_perm.cuid != geteuid() || status.shm_nattch != 1) {
    throw std::runtime_error(fmt::format("shmid={} has cuid={} and nattch={}: expected {} and 1",
                                         id, status.shm_perm.cuid, status.shm_nattch, geteuid()));
  }
}

RestartRecord RestartRecordStore::load_record() const {
  if (!segment_ || segment_->format_version != kFormatVersion) return {};
  return segment_->records[segment_->store_count % 2];
}

void RestartRecordStore::store_record(const RestartRecord& record) {
  if (!segment_) return;
  segment_->records[(segment_->store_count + 1) % 2] = record;
  ++segment_->store_count;
  segment_->format_version = kFormatVersion;
}

}  // namespace tfb
