#include "api/operation_call.h"

#include <fmt/format.h>

#include <charconv>
#include <set>
#include <sstream>

#include "api/responses.h"
#include "base/checksum.h"
#include "base/overloaded.h"
#include "operator/client/errors.h"
#include "operator/format/text.h"
#include "operator/reports/metrics_targets.h"

namespace tfb {
namespace {

Answer query_readiness(OperatorApi& api, const CommonOptions& options) {
  const ClusterView view = api.get_observer().fetch_ledger_ends(make_deadline(options));
  if (view.has_leader_status()) return {Json{{"is_ready", true}}};
  throw OperatorError(OperatorError::Kind::kUnavailable, "no leader answered");
}

Answer query_config(OperatorApi& api, const CommonOptions& /*options*/) {
  const ClusterConfig& config = api.get_config();
  Json senders = Json::array();
  for (const NodeConfig& node : list_nodes(config, NodeRole::kSender)) {
    senders.push_back({{"name", node.name},
                       {"buffer_bytes", node.settings.buffer_bytes},
                       {"max_piece_count", node.settings.max_piece_count}});
  }
  return {Json{{"cluster_id", config.cluster_id},
               {"frame_period_ms", to_milliseconds(config.frame_period)},
               {"frame_deadline_ms", to_milliseconds(config.timing.frame_deadline)},
               {"senders", senders}}};
}

// It does not fail without the schedulers, because Prometheus must find the nodes then too.
Answer query_targets(OperatorApi& api, const CommonOptions& options) {
  Json targets = describe_metrics_targets(api.get_config());
  if (has_job_metrics(api.get_config()))
    add_job_targets(api.get_config(), api.fetch_view(options).get_status(), targets);
  return {std::move(targets)};
}

std::string decode_component(std::string_view text) {
  std::string decoded;
  for (std::size_t index = 0; index < text.size(); ++index) {
    if (text[index] != '%') {
      decoded += text[index] == '+' ? ' ' : text[index];
      continue;
    }
    const std::string_view digits = text.substr(index + 1, 2);
    std::uint8_t byte = 0;
    if (std::from_chars(digits.begin(), digits.end(), byte, 16).ptr - digits.begin() != 2) {
      throw std::invalid_argument(
          fmt::format("'{}' is invalid: expected two hexadecimal digits after %", text));
    }
    decoded += static_cast<char>(byte);
    index += 2;
  }
  return decoded;
}

// No argument has more levels than an array in the body, and a deep value would overflow the stack.
// The parser's time is quadratic in the number of objects, and in that of an object's members.
Json parse_json(const std::string& text) {
  constexpr int kMaxMemberCount = 64;
  int member_count = 0;
  const auto check_size = [&](int depth, Json::parse_event_t event, const Json&) {
    if (depth > 2 || (depth > 0 && event == Json::parse_event_t::object_start))
      throw std::invalid_argument(
          "the JSON is nested too deeply: expected at most arrays of strings");
    if (event == Json::parse_event_t::key && ++member_count > kMaxMemberCount)
      throw std::invalid_argument(fmt::format(
          "the JSON object has too many members: expected at most {}", kMaxMemberCount));
    return true;
  };
  return Json::parse(text, check_size, /*allow_exceptions=*/false);
}

Json parse_body(const HttpRequest& request) {
  if (!request.query.empty()) {
    throw std::invalid_argument(
        "a command takes its arguments in the body, not in the query string");
  }
  Json body = request.body.empty() ? Json::object() : parse_json(request.body);
  if (!body.is_object()) throw std::invalid_argument("the body is invalid: expected a JSON object");
  return body;
}

// The JSON value for the text of a query string. Text that is not JSON stays a string.
Json convert_text(const Json& text, bool expects_string) {
  if (expects_string) return text;
  Json value = parse_json(text);
  return value.is_discarded() || value.is_null() ? text : value;
}

void require_value(bool is_valid, const std::string& name, const Json& value,
                   std::string_view expected) {
  constexpr std::size_t kMaxShownBytes = 100;
  if (is_valid) return;
  throw std::invalid_argument(fmt::format("{}={} is invalid: expected {}", name,
                                          format_json(value).substr(0, kMaxShownBytes), expected));
}

bool is_text(const Json& value) { return value.is_string() && !value.get<std::string>().empty(); }

void bind_parameter(const Parameter& parameter, const Json& value) {
  const auto require = [&](bool is_valid, std::string_view expected) {
    require_value(is_valid, parameter.get_field_name(), value, expected);
  };
  std::visit(Overloaded{[&](bool* target) {
                          require(value.is_boolean(), "true or false");
                          *target = value.get<bool>();
                        },
                        [&](Parameter::Integer* target) {
                          const std::uint64_t max = std::min(parameter.max, parameter.http_max);
                          if (value.is_number_unsigned()) *target = value.get<std::uint64_t>();
                          require(*target >= parameter.min && *target <= max,
                                  fmt::format("an integer from {} to {}", parameter.min, max));
                        },
                        [&](double* target) {
                          require(value.is_number(), "a number");
                          *target = value.get<double>();
                        },
                        [&](std::string* target) {
                          require(is_text(value), "a string that is not empty");
                          *target = value.get<std::string>();
                          require(parameter.choices.empty() ||
                                      std::ranges::count(parameter.choices, *target) > 0,
                                  fmt::format("one of {}", fmt::join(parameter.choices, ", ")));
                        },
                        [&](std::vector<std::string>* target) {
                          // An empty selection would mean all nodes.
                          require(value.is_array() && !value.empty() &&
                                      std::all_of(value.begin(), value.end(), is_text),
                                  "an array of one or more strings");
                          *target = value.get<std::vector<std::string>>();
                        }},
             parameter.target);
}

// It is equal for arguments that mean the same: 5 and 5.0, or a selection in another order.
Json get_canonical_value(const Parameter& parameter) {
  return std::visit(Overloaded{[](Parameter::Integer* target) { return Json(target->value()); },
                               [](std::vector<std::string>* target) {
                                 return Json(std::set(target->begin(), target->end()));
                               },
                               [](auto* target) { return Json(*target); }},
                    parameter.target);
}

void check_combination(const Operation& operation, const Json& arguments) {
  std::vector<std::string> selection_names;
  bool has_selection = false;
  for (const Parameter& parameter : operation.parameters) {
    const std::string name = parameter.get_field_name();
    if (parameter.is_selection) selection_names.push_back(name);
    if (!arguments.contains(name)) {
      if (parameter.is_required) throw std::invalid_argument(name + " is required");
      continue;
    }
    has_selection |= parameter.is_selection;
    for (const std::string& option : parameter.excluded_options) {
      const std::string other_name = Parameter{option}.get_field_name();
      if (arguments.contains(other_name))
        throw std::invalid_argument(name + " excludes " + other_name);
    }
  }
  if (!selection_names.empty() && !has_selection) {
    throw std::invalid_argument(fmt::format("{} is required", fmt::join(selection_names, " or ")));
  }
}

// The operations name an option as the command line does.
std::string rename_options(std::string message, const Operation& operation) {
  for (const Parameter& parameter : operation.parameters) {
    const std::size_t offset = message.find(parameter.option);
    if (offset != message.npos)
      message.replace(offset, parameter.option.size(), parameter.get_field_name());
  }
  return message;
}

// A fault of the server's own files is not the client's bad input.
void check_server_files(OperatorApi& api, PeerRole role) {
  try {
    load_credentials(api.get_config(), role, "operator");
  } catch (const ConfigError& error) {
    throw HttpError(500, error.what());
  }
}

}  // namespace

Operations create_http_operations() {
  Operations operations = create_operations();
  for (Operation& operation : operations) {
    std::erase_if(operation.parameters, [](const Parameter& parameter) {
      return parameter.caller == Caller::kCommandLine;
    });
  }
  const auto add_query = [&](std::string_view name, const char* description, auto execute) {
    add_operation<CommonOptions>(
        operations, {std::string(name), Operation::Kind::kStatusQuery, description}, execute);
  };
  add_query(kReadinessName, "Succeed if a leader answers; needs no token", query_readiness);
  add_query("config", "Show the cluster's id, its timing and the senders' buffers", query_config);
  add_query("targets", "List the metrics addresses, for http_sd_configs", query_targets);
  return operations;
}

std::string get_path(const Operation& operation) {
  std::string path = std::string(kApiPrefix) + operation.name;
  std::ranges::replace(path, ' ', '/');
  return path;
}

// A call occupies a thread until its timeout.
double get_max_timeout_s(const Operation& operation) {
  return operation.kind == Operation::Kind::kCommand ? 3600 : 10;
}

Json parse_query_string(const std::string& query) {
  Json arguments = Json::object();
  std::istringstream pairs(query);
  for (std::string pair; std::getline(pairs, pair, '&');) {
    if (pair.empty()) continue;
    const std::size_t separator = pair.find('=');
    const std::string name = decode_component(pair.substr(0, separator));
    if (arguments.contains(name)) throw std::invalid_argument(name + " is given twice");
    arguments[name] =
        separator == pair.npos ? "true" : decode_component(pair.substr(separator + 1));
  }
  return arguments;
}

OperationCall::OperationCall(Operation operation, const HttpRequest& request,
                             std::string config_path)
    : operation_(std::move(operation)), context_{std::move(config_path)} {
  if (operation_.kind != Operation::Kind::kCommand) {
    bind_arguments(parse_query_string(request.query));
    return;
  }
  const Json arguments = parse_body(request);
  bind_arguments(arguments);
  identify_command(arguments, request.peer_address.get_endpoint().host);
}

void OperationCall::bind_arguments(Json arguments) {
  const bool is_command = operation_.kind == Operation::Kind::kCommand;
  std::vector<std::string> names{"timeout"};
  if (is_command) names.emplace_back("request_id");
  Json given = Json::object();  // In the order of the parameters, without the defaults.
  for (const Parameter& parameter : operation_.parameters) {
    const std::string& name = names.emplace_back(parameter.get_field_name());
    if (!arguments.contains(name)) continue;
    const Json value =
        is_command
            ? arguments[name]
            : convert_text(arguments[name], std::holds_alternative<std::string*>(parameter.target));
    bind_parameter(parameter, value);
    if (value != false) given[name] = get_canonical_value(parameter);
  }
  for (const auto& argument : arguments.items()) {
    if (std::ranges::count(names, argument.key()) > 0) continue;
    throw std::invalid_argument(
        fmt::format("'{:.100}' is not a parameter of {}: expected one of {}", argument.key(),
                    get_path(operation_), fmt::join(names, ", ")));
  }
  check_combination(operation_, given);
  if (arguments.contains("timeout")) {
    const Json value =
        is_command ? arguments["timeout"] : convert_text(arguments["timeout"], false);
    const double max_timeout_s = get_max_timeout_s(operation_);
    require_value(value.is_number() && value > 0 && value <= max_timeout_s, "timeout", value,
                  fmt::format("seconds above 0, and at most {}", max_timeout_s));
    operation_.options->timeout_s = value.get<double>();
    if (!is_command) given["timeout"] = value;
  }
  // Waiting does not change the effect of a command.
  if (is_command) given.erase("wait");
  key_ = operation_.name + " " + format_json(given);
}

// The token depends only on the request, so any server, also a restarted one, derives the same.
void OperationCall::identify_command(const Json& arguments, const std::string& peer_host) {
  std::string id_text;
  if (arguments.contains("request_id")) {
    const Json& id = arguments["request_id"];
    require_value(is_text(id) && id.get<std::string>().size() <= kMaxRequestIdBytes, "request_id",
                  id, fmt::format("a string of 1 to {} bytes", kMaxRequestIdBytes));
    id_text = " request_id=" + format_json(id);
    const std::string identity = key_ + id_text;
    context_.request_token =
        std::max<std::uint64_t>(1, compute_checksum(Bytes(identity.begin(), identity.end())));
  }
  context_.description =
      fmt::format("api@{}{}: {}", peer_host, id_text, key_).substr(0, kMaxDescriptionBytes);
}

HttpResponse OperationCall::execute_operation(std::stop_token cancellation) const {
  constexpr const char* kQualityNames[] = {"complete", "incomplete", "outdated"};
  const bool is_command = operation_.kind == Operation::Kind::kCommand;
  try {
    CallContext context = context_;
    context.cancellation = std::move(cancellation);
    OperatorApi api(std::move(context));
    check_server_files(api, is_command ? PeerRole::kOperator : PeerRole::kObserver);
    Answer answer = operation_.execute(api);
    if (!is_command && answer.report.is_object()) {
      answer.report["answer"] = {{"quality", kQualityNames[to_integer(answer.quality)]},
                                 {"warnings", answer.warnings},
                                 {"unix_time_us", get_unix_time().count()}};
    }
    return make_json_response(answer.report);
  } catch (const std::invalid_argument& error) {
    return make_error_response(std::invalid_argument(rename_options(error.what(), operation_)));
  } catch (const std::exception& error) {
    return make_error_response(error);
  }
}

}  // namespace tfb
