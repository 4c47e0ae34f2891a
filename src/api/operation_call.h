// An HTTP request as a call of an operation of the OperatorApi.
#pragma once

#include "api/http_server.h"
#include "operator/api/operator_api.h"

namespace tfb {

inline constexpr std::string_view kApiPrefix = "/api/v1/";
inline constexpr std::size_t kMaxRequestIdBytes = 128;
inline constexpr std::string_view kReadinessName = "ready";

// Those of the OperatorApi with only their HTTP parameters, and the queries that only HTTP has.
Operations create_http_operations();
// /api/v1/run/start for "run start".
std::string get_path(const Operation& operation);
double get_max_timeout_s(const Operation& operation);
// Returns an object of strings. Throws std::invalid_argument.
Json parse_query_string(const std::string& query);

class OperationCall {
 public:
  // Takes the arguments from the JSON body of a command, or from the query string of a query.
  // Throws std::invalid_argument if one is unknown, absent or invalid.
  OperationCall(Operation operation, const HttpRequest& request, std::string config_path);

  // Equal for calls with equal arguments.
  const std::string& get_key() const { return key_; }
  const std::string& get_name() const { return operation_.name; }
  const std::string& get_description() const { return context_.description; }
  // Blocks, and returns errors as responses.
  HttpResponse execute_operation(std::stop_token cancellation = {}) const;

 private:
  void bind_arguments(Json arguments);
  void identify_command(const Json& arguments, const std::string& peer_host);

  Operation operation_;
  CallContext context_;
  std::string key_;
};

}  // namespace tfb
