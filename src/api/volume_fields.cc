#include "api/volume_fields.h"

#include "common/names.h"
#include "common/volume_id.h"

namespace bulkhead {

std::string read_volume_name(JsonReader& body) {
  std::string name = body.get_string("name");
  body.record_error(check_name("volume name", name));
  // Commands take a name or an id in the same argument.
  if (parse_volume_id(name).ok()) {
    body.record_error(make_error(StatusCode::kInvalidArgument,
                                 "volume name '{}' is invalid: it has the form of a volume id",
                                 name));
  }
  return name;
}

// Small, because every replica stores them.
pb::VolumeAttributes::Labels read_labels(JsonReader& body) {
  constexpr int kMaxLabelCount = 16;
  constexpr std::size_t kMaxValueLength = 128;
  JsonReader fields = body.get_object("labels");
  pb::VolumeAttributes::Labels labels;
  for (const std::string& key : fields.list_keys()) {
    pb::VolumeAttributes::Label& label = *labels.add_entries();
    label.set_key(key);
    fields.record_error(check_name("label key", key));
    label.set_value(fields.get_string(key));
    fields.record_error(check_printable("a label's value", label.value(), kMaxValueLength));
  }
  body.record_error(fields.finish());
  if (labels.entries_size() > kMaxLabelCount) {
    body.record_error(make_error(StatusCode::kInvalidArgument,
                                 "field 'labels' has {} entries; the limit is {}",
                                 labels.entries_size(), kMaxLabelCount));
  }
  return labels;
}

}  // namespace bulkhead
