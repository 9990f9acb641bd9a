#pragma once

#include <map>
#include <string>
#include <vector>

#include "io/runtime.h"

namespace bulkhead {

// Conditions that wait for an operator, for the log and for `status`. A notice expires unless it is
// posted again.
class NoticeList {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds(10);
  static constexpr std::size_t kMaxCount = 20;

  explicit NoticeList(Runtime& runtime) : runtime_(runtime) {}

  // Replaces the notice about `subject`, and logs `text` if it is new.
  void post_notice(const std::string& subject, std::string text);
  void withdraw_notice(const std::string& subject) { notices_.erase(subject); }
  [[nodiscard]] std::vector<std::string> list_notices() const;

 private:
  struct Notice {
    std::string text;
    Time expires_at;
  };

  Runtime& runtime_;
  std::map<std::string, Notice> notices_;
};

}  // namespace bulkhead
