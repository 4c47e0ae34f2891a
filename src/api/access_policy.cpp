#include "api/access_policy.h"

#include <fmt/core.h>
#include <sodium.h>
#include <strings.h>
#include <unistd.h>

#include "api/peer_account.h"
#include "config/cluster_config.h"

namespace tfb {
namespace {

std::optional<Key> read_token(const std::string& path) {
  if (path.empty()) return std::nullopt;
  try {
    return read_key_file(path);
  } catch (const std::exception& error) {
    throw ConfigError(error.what());
  }
}

bool has_token(const HttpRequest& request, const std::optional<Key>& token) {
  constexpr std::string_view kScheme = "Bearer ";
  const std::string header = request.get_header("authorization");
  if (!token || strncasecmp(header.c_str(), kScheme.data(), kScheme.size()) != 0) return false;
  Key given{};
  std::size_t given_bytes = 0;
  return sodium_hex2bin(given.data(), given.size(), header.data() + kScheme.size(),
                        header.size() - kScheme.size(), nullptr, &given_bytes, nullptr) == 0 &&
         given_bytes == given.size() &&
         sodium_memcmp(given.data(), token->data(), given.size()) == 0;
}

HttpError make_token_error(std::string_view role) {
  return {401,
          fmt::format(
              "the request needs the header 'Authorization: Bearer TOKEN' with the {} token", role),
          "WWW-Authenticate: Bearer\r\n"};
}

// `authority` is HOST or HOST:PORT.
bool is_loopback_host(const std::string& authority) {
  const std::string host = authority.starts_with('[') ? authority.substr(1, authority.find(']') - 1)
                                                      : authority.substr(0, authority.find(':'));
  const std::optional<SocketAddress> address = parse_numeric_address({host, 0});
  return address ? address->is_loopback() : strcasecmp(host.c_str(), "localhost") == 0;
}

// A browser omits the default port of the scheme, and a proxy may add it to Host.
bool is_origin_of_host(const std::string& origin, const std::string& host) {
  for (const auto& [scheme, port] : {std::pair("http://", ":80"), std::pair("https://", ":443")}) {
    const std::string expected = scheme + host;
    if (strcasecmp(origin.c_str(), expected.c_str()) == 0 ||
        strcasecmp((origin + port).c_str(), expected.c_str()) == 0)
      return true;
  }
  return false;
}

}  // namespace

AccessPolicy::AccessPolicy(const SocketAddress& address, const std::string& viewer_token_file,
                           const std::string& operator_token_file)
    : viewer_token_(read_token(viewer_token_file)),
      operator_token_(read_token(operator_token_file)) {
  if (!address.is_loopback() && !viewer_token_) {
    throw ConfigError(fmt::format(
        "cannot listen on {}: an address other than loopback needs --viewer-token-file, and "
        "--operator-token-file for commands. `tfb key generate FILE` creates a token",
        format_endpoint(address.get_endpoint())));
  }
  if (viewer_token_ && viewer_token_ == operator_token_) {
    throw ConfigError(
        "--viewer-token-file and --operator-token-file have the same token: expected two");
  }
}

void AccessPolicy::check_origin(const HttpRequest& request) const {
  const std::string host = request.get_header("host");
  // A page of another site can make its own name resolve to loopback.
  if (!viewer_token_ && !is_loopback_host(host)) {
    throw HttpError(403, fmt::format("Host '{}' is refused: expected localhost or a loopback "
                                     "address, since there is no --viewer-token-file",
                                     host));
  }
  const std::string origin = request.get_header("origin");
  if (request.headers.contains("origin") && !is_origin_of_host(origin, host)) {
    throw HttpError(
        403, fmt::format("Origin '{}' is refused: expected that of Host '{}'", origin, host));
  }
}

bool AccessPolicy::is_authenticated(const HttpRequest& request) const {
  if (viewer_token_ || operator_token_)
    return has_token(request, viewer_token_) || has_token(request, operator_token_);
  // Both accounts can read the server's keys.
  const std::optional<uid_t> account =
      find_peer_account(request.local_address, request.peer_address);
  return account == geteuid() || account == uid_t{0};
}

void AccessPolicy::check_query(const HttpRequest& request) const {
  if (viewer_token_ && !is_authenticated(request)) {
    throw make_token_error("viewer or operator");
  }
}

void AccessPolicy::check_command(const HttpRequest& request) const {
  if (!viewer_token_ && !operator_token_) {
    if (!is_authenticated(request)) {
      throw HttpError(403,
                      fmt::format("without --operator-token-file, only the server's account (uid "
                                  "{}) and root can issue commands, from its network namespace",
                                  geteuid()));
    }
  } else if (!has_token(request, operator_token_)) {
    if (!operator_token_)
      throw HttpError(403, "the server is read-only: it has no --operator-token-file");
    if (has_token(request, viewer_token_))
      throw HttpError(403, "a command needs the operator token");
    throw make_token_error("operator");
  }
  // A browser sends this type to another origin only after a preflight request, which is refused.
  const std::string type = request.get_header("content-type");
  if (strcasecmp(type.substr(0, type.find_first_of("; \t")).c_str(), "application/json") != 0) {
    throw HttpError(415,
                    fmt::format("Content-Type '{}' is refused: expected application/json", type));
  }
}

}  // namespace tfb
