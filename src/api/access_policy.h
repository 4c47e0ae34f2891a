// Who may query, and who may issue commands.
#pragma once

#include "api/http_server.h"
#include "net/identity.h"

namespace tfb {

class AccessPolicy {
 public:
  // An empty path means no token. Throws ConfigError if a file cannot be read, if the tokens are
  // equal, or if `address` is not loopback and there is no viewer token.
  AccessPolicy(const SocketAddress& address, const std::string& viewer_token_file,
               const std::string& operator_token_file);

  // It has a valid token. Without token options, it is from the server's account or from root.
  bool is_authenticated(const HttpRequest& request) const;
  // Each throws HttpError. The first applies to every request.
  void check_origin(const HttpRequest& request) const;
  void check_query(const HttpRequest& request) const;
  void check_command(const HttpRequest& request) const;

 private:
  std::optional<Key> viewer_token_;
  std::optional<Key> operator_token_;
};

}  // namespace tfb
