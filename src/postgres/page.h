// A bounds-checked view of a page with PostgreSQL's standard layout.
#pragma once

#include <cstdint>
#include <span>

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"

namespace pagestore::postgres {

// The 1-based index of a line pointer; PostgreSQL's OffsetNumber. 0 is invalid.
using ItemNumber = uint16_t;

constexpr size_t kPageHeaderSize = 24;
constexpr size_t kLinePointerSize = 4;
constexpr ItemNumber kMaxHeapItems = 291;

// Offsets of the header fields.
constexpr size_t kPageChecksumOffset = 8;
constexpr size_t kPageFlagsOffset = 10;
constexpr size_t kPageLowerOffset = 12;
constexpr size_t kPageUpperOffset = 14;
constexpr size_t kPageSpecialOffset = 16;
constexpr size_t kPageSizeAndVersionOffset = 18;
constexpr size_t kPagePruneXidOffset = 20;

// Bits of pd_flags.
constexpr uint16_t kPageHasFreeLinePointers = 0x1;
constexpr uint16_t kPageFull = 0x2;
constexpr uint16_t kPageAllVisible = 0x4;

// Rounds up to PostgreSQL's maximum alignment.
[[nodiscard]] constexpr uint64_t align_to_8(uint64_t size) { return (size + 7) & ~uint64_t{7}; }

enum class ItemState : uint8_t { kUnused = 0, kNormal = 1, kRedirect = 2, kDead = 3 };

struct LinePointer {
  uint16_t offset = 0;  // The target's item number if state is kRedirect.
  ItemState state = ItemState::kUnused;
  uint16_t length = 0;  // 0 if the item has no storage.

  [[nodiscard]] static constexpr LinePointer unpack(uint32_t bits) {
    return {static_cast<uint16_t>(bits & 0x7FFF), static_cast<ItemState>(bits >> 15 & 3),
            static_cast<uint16_t>(bits >> 17)};
  }
  [[nodiscard]] constexpr uint32_t pack() const {
    return (offset & 0x7FFFU) | static_cast<uint32_t>(state) << 15 | uint32_t{length} << 17;
  }
};

[[nodiscard]] inline Lsn get_page_lsn(const Page& page) {
  return {std::rotl(load<uint64_t>(page.data()), 32)};
}

// Returns true if pd_upper is 0, which is PostgreSQL's test for an uninitialized page.
[[nodiscard]] inline bool is_page_new(const Page& page) {
  return load<uint16_t>(page.data() + kPageUpperOffset) == 0;
}

[[nodiscard]] bool is_page_all_zeros(const Page& page);

// No method has undefined behavior for any page content or argument. An impossible operation sets
// a sticky failure and returns zeros or an empty span; the page is then unspecified. A caller can
// therefore check get_failure() once after a group of operations.
//
// The item operations leave the same bytes as PostgreSQL does, in the free range and in alignment
// padding too. The bytes passed to them must not point into the page.
class PageView {
 public:
  explicit PageView(Page& page) : page_(page) {}

  [[nodiscard]] Page& get_page() const { return page_; }

  // Returns the cause of the first failure, or nullptr.
  [[nodiscard]] const char* get_failure() const { return failure_; }
  [[nodiscard]] bool has_failed() const { return failure_ != nullptr; }
  // cause must be a string literal.
  void set_failure(const char* cause) {
    if (failure_ == nullptr) failure_ = cause;
  }
  // Sets the failure unless condition holds. Returns condition.
  bool require(bool condition, const char* cause) {
    if (!condition) [[unlikely]]
      set_failure(cause);
    return condition;
  }

  // Access by byte offset from the start of the page.
  [[nodiscard]] MutableByteSpan get_bytes(size_t offset, size_t byte_count) {
    if (!is_in_page(offset, byte_count)) return {};
    return {page_.data() + offset, byte_count};
  }
  // bytes may point into the page.
  void write_bytes(size_t offset, ByteSpan bytes) {
    if (!bytes.empty() && is_in_page(offset, bytes.size())) {
      std::memmove(page_.data() + offset, bytes.data(), bytes.size());
    }
  }
  template <typename T>
  [[nodiscard]] T read(size_t offset) {
    return is_in_page(offset, sizeof(T)) ? load<T>(page_.data() + offset) : T{};
  }
  template <typename T>
  void write(size_t offset, const std::type_identity_t<T>& value) {
    if (is_in_page(offset, sizeof(T))) store<T>(page_.data() + offset, value);
  }
  // Clears cleared_bits, then sets added_bits, in the 16-bit field at offset.
  void update_bits(size_t offset, uint16_t cleared_bits, uint16_t added_bits) {
    write<uint16_t>(offset, (read<uint16_t>(offset) & ~cleared_bits) | added_bits);
  }

  // Header fields.
  [[nodiscard]] Lsn get_lsn() const { return get_page_lsn(page_); }
  void set_lsn(Lsn lsn) { store(page_.data(), std::rotl(lsn.value, 32)); }
  [[nodiscard]] uint16_t get_flags() const { return load_field(kPageFlagsOffset); }
  void add_flags(uint16_t flags) { update_bits(kPageFlagsOffset, 0, flags); }
  void clear_flags(uint16_t flags) { update_bits(kPageFlagsOffset, flags, 0); }
  [[nodiscard]] uint16_t get_lower() const { return load_field(kPageLowerOffset); }
  void set_lower(size_t offset) { write<uint16_t>(kPageLowerOffset, offset); }
  [[nodiscard]] uint16_t get_upper() const { return load_field(kPageUpperOffset); }
  void set_upper(size_t offset) { write<uint16_t>(kPageUpperOffset, offset); }
  // Returns pd_special, the offset of the special space.
  [[nodiscard]] uint16_t get_special_offset() const { return load_field(kPageSpecialOffset); }

  // Zeroes the page and writes the header of an empty page.
  void initialize(size_t special_size);

  // Returns the number of line pointers.
  [[nodiscard]] ItemNumber get_item_count() const {
    const size_t lower = get_lower();
    if (lower <= kPageHeaderSize || lower > kPageSize) return 0;
    return (lower - kPageHeaderSize) / kLinePointerSize;
  }
  [[nodiscard]] LinePointer get_line_pointer(size_t number) {
    return has_item(number) ? load_line_pointer(number) : LinePointer{};
  }
  void set_line_pointer(size_t number, LinePointer pointer) {
    if (has_item(number)) store_line_pointer(number, pointer);
  }
  // Returns the item's bytes. Fails, and returns an empty span, if it has no storage or fewer than
  // minimum_size bytes.
  [[nodiscard]] MutableByteSpan get_item(size_t number, size_t minimum_size = 1) {
    const LinePointer pointer = get_line_pointer(number);
    if (!require(pointer.length != 0 && pointer.length >= minimum_size, "item is too short")) {
      return {};
    }
    return get_bytes(pointer.offset, pointer.length);
  }

  // Inserts an item and shifts the line pointers from number onwards, as index pages do. number 0
  // selects the first free line pointer if the header has kPageHasFreeLinePointers, or else a new
  // last one. Returns the item's number, or 0 on failure.
  ItemNumber insert_item(size_t number, ByteSpan item);
  ItemNumber append_item(ByteSpan item) { return insert_item(get_item_count() + 1, item); }
  // Allocates item_size bytes for the unused or new last line pointer number, without shifting
  // (PAI_OVERWRITE). Returns the bytes for the caller to fill, or an empty span on failure.
  [[nodiscard]] MutableByteSpan allocate_item(size_t number, size_t item_size);
  // Equivalent to allocate_item followed by a copy of item.
  void put_item(size_t number, ByteSpan item);
  // Replaces an item's bytes and keeps its state (PageIndexTupleOverwrite).
  void overwrite_item(size_t number, ByteSpan item);
  // Removes an item and its line pointer (PageIndexTupleDelete).
  void delete_item(size_t number);
  // Removes an item and keeps the numbers of the others (PageIndexTupleDeleteNoCompact).
  void delete_item_keeping_numbers(size_t number);
  // Removes several items (PageIndexMultiDelete). numbers is an unaligned array of ascending
  // 16-bit item numbers, as in a record.
  void delete_items(ByteSpan numbers);
  // Compacts a heap page and drops trailing unused line pointers (PageRepairFragmentation).
  void repair_fragmentation();
  // Drops trailing unused line pointers except the first (PageTruncateLinePointerArray).
  void truncate_line_pointers();

 private:
  [[nodiscard]] uint16_t load_field(size_t offset) const {
    return load<uint16_t>(page_.data() + offset);
  }
  [[nodiscard]] uint8_t* get_line_pointer_address(size_t number) const {
    return page_.data() + kPageHeaderSize + (number - 1) * kLinePointerSize;
  }
  [[nodiscard]] LinePointer load_line_pointer(size_t number) const {
    return LinePointer::unpack(load<uint32_t>(get_line_pointer_address(number)));
  }
  void store_line_pointer(size_t number, LinePointer pointer) {
    store(get_line_pointer_address(number), pointer.pack());
  }
  bool is_in_page(size_t offset, size_t byte_count) {
    return require(offset <= kPageSize && byte_count <= kPageSize - offset,
                   "byte range exceeds the page");
  }
  bool has_item(size_t number) {
    return require(number - 1 < get_item_count(), "item number is out of range");
  }
  bool check_header();
  bool check_storage(LinePointer pointer);
  size_t find_free_item_number();
  MutableByteSpan allocate_storage(size_t number, size_t item_size, bool adds_line_pointer);
  void shift_storage_below(size_t offset, int distance);
  void compact_storage();
  void set_free_line_pointer_flag(bool has_free_line_pointers);

  Page& page_;
  const char* failure_ = nullptr;
};

}  // namespace pagestore::postgres
