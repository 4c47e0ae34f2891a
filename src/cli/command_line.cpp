#include "cli/command_line.h"

#include <unistd.h>

#include <array>
#include <climits>

namespace tfb {

CLI::App& add_command(CLI::App& parent, const std::string& name, const std::string& description,
                      const std::string& example, std::function<ExitStatus()> run) {
  CLI::App& command = *parent.add_subcommand(name, description);
  command.footer("Example:\n  " + example);
  command.callback([run = std::move(run)] {
    const ExitStatus status = run();
    if (status != ExitStatus::kSuccess) throw CLI::RuntimeError(static_cast<int>(status));
  });
  return command;
}

CLI::App& get_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  const auto groups =
      parent.get_subcommands([&](CLI::App* command) { return command->get_name() == name; });
  if (!groups.empty()) return *groups.front();
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

void add_config_option(CLI::App& command, std::string& path) {
  path = "/etc/tfb/cluster.toml";
  // CLI11 also applies the variable to the commands that were not invoked, which may share `path`.
  const auto set_path = [&command, &path](const std::string& value) {
    if (command.parsed()) path = value;
  };
  command.add_option_function<std::string>("-c,--config", set_path, "The cluster file")
      ->envname("TFB_CONFIG")
      ->default_str(path);
}

void add_node_options(CLI::App& command, NodeArguments& arguments) {
  add_config_option(command, arguments.config_path);
  command.add_option("--name", arguments.name, "The node's name in the cluster file")->required();
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size());
  return name.data();
}

}  // namespace tfb
