#include <fmt/core.h>

#include "api/api_server.h"
#include "api/openapi.h"
#include "cli/operator_options.h"

namespace tfb {

void add_api_command(CLI::App& app) {
  struct Options : ApiOptions {
    bool prints_openapi = false;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& command = add_command(
      app, "api", "Serve the operator commands over HTTP, and the live page",
      "tfb api\n  tfb api --viewer-token-file viewer.token --operator-token-file operator.token",
      [options] {
        if (!options->prints_openapi) run_api_server(*options);
        fmt::print("{}\n", describe_openapi().dump(2));
        flush_output();
        return ExitStatus::kSuccess;
      });
  add_config_option(command, options->config_path);
  command
      .add_option("--listen", options->listen_address, "HOST:PORT; beyond loopback it needs tokens")
      ->capture_default_str();
  command
      .add_option("--listen-descriptor", options->listen_descriptor,
                  "Use this inherited listening socket")
      ->excludes("--listen");
  // An unset shell variable must not turn a token off.
  const auto check_path = [](const std::string& path) -> std::string {
    return path.empty() ? "the path is empty: expected a file from tfb key generate" : "";
  };
  command
      .add_option("--viewer-token-file", options->viewer_token_file,
                  "The token for queries, from tfb key generate")
      ->check(check_path);
  command
      .add_option("--operator-token-file", options->operator_token_file,
                  "The token for commands and queries")
      ->check(check_path);
  command.add_flag("--openapi", options->prints_openapi, "Print the OpenAPI file, and exit");
}

}  // namespace tfb
