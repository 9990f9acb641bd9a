#include "api/backup_config.h"

#include <absl/strings/match.h>

#include "common/names.h"

namespace bulkhead {
namespace {

// Under systemd's PrivateTmp, these exist and are empty. A job refuses a missing directory in them.
bool is_private_directory(const std::filesystem::path& path) {
  const std::filesystem::path directory = (path / "").lexically_normal();
  return directory == "/tmp/" || directory == "/var/tmp/";
}

pb::BackupStoreConfig read_backup_store(ConfigReader& config, const std::string& table) {
  pb::BackupStoreConfig store;
  store.set_url(config.get_string(table + ".url"));
  store.set_bytes_per_second(config.get_rate(table + ".rate_limit", 0));
  if (absl::StartsWithIgnoreCase(store.url(), "s3://")) {
    store.set_endpoint(config.get_string(table + ".endpoint"));
    store.set_region(config.get_string(table + ".region", "us-east-1"));
    store.set_access_key_id(config.get_string(table + ".access_key_id"));
    store.set_secret_access_key_path(config.get_path(table + ".secret_access_key_file"));
    if (config.has_key(table + ".ca_bundle"))
      store.set_ca_bundle_path(config.get_path(table + ".ca_bundle"));
  } else if (!absl::StartsWithIgnoreCase(store.url(), "file:///")) {
    config.reject_value(table + ".url", "expected file:///PATH or s3://BUCKET/PREFIX");
  } else if (is_private_directory(store.url().substr(std::string_view("file://").size()))) {
    config.reject_value(table + ".url",
                        "the service's /tmp and /var/tmp are deleted when it stops");
  }
  return store;
}

}  // namespace

BackupJobOptions read_backup_options(ConfigReader& config) {
  BackupJobOptions options;
  options.max_job_count = config.get_integer("max_backup_jobs", 1, 256,
                                             static_cast<std::int64_t>(options.max_job_count));
  if (!config.has_key("backup_stores")) return options;
  for (const std::string& name : config.list_keys("backup_stores")) {
    const std::string table = "backup_stores." + name;
    config.check_value(table, check_name("backup store", name));
    options.stores[name] = read_backup_store(config, table);
  }
  return options;
}

}  // namespace bulkhead
