// The compressed posting lists of GIN data leaf pages.
//
// A list is a sequence of segments. A segment is its first tuple ID, a 16-bit byte count, the
// varint differences between the remaining IDs, and padding to an even size.
#pragma once

#include "postgres/redo/index_page.h"

namespace pagestore::postgres::index_redo {

// Returns the segment that holds tuple_ids, an unaligned ascending array, or no bytes if the array
// is empty. Reports failures to page.
[[nodiscard]] Bytes compress_tuple_ids(ByteSpan tuple_ids, PageView& page);

// Returns the result of applying the logged segment actions to list. Reports failures to page.
[[nodiscard]] Bytes apply_segment_actions(ByteSpan list, ByteSpan actions, PageView& page);

}  // namespace pagestore::postgres::index_redo
