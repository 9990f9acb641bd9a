#include "common/volume_id.h"

#include <charconv>

namespace bulkhead {
namespace {

constexpr std::string_view kIdPrefix = "vol-";
constexpr std::string_view kCellField = "-0-";
constexpr std::size_t kNumberLength = 16;

std::string& get_logged_zone() {
  static std::string zone = "*";
  return zone;
}

}  // namespace

std::string format_volume_id(std::string_view zone, VolumeId number) {
  return fmt::format("{}{}{}{:016x}", kIdPrefix, zone, kCellField, number);
}

Result<RegionalVolumeId> parse_volume_id(std::string_view text) {
  constexpr std::size_t kFixedLength = kIdPrefix.size() + kCellField.size() + kNumberLength;
  if (text.size() > kFixedLength) {
    const std::string_view digits = text.substr(text.size() - kNumberLength);
    std::uint64_t number = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), number, 16);
    RegionalVolumeId id{std::string(text.substr(kIdPrefix.size(), text.size() - kFixedLength)),
                        VolumeId(number)};
    if (id.number != 0 && format_volume_id(id.zone, id.number) == text) return id;
  }
  return make_error(StatusCode::kInvalidArgument, "'{}' is not a volume id such as {}", text,
                    format_volume_id("a", VolumeId(0x5f3a9c0e12d4b768)));
}

std::string format_volume_id(VolumeId number) {
  return format_volume_id(get_logged_zone(), number);
}

void set_logged_zone(std::string_view zone) { get_logged_zone() = zone; }

}  // namespace bulkhead
