#pragma once

#include <string>
#include <string_view>

#include "common/status.h"
#include "protocol/attachment.pb.h"

namespace bulkhead {

using FrontEndProtocol = pb::AttachmentDocument::Protocol;

// The name is "nbd", "vhost-user-blk" or "ublk", in any letter case.
Result<FrontEndProtocol> parse_front_end_protocol(std::string_view name);
std::string format_front_end_protocol(FrontEndProtocol protocol);

}  // namespace bulkhead
