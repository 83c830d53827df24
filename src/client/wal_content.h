#pragma once

#include "postgres/wal_chunker.h"
#include "postgres/wal_format.h"
#include "protocol/log_entry.h"

namespace pagestore {

// Returns the argument of Writer::append for a chunk of a WalChunker.
[[nodiscard]] inline WalChunk make_append_content(const postgres::WalChunk& chunk) {
  // The stream of an unbound cursor starts with a segment header, which states its LSN.
  const Lsn start_lsn = chunk.start_cursor.end_lsn != Lsn{}
                            ? chunk.start_cursor.end_lsn
                            : Lsn{load<postgres::WalPageHeader>(chunk.bytes.data()).page_lsn};
  return {.start_lsn = start_lsn, .bytes = chunk.bytes};
}

}  // namespace pagestore
