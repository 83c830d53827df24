#include "sharding/piece.h"

#include <gmock/gmock.h>

namespace pagestore {
namespace {

std::vector<Piece> make_pieces() {
  std::vector<Piece> pieces;
  Lsn lsn{1};
  for (const uint32_t number : {0U, 1U << 23, 1U << 31, 0xFFFFFFFEU, 0xFFFFFFFFU}) {
    for (const Fork fork : kAllForks) {
      pieces.push_back({.kind = static_cast<PieceKind>(pieces.size() % kPieceKindCount),
                        .key = {{{number, ~number}, number}, fork, number},
                        .lsn = lsn,
                        .payload = to_bytes("payload").first(pieces.size() % 8)});
      if (fork == Fork::kVm) pieces.back().digests = {number, ~number};
      lsn = lsn + lsn.value * 7;
    }
  }
  return pieces;
}

Buffer write_pieces(PieceWriter& writer) {
  for (const Piece& piece : make_pieces()) writer.append(piece);
  return writer.take_bytes();
}

// Known bug 13: key fields above 2^23 were mangled in transit.
TEST(PieceTest, KeepsExtremeKeyFieldsInEveryBatchOfAWriter) {
  PieceWriter writer;
  for (int batch_index = 0; batch_index < 2; ++batch_index) {
    const Buffer bytes = write_pieces(writer);
    PieceReader reader(bytes);
    for (const Piece& expected : make_pieces()) {
      Piece piece;
      ASSERT_TRUE(reader.read(piece));
      EXPECT_EQ(piece.kind, expected.kind);
      EXPECT_EQ(piece.key, expected.key);
      EXPECT_EQ(piece.lsn, expected.lsn);
      EXPECT_EQ(encode(piece.digests), encode(expected.digests));
      EXPECT_EQ(to_text(piece.payload), to_text(expected.payload));
      EXPECT_EQ(decode<PageKey>(encode(piece.key)).value(), expected.key);
    }
    EXPECT_TRUE(reader.is_at_end());
  }
}

TEST(PieceTest, ReportsTruncatedPiece) {
  PieceWriter writer;
  writer.append(make_pieces()[6]);
  const Buffer bytes = writer.take_bytes();
  for (size_t size = 0; size < bytes.size(); ++size) {
    Piece piece;
    EXPECT_EQ(PieceReader(ByteSpan(bytes).first(size)).read(piece).error().code,
              ErrorCode::kCorruption);
  }
}

}  // namespace
}  // namespace pagestore
