#include "security/gcm_provider.h"

#ifndef BULKHEAD_HAS_IPSEC_MB

const char* bulkhead::get_fast_gcm_query() { return nullptr; }

#else

#define NO_COMPAT_IMB_API_053  // Otherwise the header defines macros such as SHA1.
#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <new>
#include <string_view>
#include <utility>
#include <vector>

#include "common/check.h"
#include "security/openssl.h"

// The library exports these, but its header declares only their siblings. Its job manager would
// select them too, at the cost of 3 MiB of resident code in every process.
extern "C" {
decltype(aes_gcm_pre_128_sse) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_init_128_sse) aes_gcm_init_128_vaes_avx512;
decltype(aes_gcm_enc_128_update_sse) aes_gcm_enc_128_update_vaes_avx512;
decltype(aes_gcm_dec_128_update_sse) aes_gcm_dec_128_update_vaes_avx512;
decltype(aes_gcm_enc_128_finalize_sse) aes_gcm_enc_128_finalize_vaes_avx512;
decltype(aes_gcm_dec_128_finalize_sse) aes_gcm_dec_128_finalize_vaes_avx512;
}

// The functions below implement provider-cipher(7), in which 1 is success and 0 is failure.
namespace bulkhead {
namespace {

constexpr const char* kProviderName = "bulkhead";
constexpr const char* kCipherName = "AES-128-GCM";
constexpr std::size_t kKeySize = 16;
constexpr std::size_t kNonceSize = 12;
constexpr std::size_t kTagSize = 16;

// The library's header aligns the key only under a macro of its own build.
struct alignas(64) GcmSecrets {
  gcm_key_data expanded_key;
  gcm_context_data message;
  std::array<std::uint8_t, kKeySize> key;
};

struct GcmContext {
  // Each message needs a new nonce, so a finished one leads back to the first stage.
  enum class Stage { kNeedsNonce, kAssociatedData, kText };

  ~GcmContext() { OPENSSL_cleanse(&secrets, sizeof(secrets)); }

  GcmSecrets secrets{};
  std::array<std::uint8_t, kNonceSize> nonce{};
  std::array<std::uint8_t, kTagSize> tag{};
  std::vector<std::uint8_t> associated_data;  // The library takes it in one piece.
  Stage stage = Stage::kNeedsNonce;
  bool is_encrypting = false;
  bool has_key = false;
  bool has_tag = false;
  // In TLS 1.2 the cipher also builds the record. OpenSSL's own then takes over.
  OpenSslPtr<EVP_CIPHER_CTX> delegate;
};

OpenSslPtr<EVP_CIPHER> fetch_openssl_cipher() {
  return OpenSslPtr<EVP_CIPHER>(EVP_CIPHER_fetch(nullptr, kCipherName, "provider!=bulkhead"));
}

GcmContext* create_context(void* /*provider*/) { return new (std::nothrow) GcmContext; }

void free_context(GcmContext* context) { delete context; }

bool start_delegate(GcmContext& context) {
  context.delegate.reset(EVP_CIPHER_CTX_new());
  return context.delegate && context.has_key &&
         EVP_CipherInit_ex2(context.delegate.get(), fetch_openssl_cipher().get(),
                            context.secrets.key.data(), nullptr, context.is_encrypting ? 1 : 0,
                            nullptr) == 1;
}

bool is_whole_tag(const OSSL_PARAM& parameter) {
  return parameter.data_type == OSSL_PARAM_OCTET_STRING && parameter.data != nullptr &&
         parameter.data_size == kTagSize;
}

int set_context_parameters(GcmContext* context, const OSSL_PARAM* parameters) {
  if (OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TLS1_IV_FIXED) != nullptr &&
      !start_delegate(*context)) {
    return 0;
  }
  if (context->delegate) return EVP_CIPHER_CTX_set_params(context->delegate.get(), parameters);
  for (const OSSL_PARAM* entry = parameters; entry != nullptr && entry->key != nullptr; ++entry) {
    const std::string_view name = entry->key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      if (context->is_encrypting || !is_whole_tag(*entry)) return 0;
      std::copy_n(static_cast<const std::uint8_t*>(entry->data), kTagSize, context->tag.data());
      context->has_tag = true;
    } else if (name == OSSL_CIPHER_PARAM_AEAD_IVLEN) {
      std::size_t size = 0;
      if (OSSL_PARAM_get_size_t(entry, &size) != 1 || size != kNonceSize) return 0;
    }
  }
  return 1;
}

int get_cipher_parameters(OSSL_PARAM* parameters) {
  static constexpr std::array<std::pair<std::string_view, std::size_t>, 7> kValues{{
      {OSSL_CIPHER_PARAM_IVLEN, kNonceSize},
      {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
  }};
  for (OSSL_PARAM* entry = parameters; entry->key != nullptr; ++entry) {
    const std::string_view entry_name = entry->key;
    for (const auto& [name, value] : kValues) {
      if (name == entry_name && OSSL_PARAM_set_size_t(entry, value) != 1) return 0;
    }
  }
  return 1;
}

int get_context_parameters(GcmContext* context, OSSL_PARAM* parameters) {
  if (context->delegate) return EVP_CIPHER_CTX_get_params(context->delegate.get(), parameters);
  if (OSSL_PARAM* entry = OSSL_PARAM_locate(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (!context->is_encrypting || !context->has_tag || !is_whole_tag(*entry) ||
        OSSL_PARAM_set_octet_string(entry, context->tag.data(), kTagSize) != 1) {
      return 0;
    }
  }
  return get_cipher_parameters(parameters);
}

// `key` and `nonce` may each be null, and arrive in separate calls.
template <bool IsEncrypting>
int initialize_context(GcmContext* context, const std::uint8_t* key, std::size_t key_size,
                       const std::uint8_t* nonce, std::size_t nonce_size,
                       const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kKeySize) || (nonce != nullptr && nonce_size != kNonceSize) ||
      context->delegate) {
    return 0;
  }
  context->is_encrypting = IsEncrypting;
  context->has_tag = false;
  context->associated_data.clear();
  if (context->stage == GcmContext::Stage::kText) context->stage = GcmContext::Stage::kNeedsNonce;
  if (key != nullptr) {
    std::copy_n(key, kKeySize, context->secrets.key.data());
    aes_gcm_pre_128_vaes_avx512(key, &context->secrets.expanded_key);
    context->has_key = true;
  }
  if (nonce != nullptr) {
    std::copy_n(nonce, kNonceSize, context->nonce.data());
    context->stage = GcmContext::Stage::kAssociatedData;
  }
  return set_context_parameters(context, parameters);
}

bool start_text(GcmContext& context) {
  if (!context.has_key || context.stage == GcmContext::Stage::kNeedsNonce) return false;
  if (std::exchange(context.stage, GcmContext::Stage::kText) == GcmContext::Stage::kText)
    return true;
  aes_gcm_init_128_vaes_avx512(&context.secrets.expanded_key, &context.secrets.message,
                               context.nonce.data(), context.associated_data.data(),
                               context.associated_data.size());
  return true;
}

// Without `output`, `input` is associated data.
int update_message(GcmContext* context, std::uint8_t* output, std::size_t* output_size,
                   std::size_t output_capacity, const std::uint8_t* input, std::size_t input_size) {
  if (context->delegate) {
    int size = 0;  // `input_size` came from the caller's int.
    const int result = EVP_CipherUpdate(context->delegate.get(), output, &size, input,
                                        static_cast<int>(input_size));
    *output_size = size;
    return result;
  }
  *output_size = input_size;
  if (input_size == 0) return 1;
  if (output == nullptr) {
    if (context->stage != GcmContext::Stage::kAssociatedData) return 0;
    context->associated_data.insert(context->associated_data.end(), input, input + input_size);
    return 1;
  }
  if (input == nullptr || output_capacity < input_size || !start_text(*context)) return 0;
  (context->is_encrypting ? aes_gcm_enc_128_update_vaes_avx512
                          : aes_gcm_dec_128_update_vaes_avx512)(
      &context->secrets.expanded_key, &context->secrets.message, output, input, input_size);
  return 1;
}

int finish_message(GcmContext* context, std::uint8_t* /*output*/, std::size_t* output_size,
                   std::size_t /*output_capacity*/) {
  *output_size = 0;
  if (context->delegate || !start_text(*context)) return 0;
  context->stage = GcmContext::Stage::kNeedsNonce;
  GcmSecrets& secrets = context->secrets;
  if (context->is_encrypting) {
    aes_gcm_enc_128_finalize_vaes_avx512(&secrets.expanded_key, &secrets.message,
                                         context->tag.data(), kTagSize);
    context->has_tag = true;
    return 1;
  }
  std::array<std::uint8_t, kTagSize> computed_tag{};
  aes_gcm_dec_128_finalize_vaes_avx512(&secrets.expanded_key, &secrets.message, computed_tag.data(),
                                       kTagSize);
  const bool is_authentic = std::exchange(context->has_tag, false) &&
                            CRYPTO_memcmp(computed_tag.data(), context->tag.data(), kTagSize) == 0;
  return is_authentic ? 1 : 0;
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
  static const std::array kFunctions{
      make_dispatch_entry(OSSL_FUNC_CIPHER_NEWCTX, create_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FREECTX, free_context),
      make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_context<true>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_context<false>),
      make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_message),
      make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_message),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_cipher_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_context_parameters),
      make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_context_parameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms{
      OSSL_ALGORITHM{kCipherName, "provider=bulkhead", kFunctions.data(), nullptr},
      OSSL_ALGORITHM{}};
  *is_uncacheable = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array kFunctions{
      make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  *provider = nullptr;
  return 1;
}

OSSL_PROVIDER* load_provider() {
  constexpr std::uint64_t kRequiredFeatures = IMB_CPUFLAGS_AVX512_T2;
  // Later versions have the same code. And a fetch without a query returns the implementation that
  // was registered first, so OpenSSL's is fetched before ours exists: the process's other users of
  // OpenSSL keep it.
  if (OPENSSL_version_major() != 3 || OPENSSL_version_minor() != 0 ||
      (imb_get_feature_flags() & kRequiredFeatures) != kRequiredFeatures ||
      !fetch_openssl_cipher()) {
    return nullptr;
  }
  BULKHEAD_CHECK(OSSL_PROVIDER_add_builtin(nullptr, kProviderName, initialize_provider) == 1, "{}",
                 take_openssl_error());
  return OSSL_PROVIDER_try_load(nullptr, kProviderName, /*retain_fallbacks=*/1);
}

}  // namespace

const char* get_fast_gcm_query() {
  static OSSL_PROVIDER* const kProvider = load_provider();
  return kProvider != nullptr ? "?provider=bulkhead" : nullptr;
}

}  // namespace bulkhead

#endif
