#include "postgres/redo/btree_posting.h"

namespace pagestore::postgres::index_redo {
namespace {

// With this bit of IndexTupleHeader::info, the header's tuple ID is not a heap tuple ID. In a
// posting tuple its block is the offset of the ID array, and its item is kIsPosting plus the count.
constexpr uint16_t kHasAlternativeTupleId = 0x2000;
constexpr uint16_t kIsPosting = 0x2000;
constexpr uint16_t kTupleIdCountMask = 0x0FFF;

}  // namespace

LeafTuple parse_leaf_tuple(PageView& page, size_t number) {
  const MutableByteSpan item = page.get_item(number, sizeof(IndexTupleHeader));
  if (item.empty()) return {};
  const auto header = load<IndexTupleHeader>(item.data());
  if (!page.require(header.get_size() == item.size(), "tuple size differs from its item size")) {
    return {};
  }
  if ((header.info & kHasAlternativeTupleId) == 0) return {item, item.first(sizeof(TupleId))};
  const size_t key_size = header.tuple_id.block.unpack();
  const size_t array_size = (header.tuple_id.item & kTupleIdCountMask) * sizeof(TupleId);
  if (!page.require((header.tuple_id.item & kIsPosting) != 0 && key_size >= sizeof(header) &&
                        key_size + array_size <= item.size(),
                    "posting tuple is malformed")) {
    return {};
  }
  return {item.first(key_size), item.subspan(key_size, array_size)};
}

TupleId insert_into_posting_tuple(PageView& page, size_t number, size_t index, TupleId tuple_id) {
  const LeafTuple tuple = parse_leaf_tuple(page, number);
  if (!page.require(index > 0 && index < tuple.get_tuple_id_count(),
                    "posting list index is out of range")) {
    return {};
  }
  const MutableByteSpan tail = tuple.tuple_ids.subspan(index * sizeof(TupleId));
  const size_t shifted_size = tail.size() - sizeof(TupleId);
  const auto removed_id = load<TupleId>(tail.data() + shifted_size);
  std::memmove(tail.data() + sizeof(TupleId), tail.data(), shifted_size);
  store(tail.data(), tuple_id);
  return removed_id;
}

LeafTupleBuilder::LeafTupleBuilder(ByteSpan key, PageView& page)
    : page_(page), key_size_(key.size()) {
  append_bytes(key);
}

void LeafTupleBuilder::append_bytes(ByteSpan bytes) {
  if (!bytes.empty() &&
      page_.require(bytes.size() <= kMaxTupleSize - size_, "posting tuple is too large")) {
    std::memcpy(buffer_.data() + size_, bytes.data(), bytes.size());
    size_ += bytes.size();
  }
}

ByteSpan LeafTupleBuilder::finish_tuple() {
  page_.require(key_size_ >= sizeof(IndexTupleHeader) && size_ > key_size_,
                "leaf tuple lacks a key or a tuple ID");
  if (page_.has_failed()) return {};
  const size_t tuple_id_count = (size_ - key_size_) / sizeof(TupleId);
  auto header = load<IndexTupleHeader>(buffer_.data());
  header.info &= ~(IndexTupleHeader::kSizeMask | kHasAlternativeTupleId);
  if (tuple_id_count == 1) {
    header.tuple_id = load<TupleId>(buffer_.data() + key_size_);
    header.info |= key_size_;
  } else {
    header.tuple_id = {pack_block(key_size_), static_cast<uint16_t>(kIsPosting | tuple_id_count)};
    header.info |= kHasAlternativeTupleId | align_to_8(size_);
    std::memset(buffer_.data() + size_, 0, align_to_8(size_) - size_);
  }
  store(buffer_.data(), header);
  return {buffer_.data(), header.get_size()};
}

}  // namespace pagestore::postgres::index_redo
