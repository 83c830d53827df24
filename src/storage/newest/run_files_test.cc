#include "storage/newest/run_files.h"

#include "storage/newest/newest_cache.h"
#include "storage/testing/store_fixture.h"

namespace pagestore::storage::testing {
namespace {

constexpr uint32_t kPageCount = 300;

// Applies the pieces of every run to `values`.
void replay_runs(Simulator& simulator, RunFiles& files, const std::vector<RunPtr>& runs,
                 std::vector<Value>& values) {
  for (const RunPtr& run : runs) {
    const Buffer stored = simulator.run_task(files.read_blocks(*run, run->blocks)).value();
    const Buffer content = run->decode_blocks(run->blocks, stored).value();
    DataBlockReader reader(content);
    std::vector<size_t> chain_bytes(kPageCount);
    for (KeyedPiece item; reader.read(item);) {
      const BlockNumber block = item.piece.key.block;
      EXPECT_TRUE(run->pages.contains(block));
      if (chain_bytes[block] == 0) {
        EXPECT_EQ(run->pages_with_base.contains(block), is_base(item.piece.kind));
      }
      chain_bytes[block] += count_chain_bytes({&item.piece, 1});
      ASSERT_TRUE(redo_piece(item.piece, values[block]));
    }
    if (!run->is_pending()) EXPECT_LE(std::ranges::max(chain_bytes), 2 * kMaxChainBytes);
  }
}

// The parameter tells whether reads pay for the merges of delta runs.
class RunFilesTest : public ::testing::TestWithParam<bool> {};

INSTANTIATE_TEST_SUITE_P(HasReads, RunFilesTest, ::testing::Bool());

TEST_P(RunFilesTest, SkewedWritesToALargeStripeSurviveMergesRewritesAndRestarts) {
  Simulator simulator(1);
  SimulatedNode& node = simulator.add_node("node");
  RandomSource& random = simulator.get_random_source();
  CacheContext context(node.get_runtime(), node.get_object_store(),
                       {.cache_directory = "cache",
                        .page_cache_bytes = 128 * kKiB,
                        .uses_direct_io = true,
                        .metadata_store = &node.get_metadata_store()});
  std::optional<NewestCache> cache(std::in_place, context);
  const StripeId id{kDatabaseId, make_layer_key(make_key(0), kPageCount)};
  std::vector<Value> expected(kPageCount);
  Lsn lsn{1000};
  const auto add_chain = [&](RunBuilder& builder, std::vector<OwnedPiece> owned_pieces) {
    std::vector<Piece> pieces;
    for (OwnedPiece& piece : owned_pieces) {
      piece.lsn = lsn = lsn + 8;
      CHECK(redo_piece(pieces.emplace_back(piece.get_piece()), expected[piece.key.block]));
    }
    if (!pieces.empty()) builder.add_chain(pieces.front().key.block, pieces);
  };
  {
    RunFiles::Writer writer(cache->get_files(), {id, {}, lsn + 8 * kPageCount});
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      Page page = make_page(block, kContentOffset);
      for (size_t offset = 64; offset < 2 * kKiB; offset += 8)
        store(&page[offset], random.draw_bits());
      add_chain(*writer.get_builder(),
                {{PieceKind::kImportedPage, make_key(block), Buffer::copy_from(page)}});
    }
    ASSERT_TRUE(cache->add_stripe(simulator.run_task(writer.finish_run()).value()));
    writer.keep_file();
  }
  std::set<uint64_t> base_file_ids;
  std::set<uint64_t> delta_file_ids;
  size_t max_file_count = 0;
  for (int round = 0; round < 150; ++round) {
    if (GetParam()) cache->find_stripe(id)->merge_credit_bytes[1] = kGiB;
    StripeExtension extension = make_stripe_extension(*cache->find_stripe(id), lsn + kMiB);
    RunBuilder builder(extension.header, 0);
    for (BlockNumber block = 0; block < kPageCount; ++block) {
      std::vector<OwnedPiece> pieces;
      if (random.draw_boolean(0.01)) pieces.push_back(make_base(make_key(block), round));
      for (int count = block % 100 == 7 ? 10 : random.draw_boolean(0.1); count > 0; --count) {
        pieces.push_back(make_delta(make_key(block), random.draw_bits(), 100));
      }
      add_chain(builder, std::move(pieces));
    }
    lsn = extension.header.end_lsn;
    extension.set_runs(builder);
    cache->extend_stripe(extension);
    simulator.run_for(1s);
    const std::vector<RunPtr> runs = cache->find_stripe(id)->runs;
    std::vector<Value> actual(kPageCount);
    replay_runs(simulator, cache->get_files(), runs, actual);
    ASSERT_TRUE(std::ranges::equal(actual, expected, {}, &Value::page, &Value::page)) << round;
    base_file_ids.insert(runs.front()->file_id);
    max_file_count = std::max(max_file_count, node.get_disk().get_file_paths().size());
    if (runs.size() == 1 || runs.back()->is_pending()) continue;
    delta_file_ids.insert(runs.back()->file_id);
    simulator.run_for(6s);  // Until the marker is stored.
    cache.emplace(context);
    simulator.run_for(1s);
    ASSERT_EQ(cache->find_stripe(id)->covered_lsn, lsn);
  }
  EXPECT_GT(base_file_ids.size(), 1);
  EXPECT_GT(delta_file_ids.size(), base_file_ids.size());
  EXPECT_EQ(max_file_count, GetParam() ? 2 : kMaxFileRunCount);
}

}  // namespace
}  // namespace pagestore::storage::testing
