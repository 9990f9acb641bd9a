#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <string_view>

#include "http/message.h"

namespace bulkhead {

// What has been parsed of a request or a response.
struct ParsedMessage {
  std::string method;
  std::string target;
  int status = 0;
  HttpHeaders headers;
  std::string body;
};

// Parses one message incrementally.
class HttpParser {
 public:
  static std::unique_ptr<HttpParser> create_for_request(std::uint32_t max_header_size,
                                                        std::size_t max_body_size);
  // The caller bounds the body, which it may take piece by piece.
  static std::unique_ptr<HttpParser> create_for_response();
  virtual ~HttpParser() = default;

  // Removes the bytes that it has parsed from the front of `input`. Fails with kOutOfRange for an
  // oversized header, kResourceExhausted for an oversized body and otherwise kInvalidArgument.
  virtual Status parse(std::string& input) = 0;
  // Completes a message whose body ends with the connection.
  virtual void handle_end_of_input() = 0;

  [[nodiscard]] virtual bool is_complete() const = 0;
  [[nodiscard]] virtual bool is_keep_alive() const = 0;
  [[nodiscard]] ParsedMessage& get_message() { return message_; }

 protected:
  ParsedMessage message_;
};

// Fails if the target or a header has a control character, which could forge a further header.
Result<std::string> serialize_request(HttpRequest request, std::string_view host);
std::string serialize_response(HttpResponse response, bool is_keep_alive, bool is_header_only);

}  // namespace bulkhead
