// The commands that inspect the cluster file and the host.
#include <fmt/format.h>
#include <unistd.h>

#include "cli/operator_options.h"
#include "cli/standard_streams.h"
#include "operator/reports/metrics_targets.h"
#include "preflight/config_check.h"
#include "preflight/host_check.h"

namespace tfb {
namespace {

struct CheckOptions : OperatorOptions {
  std::string host;
  std::vector<std::string> job_names;
};

std::string format_findings(const Json& report) {
  std::string text;
  for (const Json& finding : report["findings"]) {
    text += fmt::format("{:8} {:15} {}\n", finding["severity"].get<std::string>(),
                        finding["check"].get<std::string>(), finding["message"].get<std::string>());
  }
  return text;
}

ExitStatus report_findings(const Findings& findings, const CheckOptions& options) {
  constexpr const char* kSeverityNames[] = {"ok", "warning", "error"};
  Json entries = Json::array();
  bool has_error = false;
  for (const CheckFinding& finding : findings) {
    has_error = has_error || finding.severity == Severity::kError;
    entries.push_back({{"severity", kSeverityNames[to_integer(finding.severity)]},
                       {"check", finding.check},
                       {"message", finding.message}});
  }
  options.print_report({{"passed", !has_error}, {"findings", entries}}, format_findings);
  return has_error ? ExitStatus::kFailure : ExitStatus::kSuccess;
}

ExitStatus run_config_check(const ClusterConfig& config, const CheckOptions& options) {
  return report_findings(check_config(config), options);
}

ExitStatus run_host_check(const ClusterConfig& config, const CheckOptions& options) {
  return report_findings(check_host(config, options.host, options.job_names), options);
}

Json describe_node(const NodeConfig& node) {
  const auto describe_port = [](std::uint16_t port) { return port == 0 ? Json() : Json(port); };
  return {{"role", get_role_name(node.role)},
          {"index", node.index},
          {"name", node.name},
          {"host", node.host},
          {"address", node.endpoint.host},
          {"port", describe_port(node.endpoint.port)},
          {"metrics_address", node.metrics_endpoint.host},
          {"metrics_port", describe_port(node.metrics_endpoint.port)},
          {"data_directory", node.data_directory.string()},
          {"labels", node.settings.labels}};
}

std::string format_nodes(const Json& nodes) {
  std::string text;
  for (const Json& node : nodes) {
    const auto get_text = [&](const char* key) { return node[key].get<std::string>(); };
    text += fmt::format(
        "{:9} {:16} {:16} {:22} {}\n", get_text("role"), get_text("name"), get_text("host"),
        node["port"].is_null() ? get_text("address")
                               : format_endpoint({get_text("address"), node["port"]}),
        get_text("data_directory"));
  }
  return text;
}

ExitStatus run_config_nodes(const ClusterConfig& config, const CheckOptions& options) {
  Json entries = Json::array();
  for (const NodeRole role : kNodeRoles) {
    for (const NodeConfig& node : list_nodes(config, role)) entries.push_back(describe_node(node));
  }
  options.print_report(entries, format_nodes);
  return ExitStatus::kSuccess;
}

ExitStatus run_config_targets(const ClusterConfig& config, const CheckOptions& options) {
  if (has_job_metrics(config)) {
    print_diagnostic("tfb: warning: this list has no jobs; /api/v1/targets of tfb api has them\n");
  }
  options.print_report(describe_metrics_targets(config),
                       [](const Json& targets) { return targets.dump(2) + "\n"; });
  return ExitStatus::kSuccess;
}

}  // namespace

void add_check_commands(CLI::App& app) {
  const auto options = std::make_shared<CheckOptions>();
  options->host = get_host_name();
  const auto add_check = [&](CLI::App& group, const std::string& name,
                             const std::string& description, auto run) -> CLI::App& {
    CLI::App& command = add_json_command(
        group, name, description,
        fmt::format("tfb {} {} --config cluster.toml", group.get_name(), name), *options,
        [=] { return run(load_cluster_config(options->config_path), *options); });
    add_config_option(command, options->config_path);
    return command;
  };
  CLI::App& config = get_command_group(app, "config", "Inspect the cluster file");
  add_check(config, "check", "Check capacity, buffers, links and balance; exit 1 on an error",
            run_config_check);
  add_check(config, "nodes", "List every node with its host, address and directory",
            run_config_nodes);
  add_check(config, "targets", "Print the metrics addresses for Prometheus", run_config_targets);
  CLI::App& host_check = add_check(
      get_command_group(app, "host", "Inspect this machine"), "check",
      "Check limits, kernel, directories and reachability; exit 1 on an error", run_host_check);
  host_check.add_option("--host", options->host, "This machine's name in the cluster file")
      ->capture_default_str();
  host_check.add_option("--job", options->job_names,
                        "Also check for receivers with these job names");
}

}  // namespace tfb
