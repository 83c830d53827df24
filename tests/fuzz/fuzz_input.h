// The input formats that the fuzzers read and the seed generator writes.
#pragma once

#include "base/bytes.h"
#include "base/page_key.h"
#include "postgres/wal_cursor.h"

namespace pagestore::fuzz {

// The start of an input of redo_fuzz. The output of append_block_change follows.
struct RedoInput {
  BlockNumber block = 0;
  uint32_t fork_number = 0;
  Page page{};
};

// The start of an input of wal_fuzz. Whole records without page headers or padding follow.
struct WalInput {
  struct BitFlip {
    uint16_t offset = 0;
    uint8_t mask = 0;
    // If not 0, offset is within the stream's first (odd) or second (even) page header.
    uint8_t page_header_number = 0;
  };

  // The stream starts this many 8-byte words before a segment. With 0, the cursor is unbound.
  uint16_t leading_word_count = 0;
  uint16_t slice_size = 0;
  uint16_t target_chunk_size = 0;
  uint16_t removed_byte_count = 0;     // From the end of the stream.
  std::array<BitFlip, 2> bit_flips{};  // Applied last, so they reach page headers and CRCs.
  uint16_t version_index = 0;          // Into kVersionLayouts, modulo its size.
};

struct WalStream {
  postgres::WalCursor cursor;
  Bytes bytes;
};

// Lays the records out in WAL pages, and corrects their sizes, links and CRCs so that a mutated
// record reaches the parser. Then damages the stream as input says.
[[nodiscard]] WalStream build_wal_stream(const WalInput& input, ByteSpan records);

}  // namespace pagestore::fuzz
