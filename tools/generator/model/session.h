#pragma once

#include <span>

#include "tools/generator/model/catalog.h"
#include "tools/generator/model/random.h"
#include "tools/generator/model/record_builder.h"

namespace pagestore::generator {

// The state that all operations of one partition use. Transactions run one at a time and commit,
// so a row version that an earlier transaction has replaced is dead.
struct Session {
  Session(const ComputeOptions& options, uint32_t partition_index);

  // Returns the transaction's ID, and marks the transaction as needing a commit record.
  uint32_t assign_transaction_id() {
    has_written = true;
    return transaction_id;
  }
  // Logs the commit, if there is anything to commit, and starts the next transaction.
  void commit_transaction(std::span<Relation* const> dropped_relations = {});

  Relation& create_relation();
  void truncate_heap(Relation& heap, BlockNumber block_count);
  void begin_image_record();
  void log_page_image(ModelPage& page);

  const ComputeOptions options;
  Random random;
  Catalog catalog;
  RecordBuilder builder;
  uint32_t transaction_id;
  bool has_written = false;
};

}  // namespace pagestore::generator
