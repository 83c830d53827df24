// Summary layers: what reads cost with them, and what happens to them in retention and after
// damage.
#include "base/version.h"
#include "storage/format/manifest.h"
#include "storage/layered_store.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

constexpr BlockNumber kPageCount = 16;

class SummaryTest : public StoreFixture {
 protected:
  SummaryTest() : StoreFixture(make_options()) {}

  static StorageOptions make_options() {
    return {.cache_directory = make_tiny_options().cache_directory,
            .page_cache_bytes = 0,
            .disk_cache_bytes = 512 * kKiB,
            .max_flush_age = 1h,
            .compaction_fanout = 4,
            .max_layer_count = 8,
            .max_plain_merge_flush_count = 0,
            .barrier_reclaim_interval = 1s};
  }

  // Flushes after each of flush_count changes of all pages. Appends their LSNs to flushed_lsns.
  void write_layers(size_t flush_count) {
    for (; flush_count > 0; --flush_count) {
      write_pages(kPageCount, 2);
      flushed_lsns.push_back(flush(replica).position.lsn);
      run_for(1s);
    }
  }
  Manifest get_manifest() {
    return decode_manifest(get_objects().at(get_pointer().object_name)).value();
  }
  // Checks each page at each of flushed_lsns from first_index on, and just below.
  void expect_history(TestReplica& reader, size_t first_index = 0) {
    for (const Lsn lsn : std::span(flushed_lsns).subspan(first_index)) {
      for (BlockNumber block = 0; block < kPageCount; ++block) {
        read(reader, make_key(block), lsn);
        read(reader, make_key(block), lsn - kPageCount / 2 * kLsnStep);
      }
    }
  }
  double count_blocks_per_read(Lsn lsn) {
    restart(replica, /*wipes_disk=*/false);
    const CounterIncrease block_reads(metrics.miss_blocks);
    for (BlockNumber block = 0; block < kPageCount; ++block) read(replica, make_key(block), lsn);
    return block_reads.get_value() / kPageCount;
  }
  void remove_summary_objects() {
    ASSERT_GT(std::erase_if(get_objects(),
                            [](const auto& object) { return object.first.ends_with(".summary"); }),
              0);
  }

  TestReplica& replica = cluster.add_primary();
  std::vector<Lsn> flushed_lsns;
};

TEST_F(SummaryTest, BoundsTheBlocksOfRecentAndOldReads) {
  write_layers(64);
  collect();
  EXPECT_EQ(get_manifest().layers.size(), 64);
  EXPECT_LE(count_blocks_per_read(flushed_lsns.back()), 5);
  for (size_t index = 0; index < flushed_lsns.size(); index += 5) {
    EXPECT_LE(count_blocks_per_read(flushed_lsns[index]), 12) << "index=" << index;
  }
  restart(replica);
  expect_history(replica);
}

TEST_F(SummaryTest, SupersededSummariesAreNoLargerThanTheHistory) {
  write_layers(64);
  const Manifest manifest = get_manifest();
  const std::vector<const LayerInfo*> live_layers = list_live_layers(manifest);
  uint64_t history_bytes = 0;
  for (const LayerInfo& layer : manifest.layers) history_bytes += layer.history_bytes;
  uint64_t superseded_bytes = 0;
  for (const SummaryInfo& summary : *manifest.summaries) {
    if (std::ranges::count(live_layers, &summary.layer) == 0)
      superseded_bytes += summary.layer.live_bytes + summary.layer.history_bytes;
  }
  EXPECT_GT(superseded_bytes, 0);
  EXPECT_LE(superseded_bytes, history_bytes);
}

TEST_F(SummaryTest, ImagesOfOtherKeysMakeNoOldReadVisitALaterLayer) {
  write_layers(1);
  const Lsn old_lsn = append({make_extension(kPageCount)});
  flush(replica);
  write_pages(kPageCount, 1);
  StoreState& state = static_cast<LayeredStore&>(*replica.store).get_state();
  state.add_image(kSizeKey, old_lsn, read(replica, kSizeKey, old_lsn));
  flush(replica);
  ASSERT_EQ(get_manifest().layers.back().min_lsn, old_lsn);
  EXPECT_EQ(count_blocks_per_read(old_lsn), 1);
}

TEST_F(SummaryTest, SecondaryFetchesOnlyLiveLayers) {
  write_layers(32);
  const Manifest manifest = get_manifest();
  double live_bytes = 0;
  for (const LayerInfo* const layer : list_live_layers(manifest)) {
    layer->visit_files([&](const FileInfo& file) { live_bytes += file.byte_count; });
  }
  const CounterIncrease fetched_bytes(metrics.fetched_bytes);
  TestReplica& secondary = cluster.add_replica();
  ASSERT_TRUE(cluster.simulator.run_task(secondary.store->prefetch_layers()));
  expect_values(secondary, kPageCount);
  EXPECT_LE(fetched_bytes.get_value(), live_bytes);
  EXPECT_LT(2 * live_bytes, get_object_bytes());
}

TEST_F(SummaryTest, MissingSummariesFailNoReadAndAreWrittenAgain) {
  write_layers(32);
  remove_summary_objects();
  expect_history(cluster.add_replica());
  restart(replica);
  expect_history(replica);
  ScrubPacer pacer(replica.node.get_runtime(), kGiB);
  ASSERT_TRUE(cluster.simulator.run_task(replica.store->scrub(pacer)));
  write_layers(1);
  const Manifest manifest = get_manifest();
  EXPECT_TRUE(manifest.quarantine.is_empty());
  EXPECT_LE(list_live_layers(manifest).size(), 8);
  manifest.visit_files(
      [&](const FileInfo& file) { EXPECT_TRUE(get_objects().contains(file.name)); });
}

TEST_F(SummaryTest, RetentionFreesLayersAndKeepsLaterSummaries) {
  write_layers(64);
  collect();
  const size_t object_bytes = get_object_bytes();
  const std::string base_name = list_live_layers(get_manifest()).front()->get_name();
  advance_retention(flushed_lsns[47]);
  collect();
  const Manifest manifest = get_manifest();
  EXPECT_EQ(manifest.layers.size(), 17);
  EXPECT_EQ(list_live_layers(manifest).front()->get_name(), base_name);
  EXPECT_LT(get_object_bytes(), object_bytes / 2);
  expect_history(replica, 48);
  remove_summary_objects();
  restart(replica);
  expect_history(replica, 48);
}

TEST_F(SummaryTest, BoundsTheLayersOfTheManifest) {
  write_layers(128);
  EXPECT_LE(get_manifest().layers.size(), 8 * cluster.options.max_layer_count);
  EXPECT_LE(count_blocks_per_read(flushed_lsns.back()), 5);
  expect_history(replica);
}

TEST_F(SummaryTest, CoveredLayersLeaveHalfOfTheDiskCacheFree) {
  const double initial_bytes = metrics.disk_cache_bytes.Value();
  write_layers(256);
  collect();
  EXPECT_GT(get_object_bytes(), cluster.options.disk_cache_bytes);
  EXPECT_LE(metrics.disk_cache_bytes.Value() - initial_bytes, cluster.options.disk_cache_bytes / 2);
}

TEST_F(SummaryTest, ImportedPagesAreStoredOnce) {
  for (BlockNumber block = 0; block < kPageCount; ++block) {
    cluster.log.append_import({make_imported_page(make_key(block), draw_content())}, Lsn{1000},
                              block + 1 == kPageCount);
    ASSERT_TRUE(replica.ingest_log());
    flush(replica);
    run_for(1s);
  }
  EXPECT_LE(get_manifest().layers.size(), 4);
  EXPECT_TRUE(get_manifest().summaries->empty());
}

TEST_F(SummaryTest, Version8StoresNoSummary) {
  set_active_version(8);
  write_layers(16);
  set_active_version(kCurrentVersion);
  EXPECT_LE(get_manifest().layers.size(), 4);
  for (const auto& [name, content] : get_objects())
    EXPECT_FALSE(name.ends_with(".summary")) << name;
  write_layers(4);
  EXPECT_FALSE(get_manifest().summaries->empty());
  expect_history(replica);
}

TEST_F(SummaryTest, StartRemovesTheCacheFilesOfEarlierReleases) {
  SimulatedDisk& disk = replica.node.get_disk();
  ASSERT_TRUE(cluster.simulator.run_task([](Disk& files) -> Task<Status> {
    CO_RETURN_IF_ERROR(co_await files.create_directories("cache-newest"));
    CO_RETURN_IF_ERROR(co_await files.open("cache-newest/1-1.run", {.creates_file = true}));
    co_return {};
  }(replica.node.get_runtime().get_disk())));
  restart(replica, /*wipes_disk=*/false);
  run_for(1s);
  EXPECT_EQ(std::ranges::count(disk.get_file_paths(), "cache-newest/1-1.run"), 0);
}

}  // namespace
}  // namespace pagestore::storage::testing
