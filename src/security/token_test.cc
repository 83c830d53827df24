#include "security/token.h"

#include <absl/strings/escaping.h>
#include <gmock/gmock.h>
#include <openssl/evp.h>

#include <nlohmann/json.hpp>

#include "base/bytes.h"

namespace pagestore {
namespace {

using enum Scope;
using nlohmann::json;
using testing::HasSubstr;

class TokenTest : public testing::Test {
 protected:
  // Signs token_ again with other members, as another issuer would. Returns the outcome at the
  // Unix time 500.
  std::string verify_changed_token(const json& claim_changes,
                                   const json& header_changes = json::object()) {
    const auto change_part = [](const std::string& part, const json& changes) {
      std::string text;
      CHECK(absl::WebSafeBase64Unescape(part, &text));
      json document = json::parse(text);
      document.update(changes);
      return absl::WebSafeBase64Escape(document.dump());
    };
    const size_t first_dot = token_.find('.');
    const std::string message =
        change_part(token_.substr(0, first_dot), header_changes) + "." +
        change_part(token_.substr(first_dot + 1, token_.rfind('.') - first_dot - 1), claim_changes);
    std::array<uint8_t, 64> signature{};
    size_t byte_count = signature.size();
    const OpenSslPtr<EVP_MD_CTX> context(EVP_MD_CTX_new());
    CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, signer_.get_key().get()));
    CHECK(EVP_DigestSign(context.get(), signature.data(), &byte_count, to_bytes(message).data(),
                         message.size()));
    const Result<Identity> identity = verifier_.verify(
        message + "." + absl::WebSafeBase64Escape(std::string(to_text(signature))), 500);
    return identity ? "accepted" : to_string(identity.error());
  }

  TokenSigner signer_ = TokenSigner::generate();
  TokenVerifier verifier_ = TokenVerifier::parse(format_public_key(signer_.get_key())).value();
  std::string token_ = signer_.sign({"compute", {kRead, kWrite}, 7, "shop", 1000}).value();
};

TEST_F(TokenTest, ClaimsAreValidUntilTheExpiry) {
  const Identity identity = verifier_.verify(token_, 999).value();
  EXPECT_EQ(to_string(identity.scopes), "read write");
  EXPECT_EQ(identity.database_id, 7);
  EXPECT_EQ(identity.database_name, "shop");
  EXPECT_EQ(verifier_.verify(token_, 1000).error().code, ErrorCode::kUnauthenticated);
}

// The last character also has padding bits, which the signature does not cover.
TEST_F(TokenTest, EveryChangedCharacterAndEveryPrefixIsRefused) {
  for (size_t index = 0; index + 1 < token_.size(); ++index) {
    std::string changed = token_;
    changed[index] = changed[index] == 'A' ? 'B' : 'A';
    EXPECT_FALSE(verifier_.verify(changed, 0)) << index;
    EXPECT_FALSE(verifier_.verify(token_.substr(0, index), 0)) << index;
  }
}

TEST_F(TokenTest, AudienceIsAStringOrAnArray) {
  EXPECT_EQ(verify_changed_token({{"aud", json::array({"other", "pagestore"})}}), "accepted");
  EXPECT_THAT(verify_changed_token({{"aud", "other"}}), HasSubstr("aud must be"));
  EXPECT_THAT(verify_changed_token({{"aud", json::array({"other"})}}), HasSubstr("aud must be"));
}

TEST_F(TokenTest, FractionalTimesNeverExtendTheValidity) {
  EXPECT_EQ(verify_changed_token({{"exp", 501.5}, {"nbf", 499.5}}), "accepted");
  EXPECT_EQ(verify_changed_token({{"exp", 1e300}, {"nbf", 500}}), "accepted");
  EXPECT_THAT(verify_changed_token({{"exp", 500.5}}), HasSubstr("expired"));
  EXPECT_THAT(verify_changed_token({{"exp", -1}}), HasSubstr("expired"));
  EXPECT_THAT(verify_changed_token({{"nbf", 500.5}}), HasSubstr("nbf is 1970-01-01 00:08:21"));
  EXPECT_THAT(verify_changed_token({{"nbf", 1e300}}), HasSubstr("in the future"));
}

TEST_F(TokenTest, CriticalHeaderAndInexactDatabaseIdAreRefused) {
  EXPECT_THAT(verify_changed_token(json::object(), {{"crit", json::array({"a"})}}),
              HasSubstr("crit"));
  for (const json& id : {json(7.5), json(-7), json(true)}) {
    EXPECT_THAT(verify_changed_token({{"database_id", id}}), HasSubstr("database_id"));
  }
}

TEST_F(TokenTest, ValueOfAnyTypeInAnyMemberIsAcceptedOrRefused) {
  const json values = json::parse(
      R"([null, true, -1, 0.5, 1e308, -1e308, 18446744073709551615, "", "{}", "\u0000\uffff", [],
          [[]], [1], {}, {"a": 1}])");
  const auto is_answer = testing::AnyOf("accepted", testing::StartsWith("unauthenticated"));
  for (const char* name : {"aud", "exp", "nbf", "iat", "sub", "scope", "database", "database_id",
                           "alg", "kid", "typ", "crit"}) {
    for (const json& value : values) {
      EXPECT_THAT(verify_changed_token({{name, value}}), is_answer) << name << value;
      EXPECT_THAT(verify_changed_token(json::object(), {{name, value}}), is_answer) << name;
    }
  }
}

TEST_F(TokenTest, DatabaseAndClusterScopesDoNotMix) {
  EXPECT_FALSE(signer_.sign({"", {kRead}}));
  EXPECT_FALSE(signer_.sign({"", {kRead, kMonitor}, 7, "shop"}));
  EXPECT_FALSE(signer_.sign({"", {kClusterAdmin}, 7, "shop"}));
}

TEST(IdentityTest, DatabaseScopeCoversOnlyItsDatabase) {
  const Identity identity{"", {kAdmin}, 7, "shop"};
  EXPECT_TRUE(identity.has_any_scope({kAdmin}, 7));
  EXPECT_FALSE(identity.has_any_scope({kAdmin}, 8));
  EXPECT_FALSE(identity.has_any_scope({kAdmin}, 0));
  EXPECT_FALSE(identity.has_any_scope({kRead, kMonitor, kClusterAdmin, kNode}, 7));
  EXPECT_FALSE(Identity().has_any_scope({kRead}, 0));
}

}  // namespace
}  // namespace pagestore
