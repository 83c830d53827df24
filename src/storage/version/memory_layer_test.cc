#include "storage/version/memory_layer.h"

#include <gtest/gtest.h>

namespace pagestore::storage {
namespace {

TEST(MemoryLayerDeathTest, FlippedBitOfAPieceIsNeitherReadNorFlushed) {
  const PageKey key{.block = 7};
  const std::array<uint8_t, 100> payload{};
  MemoryLayer layer({});
  layer.add_piece({.key = key, .lsn = Lsn{8}, .payload = payload}, compute_key_hash(key));
  layer.freeze();
  const auto read_piece = [&] {
    Chain chain;
    layer.collect_versions(key, compute_key_hash(key), {}, kMaxLsn, chain);
    return chain.pieces.at(0);
  };
  const_cast<uint8_t&>(read_piece().payload[50]) ^= 1;
  EXPECT_DEATH(read_piece(), "fails its checksum");
  KeyedPiece piece;
  std::vector<Buffer> buffers;
  EXPECT_DEATH(MemoryLayer::Cursor(layer, 1).read(piece, buffers), "fails its checksum");
}

TEST(MemoryLayerDeathTest, FlippedBitOfAnFsmValueIsNotRead) {
  FsmUpdateLog log;
  OutcomeCell& cell = log.add_entry({}, 7, Lsn{8});
  cell.set_outcome(FsmOutcome{51});
  *reinterpret_cast<uint8_t*>(&cell) ^= 1;
  std::vector<FsmEntry> entries;
  EXPECT_DEATH(log.collect_entries({{}, {}, kMaxLsn}, 1, entries), "fails its checksum");
}

}  // namespace

struct BarrierSetTestPeer {
  static Barrier& get_first_barrier(BarrierSet& set) { return set.barriers_.front(); }
};

TEST(MemoryLayerDeathTest, FlippedBitOfABarrierIsNeitherReadNorFlushed) {
  const PageKey key{.block = 7};
  BarrierSet set;
  set.add({PieceKind::kTruncateFork, key, Lsn{8}});
  BarrierSetTestPeer::get_first_barrier(set).key.block ^= 8;
  std::optional<Barrier> newest;
  EXPECT_DEATH(set.find_newest(key, {}, kMaxLsn, newest), "fails its checksum");
  EXPECT_DEATH(std::ignore = BarrierSet::Reader({&set}).read_barrier(), "fails its checksum");
}

}  // namespace pagestore::storage
