// The replicas' addresses: those of the cluster file, unless `tfb replica replace` moved one.
#pragma once

#include <functional>
#include <mutex>

#include "config/cluster_config.h"
#include "net/message_connection.h"
#include "protocol/replica_address.h"

namespace tfb {

// Only get_endpoint is thread-safe.
class ReplicaDirectory {
 public:
  using FormerAddresses = std::map<ReplicaIndex, std::vector<std::string>>;  // Of earlier moves.

  // Loads the remembered addresses. An address that has been edited in the cluster file since
  // then takes precedence, so that a stopped cluster can be moved by editing the file. The
  // address of an earlier move is no such edit.
  ReplicaDirectory(const ClusterConfig& config, const std::filesystem::path& data_directory);

  Endpoint get_endpoint(ReplicaIndex replica) const;
  // Adopts and stores the valid addresses that are newer, then calls the change callback if any
  // was.
  void merge_addresses(const ReplicaAddresses& addresses,
                       const FormerAddresses& former_addresses = {});
  void set_change_callback(std::function<void()> callback) { on_change_ = std::move(callback); }

  // The addresses share the control connections with the state machines' messages, which are never
  // empty: an empty message announces that the next one holds addresses.
  void send_addresses(MessageConnection& connection) const;
  // Returns a callback for one connection that merges the addresses and passes on the rest.
  MessageConnection::MessageCallback intercept_addresses(MessageConnection::MessageCallback next);

 private:
  bool is_valid(ReplicaIndex replica, const ReplicaAddress& moved) const;
  void add_former_address(ReplicaIndex replica, const std::string& address);
  void store_addresses() const;

  std::filesystem::path path_;
  std::vector<std::string> configured_addresses_;
  mutable std::mutex mutex_;  // Held to write addresses_, and to read it from another thread.
  ReplicaAddresses addresses_;
  FormerAddresses former_addresses_;
  std::function<void()> on_change_;
};

}  // namespace tfb
