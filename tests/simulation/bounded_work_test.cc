// The work of a read, in pieces, blocks and keys read, does not grow with the log's history.
#include <gtest/gtest.h>

#include "postgres/free_space_map.h"
#include "postgres/page_mask.h"
#include "postgres/reference_replayer.h"
#include "postgres/wal_test_support.h"
#include "storage/storage_metrics.h"
#include "tests/hooks/hooks.h"
#include "tests/simulation/small_cluster_fixture.h"
#include "tools/generator/compute.h"

namespace pagestore::simulation {
namespace {

using namespace postgres::test_support;  // NOLINT(google-build-using-namespace)

constexpr uint32_t kStripeSizePages = 16;
constexpr size_t kImageInterval = 32;
constexpr size_t kMaxLayerCount = 8;

// Of all servers, which share the process's metrics.
struct Work {
  double piece_count = 0;  // With FSM entries.
  double block_count = 0;
  double key_count = 0;  // With the keys of nested requests.

  static Work get_totals() {
    const storage::StorageMetrics metrics;
    return {metrics.replayed_pieces.Value() + metrics.fsm_entries_read.Value(),
            metrics.block_reads.Value(), get_counter("shard_read_keys_total", "Keys read").Value()};
  }
  static Work get_increase(const Work& start) {
    const Work end = get_totals();
    return {end.piece_count - start.piece_count, end.block_count - start.block_count,
            end.key_count - start.key_count};
  }
  void raise_to(const Work& other) {
    *this = {std::max(piece_count, other.piece_count), std::max(block_count, other.block_count),
             std::max(key_count, other.key_count)};
  }
};

// No page is cached, so each read does all of its work.
class BoundedWorkTest : public SmallClusterFixture {
 protected:
  BoundedWorkTest() {
    StorageOptions& storage = options.shard.storage;
    storage.page_cache_bytes = 0;
    storage.flush_threshold_bytes = 512 * kKiB;
    storage.max_flush_age = 2s;
    storage.log_bytes_per_aged_flush = 0;
    storage.image_delta_count = kImageInterval;
    storage.dependent_image_piece_count = kImageInterval;
    storage.compaction_fanout = 4;
    storage.max_layer_count = kMaxLayerCount;
    storage.verified_versions_per_second = 1;
    storage.verification_backlog_duration = 24h;
    options.shard.auditor.interval = 24h;
    options.shard.idle_timeout = 24h;
    options.controller.warm_replica_reads_per_second = 0;
    shard_server = &start_cluster();
    database = simulator
                   .run_task(client->create_database(
                       {.name = "a", .shard_count = 4, .stripe_size_pages = kStripeSizePages}))
                   .value();
    replay_reader = simulator.run_task(client->open_database("a")).value();
    replay_reader->skip_range_check();
    writer = simulator.run_task(database->open_writer()).value();
    simulator.run_task(await_append(ImportEnd{cursor}));
  }

  template <typename Content>
  Task<> await_append(Content content) {
    const auto lsn = co_await writer->append(std::move(content));
    CHECK(lsn, "{}", lsn.error());
  }
  void append_chunk(const WalChunk& chunk) {
    cursor = reference.apply_chunk(cursor, chunk.bytes).value();
    simulator.run_task(await_append(chunk));
  }

  // Fills two pages of a queue table, which sets their FSM slots, and truncates the second.
  void append_truncations(size_t truncation_count) {
    for (; truncation_count > 0; --truncation_count) {
      const BlockNumber block = 1 + simulator.get_random_source().draw_below(3);
      for (const BlockNumber filled_block : {block, block + 1}) {
        const std::string row(8 * simulator.get_random_source().draw_between(1, 500), 'x');
        append_record(wal_writer, make_insert(filled_block, 1, row));
        append_record(wal_writer, make_visible(filled_block, 1));
      }
      append_record(wal_writer, make_truncation(block + 1));
      append_chunk({cursor.end_lsn, wal_writer.take_chunk()});
    }
  }

  // Waits for images, flushes and merges, and then empties the shard server's memory.
  void settle_and_restart() {
    simulator.run_for(30s);
    shard_server->crash(CrashKind::kProcessKill);
    shard_server->start();
    simulator.run_for(10s);
  }

  // Checks the answer if lsn is the end of the log. Omits the check of an FSM leaf's evidence,
  // unless checks_leaves is set.
  Work measure_read(const PageKey& key, Lsn lsn) {
    const Work start = Work::get_totals();
    if (key.is_size_key()) {
      const Result<ForkSize> size = simulator.run_task(database->get_size(key.get_fork_id(), lsn));
      CHECK(size, "{}", size.error());
      if (lsn == cursor.end_lsn) {
        EXPECT_EQ(size->block_count, reference.get_fork_size(key.get_fork_id())) << to_string(key);
      }
      return Work::get_increase(start);
    }
    const bool is_leaf = key.fork == Fork::kFsm && postgres::is_fsm_leaf_block(key.block);
    const Result<PageData> data = simulator.run_task(
        (is_leaf && !checks_leaves ? replay_reader : database)->get_page(key, lsn));
    CHECK(data, "{}", data.error());
    if (lsn == cursor.end_lsn) {
      EXPECT_EQ(postgres::compute_page_digest(key.fork, load<Page>(data->bytes.data())),
                postgres::compute_page_digest(key.fork, reference.get_page(key).value()))
          << to_string(key);
    }
    return Work::get_increase(start);
  }

  // Returns the work that a client's read of a leaf adds, once the queued evidence is checked.
  Work measure_leaf_check(const PageKey& leaf) {
    CHECK(simulator.run_task(database->get_page(leaf, cursor.end_lsn)));
    const Work replay = measure_read(leaf, cursor.end_lsn);
    const Work start = Work::get_totals();
    CHECK(simulator.run_task(database->get_page(leaf, cursor.end_lsn)));
    const Work total = Work::get_increase(start);
    return {total.piece_count - replay.piece_count, total.block_count - replay.block_count,
            total.key_count - replay.key_count};
  }

  // Returns the most work of a read of any key, at the end of the log or at earlier LSNs.
  Work measure_all_keys(size_t earlier_lsn_count) {
    const Lsn first_lsn = postgres::make_initial_cursor().end_lsn;
    Work maximum;
    for (const ForkId& fork_id : reference.list_forks(postgres::ForkScope::kRelationsAndState)) {
      std::vector<PageKey> keys{make_size_key(fork_id)};
      for (BlockNumber block = 0; block < reference.get_fork_size(fork_id).value_or(0); ++block) {
        keys.push_back(make_page_key(fork_id, block));
      }
      for (const PageKey& key : keys) {
        maximum.raise_to(measure_read(key, cursor.end_lsn));
        for (size_t count = 0; count < earlier_lsn_count; ++count) {
          const uint64_t offset =
              simulator.get_random_source().draw_below(cursor.end_lsn - first_lsn);
          maximum.raise_to(measure_read(key, first_lsn + offset));
        }
      }
    }
    return maximum;
  }

  SimulatedServer* shard_server = nullptr;
  std::shared_ptr<Database> database;
  std::shared_ptr<Database> replay_reader;  // Reads as another shard does.
  bool checks_leaves = false;
  std::unique_ptr<Writer> writer;
  postgres::WalWriter wal_writer;
  postgres::WalCursor cursor = wal_writer.get_cursor();
  reference::ReferenceReplayer reference;
};

TEST_F(BoundedWorkTest, FsmReadsCostTheSameAfterTenAndAfterManyTruncations) {
  const auto measure_fsm = [&] {
    settle_and_restart();
    std::vector<std::pair<double, double>> counts;
    for (const BlockNumber block : {0U, 1U, 2U, kSizeBlock}) {
      const Work work = measure_read({kRelation, Fork::kFsm, block}, cursor.end_lsn);
      EXPECT_LE(work.block_count, kMaxLayerCount) << block;
      counts.emplace_back(work.piece_count, work.key_count);
    }
    return counts;
  };
  append_truncations(10);
  const auto first_counts = measure_fsm();
  append_truncations(2000);
  EXPECT_EQ(measure_fsm(), first_counts);
  const Work work = measure_all_keys(200);
  EXPECT_LE(work.key_count, 3);  // A size, its last leaf, and that leaf's slot group.
  EXPECT_LE(work.piece_count, 2 * kImageInterval);
}

TEST_F(BoundedWorkTest, CheckOfALeafCostsTheSameAfterTenAndAfterManyTruncations) {
  for (const size_t truncation_count : {10, 2000}) {
    append_truncations(truncation_count);
    settle_and_restart();
    const Work work = measure_leaf_check({kRelation, Fork::kFsm, postgres::get_fsm_leaf_block(0)});
    EXPECT_EQ(work.key_count, 2) << truncation_count;  // The heap's size, and its slot group.
    EXPECT_LE(work.piece_count, kImageInterval) << truncation_count;
    EXPECT_LE(work.block_count, kMaxLayerCount) << truncation_count;
  }
}

TEST_F(BoundedWorkTest, ConcurrentReadsResolveEachTruncationOnce) {
  constexpr size_t kTruncationCount = 300;
  constexpr size_t kReadCount = 30;
  shard_server->crash(CrashKind::kProcessKill);
  append_truncations(kTruncationCount);
  const Work start = Work::get_totals();
  shard_server->start();
  std::vector<Task<Result<PageData>>> reads;
  reads.reserve(kReadCount);
  for (size_t count = 0; count < kReadCount; ++count) {
    reads.push_back(
        database->get_page({kRelation, Fork::kFsm, BlockNumber(count % 3)}, cursor.end_lsn));
  }
  for (const auto& page : simulator.run_task(wait_for_all(runtime, std::move(reads)))) {
    ASSERT_TRUE(page) << to_string(page.error());
  }
  measure_all_keys(0);
  EXPECT_LE(Work::get_increase(start).key_count, 12 * kTruncationCount);
}

TEST_F(BoundedWorkTest, NestedRequestsEndByTheDeadlineOfTheirRead) {
  const PageKey leaf{kRelation, Fork::kFsm, postgres::get_fsm_leaf_block(0)};
  const auto find_owner_id = [&](const PageKey& key) {
    return database->get_route().map.find_owner(key, cursor.end_lsn)->id;
  };
  PageKey heap_key{kRelation, Fork::kMain, 0};
  while (find_owner_id(heap_key) == find_owner_id(leaf)) heap_key.block += kStripeSizePages;
  shard_server->crash(CrashKind::kProcessKill);
  append_record(wal_writer, make_insert(heap_key.block, 1, std::string(4000, 'x')));
  append_record(wal_writer, make_visible(heap_key.block, 1));
  append_chunk({cursor.end_lsn, wal_writer.take_chunk()});
  const ScopedTestHook hold(fmt::format("hold.shard.replay.{}", find_owner_id(heap_key)));
  shard_server->start();
  simulator.run_for(5s);
  const Result<PageData> page = simulator.run_task(
      database->get_page(leaf, cursor.end_lsn, {}, simulator.get_time() + 500ms));
  ASSERT_FALSE(page);
  EXPECT_NE(page.error().message.find("did not reach"), std::string::npos) << page.error().message;
}

TEST_F(BoundedWorkTest, EveryKeyHasTheSameBoundAfterShortAndLongRandomHistories) {
  generator::Compute compute({.page_count = 60, .stripe_size_pages = kStripeSizePages});
  for (const size_t entry_count : {300, 6000}) {
    for (size_t count = 0; count < entry_count; ++count) {
      append_chunk(compute.generate_nonempty_append(2 * kKiB).chunk);
    }
    settle_and_restart();
    const Work work = measure_all_keys(20);
    SCOPED_TRACE(fmt::format("entry_count={}", entry_count));
    // An FSM leaf has its own pieces and the entries of its heap pages.
    EXPECT_LE(work.piece_count, 5 * kImageInterval);
    EXPECT_LE(work.block_count, 2 * kMaxLayerCount);
    EXPECT_LE(work.key_count, 2 + 64 / kStripeSizePages);
    checks_leaves = true;
    const Work client_work = measure_all_keys(20);
    checks_leaves = false;
    EXPECT_LE(client_work.piece_count, 5 * kImageInterval);
    EXPECT_LE(client_work.block_count, 2 * kMaxLayerCount);
    // The check of a leaf's evidence reads each slot group once more.
    EXPECT_LE(client_work.key_count, 2 + 2 * 64 / kStripeSizePages);
  }
}

}  // namespace
}  // namespace pagestore::simulation
