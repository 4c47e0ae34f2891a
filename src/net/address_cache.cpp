#include "net/address_cache.h"

#include <fstream>
#include <functional>
#include <thread>
#include <utility>

#include "base/log.h"
#include "net/counters.h"

namespace tfb {
namespace {

constexpr std::string_view kHeader = "tfb-hosts 1";
constexpr Duration kMinDnsTimeout = 1s;  // The least that resolv.conf can set.

void record_failure(const std::string& host, std::string_view cause) {
  ++get_network_counters().failed_lookup_count;
  log_warning("lookup_failed", {{"host", host}, {"cause", cause}});
}

// The thread of std::async would stay unjoined if its result comes after every caller's timeout.
std::future<void> run_detached(const std::function<void()>& function) {
  std::packaged_task<void()> task(function);
  std::future<void> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

}  // namespace

void AddressCache::open_file(const std::filesystem::path& path) {
  const std::lock_guard lock(mutex_);
  path_ = path;
  std::ifstream file(path);
  std::string header;
  if (!std::getline(file, header) || header != kHeader) return;
  for (std::string host, address; file >> host >> address;) {
    if (parse_numeric_address({address})) entries_.try_emplace(host, Entry{address});
  }
}

SocketAddress AddressCache::find_address(const Endpoint& endpoint) {
  if (const auto address = parse_numeric_address(endpoint)) return *address;
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[endpoint.host];
  const bool is_known = !entry.address.empty();
  if (!entry.lookup.valid() || entry.lookup.wait_for(0s) == std::future_status::ready) {
    entry.lookup_time = std::chrono::steady_clock::now();
    const auto look_up = [this, host = endpoint.host] { look_up_host(host); };
    entry.lookup = is_known ? run_detached(look_up) : std::async(std::launch::deferred, look_up);
  }
  const std::shared_future<void> lookup = entry.lookup;
  const TimePoint deadline = entry.lookup_time + kLookupTimeout;
  lock.unlock();
  if (is_known) {
    lookup.wait_until(deadline);
  } else {
    lookup.get();
  }
  lock.lock();
  return parse_numeric_address({entry.address, endpoint.port}).value();
}

AddressCache::LookupState AddressCache::get_lookup_state(const Endpoint& endpoint) {
  const std::lock_guard lock(mutex_);
  const Entry& entry = entries_.at(endpoint.host);
  return {parse_numeric_address({entry.address, endpoint.port}).value(),
          entry.lookup.wait_for(0s) != std::future_status::ready};
}

void AddressCache::look_up_host(const std::string& host) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::string address;
  try {
    address = resolve_address({host}).get_endpoint().host;
  } catch (const std::runtime_error& error) {
    record_failure(host, error.what());
    throw;
  }
  if (std::chrono::steady_clock::now() - start_time >= kMinDnsTimeout) {
    record_failure(host, "the answer came only after a DNS server had timed out");
  }
  const std::lock_guard lock(mutex_);
  if (std::exchange(entries_.at(host).address, address) != address) store_addresses();
}

// The file is not synced, and errors are ignored: the handshake refuses a wrong address.
void AddressCache::store_addresses() const {
  if (path_.empty()) return;
  std::ofstream file(path_);
  file << kHeader << '\n';
  for (const auto& [host, entry] : entries_) {
    if (!entry.address.empty()) file << host << ' ' << entry.address << '\n';
  }
}

AddressCache& get_address_cache() {
  // Never destroyed: a lookup may still block when the process exits.
  static auto* const cache = new AddressCache;
  return *cache;
}

}  // namespace tfb
