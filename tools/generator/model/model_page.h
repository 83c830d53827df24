// The generator's own page layout. It shares no code with the store's redo functions.
#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/lsn.h"
#include "base/page_key.h"

namespace pagestore::generator {

// One-based index into a page's line pointer array.
using ItemNumber = uint16_t;

constexpr size_t kPageHeaderBytes = 24;
constexpr size_t kLinePointerBytes = 4;

enum class ItemState : uint32_t { kUnused = 0, kNormal = 1, kRedirect = 2, kDead = 3 };

struct LinePointer {
  uint32_t offset : 15;  // The target item of a redirect.
  ItemState state : 2;
  uint32_t length : 15;
};
static_assert(sizeof(LinePointer) == kLinePointerBytes);

// Returns the digest of an absent page, which is also that of an empty map page.
[[nodiscard]] uint32_t get_zero_page_digest();

inline void store_page_lsn(uint8_t* page, Lsn lsn) { store(page, std::rotl(lsn.value, 32)); }

// A page as redo leaves it, except that pd_lsn is always 0: the Sequencer tracks that field.
// Every item length is a multiple of 8, so no alignment padding exposes residual bytes.
struct ModelPage {
  static constexpr uint16_t kHasFreeLines = 0x1;
  static constexpr uint16_t kAllVisible = 0x4;

  PageKey key;
  uint32_t slot = 0;       // Dense and unique among the partition's existing pages.
  bool is_logged = false;  // A record has referenced the page since its creation.
  bool is_digest_current = false;
  uint16_t live_row_count = 0;
  uint32_t digest = 0;
  uint64_t checkpoint_number = 0;  // Of the last full-page image.
  uint64_t cache_load_number = 0;  // 0 if the page has never been in the compute's cache.
  alignas(64) Page bytes{};

  template <typename T>
  [[nodiscard]] T get_field(size_t offset) const {
    return load<T>(bytes.data() + offset);
  }
  template <typename T>
  void set_field(size_t offset, std::type_identity_t<T> value) {
    store(bytes.data() + offset, value);
  }

  [[nodiscard]] uint16_t get_lower() const { return get_field<uint16_t>(12); }
  [[nodiscard]] uint16_t get_upper() const { return get_field<uint16_t>(14); }
  [[nodiscard]] uint16_t get_special() const { return get_field<uint16_t>(16); }
  void set_lower(size_t offset) { set_field<uint16_t>(12, offset); }
  void set_upper(size_t offset) { set_field<uint16_t>(14, offset); }
  [[nodiscard]] bool has_flag(uint16_t flag) const { return (get_field<uint16_t>(10) & flag) != 0; }
  void set_flag(uint16_t flag, bool is_set) {
    set_field<uint16_t>(10, (get_field<uint16_t>(10) & ~flag) | (is_set ? flag : 0));
  }

  [[nodiscard]] ItemNumber get_item_count() const {
    return (get_lower() - kPageHeaderBytes) / kLinePointerBytes;
  }
  void set_item_count(size_t count) { set_lower(kPageHeaderBytes + count * kLinePointerBytes); }
  [[nodiscard]] LinePointer get_pointer(ItemNumber number) const {
    return get_field<LinePointer>(kPageHeaderBytes + (number - 1) * kLinePointerBytes);
  }
  void set_pointer(ItemNumber number, ItemState state, uint32_t offset = 0, uint32_t length = 0) {
    set_field<uint32_t>(kPageHeaderBytes + (number - 1) * kLinePointerBytes,
                        offset | static_cast<uint32_t>(state) << 15 | length << 17);
  }
  [[nodiscard]] MutableByteSpan get_item(ItemNumber number) {
    const LinePointer pointer = get_pointer(number);
    return {bytes.data() + pointer.offset, pointer.length};
  }
  // Returns the space for one more item, after its line pointer.
  [[nodiscard]] size_t get_free_bytes() const {
    const size_t gap = get_upper() - get_lower();
    return gap < kLinePointerBytes ? 0 : gap - kLinePointerBytes;
  }

  // Starts to load the whole page, which the digest of its next change reads anyway.
  void prefetch_bytes() const {
    for (size_t offset = 0; offset < kPageSize; offset += 64) __builtin_prefetch(&bytes[offset]);
  }

  void initialize(size_t special_bytes = 0);
  // Allocates an item at number, which is unused or one past the last. Returns its storage.
  MutableByteSpan allocate_item(ItemNumber number, size_t length);
  // Adds item at number, and renumbers the items from there.
  void insert_item(ItemNumber number, ByteSpan item);
  void append_item(ByteSpan item) { insert_item(get_item_count() + 1, item); }
  // Packs the normal items against the special space in the order of their numbers.
  void compact_items();

  // Returns the digest for pd_lsn = 0. Whoever changes bytes resets is_digest_current.
  uint32_t get_digest();
};

}  // namespace pagestore::generator
