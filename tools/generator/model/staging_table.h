#pragma once

#include <optional>

#include "tools/generator/model/btree_model.h"
#include "tools/generator/model/heap_model.h"

namespace pagestore::generator {

// A sequence of short-lived tables, each with one index of wide keys. A table is created, loaded
// to a random size, truncated to a random size, loaded again and dropped. This keeps extension,
// splits at all levels, truncation and drops in the log while the database's size stays bounded.
class StagingTable {
 public:
  explicit StagingTable(Session& session) : session_(session) {}

  void run_step();

 private:
  void create_table();
  void load_page();
  void change_loaded_page();
  void choose_target_size();

  Session& session_;
  std::optional<HeapModel> heap_;
  std::optional<BtreeModel> index_;
  BlockNumber target_block_count_ = 0;
  bool was_truncated_ = false;
};

}  // namespace pagestore::generator
