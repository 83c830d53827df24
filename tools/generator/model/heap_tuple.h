// The layout of heap tuples and the space accounting of heap pages.
#pragma once

#include "tools/generator/model/model_page.h"

namespace pagestore::generator {

struct TupleId {
  uint16_t block_high = 0;
  uint16_t block_low = 0;
  ItemNumber item = 0;

  [[nodiscard]] BlockNumber get_block() const { return BlockNumber{block_high} << 16 | block_low; }
};

[[nodiscard]] inline TupleId make_tuple_id(BlockNumber block, ItemNumber item) {
  return {static_cast<uint16_t>(block >> 16), static_cast<uint16_t>(block), item};
}

struct [[gnu::may_alias]] TupleHeader {
  // Bits of status.
  static constexpr uint16_t kExclusiveLock = 0x0040;
  static constexpr uint16_t kLockOnly = 0x0080;
  static constexpr uint16_t kFrozen = 0x0300;
  static constexpr uint16_t kNoDeleter = 0x0800;
  static constexpr uint16_t kDeleterBits = 0x1CD0;
  static constexpr uint16_t kResultOfUpdate = 0x2000;
  // Bits of attributes.
  static constexpr uint16_t kKeysUpdated = 0x2000;
  static constexpr uint16_t kHotUpdated = 0x4000;
  static constexpr uint16_t kHeapOnly = 0x8000;

  uint32_t inserter = 0;  // t_xmin
  uint32_t deleter = 0;   // t_xmax
  uint32_t command_id = 0;
  TupleId successor;        // t_ctid
  uint16_t attributes = 0;  // t_infomask2
  uint16_t status = 0;      // t_infomask
  uint8_t data_offset = 24;
  uint8_t padding = 0;

  [[nodiscard]] bool is_live() const { return (status & (kNoDeleter | kLockOnly)) != 0; }
};
static_assert(sizeof(TupleHeader) == 24);

// A record carries a tuple from this offset: attributes, status, data_offset, padding and data.
constexpr size_t kLoggedTupleOffset = offsetof(TupleHeader, attributes);
constexpr ItemNumber kMaxHeapItems = 291;

[[nodiscard]] inline TupleHeader& get_tuple_header(ModelPage& page, ItemNumber number) {
  return *reinterpret_cast<TupleHeader*>(page.get_item(number).data());
}

// Returns the first unused item, or one past the last item.
[[nodiscard]] inline ItemNumber find_unused_item(const ModelPage& page) {
  const ItemNumber count = page.get_item_count();
  ItemNumber number = page.has_flag(ModelPage::kHasFreeLines) ? 1 : count + 1;
  while (number <= count && page.get_pointer(number).state != ItemState::kUnused) ++number;
  return number;
}

// As ModelPage::get_free_bytes, but 0 if no line pointer is available.
[[nodiscard]] inline size_t get_heap_free_bytes(const ModelPage& page) {
  const bool has_item =
      page.get_item_count() < kMaxHeapItems || find_unused_item(page) <= page.get_item_count();
  return has_item ? page.get_free_bytes() : 0;
}

}  // namespace pagestore::generator
