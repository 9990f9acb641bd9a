// The CSI plugin, which `bulkhead csi --config FILE` executes. See docs/using/kubernetes.md.

#include <grpcpp/grpcpp.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <utility>

#include "common/files.h"
#include "csi/node_devices.h"
#include "csi/region_client.h"
#include "csi/services.h"
#include "daemon/logging.h"

namespace bulkhead::csi {
namespace {

constexpr timespec kRegistrationInterval{.tv_sec = 5};

struct Listener {
  ServiceList services;
  std::unique_ptr<grpc::Server> server;
};

Result<Listener> start_listener(const std::filesystem::path& socket, ServiceList services) {
  BULKHEAD_RETURN_IF_ERROR(create_private_directory(socket.parent_path()));
  grpc::ServerBuilder builder;
  builder.AddListeningPort("unix:" + socket.string(), grpc::InsecureServerCredentials());
  for (const auto& service : services) builder.RegisterService(service.get());
  Listener listener{std::move(services), builder.BuildAndStart()};
  if (listener.server) return listener;
  return make_error(StatusCode::kUnavailable, "cannot listen on {}", socket.string());
}

Result<std::string> fetch_node_id(const NodeConfig& config) {
  BULKHEAD_ASSIGN_OR_RETURN(devices, NodeDevices::create(config));
  BULKHEAD_ASSIGN_OR_RETURN(identity, devices.get_identity());
  return format_node_id(identity);
}

Status run_plugin(const std::filesystem::path& config_path) {
  BULKHEAD_ASSIGN_OR_RETURN(reader, ConfigReader::open(config_path));
  const char* endpoint = std::getenv("CSI_ENDPOINT");
  BULKHEAD_ASSIGN_OR_RETURN(config,
                            read_plugin_config(reader, endpoint != nullptr ? endpoint : ""));
  if (config.client_config)
    BULKHEAD_RETURN_IF_ERROR(RegionClient::connect(*config.client_config).status());

  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  for (const int number : {SIGINT, SIGTERM}) sigaddset(&stop_signals, number);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  ::umask(0077);  // The sockets have no other authentication.
  const auto log_writer = std::make_shared<BackgroundWriter>(
      apply_log_format(create_descriptor_sink(STDERR_FILENO)), kMiB);
  spdlog::set_default_logger(create_logger("csi", log_writer));

  const Result<Listener> listener = start_listener(config.socket, create_services(config));
  BULKHEAD_RETURN_IF_ERROR(listener.status());
  spdlog::info("listening on {}", config.socket.string());
  const std::filesystem::path registration_socket =
      config.node ? config.node->registration_socket : "";
  // kubelet repeats a failed registration only for a new socket.
  std::atomic<bool> needs_registration = !registration_socket.empty();
  Result<Listener> registrar;
  std::string node_id;
  do {
    if (!registration_socket.empty()) {
      // It also reads the node's id only then, and an agent that has lost its state has a new one.
      const Result<std::string> present_id = fetch_node_id(*config.node);
      if (present_id.ok() && std::exchange(node_id, *present_id) != *present_id)
        needs_registration = true;
    }
    if (!needs_registration.exchange(false)) continue;
    if (registrar.ok()) registrar->server->Shutdown(std::chrono::system_clock::now());
    registrar = absl::CancelledError();
    ServiceList services;
    services.push_back(create_registration_service(config.socket, needs_registration));
    registrar = start_listener(registration_socket, std::move(services));
    BULKHEAD_RETURN_IF_ERROR(registrar.status());
  } while (sigtimedwait(&stop_signals, nullptr, &kRegistrationInterval) < 0);

  // A call may be waiting for a stalled volume, and the next plugin can repeat any call.
  for (const std::filesystem::path& socket : {config.socket, registration_socket})
    ::unlink(socket.c_str());
  log_writer->flush();
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace
}  // namespace bulkhead::csi

int main(int argument_count, char** arguments) {
  if (argument_count != 3 || arguments[1] != std::string_view("--config")) {
    fmt::print(stderr, "usage: bulkhead csi --config FILE\n");
    return 2;
  }
  fmt::print(stderr, "error: {}\n", bulkhead::get_message(bulkhead::csi::run_plugin(arguments[2])));
  return EXIT_FAILURE;
}
