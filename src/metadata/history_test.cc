#include "metadata/history.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

class HistoryTest : public testing::Test {
 protected:
  void store_value(const std::string& key, std::string value) {
    ASSERT_TRUE(simulator_.run_task(store_.commit({.writes = {{key, std::move(value)}}})));
  }
  void store_term(const std::string& key, HistoryPosition position) {
    store_value(key, encode_record(TermRecord{.term = position.term,
                                              .transaction_count = position.transaction_count,
                                              .term_id = position.term_id}));
  }
  bool is_accepted(HistoryPosition known) {
    const auto current = simulator_.run_task(check_history(store_, known, "the test"));
    EXPECT_TRUE(current || current.error().code == ErrorCode::kFenced);
    return current.has_value();
  }

  Simulator simulator_;
  MetadataStore& store_ = simulator_.add_node("node").get_metadata_store();
};

TEST_F(HistoryTest, EmptyStoreContainsOnlyTheInitialPosition) {
  EXPECT_TRUE(is_accepted({}));
  EXPECT_FALSE(is_accepted({1, 0, 7}));
}

TEST_F(HistoryTest, RestoredStoreIsRefusedEvenAfterLaterTerms) {
  store_term(make_ended_term_key(1), {1, 10, 7});
  store_term(kTermKey, {2, 500, 9});
  EXPECT_TRUE(is_accepted({1, 10, 7}));
  EXPECT_FALSE(is_accepted({1, 11, 7}));
  EXPECT_TRUE(is_accepted({2, 500, 9}));
  EXPECT_FALSE(is_accepted({2, 501, 9}));
  EXPECT_FALSE(is_accepted({2, 1, 11}));
  EXPECT_FALSE(is_accepted({3, 0, 9}));
}

TEST_F(HistoryTest, LaterGenerationIsRefused) {
  store_term(kTermKey, {kGenerationSpan, 0, 9});
  EXPECT_FALSE(is_accepted({1, 0, 7}));
}

TEST_F(HistoryTest, ReadsFirstVersionOfTermRecord) {
  struct FirstVersion {
    std::string node_name = "c1";
    uint64_t incarnation = 2;
    uint64_t term = 3;
    uint64_t transaction_count = 4;
    uint64_t last_database_id = 5;
  };
  store_value(kTermKey, std::string(to_text(encode_versioned({"PSTM", 1}, FirstVersion{}))));
  EXPECT_EQ(simulator_.run_task(load_record<TermRecord>(store_, kTermKey))->record,
            (TermRecord{"c1", 2, 3, 4, 5, 0}));
  EXPECT_TRUE(is_accepted({2, 9, 0}));
  EXPECT_FALSE(is_accepted({3, 5, 0}));
}

}  // namespace
}  // namespace pagestore
