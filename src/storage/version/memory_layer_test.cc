#include "storage/version/memory_layer.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace pagestore::storage {
namespace {

std::vector<uint64_t> list_lsns(const std::vector<Piece>& pieces) {
  std::vector<uint64_t> lsns;
  for (const Piece& piece : pieces) {
    EXPECT_EQ(piece.payload.size(), piece.lsn.value % 601);
    lsns.push_back(piece.lsn.value);
  }
  return lsns;
}

TEST(MemoryLayerTest, CursorOmitsEverySecondImageOfAPageExceptTheLast) {
  for (const Fork fork : {Fork::kMain, Fork::kFsm}) {
    const PageKey key{.fork = fork};
    MemoryLayer layer({});
    for (uint64_t lsn = 1; lsn <= 6; ++lsn) {
      layer.add_piece({.key = key, .lsn = Lsn{lsn}}, compute_key_hash(key));
      layer.add_image(key, Lsn{lsn}, std::make_shared<Value>());
    }
    layer.freeze();
    MemoryLayer::Cursor cursor(layer, 1);
    std::vector<Buffer> buffers;
    std::string kinds;
    for (KeyedPiece item; cursor.read(item, buffers);) {
      kinds += item.piece.kind == PieceKind::kImage ? 'I' : 'D';
    }
    EXPECT_EQ(kinds, is_dependent(key) ? "IIIIII" : "IDIDII");
  }
}

// The keys grow at different rates, so each reuses the arrays that the others have outgrown.
TEST(MemoryLayerTest, EveryRangeOfAKeyIsFoundWhileItsIndexGrows) {
  const std::vector<uint8_t> payload(600, 7);
  MemoryLayer layer({});
  std::map<PageKey, std::vector<uint64_t>> expected_lsns;
  std::vector<std::pair<MemoryLayer::PieceList, std::vector<uint64_t>>> lists;
  std::mt19937_64 random(1);
  for (uint64_t lsn = 1; lsn <= 3000; ++lsn) {
    const PageKey key{.block = static_cast<BlockNumber>(std::countr_zero(random()))};
    const uint64_t key_hash = compute_key_hash(key);
    layer.add_piece({.key = key, .lsn = Lsn{lsn}, .payload = ByteSpan(payload).first(lsn % 601)},
                    key_hash);
    std::vector<uint64_t>& lsns = expected_lsns[key];
    lsns.push_back(lsn);
    lists.emplace_back(layer.get_pieces(key, kMaxLsn), lsns);

    const Lsn last_lsn{random() % (lsn + 1)};
    const Lsn after_lsn{random() % (last_lsn.value + 1)};
    const auto end = std::ranges::upper_bound(lsns, last_lsn.value);
    const std::vector expected(std::ranges::upper_bound(lsns, after_lsn.value), end);
    Chain chain{.after_lsn = after_lsn};
    layer.collect_versions(key, key_hash, {}, last_lsn, chain);
    finish_chain(chain);
    ASSERT_EQ(list_lsns(chain.pieces), expected);
    ASSERT_EQ(list_lsns(layer.get_pieces(key, last_lsn).copy_pieces(after_lsn)), expected);
    const std::optional<Piece> next_piece = layer.find_next_piece(key, key_hash, last_lsn);
    ASSERT_EQ(next_piece ? next_piece->lsn.value : 0, end != lsns.end() ? *end : 0);
  }
  for (const auto& [list, lsns] : lists) ASSERT_EQ(list_lsns(list.copy_pieces({})), lsns);

  layer.freeze();
  MemoryLayer::Cursor cursor(layer, 1);
  std::map<PageKey, std::vector<uint64_t>> visited_lsns;
  std::vector<Buffer> buffers;
  for (KeyedPiece item; cursor.read(item, buffers);) {
    visited_lsns[item.piece.key].push_back(item.piece.lsn.value);
  }
  EXPECT_EQ(visited_lsns, expected_lsns);
}

TEST(MemoryLayerDeathTest, ChecksumCoversBothEndsOfAPayloadOfAnySize) {
  for (const size_t byte_count : {1, 7, 8, 9, 15, 512, 513}) {
    for (const size_t offset : {size_t{0}, byte_count - 1}) {
      const std::vector<uint8_t> payload(byte_count);
      MemoryLayer layer({});
      layer.add_piece({.lsn = Lsn{8}, .payload = payload}, compute_key_hash({}));
      const auto read_piece = [&] { return layer.get_pieces({}, kMaxLsn).copy_pieces({}).at(0); };
      const_cast<uint8_t&>(read_piece().payload[offset]) ^= 0x80;
      EXPECT_DEATH(read_piece(), "fails its checksum") << byte_count << " " << offset;
    }
  }
}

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
  EXPECT_DEATH(std::ignore = set.find_newest(key, {}, kMaxLsn, newest), "fails its checksum");
  EXPECT_DEATH(std::ignore = BarrierSet::Reader({&set}).read_barrier(), "fails its checksum");
}

}  // namespace pagestore::storage
