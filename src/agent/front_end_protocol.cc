#include "agent/front_end_protocol.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

namespace bulkhead {

Result<FrontEndProtocol> parse_front_end_protocol(std::string_view name) {
  const std::string value_name =
      absl::StrReplaceAll(absl::AsciiStrToUpper(std::string(name)), {{"-", "_"}});
  FrontEndProtocol protocol{};
  if (pb::AttachmentDocument::Protocol_Parse(value_name, &protocol)) return protocol;
  return make_error(StatusCode::kInvalidArgument,
                    "protocol {:?} is not nbd, vhost-user-blk or ublk", name);
}

std::string format_front_end_protocol(FrontEndProtocol protocol) {
  return absl::StrReplaceAll(absl::AsciiStrToLower(pb::AttachmentDocument::Protocol_Name(protocol)),
                             {{"_", "-"}});
}

}  // namespace bulkhead
