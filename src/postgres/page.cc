#include "postgres/page.h"

#include <algorithm>

namespace pagestore::postgres {
namespace {

constexpr uint16_t kLayoutVersion = 4;
// PostgreSQL deletes up to this many items one by one, which keeps the order of the storage.
constexpr size_t kMaxIndividualDeletions = 2;

}  // namespace

bool is_page_all_zeros(const Page& page) {
  static constexpr Page kZeroPage{};
  return is_page_new(page) && std::memcmp(page.data(), kZeroPage.data(), kPageSize) == 0;
}

void PageView::initialize(size_t special_size) {
  if (!require(special_size < kPageSize - kPageHeaderSize, "special space is too large")) return;
  page_.fill(0);
  const size_t special_offset = kPageSize - align_to_8(special_size);
  set_lower(kPageHeaderSize);
  set_upper(special_offset);
  write<uint16_t>(kPageSpecialOffset, special_offset);
  write<uint16_t>(kPageSizeAndVersionOffset, kPageSize | kLayoutVersion);
}

bool PageView::check_header() {
  const size_t special_offset = get_special_offset();
  return require(get_lower() >= kPageHeaderSize && get_lower() <= get_upper() &&
                     get_upper() <= special_offset && special_offset <= kPageSize &&
                     special_offset % 8 == 0,
                 "pd_lower, pd_upper and pd_special are inconsistent");
}

bool PageView::check_storage(LinePointer pointer) {
  return require(pointer.offset >= get_upper() && pointer.offset % 8 == 0 &&
                     pointer.offset + pointer.length <= get_special_offset(),
                 "line pointer is outside the item storage");
}

void PageView::set_free_line_pointer_flag(bool has_free_line_pointers) {
  update_bits(kPageFlagsOffset, kPageHasFreeLinePointers,
              has_free_line_pointers ? kPageHasFreeLinePointers : 0);
}

size_t PageView::find_free_item_number() {
  const size_t item_count = get_item_count();
  if ((get_flags() & kPageHasFreeLinePointers) != 0) {
    for (size_t number = 1; number <= item_count; ++number) {
      const LinePointer pointer = load_line_pointer(number);
      if (pointer.state == ItemState::kUnused && pointer.length == 0) return number;
    }
    clear_flags(kPageHasFreeLinePointers);
  }
  return item_count + 1;
}

MutableByteSpan PageView::allocate_storage(size_t number, size_t item_size,
                                           bool adds_line_pointer) {
  const size_t item_count = get_item_count();
  const size_t lower = get_lower() + (adds_line_pointer ? kLinePointerSize : 0);
  if (!check_header() || !require(number - 1 <= item_count, "item number is out of range") ||
      !require(item_size - 1 < kPageSize && lower + align_to_8(item_size) <= get_upper(),
               "item is empty or exceeds the free space")) {
    return {};
  }
  if (adds_line_pointer && number <= item_count) {
    uint8_t* address = get_line_pointer_address(number);
    std::memmove(address + kLinePointerSize, address, (item_count + 1 - number) * kLinePointerSize);
  }
  const auto upper = static_cast<uint16_t>(get_upper() - align_to_8(item_size));
  store_line_pointer(number, {upper, ItemState::kNormal, static_cast<uint16_t>(item_size)});
  set_lower(lower);
  set_upper(upper);
  return {page_.data() + upper, item_size};
}

ItemNumber PageView::insert_item(size_t number, ByteSpan item) {
  bool adds_line_pointer = true;
  if (number == 0) {
    number = find_free_item_number();
    adds_line_pointer = number > get_item_count();
  }
  const MutableByteSpan storage = allocate_storage(number, item.size(), adds_line_pointer);
  if (storage.empty()) return 0;
  std::memmove(storage.data(), item.data(), item.size());
  return number;
}

MutableByteSpan PageView::allocate_item(size_t number, size_t item_size) {
  const bool is_new = number > get_item_count();
  if (!is_new) {
    const LinePointer pointer = get_line_pointer(number);
    if (!require(pointer.state == ItemState::kUnused && pointer.length == 0,
                 "line pointer is in use")) {
      return {};
    }
  }
  return allocate_storage(number, item_size, is_new);
}

void PageView::put_item(size_t number, ByteSpan item) {
  const MutableByteSpan storage = allocate_item(number, item.size());
  if (!storage.empty()) std::memmove(storage.data(), item.data(), item.size());
}

// Moves the bytes from pd_upper to offset by distance, with the items that start up to offset.
void PageView::shift_storage_below(size_t offset, int distance) {
  uint8_t* storage = page_.data() + get_upper();
  std::memmove(storage + distance, storage, offset - get_upper());
  set_upper(get_upper() + distance);
  uint8_t* const first_address = get_line_pointer_address(1);
  const size_t item_count = get_item_count();
  for (size_t number = 1; number <= item_count; ++number) {
    // Changes the packed form, for which the loop needs few vector instructions.
    constexpr uint32_t kOffsetMask = 0x7FFF;
    uint8_t* const address = first_address + (number - 1) * kLinePointerSize;
    const auto bits = load<uint32_t>(address);
    const bool is_moved = bits >> 17 != 0 && (bits & kOffsetMask) <= static_cast<uint32_t>(offset);
    store<uint32_t>(address,
                    (bits & ~kOffsetMask) | ((bits + (is_moved ? distance : 0)) & kOffsetMask));
  }
}

void PageView::overwrite_item(size_t number, ByteSpan item) {
  const LinePointer pointer = get_line_pointer(number);
  if (!check_header() || !check_storage(pointer)) return;
  const size_t old_size = align_to_8(pointer.length);
  const size_t new_size = align_to_8(item.size());
  if (!require(new_size <= old_size + get_upper() - get_lower(), "item exceeds the free space")) {
    return;
  }
  const int distance = static_cast<int>(old_size) - static_cast<int>(new_size);
  if (distance != 0) shift_storage_below(pointer.offset, distance);
  const auto offset = static_cast<uint16_t>(pointer.offset + distance);
  store_line_pointer(number, {offset, pointer.state, static_cast<uint16_t>(item.size())});
  write_bytes(offset, item);
}

void PageView::delete_item(size_t number) {
  const LinePointer pointer = get_line_pointer(number);
  if (!check_header() || !check_storage(pointer)) return;
  uint8_t* address = get_line_pointer_address(number);
  std::memmove(address, address + kLinePointerSize, (get_item_count() - number) * kLinePointerSize);
  set_lower(get_lower() - kLinePointerSize);
  shift_storage_below(pointer.offset, static_cast<int>(align_to_8(pointer.length)));
}

void PageView::delete_item_keeping_numbers(size_t number) {
  const LinePointer pointer = get_line_pointer(number);
  if (!check_header() || !check_storage(pointer)) return;
  if (number < get_item_count()) {
    store_line_pointer(number, {});
  } else {
    set_lower(get_lower() - kLinePointerSize);
  }
  shift_storage_below(pointer.offset, static_cast<int>(align_to_8(pointer.length)));
}

void PageView::delete_items(ByteSpan numbers) {
  const size_t deletion_count = numbers.size() / sizeof(ItemNumber);
  const auto get_number = [&](size_t index) {
    return load<ItemNumber>(numbers.data() + index * sizeof(ItemNumber));
  };
  if (deletion_count <= kMaxIndividualDeletions) {
    for (size_t index = deletion_count; index > 0; --index) delete_item(get_number(index - 1));
    return;
  }
  if (!check_header()) return;
  const size_t item_count = get_item_count();
  size_t deleted_count = 0;
  for (size_t number = 1; number <= item_count; ++number) {
    if (deleted_count < deletion_count && get_number(deleted_count) == number) {
      ++deleted_count;
    } else {
      store_line_pointer(number - deleted_count, load_line_pointer(number));
    }
  }
  if (!require(deleted_count == deletion_count, "item numbers are unsorted or out of range"))
    return;
  set_lower(kPageHeaderSize + (item_count - deleted_count) * kLinePointerSize);
  compact_storage();
}

// Packs the items against the special space in line pointer order. Requires check_header().
void PageView::compact_storage() {
  uint8_t* const bytes = page_.data();
  const size_t lower = get_lower();
  const size_t old_upper = get_upper();
  const size_t special_offset = get_special_offset();
  // Items that move are gathered here at their new offsets, adjacent ones with a single copy.
  Page moved;
  size_t upper = special_offset;
  size_t moved_end = 0;  // 0 while every item so far is already at its new offset.
  size_t run_start = 0;
  size_t run_size = 0;
  const auto copy_run = [&] {
    if (run_size != 0) std::memcpy(moved.data() + upper, bytes + run_start, run_size);
    run_size = 0;
  };
  for (size_t offset = kPageHeaderSize; offset + kLinePointerSize <= lower;
       offset += kLinePointerSize) {
    const auto bits = load<uint32_t>(bytes + offset);
    const LinePointer pointer = LinePointer::unpack(bits);
    if (pointer.length == 0) continue;
    const size_t size = align_to_8(pointer.length);
    const size_t item_end = pointer.offset + size;
    if (!require(pointer.offset >= old_upper && item_end <= special_offset && lower + size <= upper,
                 "line pointer is outside the item storage")) {
      return;
    }
    if (moved_end == 0 && item_end == upper) {
      upper -= size;
      continue;
    }
    if (moved_end == 0) moved_end = upper;
    if (item_end != run_start) copy_run();
    run_start = pointer.offset;
    run_size += size;
    upper -= size;
    store<uint32_t>(bytes + offset, bits - pointer.offset + upper);
  }
  copy_run();
  if (moved_end != 0) std::memcpy(bytes + upper, moved.data() + upper, moved_end - upper);
  set_upper(upper);
}

void PageView::repair_fragmentation() {
  if (!check_header()) return;
  const size_t item_count = get_item_count();
  // The loop works on packed line pointers and has no branch, so that it is vectorized.
  constexpr uint32_t kStateBits = LinePointer{.state = ItemState::kDead}.pack();
  uint8_t* const pointers = get_line_pointer_address(1);
  uint32_t used_count = 0;
  for (size_t index = 0; index < item_count; ++index) {
    const auto bits = load<uint32_t>(pointers + index * kLinePointerSize);
    const bool is_used = (bits & kStateBits) != 0;
    store<uint32_t>(pointers + index * kLinePointerSize, is_used ? bits : 0);
    used_count += is_used;
  }
  size_t kept_count = item_count;
  while (kept_count > 0 && load_line_pointer(kept_count).state == ItemState::kUnused) --kept_count;
  set_lower(get_lower() - (item_count - kept_count) * kLinePointerSize);
  set_free_line_pointer_flag(used_count < kept_count);
  compact_storage();
}

void PageView::truncate_line_pointers() {
  const auto is_unused = [&](size_t number) {
    return load_line_pointer(number).state == ItemState::kUnused;
  };
  size_t item_count = get_item_count();
  for (; item_count > 1 && is_unused(item_count); --item_count) {
    set_lower(get_lower() - kLinePointerSize);
  }
  size_t number = item_count;
  while (number > 0 && !is_unused(number)) --number;
  set_free_line_pointer_flag(number > 0);
}

}  // namespace pagestore::postgres
