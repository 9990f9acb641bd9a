#pragma once

#include <nlohmann/json.hpp>

#include "common/status.h"

namespace bulkhead {

// Converts an error object of the API. Its remedy is for HTTP callers, so the message has the cause
// and, where the error's code implies one, a remedy for the command line on the next line.
// The code is kUnavailable if repeating the call later may succeed.
Status decode_api_error(const nlohmann::json& error);

}  // namespace bulkhead
