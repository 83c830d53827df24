// Tuple, special space and record payload formats that the index access methods share.
//
// Structs that describe a record or a page have PostgreSQL's layout. Boolean fields are uint8_t,
// because any byte value can occur.
#pragma once

#include "postgres/block_change.h"
#include "postgres/page.h"

namespace pagestore::postgres::index_redo {

constexpr BlockNumber kInvalidBlock = 0xFFFFFFFF;

// PostgreSQL's BlockIdData: a block number with 2-byte alignment.
struct PackedBlock {
  uint16_t high = 0;
  uint16_t low = 0;

  [[nodiscard]] constexpr BlockNumber unpack() const { return BlockNumber{high} << 16 | low; }
};

[[nodiscard]] constexpr PackedBlock pack_block(BlockNumber block) {
  return {static_cast<uint16_t>(block >> 16), static_cast<uint16_t>(block)};
}

// PostgreSQL's ItemPointerData.
struct TupleId {
  PackedBlock block;
  ItemNumber item = 0;
};

constexpr TupleId kInvalidTupleId{pack_block(kInvalidBlock), 0};

// PostgreSQL's IndexTupleData.
struct IndexTupleHeader {
  static constexpr uint16_t kSizeMask = 0x1FFF;

  TupleId tuple_id;
  uint16_t info = 0;

  [[nodiscard]] constexpr size_t get_size() const { return info & kSizeMask; }
};

// The size of T in a record. A struct whose trailing padding is not logged declares kLoggedSize.
template <typename T>
[[nodiscard]] constexpr size_t get_logged_size() {
  if constexpr (requires { T::kLoggedSize; }) {
    return T::kLoggedSize;
  } else {
    return sizeof(T);
  }
}

// An unaligned array of item numbers in a record.
class ItemNumbers {
 public:
  explicit ItemNumbers(ByteSpan bytes) : bytes_(bytes) {}

  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }
  [[nodiscard]] size_t size() const { return bytes_.size() / sizeof(ItemNumber); }
  // Returns the invalid item number 0 if index is out of range.
  [[nodiscard]] ItemNumber operator[](size_t index) const {
    return index < size() ? load<ItemNumber>(bytes_.data() + index * sizeof(ItemNumber)) : 0;
  }

 private:
  ByteSpan bytes_;
};

// Reads untrusted bytes in sequence. A read past the end sets the failure of page, consumes the
// remaining bytes and returns zeros or an empty span.
class PayloadReader {
 public:
  PayloadReader(ByteSpan bytes, PageView& page) : remaining_(bytes), page_(page) {}

  [[nodiscard]] bool is_at_end() const { return remaining_.empty(); }
  [[nodiscard]] ByteSpan read_remaining() { return std::exchange(remaining_, {}); }

  [[nodiscard]] ByteSpan read_bytes(size_t byte_count) {
    const ByteSpan bytes = read_remaining();
    if (!page_.require(byte_count <= bytes.size(), "record data or item is too short")) return {};
    remaining_ = bytes.subspan(byte_count);
    return bytes.first(byte_count);
  }

  template <typename T>
  [[nodiscard]] T read() {
    T value{};
    const ByteSpan bytes = read_bytes(get_logged_size<T>());
    if (!bytes.empty()) std::memcpy(&value, bytes.data(), get_logged_size<T>());
    return value;
  }

  // Returns the next T without consuming it.
  template <typename T>
  [[nodiscard]] T peek() const {
    return PayloadReader(remaining_, page_).read<T>();
  }

  // Reads a tuple whose size is stated by its Header. Returns a span that contains the whole
  // header, or an empty one.
  template <typename Header>
  [[nodiscard]] ByteSpan read_tuple() {
    const size_t size = peek<Header>().get_size();
    if (page_.require(size >= sizeof(Header), "tuple is shorter than its header")) {
      return read_bytes(size);
    }
    remaining_ = {};
    return {};
  }
  [[nodiscard]] ByteSpan read_index_tuple() { return read_tuple<IndexTupleHeader>(); }

  [[nodiscard]] ItemNumbers read_item_numbers(size_t item_count) {
    return ItemNumbers(read_bytes(item_count * sizeof(ItemNumber)));
  }

 private:
  ByteSpan remaining_;
  PageView& page_;
};

// Returns the T at the start of bytes, or sets the failure of page and returns zeros.
template <typename T>
[[nodiscard]] T read_prefix(ByteSpan bytes, PageView& page) {
  return PayloadReader(bytes, page).read<T>();
}

// Overwrites the start of an item.
template <typename T>
void write_item_prefix(PageView& page, size_t number, const T& value) {
  const MutableByteSpan item = page.get_item(number, sizeof(T));
  if (!item.empty()) store(item.data(), value);
}

// Returns the block number of another reference of the record, which must exist.
[[nodiscard]] inline BlockNumber get_referenced_block(const BlockChange& change, uint8_t id,
                                                      PageView& page) {
  const std::optional<BlockNumber> block = change.find_block(id);
  page.require(block.has_value(), "a required block reference is missing");
  return block.value_or(kInvalidBlock);
}

template <typename Special>
[[nodiscard]] Special read_special(PageView& page) {
  page.require(page.get_special_offset() == kPageSize - align_to_8(sizeof(Special)),
               "special space has the size of another access method");
  return page.read<Special>(page.get_special_offset());
}

// Calls update with the special space as a Special&, and stores the result.
template <typename Special, typename Update>
void update_special(PageView& page, Update update) {
  auto special = read_special<Special>(page);
  update(special);
  page.write<Special>(page.get_special_offset(), special);
}

// Makes page an empty page with the given special space.
template <typename Special>
void initialize_page(PageView& page, const Special& special) {
  static_assert(std::has_unique_object_representations_v<Special>);
  page.initialize(sizeof(Special));
  page.write<Special>(page.get_special_offset(), special);
}

// Stores contents after the page header and moves pd_lower to their end, as metapages and deleted
// pages do. Contents must declare its padding as fields.
template <typename Contents>
void write_page_contents(PageView& page, const Contents& contents) {
  page.write<Contents>(kPageHeaderSize, contents);
  page.set_lower(kPageHeaderSize + sizeof(Contents));
}

// Appends every remaining index tuple of reader to page.
inline void append_index_tuples(PayloadReader& reader, PageView& page) {
  while (!reader.is_at_end()) page.append_item(reader.read_index_tuple());
}

// Skips that flag and its padding, if they precede the item numbers in this version.
inline void skip_catalog_flag(const BlockChange& change, PayloadReader& reader) {
  if (get_layouts(change.major_version).has_catalog_flags) std::ignore = reader.read<uint16_t>();
}

}  // namespace pagestore::postgres::index_redo
