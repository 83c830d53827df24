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

}  // namespace
}  // namespace pagestore::storage
