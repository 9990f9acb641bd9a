#pragma once

#include "nbd/parser.h"
#include "protocol/saved_state.pb.h"

namespace bulkhead::nbd {

// Both leave out the payload.

inline pb::SavedRequest save_request(const Request& request) {
  pb::SavedRequest saved;
  saved.set_flags(request.flags);
  saved.set_command(static_cast<std::uint32_t>(request.command));
  saved.set_cookie(request.cookie);
  saved.set_offset(request.range.offset);
  saved.set_length(request.range.length);
  saved.set_is_piece(request.is_piece);
  return saved;
}

inline Request restore_request(const pb::SavedRequest& saved) {
  return {.flags = static_cast<std::uint16_t>(saved.flags()),
          .command = static_cast<Command>(saved.command()),
          .cookie = saved.cookie(),
          .range = {saved.offset(), saved.length()},
          .is_piece = saved.is_piece()};
}

}  // namespace bulkhead::nbd
