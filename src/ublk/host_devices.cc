#include "ublk/host_devices.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <glob.h>
#include <sys/stat.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "common/files.h"

namespace bulkhead::ublk {
namespace {

namespace fs = std::filesystem;

std::vector<fs::path> find_paths(const fs::path& root, const std::string& pattern) {
  glob_t matches{};
  std::vector<fs::path> paths;
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only GLOB_TILDE is.
  if (::glob((root / pattern).c_str(), GLOB_NOSORT, nullptr, &matches) == 0) {
    paths.assign(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
  }
  ::globfree(&matches);
  return paths;
}

std::string read_value(const fs::path& path) {
  return std::string(absl::StripAsciiWhitespace(read_file(path).value_or("")));
}

// A disk and its partitions, by their numbers in the form MAJOR:MINOR. A container may reach them
// under any path.
using DeviceSet = std::set<std::string, std::less<>>;

// It does not wait for a network file system.
bool is_device_node(const fs::path& path, const DeviceSet& devices) {
  struct statx attributes {};
  return ::statx(AT_FDCWD, path.c_str(), AT_STATX_DONT_SYNC | AT_NO_AUTOMOUNT, STATX_TYPE,
                 &attributes) == 0 &&
         S_ISBLK(attributes.stx_mode) &&
         devices.contains(
             fmt::format("{}:{}", attributes.stx_rdev_major, attributes.stx_rdev_minor));
}

// One process of each mount namespace.
std::vector<fs::path> select_namespace_processes(const std::vector<fs::path>& processes) {
  std::vector<fs::path> selected;
  std::set<fs::path> namespaces;
  for (const fs::path& process : processes) {
    std::error_code error;
    const fs::path name = fs::read_symlink(process / "ns/mnt", error);
    if (!error && namespaces.insert(name).second) selected.push_back(process);
  }
  return selected;
}

bool has_mount(const fs::path& process, const DeviceSet& devices) {
  std::ifstream table(process / "mountinfo");
  for (std::string line; std::getline(table, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(' ', 3));
    if (fields.size() > 2 && devices.contains(fields[2])) return true;
  }
  return false;
}

// The kernel shows the path of a swap area or a backing file without its namespace. Outside /dev, a
// lookup in a container could wait for a stalled volume, so only the host's namespace is searched.
bool names_device(const std::string& path, const std::vector<fs::path>& namespace_processes,
                  const DeviceSet& devices) {
  return path.starts_with('/') &&
         std::ranges::any_of(namespace_processes, [&](const fs::path& process) {
           return (path.starts_with("/dev/") || process.filename() == "1") &&
                  is_device_node(process / ("root" + path), devices);
         });
}

// udev opens a device briefly, to identify its content.
std::optional<std::string> find_process(const std::vector<fs::path>& processes,
                                        const DeviceSet& devices) {
  for (const fs::path& process : processes) {
    for (const fs::path& descriptor : find_paths(process, "fd/*")) {
      if (!is_device_node(descriptor, devices)) continue;
      const std::string name = read_value(process / "comm");
      if (name == "(udev-worker)" || name == "systemd-udevd") break;
      return fmt::format("process {} ({:?})", process.filename().string(), name);
    }
  }
  return std::nullopt;
}

}  // namespace

std::vector<std::uint32_t> list_device_numbers(const fs::path& root) {
  std::vector<std::uint32_t> numbers;
  for (const fs::path& path : find_paths(root, "dev/ublkc*")) {
    std::uint32_t number = 0;
    if (absl::SimpleAtoi(absl::StripPrefix(path.filename().native(), "ublkc"), &number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

std::optional<std::string> find_device_user(std::uint32_t device_number, const fs::path& root) {
  const std::string disk_name = fmt::format("ublkb{}", device_number);
  DeviceSet devices;
  // What the kernel shows as the path of a backing file whose mount namespace has ended.
  std::set<std::string> unmounted_paths;
  for (const std::string& name : {disk_name, disk_name + "p*"}) {
    for (const fs::path& file : find_paths(root, "sys/class/block/" + name + "/dev")) {
      devices.insert(read_value(file));
      unmounted_paths.insert("/" + file.parent_path().filename().string());
    }
    // These also show lazily unmounted file systems.
    if (!find_paths(root, "sys/fs/*/" + name).empty() ||
        !find_paths(root, "sys/fs/btrfs/*/devices/" + name).empty()) {
      return "a mounted file system";
    }
    for (const fs::path& holder : find_paths(root, "sys/class/block/" + name + "/holders/*")) {
      return "device " + holder.filename().string();
    }
  }
  const std::vector<fs::path> processes = find_paths(root, "proc/[0-9]*");
  const std::vector<fs::path> namespace_processes = select_namespace_processes(processes);
  for (const fs::path& process : namespace_processes) {
    if (has_mount(process, devices)) return "a mounted file system";
  }
  const std::vector<std::string> swap_fields =
      absl::StrSplit(read_value(root / "proc/swaps"), absl::ByAnyChar(" \t\n"));
  for (const std::string& field : swap_fields) {
    if (names_device(field, namespace_processes, devices)) return "swap";
  }
  for (const fs::path& file : find_paths(root, "sys/block/loop*/loop/backing_file")) {
    const std::string path = read_value(file);
    if (unmounted_paths.contains(path) || names_device(path, namespace_processes, devices)) {
      return "device " + file.parent_path().parent_path().filename().string();
    }
  }
  return find_process(processes, devices);
}

}  // namespace bulkhead::ublk
