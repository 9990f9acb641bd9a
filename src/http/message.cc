#include "http/message.h"

#include <boost/beast/core/string.hpp>
#include <boost/url.hpp>
#include <boost/url/src.hpp>

namespace bulkhead {

std::optional<std::string_view> find_header(const HttpHeaders& headers, std::string_view name) {
  for (const auto& [header_name, value] : headers) {
    if (boost::beast::iequals(header_name, name)) return value;
  }
  return std::nullopt;
}

Result<HttpTarget> parse_target(std::string_view target) {
  const auto url = boost::urls::parse_origin_form(target);
  if (!url) {
    return absl::InvalidArgumentError("the request target is not a percent-encoded absolute path");
  }
  HttpTarget result;
  for (std::string segment : url->segments()) result.segments.push_back(std::move(segment));
  for (const auto& parameter : url->params()) {
    if (parameter.key.empty()) continue;
    if (!result.query.emplace(parameter.key, parameter.value).second) {
      return make_error(StatusCode::kInvalidArgument, "query parameter '{}' is repeated",
                        parameter.key);
    }
  }
  return result;
}

std::string encode_url_component(std::string_view text) {
  return boost::urls::encode(text, boost::urls::unreserved_chars);
}

}  // namespace bulkhead
