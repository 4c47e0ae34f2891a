#include "operator/client/ledger_peers.h"

#include "operator/client/replica_channel.h"

namespace tfb {
namespace {

constexpr Duration kPeerPageTimeout = 2s;

class PeerChannel {
 public:
  PeerChannel(Credentials credentials, const NodeConfig& self, const NodeConfig& peer)
      : credentials_(std::move(credentials)),
        channel_(loop_, credentials_, {peer.endpoint, peer.name, self.control_source_address}) {}

  std::optional<LedgerPage> fetch_page(const LedgerQuery& query, const Endpoint& endpoint) {
    channel_.set_endpoint(endpoint);
    auto reply =
        channel_.exchange_request(LedgerRequest{query}, get_current_time() + kPeerPageTimeout);
    if (!reply) return std::nullopt;
    LedgerPage* page = std::get_if<LedgerPage>(&*reply);
    return page != nullptr ? std::move(*page) : LedgerPage{};
  }

 private:
  EventLoop loop_;
  Credentials credentials_;
  ReplicaChannel channel_;
};

}  // namespace

std::vector<LedgerPeer> make_ledger_peers(
    const ClusterConfig& config, ReplicaIndex replica_index,
    const std::function<Endpoint(ReplicaIndex)>& get_endpoint) {
  const NodeConfig self = get_node(config, NodeRole::kScheduler, replica_index);
  const Credentials credentials = load_credentials(config, PeerRole::kObserver, self.name);
  std::vector<LedgerPeer> peers;
  for (const NodeConfig& peer : list_nodes(config, NodeRole::kScheduler)) {
    if (peer.index == replica_index) continue;
    peers.emplace_back([channel = std::make_shared<PeerChannel>(credentials, self, peer), peer,
                        get_endpoint](const LedgerQuery& query) {
      return channel->fetch_page(query, get_endpoint ? get_endpoint(peer.index) : peer.endpoint);
    });
  }
  return peers;
}

}  // namespace tfb
