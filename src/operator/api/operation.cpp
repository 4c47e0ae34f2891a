#include "operator/api/operation.h"

#include <algorithm>

namespace tfb {

std::string Parameter::get_field_name() const {
  std::string name = option.substr(option.find_first_not_of('-'));
  std::ranges::replace(name, '-', '_');
  return name;
}

Parameter& Operation::add_parameter(std::string option, Parameter::Target target,
                                    std::string help) {
  return parameters.emplace_back(Parameter{std::move(option), target, std::move(help)});
}

Parameter& Operation::add_integer(std::string option, Parameter::Integer& target, std::string help,
                                  std::uint64_t min, std::uint64_t max) {
  Parameter& parameter = add_parameter(std::move(option), &target, std::move(help));
  parameter.min = min;
  parameter.max = max;
  return parameter;
}

Operations create_operations() {
  Operations operations;
  add_status_operations(operations);
  add_diagnose_operation(operations);
  add_control_operations(operations);
  add_ledger_operations(operations);
  return operations;
}

}  // namespace tfb
