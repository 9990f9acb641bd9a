#include "nbd/negotiation.h"

#include <algorithm>

namespace bulkhead::nbd {
namespace {

constexpr std::size_t kExportNamePaddingSize = 124;

}  // namespace

class Negotiation::ReplyWriter {
 public:
  ReplyWriter(OptionCode code, std::string& output) : code_(code), output_(output) {}

  void write(OptionReply type, std::string_view data = {}) {
    append_integers(output_, kOptionReplyMagic, code_, type,
                    static_cast<std::uint32_t>(data.size()));
    output_ += data;
  }

 private:
  OptionCode code_;
  std::string& output_;
};

std::string Negotiation::make_greeting() {
  return encode_integers(kGreetingMagic, kOptionMagic,
                         std::uint16_t{kHandshakeFixedNewstyle | kHandshakeNoZeroes});
}

Negotiation::Outcome Negotiation::handle_option(const Option& option, std::uint64_t export_size,
                                                std::string& output) {
  if (option.code == OptionCode::kExportName) {
    return handle_export_name(option, export_size, output);
  }
  ReplyWriter replies(option.code, output);
  // Even a failed selection replaces the earlier one.
  if (option.code == OptionCode::kSetMetaContext) has_allocation_context_ = false;
  if (option.is_too_large) {
    replies.write(OptionReply::kErrorTooBig, "the option's data exceeds 64 KiB");
    return Outcome::kContinue;
  }
  const bool takes_no_data =
      option.code == OptionCode::kList || option.code == OptionCode::kStructuredReply;
  if (takes_no_data && !option.data.empty()) {
    replies.write(OptionReply::kErrorInvalid, "this option takes no data");
    return Outcome::kContinue;
  }

  const FieldReader fields(option.data.as_string_view());
  switch (option.code) {
    case OptionCode::kAbort:
      replies.write(OptionReply::kAck);
      return Outcome::kClose;
    case OptionCode::kList:
      replies.write(OptionReply::kServer,
                    encode_integers(static_cast<std::uint32_t>(names_[0].size())) + names_[0]);
      replies.write(OptionReply::kAck);
      break;
    case OptionCode::kInfo:
      handle_info(fields, export_size, replies);
      break;
    case OptionCode::kGo:
      if (handle_info(fields, export_size, replies)) return Outcome::kTransmit;
      break;
    case OptionCode::kStructuredReply:
      has_structured_replies_ = true;
      replies.write(OptionReply::kAck);
      break;
    case OptionCode::kListMetaContext:
      handle_meta_context(fields, /*is_listing=*/true, replies);
      break;
    case OptionCode::kSetMetaContext:
      has_allocation_context_ = handle_meta_context(fields, /*is_listing=*/false, replies);
      break;
    default:
      replies.write(OptionReply::kErrorUnsupported, "this option is not supported");
  }
  return Outcome::kContinue;
}

void Negotiation::save_state(pb::SavedConnection& saved) const {
  saved.set_omits_zeroes(omits_zeroes_);
  saved.set_has_structured_replies(has_structured_replies_);
  saved.set_has_allocation_context(has_allocation_context_);
}

void Negotiation::restore_state(const pb::SavedConnection& saved) {
  omits_zeroes_ = saved.omits_zeroes();
  has_structured_replies_ = saved.has_structured_replies();
  has_allocation_context_ = saved.has_allocation_context();
}

// This option has no way to report an error but to close.
Negotiation::Outcome Negotiation::handle_export_name(const Option& option,
                                                     std::uint64_t export_size,
                                                     std::string& output) {
  if (option.is_too_large || !has_name(option.data.as_string_view())) return Outcome::kClose;
  append_integers(output, export_size, get_export_flags());
  if (!omits_zeroes_) output.append(kExportNamePaddingSize, '\0');
  return Outcome::kTransmit;
}

// Returns whether the option succeeded.
bool Negotiation::handle_info(FieldReader fields, std::uint64_t export_size,
                              ReplyWriter& replies) const {
  const std::string_view name = fields.read_string();
  // The requested types do not matter: a client must ignore information that it did not request.
  fields.read_bytes(sizeof(InfoType) * fields.read<std::uint16_t>());
  if (!check_export_request(fields, name, replies)) return false;
  replies.write(OptionReply::kInfo,
                encode_integers(InfoType::kExport, export_size, get_export_flags()));
  replies.write(OptionReply::kInfo, encode_integers(InfoType::kBlockSize, std::uint32_t{1},
                                                    std::uint32_t{kBlockSize}, kMaxPayloadSize));
  replies.write(OptionReply::kAck);
  return true;
}

// Returns whether the queries match the allocation context.
bool Negotiation::handle_meta_context(FieldReader fields, bool is_listing,
                                      ReplyWriter& replies) const {
  if (!is_listing && !has_structured_replies_) {
    replies.write(OptionReply::kErrorInvalid, "negotiate structured replies first");
    return false;
  }
  const std::string_view name = fields.read_string();
  const auto query_count = fields.read<std::uint32_t>();
  bool is_match = is_listing && query_count == 0;
  for (std::uint32_t index = 0; index < query_count && !fields.has_overrun(); ++index) {
    const std::string_view query = fields.read_string();
    is_match |= query == kAllocationContext || (is_listing && query == "base:");
  }
  if (!check_export_request(fields, name, replies)) return false;
  if (is_match) {
    replies.write(
        OptionReply::kMetaContext,
        encode_integers(is_listing ? 0 : kAllocationContextId).append(kAllocationContext));
  }
  replies.write(OptionReply::kAck);
  return is_match;
}

bool Negotiation::check_export_request(const FieldReader& fields, std::string_view name,
                                       ReplyWriter& replies) const {
  if (!fields.is_complete()) {
    replies.write(OptionReply::kErrorInvalid, "the option's fields do not match its length");
    return false;
  }
  if (!has_name(name)) {
    replies.write(OptionReply::kErrorUnknownExport, "unknown export; use the empty name");
    return false;
  }
  return true;
}

bool Negotiation::has_name(std::string_view name) const {
  return name.empty() || std::ranges::find(names_, name) != names_.end();
}

std::uint16_t Negotiation::get_export_flags() const {
  return kExportHasFlags | kExportFlush | kExportFua | kExportTrim | kExportWriteZeroes |
         kExportMultiConnection | kExportFastZero | (is_read_only_ ? kExportReadOnly : 0) |
         (has_structured_replies_ ? kExportDontFragment : 0);
}

}  // namespace bulkhead::nbd
