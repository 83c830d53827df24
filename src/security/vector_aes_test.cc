#include "security/vector_aes.h"

#include <gtest/gtest.h>
#include <openssl/evp.h>
#include <openssl/provider.h>
#include <openssl/rand.h>

#include <optional>

namespace pagestore {
namespace {

using ByteVector = std::vector<uint8_t>;
constexpr int kTagBytes = 16;

ByteVector make_random_bytes(size_t byte_count) {
  ByteVector bytes(byte_count);
  RAND_bytes(bytes.data(), static_cast<int>(byte_count));
  return bytes;
}

class VectorAesTest : public testing::Test {
 protected:
  void SetUp() override {
    if (get_vector_aes_library() == nullptr) GTEST_SKIP() << "the CPU has no VAES";
    cipher_ = EVP_CIPHER_fetch(get_vector_aes_library(), "id-aes128-GCM", kVectorAesQuery);
    ASSERT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_)), "pagestore");
  }
  void TearDown() override { EVP_CIPHER_free(cipher_); }

  // Encryption appends the tag, and decryption removes it.
  std::optional<ByteVector> transform(const EVP_CIPHER* cipher, bool is_encrypting,
                                      ByteVector bytes) {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(
        EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    EVP_CIPHER_CTX* context = owner.get();
    if (is_encrypting) bytes.resize(bytes.size() + kTagBytes);
    const int text_bytes = static_cast<int>(bytes.size()) - kTagBytes;
    uint8_t* tag = &bytes[text_bytes];
    int byte_count = 0;
    const bool is_valid =
        EVP_CipherInit_ex(context, cipher, nullptr, key_.data(), nonce_.data(), is_encrypting) &&
        (is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, kTagBytes, tag)) &&
        EVP_CipherUpdate(context, nullptr, &byte_count, header_.data(), 5) &&
        EVP_CipherUpdate(context, bytes.data(), &byte_count, bytes.data(), text_bytes) &&
        EVP_CipherFinal_ex(context, tag, &byte_count) &&
        (!is_encrypting || EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, kTagBytes, tag));
    if (!is_encrypting) bytes.resize(text_bytes);
    return is_valid ? std::optional(bytes) : std::nullopt;
  }

  EVP_CIPHER* cipher_ = nullptr;
  ByteVector key_ = make_random_bytes(16);
  ByteVector nonce_ = make_random_bytes(12);
  ByteVector header_ = make_random_bytes(5);
};

TEST_F(VectorAesTest, MatchesOpenSslAtEveryRecordSize) {
  for (size_t byte_count = 1; byte_count <= 16385; ++byte_count) {
    const ByteVector plaintext = make_random_bytes(byte_count);
    const ByteVector expected =
        transform(EVP_aes_128_gcm(), true, plaintext).value_or(ByteVector(kTagBytes));
    ASSERT_TRUE(transform(cipher_, true, plaintext) == expected) << byte_count;
    ASSERT_TRUE(transform(cipher_, false, expected) == plaintext) << byte_count;
  }
}

TEST_F(VectorAesTest, RefusesEveryChangedByte) {
  ByteVector record =
      transform(cipher_, true, make_random_bytes(1000)).value_or(ByteVector(kTagBytes));
  for (ByteVector* bytes : {&record, &header_, &nonce_, &key_}) {
    for (uint8_t& byte : *bytes) {
      byte ^= 1;
      ASSERT_FALSE(transform(cipher_, false, record));
      byte ^= 1;
    }
  }
  EXPECT_TRUE(transform(cipher_, false, record));
}

}  // namespace
}  // namespace pagestore
