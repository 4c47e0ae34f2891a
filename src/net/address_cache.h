// The last address of each host name, which stands in for a DNS server that fails or is slow, as in
// RFC 8767. See journal/name-resolution.md.
#pragma once

#include <filesystem>
#include <future>
#include <map>
#include <mutex>

#include "base/time.h"
#include "net/address.h"

namespace tfb {

// Thread-safe. Each call looks the name up again; concurrent calls share one lookup.
class AddressCache {
 public:
  // Reads the addresses of an earlier process, and stores each change there.
  void open_file(const std::filesystem::path& path);
  // Like resolve_address, but returns the name's last address, if there is one, when the lookup
  // fails or has taken kLookupTimeout.
  SocketAddress find_address(const Endpoint& endpoint);

  struct LookupState {
    SocketAddress last_address;
    bool is_in_progress = false;
  };
  // For a host name for which find_address has returned an address. It does not block.
  LookupState get_lookup_state(const Endpoint& endpoint);

 private:
  struct Entry {
    std::string address;  // Numeric. Empty: none is known.
    std::shared_future<void> lookup;
    TimePoint lookup_time;
  };

  void look_up_host(const std::string& host);
  void store_addresses() const;

  std::mutex mutex_;
  std::filesystem::path path_;
  std::map<std::string, Entry> entries_;
};

AddressCache& get_address_cache();

}  // namespace tfb
