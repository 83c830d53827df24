// Redo of the SPGist resource manager. Its records carry all their tuples in the main data.
#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_record_table.h"
#include "postgres/redo/spgist_page.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;
using namespace index_redo::spgist;

struct WriterState {
  uint32_t transaction_id;
  uint8_t is_index_build;

  // Returns what a moved tuple leaves behind. An index build has no concurrent scan to redirect.
  [[nodiscard]] Tombstone make_tombstone(TupleId new_address) const {
    if (is_index_build != 0) return {};
    return {TupleState::kRedirect, new_address, transaction_id};
  }
};

struct AddLeafRecord {
  uint8_t is_new_page;
  uint8_t stores_nulls;
  ItemNumber item;
  ItemNumber chain_head_item;  // 0 for a new chain; equal to item if a dead head is replaced.
  NodeAddress parent;
};

struct MoveLeavesRecord {
  uint16_t moved_count;
  uint8_t is_new_page;
  uint8_t replaces_dead_chain;
  uint8_t stores_nulls;
  NodeAddress parent;
  WriterState writer;
};

struct AddNodeRecord {
  ItemNumber old_item;
  ItemNumber new_item;
  uint8_t is_new_page;
  uint8_t parent_reference_id;  // 255 if the tuple stays on its page.
  NodeAddress parent;
  WriterState writer;
};

struct SplitTupleRecord {
  ItemNumber prefix_item;
  ItemNumber postfix_item;
  uint8_t is_new_page;
  uint8_t is_same_page;
};

struct PickSplitRecord {
  uint8_t is_root_split;
  uint16_t deleted_count;
  uint16_t inserted_count;
  uint8_t is_new_source_page;
  uint8_t is_new_destination_page;
  ItemNumber inner_item;
  uint8_t is_new_inner_page;
  uint8_t stores_nulls;
  uint8_t is_parent_on_inner_page;
  NodeAddress parent;
  WriterState writer;
};

struct VacuumLeafRecord {
  uint16_t dead_count;
  uint16_t placeholder_count;
  uint16_t moved_count;
  uint16_t relinked_count;
  WriterState writer;
};

struct VacuumRootRecord {
  uint16_t deleted_count;
  WriterState writer;
};

struct VacuumRedirectRecord {
  uint16_t expired_count;
  ItemNumber first_trailing_placeholder;  // 0 if there is none.
  uint32_t conflict_horizon;
};

TupleId make_address(const BlockChange& change, uint8_t reference_id, ItemNumber item,
                     PageView& page) {
  return {pack_block(get_referenced_block(change, reference_id, page)), item};
}

// Reference 0 is the leaf page and 1 the parent.
void add_leaf(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<AddLeafRecord>();
  if (change.block.id == 1) {
    set_downlink(page, record.parent, make_address(change, 0, record.item, page));
    return;
  }
  if (change.block.will_initialize) initialize_leaf_page(page, record.stores_nulls != 0);
  const ByteSpan tuple = reader.read_tuple<LeafHeader>();
  if (record.item == record.chain_head_item) {
    replace_tuple(page, record.item, tuple);
  } else {
    add_tuple(page, record.item, tuple);
    if (record.chain_head_item != 0) set_next_item(page, record.chain_head_item, record.item);
  }
}

// Reference 0 is the source page, 1 the destination and 2 the parent.
void move_leaves(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<MoveLeavesRecord>();
  const size_t inserted_count = record.replaces_dead_chain != 0 ? 1 : record.moved_count + 1;
  const ItemNumbers deleted = reader.read_item_numbers(record.moved_count);
  const ItemNumbers inserted = reader.read_item_numbers(inserted_count);
  const TupleId chain_head = make_address(change, 1, inserted[inserted_count - 1], page);
  if (change.block.id == 0) {
    replace_with_tombstones(page, deleted, record.writer.make_tombstone(chain_head));
  } else if (change.block.id == 1) {
    if (change.block.will_initialize) initialize_leaf_page(page, record.stores_nulls != 0);
    for (size_t index = 0; index < inserted.size() && !page.has_failed(); ++index) {
      add_tuple(page, inserted[index], reader.read_tuple<LeafHeader>());
    }
  } else {
    set_downlink(page, record.parent, chain_head);
  }
}

// Reference 0 is the old page of the inner tuple, 1 its new page if it moves, and 2 the parent if
// that is a third page.
void add_node(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<AddNodeRecord>();
  const ByteSpan tuple = reader.read_tuple<InnerHeader>();
  if (change.block.id == 0 && !change.find_block(1)) {
    replace_tuple(page, record.old_item, tuple);
    return;
  }
  const TupleId new_address = make_address(change, 1, record.new_item, page);
  if (change.block.id == 0) {
    const auto old_item = std::bit_cast<std::array<uint8_t, sizeof(ItemNumber)>>(record.old_item);
    replace_with_tombstones(page, ItemNumbers(old_item), record.writer.make_tombstone(new_address));
  } else if (change.block.id == 1) {
    if (change.block.will_initialize) initialize_inner_page(page, false);
    add_tuple(page, record.new_item, tuple);
  }
  if (change.block.id == record.parent_reference_id) set_downlink(page, record.parent, new_address);
}

// Reference 0 is the page of the prefix tuple, and 1 that of the postfix tuple if it differs.
void split_inner_tuple(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<SplitTupleRecord>();
  const ByteSpan prefix_tuple = reader.read_tuple<InnerHeader>();
  const ByteSpan postfix_tuple = reader.read_tuple<InnerHeader>();
  if (change.block.will_initialize) initialize_inner_page(page, false);
  if (change.block.id == 0) replace_tuple(page, record.prefix_item, prefix_tuple);
  if (change.block.id == (record.is_same_page != 0 ? 0 : 1)) {
    add_tuple(page, record.postfix_item, postfix_tuple);
  }
}

// Reference 0 is the source leaf page, 1 the destination leaf page, 2 the page of the new inner
// tuple, and 3 the parent if that is a fourth page.
void split_leaf_chain(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<PickSplitRecord>();
  const ItemNumbers deleted = reader.read_item_numbers(record.deleted_count);
  const ItemNumbers inserted = reader.read_item_numbers(record.inserted_count);
  const ByteSpan destination_flags = reader.read_bytes(record.inserted_count);
  const ByteSpan inner_tuple = reader.read_tuple<InnerHeader>();
  const TupleId inner_address = make_address(change, 2, record.inner_item, page);
  const uint8_t id = change.block.id;
  if (id == 2) {
    if (change.block.will_initialize) initialize_inner_page(page, record.stores_nulls != 0);
    add_tuple(page, record.inner_item, inner_tuple);
  }
  if (id >= 2) {
    if (id == 3 || record.is_parent_on_inner_page != 0) {
      set_downlink(page, record.parent, inner_address);
    }
    return;
  }
  if (change.block.will_initialize) {
    initialize_leaf_page(page, record.stores_nulls != 0);
  } else if (id == 0) {
    replace_with_tombstones(page, deleted, record.writer.make_tombstone(inner_address));
  }
  for (size_t index = 0; index < destination_flags.size() && !page.has_failed(); ++index) {
    const ByteSpan tuple = reader.read_tuple<LeafHeader>();
    if ((destination_flags[index] != 0) == (id == 1)) add_tuple(page, inserted[index], tuple);
  }
}

void vacuum_leaf_page(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<VacuumLeafRecord>();
  const Tombstone dead{TupleState::kDead};
  replace_with_tombstones(page, reader.read_item_numbers(record.dead_count), dead, dead);
  replace_with_tombstones(page, reader.read_item_numbers(record.placeholder_count), {});

  // A chain whose head is removed gets its first live tuple moved to the head's item number.
  const ItemNumbers sources = reader.read_item_numbers(record.moved_count);
  const ItemNumbers destinations = reader.read_item_numbers(record.moved_count);
  for (size_t index = 0; index < sources.size(); ++index) {
    const LinePointer source = page.get_line_pointer(sources[index]);
    page.set_line_pointer(sources[index], page.get_line_pointer(destinations[index]));
    page.set_line_pointer(destinations[index], source);
  }
  replace_with_tombstones(page, sources, {});

  const ItemNumbers relinked = reader.read_item_numbers(record.relinked_count);
  const ItemNumbers successors = reader.read_item_numbers(record.relinked_count);
  for (size_t index = 0; index < relinked.size(); ++index) {
    set_next_item(page, relinked[index], successors[index]);
  }
}

void vacuum_root_page(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<VacuumRootRecord>();
  page.delete_items(reader.read_item_numbers(record.deleted_count).get_bytes());
}

void vacuum_redirects(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<VacuumRedirectRecord>();
  skip_catalog_flag(change, reader);
  expire_redirects(page, reader.read_item_numbers(record.expired_count));
  if (record.first_trailing_placeholder != 0) {
    remove_trailing_placeholders(page, record.first_trailing_placeholder);
  }
}

using enum BlockAction;
using enum Presence;

constexpr RecordTable kRecordTable{
    {0x10,
     "ADD_LEAF",
     sizeof(AddLeafRecord),
     {{{kModifyOrInitialize, add_leaf}, {kModify, add_leaf, kOptional}}}},
    {0x20,
     "MOVE_LEAFS",
     sizeof(MoveLeavesRecord),
     {{{kModify, move_leaves}, {kModifyOrInitialize, move_leaves}, {kModify, move_leaves}}}},
    {0x30,
     "ADD_NODE",
     sizeof(AddNodeRecord),
     {{{kModify, add_node},
       {kModifyOrInitialize, add_node, kOptional},
       {kModify, add_node, kOptional}}}},
    {0x40,
     "SPLIT_TUPLE",
     sizeof(SplitTupleRecord),
     {{{kModify, split_inner_tuple}, {kModifyOrInitialize, split_inner_tuple, kOptional}}}},
    {0x50,
     "PICKSPLIT",
     sizeof(PickSplitRecord),
     {{{kModifyOrInitialize, split_leaf_chain, kOptional},
       {kModifyOrInitialize, split_leaf_chain, kOptional},
       {kModifyOrInitialize, split_leaf_chain},
       {kModify, split_leaf_chain, kOptional}}}},
    {0x60, "VACUUM_LEAF", sizeof(VacuumLeafRecord), {{{kModify, vacuum_leaf_page}}}},
    {0x70, "VACUUM_ROOT", sizeof(VacuumRootRecord), {{{kModify, vacuum_root_page}}}},
    {0x80, "VACUUM_REDIRECT", sizeof(VacuumRedirectRecord), {{{kModify, vacuum_redirects}}}},
};

}  // namespace

constinit const ResourceManager kSpgistManager = make_resource_manager<kRecordTable>("SPGist");

}  // namespace pagestore::postgres
