// Pieces with real redo, for tests and benchmarks.
#pragma once

#include "postgres/block_change.h"
#include "postgres/page.h"
#include "postgres/wal_writer.h"
#include "sharding/piece.h"

namespace pagestore::storage::testing {

// Deltas change the bytes from here to the end of the page.
constexpr uint16_t kContentOffset = kPageSize - 256;

// A piece that owns its payload.
struct OwnedPiece {
  PieceKind kind = PieceKind::kBlockDelta;
  PageKey key;
  Buffer payload;
  Lsn lsn;
  std::optional<PageDigests> digests;

  [[nodiscard]] Piece get_piece() const { return {kind, key, lsn, digests, payload}; }
};

// hole_offset is pd_lower; pd_upper is kContentOffset.
inline Page make_page(uint64_t content, uint16_t hole_offset = 24) {
  constexpr size_t kLowerOffset = 12;
  Page page{};
  // pd_lower, pd_upper, pd_special, and the page size with the layout version.
  store(&page[kLowerOffset],
        std::array<uint16_t, 4>{hole_offset, kContentOffset, kPageSize, kPageSize | 4});
  store(&page[kContentOffset], content);
  return page;
}

inline Buffer encode_generic_change(const postgres::BlockReference& block) {
  constexpr uint8_t kGenericResourceManager = 20;
  static const postgres::WalCursor cursor = postgres::make_initial_cursor();
  Bytes payload;
  postgres::append_block_change(
      payload, cursor, {.resource_manager = kGenericResourceManager, .blocks = {&block, 1}}, 0);
  return payload;
}

// A full-page image of make_page(content), of about 300 bytes.
inline OwnedPiece make_base(const PageKey& key, uint64_t content) {
  Bytes storage;
  const postgres::BlockImage image = postgres::make_block_image(make_page(content), true, storage);
  return {PieceKind::kBlockBase, key, encode_generic_change({.key = key, .image = image})};
}

inline OwnedPiece make_imported_page(const PageKey& key, uint64_t content) {
  return {PieceKind::kImportedPage, key, Buffer::copy_from(make_page(content, kContentOffset))};
}

// Overwrites byte_count bytes, at most 128, at an offset that depends on content.
inline OwnedPiece make_delta(const PageKey& key, uint64_t content, uint16_t byte_count = 2) {
  Bytes data;
  append_fixed<uint16_t>(data,
                         kContentOffset + content % (kPageSize - kContentOffset - byte_count));
  append_fixed(data, byte_count);
  for (size_t index = 0; index < byte_count; ++index)
    data.push_back(content >> (index % 7 * 8 + 8));
  return {PieceKind::kBlockDelta, key, encode_generic_change({.key = key, .data = data})};
}

inline OwnedPiece make_size_piece(PieceKind kind, const ForkId& fork_id, BlockNumber block_count) {
  return {kind, make_size_key(fork_id), encode(block_count)};
}

inline OwnedPiece make_copy(const DirectoryId& source, const DirectoryId& destination) {
  return {PieceKind::kCopyDirectory, {{destination}}, encode(source)};
}

}  // namespace pagestore::storage::testing
