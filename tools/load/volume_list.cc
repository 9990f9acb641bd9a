#include "tools/load/volume_list.h"

#include <absl/strings/str_split.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

#include "client/attachment_document.h"
#include "common/files.h"
#include "tools/load/workload.h"

namespace bulkhead::load {
namespace {

constexpr double kNoWeight = -1;

Result<VolumeSpec> parse_volume(const std::string& line, std::vector<std::string>& groups) {
  VolumeSpec spec;
  std::string group;
  try {
    const auto fields = nlohmann::json::parse(line);
    spec.nbd_uri = fields.value("nbd_uri", "");
    spec.vhost_user_socket = fields.value("vhost_user_socket", "");
    spec.name = fields.value("id", spec.nbd_uri + spec.vhost_user_socket);
    spec.weight = fields.value("weight", kNoWeight);
    if (fields.contains("prefill_bytes")) spec.prefill_size = fields["prefill_bytes"];
    spec.sparse_prefill_size = fields.value("sparse_prefill_bytes", std::uint64_t{0});
    spec.mark_write_size = fields.value("mark_write_bytes", std::uint64_t{0});
    group = fields.value("group", "all");
  } catch (const nlohmann::json::exception& error) {
    return absl::InvalidArgumentError(error.what());
  }
  spec.group_index = std::ranges::find(groups, group) - groups.begin();
  if (spec.group_index == groups.size()) groups.push_back(group);
  if (spec.nbd_uri.empty() && spec.vhost_user_socket.empty()) {
    BULKHEAD_ASSIGN_OR_RETURN(document, parse_attachment_document(line));
    spec.attachment = to_volume_attachment(document);
  }
  return spec;
}

void assign_weights(std::vector<VolumeSpec>& volumes, double skew, std::uint64_t seed) {
  std::vector<VolumeSpec*> ranked;
  for (VolumeSpec& volume : volumes) {
    if (volume.weight < 0) ranked.push_back(&volume);
  }
  std::ranges::shuffle(ranked, RandomEngine(seed));
  double zipf_total = 0;
  for (std::size_t rank = 0; rank < ranked.size(); ++rank) {
    zipf_total += ranked[rank]->weight = std::pow(static_cast<double>(rank + 1), -skew);
  }
  // Their mean becomes 1, so that an explicit weight is a multiple of the average volume's.
  for (VolumeSpec* volume : ranked)
    volume->weight *= static_cast<double>(ranked.size()) / zipf_total;
  double total = 0;
  for (const VolumeSpec& volume : volumes) total += volume.weight;
  if (total == 0) return;
  for (VolumeSpec& volume : volumes) volume.weight /= total;
}

}  // namespace

Result<VolumeList> read_volume_list(const std::filesystem::path& path, double skew,
                                    std::uint64_t seed) {
  BULKHEAD_ASSIGN_OR_RETURN(text, read_file(path));
  VolumeList list;
  for (const absl::string_view line : absl::StrSplit(text, '\n', absl::SkipWhitespace())) {
    Result<VolumeSpec> spec = parse_volume(std::string(line), list.groups);
    if (!spec.ok()) {
      return make_error(StatusCode::kInvalidArgument, "{}: volume {}: {}", path.string(),
                        list.volumes.size() + 1, get_message(spec.status()));
    }
    list.volumes.push_back(*std::move(spec));
  }
  if (list.volumes.empty()) {
    return make_error(StatusCode::kInvalidArgument, "{} lists no volume", path.string());
  }
  assign_weights(list.volumes, skew, seed);
  return list;
}

}  // namespace bulkhead::load
