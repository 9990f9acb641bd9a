#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

namespace bulkhead {

std::string Arguments::get_text(const std::string& name) const {
  return has(name) ? std::string(absl::StripAsciiWhitespace(values_.at(name).back())) : "";
}

std::vector<std::string> Arguments::get_list(const std::string& name) const {
  return has(name) ? values_.at(name) : std::vector<std::string>();
}

IntegerParser make_integer_parser(int minimum, int maximum) {
  return [=](const std::string& text) -> Result<int> {
    int value = 0;
    if (absl::SimpleAtoi(text, &value) && value >= minimum && value <= maximum) return value;
    return make_error(StatusCode::kInvalidArgument, "expected an integer from {} to {}, not {:?}",
                      minimum, maximum, text);
  };
}

}  // namespace bulkhead
