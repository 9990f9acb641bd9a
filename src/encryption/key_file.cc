#include "encryption/key_file.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <gcrypt.h>
#include <unistd.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "common/check.h"
#include "common/file_descriptor.h"
#include "common/files.h"
#include "encryption/aes.h"
#include "security/crypto.h"

namespace bulkhead {
namespace {

constexpr std::size_t kKeyWrapSize = DataKey::size() + 8;

std::uint32_t compute_key_version(std::string_view wrapping_key) {
  const std::string digest = compute_sha256(wrapping_key);
  return boost::endian::load_big_u32(reinterpret_cast<const unsigned char*>(digest.data()));
}

// The key wrap of RFC 3394.
AesHandle open_tenant_cipher(std::string_view wrapping_key, const std::string& tenant) {
  return open_aes(GCRY_CIPHER_MODE_AESWRAP, compute_hmac_sha256(wrapping_key, tenant));
}

}  // namespace

Result<KeyFile> KeyFile::load(const std::filesystem::path& path) {
  BULKHEAD_ASSIGN_OR_RETURN(content, read_secret_file(path));
  KeyFile file;
  file.path_ = path;
  std::size_t line_number = 0;
  for (absl::string_view line : absl::StrSplit(content, '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty()) continue;
    if (line.size() != 2 * WrappingKey::size() ||
        !std::ranges::all_of(line, absl::ascii_isxdigit)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "line {} of key file {} is not {} hexadecimal digits", line_number,
                        path.string(), 2 * WrappingKey::size());
    }
    file.keys_.push_back(WrappingKey::copy_from(absl::HexStringToBytes(line)).value());
  }
  if (!file.keys_.empty()) return file;
  return make_error(StatusCode::kFailedPrecondition,
                    "key file {} is empty; restore it from a backup", path.string());
}

Result<std::uint32_t> KeyFile::add_key(const std::filesystem::path& path) {
  Result<KeyFile> file = load(path);
  if (absl::IsNotFound(file.status())) file = KeyFile();
  BULKHEAD_RETURN_IF_ERROR(file.status());
  WrappingKey new_key = WrappingKey::generate();
  while (file->has_version(compute_key_version(new_key.as_string_view())))
    new_key = WrappingKey::generate();
  file->keys_.insert(file->keys_.begin(), new_key);
  BULKHEAD_RETURN_IF_ERROR(file->save(path));
  return file->get_current_version();
}

Status KeyFile::save(const std::filesystem::path& path) const {
  if (keys_.empty()) {
    if (::unlink(path.c_str()) == 0) return sync_parent_directory(path);
    return make_system_error(errno, "cannot remove {}", path.string());
  }
  std::string content;
  for (const WrappingKey& key : keys_)
    content += absl::BytesToHexString(std::string(key.as_string_view())) + '\n';
  return write_file_atomically(path, content);
}

KeyFile KeyFile::list_replaced_keys(const KeyFile& next) const {
  KeyFile replaced;
  for (const WrappingKey& key : keys_) {
    if (next.has_version(compute_key_version(key.as_string_view()))) break;
    replaced.keys_.push_back(key);
  }
  return replaced;
}

void KeyFile::merge_keys(const KeyFile& other, const KeyFile& excluded) {
  for (const WrappingKey& key : other.keys_) {
    if (!has_version(compute_key_version(key.as_string_view()))) keys_.push_back(key);
  }
  std::erase_if(keys_, [&](const WrappingKey& key) {
    return excluded.has_version(compute_key_version(key.as_string_view()));
  });
}

std::vector<std::uint32_t> KeyFile::list_versions() const {
  std::vector<std::uint32_t> versions;
  versions.reserve(keys_.size());
  for (const WrappingKey& key : keys_)
    versions.push_back(compute_key_version(key.as_string_view()));
  return versions;
}

std::uint32_t KeyFile::get_current_version() const {
  return compute_key_version(keys_.front().as_string_view());
}

bool KeyFile::has_version(std::uint32_t version) const { return find_key(version) != nullptr; }

const KeyFile::WrappingKey* KeyFile::find_key(std::uint32_t version) const {
  const auto found = std::ranges::find_if(keys_, [version](const WrappingKey& key) {
    return compute_key_version(key.as_string_view()) == version;
  });
  return found != keys_.end() ? &*found : nullptr;
}

pb::WrappedKey KeyFile::wrap_key(const std::string& tenant, const DataKey& key) const {
  pb::WrappedKey wrapped;
  wrapped.set_data_key_id(compute_data_key_id(key));
  wrapped.set_provider(pb::WrappedKey::KEY_FILE);
  wrapped.set_wrapping_key_version(get_current_version());
  std::string& ciphertext = *wrapped.mutable_ciphertext();
  ciphertext.resize(kKeyWrapSize);
  const gcry_error_t error =
      gcry_cipher_encrypt(open_tenant_cipher(keys_.front().as_string_view(), tenant).get(),
                          ciphertext.data(), ciphertext.size(), key.data(), DataKey::size());
  BULKHEAD_CHECK(error == 0, "the key wrap failed: {}", gcry_strerror(error));
  return wrapped;
}

Result<DataKey> KeyFile::unwrap_key(const std::string& tenant,
                                    const pb::WrappedKey& wrapped) const {
  const WrappingKey* wrapping_key = find_key(wrapped.wrapping_key_version());
  if (wrapping_key == nullptr) {
    return make_error(StatusCode::kFailedPrecondition,
                      "key file {} lacks wrapping key {:08x}; add that key's line from the file "
                      "with which the volume or its backup was made",
                      path_.string(), wrapped.wrapping_key_version());
  }
  DataKey key;
  const std::string& ciphertext = wrapped.ciphertext();
  if (ciphertext.size() == kKeyWrapSize &&
      gcry_cipher_decrypt(open_tenant_cipher(wrapping_key->as_string_view(), tenant).get(),
                          key.data(), DataKey::size(), ciphertext.data(), ciphertext.size()) == 0) {
    return key;
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the wrapped key is damaged, or does not belong to tenant {}", tenant);
}

}  // namespace bulkhead
