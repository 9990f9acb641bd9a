#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "api/errors.h"
#include "api/token.h"
#include "api/zone_client.h"
#include "common/units.h"
#include "http/message.h"

// The schemas of docs/openapi.yaml.
namespace bulkhead {

// Keeps fields in the documented order.
using JsonView = nlohmann::ordered_json;

struct JsonField {
  const char* key;
  mutable JsonView value;  // Is moved out of an initializer list.
};

// JsonView's own constructor appends to a vector that deep-copies its values whenever it grows.
JsonView render_object(std::initializer_list<JsonField> fields);

template <typename Range, typename Render>
JsonView render_array(const Range& range, Render render) {
  JsonView array = JsonView::array();
  for (const auto& element : range) array.push_back(render(element));
  return array;
}

inline JsonView render_optional_text(const std::string& text) {
  return text.empty() ? JsonView() : JsonView(text);
}

JsonView render_error(const ApiError& error);
// Null unless the volume is soft-deleted.
JsonView render_purge_time(const pb::VolumeConfig& config);
JsonView render_volume(const std::string& zone, const pb::Volume& volume);
JsonView render_attachment(const ZoneAddresses& zone, const pb::Volume& volume);
JsonView render_kept_copies(const pb::Volume& volume);
JsonView render_recovery_entry(const std::string& zone, const pb::RecoveryEntry& entry);
JsonView render_recovery_status(const std::string& zone, const pb::RecoveryStatus& status);
JsonView render_stop_forecast(const std::string& zone, const pb::StopForecast& forecast,
                              const pb::ZoneStatus& status);
JsonView render_zone_summary(const pb::ZoneStatus& status);
JsonView render_server_list(const std::string& zone, const pb::ZoneStatus& status);
JsonView render_claims(const TokenClaims& claims);

// One line. Bytes that are not UTF-8, which errors may quote from a request, are replaced.
std::string format_json(const JsonView& value);

HttpResponse make_json_response(int http_status, const JsonView& body);
HttpResponse make_error_response(const ApiError& error);

}  // namespace bulkhead
