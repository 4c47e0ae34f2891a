// One operator command or query. The command line and the HTTP API both derive their options, help
// and validation from this definition.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <variant>

#include "operator/format/json.h"

namespace tfb {

class OperatorApi;

enum class Caller { kAny, kCommandLine, kHttp };

struct Parameter {
  using Integer = std::optional<std::uint64_t>;
  using Target = std::variant<bool*, Integer*, double*, std::string*, std::vector<std::string>*>;

  // In JSON: run_id for --run-id.
  std::string get_field_name() const;

  std::string option;  // As --run-id, or without dashes for a positional argument.
  Target target;       // A field of the operation's options.
  std::string description;
  std::uint64_t min = 0;  // The range of an Integer.
  std::uint64_t max = UINT64_MAX;
  std::uint64_t http_max = UINT64_MAX;  // Limits the size of a reply.
  std::vector<std::string> choices;
  std::vector<std::string> excluded_options;
  bool is_required = false;
  bool is_selection = false;        // At least one such parameter of the operation must be given.
  bool takes_single_value = false;  // Per occurrence, so that positional arguments may follow it.
  Caller caller = Caller::kAny;
};

struct Answer {
  enum class Quality { kComplete, kIncomplete, kOutdated };

  Json report;
  std::string (*format_text)(const Json&) = nullptr;  // Null if there is nothing to print.
  Quality quality = Quality::kComplete;
  std::vector<std::string> warnings;  // Why it is not complete.
};

// The options that the callers themselves read.
struct CommonOptions {
  std::optional<double> timeout_s;
  bool waits = false;    // --wait; it raises the default timeout.
  bool watches = false;  // --watch; the caller repeats the operation.
};

struct Operation {
  // A command changes state. The cost of a ledger query depends on the size of the ledger.
  enum class Kind { kCommand, kStatusQuery, kLedgerQuery };

  // The result stays valid while more parameters are added.
  Parameter& add_parameter(std::string option, Parameter::Target target, std::string help);
  Parameter& add_integer(std::string option, Parameter::Integer& target, std::string help,
                         std::uint64_t min, std::uint64_t max);

  std::string name;  // As on the command line: "run start".
  Kind kind{};
  std::string description;
  std::string example;
  std::shared_ptr<CommonOptions> options;  // Owns the targets of `parameters`.
  // Throws OperatorError, ConfigError, or std::invalid_argument for a bad option.
  std::function<Answer(OperatorApi&)> execute;
  std::deque<Parameter> parameters;
};

using Operations = std::deque<Operation>;

// An operation, with the options to which its parameters are bound.
template <typename Options>
struct Definition {
  Operation& operation;
  Options& options;
};

// `execute` is called with the OperatorApi and the options.
template <typename Options, typename Function>
Definition<Options> add_operation(Operations& operations, Operation operation, Function execute) {
  const auto options = std::make_shared<Options>();
  operation.options = options;
  operation.execute = [options, execute](OperatorApi& api) { return execute(api, *options); };
  return {operations.emplace_back(std::move(operation)), *options};
}

// Every operation, with default options, in the order of the help text. To execute one, set the
// targets of its parameters.
Operations create_operations();

void add_status_operations(Operations& operations);
void add_diagnose_operation(Operations& operations);
void add_control_operations(Operations& operations);
void add_ledger_operations(Operations& operations);

}  // namespace tfb
