#include "api/revocation_file.h"

#include <absl/strings/str_split.h>

#include "api/token.h"
#include "common/files.h"

namespace bulkhead {
namespace {

// One token id follows on each line.
constexpr std::string_view kRevocationHeader = "bulkhead-revocations 1\n";

}  // namespace

Result<std::set<std::string>> RevocationFile::load_token_ids() const {
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(path_.parent_path()));
  const Result<std::string> content = read_file(path_);
  if (absl::IsNotFound(content.status())) return std::set<std::string>();
  BULKHEAD_RETURN_IF_ERROR(content.status());
  if (content->starts_with(kRevocationHeader)) {
    std::set<std::string> token_ids =
        absl::StrSplit(content->substr(kRevocationHeader.size()), '\n', absl::SkipEmpty());
    if (std::ranges::all_of(token_ids, [](const auto& id) { return check_token_id(id).ok(); })) {
      return token_ids;
    }
  }
  return make_error(StatusCode::kDataLoss,
                    "{} is damaged or from a later release: move it away, and the zones' copies "
                    "of the revoked tokens replace it",
                    path_.string());
}

void RevocationFile::save_token_ids(const std::set<std::string>& token_ids,
                                    absl::AnyInvocable<void(Status)> completion) {
  std::string content(kRevocationHeader);
  for (const std::string& id : token_ids) {
    if (check_token_id(id).ok()) content.append(id).push_back('\n');
  }
  writer_ = std::jthread([this, content = std::move(content),
                          completion = scope_.wrap(std::move(completion))]() mutable {
    loop_.post([status = write_file_atomically(path_, content),
                completion = std::move(completion)]() mutable { completion(status); });
  });
}

}  // namespace bulkhead
