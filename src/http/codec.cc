#include "http/codec.h"

#include <algorithm>
#include <boost/beast/core/buffers_range.hpp>
#include <boost/beast/http/basic_parser.hpp>
#include <boost/beast/http/message.hpp>
#include <boost/beast/http/serializer.hpp>
#include <boost/beast/http/string_body.hpp>

#include "common/check.h"

namespace bulkhead {
namespace {

namespace http = boost::beast::http;
using boost::beast::error_code;
using BeastText = boost::beast::string_view;

constexpr int kHttpVersion = 11;
// Beast throws on a field of 64 KiB.
constexpr std::uint32_t kMaxHeaderSize = 60 * 1024;

template <bool kIsRequest>
class BeastParser final : public HttpParser, private http::basic_parser<kIsRequest> {
 public:
  BeastParser(std::uint32_t max_header_size, boost::optional<std::uint64_t> max_body_size)
      : max_header_size_(max_header_size), max_body_size_(max_body_size.value_or(0)) {
    this->header_limit(max_header_size);
    this->body_limit(max_body_size);
  }

  Status parse(std::string& input) override {
    std::size_t offset = 0;
    error_code error;
    while (!error && offset < input.size() && !this->is_done()) {
      offset += this->put(boost::asio::const_buffer(&input[offset], input.size() - offset), error);
    }
    input.erase(0, offset);
    if (error == http::error::need_more) {
      // Beast does not bound the header of a chunk or the trailer.
      if (input.size() <= max_header_size_) return {};
      error = http::error::header_limit;
    }
    return error ? describe_error(error) : Status();
  }

  void handle_end_of_input() override {
    error_code ignored;
    if (this->is_header_done() && this->need_eof()) this->put_eof(ignored);
  }

  [[nodiscard]] bool is_complete() const override { return this->is_done(); }
  [[nodiscard]] bool is_keep_alive() const override { return this->keep_alive(); }

 private:
  [[nodiscard]] Status describe_error(const error_code& error) const {
    if (error == http::error::header_limit) {
      return make_error(StatusCode::kOutOfRange, "the HTTP header exceeds {} bytes",
                        max_header_size_);
    }
    if (error == http::error::body_limit) {
      return make_error(StatusCode::kResourceExhausted, "the HTTP body exceeds {} bytes",
                        max_body_size_);
    }
    return make_error(StatusCode::kInvalidArgument, "malformed HTTP message: {}", error.message());
  }

  void on_request_impl(http::verb, BeastText method, BeastText target, int, error_code&) override {
    message_.method = method;
    message_.target = target;
  }
  void on_response_impl(int status, BeastText, int, error_code&) override {
    message_.status = status;
  }
  void on_field_impl(http::field, BeastText name, BeastText value, error_code&) override {
    if (!has_ended_header_) message_.headers.emplace_back(name, value);
  }
  void on_header_impl(error_code&) override { has_ended_header_ = true; }
  std::size_t on_body_impl(BeastText body, error_code&) override {
    message_.body.append(body.data(), body.size());
    return body.size();
  }
  std::size_t on_chunk_body_impl(std::uint64_t, BeastText body, error_code& error) override {
    return on_body_impl(body, error);
  }
  void on_body_init_impl(const boost::optional<std::uint64_t>&, error_code&) override {}
  void on_chunk_header_impl(std::uint64_t, BeastText, error_code&) override {}
  void on_finish_impl(error_code&) override {}

  std::uint32_t max_header_size_;
  std::uint64_t max_body_size_;
  bool has_ended_header_ = false;  // Later fields are trailers, which are ignored.
};

bool is_safe_field(std::string_view text) {
  return text.size() < kMaxHeaderSize &&
         std::ranges::none_of(text, [](unsigned char byte) { return byte < ' ' || byte == 0x7f; });
}

template <bool kIsRequest>
std::string serialize_message(http::message<kIsRequest, http::string_body>& message) {
  std::string output;
  output.reserve(message.body().size() + 256);
  http::serializer<kIsRequest, http::string_body> serializer(message);
  error_code error;
  while (!serializer.is_done()) {
    const std::size_t previous_size = output.size();
    serializer.next(error, [&](error_code&, const auto& buffers) {
      for (const auto buffer : boost::beast::buffers_range_ref(buffers)) {
        output.append(static_cast<const char*>(buffer.data()), buffer.size());
      }
      serializer.consume(output.size() - previous_size);
    });
    BULKHEAD_CHECK(!error, "{}", error.message());
  }
  return output;
}

}  // namespace

std::unique_ptr<HttpParser> HttpParser::create_for_request(std::uint32_t max_header_size,
                                                           std::size_t max_body_size) {
  return std::make_unique<BeastParser<true>>(max_header_size, max_body_size);
}

std::unique_ptr<HttpParser> HttpParser::create_for_response() {
  return std::make_unique<BeastParser<false>>(kMaxHeaderSize, boost::none);
}

Result<std::string> serialize_request(HttpRequest request, std::string_view host) {
  if (!is_safe_field(request.target) || request.target.find(' ') != std::string::npos) {
    return absl::InvalidArgumentError("the request target is too long or not percent-encoded");
  }
  http::request<http::string_body> message;
  message.version(kHttpVersion);
  message.method_string(request.method);
  message.target(request.target);
  request.headers.emplace_back("Host", host);
  for (const auto& [name, value] : request.headers) {
    if (!is_safe_field(name) || !is_safe_field(value)) {
      return make_error(StatusCode::kInvalidArgument,
                        "header {} is too long or has a control character", name);
    }
    message.insert(name, value);
  }
  message.body() = std::move(request.body);
  message.prepare_payload();
  return serialize_message(message);
}

std::string serialize_response(HttpResponse response, bool is_keep_alive, bool is_header_only) {
  http::response<http::string_body> message;
  message.version(kHttpVersion);
  message.result(response.status);
  for (const auto& [name, value] : response.headers) {
    BULKHEAD_CHECK(is_safe_field(name) && is_safe_field(value), "header {}", name);
    message.insert(name, value);
  }
  message.keep_alive(is_keep_alive);
  message.content_length(response.body.size());
  if (!is_header_only) message.body() = std::move(response.body);
  return serialize_message(message);
}

}  // namespace bulkhead
