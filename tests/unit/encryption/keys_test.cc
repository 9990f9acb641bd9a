#include <absl/strings/ascii.h>
#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>
#include <unistd.h>

#include "common/files.h"
#include "encryption/key_file.h"
#include "encryption/replaced_keys.h"
#include "encryption/sealing.h"
#include "encryption/wrapped_key.h"
#include "protocol/config_limits.h"

namespace bulkhead {
namespace {

using testing::HasSubstr;

TEST(SealingTest, OnlyTheRecipientOpensAnIntactMessage) {
  const SealingKey recipient;
  std::string sealed = PublicKey::parse(recipient.format_public_key())->seal_message("text");
  EXPECT_EQ(SealingKey(recipient.get_secret()).open_message(sealed), Result<std::string>("text"));
  EXPECT_FALSE(SealingKey().open_message(sealed).ok());
  EXPECT_FALSE(recipient.open_data_key(sealed).ok());
  EXPECT_FALSE(recipient.open_message("short").ok());
  sealed.back() ^= 1;
  EXPECT_FALSE(recipient.open_message(sealed).ok());
}

TEST(SealingTest, UnusablePublicKeyIsRefused) {
  const std::string valid = SealingKey().format_public_key();
  EXPECT_TRUE(PublicKey::parse(absl::AsciiStrToUpper(valid)).ok());
  for (const std::string& text : {std::string(), valid.substr(2), valid + "00",
                                  valid.substr(1) + "x", std::string(64, '0')}) {
    EXPECT_EQ(PublicKey::parse(text).status().code(), StatusCode::kInvalidArgument) << text;
  }
}

TEST(ReplacedKeysTest, KeyIsKeptUnlessANewerOneRemainsInTheFile) {
  const std::filesystem::path directory = fmt::format("{}/keys-{}", testing::TempDir(), ::getpid());
  ASSERT_EQ(create_private_directory(directory), Status());
  // Each digit stands for one key, and the newest is first.
  const auto load_keys = [&](std::string_view digits) {
    std::string content;
    for (const char digit : digits) content += std::string(64, digit) + '\n';
    EXPECT_EQ(write_file_atomically(directory / kKeyFileName, content), Status());
    return KeyFile::load(directory / kKeyFileName).value_or(KeyFile());
  };
  for (const auto& [file, expected] : std::vector<std::pair<const char*, const char*>>{{"1", ""},
                                                                                       {"21", ""},
                                                                                       {"2", ""},
                                                                                       {"32", ""},
                                                                                       {"2", "3"},
                                                                                       {"4", "32"},
                                                                                       {"4", "32"},
                                                                                       {"42", "3"},
                                                                                       {"423", ""},
                                                                                       {"4", ""}}) {
    EXPECT_EQ(retain_replaced_keys(directory / "state", load_keys(file)).value().list_versions(),
              load_keys(expected).list_versions())
        << file;
  }
  EXPECT_FALSE(std::filesystem::exists(directory / "state" / kReplacedKeyFileName));
  std::filesystem::remove_all(directory);
}

RC_GTEST_PROP(WrappedKeyTest, TextRoundTripsAndHasOneMeaning,
              (bool is_vault, std::uint32_t version, std::uint64_t id,
               const std::string& ciphertext, std::size_t position, char replacement)) {
  pb::WrappedKey key;
  key.set_provider(is_vault ? pb::WrappedKey::VAULT : pb::WrappedKey::KEY_FILE);
  key.set_wrapping_key_version(version);
  key.set_data_key_id(id | 1U);
  key.set_ciphertext(("x" + ciphertext).substr(0, kMaxWrappedKeySize));
  std::string text = format_wrapped_key(key);
  RC_ASSERT(parse_wrapped_key(text).value().SerializeAsString() == key.SerializeAsString());
  text[position % text.size()] = replacement;
  const Result<pb::WrappedKey> changed = parse_wrapped_key(text);
  if (changed.ok()) RC_ASSERT(format_wrapped_key(*changed) == text);
}

class KeyFileTest : public testing::Test {
 protected:
  KeyFileTest() { EXPECT_TRUE(KeyFile::add_key(path_).ok()); }
  ~KeyFileTest() override { std::filesystem::remove(path_); }

  Result<DataKey> unwrap_key(const std::string& tenant, const pb::WrappedKey& wrapped) {
    BULKHEAD_ASSIGN_OR_RETURN(file, KeyFile::load(path_));
    return file.unwrap_key(tenant, wrapped);
  }

  const std::filesystem::path path_ = fmt::format("{}/{}.key", testing::TempDir(), ::getpid());
  const DataKey key_ = DataKey::generate();
};

TEST_F(KeyFileTest, RotationKeepsEarlierKeys) {
  const pb::WrappedKey first = KeyFile::load(path_)->wrap_key("alice", key_);
  const std::uint32_t version = KeyFile::add_key(path_).value();
  const pb::WrappedKey second = KeyFile::load(path_)->wrap_key("alice", key_);
  EXPECT_EQ(second.wrapping_key_version(), version);
  EXPECT_NE(second.ciphertext(), first.ciphertext());
  for (const pb::WrappedKey& wrapped : {first, second})
    EXPECT_EQ(unwrap_key("alice", wrapped).value().as_string_view(), key_.as_string_view());
}

TEST_F(KeyFileTest, WrongTenantKeyOrCiphertextIsAnError) {
  pb::WrappedKey wrapped = KeyFile::load(path_)->wrap_key("alice", key_);
  EXPECT_THAT(get_message(unwrap_key("bob", wrapped).status()), HasSubstr("tenant bob"));
  wrapped.mutable_ciphertext()->front() ^= 1;
  EXPECT_THAT(get_message(unwrap_key("alice", wrapped).status()), HasSubstr("damaged"));
  wrapped.set_wrapping_key_version(wrapped.wrapping_key_version() + 1);
  EXPECT_THAT(get_message(unwrap_key("alice", wrapped).status()), HasSubstr("lacks wrapping key"));
}

TEST_F(KeyFileTest, EditedFileIsReadAndDamagedFileIsKept) {
  const pb::WrappedKey wrapped = KeyFile::load(path_)->wrap_key("alice", key_);
  const std::string line = absl::AsciiStrToUpper(read_file(path_)->substr(0, 64));
  ASSERT_EQ(write_file_atomically(path_, "\r\n " + line + " \r\n"), Status());
  EXPECT_TRUE(unwrap_key("alice", wrapped).ok());
  for (const std::string& content : {line.substr(1), std::string()}) {
    ASSERT_EQ(write_file_atomically(path_, content), Status());
    EXPECT_FALSE(KeyFile::add_key(path_).ok());
    EXPECT_EQ(read_file(path_).value(), content);
  }
}

}  // namespace
}  // namespace bulkhead
