// Fuzzes WalChunker, WalDecoder, validate_append, the stored form of block changes and Router.
#include <algorithm>
#include <vector>

#include "base/codec.h"
#include "log/leader/append_validation.h"
#include "postgres/block_change.h"
#include "postgres/wal_chunker.h"
#include "postgres/wal_decoder.h"
#include "router/router.h"
#include "tests/fuzz/fuzz_input.h"

namespace pagestore::fuzz {
namespace {

using namespace postgres;

void check_stored_change(const WalCursor& cursor, const WalRecord& record, size_t block_index) {
  const BlockChange expected = make_block_change(cursor, record, block_index);
  Bytes bytes;
  append_block_change(bytes, cursor, record, block_index);
  const Result<BlockChange> actual = decode_block_change(bytes, expected.block.key, record.end_lsn);
  CHECK(actual.has_value(), "{}", actual.error());
  const auto get_fields = [](const BlockChange& change) {
    const BlockReference& block = change.block;
    return std::tuple(change.major_version, change.has_hint_logging, change.transaction_id,
                      change.resource_manager, change.info, to_text(change.main_data),
                      change.tags.size(), block.id, block.will_initialize, to_text(block.data),
                      to_text(block.image.bytes), block.image.hole_offset, block.image.hole_length,
                      block.image.compression, block.image.is_applied);
  };
  CHECK(get_fields(*actual) == get_fields(expected));
  for (const BlockTag& tag : expected.tags) CHECK(actual->find_block(tag.id) == tag.block);
}

// The decoder must accept each chunk of the chunker, and agree on its end.
void check_chunk(const postgres::WalChunk& chunk) {
  WalDecoder decoder;
  decoder.start_chunk(chunk.start_cursor, chunk.bytes);
  for (size_t record_count = 0;; ++record_count) {
    const Result<const DecodedRecord*> decoded = decoder.read_record();
    CHECK(decoded.has_value(), "{}", decoded.error());
    if (*decoded == nullptr) {
      CHECK(record_count == chunk.record_count && decoder.get_cursor() == chunk.end_cursor);
      return;
    }
    for (const BlockEffect& effect : (*decoded)->effects.blocks) {
      check_stored_change(decoder.get_cursor(), (*decoded)->record, effect.block_index);
    }
  }
}

// Returns the cursor after the last valid record.
WalCursor split_into_chunks(const WalStream& stream, size_t slice_size, size_t target_chunk_size) {
  WalChunker chunker(stream.cursor, {.target_chunk_size = target_chunk_size});
  for (ByteSpan remaining = stream.bytes; !remaining.empty();) {
    const size_t size = std::min(slice_size, remaining.size());
    chunker.append_bytes(remaining.first(size));
    remaining = remaining.subspan(size);
    Result<std::optional<postgres::WalChunk>> chunk = chunker.read_chunk();
    for (; chunk && *chunk; chunk = chunker.read_chunk()) check_chunk(**chunk);
    if (!chunk) {
      CHECK(chunk.error().code == ErrorCode::kInvalidWal);
      break;
    }
  }
  return chunker.get_cursor();
}

// The log acknowledges every valid chunk, so the router must be able to route it.
void check_routing(const WalCursor& cursor, ByteSpan chunk, Lsn end_lsn) {
  constexpr std::array<HashRange, 2> kRanges{{{0, 0x7FFFFFFF}, {0x80000000, 0xFFFFFFFF}}};
  Router router(/*stripe_size_pages=*/4);
  router.set_targets(kRanges);
  const pagestore::WalChunk content{cursor.end_lsn, Buffer(nullptr, chunk)};
  const Status status = router.add_entry({{1, 1, end_lsn}, cursor, AppendEntry{1, 1, content}});
  CHECK(status.has_value(), "{}", status.error());
  for (const RoutedBatch& batch : router.take_batches()) {
    PieceReader reader(batch.pieces);
    for (Piece piece; !reader.is_at_end();) CHECK(reader.read(piece) && piece.lsn <= end_lsn);
  }
}

void check_stream(const WalInput& input, ByteSpan records) {
  const WalStream stream = build_wal_stream(input, records);
  const WalCursor end_cursor = split_into_chunks(stream, SIZE_MAX, SIZE_MAX);
  constexpr size_t kMaxSliceCount = 256;
  const size_t slice_size = input.slice_size + stream.bytes.size() / kMaxSliceCount + 1;
  CHECK(split_into_chunks(stream, slice_size, input.target_chunk_size) == end_cursor);

  // An allocation of the exact size makes a read beyond the chunk visible.
  const std::vector<uint8_t> chunk(stream.bytes.begin(), stream.bytes.end());
  const Lsn start_lsn =
      stream.cursor.end_lsn != Lsn{} ? stream.cursor.end_lsn : get_stated_start_lsn(chunk);
  const Result<LogTail> validated = validate_append(
      {.cursor = stream.cursor}, pagestore::WalChunk{start_lsn, Buffer(nullptr, chunk)});
  CHECK(validated ? validated->cursor == end_cursor
                  : validated.error().code == ErrorCode::kInvalidWal);
  if (validated) check_routing(stream.cursor, chunk, end_cursor.end_lsn);
}

}  // namespace
}  // namespace pagestore::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pagestore::ByteReader reader({data, size});
  const auto input = reader.read_fixed<pagestore::fuzz::WalInput>();
  pagestore::fuzz::check_stream(input, reader.get_remaining());
  return 0;
}
