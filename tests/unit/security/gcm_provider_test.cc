#include "security/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/provider.h>

#include <array>
#include <random>
#include <span>

#include "security/openssl.h"
#include "security/tls_session.h"
#include "tests/unit/security/test_pki.h"

namespace bulkhead {
namespace {

using Bytes = std::vector<std::uint8_t>;

constexpr int kGcmTagSize = 16;

std::string get_provider_name(const EVP_CIPHER* cipher) {
  return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher));
}

struct GcmMessage {
  Bytes nonce;
  Bytes associated_data;
  Bytes text;
  Bytes tag;

  bool operator==(const GcmMessage&) const = default;
};

class GcmTestBase : public testing::Test {
 protected:
  std::size_t draw_size(std::size_t limit) { return random_() % (limit + 1); }

  Bytes draw_bytes(std::size_t size) {
    Bytes bytes(size);
    for (std::uint8_t& byte : bytes) byte = static_cast<std::uint8_t>(random_());
    return bytes;
  }

  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): a failure must repeat.
};

class GcmProviderTest : public GcmTestBase {
 protected:
  void SetUp() override {
    if (get_fast_gcm_query() == nullptr) GTEST_SKIP() << "this machine uses OpenSSL's AES-GCM";
    set_key();
  }

  void set_key() {
    const Bytes key = draw_bytes(16);
    for (const auto& [context, query] : {std::pair{provider_.get(), "provider=bulkhead"},
                                         std::pair{reference_.get(), "provider=default"}}) {
      const OpenSslPtr<EVP_CIPHER> cipher(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", query));
      ASSERT_EQ(EVP_CipherInit_ex2(context, cipher.get(), key.data(), nullptr, 1, nullptr), 1);
    }
  }

  GcmMessage draw_message(std::size_t text_size) {
    return {draw_bytes(12),
            draw_bytes(draw_size(1) == 0 ? 5 : draw_size(300)),
            draw_bytes(text_size),
            {}};
  }

  // Passes `input` in one piece or in random ones. `output` is null for associated data.
  void update_in_pieces(EVP_CIPHER_CTX* context, std::span<const std::uint8_t> input,
                        std::uint8_t* output) {
    const std::size_t limit = std::array<std::size_t, 4>{0, 40, 1000, input.size()}[draw_size(3)];
    while (!input.empty()) {
      const std::size_t size = limit == 0 ? input.size() : std::min(input.size(), draw_size(limit));
      int output_size = -1;
      ASSERT_EQ(
          EVP_CipherUpdate(context, output, &output_size, input.data(), static_cast<int>(size)), 1);
      input = input.subspan(size);
      if (output == nullptr) continue;
      ASSERT_EQ(output_size, size);
      output += size;
    }
  }

  // Encrypts a message without a tag, and decrypts one with a tag. Returns nothing if the tag is
  // refused. The buffers have random alignments, and half of the calls work in place.
  std::optional<GcmMessage> transform_message(EVP_CIPHER_CTX* context, GcmMessage message) {
    const int is_encrypting = message.tag.empty() ? 1 : 0;
    EXPECT_EQ(
        EVP_CipherInit_ex2(context, nullptr, nullptr, message.nonce.data(), is_encrypting, nullptr),
        1);
    if (is_encrypting == 0) {
      EXPECT_EQ(
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kGcmTagSize, message.tag.data()), 1);
    }
    update_in_pieces(context, message.associated_data, nullptr);
    const std::size_t size = message.text.size();
    Bytes memory(2 * size + 256, 0xa5);
    std::uint8_t* input = memory.data() + draw_size(63);
    std::uint8_t* output = draw_size(1) == 0 ? input : input + size + draw_size(63);
    std::copy_n(message.text.data(), size, input);
    Bytes expected_memory = memory;
    update_in_pieces(context, {input, size}, output);
    int final_size = -1;
    if (EVP_CipherFinal_ex(context, output + size, &final_size) != 1) return std::nullopt;
    EXPECT_EQ(final_size, 0);
    std::copy_n(output, size, expected_memory.begin() + (output - memory.data()));
    EXPECT_TRUE(memory == expected_memory) << "a byte outside the output has changed";
    message.text.assign(output, output + size);
    message.tag.resize(is_encrypting == 1 ? kGcmTagSize : 0);
    if (is_encrypting == 1) {
      EXPECT_EQ(
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kGcmTagSize, message.tag.data()), 1);
    }
    return message;
  }

  void check_against_reference(std::size_t text_size) {
    const GcmMessage plaintext = draw_message(text_size);
    const GcmMessage ciphertext = transform_message(reference_.get(), plaintext).value();
    ASSERT_TRUE(transform_message(provider_.get(), plaintext) == ciphertext) << text_size;
    ASSERT_TRUE(transform_message(provider_.get(), ciphertext) == plaintext) << text_size;
  }

  OpenSslPtr<EVP_CIPHER_CTX> provider_{EVP_CIPHER_CTX_new()};
  OpenSslPtr<EVP_CIPHER_CTX> reference_{EVP_CIPHER_CTX_new()};
};

TEST_F(GcmProviderTest, MatchesOpenSslAtEveryRecordSize) {
  for (std::size_t size = 0; size <= SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH && !HasFailure(); ++size) {
    if (size % 64 == 0) set_key();
    check_against_reference(size);
  }
}

TEST_F(GcmProviderTest, MatchesOpenSslOnLargeMessages) {
  // Beyond 1 MiB the counter carries into its third byte.
  for (int index = 0; index < 4; ++index) check_against_reference(kMiB + draw_size(kMiB));
}

TEST_F(GcmProviderTest, RefusesEveryFlippedBit) {
  for (const std::size_t size : {0, 1, 16, 100, 900}) {
    const GcmMessage plaintext = draw_message(size);
    GcmMessage message = transform_message(reference_.get(), plaintext).value();
    for (Bytes* field : {&message.nonce, &message.associated_data, &message.text, &message.tag}) {
      for (std::size_t bit_index = 0; bit_index < 8 * field->size(); ++bit_index) {
        (*field)[bit_index / 8] ^= 1 << (bit_index % 8);
        ASSERT_FALSE(transform_message(provider_.get(), message)) << size << " " << bit_index;
        (*field)[bit_index / 8] ^= 1 << (bit_index % 8);
      }
    }
    EXPECT_TRUE(transform_message(provider_.get(), message) == plaintext);
  }
}

TEST_F(GcmProviderTest, RefusesUnsafeCallSequences) {
  EVP_CIPHER_CTX* context = provider_.get();
  GcmMessage message = transform_message(context, draw_message(0)).value();
  std::uint8_t byte = 0;
  int size = 0;
  EXPECT_NE(EVP_CipherUpdate(context, &byte, &size, &byte, 1), 1) << "a reused nonce";

  ASSERT_TRUE(transform_message(context, message));
  ASSERT_EQ(EVP_DecryptInit_ex2(context, nullptr, nullptr, message.nonce.data(), nullptr), 1);
  update_in_pieces(context, message.associated_data, nullptr);
  EXPECT_NE(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 4, message.tag.data()), 1);
  EXPECT_NE(EVP_CipherFinal_ex(context, &byte, &size), 1) << "the previous message's tag";

  ASSERT_EQ(EVP_EncryptInit_ex2(context, nullptr, nullptr, message.nonce.data(), nullptr), 1);
  ASSERT_EQ(EVP_CipherUpdate(context, &byte, &size, &byte, 1), 1);
  EXPECT_NE(EVP_CipherUpdate(context, nullptr, &size, &byte, 1), 1) << "late associated data";
  EXPECT_NE(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kGcmTagSize, message.tag.data()),
            1);
  EXPECT_NE(EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_IVLEN, 8, nullptr), 1);
  ERR_clear_error();
}

TEST_F(GcmProviderTest, OnlyTheQuerySelectsIt) {
  const auto fetch_provider_name = [](const char* name, const char* query) {
    return get_provider_name(OpenSslPtr<EVP_CIPHER>(EVP_CIPHER_fetch(nullptr, name, query)).get());
  };
  EXPECT_EQ(fetch_provider_name("id-aes128-GCM", get_fast_gcm_query()), "bulkhead");
  EXPECT_EQ(fetch_provider_name("AES-256-GCM", get_fast_gcm_query()), "default");
  EXPECT_EQ(fetch_provider_name("AES-128-GCM", nullptr), "default");
}

// A TlsSession and an unmodified OpenSSL peer. The parameters are the peer's version, and whether
// it is the server.
class OpenSslPeerTest : public GcmTestBase,
                        public TestPki,
                        public testing::WithParamInterface<std::tuple<int, bool>> {
 protected:
  void SetUp() override {
    const auto [version, is_peer_server] = GetParam();
    const TlsFiles files = issue_files({Role::kServer, "a", "a-2"});
    const OpenSslPtr<SSL_CTX> context(SSL_CTX_new_ex(nullptr, "provider=default", TLS_method()));
    peer_.reset(SSL_new(context.get()));
    SSL* peer = peer_.get();
    ASSERT_EQ(SSL_use_certificate_chain_file(peer, files.certificate.c_str()), 1);
    ASSERT_EQ(SSL_use_PrivateKey_file(peer, files.key.c_str(), SSL_FILETYPE_PEM), 1);
    SSL_set_max_proto_version(peer, version);
    SSL_set_cipher_list(peer, "ECDHE+AES128+AESGCM");
    SSL_set_ciphersuites(peer, "TLS_AES_128_GCM_SHA256");
    SSL_set_bio(peer, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    is_peer_server ? SSL_set_accept_state(peer) : SSL_set_connect_state(peer);
    is_peer_server ? session_.start_as_client("peer:1", "") : session_.start_as_server("a:1", true);
    bool is_complete = false;
    for (int round = 0; round < 4; ++round) {
      SSL_do_handshake(peer);
      Buffer input = take_peer_output();
      if (!is_complete) is_complete = session_.continue_handshake(input).value();
      ASSERT_EQ(decrypt_all(input).value(), Bytes());
    }
    ASSERT_TRUE(is_complete);
    ASSERT_EQ(SSL_version(peer), version);
  }

  Buffer take_peer_output() {
    BIO* bio = SSL_get_wbio(peer_.get());
    Buffer bytes = Buffer::allocate(BIO_ctrl_pending(bio));
    BIO_read(bio, bytes.data(), static_cast<int>(bytes.size()));
    return bytes;
  }

  Result<Bytes> decrypt_all(Buffer input) {
    Bytes plaintext;
    Bytes record(TlsSession::kMaxRecordSize);
    while (!input.empty()) {
      BULKHEAD_ASSIGN_OR_RETURN(size, session_.decrypt(input, record));
      plaintext.insert(plaintext.end(), record.data(), record.data() + size);
    }
    return plaintext;
  }

  OpenSslPtr<SSL> peer_;
  TlsSession session_{*create_context({Role::kServer, "a", "a-1"}), [this](auto bytes) {
                        BIO_write(SSL_get_rbio(peer_.get()), bytes.data(),
                                  static_cast<int>(bytes.size()));
                      }};
};

TEST_P(OpenSslPeerTest, ExchangesDataAcrossKeyUpdates) {
  for (int index = 0; index < 100; ++index) {
    if (index % 10 == 9 && SSL_version(peer_.get()) == TLS1_3_VERSION) {
      ASSERT_EQ(SSL_key_update(peer_.get(), SSL_KEY_UPDATE_REQUESTED), 1);
    }
    const Bytes sent = draw_bytes(1 + draw_size(index % 2 == 0 ? 100 : 50'000));
    ASSERT_EQ(SSL_write(peer_.get(), sent.data(), static_cast<int>(sent.size())), sent.size());
    ASSERT_TRUE(decrypt_all(take_peer_output()).value() == sent);

    ASSERT_TRUE(session_.encrypt(sent).ok());
    Bytes received(sent.size());
    for (std::size_t offset = 0, size = 0; offset < sent.size(); offset += size) {
      ASSERT_EQ(SSL_read_ex(peer_.get(), &received[offset], sent.size() - offset, &size), 1);
    }
    ASSERT_TRUE(received == sent);
  }
}

TEST_P(OpenSslPeerTest, RefusesACorruptRecord) {
  const Bytes sent = draw_bytes(1000);
  ASSERT_EQ(SSL_write(peer_.get(), sent.data(), static_cast<int>(sent.size())), sent.size());
  const Buffer record = take_peer_output();
  record.data()[500] ^= 1;
  EXPECT_EQ(decrypt_all(record).status().code(), StatusCode::kUnauthenticated);
}

INSTANTIATE_TEST_SUITE_P(VersionsAndRoles, OpenSslPeerTest,
                         testing::Combine(testing::Values(TLS1_2_VERSION, TLS1_3_VERSION),
                                          testing::Bool()));

}  // namespace
}  // namespace bulkhead
