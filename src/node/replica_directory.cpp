#include "node/replica_directory.h"

#include <algorithm>

#include "base/codec.h"
#include "base/log.h"
#include "node/data_directory.h"

namespace tfb {
namespace {

constexpr std::string_view kVersion1Magic = "tfb-replicas 1\n";
constexpr std::string_view kMagic = "tfb-replicas 2\n";
constexpr std::size_t kMaxFormerAddressCount = 64;  // For each replica.

struct StoredAddresses {
  static constexpr std::size_t kVersion1FieldCount = 3;

  std::string magic;
  std::vector<std::string> configured_addresses;  // The cluster file's, when this was stored.
  ReplicaAddresses addresses;
  ReplicaDirectory::FormerAddresses former_addresses;
};

struct AddressMessage {
  ReplicaAddresses addresses;
  ReplicaDirectory::FormerAddresses former_addresses;
};

std::optional<StoredAddresses> load_addresses(const std::filesystem::path& path) {
  const std::string content = read_small_file(path);
  const Bytes bytes(content.begin(), content.end());
  if (auto stored = decode<StoredAddresses>(bytes, 2); stored && stored->magic == kMagic)
    return stored;
  auto stored = decode<StoredAddresses>(bytes, 1);
  return stored && stored->magic == kVersion1Magic ? stored : std::nullopt;
}

}  // namespace

ReplicaDirectory::ReplicaDirectory(const ClusterConfig& config,
                                   const std::filesystem::path& data_directory)
    : path_(data_directory / "replica_addresses") {
  for (const NodeConfig& replica : list_nodes(config, NodeRole::kScheduler)) {
    configured_addresses_.push_back(format_endpoint(replica.endpoint));
  }
  // A damaged file is ignored: any replica sends the addresses again.
  const auto stored = load_addresses(path_);
  if (!stored) return;
  former_addresses_ = stored->former_addresses;
  for (const auto& [index, moved] : stored->addresses) {
    if (!is_valid(index, moved) || index >= stored->configured_addresses.size()) continue;
    const std::string& configured = configured_addresses_[index];
    const std::string& previous = stored->configured_addresses[index];
    // A cluster file that lacked the latest move may since have received only an earlier one.
    const bool is_outdated =
        previous != moved.address && std::ranges::count(former_addresses_[index], configured) > 0;
    // An edited address keeps the position, so that the command in the log does not undo the edit.
    const bool is_edited = configured != previous && !is_outdated;
    addresses_[index] = {moved.position, is_edited ? configured : moved.address};
  }
  if (configured_addresses_ != stored->configured_addresses) store_addresses();
}

Endpoint ReplicaDirectory::get_endpoint(ReplicaIndex replica) const {
  const std::lock_guard lock(mutex_);
  const auto moved = addresses_.find(replica);
  return parse_endpoint(moved == addresses_.end() ? configured_addresses_[replica]
                                                  : moved->second.address);
}

bool ReplicaDirectory::is_valid(ReplicaIndex replica, const ReplicaAddress& moved) const {
  try {
    parse_endpoint(moved.address);
  } catch (const std::invalid_argument&) {
    return false;
  }
  return replica < configured_addresses_.size();
}

void ReplicaDirectory::merge_addresses(const ReplicaAddresses& addresses,
                                       const FormerAddresses& former_addresses) {
  bool has_changed = false;
  for (const auto& [index, moved] : addresses) {
    const auto known = addresses_.find(index);
    const bool is_newer = known == addresses_.end() || moved.position > known->second.position;
    if (!is_newer || !is_valid(index, moved)) continue;
    log_info("replica_moved", {{"replica_index", index}, {"address", moved.address}});
    if (const auto former = former_addresses.find(index); former != former_addresses.end()) {
      for (const std::string& address : former->second) add_former_address(index, address);
    }
    if (known != addresses_.end()) add_former_address(index, known->second.address);
    const std::lock_guard lock(mutex_);
    addresses_[index] = moved;
    has_changed = true;
  }
  if (!has_changed) return;
  store_addresses();
  if (on_change_) on_change_();
}

void ReplicaDirectory::add_former_address(ReplicaIndex replica, const std::string& address) {
  std::vector<std::string>& former = former_addresses_[replica];
  std::erase(former, address);
  if (former.size() >= kMaxFormerAddressCount) former.erase(former.begin());
  former.push_back(address);
}

void ReplicaDirectory::store_addresses() const {
  const Bytes content = encode<Encoding::kPositional>(
      StoredAddresses{std::string(kMagic), configured_addresses_, addresses_, former_addresses_});
  try {
    replace_small_file(path_, std::string(content.begin(), content.end()));
  } catch (const std::system_error& error) {
    log_warning("replica_addresses_not_stored", {{"cause", error.what()}});
  }
}

void ReplicaDirectory::send_addresses(MessageConnection& connection) const {
  if (addresses_.empty()) return;
  connection.queue_message({});
  connection.send_message(encode(AddressMessage{addresses_, former_addresses_}));
}

MessageConnection::MessageCallback ReplicaDirectory::intercept_addresses(
    MessageConnection::MessageCallback next) {
  return [this, next = std::move(next), is_announced = false](ByteView message) mutable {
    if (!std::exchange(is_announced, message.empty())) return message.empty() || next(message);
    const auto decoded = decode<AddressMessage>(message);
    if (decoded) merge_addresses(decoded->addresses, decoded->former_addresses);
    return decoded.has_value();
  };
}

}  // namespace tfb
