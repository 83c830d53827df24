#include "security/vector_aes.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>

#include "base/result.h"

namespace pagestore {
namespace {

constexpr size_t kKeyBytes = 16;
constexpr size_t kNonceBytes = 12;
constexpr size_t kTagBytes = 16;

// Only its function pointers are used, so threads can share it.
IMB_MGR* manager = nullptr;

// The functions below follow provider-cipher(7), and return 1 on success.
struct Cipher {
  // A message needs a new nonce, so that a mistake of the caller cannot reuse one.
  enum class State : uint8_t { kNeedsNonce, kHasNonce, kInMessage, kFinished };

  alignas(64) gcm_key_data key{};
  gcm_context_data message{};
  std::array<uint8_t, kNonceBytes> nonce{};
  std::array<uint8_t, kTagBytes> tag{};
  State state = State::kNeedsNonce;
  bool is_encrypting = false;
  bool has_key = false;
  bool has_expected_tag = false;
};

Cipher* create_cipher(void* /*provider*/) { return new Cipher(); }

void destroy_cipher(Cipher* cipher) {
  OPENSSL_cleanse(cipher, sizeof(Cipher));
  delete cipher;
}

int set_parameters(Cipher* cipher, const OSSL_PARAM* parameter) {
  for (; parameter != nullptr && parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    size_t byte_count = 0;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG && !cipher->is_encrypting &&
        parameter->data != nullptr && parameter->data_size == kTagBytes) {
      std::copy_n(static_cast<const uint8_t*>(parameter->data), kTagBytes, cipher->tag.begin());
      cipher->has_expected_tag = true;
    } else if (name != OSSL_CIPHER_PARAM_IVLEN ||
               OSSL_PARAM_get_size_t(parameter, &byte_count) != 1 || byte_count != kNonceBytes) {
      return 0;
    }
  }
  return 1;
}

// cipher is nullptr for the constants of the algorithm.
int get_parameters(Cipher* cipher, OSSL_PARAM* parameter) {
  static constexpr std::array<std::pair<std::string_view, size_t>, 7> kConstants{
      {{OSSL_CIPHER_PARAM_IVLEN, kNonceBytes},
       {OSSL_CIPHER_PARAM_KEYLEN, kKeyBytes},
       {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagBytes},
       {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
       {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
       {OSSL_CIPHER_PARAM_AEAD, 1},
       {OSSL_CIPHER_PARAM_CUSTOM_IV, 1}}};
  for (; parameter->key != nullptr; ++parameter) {
    const std::string_view name = parameter->key;
    if (name == OSSL_CIPHER_PARAM_AEAD_TAG) {
      if (cipher == nullptr || !cipher->is_encrypting ||
          cipher->state != Cipher::State::kFinished ||
          OSSL_PARAM_set_octet_string(parameter, cipher->tag.data(), kTagBytes) != 1) {
        return 0;
      }
      continue;
    }
    for (const auto& [constant_name, value] : kConstants) {
      if (name == constant_name && OSSL_PARAM_set_size_t(parameter, value) != 1) return 0;
    }
  }
  return 1;
}

int get_constants(OSSL_PARAM* parameters) { return get_parameters(nullptr, parameters); }

template <bool kIsEncrypting>
int initialize(Cipher* cipher, const uint8_t* key, size_t key_bytes, const uint8_t* nonce,
               size_t nonce_bytes, const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_bytes != kKeyBytes) ||
      (nonce != nullptr && nonce_bytes != kNonceBytes)) {
    return 0;
  }
  if (key != nullptr) IMB_AES128_GCM_PRE(manager, key, &cipher->key);
  if (nonce != nullptr) std::copy_n(nonce, kNonceBytes, cipher->nonce.begin());
  cipher->has_key |= key != nullptr;
  cipher->state = nonce != nullptr ? Cipher::State::kHasNonce : Cipher::State::kNeedsNonce;
  cipher->is_encrypting = kIsEncrypting;
  cipher->has_expected_tag = false;
  return set_parameters(cipher, parameters);
}

// Without output, input is the additional data, which starts the message.
int update(Cipher* cipher, uint8_t* output, size_t* output_bytes, size_t capacity,
           const uint8_t* input, size_t input_bytes) {
  *output_bytes = input_bytes;
  if (output == nullptr) {
    if (cipher->state != Cipher::State::kHasNonce || !cipher->has_key) return 0;
    IMB_AES128_GCM_INIT(manager, &cipher->key, &cipher->message, cipher->nonce.data(), input,
                        input_bytes);
    cipher->state = Cipher::State::kInMessage;
    return 1;
  }
  if (cipher->state != Cipher::State::kInMessage || capacity < input_bytes) return 0;
  const auto transform =
      cipher->is_encrypting ? manager->gcm128_enc_update : manager->gcm128_dec_update;
  transform(&cipher->key, &cipher->message, output, input, input_bytes);
  return 1;
}

int finish(Cipher* cipher, uint8_t* /*output*/, size_t* output_bytes, size_t /*capacity*/) {
  *output_bytes = 0;
  if (cipher->state != Cipher::State::kInMessage) return 0;
  cipher->state = Cipher::State::kFinished;
  if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &cipher->key, &cipher->message, cipher->tag.data(),
                                kTagBytes);
    return 1;
  }
  std::array<uint8_t, kTagBytes> tag{};
  IMB_AES128_GCM_DEC_FINALIZE(manager, &cipher->key, &cipher->message, tag.data(), kTagBytes);
  return static_cast<int>(cipher->has_expected_tag &&
                          CRYPTO_memcmp(tag.data(), cipher->tag.data(), kTagBytes) == 0);
}

template <typename Function>
OSSL_DISPATCH make_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* forbids_caching) {
  static const std::array functions{make_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
                                    make_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
                                    make_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize<true>),
                                    make_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize<false>),
                                    make_entry(OSSL_FUNC_CIPHER_UPDATE, update),
                                    make_entry(OSSL_FUNC_CIPHER_FINAL, finish),
                                    make_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_constants),
                                    make_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
                                    make_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
                                    OSSL_DISPATCH{}};
  static const std::array algorithms{
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=pagestore", functions.data()},
      OSSL_ALGORITHM{}};
  *forbids_caching = 0;
  return operation == OSSL_OP_CIPHER ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** provider) {
  static const std::array entries{make_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms),
                                  OSSL_DISPATCH{}};
  *functions = entries.data();
  *provider = nullptr;
  return 1;
}

OSSL_LIB_CTX* create_library() {
  if (!__builtin_cpu_supports("vaes")) return nullptr;
  manager = alloc_mb_mgr(0);
  CHECK(manager != nullptr);
  init_mb_mgr_auto(manager, nullptr);
  OSSL_LIB_CTX* library = OSSL_LIB_CTX_new();
  CHECK(imb_get_errno(manager) == 0 && library != nullptr &&
        OSSL_PROVIDER_add_builtin(library, "pagestore", initialize_provider) == 1 &&
        OSSL_PROVIDER_load(library, "default") != nullptr &&
        OSSL_PROVIDER_load(library, "pagestore") != nullptr);
  return library;
}

}  // namespace

OSSL_LIB_CTX* get_vector_aes_library() {
  static OSSL_LIB_CTX* const library = create_library();
  return library;
}

}  // namespace pagestore
