#include "api/peer_account.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>

#include <cstring>

#include "base/file_descriptor.h"

namespace tfb {
namespace {

// Returns the port, in network byte order.
std::uint16_t copy_address(const SocketAddress& address, void* host) {
  sockaddr_in6 ipv6{};
  std::memcpy(&ipv6, address.get_pointer(), address.get_size());
  if (address.get_family() == AF_INET6) {
    std::memcpy(host, &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
    return ipv6.sin6_port;
  }
  sockaddr_in ipv4{};
  std::memcpy(&ipv4, address.get_pointer(), sizeof(ipv4));
  std::memcpy(host, &ipv4.sin_addr, sizeof(ipv4.sin_addr));
  return ipv4.sin_port;
}

}  // namespace

// See sock_diag(7). The kernel answers within the call of send.
std::optional<uid_t> find_peer_account(const SocketAddress& local, const SocketAddress& peer) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 query;
  } request{};
  request.header = {.nlmsg_len = sizeof(request),
                    .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                    .nlmsg_flags = NLM_F_REQUEST};
  request.query.sdiag_family = static_cast<std::uint8_t>(peer.get_family());
  request.query.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.query.id;
  id.idiag_sport = copy_address(peer, id.idiag_src);
  id.idiag_dport = copy_address(local, id.idiag_dst);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  struct {
    nlmsghdr header;
    inet_diag_msg socket;
  } reply{};
  const FileDescriptor netlink(socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(netlink.get(), &request, sizeof(request), 0) != sizeof(request) ||
      recv(netlink.get(), &reply, sizeof(reply), MSG_DONTWAIT) != sizeof(reply) ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY)
    return std::nullopt;
  // The kernel reports a closed socket as root's, and without a match a listener on that port.
  if (reply.socket.idiag_inode == 0 || reply.socket.idiag_state == TCP_LISTEN) return std::nullopt;
  return reply.socket.idiag_uid;
}

}  // namespace tfb
