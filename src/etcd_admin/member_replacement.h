#pragma once

#include <filesystem>

#include "etcd_admin/blocking_etcd.h"

namespace bulkhead {

// Replaces an etcd member whose disk is empty or older than it was. Such a member has forgotten
// votes and acknowledgements, so its identity is removed from the cluster. It joins again as a
// learner, which has no vote, and is promoted only when it has caught up.
class MemberReplacement {
 public:
  // `config_path` is the member's etcd.yaml as Bulkhead writes it. `endpoints` are the client
  // addresses of other members.
  static Result<MemberReplacement> open(const std::filesystem::path& config_path,
                                        std::vector<std::string> endpoints);

  // Removes the stopped member, renames its data, adds the learner and updates the configuration
  // file. Repeating it continues an interrupted replacement. Start the member afterwards.
  // The stopped member has this one's peer URL or name, or else is named `lost_name`.
  Status add_learner(const std::string& lost_name = "");
  // Fails while the learner is not running or is behind.
  Status promote_learner();

  [[nodiscard]] const std::string& get_name() const { return name_; }

 private:
  MemberReplacement(std::filesystem::path config_path, BlockingEtcd etcd)
      : config_path_(std::move(config_path)), etcd_(std::move(etcd)) {}

  [[nodiscard]] bool is_running(std::string_view client_url) const;
  Status remove_predecessors(const nlohmann::json& members, const std::string& lost_name);
  Result<nlohmann::json> list_members();
  // Returns null if no member has this one's peer URL.
  [[nodiscard]] const nlohmann::json* find_self(const nlohmann::json& members) const;
  Result<nlohmann::json> change_membership(const std::string& path, const nlohmann::json& body);
  [[nodiscard]] Status set_data_aside() const;
  Status write_join_config(const nlohmann::json& members);

  std::filesystem::path config_path_;
  BlockingEtcd etcd_;
  nlohmann::ordered_json config_;
  TlsFiles tls_files_;
  std::string name_;
  std::string peer_url_;
  std::string client_url_;
  std::filesystem::path data_directory_;
};

}  // namespace bulkhead
