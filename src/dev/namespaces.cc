#include "dev/namespaces.h"

#include <fcntl.h>
#include <sched.h>

#include <fstream>

#include "common/check.h"
#include "common/parallel.h"
#include "dev/subprocess.h"

namespace bulkhead {
namespace {

constexpr std::string_view kRouterAddress = "10.0.0.1";
// Every link is point-to-point, so all of them can use the same pair of addresses.
constexpr std::string_view kRouterMac = "02:00:00:00:00:01";
constexpr std::string_view kProcessMac = "02:00:00:00:00:02";
constexpr std::size_t kThreadCount = 8;

std::filesystem::path get_namespace_path(const std::string& name) {
  return std::filesystem::path("/run/netns") / name;
}

bool has_namespace(const std::string& name) {
  return std::filesystem::exists(get_namespace_path(name));
}

Status run_ip_commands(const std::string& namespace_name, const std::string& commands) {
  const auto scope = NamespaceScope::enter(namespace_name);
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  return run_program({"ip", "-batch", "-"}, commands).status();
}

Status configure_router(const std::string& name) {
  const auto scope = NamespaceScope::enter(name);
  BULKHEAD_RETURN_IF_ERROR(scope.status());
  // Files under /proc/sys/net belong to the namespace of the thread that opens them.
  if (!(std::ofstream("/proc/sys/net/ipv4/ip_forward") << 1 << std::flush)) {
    return make_system_error(errno, "cannot enable forwarding in network namespace {}", name);
  }
  return run_ip_commands(
      "", fmt::format("link set lo up\naddress replace {}/32 dev lo\n", kRouterAddress));
}

// Neighbour entries are permanent, because the kernel's limit on learned ones (1,024 by default)
// is shared by all namespaces. Without IPv6 addresses, no link sends anything by itself.
std::string make_link_commands(std::string_view device, std::string_view peer_address,
                               std::string_view peer_mac) {
  return fmt::format(
      "link set {0} addrgenmode none\n"
      "link set {0} up\n"
      "route add {1}/32 dev {0}\n"
      "neighbour add {1} lladdr {2} dev {0} nud permanent\n",
      device, peer_address, peer_mac);
}

Status configure_process_namespace(const ClusterLayout& layout, const ProcessSpec& process) {
  return run_ip_commands(
      layout.get_namespace(process),
      fmt::format("link set lo up\naddress add {}/32 dev eth0\n{}route add default via {}\n",
                  process.host, make_link_commands("eth0", kRouterAddress, kRouterMac),
                  kRouterAddress));
}

}  // namespace

Result<NamespaceScope> NamespaceScope::enter(const std::string& name) {
  if (name.empty()) return NamespaceScope(FileDescriptor());
  FileDescriptor previous(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
  const FileDescriptor target(open(get_namespace_path(name).c_str(), O_RDONLY | O_CLOEXEC));
  if (!previous.is_open() || !target.is_open() || setns(target.get(), CLONE_NEWNET) != 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot enter network namespace {}: {}\nA cluster made with --netns must be "
                      "up (`bulkhead dev up`), and its commands need root.",
                      name, std::generic_category().message(errno));
  }
  return NamespaceScope(std::move(previous));
}

NamespaceScope::~NamespaceScope() {
  if (previous_.is_open()) BULKHEAD_CHECK(setns(previous_.get(), CLONE_NEWNET) == 0);
}

Status create_namespaces(const ClusterLayout& layout) {
  const std::string router = layout.get_router_namespace();
  if (router.empty()) return {};
  std::string host_commands = has_namespace(router) ? "" : fmt::format("netns add {}\n", router);
  std::string router_commands;
  ProcessList new_processes;
  for (const ProcessSpec& process : layout.region.processes) {
    const std::string name = layout.get_namespace(process);
    if (has_namespace(name)) continue;
    new_processes.push_back(&process);
    host_commands += fmt::format("netns add {}\n", name);
    // The router's end of the link has the process's name, which fits in 15 characters.
    router_commands += fmt::format(
        "link add name {0} address {1} mtu {2} type veth peer name eth0 address {3} mtu {2} "
        "netns {4}\n{5}",
        process.name, kRouterMac, kNamespaceMtu, kProcessMac, name,
        make_link_commands(process.name, process.host, kProcessMac));
  }
  BULKHEAD_RETURN_IF_ERROR(run_ip_commands("", host_commands));
  BULKHEAD_RETURN_IF_ERROR(configure_router(router));
  BULKHEAD_RETURN_IF_ERROR(run_ip_commands(router, router_commands));
  return visit_in_parallel(new_processes, kThreadCount, [&](const ProcessSpec* process) {
    return configure_process_namespace(layout, *process);
  });
}

Status delete_namespaces(const ClusterLayout& layout) {
  if (!layout.options.has_namespaces) return {};
  std::vector<std::string> names{layout.get_router_namespace()};
  for (const ProcessSpec& process : layout.region.processes) {
    names.push_back(layout.get_namespace(process));
  }
  std::string commands;
  for (const std::string& name : names) {
    if (has_namespace(name)) commands += fmt::format("netns delete {}\n", name);
  }
  return commands.empty() ? Status() : run_ip_commands("", commands);
}

}  // namespace bulkhead
