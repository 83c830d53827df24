// Redo of the Btree resource manager.
#include "postgres/redo/btree_posting.h"
#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;

constexpr BlockNumber kNoSibling = 0;

// Bits of Special::flags.
constexpr uint16_t kLeaf = 0x001;
constexpr uint16_t kRoot = 0x002;
constexpr uint16_t kDeleted = 0x004;
constexpr uint16_t kMetapage = 0x008;
constexpr uint16_t kHalfDead = 0x010;
constexpr uint16_t kHasGarbage = 0x040;
constexpr uint16_t kIncompleteSplit = 0x080;
constexpr uint16_t kHasFullTransactionId = 0x100;

struct Special {
  BlockNumber left_block = kNoSibling;
  BlockNumber right_block = kNoSibling;
  uint32_t level = 0;
  uint16_t flags = 0;
  uint16_t vacuum_cycle = 0;

  // Every page but the rightmost of its level starts with a high key.
  [[nodiscard]] size_t get_first_data_item() const { return right_block == kNoSibling ? 1 : 2; }
};

// The version, the root and fast root with their levels, and the number of deleted pages.
using TreeSummary = std::array<uint32_t, 6>;

struct LoggedMetadata {
  TreeSummary summary;
  uint8_t allows_deduplication;
};

struct Metadata {
  uint32_t magic = 0x053162;
  TreeSummary summary{};
  uint32_t padding = 0;
  double heap_tuple_count = -1;
  uint64_t allows_deduplication = 0;
};

struct SplitRecord {
  static constexpr size_t kLoggedSize = 10;
  uint32_t level;
  ItemNumber first_right_item;
  ItemNumber new_item;
  uint16_t posting_index;  // Nonzero if the new tuple ID lies inside the preceding posting tuple.
};

struct DeduplicationInterval {
  ItemNumber first_item;
  uint16_t item_count;
};

struct VacuumRecord {
  uint16_t deleted_count;
  uint16_t updated_count;
};

struct DeleteRecord {
  uint32_t conflict_horizon;
  VacuumRecord counts;
};

struct HalfDeadLeaf {
  BlockNumber left_block;
  BlockNumber right_block;
  BlockNumber top_parent_block;
};

struct MarkHalfDeadRecord {
  ItemNumber parent_item;
  BlockNumber leaf_block;
  HalfDeadLeaf leaf;
};

struct UnlinkRecord {
  static constexpr size_t kLoggedSize = 36;
  BlockNumber left_block;
  BlockNumber right_block;
  uint32_t level;
  uint64_t safe_transaction_id;
  HalfDeadLeaf leaf;
};

struct NewRootRecord {
  BlockNumber root_block;
  uint32_t level;
};

uint16_t add_leaf_flag(uint32_t level, uint16_t flags) {
  return level == 0 ? flags | kLeaf : flags;
}

void clear_special_flags(PageView& page, uint16_t flags) {
  update_special<Special>(page, [&](Special& special) { special.flags &= ~flags; });
}

void set_left_block(PageView& page, BlockNumber block) {
  update_special<Special>(page, [&](Special& special) { special.left_block = block; });
}

// Appends the tuples of a logged storage area, in which the last item comes first.
void append_logged_storage(ByteSpan storage, PageView& page) {
  constexpr size_t kMaxTupleCount = kPageSize / (sizeof(IndexTupleHeader) + kLinePointerSize);
  absl::InlinedVector<ByteSpan, kMaxTupleCount> tuples;
  if (!page.require(storage.size() < kPageSize, "logged tuples exceed the page")) return;
  PayloadReader reader(storage, page);
  while (!reader.is_at_end()) tuples.push_back(reader.read_index_tuple());
  for (size_t index = tuples.size(); index > 0; --index) page.append_item(tuples[index - 1]);
}

// Calls build(old_page), which refills page from a copy of its previous content.
template <typename Build>
void rebuild_page(PageView& page, const Special& special, Build build) {
  Page copy = page.get_page();
  PageView old_page(copy);
  initialize_page(page, special);
  build(old_page);
  if (old_page.has_failed()) page.set_failure(old_page.get_failure());
}

void rewrite_metapage(const BlockChange& change, PageView& page) {
  const auto logged = read_prefix<LoggedMetadata>(change.block.data, page);
  initialize_page(page, Special{.flags = kMetapage});
  write_page_contents(page, Metadata{.summary = logged.summary,
                                     .allows_deduplication = logged.allows_deduplication});
}

void finish_child_split(const BlockChange&, PageView& page) {
  clear_special_flags(page, kIncompleteSplit);
}

void insert_tuple(const BlockChange& change, PageView& page) {
  page.insert_item(read_prefix<ItemNumber>(change.main_data, page), change.block.data);
}

// The new tuple ID goes into the preceding posting tuple, and the new tuple takes the displaced ID.
void insert_tuple_inside_posting(const BlockChange& change, PageView& page) {
  const size_t number = read_prefix<ItemNumber>(change.main_data, page);
  PayloadReader reader(change.block.data, page);
  const auto posting_index = reader.read<uint16_t>();
  const TupleId displaced_id =
      insert_into_posting_tuple(page, number - 1, posting_index, reader.peek<TupleId>());
  page.insert_item(number, reader.read_remaining());
  write_item_prefix(page, number, displaced_id);
}

template <bool kIsNewTupleLeft>
void build_left_half(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SplitRecord>(change.main_data, page);
  PayloadReader reader(change.block.data, page);
  ByteSpan new_tuple;
  TupleId new_tuple_id;
  if (kIsNewTupleLeft || record.posting_index != 0) {
    new_tuple_id = reader.peek<TupleId>();
    new_tuple = reader.read_index_tuple();
  }
  if (record.posting_index != 0) {
    new_tuple_id = insert_into_posting_tuple(page, record.new_item - size_t{1},
                                             record.posting_index, new_tuple_id);
  }
  const auto old_special = read_special<Special>(page);
  const Special special{old_special.left_block, get_referenced_block(change, 1, page),
                        old_special.level, add_leaf_flag(record.level, kIncompleteSplit)};
  rebuild_page(page, special, [&](PageView& old_page) {
    page.append_item(reader.read_index_tuple());  // The high key.
    for (size_t number = old_special.get_first_data_item(); !page.has_failed(); ++number) {
      if (kIsNewTupleLeft && number == record.new_item) {
        write_item_prefix(page, page.append_item(new_tuple), new_tuple_id);
      }
      if (number >= record.first_right_item) break;
      page.append_item(old_page.get_item(number));
    }
  });
}

void build_right_half(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SplitRecord>(change.main_data, page);
  initialize_page(page, Special{get_referenced_block(change, 0, page),
                                change.find_block(2).value_or(kNoSibling), record.level,
                                add_leaf_flag(record.level, 0)});
  append_logged_storage(change.block.data, page);
}

void link_to_right_half(const BlockChange& change, PageView& page) {
  set_left_block(page, get_referenced_block(change, 1, page));
}

void append_merged_tuple(PageView& old_page, DeduplicationInterval interval, PageView& page) {
  LeafTupleBuilder builder(parse_leaf_tuple(old_page, interval.first_item).key, page);
  for (size_t index = 0; index < interval.item_count && !old_page.has_failed(); ++index) {
    builder.append_tuple_ids(parse_leaf_tuple(old_page, interval.first_item + index).tuple_ids);
  }
  page.append_item(builder.finish_tuple());
}

void deduplicate_tuples(const BlockChange& change, PageView& page) {
  const auto interval_count = read_prefix<uint16_t>(change.main_data, page);
  PayloadReader reader(change.block.data, page);
  auto special = read_special<Special>(page);
  special.flags &= ~kHasGarbage;
  rebuild_page(page, special, [&](PageView& old_page) {
    size_t number = 1;
    const auto copy_items_before = [&](size_t end_number) {
      for (; number < end_number && !page.has_failed(); ++number) {
        page.append_item(old_page.get_item(number));
      }
    };
    copy_items_before(special.get_first_data_item());
    for (size_t index = 0; index < interval_count && !page.has_failed(); ++index) {
      const auto interval = reader.read<DeduplicationInterval>();
      page.require(interval.first_item >= number && interval.item_count >= 2,
                   "deduplication intervals overlap or have fewer than two items");
      copy_items_before(interval.first_item);
      append_merged_tuple(old_page, interval, page);
      number += interval.item_count;
    }
    copy_items_before(old_page.get_item_count() + 1);
  });
}

// Removes the tuple IDs with the given ascending indexes from the posting tuple with item number.
void shrink_posting_tuple(PageView& page, size_t number, ItemNumbers removed_indexes) {
  const LeafTuple tuple = parse_leaf_tuple(page, number);
  LeafTupleBuilder builder(tuple.key, page);
  const ByteSpan tuple_ids = tuple.tuple_ids;
  size_t kept_offset = 0;
  for (size_t index = 0; index < removed_indexes.size(); ++index) {
    const size_t removed_offset = removed_indexes[index] * sizeof(TupleId);
    if (!page.require(removed_offset >= kept_offset && removed_offset < tuple_ids.size(),
                      "posting list indexes are unsorted or out of range")) {
      return;
    }
    builder.append_tuple_ids(tuple_ids.subspan(kept_offset, removed_offset - kept_offset));
    kept_offset = removed_offset + sizeof(TupleId);
  }
  builder.append_tuple_ids(tuple_ids.subspan(kept_offset));
  page.overwrite_item(number, builder.finish_tuple());
}

void remove_tuples(VacuumRecord counts, ByteSpan block_data, PageView& page) {
  PayloadReader reader(block_data, page);
  const ItemNumbers deleted = reader.read_item_numbers(counts.deleted_count);
  const ItemNumbers updated = reader.read_item_numbers(counts.updated_count);
  for (size_t index = 0; index < updated.size() && !page.has_failed(); ++index) {
    const auto removed_count = reader.read<uint16_t>();
    shrink_posting_tuple(page, updated[index], reader.read_item_numbers(removed_count));
  }
  page.delete_items(deleted.get_bytes());
  clear_special_flags(page, kHasGarbage);
}

void vacuum_tuples(const BlockChange& change, PageView& page) {
  remove_tuples(read_prefix<VacuumRecord>(change.main_data, page), change.block.data, page);
  if (get_layouts(change.major_version).btree_vacuum_clears_cycle_id) {
    update_special<Special>(page, [](Special& special) { special.vacuum_cycle = 0; });
  }
}

void delete_tuples(const BlockChange& change, PageView& page) {
  remove_tuples(read_prefix<DeleteRecord>(change.main_data, page).counts, change.block.data, page);
}

// The only item of a half-dead leaf is a high key without columns that points to the top parent.
void build_half_dead_leaf(const HalfDeadLeaf& leaf, PageView& page) {
  constexpr uint16_t kPivotTuple = 0x2000;
  initialize_page(page, Special{leaf.left_block, leaf.right_block, 0, kHalfDead | kLeaf});
  const IndexTupleHeader high_key{{pack_block(leaf.top_parent_block), 0},
                                  kPivotTuple | sizeof(IndexTupleHeader)};
  page.append_item(std::bit_cast<std::array<uint8_t, sizeof(high_key)>>(high_key));
}

void mark_leaf_half_dead(const BlockChange& change, PageView& page) {
  build_half_dead_leaf(read_prefix<MarkHalfDeadRecord>(change.main_data, page).leaf, page);
}

// The key range of the deleted subtree goes to its right sibling.
void remove_downlink(const BlockChange& change, PageView& page) {
  const size_t number = read_prefix<MarkHalfDeadRecord>(change.main_data, page).parent_item;
  write_item_prefix(page, number, read_prefix<PackedBlock>(page.get_item(number + 1), page));
  page.delete_item(number + 1);
}

void build_deleted_page(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<UnlinkRecord>(change.main_data, page);
  initialize_page(page, Special{record.left_block, record.right_block, record.level,
                                add_leaf_flag(record.level, kDeleted | kHasFullTransactionId)});
  write_page_contents(page, record.safe_transaction_id);
}

void relink_left_sibling(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<UnlinkRecord>(change.main_data, page);
  update_special<Special>(page,
                          [&](Special& special) { special.right_block = record.right_block; });
}

void relink_right_sibling(const BlockChange& change, PageView& page) {
  set_left_block(page, read_prefix<UnlinkRecord>(change.main_data, page).left_block);
}

void update_top_parent(const BlockChange& change, PageView& page) {
  build_half_dead_leaf(read_prefix<UnlinkRecord>(change.main_data, page).leaf, page);
}

void build_root(const BlockChange& change, PageView& page) {
  const uint32_t level = read_prefix<NewRootRecord>(change.main_data, page).level;
  initialize_page(page, Special{.level = level, .flags = add_leaf_flag(level, kRoot)});
  if (level > 0) append_logged_storage(change.block.data, page);
}

using enum BlockAction;
using enum Presence;

constexpr ReferenceRule kInsertRule{kModify, insert_tuple};
constexpr ReferenceRule kChildRule{kModify, finish_child_split};
constexpr ReferenceRule kOptionalChildRule{kModify, finish_child_split, kOptional};
constexpr ReferenceRule kMetapageRule{kInitialize, rewrite_metapage};

constexpr RecordType describe_split(uint8_t info, std::string_view name, RedoFunction redo_left) {
  return {info,
          name,
          SplitRecord::kLoggedSize,
          {{{kModify, redo_left},
            {kInitialize, build_right_half},
            {kModify, link_to_right_half, kOptional},
            kOptionalChildRule}}};
}

constexpr RecordType describe_unlink(uint8_t info, std::string_view name, ReferenceRule metapage) {
  return {info,
          name,
          UnlinkRecord::kLoggedSize,
          {{{kInitialize, build_deleted_page},
            {kModify, relink_left_sibling, kOptional},
            {kModify, relink_right_sibling},
            {kInitialize, update_top_parent, kOptional},
            metapage}}};
}

constexpr RecordTable kRecordTable{
    {0x00, "INSERT_LEAF", sizeof(ItemNumber), {kInsertRule}},
    {0x10, "INSERT_UPPER", sizeof(ItemNumber), {kInsertRule, kChildRule}},
    {0x20, "INSERT_META", sizeof(ItemNumber), {kInsertRule, kChildRule, kMetapageRule}},
    describe_split(0x30, "SPLIT_L", build_left_half<true>),
    describe_split(0x40, "SPLIT_R", build_left_half<false>),
    {0x50, "INSERT_POST", sizeof(ItemNumber), {{{kModify, insert_tuple_inside_posting}}}},
    {0x60, "DEDUP", sizeof(uint16_t), {{{kModify, deduplicate_tuples}}}},
    {0x70, "DELETE", sizeof(DeleteRecord), {{{kModify, delete_tuples}}}},
    describe_unlink(0x80, "UNLINK_PAGE", {}),
    describe_unlink(0x90, "UNLINK_PAGE_META", kMetapageRule),
    {0xA0,
     "NEWROOT",
     sizeof(NewRootRecord),
     {{{kInitialize, build_root}, kOptionalChildRule, kMetapageRule}}},
    {0xB0,
     "MARK_PAGE_HALFDEAD",
     sizeof(MarkHalfDeadRecord),
     {{{kInitialize, mark_leaf_half_dead}, {kModify, remove_downlink}}}},
    {0xC0, "VACUUM", sizeof(VacuumRecord), {{{kModify, vacuum_tuples}}}},
    {0xD0, "REUSE_PAGE"},
    {0xE0, "META_CLEANUP", 0, {kMetapageRule}},
};

}  // namespace

constinit const ResourceManager kBtreeManager = make_resource_manager<kRecordTable>("Btree");

}  // namespace pagestore::postgres
