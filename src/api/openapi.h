#pragma once

#include "operator/format/json.h"

namespace tfb {

// assets/openapi_base.json, with the path and the parameters of each operation.
Json describe_openapi();

}  // namespace tfb
