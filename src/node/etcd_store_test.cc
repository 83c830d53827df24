// The etcd store against a real etcd, which is started as in a local cluster.
#include "metadata/etcd_store.h"

#include <gtest/gtest.h>

#include "net/system_runtime.h"
#include "net/temporary_directory.h"
#include "node/cluster_starter.h"

namespace pagestore {
namespace {

class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    layout_ = {.directory = directory_.get_path(), .nodes = {{"etcd-1", kEtcdRole}}};
    const Status status = start_nodes(layout_, {"etcd-1"}, /*requires_controller=*/false);
    ASSERT_TRUE(status) << to_string(status.error());
    store_ = *open_etcd_store(*runtime_, {layout_.nodes.front().get_address()});
  }
  void TearDown() override { EXPECT_TRUE(LocalCluster(layout_.directory).stop()); }

  Result<uint64_t> commit(Transaction transaction) {
    return runtime_->run_task(store_->commit(std::move(transaction)));
  }
  std::optional<KeyValue> get_entry(const std::string& key) {
    return *runtime_->run_task(store_->get(key));
  }

  TemporaryDirectory directory_;
  ClusterLayout layout_;
  std::unique_ptr<SystemRuntime> runtime_ = *SystemRuntime::create();
  std::unique_ptr<MetadataStore> store_;
};

Task<> rewrite_keys(MetadataStore& store, std::vector<std::string> keys) {
  while (true) {
    static_cast<void>(
        co_await store.commit({.writes = {{keys.front(), "new"}, {keys.back(), "new"}}}));
  }
}

TEST_F(EtcdStoreTest, TransactionsCompareRevisionsAndKeepBinaryValues) {
  const std::string value("\0\xFF\"", 3);
  const uint64_t revision = *commit({{{"a", 0}}, {{"a", value}, {"b", ""}}});
  EXPECT_EQ(get_entry("a")->value, value);
  EXPECT_EQ(get_entry("b")->revision, revision);
  EXPECT_EQ(commit({{{"a", 0}}, {{"c", "x"}}}).error().code, ErrorCode::kConflict);
  EXPECT_EQ(commit({{{"a", revision}, {"b", revision - 1}}, {{"c", "x"}}}).error().code,
            ErrorCode::kConflict);
  EXPECT_FALSE(get_entry("c"));
  EXPECT_TRUE(commit({{{"a", revision}}, {{"a", std::nullopt}}}));
  EXPECT_FALSE(get_entry("a"));
  EXPECT_EQ(commit({.writes = {{"a", "1"}, {"a", "2"}}}).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(EtcdStoreTest, PagedListingIsAtOneRevision) {
  std::vector<std::string> keys;
  for (int batch = 0; batch < 40; ++batch) {
    Transaction transaction;
    while (transaction.writes.size() < 128) {
      transaction.writes.push_back({keys.emplace_back(fmt::format("p/{:05}", keys.size())), "old"});
    }
    ASSERT_TRUE(commit(std::move(transaction)));
  }
  ASSERT_TRUE(commit({.writes = {{"p", ""}, {"p0", ""}, {keys.front(), ""}, {keys.back(), ""}}}));
  TaskGroup writer;
  writer.spawn(rewrite_keys(*store_, keys));
  for (int attempt = 0; attempt < 5; ++attempt) {
    const Snapshot snapshot = *runtime_->run_task(store_->list("p/"));
    ASSERT_EQ(snapshot.entries.size(), keys.size());
    EXPECT_EQ(snapshot.entries.back().key, keys.back());
    EXPECT_EQ(snapshot.entries.front().revision, snapshot.revision);
    EXPECT_EQ(snapshot.entries.back().revision, snapshot.revision);
  }
}

TEST_F(EtcdStoreTest, StoppedEtcdIsUnavailable) {
  ASSERT_TRUE(LocalCluster(layout_.directory).stop());
  EXPECT_EQ(commit({}).error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace pagestore
