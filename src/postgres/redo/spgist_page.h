// Operations on SP-GiST pages. Item numbers are stable there: a removed tuple leaves a tombstone.
// Every function reports failures to page.
#pragma once

#include "postgres/redo/index_page.h"

namespace pagestore::postgres::index_redo::spgist {

// The low two bits of every tuple.
enum class TupleState : uint8_t { kLive = 0, kRedirect = 1, kDead = 2, kPlaceholder = 3 };

struct LeafHeader {
  uint32_t state_and_size;
  uint16_t next_item_and_flags;
  TupleId tuple_id;

  [[nodiscard]] size_t get_size() const { return state_and_size >> 2; }
};

struct InnerHeader {
  uint16_t state_and_node_count;
  uint16_t prefix_size;
  uint16_t size;
  uint16_t padding;

  [[nodiscard]] size_t get_size() const { return size; }
  [[nodiscard]] size_t get_node_count() const { return state_and_node_count >> 3; }
};

// What replaces a removed tuple. Only a redirect has a target and a transaction ID.
struct Tombstone {
  TupleState state = TupleState::kPlaceholder;
  TupleId target = kInvalidTupleId;
  uint32_t transaction_id = 0;
};

// Names one node of an inner tuple.
struct NodeAddress {
  ItemNumber item;
  uint16_t node_index;
};

void initialize_leaf_page(PageView& page, bool stores_nulls);
void initialize_inner_page(PageView& page, bool stores_nulls);

// Stores tuple as item number, which must be a placeholder or the next new item.
void add_tuple(PageView& page, size_t number, ByteSpan tuple);

// Replaces item number, and moves its storage to the start of the storage area.
void replace_tuple(PageView& page, size_t number, ByteSpan tuple);

// Replaces numbers[0] with first_tombstone and the other items with other_tombstone. numbers may be
// in any order.
void replace_with_tombstones(PageView& page, ItemNumbers numbers, const Tombstone& first_tombstone,
                             const Tombstone& other_tombstone = {});

// Turns the redirects with the given item numbers into placeholders.
void expire_redirects(PageView& page, ItemNumbers numbers);

// Removes the placeholders from item first_number to the last item.
void remove_trailing_placeholders(PageView& page, size_t first_number);

// Links the leaf tuple with item number to the next tuple of its chain.
void set_next_item(PageView& page, size_t number, ItemNumber next_number);

void set_downlink(PageView& page, NodeAddress node, TupleId target);

}  // namespace pagestore::postgres::index_redo::spgist
