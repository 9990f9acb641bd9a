#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/status.h"
#include "encryption/secret_key.h"
#include "protocol/volume.pb.h"

namespace bulkhead {

// In a region's directory, and beside the configuration of each API instance.
inline constexpr char kKeyFileName[] = "wrapping.key";

// A region's wrapping keys, one on each line. The first wraps, and all unwrap. A tenant's key is
// derived from them, so a wrapped key is of no use to another tenant.
class KeyFile {
 public:
  static Result<KeyFile> load(const std::filesystem::path& path);
  // Puts a new key before the others, and creates the file if need be. Returns the key's version.
  // The caller excludes concurrent calls.
  static Result<std::uint32_t> add_key(const std::filesystem::path& path);

  // Removes the file if there is no key.
  [[nodiscard]] Status save(const std::filesystem::path& path) const;

  // The keys that `next` lacks, except the retired ones. A key is retired if a newer one remains.
  [[nodiscard]] KeyFile list_replaced_keys(const KeyFile& next) const;
  // Appends the keys of `other`, and then drops those that `excluded` has.
  void merge_keys(const KeyFile& other, const KeyFile& excluded);

  [[nodiscard]] std::vector<std::uint32_t> list_versions() const;
  // Of the key that wraps.
  [[nodiscard]] std::uint32_t get_current_version() const;
  [[nodiscard]] bool has_version(std::uint32_t version) const;

  [[nodiscard]] pb::WrappedKey wrap_key(const std::string& tenant, const DataKey& key) const;
  [[nodiscard]] Result<DataKey> unwrap_key(const std::string& tenant,
                                           const pb::WrappedKey& wrapped) const;

 private:
  using WrappingKey = SecretKey<32>;

  [[nodiscard]] const WrappingKey* find_key(std::uint32_t version) const;

  std::filesystem::path path_;
  std::vector<WrappingKey> keys_;  // Not empty after load().
};

}  // namespace bulkhead
