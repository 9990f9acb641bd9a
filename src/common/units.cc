#include "common/units.h"

#include <absl/numeric/int128.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/chrono.h>

#include <array>
#include <limits>
#include <optional>
#include <utility>

namespace bulkhead {
namespace {

constexpr std::size_t kMaxTextLength = 64;
constexpr std::size_t kMaxDigitCount = 20;
constexpr std::string_view kPrefixes = "kmgtp";

// The exact decimal number numerator / denominator, and the text after it without spaces.
struct Quantity {
  absl::uint128 numerator = 0;
  absl::uint128 denominator = 1;
  std::string unit;

  [[nodiscard]] std::string get_lowercase_unit() const { return absl::AsciiStrToLower(unit); }
};

// Describes one kind of value in error messages.
struct Syntax {
  std::string_view name;
  std::string_view examples;

  [[nodiscard]] Status reject(std::string_view text, std::string_view reason) const {
    return make_error(StatusCode::kInvalidArgument, "invalid {} {:?}: {}; write it like {}", name,
                      text.substr(0, kMaxTextLength), reason, examples);
  }
};

constexpr Syntax kSizeSyntax{"size", "64MiB, 64M or 1.5 GiB"};
constexpr Syntax kRateSyntax{"rate", "10Gbit or 50MiB/s"};
constexpr Syntax kDurationSyntax{"duration", "250ms, 1.5s, 10m, 12h or 30d"};
constexpr Syntax kBudgetSyntax{"budget", "20%, 50MiB/s or 0"};

// Also removes the no-break spaces that text copied from a document contains.
std::string strip_spaces(std::string_view text) {
  std::string result = absl::StrReplaceAll(std::string(text), {{"\u00a0", " "}, {"\u202f", " "}});
  absl::StripAsciiWhitespace(&result);
  return result;
}

Result<Quantity> parse_quantity(std::string_view text, const Syntax& syntax) {
  if (text.size() > kMaxTextLength) return syntax.reject(text, "the text is too long");
  const std::string stripped = strip_spaces(text);
  if (stripped.starts_with('-')) return syntax.reject(text, "it must not be negative");

  Quantity quantity;
  std::size_t index = 0;
  std::size_t digit_count = 0;
  bool is_in_fraction = false;
  for (; index < stripped.size(); ++index) {
    const char character = stripped[index];
    if (character == ',') {
      return syntax.reject(text, "a comma is ambiguous as a decimal or thousands separator");
    }
    if (character == '.' && !std::exchange(is_in_fraction, true)) continue;
    if (!absl::ascii_isdigit(character)) break;
    if (++digit_count > kMaxDigitCount) return syntax.reject(text, "it has too many digits");
    quantity.numerator = quantity.numerator * 10 + (character - '0');
    if (is_in_fraction) quantity.denominator *= 10;
  }
  if (digit_count == 0) return syntax.reject(text, "it must start with a number");
  quantity.unit = stripped.substr(index);
  std::erase_if(quantity.unit, [](char character) { return absl::ascii_isspace(character); });
  return quantity;
}

// Returns quantity * multiplier / divisor, rounded to the nearest integer.
Result<std::uint64_t> scale_quantity(const Quantity& quantity, std::uint64_t multiplier,
                                     std::uint64_t divisor, std::string_view text,
                                     const Syntax& syntax) {
  const absl::uint128 denominator = quantity.denominator * divisor;
  const absl::uint128 value = (quantity.numerator * multiplier + denominator / 2) / denominator;
  if (value > std::numeric_limits<std::int64_t>::max()) {
    return syntax.reject(text, "the value is too large");
  }
  if (value == 0 && quantity.numerator != 0) return syntax.reject(text, "the value is too small");
  return static_cast<std::uint64_t>(value);
}

// `prefix` is "", "k", "ki", "m", ... A prefix without "i" is a power of `base`.
std::optional<std::uint64_t> get_prefix_multiplier(std::string_view prefix, std::uint64_t base) {
  if (prefix.empty()) return 1;
  const std::size_t index = kPrefixes.find(prefix.front());
  if (index == std::string_view::npos) return std::nullopt;
  if (prefix.substr(1) == "i") {
    base = 1024;
  } else if (prefix.size() > 1) {
    return std::nullopt;
  }
  std::uint64_t multiplier = base;
  for (std::size_t power = 0; power < index; ++power) multiplier *= base;
  return multiplier;
}

bool remove_suffix(std::string& text, std::initializer_list<std::string_view> suffixes) {
  for (const std::string_view suffix : suffixes) {
    if (!text.ends_with(suffix)) continue;
    text.resize(text.size() - suffix.size());
    return true;
  }
  return false;
}

// As in dd and GNU coreutils, "M" and "MiB" are binary and "MB" is decimal.
std::optional<std::uint64_t> get_byte_multiplier(std::string lowercase_unit) {
  const bool has_byte_suffix = remove_suffix(lowercase_unit, {"bytes", "byte", "b"});
  return get_prefix_multiplier(lowercase_unit, has_byte_suffix ? 1000 : 1024);
}

// Whether people write `unit` both for bits and for bytes: "10G", "10GB" and "10GBPS" are all
// common names of a 10 Gbit/s link. convert_to_rate() refuses "mb/s" itself.
bool is_ambiguous_rate_unit(const std::string& unit) {
  std::string prefix = absl::AsciiStrToLower(unit);
  const bool is_per_second = remove_suffix(prefix, {"ps", "/second", "/sec", "/s"});
  const bool has_letter_b = remove_suffix(prefix, {"b"});
  if (prefix.empty() || !get_prefix_multiplier(prefix, 1000)) return false;
  if (!has_letter_b) return true;
  const bool has_lowercase_b = unit[prefix.size()] == 'b';
  if (prefix.ends_with('i')) return has_lowercase_b && absl::ascii_isupper(unit.front());
  return !has_lowercase_b && (!is_per_second || unit.ends_with("PS"));
}

Status check_rate_unit(std::string_view text, const Syntax& syntax) {
  BULKHEAD_ASSIGN_OR_RETURN(quantity, parse_quantity(text, syntax));
  if (!is_ambiguous_rate_unit(quantity.unit)) return {};
  return syntax.reject(text, "the unit could mean bits or bytes");
}

Result<std::uint64_t> convert_to_rate(const Quantity& quantity, std::string_view text,
                                      const Syntax& syntax) {
  std::string unit = quantity.get_lowercase_unit();
  const bool is_abbreviated = remove_suffix(unit, {"ps"});
  if (!is_abbreviated) remove_suffix(unit, {"/second", "/sec", "/s"});

  bool is_in_bits = remove_suffix(unit, {"bits", "bit"});
  const bool has_lowercase_b = unit.ends_with('b') && quantity.unit[unit.size() - 1] == 'b';
  if (!is_in_bits && has_lowercase_b && !unit.ends_with("ib")) {
    // "Gbps" and "Gb/s" are bits by convention, but "mb/s" is commonly typed for bytes.
    if (!is_abbreviated && !absl::ascii_isupper(quantity.unit.front())) {
      return syntax.reject(text, "the unit could mean bits or bytes");
    }
    is_in_bits = remove_suffix(unit, {"b"});
  }
  const auto multiplier =
      is_in_bits ? get_prefix_multiplier(unit, 1000) : get_byte_multiplier(unit);
  if (!multiplier) return syntax.reject(text, "the unit is unknown");
  return scale_quantity(quantity, *multiplier, is_in_bits ? 8 : 1, text, syntax);
}

std::optional<Duration> get_duration_unit(std::string_view unit) {
  using std::chrono::hours;
  static constexpr auto kUnits = std::to_array<std::pair<std::string_view, Duration>>({
      {" ns ", std::chrono::nanoseconds(1)},
      {" us \u00b5s ", std::chrono::microseconds(1)},
      {" ms msec millisecond milliseconds ", std::chrono::milliseconds(1)},
      {" s sec secs second seconds ", std::chrono::seconds(1)},
      {" m min mins minute minutes ", std::chrono::minutes(1)},
      {" h hr hrs hour hours ", hours(1)},
      {" d day days ", hours(24)},
  });
  const std::string word = fmt::format(" {} ", unit);
  for (const auto& [names, length] : kUnits) {
    if (names.find(word) != std::string_view::npos) return length;
  }
  return std::nullopt;
}

// At most two decimal places, without trailing zeros.
std::string format_decimal(double value) {
  std::string text = fmt::format("{:.2f}", value);
  text.resize(text.find_last_not_of('0') + 1);
  if (text.ends_with('.')) text.pop_back();
  return text;
}

}  // namespace

Result<std::uint64_t> parse_size(std::string_view text) {
  BULKHEAD_ASSIGN_OR_RETURN(quantity, parse_quantity(text, kSizeSyntax));
  const auto multiplier = get_byte_multiplier(quantity.get_lowercase_unit());
  if (!multiplier) return kSizeSyntax.reject(text, "the unit is unknown");
  if (*multiplier == 1 && quantity.denominator != 1) {
    return kSizeSyntax.reject(text, "a fraction needs a unit");
  }
  return scale_quantity(quantity, *multiplier, 1, text, kSizeSyntax);
}

Result<std::uint64_t> parse_rate(std::string_view text) {
  BULKHEAD_RETURN_IF_ERROR(check_rate_unit(text, kRateSyntax));
  BULKHEAD_ASSIGN_OR_RETURN(quantity, parse_quantity(text, kRateSyntax));
  if (quantity.unit.empty() && quantity.numerator != 0)
    return kRateSyntax.reject(text, "the unit is missing");
  return convert_to_rate(quantity, text, kRateSyntax);
}

Result<Duration> parse_duration(std::string_view text) {
  BULKHEAD_ASSIGN_OR_RETURN(quantity, parse_quantity(text, kDurationSyntax));
  if (quantity.unit.empty()) {
    if (quantity.numerator == 0) return Duration::zero();
    return kDurationSyntax.reject(text, "the unit is missing");
  }
  const auto unit = get_duration_unit(quantity.get_lowercase_unit());
  if (!unit) return kDurationSyntax.reject(text, "the unit is unknown");
  BULKHEAD_ASSIGN_OR_RETURN(count,
                            scale_quantity(quantity, unit->count(), 1, text, kDurationSyntax));
  return Duration(count);
}

Result<Budget> parse_budget(std::string_view text) {
  BULKHEAD_RETURN_IF_ERROR(check_rate_unit(text, kBudgetSyntax));
  return parse_stored_budget(text);
}

Result<Budget> parse_stored_budget(std::string_view text) {
  BULKHEAD_ASSIGN_OR_RETURN(quantity, parse_quantity(text, kBudgetSyntax));
  if (quantity.unit == "%") {
    const absl::uint128 whole = quantity.denominator * 100;
    if (quantity.numerator > whole) return kBudgetSyntax.reject(text, "it exceeds 100%");
    return Budget{.is_fraction = true,
                  .value = static_cast<double>(quantity.numerator) / static_cast<double>(whole)};
  }
  if (quantity.unit.empty() && quantity.numerator != 0) {
    return kBudgetSyntax.reject(text, "a number without a unit could be a percentage or a rate");
  }
  BULKHEAD_ASSIGN_OR_RETURN(rate, convert_to_rate(quantity, text, kBudgetSyntax));
  return Budget{.is_fraction = false, .value = static_cast<double>(rate)};
}

std::string format_size(std::uint64_t bytes) {
  static constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB", "PiB"};
  auto value = static_cast<double>(bytes);
  std::size_t index = 0;
  for (; value >= 1024 && index + 1 < kUnits.size(); ++index) value /= 1024;
  return fmt::format("{} {}", format_decimal(value), kUnits[index]);
}

std::string format_duration(Duration duration) {
  if (duration == Duration::zero()) return "0s";
  for (const char* name : {"d", "h", "m", "s", "ms", "us"}) {
    const double value = to_seconds(duration) / to_seconds(*get_duration_unit(name));
    if (std::abs(value) >= 1) return format_decimal(value) + name;
  }
  return fmt::format("{}ns", duration.count());
}

std::string format_wall_time(WallTime time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(std::chrono::system_clock::to_time_t(time)));
}

}  // namespace bulkhead
