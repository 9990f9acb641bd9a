#include "controller/state/notice_list.h"

#include <spdlog/spdlog.h>

namespace bulkhead {

void NoticeList::post_notice(const std::string& subject, std::string text) {
  const Time now = runtime_.get_time();
  std::erase_if(notices_, [now](const auto& entry) { return entry.second.expires_at <= now; });
  if (notices_.size() >= kMaxCount && !notices_.contains(subject)) return;
  Notice& notice = notices_[subject];
  if (notice.text != text) spdlog::warn("{}", text);
  notice = {std::move(text), now + kLifetime};
}

std::vector<std::string> NoticeList::list_notices() const {
  std::vector<std::string> texts;
  for (const auto& [subject, notice] : notices_) {
    if (notice.expires_at > runtime_.get_time()) texts.push_back(notice.text);
  }
  return texts;
}

}  // namespace bulkhead
