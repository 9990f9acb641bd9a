#pragma once

#include <string>
#include <string_view>

#include "http/message.h"
#include "io/etcd.h"

// The bodies of etcd's JSON gateway: bytes are base64, 64-bit integers are strings, and fields with
// default values are omitted.
namespace bulkhead {

std::string encode_range_request(const Etcd::RangeRequest& request);
std::string encode_transaction(const Etcd::Transaction& transaction);

Result<Etcd::RangeReply> decode_range_reply(std::string_view body);
Result<Etcd::TransactionReply> decode_transaction_reply(std::string_view body);
// The gRPC status of a response other than 200.
Status decode_gateway_error(const HttpResponse& response);

}  // namespace bulkhead
