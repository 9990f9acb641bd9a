#include "io/config_values.h"

#include "common/units.h"
#include "io/address.h"

namespace bulkhead {

std::string read_address(ConfigReader& config, std::string_view key) {
  std::string address = config.get_string(key);
  config.check_value(key, parse_host_port(address).status());
  return address;
}

std::vector<std::string> read_addresses(ConfigReader& config, std::string_view key) {
  std::vector<std::string> addresses = config.get_strings(key);
  if (addresses.empty()) config.reject_value(key, "it needs at least one address");
  for (const std::string& address : addresses) {
    config.check_value(key, parse_host_port(address).status());
  }
  return addresses;
}

std::int64_t read_mtu(ConfigReader& config, std::string_view key, std::int64_t default_value) {
  return config.get_integer(key, 576, 65536, default_value);
}

std::string read_budget(ConfigReader& config, std::string_view key, std::string default_value) {
  std::string budget = config.get_string(key, std::move(default_value));
  config.check_value(key, parse_budget(budget).status());
  return budget;
}

}  // namespace bulkhead
