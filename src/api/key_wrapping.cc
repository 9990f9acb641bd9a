#include "api/key_wrapping.h"

#include <deque>

#include "common/volume_id.h"

namespace bulkhead {
namespace {

constexpr std::uint32_t kSearchPageSize = 1000;

// Unwraps an earlier key of the tenant before it wraps a new one.
class CheckedWrap : public std::enable_shared_from_this<CheckedWrap> {
 public:
  CheckedWrap(CallPointer call, ZoneClient& zone, std::string tenant, const DataKey& key,
              WrapCallback on_done)
      : call_(std::move(call)),
        own_zone_(zone),
        tenant_(std::move(tenant)),
        key_(key),
        on_done_(std::move(on_done)),
        remaining_zones_{&zone} {
    for (auto& [name, other] : call_->context.zones) {
      // A sick zone must not delay the calls to another.
      if (&other != &zone && call_->context.revocations->is_zone_answering(name))
        remaining_zones_.push_back(&other);
    }
  }

  void start() {
    KeyService& service = call_->context.key_service;
    if (!service.uses_vault()) return wrap_key();
    const pb::WrappedKey* last_key = service.find_last_vault_key(tenant_);
    if (last_key == nullptr) return search_zone("");
    service.unwrap_key(make_key_call(*call_, tenant_), *last_key,
                       [self = shared_from_this()](const Result<DataKey>& key) {
                         // After a destruction on purpose, no volume may need the key any more.
                         if (absl::IsFailedPrecondition(key.status())) return self->search_zone("");
                         key.ok() ? self->wrap_key() : self->on_done_(key.status());
                       });
  }

 private:
  void search_zone(const std::string& page_token) {
    if (remaining_zones_.empty()) return wrap_key();
    ZoneClient& zone = *remaining_zones_.front();
    pb::ControllerRequest request = call_->make_controller_request();
    request.mutable_list_volumes()->mutable_filter()->set_tenant(tenant_);
    request.mutable_list_volumes()->set_page_size(kSearchPageSize);
    request.mutable_list_volumes()->set_page_token(page_token);
    zone.call_controller(std::move(request),
                         &zone == &own_zone_ ? call_->make_ticket() : call_->make_short_ticket(),
                         std::bind_front(&CheckedWrap::handle_page, shared_from_this()));
  }

  void handle_page(const Result<pb::ControllerReply>& reply) {
    if (!reply.ok() && remaining_zones_.front() == &own_zone_) return on_done_(reply.status());
    if (reply.ok()) {
      for (const pb::Volume& volume : reply->page().volumes()) {
        if (volume.config().wrapped_key().provider() == pb::WrappedKey::VAULT)
          return check_volume(volume.config());
      }
      if (const std::string& token = reply->page().next_page_token(); !token.empty())
        return search_zone(token);
    }
    remaining_zones_.pop_front();
    search_zone("");
  }

  void check_volume(const pb::VolumeConfig& config) {
    const std::string id =
        format_volume_id(remaining_zones_.front()->get_name(), VolumeId(config.volume_id()));
    call_->context.key_service.unwrap_key(
        make_key_call(*call_, tenant_), config.wrapped_key(),
        [self = shared_from_this(), id](const Result<DataKey>& key) {
          if (key.ok()) return self->wrap_key();
          if (!absl::IsFailedPrecondition(key.status())) return self->on_done_(key.status());
          self->on_done_(make_error(
              StatusCode::kFailedPrecondition,
              "no key of tenant {} is wrapped while that of volume {} cannot be unwrapped: restore "
              "Vault, or delete the volume if its key was destroyed on purpose. {}",
              self->tenant_, id, get_message(key.status())));
        });
  }

  void wrap_key() {
    call_->context.key_service.wrap_key(make_key_call(*call_, tenant_), key_, std::move(on_done_));
  }

  CallPointer call_;
  ZoneClient& own_zone_;
  std::string tenant_;
  DataKey key_;
  WrapCallback on_done_;
  std::deque<ZoneClient*> remaining_zones_;
};

}  // namespace

KeyCall make_key_call(const RoutedCall& call, std::string tenant) {
  const auto id = call.path_parameters.find("volume_id");
  // Leaves time for the key service's error to reach the caller before its own timeout.
  const Duration timeout = (call.deadline - call.context.runtime.get_time()) * 9 / 10;
  return {id != call.path_parameters.end()
              ? parse_volume_id(id->second).value_or(RegionalVolumeId()).zone
              : call.path_parameters.at("zone"),
          std::move(tenant), std::max(Duration::zero(), timeout)};
}

void wrap_data_key(const CallPointer& call, ZoneClient& zone, const std::string& tenant,
                   const DataKey& key, WrapCallback on_done) {
  std::make_shared<CheckedWrap>(call, zone, tenant, key, std::move(on_done))->start();
}

}  // namespace bulkhead
