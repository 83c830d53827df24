#pragma once

#include "tools/generator/model/session.h"

namespace pagestore::generator {

// One partition's heaps that the preload writes and nothing changes. A page is a function of the
// seed and its key, so the model stores none: it keeps a key for each stripe, and the Sequencer
// keeps an LSN for each preload record of 32 pages.
class StaticTables {
 public:
  // Logs the creation of the relations. session must outlive this object.
  StaticTables(Session& session, uint32_t partition_index);

  [[nodiscard]] uint64_t get_page_count() const { return page_count_; }
  [[nodiscard]] bool is_preloaded() const { return logged_page_count_ == page_count_; }
  // Logs the images of the next pages in one record.
  void preload_pages();
  // Returns the probe of a uniformly chosen page. Requires get_page_count() > 0.
  [[nodiscard]] DraftProbe choose_probe();

  // Returns the page of key, if that is in these tables.
  [[nodiscard]] std::optional<ModelPage> find_page(const PageKey& key) const;

 private:
  // Creates a relation whose stripes outside static_range are holes. Returns its number of pages.
  uint64_t add_table(uint64_t max_page_count);
  // Changes page, which is empty or the result of an earlier call, into the page of page_index.
  void build_page(uint64_t page_index, ModelPage& page) const;

  Session& session_;
  uint64_t page_count_;
  uint64_t logged_page_count_ = 0;
  uint32_t first_slot_;
  std::vector<PageKey> stripe_keys_;  // Of the first page of each stripe; ascending.
  std::unique_ptr<ModelPage> scratch_page_;
};

}  // namespace pagestore::generator
