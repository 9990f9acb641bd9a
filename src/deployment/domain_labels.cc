#include "deployment/domain_labels.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <map>
#include <set>

namespace bulkhead {
namespace {

std::string normalize_name(const std::string& name) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace(name));
}

class DomainLabeler {
 public:
  DomainLabeler(ConfigReader& reader, const std::string& zone, RegionSpec& region)
      : reader_(reader),
        zone_(zone),
        key_(fmt::format("zones.{}.domains", zone)),
        region_(region) {}

  void label_processes() {
    for (const std::string& rack : reader_.list_keys(fmt::format("zones.{}.racks", zone_))) {
      domains_by_rack_[normalize_name(rack)];
    }
    for (const ProcessSpec* member : region_.list_processes(Role::kEtcd, zone_)) {
      domains_by_control_host_[member->host];
    }
    read_domains();
    label_servers();
    label_control_processes();
  }

 private:
  using DomainMap = std::map<std::string, std::string>;  // An empty value: in no domain yet.

  void read_domains() {
    for (const std::string& domain : reader_.list_keys(key_)) {
      const std::string key = fmt::format("{}.{}", key_, domain);
      if (normalize_name(domain).empty() || !domain_names_.insert(normalize_name(domain)).second) {
        reader_.reject_value(key,
                             "its name is empty, or differs from another domain's only in "
                             "letter case or spacing");
      }
      if (!reader_.has_key(key + ".racks") && !reader_.has_key(key + ".control")) {
        reader_.reject_value(key, "expected a table with racks, control or both");
      }
      read_members(key + ".racks", "rack", domain, domains_by_rack_);
      read_members(key + ".control", "control host", domain, domains_by_control_host_);
    }
  }

  void read_members(const std::string& key, std::string_view kind, const std::string& domain,
                    DomainMap& domains) {
    if (!reader_.has_key(key)) return;
    for (const std::string& name : reader_.get_strings(key)) {
      const auto entry = domains.find(normalize_name(name));
      if (entry == domains.end()) {
        reader_.reject_value(key, fmt::format("zone {} has no {} {:?}", zone_, kind, name));
      } else {
        assign_domain(kind, *entry, domain);
      }
    }
  }

  void assign_domain(std::string_view kind, DomainMap::value_type& entry,
                     const std::string& domain) {
    if (!entry.second.empty() && entry.second != domain) {
      reader_.reject_value(key_, fmt::format("{} {:?} is in the two domains {:?} and {:?}", kind,
                                             entry.first, entry.second, domain));
    }
    entry.second = domain;
  }

  // A control host that is also a server is in the domain of its rack.
  void label_servers() {
    for (ProcessSpec& server : region_.processes) {
      if (server.zone != zone_ || server.role != Role::kServer) continue;
      server.domain = domains_by_rack_.at(normalize_name(server.rack));
      if (server.domain.empty()) {
        reader_.reject_value(key_, fmt::format("rack {:?} is in no domain", server.rack));
      }
      const auto host = domains_by_control_host_.find(server.host);
      if (host != domains_by_control_host_.end())
        assign_domain("control host", *host, server.domain);
    }
  }

  void label_control_processes() {
    std::set<std::string> used_domains;
    for (const auto& [host, domain] : domains_by_control_host_) {
      if (domain.empty()) {
        reader_.reject_value(key_, fmt::format("control host {} is in no domain; add it to the "
                                               "`control` of one",
                                               host));
      }
      used_domains.insert(domain);
    }
    const std::size_t expected_count =
        std::min(domain_names_.size(), domains_by_control_host_.size());
    if (used_domains.size() < expected_count) {
      reader_.reject_value(
          key_,
          fmt::format("the control hosts are in {} of its {} domains, so the loss of one would "
                      "stop failovers; put them in {} different domains",
                      used_domains.size(), domain_names_.size(), expected_count));
    }
    for (ProcessSpec& process : region_.processes) {
      if (process.zone == zone_ && process.role != Role::kServer) {
        process.domain = domains_by_control_host_[process.host];
      }
    }
  }

  ConfigReader& reader_;
  const std::string& zone_;
  const std::string key_;
  RegionSpec& region_;
  std::set<std::string> domain_names_;  // These and the keys below are normalized.
  DomainMap domains_by_rack_;
  DomainMap domains_by_control_host_;
};

}  // namespace

void label_domains(ConfigReader& reader, const std::string& zone, RegionSpec& region) {
  DomainLabeler(reader, zone, region).label_processes();
}

}  // namespace bulkhead
