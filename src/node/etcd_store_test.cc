// The etcd store against a real etcd, which is started as in a local cluster.
#include "metadata/etcd_store.h"

#include <gtest/gtest.h>

#include "base/metrics.h"
#include "net/system_runtime.h"
#include "net/temporary_directory.h"
#include "node/cluster_starter.h"
#include "node/local_credentials.h"

namespace pagestore {
namespace {

class EtcdStoreTest : public testing::Test {
 protected:
  void SetUp() override {
    layout_ = {.directory = directory_.get_path(), .nodes = {{"etcd-1", kEtcdRole}}};
    ASSERT_TRUE(create_local_credentials(layout_));
    runtime_ = *SystemRuntime::create(*load_local_credentials(layout_));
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
  std::unique_ptr<SystemRuntime> runtime_;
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

TEST_F(EtcdStoreTest, ValueConditionRequiresAnExistingKeyWithThatValue) {
  const auto replace_value = [&](const std::string& expected_value) {
    return commit({{{.key = "a", .value = expected_value}}, {{"a", "new"}}}).has_value();
  };
  EXPECT_FALSE(replace_value("old"));
  ASSERT_TRUE(commit({.writes = {{"a", "old"}}}));
  EXPECT_FALSE(replace_value("other"));
  EXPECT_TRUE(replace_value("old"));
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

TEST_F(EtcdStoreTest, ConcurrentTransactionsAreSerializedInFewRequests) {
  const Counter& request_counter = get_counter("etcd_requests_total", "HTTP requests to etcd");
  const double first_request_count = request_counter.Value();
  // Of each four, the second and third lose against the first, and the fourth cannot succeed.
  std::vector<Task<Result<uint64_t>>> commits;
  for (int step = 0; step < 4; ++step) {
    for (int index = 0; index < 200; ++index) {
      const std::string key = fmt::format("k/{:03}", index);
      const std::string written_key = step == 2 ? "other/" + key : key;
      commits.push_back(
          store_->commit({{{key, step == 3 ? 1U : 0U}}, {{written_key, std::to_string(step)}}}));
    }
  }
  const auto revisions = runtime_->run_task(wait_for_all(*runtime_, std::move(commits)));
  const Snapshot snapshot = *runtime_->run_task(store_->list(""));
  ASSERT_EQ(snapshot.entries.size(), 200);
  for (size_t index = 0; index < revisions.size(); ++index) {
    if (index < 200) {
      EXPECT_EQ(revisions[index].value_or(0), snapshot.entries[index].revision);
    } else {
      EXPECT_TRUE(!revisions[index] && revisions[index].error().code == ErrorCode::kConflict);
    }
  }
  EXPECT_LT(request_counter.Value() - first_request_count, 20);

  std::vector<Task<Result<uint64_t>>> rivals;
  rivals.push_back(store_->commit({{{"a", 0}}, {{"b", ""}}}));
  rivals.push_back(store_->commit({{{"b", 0}}, {{"a", ""}}}));
  const auto outcomes = runtime_->run_task(wait_for_all(*runtime_, std::move(rivals)));
  EXPECT_TRUE(outcomes[0] && !outcomes[1]);
}

TEST_F(EtcdStoreTest, StoppedEtcdIsUnavailable) {
  ASSERT_TRUE(LocalCluster(layout_.directory).stop());
  EXPECT_EQ(commit({}).error().code, ErrorCode::kUnavailable);
}

}  // namespace
}  // namespace pagestore
