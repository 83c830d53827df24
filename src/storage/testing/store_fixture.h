// Short forms for scripted tests of one relation.
#pragma once

#include <gtest/gtest.h>

#include "storage/format/layer_key.h"
#include "storage/storage_metrics.h"
#include "storage/testing/test_cluster.h"

namespace pagestore::storage::testing {

constexpr DirectoryId kDirectory{1663, 5};
constexpr ForkId kForkId{{kDirectory, 16384}, Fork::kMain};
constexpr PageKey kSizeKey = make_size_key(kForkId);
constexpr HashRange kLeftRange{0, 0x7FFFFFFF};
constexpr HashRange kRightRange{0x80000000, 0xFFFFFFFF};

inline PageKey make_key(BlockNumber block) { return make_page_key(kForkId, block); }

inline OwnedPiece make_extension(BlockNumber block_count) {
  return make_size_piece(PieceKind::kSizeExtension, kForkId, block_count);
}

// Measures the growth of a counter since construction.
class CounterIncrease {
 public:
  explicit CounterIncrease(const Counter& counter) : counter_(counter) {}
  [[nodiscard]] double get_value() const { return counter_.Value() - initial_value_; }

 private:
  const Counter& counter_;
  double initial_value_ = counter_.Value();
};

class StoreFixture : public ::testing::Test {
 protected:
  explicit StoreFixture(StorageOptions options = make_tiny_options())
      : cluster(1, std::move(options)) {}

  // Appends one entry, and gives it to every running store.
  Lsn append(std::vector<OwnedPiece> pieces, uint64_t trailing_step_count = 1) {
    const Lsn lsn = cluster.log.append_entry(std::move(pieces), trailing_step_count);
    for (const auto& replica : cluster.replicas) {
      if (replica->store && !replica->node.is_paused()) CHECK(replica->ingest_log());
    }
    run_for(1ms);
    return lsn;
  }
  void write_deltas(const PageKey& key, size_t delta_count) {
    for (; delta_count > 0; --delta_count) append({make_delta(key, draw_content())}, 0);
  }
  // Changes each of the first page_count pages round_count times, and creates the missing ones.
  void write_pages(BlockNumber page_count, size_t round_count) {
    for (; round_count > 0; --round_count) {
      std::vector<OwnedPiece> pieces;
      pieces.reserve(page_count);
      for (BlockNumber block = 0; block < page_count; ++block) {
        pieces.push_back(block < created_page_count_ ? make_delta(make_key(block), draw_content())
                                                     : make_base(make_key(block), draw_content()));
      }
      created_page_count_ = std::max(created_page_count_, page_count);
      append(std::move(pieces));
    }
  }

  ManifestPointer flush(TestReplica& replica) {
    const Result<ManifestPointer> pointer = cluster.simulator.run_task(replica.store->flush());
    CHECK(pointer, "{}", pointer.error());
    return *pointer;
  }
  // Restarts in the same role, and catches up with the log.
  void restart(TestReplica& replica, bool wipes_disk = true) {
    replica.crash(CrashKind::kProcessKill);
    if (wipes_disk) replica.node.get_disk().wipe();
    replica.start();
    replica.store->set_primary(cluster.shards[replica.identity.shard_id].primary == &replica);
    CHECK(replica.ingest_log());
  }
  // Performs both steps, and waits for the compactions.
  void advance_retention(Lsn lsn) {
    cluster.set_retention(cluster.retention_lsn, lsn);
    CHECK(cluster.simulator.run_until([&] { return get_pointer().prepared_lsn == lsn; }));
    run_for(2 * cluster.options.barrier_reclaim_interval);
    cluster.set_retention(lsn, lsn);
    run_for(1s);
  }
  size_t collect() { return cluster.simulator.run_task(cluster.collect()).value(); }

  Result<ValuePtr> try_read(TestReplica& replica, const PageKey& key, Lsn lsn) {
    return cluster.simulator.run_task(replica.store->read_value(key, lsn));
  }
  // Also compares the value with the model's.
  ValuePtr read(TestReplica& replica, const PageKey& key, Lsn lsn) {
    const Result<ValuePtr> value = try_read(replica, key, lsn);
    CHECK(value, "{}", value.error());
    const Status status = cluster.compare_with_model(key, lsn, **value);
    EXPECT_TRUE(status) << to_string(status.error());
    return *value;
  }
  // Checks the replica's share of the first page_count pages at the end of the log.
  void expect_values(TestReplica& replica, BlockNumber page_count) {
    for (BlockNumber block = 0; block < page_count; ++block) {
      if (!replica.identity.range.contains(compute_stripe_hash(make_key(block), kStripeSizePages)))
        continue;
      EXPECT_TRUE(read(replica, make_key(block), get_last_lsn())->page);
    }
  }

  void run_for(Duration duration) { cluster.simulator.run_for(duration); }
  uint64_t draw_content() { return cluster.simulator.get_random_source().draw_bits(); }
  [[nodiscard]] Lsn get_last_lsn() const { return cluster.log.get_position().lsn; }
  const ManifestPointer& get_pointer() { return cluster.shards[ShardId{1}].pointer; }
  std::map<std::string, Buffer>& get_objects() {
    return cluster.simulator.get_object_store_state().objects;
  }
  size_t get_object_bytes() {
    size_t byte_count = 0;
    for (const auto& [name, content] : get_objects()) byte_count += content.size();
    return byte_count;
  }

  TestCluster cluster;
  StorageMetrics metrics;

 private:
  BlockNumber created_page_count_ = 0;
};

}  // namespace pagestore::storage::testing
