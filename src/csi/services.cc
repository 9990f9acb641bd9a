#include "csi/services.h"

#include <spdlog/spdlog.h>

#include <functional>
#include <mutex>
#include <set>

#include "common/version.h"
#include "csi/controller_calls.h"
#include "csi/csi.grpc.pb.h"
#include "csi/node_calls.h"
#include "csi/registration.grpc.pb.h"

namespace bulkhead::csi {
namespace {

namespace registration = ::pluginregistration;

// Runs one change at a time for each volume or name. Thread-safe.
class CallRunner {
 public:
  // `subject` is empty for a call that changes nothing.
  grpc::Status run_call(const char* method, const std::string& subject,
                        const std::function<Status()>& handler) {
    const auto start = std::chrono::steady_clock::now();
    Status status = make_error(StatusCode::kAborted, "another call for {} is in progress", subject);
    if (subject.empty() || try_lock(subject)) {
      try {
        status = handler();
      } catch (const std::exception& error) {
        status = absl::InternalError(error.what());
      }
      const std::scoped_lock lock(mutex_);
      busy_subjects_.erase(subject);
    }
    const auto duration_ms = to_milliseconds(std::chrono::steady_clock::now() - start);
    if (!status.ok()) {
      spdlog::warn("{}({}) failed in {} ms: {}", method, subject, duration_ms, status.ToString());
    } else if (!subject.empty()) {
      spdlog::info("{}({}) succeeded in {} ms", method, subject, duration_ms);
    }
    return {static_cast<grpc::StatusCode>(status.code()), get_message(status)};
  }

 private:
  bool try_lock(const std::string& subject) {
    const std::scoped_lock lock(mutex_);
    return busy_subjects_.insert(subject).second;
  }

  std::mutex mutex_;
  std::set<std::string> busy_subjects_;
};

// Defines a method that passes the result of the class's connect() to `function`.
#define BULKHEAD_CSI_METHOD(Name, function, subject)                          \
  grpc::Status Name(grpc::ServerContext*, const spec::Name##Request* request, \
                    spec::Name##Response* response) override {                \
    return runner_.run_call(#Name, subject, [&]() -> Status {                 \
      BULKHEAD_ASSIGN_OR_RETURN(client, connect());                           \
      BULKHEAD_ASSIGN_OR_RETURN(result, function(client, *request));          \
      *response = std::move(result);                                          \
      return {};                                                              \
    });                                                                       \
  }

class IdentityService final : public spec::Identity::Service {
 public:
  explicit IdentityService(PluginConfig config) : config_(std::move(config)) {}

  grpc::Status GetPluginInfo(grpc::ServerContext*, const spec::GetPluginInfoRequest*,
                             spec::GetPluginInfoResponse* response) override {
    response->set_name(kDriverName);
    response->set_vendor_version(get_program_version());
    return {};
  }

  // The specification demands the same reply from every instance, whichever services it has.
  grpc::Status GetPluginCapabilities(grpc::ServerContext*,
                                     const spec::GetPluginCapabilitiesRequest*,
                                     spec::GetPluginCapabilitiesResponse* response) override {
    using Capability = spec::PluginCapability;
    for (const auto type : {Capability::Service::CONTROLLER_SERVICE,
                            Capability::Service::VOLUME_ACCESSIBILITY_CONSTRAINTS}) {
      response->add_capabilities()->mutable_service()->set_type(type);
    }
    response->add_capabilities()->mutable_volume_expansion()->set_type(
        Capability::VolumeExpansion::ONLINE);
    return {};
  }

  grpc::Status Probe(grpc::ServerContext*, const spec::ProbeRequest*,
                     spec::ProbeResponse* response) override {
    if (config_.node) {
      Result<NodeDevices> devices = NodeDevices::create(*config_.node);
      const Status status = devices.ok() ? devices->check_support() : devices.status();
      if (!status.ok()) return {grpc::FAILED_PRECONDITION, get_message(status)};
    }
    response->mutable_ready()->set_value(true);
    return {};
  }

 private:
  PluginConfig config_;
};

class ControllerService final : public spec::Controller::Service {
 public:
  explicit ControllerService(std::filesystem::path client_config)
      : client_config_(std::move(client_config)) {}

  grpc::Status ControllerGetCapabilities(
      grpc::ServerContext*, const spec::ControllerGetCapabilitiesRequest*,
      spec::ControllerGetCapabilitiesResponse* response) override {
    using Rpc = spec::ControllerServiceCapability::RPC;
    for (const auto type :
         {Rpc::CREATE_DELETE_VOLUME, Rpc::PUBLISH_UNPUBLISH_VOLUME, Rpc::LIST_VOLUMES,
          Rpc::GET_CAPACITY, Rpc::CREATE_DELETE_SNAPSHOT, Rpc::LIST_SNAPSHOTS, Rpc::CLONE_VOLUME,
          Rpc::EXPAND_VOLUME, Rpc::VOLUME_CONDITION, Rpc::GET_VOLUME}) {
      response->add_capabilities()->mutable_rpc()->set_type(type);
    }
    return {};
  }

  BULKHEAD_CSI_METHOD(CreateVolume, std::bind_front(create_volume, std::ref(pending_clones_)),
                      request->name())
  BULKHEAD_CSI_METHOD(DeleteVolume, delete_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(ControllerPublishVolume, attach_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(ControllerUnpublishVolume, fence_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(ControllerExpandVolume, resize_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(CreateSnapshot, create_snapshot, request->name())
  BULKHEAD_CSI_METHOD(DeleteSnapshot, delete_snapshot, request->snapshot_id())
  BULKHEAD_CSI_METHOD(ControllerGetVolume, get_volume, "")
  BULKHEAD_CSI_METHOD(ValidateVolumeCapabilities, validate_capabilities, "")
  BULKHEAD_CSI_METHOD(ListVolumes, list_volumes, "")
  BULKHEAD_CSI_METHOD(GetCapacity, get_capacity, "")
  BULKHEAD_CSI_METHOD(ListSnapshots, list_snapshots, "")

 private:
  [[nodiscard]] Result<RegionClient> connect() const {
    return RegionClient::connect(client_config_);
  }

  std::filesystem::path client_config_;
  PendingClones pending_clones_;
  CallRunner runner_;
};

class NodeService final : public spec::Node::Service {
 public:
  explicit NodeService(NodeConfig config) : config_(std::move(config)) {}

  grpc::Status NodeGetCapabilities(grpc::ServerContext*, const spec::NodeGetCapabilitiesRequest*,
                                   spec::NodeGetCapabilitiesResponse* response) override {
    using Rpc = spec::NodeServiceCapability::RPC;
    for (const auto type : {Rpc::STAGE_UNSTAGE_VOLUME, Rpc::GET_VOLUME_STATS, Rpc::EXPAND_VOLUME,
                            Rpc::VOLUME_CONDITION}) {
      response->add_capabilities()->mutable_rpc()->set_type(type);
    }
    return {};
  }

  BULKHEAD_CSI_METHOD(NodeStageVolume, stage_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(NodeUnstageVolume, unstage_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(NodePublishVolume, publish_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(NodeUnpublishVolume, unpublish_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(NodeExpandVolume, expand_volume, request->volume_id())
  BULKHEAD_CSI_METHOD(NodeGetInfo, get_node_info, "")
  BULKHEAD_CSI_METHOD(NodeGetVolumeStats, get_volume_statistics, "")

 private:
  [[nodiscard]] Result<NodeDevices> connect() const { return NodeDevices::create(config_); }

  NodeConfig config_;
  CallRunner runner_;
};

class RegistrationService final : public registration::Registration::Service {
 public:
  RegistrationService(std::string endpoint, std::atomic<bool>& is_refused)
      : endpoint_(std::move(endpoint)), is_refused_(is_refused) {}

  grpc::Status GetInfo(grpc::ServerContext*, const registration::InfoRequest*,
                       registration::PluginInfo* response) override {
    response->set_type("CSIPlugin");
    response->set_name(kDriverName);
    response->set_endpoint(endpoint_);
    response->add_supported_versions("1.0.0");
    return {};
  }

  grpc::Status NotifyRegistrationStatus(grpc::ServerContext*,
                                        const registration::RegistrationStatus* request,
                                        registration::RegistrationStatusResponse*) override {
    if (request->plugin_registered()) {
      spdlog::info("registered with kubelet");
    } else {
      spdlog::error("kubelet has refused the registration: {}", request->error());
      is_refused_ = true;
    }
    return {};
  }

 private:
  std::string endpoint_;
  std::atomic<bool>& is_refused_;
};

}  // namespace

ServiceList create_services(const PluginConfig& config) {
  ServiceList services;
  services.push_back(std::make_unique<IdentityService>(config));
  if (config.client_config)
    services.push_back(std::make_unique<ControllerService>(*config.client_config));
  if (config.node) services.push_back(std::make_unique<NodeService>(*config.node));
  return services;
}

std::unique_ptr<grpc::Service> create_registration_service(const std::filesystem::path& csi_socket,
                                                           std::atomic<bool>& is_refused) {
  return std::make_unique<RegistrationService>(csi_socket, is_refused);
}

}  // namespace bulkhead::csi
