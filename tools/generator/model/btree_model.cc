#include "tools/generator/model/btree_model.h"

#include <algorithm>

namespace pagestore::generator {
namespace {

constexpr uint8_t kInsertLeafInfo = 0x00;
constexpr uint8_t kInsertUpperInfo = 0x10;
constexpr uint8_t kSplitLeftInfo = 0x30;
constexpr uint8_t kSplitRightInfo = 0x40;
constexpr uint8_t kDeleteInfo = 0x70;
constexpr uint8_t kNewRootInfo = 0xA0;
constexpr uint8_t kVacuumInfo = 0xC0;
constexpr uint32_t kBtreeVersion = 4;

ByteSpan get_item_storage(const ModelPage& page) {
  return ByteSpan(page.bytes).subspan(page.get_upper(), page.get_special() - page.get_upper());
}

void finish_split(RecordBuilder& builder, uint8_t block_id, ModelPage* split_child) {
  if (split_child == nullptr) return;
  get_btree_special(*split_child).flags &= ~BtreeSpecial::kIncompleteSplit;
  builder.add_block(block_id, *split_child);
}

}  // namespace

BtreeModel::BtreeModel(Session& session, Relation& relation, size_t tuple_bytes,
                       BlockNumber preload_leaf_count, BlockNumber max_page_count)
    : session_(session),
      relation_(relation),
      tuple_bytes_(tuple_bytes),
      max_page_count_(max_page_count),
      preload_fanout_((kPageSize - 64) / (tuple_bytes + kLinePointerBytes) - 2),
      keys_per_leaf_(kKeyLimit / std::max<BlockNumber>(preload_leaf_count, 1)),
      level_starts_{kFirstLeafBlock} {
  if (preload_leaf_count == 0) return;
  for (size_t count = preload_leaf_count;; count = (count - 1) / preload_fanout_ + 1) {
    level_starts_.push_back(level_starts_.back() + count);
    if (count == 1) break;
  }
  root_block_ = level_starts_.back() - 1;
  root_level_ = level_starts_.size() - 2;
}

void BtreeModel::preload_page() {
  ModelPage& page = session_.catalog.append_page(relation_);
  if (page.key.block == 0) {
    write_metapage(page);
  } else {
    preload_node(page);
  }
  session_.log_page_image(page);
}

uint64_t BtreeModel::get_preload_low_key(uint32_t level, uint64_t node_index) const {
  for (; level > 0; --level) node_index *= preload_fanout_;
  return node_index * keys_per_leaf_;
}

void BtreeModel::preload_node(ModelPage& page) {
  const BlockNumber block = page.key.block;
  const uint32_t level = std::ranges::upper_bound(level_starts_, block) - level_starts_.begin() - 1;
  const size_t index = block - level_starts_[level];
  const bool is_last = block + 1 == level_starts_[level + 1];
  initialize_btree_page(page, {.left_sibling = index == 0 ? 0 : block - 1,
                               .right_sibling = is_last ? 0 : block + 1,
                               .level = level,
                               .flags = block == root_block_ ? BtreeSpecial::kRoot : uint16_t{0}});
  if (!is_last) {
    page.append_item(make_pivot_tuple(0, get_preload_low_key(level, index + 1), tuple_bytes_));
  }
  if (level == 0) {
    Random& random = session_.random;
    const size_t count = random.draw_between(preload_fanout_ * 3 / 4, preload_fanout_);
    const uint64_t step = keys_per_leaf_ / count;
    for (size_t entry = 0; entry < count; ++entry) {
      const uint64_t key = get_preload_low_key(0, index) + entry * step + random.draw_below(step);
      const TupleId row = make_tuple_id(random.draw_below(1 << 16), random.draw_between(1, 7));
      page.append_item(make_leaf_tuple(row, key, tuple_bytes_));
    }
    return;
  }
  const size_t first_child = index * preload_fanout_;
  const size_t end_child = std::min<size_t>(first_child + preload_fanout_,
                                            level_starts_[level] - level_starts_[level - 1]);
  for (size_t child = first_child; child < end_child; ++child) {
    page.append_item(
        make_pivot_tuple(level_starts_[level - 1] + child, get_preload_low_key(level - 1, child),
                         child == first_child ? kIndexTupleHeaderBytes : tuple_bytes_));
  }
}

void BtreeModel::write_metapage(ModelPage& page) {
  constexpr uint32_t kMagic = 0x053162;
  initialize_btree_page(page, {.flags = BtreeSpecial::kMeta});
  store(page.bytes.data() + kPageHeaderBytes,
        std::array{kMagic, kBtreeVersion, root_block_, root_level_, root_block_, root_level_});
  page.set_field<double>(kPageHeaderBytes + 32, -1.0);  // btm_last_cleanup_num_heap_tuples
  page.set_lower(kPageHeaderBytes + 48);
}

uint64_t BtreeModel::choose_key_in_leaf(BlockNumber leaf_block) {
  return get_preload_low_key(0, leaf_block - kFirstLeafBlock) +
         session_.random.draw_below(keys_per_leaf_);
}

// Returns the first item whose key is above key, or one past the last item.
ItemNumber BtreeModel::find_insert_position(ModelPage& page, uint64_t key) {
  // The first downlink of an upper page has no key.
  ItemNumber low = get_first_data_item(page) + (get_btree_special(page).level > 0 ? 1 : 0);
  ItemNumber high = page.get_item_count() + 1;
  while (low < high) {
    const ItemNumber middle = (low + high) / 2;
    if (get_index_key(page.get_item(middle)) <= key) {
      low = middle + 1;
    } else {
      high = middle;
    }
  }
  return low;
}

void BtreeModel::insert_entry(uint64_t key, TupleId row) {
  if (root_block_ == 0) create_root(nullptr, {});
  path_.assign({&relation_.get_page(root_block_)});
  for (uint32_t level = root_level_; level > 0; --level) {
    ModelPage& page = *path_.back();
    const ByteSpan downlink = page.get_item(find_insert_position(page, key) - 1);
    path_.push_back(&relation_.get_page(get_child_block(downlink)));
  }
  ModelPage& leaf = *path_.back();
  leaf.prefetch_bytes();
  if (leaf.get_free_bytes() < tuple_bytes_ &&
      (relation_.get_block_count() >= max_page_count_ || session_.random.draw_below(2) == 0)) {
    delete_entries(leaf);
  }
  insert_at_depth(path_.size() - 1, make_leaf_tuple(row, key, tuple_bytes_), nullptr);
}

// split_child is the page whose split tuple completes, or nullptr in a leaf.
void BtreeModel::insert_at_depth(size_t depth, ByteSpan tuple, ModelPage* split_child) {
  ModelPage& page = *path_[depth];
  const ItemNumber position = find_insert_position(page, get_index_key(tuple));
  if (page.get_free_bytes() < tuple.size()) {
    split_page(depth, tuple, position, split_child);
    return;
  }
  page.insert_item(position, tuple);
  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kBtree,
                       split_child == nullptr ? kInsertLeafInfo : kInsertUpperInfo,
                       session_.assign_transaction_id());
  builder.append_fields(position);
  builder.add_block(0, page);
  builder.append_bytes(tuple);
  finish_split(builder, 1, split_child);
}

// Rebuilds both pages from the entries of left_page plus tuple at position.
void BtreeModel::distribute_items(ModelPage& left_page, ModelPage& right_page, ByteSpan tuple,
                                  ItemNumber position, size_t left_count) {
  ModelPage original = left_page;
  const BtreeSpecial special = get_btree_special(original);
  const ItemNumber first_item = get_first_data_item(original);
  std::vector<ByteSpan> items;
  for (ItemNumber number = first_item; number <= original.get_item_count(); ++number) {
    items.emplace_back(original.get_item(number));
  }
  items.insert(items.begin() + (position - first_item), tuple);

  initialize_btree_page(left_page, {special.left_sibling, right_page.key.block, special.level,
                                    BtreeSpecial::kIncompleteSplit});
  left_page.append_item(make_pivot_tuple(0, get_index_key(items[left_count]), tuple_bytes_));
  for (size_t index = 0; index < left_count; ++index) left_page.append_item(items[index]);

  initialize_btree_page(right_page, {left_page.key.block, special.right_sibling, special.level});
  if (special.right_sibling != 0) right_page.append_item(original.get_item(1));
  size_t index = left_count;
  if (special.level > 0) {
    right_page.append_item(
        make_pivot_tuple(get_child_block(items[index++]), 0, kIndexTupleHeaderBytes));
  }
  for (; index < items.size(); ++index) right_page.append_item(items[index]);
}

void BtreeModel::split_page(size_t depth, ByteSpan tuple, ItemNumber position,
                            ModelPage* split_child) {
  ModelPage& left_page = *path_[depth];
  ModelPage& right_page = session_.catalog.append_page(relation_);
  const BtreeSpecial special = get_btree_special(left_page);
  const ItemNumber first_item = get_first_data_item(left_page);
  const size_t left_count = (left_page.get_item_count() + 2 - first_item) / 2;
  const bool is_tuple_left = position < first_item + left_count;
  const ItemNumber first_right_item = first_item + left_count - (is_tuple_left ? 1 : 0);
  distribute_items(left_page, right_page, tuple, position, left_count);

  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kBtree, is_tuple_left ? kSplitLeftInfo : kSplitRightInfo,
                       session_.assign_transaction_id());
  builder.append_fields(special.level, first_right_item, position, /*posting offset*/ uint16_t{0});
  builder.add_block(0, left_page);
  if (is_tuple_left) builder.append_bytes(tuple);
  builder.append_bytes(left_page.get_item(1));
  builder.add_block(1, right_page, BlockUse::kInitialize);
  builder.append_bytes(get_item_storage(right_page));
  if (special.right_sibling != 0) {
    ModelPage& sibling = relation_.get_page(special.right_sibling);
    get_btree_special(sibling).left_sibling = right_page.key.block;
    builder.add_block(2, sibling);
  }
  finish_split(builder, 3, split_child);

  const IndexTuple downlink =
      make_pivot_tuple(right_page.key.block, get_index_key(left_page.get_item(1)), tuple_bytes_);
  if (depth == 0) {
    create_root(&left_page, downlink);
  } else {
    insert_at_depth(depth - 1, downlink, &left_page);
  }
}

// Creates an empty leaf as the root if left_child is nullptr.
void BtreeModel::create_root(ModelPage* left_child, ByteSpan right_downlink) {
  ModelPage& metapage = session_.catalog.get_or_create_page(relation_, Fork::kMain, 0);
  ModelPage& root = session_.catalog.append_page(relation_);
  root_block_ = root.key.block;
  root_level_ = left_child == nullptr ? 0 : root_level_ + 1;
  initialize_btree_page(root, {.level = root_level_, .flags = BtreeSpecial::kRoot});
  if (left_child != nullptr) {
    root.append_item(make_pivot_tuple(left_child->key.block, 0, kIndexTupleHeaderBytes));
    root.append_item(right_downlink);
  }
  write_metapage(metapage);

  RecordBuilder& builder = session_.builder;
  builder.begin_record(ResourceManager::kBtree, kNewRootInfo, session_.assign_transaction_id());
  builder.append_fields(root_block_, root_level_);
  builder.add_block(0, root, BlockUse::kInitialize);
  builder.append_bytes(get_item_storage(root));
  finish_split(builder, 1, left_child);
  builder.add_block(2, metapage, BlockUse::kInitialize);
  builder.append_fields(kBtreeVersion, root_block_, root_level_, root_block_, root_level_,
                        /*deleted page count and flags*/ uint64_t{0});
}

// Deletes every fourth entry. That is more than two, which redo would remove without compaction.
void BtreeModel::delete_entries(ModelPage& leaf) {
  const ItemNumber first_item = get_first_data_item(leaf);
  const size_t remainder = session_.random.draw_below(4);
  std::vector<ItemNumber> deleted_items;
  ItemNumber kept_count = first_item - 1;
  for (ItemNumber number = first_item; number <= leaf.get_item_count(); ++number) {
    const LinePointer pointer = leaf.get_pointer(number);
    if (number % 4 == remainder) {
      deleted_items.push_back(number);
    } else {
      leaf.set_pointer(++kept_count, pointer.state, pointer.offset, pointer.length);
    }
  }
  CHECK(deleted_items.size() > 2);
  leaf.set_item_count(kept_count);
  leaf.compact_items();

  RecordBuilder& builder = session_.builder;
  const bool is_vacuum = session_.random.draw_below(2) == 0;
  builder.begin_record(ResourceManager::kBtree, is_vacuum ? kVacuumInfo : kDeleteInfo);
  if (!is_vacuum) builder.append_fields(session_.transaction_id - 1);
  builder.append_fields(static_cast<uint16_t>(deleted_items.size()), /*updated count*/ uint16_t{0});
  builder.add_block(0, leaf);
  for (const ItemNumber number : deleted_items) builder.append_fields(number);
}

}  // namespace pagestore::generator
