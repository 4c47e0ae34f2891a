// What the commands of `tfb` share. To add one, write a function that adds it to the CLI::App,
// declare it here and call it in main.cpp. Operator commands are defined in src/operator/api.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <functional>
#include <string>

namespace tfb {

enum class ExitStatus {
  kSuccess = 0,
  kFailure = 1,      // Refused, a check failed, or any exception other than ConfigError.
  kBadInput = 2,     // The command line or the cluster file; also ConfigError.
  kUnavailable = 3,  // No replica answered, or a wait timed out.
  kSuperseded = 4,   // Another process registered with this node's name, or it was retired.
  kIncomplete = 5,   // The answer is printed, but the ledger lacks records.
};

// Adds a command whose help ends with `example`. `run` is called after parsing; if it throws, the
// message is printed and the process fails.
CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::string& example, std::function<ExitStatus()> run);
// Returns the command `name` that only holds other commands, such as `run` or `replica`. The first
// call creates it.
CLI::App& get_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);
// Adds --config, whose default is $TFB_CONFIG, or else /etc/tfb/cluster.toml.
void add_config_option(CLI::App& command, std::string& path);

struct NodeArguments {
  std::string config_path;
  std::string name;
};

// Adds --config and the required --name.
void add_node_options(CLI::App& command, NodeArguments& arguments);

std::string get_host_name();

void add_node_commands(CLI::App& app);
void add_storage_commands(CLI::App& app);
void add_check_commands(CLI::App& app);
void add_operator_commands(CLI::App& app);
void add_recording_commands(CLI::App& app);
void add_key_command(CLI::App& app);
void add_api_command(CLI::App& app);

}  // namespace tfb
