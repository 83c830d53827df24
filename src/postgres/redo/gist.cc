// Redo of the Gist resource manager. As in PostgreSQL 15.20, it never sets F_TUPLES_DELETED.
#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_page.h"
#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;

constexpr BlockNumber kRootBlock = 0;

// Bits of Special::flags.
constexpr uint16_t kLeaf = 0x01;
constexpr uint16_t kDeleted = 0x02;
constexpr uint16_t kFollowRight = 0x08;
constexpr uint16_t kHasGarbage = 0x10;

struct Special {
  uint64_t split_lsn = 0;  // The NSN, with its high half first.
  BlockNumber right_block = kInvalidBlock;
  uint16_t flags = 0;
  uint16_t page_id = 0xFF81;

  void set_split_lsn(Lsn lsn) { split_lsn = std::rotl(lsn.value, 32); }
};

struct UpdateRecord {
  uint16_t deleted_count;
  uint16_t inserted_count;
};

struct DeleteRecord {
  static constexpr size_t kLoggedSize = 6;
  uint32_t conflict_horizon;
  uint16_t deleted_count;
};

struct SplitRecord {
  BlockNumber original_right_block;
  Lsn original_split_lsn;
  uint8_t is_leaf;
  uint16_t page_count;
  uint8_t sets_follow_right;
};

struct DeletePageRecord {
  static constexpr size_t kLoggedSize = 10;
  uint64_t transaction_id;
  ItemNumber parent_item;
};

void update_tuples(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<UpdateRecord>(change.main_data, page);
  PayloadReader reader(change.block.data, page);
  const ItemNumbers deleted = reader.read_item_numbers(record.deleted_count);
  if (record.deleted_count == 1 && record.inserted_count == 1) {
    page.overwrite_item(deleted[0], reader.read_index_tuple());
  } else {
    page.delete_items(deleted.get_bytes());
  }
  append_index_tuples(reader, page);
}

// An image of the child predates this change, which needs the record's own LSN.
void finish_child_split(const BlockChange& change, PageView& page) {
  update_special<Special>(page, [&](Special& special) {
    special.set_split_lsn(change.end_lsn);
    special.flags &= ~kFollowRight;
  });
}

void delete_tuples(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<DeleteRecord>();
  skip_catalog_flag(change, reader);
  page.delete_items(reader.read_item_numbers(record.deleted_count).get_bytes());
  update_special<Special>(page, [](Special& special) { special.flags &= ~kHasGarbage; });
}

// References 1 to page_count are the resulting pages from left to right, after the root if it
// split.
void build_split_page(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SplitRecord>(change.main_data, page);
  const uint8_t id = change.block.id;
  page.require(id <= record.page_count, "block reference ID exceeds the page count");
  Special special;
  special.set_split_lsn(record.original_split_lsn);
  if (change.block.key.block != kRootBlock) {
    const bool is_last = id == record.page_count;
    const bool is_root_split = get_referenced_block(change, 1, page) == kRootBlock;
    special.right_block =
        is_last ? record.original_right_block : get_referenced_block(change, id + 1, page);
    if (record.is_leaf != 0) special.flags |= kLeaf;
    if (record.sets_follow_right != 0 && !is_last && !is_root_split) special.flags |= kFollowRight;
  }
  initialize_page(page, special);
  PayloadReader reader(change.block.data, page);
  const auto tuple_count = reader.read<uint32_t>();
  append_index_tuples(reader, page);
  page.require(page.get_item_count() == tuple_count, "tuple count differs from the logged tuples");
}

void mark_page_deleted(const BlockChange& change, PageView& page) {
  update_special<Special>(page, [](Special& special) { special.flags |= kDeleted; });
  write_page_contents(page, read_prefix<DeletePageRecord>(change.main_data, page).transaction_id);
}

void remove_downlink(const BlockChange& change, PageView& page) {
  page.delete_item(read_prefix<DeletePageRecord>(change.main_data, page).parent_item);
}

using enum BlockAction;
using enum Presence;

constexpr ReferenceRule kChildRule{kModifyAfterImage, finish_child_split, kOptional};

constexpr RecordTable kRecordTable{
    {0x00, "PAGE_UPDATE", sizeof(UpdateRecord), {{{kModify, update_tuples}, kChildRule}}},
    {0x10, "DELETE", DeleteRecord::kLoggedSize, {{{kModify, delete_tuples}}}},
    {0x20, "PAGE_REUSE"},
    {0x30,
     "PAGE_SPLIT",
     sizeof(SplitRecord),
     {{kChildRule, {kInitialize, build_split_page}, {kInitialize, build_split_page, kRepeated}}}},
    {0x60,
     "PAGE_DELETE",
     DeletePageRecord::kLoggedSize,
     {{{kModify, mark_page_deleted}, {kModify, remove_downlink}}}},
    {0x70, "ASSIGN_LSN"},
};

}  // namespace

constinit const ResourceManager kGistManager = make_resource_manager<kRecordTable>("Gist");

}  // namespace pagestore::postgres
