// The JSON responses of the API.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "api/http_server.h"

namespace tfb {

// A large body also gets a compressed copy.
HttpResponse make_json_response(const nlohmann::ordered_json& body);
// The status depends on the type of `error`.
HttpResponse make_error_response(const std::exception& error);
// The 429 for a request beyond the `max_count` of `subject`.
HttpError make_limit_error(std::size_t max_count, std::string_view subject);

}  // namespace tfb
