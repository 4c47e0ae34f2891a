#include "api/openapi.h"

#include "api/assets.h"
#include "api/operation_call.h"
#include "base/overloaded.h"

namespace tfb {
namespace {

Json describe_parameter(const Parameter& parameter) {
  const Json text{{"type", "string"}, {"minLength", 1}};
  Json schema =
      std::visit(Overloaded{[](bool*) -> Json {
                              return {{"type", "boolean"}};
                            },
                            [&](Parameter::Integer*) -> Json {
                              return {{"type", "integer"},
                                      {"minimum", parameter.min},
                                      {"maximum", std::min(parameter.max, parameter.http_max)}};
                            },
                            [](double*) -> Json {
                              return {{"type", "number"}};
                            },
                            [&](std::string*) -> Json { return text; },
                            [&](std::vector<std::string>*) -> Json {
                              return {{"type", "array"}, {"items", text}, {"minItems", 1}};
                            }},
                 parameter.target);
  if (!parameter.choices.empty()) schema["enum"] = parameter.choices;
  schema["description"] = parameter.description;
  return schema;
}

Json make_reference(const std::string& path) { return {{"$ref", "#/components/" + path}}; }

Json describe_arguments(const Operation& operation) {
  Json schema{{"type", "object"}, {"additionalProperties", false}};
  for (const Parameter& parameter : operation.parameters) {
    const std::string name = parameter.get_field_name();
    schema["properties"][name] = describe_parameter(parameter);
    if (parameter.is_required) schema["required"].push_back(name);
    if (parameter.is_selection) schema["anyOf"].push_back({{"required", Json::array({name})}});
  }
  schema["properties"]["timeout"] = {{"type", "number"},
                                     {"exclusiveMinimum", 0},
                                     {"maximum", get_max_timeout_s(operation)},
                                     {"description", "Seconds to wait for the schedulers"}};
  return schema;
}

// The schema of a query's reply has the query's operationId as its name.
Json describe_operation(const Operation& operation) {
  const bool is_command = operation.kind == Operation::Kind::kCommand;
  std::string id = operation.name;
  std::ranges::replace(id, ' ', '_');
  Json json{{"operationId", id}, {"summary", operation.description}};
  Json arguments = describe_arguments(operation);
  if (is_command) {
    arguments["properties"]["request_id"] = {
        {"type", "string"},
        {"minLength", 1},
        {"maxLength", kMaxRequestIdBytes},
        {"description", "Requests with the same id and arguments have one effect"}};
    json["requestBody"]["content"]["application/json"]["schema"] = arguments;
  } else {
    for (const auto& property : arguments["properties"].items()) {
      json["parameters"].push_back(
          {{"name", property.key()}, {"in", "query"}, {"schema", property.value()}});
    }
  }
  if (operation.name == kReadinessName) json["security"] = Json::array();
  json["responses"]["200"]["description"] = "Success";
  json["responses"]["200"]["content"]["application/json"]["schema"] =
      make_reference("schemas/" + (is_command ? "command_result" : id));
  json["responses"]["default"] = make_reference("responses/error");
  return {{is_command ? "post" : "get", json}};
}

}  // namespace

Json describe_openapi() {
  Json document = Json::parse(get_asset("openapi_base.json"));
  document["info"]["version"] = TFB_VERSION;
  for (const Operation& operation : create_http_operations()) {
    document["paths"][get_path(operation)] = describe_operation(operation);
  }
  return document;
}

}  // namespace tfb
