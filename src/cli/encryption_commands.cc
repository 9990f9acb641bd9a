// Commands for a zone's encryption default, and for wrapping keys.

#include "cli/encryption_commands.h"

#include <absl/strings/ascii.h>
#include <fcntl.h>
#include <sys/file.h>

#include "api/daemon.h"
#include "api/key_service.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/server_calls.h"
#include "cli/volume_resolver.h"
#include "cli/volume_view.h"
#include "cli/zone_rewrap.h"
#include "common/file_descriptor.h"
#include "daemon/daemon_config.h"
#include "encryption/key_file.h"
#include "io/wait_for_value.h"

namespace bulkhead {
namespace {

using nlohmann::json;
using enum Parameter::Kind;

constexpr Duration kExportKeyTimeout = std::chrono::seconds(30);

std::string format_zone_encryption(const json& encryption) {
  return encryption.at("is_default") == true
             ? "Every new volume is encrypted."
             : "A new volume is encrypted only if it is created with --encrypt.";
}

Status show_zone_encryption(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(encryption,
                            session.api.call({"GET", session.get_zone_target("/encryption")}));
  return print_result(session.arguments, encryption, format_zone_encryption);
}

Status set_zone_encryption(const CliSession& session) {
  const std::string value = absl::AsciiStrToLower(session.arguments.get_text("VALUE"));
  if (value != "on" && value != "off")
    return make_error(StatusCode::kInvalidArgument, "VALUE is {:?}\nWrite on or off.", value);
  BULKHEAD_ASSIGN_OR_RETURN(encryption,
                            change_zone(session, session.get_zone(),
                                        {"PUT", session.get_zone_target("/encryption"),
                                         json::object({{"is_default", value == "on"}})}));
  return print_result(session.arguments, encryption, format_zone_encryption);
}

Status add_wrapping_key(const Arguments& arguments) {
  const std::string path = arguments.get_text("--key-file");
  // Of two concurrent calls, one would otherwise remove the other's key.
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  const FileDescriptor lock(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || ::flock(lock.get(), LOCK_EX) != 0)
    return make_system_error(errno, "cannot lock {}", directory.string());
  // A mistyped path must not look like a rotation.
  BULKHEAD_RETURN_IF_ERROR(KeyFile::load(path).status());
  BULKHEAD_ASSIGN_OR_RETURN(version, KeyFile::add_key(path));
  const std::string name = fmt::format("file:{:08x}", version);
  return print_result(
      arguments, json::object({{"wrapping_key", name}}),
      fmt::format("Added wrapping key {}. Back up {}, and then give it to every API instance.",
                  name, path));
}

Status rewrap_volume(const CliSession& session) {
  BULKHEAD_ASSIGN_OR_RETURN(current, fetch_volume(session, UncertainName::kRefuse));
  BULKHEAD_ASSIGN_OR_RETURN(volume,
                            change_volume(session, current, "POST", "/rewrap", json::object()));
  return print_result(session.arguments, volume, format_volume);
}

Result<KeyProviderConfig> select_key_provider(const Arguments& arguments) {
  if (arguments.has("--key-file")) return KeyProviderConfig{arguments.get_text("--key-file")};
  BULKHEAD_ASSIGN_OR_RETURN(config, ConfigReader::open(arguments.get_text("--api-config")));
  const KeyProviderConfig providers = read_key_provider_config(config);
  check_api_keys(config);
  DaemonConfig::read_keys(config);
  BULKHEAD_RETURN_IF_ERROR(config.finish());
  return providers;
}

}  // namespace

Result<BlockCipher> open_export_cipher(const Arguments& arguments, EventLoop& loop,
                                       const pb::VolumeConfig& config) {
  const auto is_given = [&](const char* option) { return arguments.has(option); };
  if (std::ranges::count_if(std::array{"--key-file", "--api-config", "--ciphertext"}, is_given) !=
      1) {
    return absl::FailedPreconditionError(
        "the volume is encrypted\nPass one of --key-file and --api-config to decrypt it, or "
        "--ciphertext.");
  }
  if (arguments.has("--ciphertext")) return BlockCipher();
  BULKHEAD_ASSIGN_OR_RETURN(providers, select_key_provider(arguments));
  BULKHEAD_ASSIGN_OR_RETURN(service, KeyService::create(loop, providers));
  BULKHEAD_ASSIGN_OR_RETURN(key, wait_for_value<Result<DataKey>>(loop, [&](auto on_done) {
                              // The key file answers before the call returns.
                              loop.post([&, on_done] {
                                service.unwrap_key(
                                    {.tenant = config.tenant(), .timeout = kExportKeyTimeout},
                                    config.wrapped_key(), on_done);
                              });
                            }));
  return BlockCipher(key);
}

CommandList list_encryption_commands() {
  const Parameter zone = make_zone_parameter();
  return {
      make_api_command(
          {"volume rewrap",
           "Wrap an encrypted volume's key with the current wrapping key",
           "volume rewrap db",
           {make_volume_parameter(), make_zone_filter_parameter(), make_tenant_parameter()}},
          rewrap_volume),
      {"encryption", "Encrypt a zone's new volumes, and rotate wrapping keys",
       "encryption show --zone a"},
      make_api_command({"encryption show",
                        "Show whether the zone encrypts every new volume",
                        "encryption show --zone a",
                        {zone}},
                       show_zone_encryption),
      make_api_command({"encryption set-default",
                        "Encrypt every new volume of the zone, and refuse plaintext clones",
                        "encryption set-default on --zone a",
                        {{"VALUE", kRequired, "", "on or off"}, zone}},
                       set_zone_encryption),
      {"encryption rotate",
       "Add a wrapping key to a key file, and keep the earlier ones",
       "encryption rotate --key-file region/wrapping.key",
       {{"--key-file", kRequired, "FILE", "The wrapping.key in the region's directory"}},
       add_wrapping_key},
      make_api_command({"encryption rewrap",
                        "Wrap the keys of a zone's volumes with the current wrapping key",
                        "encryption rewrap --zone a",
                        {zone,
                         {"--tenant", kOptional, "TENANT", "Only this tenant's volumes"},
                         {"--old-key", kOptional, "NAME",
                          "Fail while a volume, also a deleted one, needs this key"}}},
                       rewrap_zone),
  };
}

}  // namespace bulkhead
