// Redo of the Gin resource manager.
#include "postgres/redo/gin_posting.h"
#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;

// Bits of Special::flags.
constexpr uint16_t kDataPage = 0x01;
constexpr uint16_t kLeaf = 0x02;
constexpr uint16_t kDeleted = 0x04;
constexpr uint16_t kMetapage = 0x08;
constexpr uint16_t kPendingListPage = 0x10;
constexpr uint16_t kEndsWithFullRow = 0x20;
constexpr uint16_t kIncompleteSplit = 0x40;
constexpr uint16_t kCompressed = 0x80;

struct Special {
  BlockNumber right_block = kInvalidBlock;
  // Downlinks or uncompressed tuple IDs of a data page; heap rows of a pending list page.
  uint16_t element_count = 0;
  uint16_t flags = 0;
};

// A data page has no line pointers. Its right bound and its data follow the header.
constexpr size_t kDataOffset = kPageHeaderSize + align_to_8(sizeof(TupleId));
constexpr size_t kMaxDataSize = kPageSize - kDataOffset - sizeof(Special);

// An element of an internal data page.
struct Downlink {
  PackedBlock child_block;
  TupleId key;
};

// Copied to the metapage as a whole, padding included.
using Metadata = std::array<uint64_t, 7>;

// Bits of the first field of an INSERT record.
constexpr uint16_t kInsertsIntoDataPage = 0x1;
constexpr uint16_t kInsertsIntoLeaf = 0x2;

struct SplitChildren {
  PackedBlock left_block;
  PackedBlock right_block;
};

struct EntryInsertion {
  ItemNumber item;
  uint8_t replaces_item;
};

struct DownlinkInsertion {
  uint16_t position;  // 1-based.
  Downlink downlink;
};

struct DeletePageRecord {
  uint16_t parent_position;  // 1-based.
  BlockNumber right_block;
  uint32_t transaction_id;
};

struct UpdateMetapageRecord {
  RelationId relation;
  Metadata metadata;
  BlockNumber previous_tail_block;
  BlockNumber new_right_block;
  int32_t tuple_count;
};

struct InsertListPageRecord {
  BlockNumber right_block;
  int32_t tuple_count;
};

constexpr size_t kSplitRecordSize = 28;
constexpr size_t kDeleteListPagesRecordSize = 64;

void set_right_block(PageView& page, BlockNumber block) {
  update_special<Special>(page, [&](Special& special) { special.right_block = block; });
}

// The bytes beyond data keep their values.
void write_data(PageView& page, ByteSpan data) {
  if (!page.require(data.size() <= kMaxDataSize, "posting list exceeds the page")) return;
  page.write_bytes(kDataOffset, data);
  page.set_lower(kDataOffset + data.size());
}

void build_posting_tree_root(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto list_size = reader.read<uint32_t>();
  initialize_page(page, Special{.flags = kDataPage | kLeaf | kCompressed});
  write_data(page, reader.read_bytes(list_size));
}

// A leaf written before PostgreSQL 9.4 and kept by pg_upgrade is compressed by its first change.
void compress_legacy_leaf(PageView& page, Special& special) {
  const ByteSpan tuple_ids = page.get_bytes(kDataOffset, special.element_count * sizeof(TupleId));
  write_data(page, compress_tuple_ids(tuple_ids, page));
  special.element_count = 0;
  special.flags |= kCompressed;
}

void update_posting_list(const BlockChange& change, PageView& page) {
  update_special<Special>(page, [&](Special& special) {
    if ((special.flags & kCompressed) == 0) compress_legacy_leaf(page, special);
  });
  const ByteSpan list = page.get_bytes(kDataOffset, page.get_lower() - kDataOffset);
  write_data(page, apply_segment_actions(list, change.block.data, page));
}

// Adds count_difference, 1 or -1, to the number of downlinks by duplicating or removing the one at
// the 1-based position. Returns the offset of that position.
size_t shift_downlinks(PageView& page, size_t position, int count_difference) {
  const size_t offset = kDataOffset + (position - 1) * sizeof(Downlink);
  update_special<Special>(page, [&](Special& special) {
    const size_t old_count = special.element_count;
    const size_t data_size = (old_count + count_difference) * sizeof(Downlink);
    if (!page.require(position - 1 < old_count && data_size <= kMaxDataSize,
                      "downlink position is out of range or the page is full")) {
      return;
    }
    const size_t source_offset = count_difference > 0 ? offset : offset + sizeof(Downlink);
    const size_t old_end_offset = kDataOffset + old_count * sizeof(Downlink);
    page.write_bytes(source_offset + count_difference * sizeof(Downlink),
                     page.get_bytes(source_offset, old_end_offset - source_offset));
    special.element_count += count_difference;
    page.set_lower(kDataOffset + data_size);
  });
  return offset;
}

// The new downlink points to the left half of a split child, and the existing one to the right.
void insert_downlink(ByteSpan block_data, PackedBlock right_child, PageView& page) {
  const auto insertion = read_prefix<DownlinkInsertion>(block_data, page);
  const size_t offset = shift_downlinks(page, insertion.position, 1);
  page.write<Downlink>(offset, insertion.downlink);
  page.write<PackedBlock>(offset + sizeof(Downlink), right_child);
}

void insert_entry(ByteSpan block_data, PackedBlock right_child, PageView& page) {
  PayloadReader reader(block_data, page);
  const auto insertion = reader.read<EntryInsertion>();
  if (right_child.unpack() != kInvalidBlock) {
    write_item_prefix(page, insertion.item, TupleId{right_child, 0});
  }
  if (insertion.replaces_item != 0) page.delete_item(insertion.item);
  page.insert_item(insertion.item, reader.read_index_tuple());
}

void insert_into_tree(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto flags = reader.read<uint16_t>();
  const bool is_leaf = (flags & kInsertsIntoLeaf) != 0;
  const PackedBlock right_child =
      is_leaf ? pack_block(kInvalidBlock) : reader.read<SplitChildren>().right_block;
  if ((flags & kInsertsIntoDataPage) == 0) {
    insert_entry(change.block.data, right_child, page);
  } else if (is_leaf) {
    update_posting_list(change, page);
  } else {
    insert_downlink(change.block.data, right_child, page);
  }
}

void finish_child_split(const BlockChange&, PageView& page) {
  update_special<Special>(page, [](Special& special) { special.flags &= ~kIncompleteSplit; });
}

void mark_page_deleted(const BlockChange& change, PageView& page) {
  update_special<Special>(page, [](Special& special) { special.flags |= kDeleted; });
  page.write<uint32_t>(kPagePruneXidOffset,
                       read_prefix<DeletePageRecord>(change.main_data, page).transaction_id);
}

void remove_downlink(const BlockChange& change, PageView& page) {
  shift_downlinks(page, read_prefix<DeletePageRecord>(change.main_data, page).parent_position, -1);
}

void relink_left_sibling(const BlockChange& change, PageView& page) {
  set_right_block(page, read_prefix<DeletePageRecord>(change.main_data, page).right_block);
}

void build_metapage(const Metadata& metadata, PageView& page) {
  initialize_page(page, Special{.flags = kMetapage});
  write_page_contents(page, metadata);
}

void update_metapage(const BlockChange& change, PageView& page) {
  build_metapage(read_prefix<UpdateMetapageRecord>(change.main_data, page).metadata, page);
}

void append_pending_tuples(ByteSpan tuples, int32_t tuple_count, PageView& page) {
  PayloadReader reader(tuples, page);
  for (int32_t index = 0; index < tuple_count && !page.has_failed(); ++index) {
    page.append_item(reader.read_index_tuple());
  }
}

// Appends one heap row to the last page of the pending list, or links new pages to it.
void extend_pending_list(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<UpdateMetapageRecord>(change.main_data, page);
  if (record.tuple_count > 0) {
    append_pending_tuples(change.block.data, record.tuple_count, page);
    update_special<Special>(page, [](Special& special) { ++special.element_count; });
  } else {
    set_right_block(page, record.new_right_block);
  }
}

void build_pending_list_page(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<InsertListPageRecord>(change.main_data, page);
  initialize_page(page, record.right_block == kInvalidBlock
                            ? Special{kInvalidBlock, 1, kPendingListPage | kEndsWithFullRow}
                            : Special{record.right_block, 0, kPendingListPage});
  append_pending_tuples(change.block.data, record.tuple_count, page);
}

void shorten_pending_list(const BlockChange& change, PageView& page) {
  build_metapage(read_prefix<Metadata>(change.main_data, page), page);
}

void build_deleted_page(const BlockChange&, PageView& page) {
  initialize_page(page, Special{.flags = kDeleted});
}

using enum BlockAction;
using enum Presence;

constexpr ReferenceRule kChildRule{kModify, finish_child_split, kOptional};

constexpr RecordTable kRecordTable{
    {0x10, "CREATE_PTREE", sizeof(uint32_t), {{{kInitialize, build_posting_tree_root}}}},
    {0x20, "INSERT", sizeof(uint16_t), {{{kModify, insert_into_tree}, kChildRule}}},
    {0x30,
     "SPLIT",
     kSplitRecordSize,
     {{{kRestore}, {kRestore}, {kRestore, nullptr, kOptional}, kChildRule}}},
    {0x40, "VACUUM_PAGE", 0, {{{kRestore}}}},
    {0x50,
     "DELETE_PAGE",
     sizeof(DeletePageRecord),
     {{{kModify, mark_page_deleted}, {kModify, remove_downlink}, {kModify, relink_left_sibling}}}},
    {0x60,
     "UPDATE_META_PAGE",
     sizeof(UpdateMetapageRecord),
     {{{kInitialize, update_metapage}, {kModify, extend_pending_list, kOptional}}}},
    {0x70,
     "INSERT_LISTPAGE",
     sizeof(InsertListPageRecord),
     {{{kInitialize, build_pending_list_page}}}},
    {0x80,
     "DELETE_LISTPAGE",
     kDeleteListPagesRecordSize,
     {{{kInitialize, shorten_pending_list}, {kInitialize, build_deleted_page, kRepeated}}}},
    {0x90, "VACUUM_DATA_LEAF_PAGE", 0, {{{kModify, update_posting_list}}}},
};

}  // namespace

constinit const ResourceManager kGinManager = make_resource_manager<kRecordTable>("Gin");

}  // namespace pagestore::postgres
