#pragma once

#include <spdlog/common.h>

#include <memory>
#include <string>
#include <string_view>

#include "common/config_reader.h"
#include "io/event_loop.h"
#include "io/tcp_network.h"
#include "security/tls_context.h"
#include "security/zone_identity.h"

namespace bulkhead {

// The keys that all daemons have: name, tls.*, log_level, metrics_address and busy_poll.
struct DaemonConfig {
  // Calls config.finish(), and checks that the certificate has `role` and `zone`.
  static Result<DaemonConfig> load(ConfigReader& config, Role role, std::string_view zone);
  // Only reads the keys, and opens no file that they name.
  static DaemonConfig read_keys(ConfigReader& config);

  std::string name;
  TlsFiles tls_files;
  std::shared_ptr<TlsContext> tls;
  ZoneIdentity zone_identity;  // Zero for a regional role.
  Encryption encryption = Encryption::kBetweenMachines;
  spdlog::level::level_enum log_level = spdlog::level::info;
  std::string metrics_address;  // Empty if metrics are off.
  EventLoopOptions loop_options;
};

}  // namespace bulkhead
