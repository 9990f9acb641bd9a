#include "ublk/host_devices.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>
#include <glob.h>

#include <algorithm>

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

bool is_disk_or_partition(std::string_view path, std::string_view disk_path) {
  return path == disk_path || (path.starts_with(disk_path) && path[disk_path.size()] == 'p');
}

bool is_listed(const fs::path& table_path, std::string_view disk_path) {
  const std::string table = read_value(table_path);
  const std::vector<std::string> fields = absl::StrSplit(table, absl::ByAnyChar(" \t\n"));
  return std::ranges::any_of(
      fields, [&](std::string_view field) { return is_disk_or_partition(field, disk_path); });
}

// udev opens a device briefly, to identify its content.
std::optional<std::string> find_process(const fs::path& root, std::string_view disk_path) {
  for (const fs::path& process : find_paths(root, "proc/[0-9]*")) {
    for (const fs::path& descriptor : find_paths(process, "fd/*")) {
      std::error_code error;
      if (!is_disk_or_partition(fs::read_symlink(descriptor, error).native(), disk_path)) continue;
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
  const std::string disk_path = "/dev/" + disk_name;
  for (const std::string& name : {disk_name, disk_name + "p*"}) {
    // These also show the mounts of other namespaces, and lazily unmounted ones.
    if (!find_paths(root, "sys/fs/*/" + name).empty() ||
        !find_paths(root, "sys/fs/btrfs/*/devices/" + name).empty()) {
      return "a mounted file system";
    }
    for (const fs::path& holder : find_paths(root, "sys/class/block/" + name + "/holders/*")) {
      return "device " + holder.filename().string();
    }
  }
  if (is_listed(root / "proc/self/mounts", disk_path)) return "a mounted file system";
  if (is_listed(root / "proc/swaps", disk_path)) return "swap";
  for (const fs::path& file : find_paths(root, "sys/block/loop*/loop/backing_file")) {
    if (is_listed(file, disk_path)) {
      return "device " + file.parent_path().parent_path().filename().string();
    }
  }
  return find_process(root, disk_path);
}

}  // namespace bulkhead::ublk
