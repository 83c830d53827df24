#pragma once

#include <optional>

#include "tools/generator/model/heap_tuple.h"
#include "tools/generator/model/session.h"

namespace pagestore::generator {

// Changes the rows of one heap and logs the changes. The number of live rows of each page stays
// between two bounds, so the heap needs no new pages. An operation that does not fit logs nothing.
class HeapModel {
 public:
  HeapModel(Session& session, Relation& relation);

  [[nodiscard]] Relation& get_relation() const { return relation_; }
  [[nodiscard]] bool can_gain_row(const ModelPage& page) const {
    return page.live_row_count < max_row_count_;
  }
  [[nodiscard]] bool can_lose_row(const ModelPage& page) const {
    return page.live_row_count > min_row_count_;
  }
  [[nodiscard]] uint16_t get_max_row_count() const { return max_row_count_; }

  // Appends a page of frozen rows as an image, and sets its VM bits without logging them.
  void preload_page();
  // Returns a new, empty page. The next record must add a row to it.
  ModelPage& append_empty_page();

  // These return the new rows that need index entries.
  std::optional<TupleId> insert_row(ModelPage& page);
  std::vector<TupleId> insert_rows(ModelPage& page, size_t max_count);
  // The new version goes to new_page if the bounds allow it, and otherwise stays in old_page.
  std::optional<TupleId> update_row(ModelPage& old_page, ModelPage& new_page);

  void update_row_heap_only(ModelPage& page);
  void delete_row(ModelPage& page);
  void lock_row(ModelPage& page);

 private:
  [[nodiscard]] bool has_space(const ModelPage& page) const;
  bool reclaim_space(ModelPage& page);
  std::optional<ItemNumber> choose_live_row(ModelPage& page);
  void fill_columns(MutableByteSpan columns);
  ItemNumber add_tuple(ModelPage& page, uint32_t inserter);
  void set_deleter(ModelPage& page, ItemNumber number, TupleId successor, uint16_t attributes);
  ModelPage* clear_all_visible(ModelPage& page);
  void report_low_free_space(const ModelPage& page);
  void log_lock(ModelPage& page, ItemNumber number);
  TupleId log_update(ModelPage& old_page, ItemNumber old_number, ModelPage& new_page, bool is_hot);
  void append_changed_columns(ByteSpan tuple, size_t prefix_bytes);

  Session& session_;
  Relation& relation_;
  uint32_t row_bytes_;
  uint16_t max_row_count_;
  uint16_t min_row_count_;
};

}  // namespace pagestore::generator
