#include "controller/volumes/deleted_volumes.h"

#include "controller/status/zone_views.h"

namespace bulkhead {

const pb::VolumeRecord* find_soft_deleted_volume(const VolumeTable& table,
                                                 const std::string& tenant,
                                                 const std::string& name) {
  const auto& volumes = table.get_tenant_usage(tenant).soft_deleted_volumes;
  for (auto entry = volumes.rbegin(); entry != volumes.rend(); ++entry) {
    if (const pb::VolumeRecord* record = table.find(entry->second); record->name() == name)
      return record;
  }
  return nullptr;
}

pb::VolumePage list_soft_deleted_volumes(const ZoneState& zone,
                                         const pb::ControllerRequest& request) {
  constexpr int kMaxPairCount = 1000;
  const pb::ListDeletedVolumes& list = request.list_deleted_volumes();
  const VolumeTable::DeletionOrder& volumes =
      request.is_operator() && list.includes_all_tenants()
          ? zone.volumes.get_soft_deleted_volumes()
          : zone.volumes.get_tenant_usage(request.tenant()).soft_deleted_volumes;
  const auto end = list.last_time() == 0
                       ? volumes.end()
                       : volumes.upper_bound({list.last_time(), VolumeId(list.last_id())});
  pb::VolumePage page;
  int pair_count = 0;
  for (auto entry = std::make_reverse_iterator(end); entry != volumes.rend(); ++entry) {
    if (pair_count >= kMaxPairCount) {
      page.set_next_page_token(fmt::format("{}-{}", entry->first, entry->second));
      break;
    }
    const pb::VolumeRecord& record = *zone.volumes.find(entry->second);
    if (!list.name().empty() && record.name() != list.name()) continue;
    *page.add_volumes() = describe_volume(zone, record, ClientRole::kNone);
    pair_count += std::max(1, page.volumes().rbegin()->segments_size());
  }
  return page;
}

}  // namespace bulkhead
