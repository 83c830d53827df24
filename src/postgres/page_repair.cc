#include "postgres/page_repair.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "postgres/record_reader.h"
#include "postgres/redo/heap_format.h"
#include "postgres/redo/index_page.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

using index_redo::initialize_page;
using index_redo::kInvalidBlock;
using index_redo::TupleId;
using index_redo::write_page_contents;

// Sequences, BRIN, GIN and SP-GiST all have a special space of 8 bytes.
constexpr size_t kSpecialOffset = kPageSize - 8;

constexpr uint8_t kDatabaseDrop = 0x20;
constexpr uint8_t kStorageCreate = 0x10;

constexpr uint64_t kSequenceMagic = 0x1717;

#pragma pack(push, 1)
struct SequenceState {
  int64_t last_value;
  int64_t unlogged_count;  // log_cnt
  uint8_t is_called;
};
#pragma pack(pop)

constexpr uint16_t kBrinMetapage = 0xF091;
constexpr uint16_t kBrinRangeMapPage = 0xF092;
constexpr uint16_t kBrinRegularPage = 0xF093;

struct BrinSpecial {
  std::array<uint16_t, 3> other_fields{};
  uint16_t page_type = 0;
};

struct BrinMetadata {
  uint32_t magic = 0xA8109CFA;
  uint32_t version = 1;
  uint32_t blocks_per_range = 128;  // Any value is valid for an index without summaries.
  BlockNumber last_map_block = 0;
};

constexpr uint16_t kGinPostingPage = 0x01;
constexpr uint16_t kGinLeafPage = 0x02;
constexpr uint16_t kGinMetapage = 0x08;
constexpr uint16_t kGinPendingPage = 0x10;
constexpr uint16_t kGinDeletedPage = 0x04;
constexpr uint16_t kGinCompressedPage = 0x80;
// The items of a posting page follow its right bound.
constexpr size_t kGinItemsOffset = kPageHeaderSize + 8;
// PostgreSQL reports an invalid page if pd_flags has this bit.
constexpr uint16_t kInvalidPageFlag = 0x8000;

struct GinSpecial {
  BlockNumber right_block = kInvalidBlock;
  uint16_t row_count = 0;
  uint16_t flags = 0;
};

struct GinMetadata {
  BlockNumber head_block = kInvalidBlock;
  BlockNumber tail_block = kInvalidBlock;
  uint32_t tail_free_size = 0;  // With 0, the next insertion starts a page.
  uint32_t pending_page_count = 0;
  int64_t pending_row_count = 0;
  std::array<uint64_t, 3> statistics{};  // VACUUM computes them.
  int32_t version = 2;
  uint32_t padding = 0;
};

struct SpgistSpecial {
  uint16_t flags = 0x01;  // That of the metapage.
  std::array<uint16_t, 2> item_counts{};
  uint16_t page_id = 0xFF82;

  friend bool operator==(const SpgistSpecial&, const SpgistSpecial&) = default;
};

struct SpgistMetadata {
  struct CachedPage {
    BlockNumber block = kInvalidBlock;
    uint32_t free_size = 0;
  };

  uint32_t magic = 0xBA0BABEE;
  std::array<CachedPage, 8> cached_pages;
};

template <typename Special>
std::optional<Special> find_special(const Page& page) {
  if (load<uint16_t>(&page[kPageSpecialOffset]) != kSpecialOffset) return std::nullopt;
  return load<Special>(&page[kSpecialOffset]);
}

bool has_brin_type(const Page& page, uint16_t page_type) {
  return find_special<BrinSpecial>(page).value_or(BrinSpecial()).page_type == page_type;
}

uint16_t get_gin_flags(const Page& page) {
  return find_special<GinSpecial>(page).value_or(GinSpecial()).flags;
}

// Returns 0 unless page is the metapage of one of the three access methods.
size_t get_metadata_size(const Page& page) {
  if (has_brin_type(page, kBrinMetapage)) return sizeof(BrinMetadata);
  if (get_gin_flags(page) == kGinMetapage) return sizeof(GinMetadata);
  return find_special<SpgistSpecial>(page) == SpgistSpecial() ? sizeof(SpgistMetadata) : 0;
}

// The first field is a magic number or the head of the pending list, which is never block 0.
bool lacks_metadata(const Page& metapage) {
  return load<uint32_t>(&metapage[kPageHeaderSize]) == 0;
}

template <typename Special>
Page make_empty_page(const Special& special) {
  Page page;
  PageView view(page);
  initialize_page(view, special);
  return page;
}

template <typename Special, typename Metadata>
Page make_metapage(const Special& special, const Metadata& metadata) {
  Page page = make_empty_page(special);
  PageView view(page);
  write_page_contents(view, metadata);
  return page;
}

// Returns an empty span unless page is a sequence.
MutableByteSpan find_sequence_state(Page& page) {
  if (find_special<uint64_t>(page) != kSequenceMagic) return {};
  const MutableByteSpan tuple = PageView(page).get_item(1, sizeof(heap::TupleHeader));
  if (tuple.empty()) return {};
  const size_t offset = load<heap::TupleHeader>(tuple.data()).data_offset;
  return tuple.size() < offset + sizeof(SequenceState) ? MutableByteSpan() : tuple.subspan(offset);
}

}  // namespace

BlockReference make_image_reference(const PageKey& key, Page& page, Bytes& storage) {
  PageView view(page);
  const bool has_hole =
      std::ranges::all_of(view.get_bytes(view.get_lower(), view.get_upper() - view.get_lower()),
                          [](uint8_t byte) { return byte == 0; });
  return {.key = key, .image = make_block_image(page, has_hole, storage)};
}

void append_page_repair(WalWriter& writer, const PageRepair& repair, bool is_evidence) {
  auto page = load<Page>(repair.page.data());
  Bytes storage;
  const BlockReference block = make_image_reference(repair.key, page, storage);
  writer.append_record({.resource_manager = kXlogId,
                        .info = is_evidence ? kXlogImageForHint : kXlogImage,
                        .blocks = {&block, 1}});
}

void append_directory_drop(WalWriter& writer, const DirectoryId& directory) {
  Bytes main_data;
  append_fixed(main_data,
               std::array{directory.database_oid, uint32_t{1}, directory.tablespace_oid});
  writer.append_record(
      {.resource_manager = kDatabaseId, .info = kDatabaseDrop, .main_data = main_data});
}

void append_fork_creation(WalWriter& writer, const ForkId& fork_id) {
  Bytes main_data;
  append_fixed(main_data, fork_id.relation);
  append_fixed(main_data, static_cast<uint32_t>(fork_id.fork));
  writer.append_record(
      {.resource_manager = kStorageId, .info = kStorageCreate, .main_data = main_data});
}

bool has_data_between_bounds(Page page) {
  const PageView view(page);
  const size_t lower = view.get_lower();
  const size_t upper = view.get_upper();
  if (lower < kPageHeaderSize || lower >= upper || upper > kPageSize) return false;
  return std::ranges::any_of(ByteSpan(page).subspan(lower, upper - lower), std::identity());
}

std::optional<std::pair<int64_t, bool>> find_sequence_value(Page page) {
  const ByteSpan bytes = find_sequence_state(page);
  if (bytes.empty()) return std::nullopt;
  const auto state = load<SequenceState>(bytes.data());
  return std::pair(int64_t{state.last_value}, state.is_called != 0);
}

bool allows_unlogged_values(Page page) {
  const ByteSpan bytes = find_sequence_state(page);
  if (bytes.empty()) return false;
  const auto state = load<SequenceState>(bytes.data());
  return state.is_called != 0 && state.unlogged_count > 0;
}

Page skip_unlogged_values(Page page, const SequenceOptions& options) {
  CHECK(allows_unlogged_values(page));
  const MutableByteSpan bytes = find_sequence_state(page);
  auto state = load<SequenceState>(bytes.data());
  // PostgreSQL logs the call that makes a sequence cycle, so no unlogged value is beyond a bound.
  const __int128 value = state.last_value + __int128{state.unlogged_count} * options.increment;
  state.last_value = static_cast<int64_t>(
      std::max<__int128>(options.min_value, std::min<__int128>(value, options.max_value)));
  state.unlogged_count = 0;
  store(bytes.data(), state);
  return page;
}

std::optional<Page> include_metadata_in_images(Page metapage) {
  PageView view(metapage);
  const size_t size = get_metadata_size(metapage);
  if (size == 0 || lacks_metadata(metapage) || view.get_lower() != kPageHeaderSize)
    return std::nullopt;
  view.set_lower(kPageHeaderSize + size);
  return metapage;
}

IndexRepair::IndexRepair(const ForkId& fork_id, const Page& metapage) : fork_id_(fork_id) {
  if (get_metadata_size(metapage) == 0) return;
  lacks_metadata_ = lacks_metadata(metapage);
  if (has_brin_type(metapage, kBrinMetapage)) {
    method_ = Method::kBrin;
  } else {
    method_ = get_gin_flags(metapage) == kGinMetapage ? Method::kGin : Method::kSpgist;
  }
  has_old_gin_version_ =
      method_ == Method::kGin && load<GinMetadata>(&metapage[kPageHeaderSize]).version < 2;
}

// Up to PostgreSQL 9.3, pd_lower precedes the items of a posting page.
void IndexRepair::add_posting_page(BlockNumber block, Page page) {
  PageView view(page);
  const auto special = load<GinSpecial>(&page[kSpecialOffset]);
  if (special.row_count == 0 || view.get_lower() > kGinItemsOffset ||
      (view.get_flags() & kInvalidPageFlag) != 0)
    return;
  const bool is_leaf = (special.flags & kGinLeafPage) != 0;
  const size_t item_size = sizeof(TupleId) + (is_leaf ? 0 : sizeof(BlockNumber));
  const size_t end_offset = kGinItemsOffset + special.row_count * item_size;
  if (end_offset > view.get_upper()) return;
  if (is_all_zeros(view.get_bytes(kGinItemsOffset, item_size))) {
    view.add_flags(kInvalidPageFlag);
    lost_pages_.push_back(make_repair(block, page));
  } else {
    view.set_lower(end_offset);
    posting_pages_.push_back(make_repair(block, page));
  }
}

void IndexRepair::add_page(BlockNumber block, Page page) {
  PageView view(page);
  if (method_ == Method::kGin) {
    if ((get_gin_flags(page) & (kGinPendingPage | kGinDeletedPage)) == kGinPendingPage)
      pending_pages_[block] = page;
    if ((get_gin_flags(page) & (kGinPostingPage | kGinDeletedPage | kGinCompressedPage)) ==
        kGinPostingPage)
      add_posting_page(block, page);
  } else if (has_brin_type(page, kBrinRangeMapPage)) {
    range_map_blocks_.push_back(block);
    for (size_t offset = kPageHeaderSize; offset + sizeof(TupleId) <= kSpecialOffset;
         offset += sizeof(TupleId)) {
      if (view.read<TupleId>(offset).item != 0) ++mapped_summary_count_;
    }
  } else if (has_brin_type(page, kBrinRegularPage)) {
    summary_blocks_.push_back(block);
    for (size_t number = 1; number <= view.get_item_count(); ++number) {
      if (view.get_line_pointer(number).length != 0) ++summary_count_;
    }
  }
}

PageRepair IndexRepair::make_repair(BlockNumber block, const Page& page) const {
  return {make_page_key(fork_id_, block), Buffer::copy_from(page)};
}

std::vector<PageRepair> IndexRepair::list_repairs() const {
  if (method_ == Method::kBrin) return list_brin_repairs();
  if (!lacks_metadata_) return lost_pages_;
  if (method_ == Method::kGin) return list_gin_repairs();
  return {make_repair(0, make_metapage(SpgistSpecial(), SpgistMetadata()))};
}

// A summary that the range map lacks is stale if a server has run without that entry, and an
// extension of the map makes it valid again. So no summary of such an index is kept.
std::vector<PageRepair> IndexRepair::list_brin_repairs() const {
  if (!lacks_metadata_ && summary_count_ <= mapped_summary_count_) return {};
  std::vector<PageRepair> repairs;
  const auto clear_pages = [&](const std::vector<BlockNumber>& blocks, uint16_t page_type) {
    const Buffer page = Buffer::copy_from(make_empty_page(BrinSpecial{.page_type = page_type}));
    for (const BlockNumber block : blocks)
      repairs.push_back({make_page_key(fork_id_, block), page});
  };
  clear_pages(range_map_blocks_, kBrinRangeMapPage);
  clear_pages(summary_blocks_, kBrinRegularPage);
  if (lacks_metadata_) {
    const BlockNumber last_map_block = range_map_blocks_.empty() ? 0 : range_map_blocks_.back();
    repairs.push_back(
        make_repair(0, make_metapage(BrinSpecial{.page_type = kBrinMetapage},
                                     BrinMetadata{.last_map_block = last_map_block})));
  }
  return repairs;
}

// A crash during an insertion can leave a second chain of pending pages. Only the metadata told
// which chain is the list, so the new list has all.
std::vector<PageRepair> IndexRepair::list_gin_repairs() const {
  const auto get_special = [&](BlockNumber block) {
    return load<GinSpecial>(&pending_pages_.at(block)[kSpecialOffset]);
  };
  std::set<BlockNumber> head_blocks;
  for (const auto& [block, page] : pending_pages_) head_blocks.insert(block);
  std::set<BlockNumber> unlisted_blocks = head_blocks;
  for (const auto& [block, page] : pending_pages_)
    head_blocks.erase(get_special(block).right_block);

  std::vector<PageRepair> repairs = lost_pages_;
  GinMetadata metadata;
  const auto link_tail = [&](BlockNumber right_block) {
    if (metadata.tail_block == kInvalidBlock) {
      metadata.head_block = right_block;
    } else if (get_special(metadata.tail_block).right_block != right_block) {
      Page page = pending_pages_.at(metadata.tail_block);
      store(&page[kSpecialOffset], right_block);
      repairs.push_back(make_repair(metadata.tail_block, page));
    }
  };
  for (BlockNumber block : head_blocks) {
    for (; unlisted_blocks.erase(block) != 0; block = get_special(block).right_block) {
      link_tail(block);
      metadata.tail_block = block;
      ++metadata.pending_page_count;
      metadata.pending_row_count += get_special(block).row_count;
    }
  }
  link_tail(kInvalidBlock);
  repairs.push_back(make_repair(0, make_metapage(GinSpecial{.flags = kGinMetapage}, metadata)));
  return repairs;
}

}  // namespace pagestore::postgres
