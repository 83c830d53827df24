// Pieces with a page image that is evidence against the page's previous version.
#pragma once

#include "postgres/redo/resource_manager.h"
#include "postgres/wal_format.h"
#include "storage/testing/piece_factory.h"

namespace pagestore::storage::testing {

struct ImageOptions {
  uint8_t resource_manager = postgres::kXlogId;
  uint8_t info = postgres::kXlogImageForHint;
  Lsn previous_lsn;
  bool has_imageless_hints = false;
  bool has_hint_logging = false;
};

// An applied image of make_page(content).
inline OwnedPiece make_image(const PageKey& key, uint64_t content,
                             const ImageOptions& options = {}) {
  Page page = make_page(content);
  postgres::PageView(page).set_lsn(options.previous_lsn);
  Bytes storage;
  const postgres::BlockReference block{.key = key,
                                       .image = postgres::make_block_image(page, true, storage)};
  postgres::WalCursor cursor = postgres::make_initial_cursor();
  cursor.has_imageless_hints = options.has_imageless_hints;
  if (options.has_hint_logging) cursor.hint_logging = postgres::HintLogging::kOn;
  Bytes payload;
  postgres::append_block_change(
      payload, cursor,
      {.resource_manager = options.resource_manager, .info = options.info, .blocks = {&block, 1}},
      0);
  return {PieceKind::kBlockBase, key, std::move(payload)};
}

}  // namespace pagestore::storage::testing
