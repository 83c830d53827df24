// Fuzzes PieceReader. The pieces that it accepts must survive writing and reading again.
#include <vector>

#include "sharding/piece.h"

namespace pagestore::fuzz {
namespace {

// Returns the pieces before the first malformed one.
std::vector<Piece> read_pieces(ByteSpan bytes) {
  std::vector<Piece> pieces;
  PieceReader reader(bytes);
  for (Piece piece; !reader.is_at_end(); pieces.push_back(piece)) {
    if (const Status status = reader.read(piece); !status) {
      CHECK(status.error().code == ErrorCode::kCorruption);
      break;
    }
  }
  return pieces;
}

auto get_fields(const Piece& piece) {
  const PageDigests digests = piece.digests.value_or(PageDigests{});
  return std::tuple(piece.kind, piece.key, piece.lsn, piece.digests.has_value(), digests.before,
                    digests.after, to_text(piece.payload));
}

void check_sequence(ByteSpan bytes) {
  const std::vector<Piece> expected = read_pieces(bytes);
  PieceWriter writer;
  for (const Piece& piece : expected) writer.append(piece);
  const Buffer written_bytes = writer.take_bytes();
  const std::vector<Piece> actual = read_pieces(written_bytes);
  CHECK(actual.size() == expected.size());
  for (size_t index = 0; index < actual.size(); ++index) {
    CHECK(get_fields(actual[index]) == get_fields(expected[index]));
    CHECK(index == 0 || actual[index].lsn >= actual[index - 1].lsn);
  }
}

}  // namespace
}  // namespace pagestore::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pagestore::fuzz::check_sequence({data, size});
  return 0;
}
