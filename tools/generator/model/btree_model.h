#pragma once

#include <vector>

#include "tools/generator/model/btree_page.h"
#include "tools/generator/model/session.h"

namespace pagestore::generator {

// Inserts into one B-tree and logs the changes. A full leaf splits or has entries deleted; at
// max_page_count it never splits, which bounds the size.
class BtreeModel {
 public:
  static constexpr uint64_t kKeyLimit = uint64_t{1} << 63;
  static constexpr BlockNumber kFirstLeafBlock = 1;

  // preload_leaf_count leaves divide the keys equally. If it is 0, the first insert creates a root.
  BtreeModel(Session& session, Relation& relation, size_t tuple_bytes,
             BlockNumber preload_leaf_count, BlockNumber max_page_count);

  [[nodiscard]] Relation& get_relation() const { return relation_; }
  [[nodiscard]] BlockNumber get_preload_page_count() const { return level_starts_.back(); }
  // Appends the next page of the preloaded tree as an image.
  void preload_page();

  // Returns a key in the range that the preloaded leaf had.
  [[nodiscard]] uint64_t choose_key_in_leaf(BlockNumber leaf_block);
  void insert_entry(uint64_t key, TupleId row);

 private:
  [[nodiscard]] uint64_t get_preload_low_key(uint32_t level, uint64_t node_index) const;
  void preload_node(ModelPage& page);
  void write_metapage(ModelPage& page);
  ItemNumber find_insert_position(ModelPage& page, uint64_t key);
  void insert_at_depth(size_t depth, ByteSpan tuple, ModelPage* split_child);
  void split_page(size_t depth, ByteSpan tuple, ItemNumber position, ModelPage* split_child);
  void distribute_items(ModelPage& left_page, ModelPage& right_page, ByteSpan tuple,
                        ItemNumber position, size_t left_count);
  void create_root(ModelPage* left_child, ByteSpan right_downlink);
  void delete_entries(ModelPage& leaf);

  Session& session_;
  Relation& relation_;
  size_t tuple_bytes_;
  BlockNumber max_page_count_;
  size_t preload_fanout_;
  uint64_t keys_per_leaf_;
  std::vector<BlockNumber> level_starts_;  // First block of each preloaded level, then the end.
  BlockNumber root_block_ = 0;
  uint32_t root_level_ = 0;
  std::vector<ModelPage*> path_;  // From the root to the leaf of the current insert.
};

}  // namespace pagestore::generator
