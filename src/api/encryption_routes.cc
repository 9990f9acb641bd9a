// The parts of the calls that involve a data key, and a zone's default.

#include "api/encryption_routes.h"

#include <absl/strings/escaping.h>

#include "api/key_wrapping.h"
#include "api/router.h"
#include "encryption/wrapped_key.h"
#include "protocol/error.h"
#include "protocol/segment_layout.h"

namespace bulkhead {
namespace {

bool is_key_required(const Result<pb::ControllerReply>& reply) {
  return get_reason(reply.status()) == pb::Error::KEY_REQUIRED;
}

// Passes the volume that `target` names to `on_volume`.
template <typename Function>
void fetch_target_volume(const CallPointer& call, VolumeRequest target, Function on_volume) {
  target.request.mutable_get_volume();
  send_volume_request(call, std::move(target),
                      [on_volume](const CallPointer&, ZoneClient&, const pb::Volume& volume) {
                        on_volume(volume.config());
                      })
      .IgnoreError();
}

void send_zone_encryption_request(const CallPointer& call, ZoneClient& zone,
                                  pb::ControllerRequest request,
                                  std::function<void(const pb::ZoneEncryption&)> on_done) {
  zone.call_controller(
      std::move(request), call->make_ticket(),
      [call, &zone, on_done = std::move(on_done)](const Result<pb::ControllerReply>& reply) {
        if (reply.ok()) return on_done(reply->zone_encryption());
        if (!absl::IsUnimplemented(reply.status())) return call->fail(reply.status());
        call->fail(make_error(StatusCode::kFailedPrecondition,
                              "encryption needs feature level 4: finish the upgrade of zone {}",
                              zone.get_name()));
      });
}

void fetch_zone_encryption(const CallPointer& call, ZoneClient& zone,
                           std::function<void(const pb::ZoneEncryption&)> on_done) {
  pb::ControllerRequest request = call->make_controller_request();
  request.set_get_zone_encryption(true);
  send_zone_encryption_request(call, zone, std::move(request), std::move(on_done));
}

void create_with_key_on_demand(const CallPointer& call, const VolumeRequest& target) {
  const auto add_key = [target = target](const CallPointer& call,
                                         const pb::WrappedKey& key) mutable {
    *target.request.mutable_create_volume()->mutable_wrapped_key() = key;
    create_with_key_on_demand(call, target);
  };
  target.zone->call_controller(
      target.request, call->make_ticket(),
      [call, target, add_key](const Result<pb::ControllerReply>& reply) {
        if (is_key_required(reply) && !target.request.create_volume().has_wrapped_key()) {
          return wrap_data_key(call, *target.zone, target.request.tenant(), DataKey::generate(),
                               forward_errors(call, add_key));
        }
        if (!reply.ok()) return call->fail(reply.status());
        record_subject(*call, *target.zone, reply->volume());
        call->respond(render_volume(target.zone->get_name(), reply->volume()), 201);
      });
}

// A backup may have an old wrapping key, which the restored volume would pass on to its own
// backups. A restore needs no key service, so after a failure the volume keeps the backup's wrapped
// key.
void create_with_rewrapped_key(const CallPointer& call, const VolumeRequest& target) {
  const auto create = [call, target = target](const Result<pb::WrappedKey>& key) mutable {
    if (key.ok()) *target.request.mutable_create_volume()->mutable_wrapped_key() = *key;
    create_with_key_on_demand(call, target);
  };
  KeyService& service = call->context.key_service;
  KeyCall key_call = make_key_call(*call, target.request.tenant());
  key_call.timeout /= 4;
  const pb::WrappedKey& wrapped = target.request.create_volume().wrapped_key();
  // Only a successful unwrap by Vault shows that it has the tenant's key.
  if (service.uses_vault() && wrapped.provider() != pb::WrappedKey::VAULT)
    return create_with_key_on_demand(call, target);
  service.unwrap_key(key_call, wrapped,
                     [&service, key_call, create = create](const Result<DataKey>& key) mutable {
                       key.ok() ? service.wrap_key(key_call, *key, create) : create(key.status());
                     });
}

// `on_sealed` receives an empty key if the client is to use no cipher.
void fetch_sealed_key(const CallPointer& call, const pb::VolumeConfig& config,
                      const AttachKeyOptions& options,
                      std::function<void(const std::string&)> on_sealed) {
  if (!config.has_wrapped_key() || options.is_ciphertext) return on_sealed("");
  if (!options.public_key) {
    return call->fail(make_error(
        StatusCode::kFailedPrecondition,
        "volume {} is encrypted, and the call has no public_key: use an agent, command line or "
        "library of release 0.5.0 or later",
        config.name()));
  }
  call->context.key_service.unwrap_key(
      make_key_call(*call, config.tenant()), config.wrapped_key(),
      forward_errors(call, [public_key = *options.public_key, on_sealed = std::move(on_sealed)](
                               const CallPointer&, const DataKey& key) {
        on_sealed(public_key.seal_message(key.as_string_view()));
      }));
}

void respond_with_attachment(RoutedCall& call, JsonView attachment, const AttachKeyOptions& options,
                             const std::string& sealed_key) {
  if (attachment.at("config").contains("wrapped_key")) {
    attachment["format_version"] = kNewestAttachmentVersion;
    if (sealed_key.empty()) {
      attachment["is_ciphertext"] = true;
    } else {
      attachment["sealed_key"] = absl::Base64Escape(sealed_key);
    }
  }
  if (!options.seals_document || !options.public_key) return call.respond(attachment);
  JsonView envelope = {{"format_version", kNewestAttachmentVersion}};
  for (const char* key : {"id", "name", "zone", "size_bytes"}) envelope[key] = attachment[key];
  envelope["sealed_document"] =
      absl::Base64Escape(options.public_key->seal_message(format_json(attachment)));
  call.respond(envelope);
}

void attach_with_key_on_demand(const CallPointer& call, const VolumeRequest& target,
                               const AttachKeyOptions& options, const std::string& sealed_key) {
  const auto add_key = [call, target, options](const pb::VolumeConfig& config) {
    if (!config.has_wrapped_key())
      return call->fail(absl::AbortedError("another volume took the name during the call"));
    VolumeRequest keyed = target;
    keyed.request.mutable_attach_volume()->set_data_key_id(config.wrapped_key().data_key_id());
    fetch_sealed_key(call, config, options, [call, keyed, options](const std::string& key) {
      attach_with_key_on_demand(call, keyed, options, key);
    });
  };
  target.zone->call_controller(
      target.request, call->make_ticket(),
      [call, target, options, sealed_key, add_key](const Result<pb::ControllerReply>& reply) {
        if (is_key_required(reply)) return fetch_target_volume(call, target, add_key);
        if (!reply.ok()) return call->fail(reply.status());
        record_subject(*call, *target.zone, reply->volume());
        respond_with_attachment(*call,
                                render_attachment(target.zone->get_addresses(), reply->volume()),
                                options, sealed_key);
      });
}

void rewrap_data_key(const CallPointer& call, const VolumeRequest& target,
                     const pb::VolumeConfig& config) {
  if (!config.has_wrapped_key()) {
    return call->fail(
        make_error(StatusCode::kFailedPrecondition, "volume {} is not encrypted", config.name()));
  }
  const auto store_key = [target = target](const CallPointer& call,
                                           const pb::WrappedKey& key) mutable {
    *target.request.mutable_update_volume()->mutable_wrapped_key() = key;
    send_volume_request(call, std::move(target), respond_with_volume).IgnoreError();
  };
  const auto wrap_again = [zone = target.zone, tenant = config.tenant(), store_key](
                              const CallPointer& call, const DataKey& key) {
    wrap_data_key(call, *zone, tenant, key, forward_errors(call, store_key));
  };
  call->context.key_service.unwrap_key(make_key_call(*call, config.tenant()), config.wrapped_key(),
                                       forward_errors(call, wrap_again));
}

Status rewrap_volume(const CallPointer& call) {
  BULKHEAD_RETURN_IF_ERROR(JsonReader::parse(call->request.body).finish());
  BULKHEAD_ASSIGN_OR_RETURN(target, make_volume_request(*call));
  fetch_target_volume(call, target, std::bind_front(rewrap_data_key, call, target));
  return {};
}

Status show_zone_encryption(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  fetch_zone_encryption(call, *zone, [call](const pb::ZoneEncryption& encryption) {
    call->respond(JsonView::object({{"is_default", encryption.is_default()}}));
  });
  return {};
}

Status set_zone_encryption(const CallPointer& call) {
  BULKHEAD_ASSIGN_OR_RETURN(zone, call->find_path_zone());
  JsonReader body = JsonReader::parse(call->request.body);
  const bool is_default = body.get_bool("is_default");
  BULKHEAD_RETURN_IF_ERROR(body.finish());
  BULKHEAD_ASSIGN_OR_RETURN(request, call->make_zone_change_request());
  request.mutable_set_zone_encryption()->set_is_default(is_default);
  send_zone_encryption_request(call, *zone, std::move(request),
                               [call, is_default](const pb::ZoneEncryption&) {
                                 call->respond(JsonView::object({{"is_default", is_default}}));
                               });
  return {};
}

}  // namespace

AttachKeyOptions read_attach_key_options(JsonReader& body) {
  AttachKeyOptions options{.is_ciphertext = body.get_bool("ciphertext", false),
                           .seals_document = body.get_bool("seal", false)};
  if (body.has_field("public_key") || options.seals_document) {
    const Result<PublicKey> key = PublicKey::parse(body.get_string("public_key"));
    body.record_error(key.status());
    if (key.ok()) options.public_key = *key;
  }
  return options;
}

void read_create_key_options(JsonReader& body, pb::CreateVolume& create) {
  create.set_requires_encryption(body.get_bool("encrypt", false));
  if (!body.has_field("wrapped_key")) return;
  const Result<pb::WrappedKey> key = parse_wrapped_key(body.get_string("wrapped_key"));
  body.record_error(key.status());
  if (create.restoring_from().empty())
    body.record_error(absl::InvalidArgumentError("'wrapped_key' needs 'restoring_from'"));
  if (key.ok()) *create.mutable_wrapped_key() = *key;
  create.set_requires_encryption(true);
}

void send_create_request(const CallPointer& call, VolumeRequest target) {
  if (!target.request.create_volume().requires_encryption())
    return create_with_key_on_demand(call, target);
  // A controller of 0.4.0 would create a plaintext volume, and none leads a zone at level 4.
  ZoneClient& zone = *target.zone;
  fetch_zone_encryption(call, zone, [call, target = std::move(target)](const pb::ZoneEncryption&) {
    target.request.create_volume().has_wrapped_key() ? create_with_rewrapped_key(call, target)
                                                     : create_with_key_on_demand(call, target);
  });
}

void send_attach_request(const CallPointer& call, const VolumeRequest& target,
                         const AttachKeyOptions& options) {
  if (options.is_ciphertext && target.request.attach_volume().restoring_from().empty())
    return call->fail(absl::InvalidArgumentError("'ciphertext' needs 'restoring_from'"));
  attach_with_key_on_demand(call, target, options, "");
}

void respond_with_snapshot_attachment(const CallPointer& call, const pb::VolumeConfig& config,
                                      JsonView attachment, const AttachKeyOptions& options) {
  fetch_sealed_key(call, config, options,
                   [call, attachment = std::move(attachment), options](const std::string& key) {
                     respond_with_attachment(*call, attachment, options, key);
                   });
}

void add_encryption_routes(Router& router) {
  for (const std::string path : kVolumePaths)
    router.add_route({"POST", path + "/rewrap", Access::kTenant, rewrap_volume, {"revision"}});
  const std::string path = "/v1/zones/{zone}/encryption";
  router.add_route({"GET", path, Access::kTenant, show_zone_encryption});
  router.add_route({"PUT", path, Access::kOperator, set_zone_encryption, {"revision"}});
}

}  // namespace bulkhead
