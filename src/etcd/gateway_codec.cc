#include "etcd/gateway_codec.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <nlohmann/json.hpp>

namespace bulkhead {
namespace {

using Json = nlohmann::json;

// Returns an empty string for an omitted field, and null for one of another type.
const std::string* find_string(const Json& object, const char* name) {
  static const std::string kEmpty;
  const auto field = object.find(name);
  return field == object.end() ? &kEmpty : field->get_ptr<const std::string*>();
}

bool decode_bytes(const Json& object, const char* name, std::string& bytes) {
  const std::string* text = find_string(object, name);
  return text != nullptr && absl::Base64Unescape(*text, &bytes);
}

bool decode_revision(const Json& object, const char* name, std::int64_t& revision) {
  const std::string* text = find_string(object, name);
  return text != nullptr && absl::SimpleAtoi(*text, &revision);
}

bool decode_header(const Json& reply, std::int64_t& revision) {
  const auto header = reply.find("header");
  return header != reply.end() && decode_revision(*header, "revision", revision);
}

bool decode_flag(const Json& object, const char* name) {
  const auto field = object.find(name);
  return field != object.end() && *field == true;
}

Json parse_json(std::string_view body, const Json::parser_callback_t& filter = nullptr) {
  return Json::parse(body, filter, /*allow_exceptions=*/false);
}

Status make_malformed_error(std::string_view body) {
  return make_error(StatusCode::kInternal, "malformed reply from etcd: \"{}\"",
                    absl::CHexEscape(std::string(body.substr(0, 200))));
}

}  // namespace

std::string encode_range_request(const Etcd::RangeRequest& request) {
  return Json{{"key", absl::Base64Escape(request.start_key)},
              {"range_end", absl::Base64Escape(request.end_key)},
              {"limit", std::to_string(request.limit)},
              {"revision", std::to_string(request.revision)}}
      .dump();
}

// Base64 needs no escaping, and a JSON library would examine each byte of a storm's records.
std::string encode_transaction(const Etcd::Transaction& transaction) {
  std::string body = R"({"compare":[)";
  const char* separator = "";
  for (const Etcd::Condition& condition : transaction.conditions) {
    absl::StrAppend(&body, std::exchange(separator, ","), R"({"key":")",
                    absl::Base64Escape(condition.key), R"(","mod_revision":")",
                    condition.mod_revision, R"(","result":"EQUAL","target":"MOD"})");
  }
  body += R"(],"success":[)";
  separator = "";
  for (const Etcd::Operation& operation : transaction.operations) {
    absl::StrAppend(&body, std::exchange(separator, ","),
                    operation.is_delete ? R"({"request_delete_range":)" : R"({"request_put":)",
                    R"({"key":")", absl::Base64Escape(operation.key));
    if (!operation.is_delete)
      absl::StrAppend(&body, R"(","value":")", absl::Base64Escape(operation.value));
    body += R"("}})";
  }
  return body += "]}";
}

Result<Etcd::RangeReply> decode_range_reply(std::string_view body) {
  Etcd::RangeReply reply;
  bool are_entries_valid = true;
  bool is_in_entries = false;
  // Each entry is dropped from the JSON tree at once, where it takes five times the memory.
  const auto extract_entry = [&](int depth, Json::parse_event_t event, const Json& item) {
    if (depth == 1 && event == Json::parse_event_t::key) is_in_entries = item == "kvs";
    if (!is_in_entries || depth != 2 || event != Json::parse_event_t::object_end) return true;
    Etcd::Entry& entry = reply.entries.emplace_back();
    are_entries_valid &= decode_bytes(item, "key", entry.key) &&
                         decode_bytes(item, "value", entry.value) &&
                         decode_revision(item, "mod_revision", entry.mod_revision);
    return false;
  };
  const Json json = parse_json(body, extract_entry);
  // Whatever is left in "kvs" was not an object.
  if (!are_entries_valid || !decode_header(json, reply.revision) ||
      !json.value("kvs", Json::array()).empty()) {
    return make_malformed_error(body);
  }
  reply.has_more = decode_flag(json, "more");
  return reply;
}

Result<Etcd::TransactionReply> decode_transaction_reply(std::string_view body) {
  const Json json = parse_json(body);
  Etcd::TransactionReply reply{.succeeded = decode_flag(json, "succeeded")};
  if (!decode_header(json, reply.revision)) return make_malformed_error(body);
  return reply;
}

Status decode_gateway_error(const HttpResponse& response) {
  const Json json = parse_json(response.body);
  const auto code = json.find("code");
  // etcd 3.6 has only "message".
  const std::string* message = find_string(json, json.contains("message") ? "message" : "error");
  if (code == json.end() || !code->is_number_integer() || *code <= 0 ||
      *code > static_cast<int>(StatusCode::kUnauthenticated) || message == nullptr) {
    return make_error(StatusCode::kUnavailable, "HTTP status {}: {}", response.status,
                      get_message(make_malformed_error(response.body)));
  }
  return {code->get<StatusCode>(), *message};
}

}  // namespace bulkhead
