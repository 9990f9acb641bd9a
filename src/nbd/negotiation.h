#pragma once

#include <string>
#include <vector>

#include "nbd/parser.h"

namespace bulkhead::nbd {

// The server's side of the fixed newstyle handshake, for one export. It does no I/O.
class Negotiation {
 public:
  enum class Outcome { kContinue, kTransmit, kClose };

  // The export answers to each of `names` and to the empty name. It is listed under the first.
  explicit Negotiation(std::vector<std::string> names) : names_(std::move(names)) {}

  static std::string make_greeting();
  void handle_client_flags(ClientFlags flags) { omits_zeroes_ = flags.omits_zeroes; }
  void set_read_only(bool is_read_only) { is_read_only_ = is_read_only; }
  // Appends the replies to `output`.
  Outcome handle_option(const Option& option, std::uint64_t export_size, std::string& output);

  [[nodiscard]] bool has_structured_replies() const { return has_structured_replies_; }
  [[nodiscard]] bool has_allocation_context() const { return has_allocation_context_; }

  void save_state(pb::SavedConnection& saved) const;
  void restore_state(const pb::SavedConnection& saved);

 private:
  class ReplyWriter;

  Outcome handle_export_name(const Option& option, std::uint64_t export_size, std::string& output);
  bool handle_info(FieldReader fields, std::uint64_t export_size, ReplyWriter& replies) const;
  bool handle_meta_context(FieldReader fields, bool is_listing, ReplyWriter& replies) const;
  bool check_export_request(const FieldReader& fields, std::string_view name,
                            ReplyWriter& replies) const;
  [[nodiscard]] bool has_name(std::string_view name) const;
  [[nodiscard]] std::uint16_t get_export_flags() const;

  std::vector<std::string> names_;
  bool is_read_only_ = false;
  bool omits_zeroes_ = false;
  bool has_structured_replies_ = false;
  bool has_allocation_context_ = false;
};

}  // namespace bulkhead::nbd
