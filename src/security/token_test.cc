#include "security/token.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

using enum Scope;

class TokenTest : public testing::Test {
 protected:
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
