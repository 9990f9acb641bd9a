#pragma once

#include <grpcpp/impl/service_type.h>

#include <atomic>
#include <memory>
#include <vector>

#include "csi/config.h"

namespace bulkhead::csi {

using ServiceList = std::vector<std::unique_ptr<grpc::Service>>;

// The CSI services that `config` enables. Each call blocks a thread of its own.
ServiceList create_services(const PluginConfig& config);

// Does the work of the sidecar node-driver-registrar. Sets `is_refused` if kubelet reports a
// failure.
std::unique_ptr<grpc::Service> create_registration_service(const std::filesystem::path& csi_socket,
                                                           std::atomic<bool>& is_refused);

}  // namespace bulkhead::csi
