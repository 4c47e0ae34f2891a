#include "recording/replay/payload_copy.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

#include "base/copy_bytes.h"

namespace tfb {

void copy_payloads(std::span<const PayloadCopy> copies) {
  constexpr std::uint64_t kMaxThreadCount = 8;
  constexpr std::uint64_t kMinThreadBytes = 8 << 20;  // It takes ten times a thread's start.
  std::uint64_t total_bytes = 0;
  for (const PayloadCopy& copy : copies) total_bytes += copy.source.size();
  const auto thread_count =
      std::min<std::uint64_t>({kMaxThreadCount, total_bytes / kMinThreadBytes, copies.size()});
  std::atomic<std::size_t> next_index = 0;
  const auto copy_next_payloads = [&] {
    for (std::size_t index = next_index++; index < copies.size(); index = next_index++) {
      copy_bytes(copies[index].source, copies[index].destination);
    }
  };
  // The default policy defers a task whose thread cannot start.
  std::vector<std::future<void>> tasks;
  while (tasks.size() + 1 < thread_count) tasks.push_back(std::async(copy_next_payloads));
  copy_next_payloads();
  for (std::future<void>& task : tasks) task.get();
}

}  // namespace tfb
