// `tfb api`: the operator commands and queries over HTTP, and the live page. See
// docs/operations/api.md.
#pragma once

#include <optional>
#include <string>

namespace tfb {

struct ApiOptions {
  std::string config_path;
  std::string listen_address = "127.0.0.1:7480";
  std::optional<int> listen_descriptor;  // An inherited listening socket, instead of the address.
  std::string viewer_token_file;
  std::string operator_token_file;
};

// Ends the process at a stop signal, without waiting for the commands in progress. Throws
// ConfigError for bad options.
[[noreturn]] void run_api_server(const ApiOptions& options);

}  // namespace tfb
