#pragma once

#include <absl/strings/ascii.h>

#include <algorithm>
#include <optional>
#include <string_view>

#include "protocol/controller_record.pb.h"

namespace bulkhead {

// Without `value`, any value matches. Spaces around a key or a value do not count, because no
// listing shows them.
inline bool has_label(const pb::VolumeRecord& volume, std::string_view key,
                      std::optional<std::string_view> value) {
  const auto is_equal = [](std::string_view left, std::string_view right) {
    const auto strip = [](std::string_view text) {
      return absl::StripAsciiWhitespace(absl::string_view(text.data(), text.size()));
    };
    return strip(left) == strip(right);
  };
  return std::ranges::any_of(volume.attributes().labels().entries(), [&](const auto& label) {
    return is_equal(label.key(), key) && (!value || is_equal(label.value(), *value));
  });
}

}  // namespace bulkhead
