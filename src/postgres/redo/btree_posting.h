// Posting tuples: B-tree leaf tuples that hold one key and several heap tuple IDs.
#pragma once

#include "postgres/redo/index_page.h"

namespace pagestore::postgres::index_redo {

// A plain or posting tuple. Both spans point into the page.
struct LeafTuple {
  MutableByteSpan key;  // The header and the key columns.
  MutableByteSpan tuple_ids;

  [[nodiscard]] size_t get_tuple_id_count() const { return tuple_ids.size() / sizeof(TupleId); }
};

// Returns the parts of item number, or sets the failure of page and returns empty spans.
[[nodiscard]] LeafTuple parse_leaf_tuple(PageView& page, size_t number);

// Inserts tuple_id at index into the posting tuple with item number. The tuple keeps its size, so
// its last tuple ID is removed and returned.
[[nodiscard]] TupleId insert_into_posting_tuple(PageView& page, size_t number, size_t index,
                                                TupleId tuple_id);

// Builds one leaf tuple from a key and tuple IDs. Reports failures to page.
class LeafTupleBuilder {
 public:
  LeafTupleBuilder(ByteSpan key, PageView& page);

  void append_tuple_ids(ByteSpan tuple_ids) { append_bytes(tuple_ids); }
  // Returns a posting tuple, or a plain tuple if there is one tuple ID. The span points into the
  // builder, and is empty after a failure.
  [[nodiscard]] ByteSpan finish_tuple();

 private:
  // A third of a page; PostgreSQL's BTMaxItemSizeNoHeapTid.
  static constexpr size_t kMaxTupleSize = 2712;

  void append_bytes(ByteSpan bytes);

  PageView& page_;
  size_t key_size_;
  size_t size_ = 0;
  std::array<uint8_t, kMaxTupleSize> buffer_;
};

}  // namespace pagestore::postgres::index_redo
