#include "tools/generator/compute.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "postgres/page_mask.h"
#include "postgres/reference_replayer.h"
#include "postgres/visibility_map.h"
#include "postgres/wal_decoder.h"

namespace pagestore::generator {
namespace {

constexpr ProbeCounts kProbeCounts{
    .by_kind = {4, 4, 4, 4, 4, 4, 4, 4, 4}, .scan_count = 1, .pages_per_scan = 4};

// Feeds the log of a Compute to the reference replayer.
class Replay {
 public:
  explicit Replay(const ComputeOptions& options) : compute(options) {}

  void apply_chunk(const WalChunk& chunk) {
    const auto next_cursor = replayer.apply_chunk(cursor, chunk.bytes);
    CHECK(next_cursor, "{}", next_cursor.error());
    cursor = *next_cursor;
  }

  [[nodiscard]] uint32_t compute_digest(const PageKey& key) const {
    return postgres::compute_page_digest(key.fork, replayer.get_page(key).value());
  }

  void check_probes(const std::vector<Probe>& probes) const {
    for (const Probe& probe : probes) {
      const std::optional<uint32_t> value = probe.key.is_size_key()
                                                ? replayer.get_fork_size(probe.key.get_fork_id())
                                                : compute_digest(probe.key);
      ASSERT_EQ(probe.expected_value, value) << to_string(probe.key);
    }
  }

  // Returns the keys whose page or size differs between the model and the replayer.
  [[nodiscard]] std::vector<std::string> list_differences() const {
    if (compute.list_forks() != replayer.list_forks()) return {"the list of forks"};
    std::vector<std::string> differences;
    for (const ForkId& fork_id : compute.list_forks()) {
      const BlockNumber block_count = *compute.get_fork_size(fork_id);
      if (replayer.get_fork_size(fork_id) != block_count) {
        differences.push_back(to_string(make_size_key(fork_id)));
      }
      for (BlockNumber block = 0; block < block_count; ++block) {
        const PageKey key = make_page_key(fork_id, block);
        Page expected_page = compute.get_page(key);
        Page replayed_page = replayer.get_page(key).value();
        postgres::mask_page(key.fork, expected_page);
        postgres::mask_page(key.fork, replayed_page);
        if (expected_page != replayed_page) differences.push_back(to_string(key));
      }
    }
    return differences;
  }

  // Checks the probes of every append, and all pages after every comparison_interval appends.
  void run_and_compare(size_t append_count, size_t byte_count, size_t comparison_interval) {
    while (!compute.is_preloaded()) apply_chunk(compute.generate_append(kMiB).chunk);
    for (size_t index = 0; index < append_count && !testing::Test::HasFailure(); ++index) {
      const Append append = compute.generate_nonempty_append(byte_count, kProbeCounts);
      apply_chunk(append.chunk);
      ASSERT_EQ(cursor.end_lsn, append.end_lsn);
      for (const auto& probes : append.probes.by_kind) {
        ASSERT_EQ(probes.size(), 4);
        check_probes(probes);
      }
      check_probes(append.probes.scans.at(0));
      if (index % comparison_interval == 0) ASSERT_THAT(list_differences(), testing::IsEmpty());
    }
    EXPECT_THAT(list_differences(), testing::IsEmpty());
  }

  Compute compute;
  reference::ReferenceReplayer replayer;
  postgres::WalCursor cursor;
};

uint64_t count_pages(const Compute& compute) {
  uint64_t page_count = 0;
  for (const ForkId& fork_id : compute.list_forks()) page_count += *compute.get_fork_size(fork_id);
  return page_count;
}

TEST(ComputeTest, ReferenceReplaysEveryRecordTypeToTheModelPages) {
  Replay replay({.staging_table_pages = 100});
  replay.run_and_compare(1000, 16 * kKiB, 10);
  const std::map<std::string, uint64_t> counts = replay.replayer.get_redo_counts();
  for (const char* type :
       {"Heap/INSERT", "Heap/DELETE", "Heap/UPDATE", "Heap/HOT_UPDATE", "Heap/LOCK", "Heap2/PRUNE",
        "Heap2/VACUUM", "Heap2/FREEZE_PAGE", "Heap2/VISIBLE", "Heap2/MULTI_INSERT",
        "Btree/INSERT_LEAF", "Btree/INSERT_UPPER", "Btree/SPLIT_L", "Btree/SPLIT_R",
        "Btree/NEWROOT", "Btree/VACUUM", "Btree/DELETE"}) {
    EXPECT_THAT(counts, testing::Contains(testing::Key(type)));
  }
}

TEST(ComputeTest, ReferenceReplaysRandomOptionsToTheModelPages) {
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    Random random(seed, 0);
    const uint32_t row_bytes = 8 * random.draw_between(8, seed % 2 == 0 ? 16 : 128);
    Replay replay(
        {.seed = seed,
         .page_count = random.draw_between(1, 200),
         .partition_count = static_cast<uint32_t>(random.draw_between(1, 3)),
         .tables_per_partition = static_cast<uint32_t>(random.draw_between(1, 2)),
         .indexes_per_table = static_cast<uint32_t>(random.draw_below(4)),
         .row_bytes = row_bytes,
         .update_bytes = static_cast<uint32_t>(8 * random.draw_between(1, row_bytes / 8 - 3)),
         .mix = std::array{kTpcbMix, kChurnMix, kBulkMix, kUniformMix}[seed / 2 % 4],
         .operations_per_transaction = static_cast<uint32_t>(random.draw_between(1, 30)),
         .checkpoint_interval_bytes = seed % 3 == 0 ? 500 * kKiB : 0,
         .emits_digests = seed % 5 != 0,
         .drift_interval_bytes = 100 * kKiB,
         .cache_page_count = 10});
    replay.run_and_compare(200, 8 * kKiB, 20);
  }
}

TEST(ComputeTest, ReferenceReplaysStaticTablesToTheComputedPages) {
  for (const uint32_t row_bytes : {32, 8160}) {
    Replay replay({.partition_count = 3, .static_page_count = 1001, .static_row_bytes = row_bytes});
    replay.run_and_compare(100, 8 * kKiB, 50);
    uint64_t static_page_count = 0;
    const std::vector<ForkId> fork_ids = replay.compute.list_forks();
    for (const ForkId& fork_id : std::span(fork_ids).first(3)) {
      static_page_count += *replay.compute.get_fork_size(fork_id);
    }
    EXPECT_EQ(static_page_count, 1001);
  }
}

TEST(ComputeTest, StaticPagesLieInTheStripesOfTheirRange) {
  const ComputeOptions options{
      .static_page_count = 301, .static_range = {0, UINT32_MAX / 4}, .stripe_size_pages = 3};
  Replay replay(options);
  replay.run_and_compare(10, 8 * kKiB, 5);
  const ForkId fork_id = replay.compute.list_forks().front();
  uint64_t page_count = 0;
  for (BlockNumber block = 0; block < *replay.compute.get_fork_size(fork_id); ++block) {
    const PageKey key = make_page_key(fork_id, block);
    const bool is_present = replay.compute.get_page(key) != Page{};
    EXPECT_EQ(is_present, options.static_range.contains(compute_stripe_hash(key, 3)));
    page_count += is_present;
  }
  EXPECT_EQ(page_count, options.static_page_count);
}

TEST(ComputeTest, ReferenceReplaysTruncationOfSeveralFsmLeavesToTheModelPages) {
  Replay replay({.staging_table_pages = 10'000, .mix = kBulkMix});
  replay.run_and_compare(60, 2 * kMiB, 20);
}

PageKey get_target_key(const postgres::DecodedRecord& decoded, uint32_t target) {
  if (target < RecordDigest::kFirstVmClearTarget) {
    return std::ranges::find(decoded.record.blocks, target, &postgres::BlockReference::id)->key;
  }
  const auto& clear = decoded.effects.vm_clears.at(target - RecordDigest::kFirstVmClearTarget);
  return {clear.relation, Fork::kVm, postgres::get_vm_block(clear.heap_block)};
}

// Applies chunk one record at a time, and compares each digest with the replayed pages.
void check_record_digests(Replay& replay, const WalChunk& chunk) {
  std::multimap<uint32_t, RecordDigest> digests;
  for (size_t offset = 0; offset < chunk.digests.size(); offset += sizeof(RecordDigest)) {
    const auto digest = load<RecordDigest>(chunk.digests.data() + offset);
    digests.emplace(uint32_t{digest.record_index}, digest);
  }
  postgres::WalDecoder decoder;
  decoder.start_chunk(replay.cursor, chunk.bytes);
  for (uint32_t index = 0; const auto* decoded = decoder.read_record().value(); ++index) {
    const auto [first, last] = digests.equal_range(index);
    ASSERT_GE(digests.count(index),
              decoded->record.blocks.size() + !decoded->effects.vm_clears.empty());
    for (auto entry = first; entry != last; ++entry) {
      const PageKey key = get_target_key(*decoded, entry->second.target);
      ASSERT_EQ(entry->second.digests.before, replay.compute_digest(key)) << to_string(key);
    }
    ASSERT_TRUE(replay.replayer.apply_chunk(replay.cursor, chunk.bytes, decoded->record.end_lsn));
    for (auto entry = first; entry != last; ++entry) {
      const PageKey key = get_target_key(*decoded, entry->second.target);
      ASSERT_EQ(entry->second.digests.after, replay.compute_digest(key)) << to_string(key);
    }
  }
  replay.cursor = decoder.get_cursor();
}

TEST(ComputeTest, RecordDigestsEqualThoseOfTheReplayedPages) {
  Replay replay({.partition_count = 2, .checkpoint_interval_bytes = kMiB});
  for (size_t index = 0; index < 2000 && !HasFailure(); ++index) {
    check_record_digests(replay, replay.compute.generate_nonempty_append(2 * kKiB).chunk);
  }
}

TEST(ComputeTest, ComparisonFindsARecordThatTheReplayerMisses) {
  Replay replay({});
  replay.run_and_compare(10, 8 * kKiB, 1);
  const Append append = replay.compute.generate_nonempty_append(8 * kKiB);
  ASSERT_TRUE(
      replay.replayer.apply_chunk(replay.cursor, append.chunk.bytes, append.end_lsn - 4096));
  EXPECT_THAT(replay.list_differences(), testing::Not(testing::IsEmpty()));
}

TEST(ComputeTest, ComparisonFindsOneWrongBitInEachFork) {
  for (const Fork fork : {Fork::kMain, Fork::kFsm, Fork::kVm}) {
    Replay replay({});
    replay.run_and_compare(10, 8 * kKiB, 1);
    const PageKey key{replay.compute.list_forks().front().relation, fork, 0};
    Page page = replay.replayer.get_page(key).value();
    page.back() ^= 1;
    replay.replayer.import_page(key, page);
    EXPECT_THAT(replay.list_differences(), testing::ElementsAre(to_string(key)));
  }
}

TEST(ComputeTest, OutputDependsOnlyOnTheSeed) {
  const auto compute_log_crc = [](uint64_t seed) {
    Compute compute({.seed = seed, .partition_count = 2});
    uint32_t crc = 0;
    for (size_t index = 0; index < 100; ++index) {
      const WalChunk chunk = compute.generate_append(10 * kKiB).chunk;
      crc = compute_crc32c(chunk.digests, compute_crc32c(chunk.bytes, crc));
    }
    return crc;
  };
  EXPECT_EQ(compute_log_crc(1), compute_log_crc(1));
  EXPECT_NE(compute_log_crc(1), compute_log_crc(2));
}

TEST(ComputeTest, SizeStaysBoundedAndLogHasTheRequestedLength) {
  Compute compute({.page_count = 100, .emits_digests = false});
  while (!compute.is_preloaded()) (void)compute.generate_append(kMiB);
  EXPECT_GE(count_pages(compute), 100);
  const Lsn start_lsn = compute.get_cursor().end_lsn;
  for (size_t index = 0; index < 50'000; ++index) {
    (void)compute.generate_append(1000);
    ASSERT_LE(count_pages(compute), 140);
  }
  EXPECT_NEAR(compute.get_cursor().end_lsn - start_lsn, 50'250'000, 250'000);
}

TEST(ComputeTest, HotRangeReceivesItsFractionInBothHalves) {
  const HashRange hot_range{0, 0x1FFFFFFF};
  Compute compute({.page_count = 4000,
                   .zipf_exponent = 0.8,
                   .hot_fraction = 0.4,
                   .hot_range = hot_range,
                   .stripe_size_pages = 8});
  while (!compute.is_preloaded()) (void)compute.generate_append(kMiB);
  const Append append = compute.generate_append(0, {.by_kind = {0, 10'000}});
  std::array<int, 16> counts{};
  for (const Probe& probe : append.probes.by_kind[1]) {
    ++counts[compute_stripe_hash(probe.key, 8) >> 28];
  }
  EXPECT_NEAR(counts[0] + counts[1], 4750, 600);
  EXPECT_GT(std::min(counts[0], counts[1]), 1200);
}

TEST(ComputeTest, ValidateOptionsNamesTheInvalidField) {
  EXPECT_THAT(validate_options({.row_bytes = 2000}).error().message,
              testing::HasSubstr("row_bytes is 2000"));
  EXPECT_THAT(validate_options({.mix = {}}).error().message, testing::HasSubstr("no positive"));
}

}  // namespace
}  // namespace pagestore::generator
