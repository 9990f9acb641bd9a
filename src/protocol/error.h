#pragma once

#include "common/status.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

inline pb::Error to_wire_error(const Status& status) {
  pb::Error error;
  error.set_code(static_cast<int>(status.code()));
  error.set_message(get_message(status));
  return error;
}

// An absent pb::Error has code 0, which is OK.
inline Status to_status(const pb::Error& error) {
  return {static_cast<StatusCode>(error.code()), error.message()};
}

}  // namespace bulkhead
