#include "api/names.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

namespace bulkhead {
namespace {

constexpr std::string_view kIdPrefix = "vol-";
constexpr std::string_view kCellField = "-0-";
constexpr std::size_t kNumberLength = 16;
constexpr std::size_t kMaxNameLength = 63;

bool is_name_character(unsigned char character) {
  return absl::ascii_isalnum(character) || character == '.' || character == '_' || character == '-';
}

}  // namespace

std::string format_volume_id(std::string_view zone, VolumeId number) {
  return fmt::format("{}{}{}{:016x}", kIdPrefix, zone, kCellField, number);
}

Result<RegionalVolumeId> parse_volume_id(std::string_view text) {
  constexpr std::size_t kFixedLength = kIdPrefix.size() + kCellField.size() + kNumberLength;
  if (text.size() > kFixedLength) {
    RegionalVolumeId id{std::string(text.substr(kIdPrefix.size(), text.size() - kFixedLength))};
    const std::string_view digits = text.substr(text.size() - kNumberLength);
    std::from_chars(digits.data(), digits.data() + digits.size(), id.number, 16);
    if (id.number != 0 && format_volume_id(id.zone, id.number) == text) return id;
  }
  return make_error(StatusCode::kInvalidArgument, "'{}' is not a volume id such as {}", text,
                    format_volume_id("a", 0x5f3a9c0e12d4b768));
}

Status check_name(std::string_view field, std::string_view name) {
  if (!name.empty() && name.size() <= kMaxNameLength && absl::ascii_isalnum(name.front()) &&
      std::ranges::all_of(name, is_name_character)) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument,
                    "{} '{}' is invalid: use 1 to {} letters, digits, '.', '_' or '-', beginning "
                    "with a letter or digit",
                    field, name, kMaxNameLength);
}

Status check_printable(std::string_view field, std::string_view text, std::size_t max_length) {
  if (!text.empty() && text.size() <= max_length &&
      std::ranges::all_of(text, absl::ascii_isprint)) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument, "{} must be 1 to {} printable ASCII characters",
                    field, max_length);
}

}  // namespace bulkhead
