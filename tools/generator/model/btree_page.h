// The layout of B-tree pages whose keys are 64-bit integers.
#pragma once

#include <absl/container/inlined_vector.h>

#include "tools/generator/model/heap_tuple.h"
#include "tools/generator/model/model_page.h"

namespace pagestore::generator {

struct [[gnu::may_alias]] BtreeSpecial {
  static constexpr uint16_t kLeaf = 0x01;
  static constexpr uint16_t kRoot = 0x02;
  static constexpr uint16_t kMeta = 0x08;
  static constexpr uint16_t kIncompleteSplit = 0x80;

  BlockNumber left_sibling = 0;  // 0 is none.
  BlockNumber right_sibling = 0;
  uint32_t level = 0;
  uint16_t flags = 0;
  uint16_t cycle_id = 0;
};

constexpr size_t kIndexTupleHeaderBytes = 8;
using IndexTuple = absl::InlinedVector<uint8_t, 16>;

[[nodiscard]] inline BtreeSpecial& get_btree_special(ModelPage& page) {
  return *reinterpret_cast<BtreeSpecial*>(page.bytes.data() + kPageSize - sizeof(BtreeSpecial));
}

// Sets kLeaf according to special.level.
inline void initialize_btree_page(ModelPage& page, BtreeSpecial special) {
  if (special.level == 0 && special.flags != BtreeSpecial::kMeta) {
    special.flags |= BtreeSpecial::kLeaf;
  }
  page.initialize(sizeof(BtreeSpecial));
  get_btree_special(page) = special;
}

// Every page but the last of its level has a high key as item 1.
[[nodiscard]] inline ItemNumber get_first_data_item(ModelPage& page) {
  return get_btree_special(page).right_sibling != 0 ? 2 : 1;
}

[[nodiscard]] inline uint64_t get_index_key(ByteSpan tuple) {
  return load<uint64_t>(tuple.data() + kIndexTupleHeaderBytes);
}

[[nodiscard]] inline BlockNumber get_child_block(ByteSpan tuple) {
  return load<TupleId>(tuple.data()).get_block();
}

// The key is followed by zeros up to tuple_bytes.
[[nodiscard]] inline IndexTuple make_leaf_tuple(TupleId row, uint64_t key, size_t tuple_bytes) {
  IndexTuple tuple(tuple_bytes);
  store(tuple.data(), row);
  store(tuple.data() + sizeof(TupleId), static_cast<uint16_t>(tuple_bytes));
  if (tuple_bytes > kIndexTupleHeaderBytes) store(tuple.data() + kIndexTupleHeaderBytes, key);
  return tuple;
}

// Returns a high key or a downlink. One of kIndexTupleHeaderBytes has the key minus infinity.
[[nodiscard]] inline IndexTuple make_pivot_tuple(BlockNumber child, uint64_t key,
                                                 size_t tuple_bytes) {
  constexpr uint16_t kPivotFlag = 0x2000;
  const ItemNumber key_column_count = tuple_bytes > kIndexTupleHeaderBytes ? 1 : 0;
  IndexTuple tuple = make_leaf_tuple(make_tuple_id(child, key_column_count), key, tuple_bytes);
  store(tuple.data() + sizeof(TupleId), static_cast<uint16_t>(tuple_bytes | kPivotFlag));
  return tuple;
}

}  // namespace pagestore::generator
