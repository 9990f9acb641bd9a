#include "agent/daemon.h"

#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <thread>

#include "agent/agent_id.h"
#include "agent/agent_key.h"
#include "agent/attachment_table.h"
#include "agent/control_service.h"
#include "agent/descriptor_store.h"
#include "agent/socket_path.h"
#include "agent/suspended_export.h"
#include "common/files.h"
#include "daemon/daemon.h"
#include "front_end/cleanup_thread.h"

namespace bulkhead {
namespace {

constexpr std::int64_t kMaxThreadCount = 256;
// Half of the time after which systemd kills a service that does not stop.
constexpr Duration kCleanupTimeout = std::chrono::seconds(45);

// The host's processors belong to its guests. Each thread also has its own server connections.
std::int64_t get_default_thread_count() {
  return std::clamp<std::int64_t>(std::thread::hardware_concurrency() / 4, 1, 8);
}

// With a file system of this host on a volume, writeback depends on the agent. Without this flag,
// an allocation of the agent could wait for that writeback, and deadlock. Later threads inherit it.
Status mark_as_io_flusher() {
  if (::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0) == 0) return {};
  return make_system_error(errno, "cannot set PR_SET_IO_FLUSHER");
}

// The successor opens no server connection before this process has exited, because it needs the
// lock on the state directory.
Status stop_or_pass_on_exports(AttachmentTable& table,
                               const std::weak_ptr<const PayloadMapping>& inherited_payloads) {
  const Result<DescriptorStore> store = DescriptorStore::connect();
  if (!store.ok()) {
    table.stop_exports();
    return {};
  }
  // The data that is already waiting is copied before the pause, and only new data during it.
  PayloadWriter payloads(inherited_payloads.lock());
  table.collect_payloads(payloads);
  wait_for_cleanup_tasks(kCleanupTimeout);
  BULKHEAD_RETURN_IF_ERROR(payloads.write_payloads());
  const std::vector<SuspendedExport> exports = table.suspend_exports(payloads);
  BULKHEAD_ASSIGN_OR_RETURN(queue, pack_exports(exports, payloads));
  BULKHEAD_RETURN_IF_ERROR(store->store_descriptor(queue));
  spdlog::info("left {} exports for the next agent process", exports.size());
  return {};
}

Result<std::weak_ptr<const PayloadMapping>> restore_exports(
    AttachmentTable& table, const StoredAttachments& stored,
    const std::vector<FileDescriptor>& inherited_descriptors) {
  std::vector<SuspendedExport> exports;
  for (const FileDescriptor& queue : inherited_descriptors) {
    BULKHEAD_ASSIGN_OR_RETURN(unpacked, unpack_exports(queue));
    std::ranges::move(unpacked, std::back_inserter(exports));
  }
  if (!exports.empty()) spdlog::info("resuming {} exports of the previous agent", exports.size());
  const auto payloads =
      (exports.empty() ? PayloadReader() : exports.front().payloads).get_mapping();
  table.restore(stored, std::move(exports));
  return payloads;
}

struct AgentConfig {
  std::filesystem::path socket_directory;
  std::filesystem::path state_directory;
  std::int64_t thread_count = 0;
};

AgentConfig read_agent_config(ConfigReader& config) {
  return {config.get_path("socket_directory"), config.get_path("state_directory"),
          config.get_integer("thread_count", 1, kMaxThreadCount, get_default_thread_count())};
}

}  // namespace

void check_agent_keys(ConfigReader& config) { read_agent_config(config); }

Status run_agent(const std::filesystem::path& config_path) {
  const auto inherited_descriptors = DescriptorStore::take_inherited_descriptors();
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(config_path));
  const auto [configured_socket_directory, state_directory, thread_count] =
      read_agent_config(config);
  const Status flusher_status = mark_as_io_flusher();  // Before the log's thread starts.
  BULKHEAD_ASSIGN_OR_RETURN(daemon, Daemon::create(config, Role::kAgent));
  if (!flusher_status.ok()) {
    spdlog::warn(
        "{}; without CAP_SYS_RESOURCE, mounting a volume on this host can deadlock when memory is "
        "low",
        get_message(flusher_status));
  }

  const auto socket_directory =
      std::filesystem::absolute(configured_socket_directory).lexically_normal();
  BULKHEAD_RETURN_IF_ERROR(check_socket_directory(socket_directory));
  BULKHEAD_ASSIGN_OR_RETURN(store, AttachmentStore::open(state_directory));
  const Result<FileDescriptor> socket_lock = lock_directory(socket_directory, "sockets.lock");
  BULKHEAD_RETURN_IF_ERROR(socket_lock.status());
  BULKHEAD_ASSIGN_OR_RETURN(stored, store.load_all());
  const bool has_attachments = !stored.attachments.empty();
  BULKHEAD_ASSIGN_OR_RETURN(
      agent_id,
      load_agent_id(state_directory, read_file("/etc/machine-id").value_or(""), has_attachments));
  AgentKey key(state_directory, agent_id, has_attachments);

  std::vector<IoContext> contexts;
  for (std::int64_t index = 0; index < thread_count; ++index) {
    BULKHEAD_ASSIGN_OR_RETURN(context, daemon->create_io_context());
    contexts.push_back(std::move(context));
  }
  AttachmentTable table(daemon->get_loop(), std::move(store), socket_directory, std::move(contexts),
                        key.get_sealing_key());
  // After any earlier failure, the connections stay in the store for the next attempt.
  BULKHEAD_ASSIGN_OR_RETURN(inherited_payloads,
                            restore_exports(table, stored, inherited_descriptors));
  table.register_metrics(daemon->get_metrics());
  BULKHEAD_ASSIGN_OR_RETURN(
      server, HttpServer::listen(
                  daemon->get_loop(),
                  {.address = make_unix_address(socket_directory / "control.sock"),
                   .max_body_size = 4 * kMiB,  // An attachment with kMaxSegmentCount segments.
                   .make_error_response = make_control_error},
                  make_control_handler(table, key, {daemon->get_name(), agent_id},
                                       daemon->get_tls()->get_files())));
  spdlog::info("listening on {} with {} attachments", server->get_address(), table.list().size());
  daemon->run();
  return stop_or_pass_on_exports(table, inherited_payloads);
}

}  // namespace bulkhead
