#include "backup/s3_store.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <curl/curl.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <random>
#include <thread>

#include "backup/s3_reply.h"
#include "common/check.h"
#include "common/names.h"
#include "common/types.h"
#include "http/message.h"
#include "security/crypto.h"

namespace bulkhead::backup {
namespace {

constexpr std::size_t kMaxXmlReplySize = 8 * kMiB;  // A page has 1,000 keys of up to 1 KiB.
constexpr long kConnectTimeoutSeconds = 10;
constexpr long kIdleTimeoutSeconds = 30;
constexpr Duration kFirstRetryDelay = std::chrono::milliseconds(100);
constexpr Duration kMaxRetryDelay = std::chrono::seconds(5);
// An endpoint that has never answered is more likely wrong than restarting.
constexpr Duration kFirstReplyTimeout = std::chrono::seconds(3);
constexpr Duration kRetryTimeout = std::chrono::minutes(2);

using CurlHandle = std::unique_ptr<CURL, decltype(&curl_easy_cleanup)>;

struct S3Request {
  const char* method = "GET";
  std::string key;
  // Encoded and sorted by name, because libcurl 7.88 signs a query as it is written.
  std::string query;
  std::string_view body;
  std::size_t max_reply_size = kMaxXmlReplySize;
  std::string range;  // As in the Range header, without the unit. Empty for the whole object.
};

struct S3Reply {
  std::string body;
  std::size_t max_size = 0;
};

std::size_t append_reply_bytes(char* bytes, std::size_t, std::size_t size, void* context) {
  S3Reply& reply = *static_cast<S3Reply*>(context);
  if (size > reply.max_size - reply.body.size()) return 0;
  reply.body.append(bytes, size);
  return size;
}

Status to_transfer_error(CURLcode code, const char* detail) {
  constexpr std::array kTransientCodes{CURLE_COULDNT_RESOLVE_HOST, CURLE_COULDNT_CONNECT,
                                       CURLE_OPERATION_TIMEDOUT,   CURLE_SSL_CONNECT_ERROR,
                                       CURLE_PARTIAL_FILE,         CURLE_GOT_NOTHING,
                                       CURLE_SEND_ERROR,           CURLE_RECV_ERROR};
  return {std::ranges::count(kTransientCodes, code) > 0 ? StatusCode::kUnavailable
                                                        : StatusCode::kFailedPrecondition,
          *detail != '\0' ? detail : curl_easy_strerror(code)};
}

Status to_reply_error(long http_status, const S3Error& error) {
  const std::string cause = fmt::format("HTTP {} {} {}", http_status, error.code, error.message);
  if (error.code == "NoSuchKey") return absl::NotFoundError(cause);
  if (absl::StrContains(error.code, "QuotaExceeded")) return absl::ResourceExhaustedError(cause);
  if ((http_status >= 500 && http_status != 501) || http_status == 408 || http_status == 429 ||
      error.code == "RequestTimeout" || error.code == "XAmzContentSHA256Mismatch")
    return absl::UnavailableError(cause);
  if (http_status == 403) {
    return absl::PermissionDeniedError(
        cause + "\nCheck AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and the bucket's policy.");
  }
  return absl::FailedPreconditionError(
      cause + "\nCheck AWS_ENDPOINT_URL and AWS_REGION, and that the bucket exists.");
}

class S3Store final : public ObjectStore {
 public:
  S3Store(StoreLocation location, S3Options options)
      : location_(std::move(location)), options_(std::move(options)) {}

  Status put_object(const std::string& key, std::string_view content) override {
    return send_with_retries({.method = "PUT", .key = location_.path + key, .body = content})
        .status();
  }

  Result<std::string> get_object(const std::string& key, std::size_t max_size) override {
    Result<std::string> content = get_range(key, fmt::format("0-{}", max_size - 1), max_size);
    if (content.ok()) content->resize(std::min(content->size(), max_size));
    return content;
  }

  Result<std::string> get_object_suffix(const std::string& key, std::size_t max_size) override {
    Result<std::string> content = get_range(key, fmt::format("-{}", max_size), max_size);
    if (content.ok()) content->erase(0, content->size() - std::min(content->size(), max_size));
    return content;
  }

  Status remove_object(const std::string& key) override {
    const Status status =
        send_with_retries({.method = "DELETE", .key = location_.path + key}).status();
    return absl::IsNotFound(status) ? Status() : status;
  }

  Result<std::vector<std::string>> list_directory(const std::string& directory) override {
    const std::string prefix = location_.path + directory;
    const std::string query = "delimiter=%2F&list-type=2&prefix=" + encode_url_component(prefix);
    std::vector<std::string> names;
    for (std::string page_query;;) {
      BULKHEAD_ASSIGN_OR_RETURN(xml, send_with_retries({.query = page_query + query}));
      BULKHEAD_ASSIGN_OR_RETURN(page, parse_s3_list_page(xml, prefix));
      std::ranges::move(page.names, std::back_inserter(names));
      if (page.continuation_token.empty()) return names;
      page_query = "continuation-token=" + encode_url_component(page.continuation_token) + '&';
    }
  }

 private:
  // A store that ignores `range` returns the whole object.
  Result<std::string> get_range(const std::string& key, std::string range, std::size_t max_size) {
    Result<std::string> content = send_with_retries(
        {.key = location_.path + key, .max_reply_size = max_size, .range = std::move(range)});
    // Some stores answer 403 for a missing key unless the caller may list the whole bucket.
    if (absl::IsPermissionDenied(content.status()) && !is_listed(key).value_or(true))
      return absl::NotFoundError(content.status().message());
    return content;
  }

  // Every request is idempotent.
  Result<std::string> send_with_retries(const S3Request& request) {
    const Time start = std::chrono::steady_clock::now();
    for (Duration delay = kFirstRetryDelay;; delay = std::min(2 * delay, kMaxRetryDelay)) {
      CurlHandle handle = take_handle();
      Result<std::string> reply = send_request(handle.get(), request);
      return_handle(std::move(handle));
      if (reply.ok()) return reply;
      if (!absl::IsUnavailable(reply.status()) ||
          std::chrono::steady_clock::now() - start >
              (has_replied_ ? kRetryTimeout : kFirstReplyTimeout)) {
        return make_error(reply.status().code(), "{} s3://{}/{} at {} failed: {}", request.method,
                          location_.bucket, request.key, options_.endpoint,
                          get_message(reply.status()));
      }
      std::random_device random;
      std::this_thread::sleep_for(delay * std::uniform_real_distribution(0.5, 1.0)(random));
    }
  }

  Result<std::string> send_request(CURL* handle, const S3Request& request) {
    std::string url = options_.endpoint + '/' + location_.bucket;
    url += request.query.empty()
               ? '/' + absl::StrReplaceAll(encode_url_component(request.key), {{"%2F", "/"}})
               : '?' + request.query;
    // libcurl 7.88 does not send the payload's hash, which S3 requires, but signs one that it is
    // given. It signs an empty header wrongly, so "Expect:" cannot suppress that header.
    std::vector<std::string> headers{"x-amz-content-sha256: " +
                                     absl::BytesToHexString(compute_sha256(request.body))};
    if (!options_.session_token.empty()) {
      headers.push_back("x-amz-security-token: " + options_.session_token);
    }
    curl_easy_reset(handle);  // Keeps the connection.
    // Also an empty PUT must state its length.
    if (std::string_view(request.method) == "PUT") {
      headers.emplace_back("Content-Type: application/zstd");
      curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
      curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t(request.body.size()));
    }
    std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> header_list(nullptr,
                                                                            curl_slist_free_all);
    for (const std::string& header : headers) {
      header_list.reset(curl_slist_append(header_list.release(), header.c_str()));
      BULKHEAD_CHECK(header_list != nullptr);
    }
    if (!request.range.empty()) curl_easy_setopt(handle, CURLOPT_RANGE, request.range.c_str());
    S3Reply reply{.max_size = std::max(request.max_reply_size, kMaxXmlReplySize)};
    std::array<char, CURL_ERROR_SIZE> error_detail{};
    set_common_options(handle);
    curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
    curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method);
    curl_easy_setopt(handle, CURLOPT_HTTPHEADER, header_list.get());
    curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_reply_bytes);
    curl_easy_setopt(handle, CURLOPT_WRITEDATA, &reply);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_detail.data());
    const CURLcode code = curl_easy_perform(handle);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, nullptr);
    if (code != CURLE_OK) return to_transfer_error(code, error_detail.data());
    has_replied_ = true;
    long http_status = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &http_status);
    if (http_status / 100 == 2) return std::move(reply.body);
    if (http_status == 416) return std::string();  // The object is empty.
    return to_reply_error(http_status, parse_s3_error(reply.body));
  }

  void set_common_options(CURL* handle) const {
    curl_easy_setopt(handle, CURLOPT_AWS_SIGV4, ("aws:amz:" + options_.region + ":s3").c_str());
    curl_easy_setopt(handle, CURLOPT_USERNAME, options_.access_key_id.c_str());
    curl_easy_setopt(handle, CURLOPT_PASSWORD, options_.secret_access_key.c_str());
    if (!options_.ca_bundle.empty()) {
      curl_easy_setopt(handle, CURLOPT_CAINFO, options_.ca_bundle.c_str());
    }
    curl_easy_setopt(handle, CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    curl_easy_setopt(handle, CURLOPT_BUFFERSIZE, long{512 * kKiB});
    curl_easy_setopt(handle, CURLOPT_UPLOAD_BUFFERSIZE, long{512 * kKiB});
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kConnectTimeoutSeconds);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
    curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kIdleTimeoutSeconds);
  }

  CurlHandle take_handle() {
    const std::lock_guard lock(mutex_);
    if (idle_handles_.empty()) idle_handles_.emplace_back(curl_easy_init(), curl_easy_cleanup);
    CurlHandle handle = std::move(idle_handles_.back());
    idle_handles_.pop_back();
    BULKHEAD_CHECK(handle != nullptr);
    return handle;
  }

  void return_handle(CurlHandle handle) {
    const std::lock_guard lock(mutex_);
    idle_handles_.push_back(std::move(handle));
  }

  const StoreLocation location_;
  const S3Options options_;
  std::atomic<bool> has_replied_ = false;
  std::mutex mutex_;
  std::vector<CurlHandle> idle_handles_;
};

// Returns SCHEME://AUTHORITY.
Result<std::string> parse_endpoint(const std::string& text) {
  const std::size_t scheme_size = text.find("://");
  if (absl::StartsWithIgnoreCase(text, "http://") || absl::StartsWithIgnoreCase(text, "https://")) {
    std::string authority = text.substr(scheme_size + 3);
    if (authority.ends_with('/')) authority.pop_back();
    if (is_plain_name(absl::StrReplaceAll(authority, {{":", ""}, {"[", ""}, {"]", ""}}))) {
      return absl::AsciiStrToLower(text.substr(0, scheme_size + 3) + authority);
    }
  }
  // The text is not quoted, because it may hold a password.
  return make_error(StatusCode::kInvalidArgument,
                    "the S3 endpoint is {}\nSet AWS_ENDPOINT_URL to https://HOST[:PORT], as in "
                    "https://s3.eu-west-1.amazonaws.com.",
                    text.empty() ? "not set" : "malformed");
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> open_s3_store(const StoreLocation& location,
                                                   const S3Options& options) {
  S3Options checked_options = options;
  BULKHEAD_ASSIGN_OR_RETURN(endpoint, parse_endpoint(options.endpoint));
  checked_options.endpoint = endpoint;
  BULKHEAD_RETURN_IF_ERROR(check_name("AWS_REGION", options.region));
  if (options.access_key_id.empty() || options.secret_access_key.empty() ||
      !std::ranges::all_of(options.access_key_id + options.session_token, absl::ascii_isgraph)) {
    return absl::InvalidArgumentError(
        "the S3 credentials are missing or malformed\nSet AWS_ACCESS_KEY_ID and "
        "AWS_SECRET_ACCESS_KEY.");
  }
  static const CURLcode init_code = curl_global_init(CURL_GLOBAL_DEFAULT);
  if (init_code != CURLE_OK) return to_transfer_error(init_code, "");
  return std::make_unique<S3Store>(location, std::move(checked_options));
}

}  // namespace bulkhead::backup
