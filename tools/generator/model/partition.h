#pragma once

#include <deque>

#include "tools/generator/model/staging_table.h"
#include "tools/generator/model/static_tables.h"
#include "tools/generator/model/table.h"

namespace pagestore::generator {

// An independent part of a compute, with its own relations. The byte counts and probe counts that
// its methods take are those of the whole append, of which it generates an equal share.
class Partition {
 public:
  Partition(const ComputeOptions& options, uint32_t partition_index);
  Partition(const Partition&) = delete;

  [[nodiscard]] bool is_preloaded() const { return preloaded_table_count_ == tables_.size(); }
  // Returns at least one page, or an empty slice if is_preloaded().
  [[nodiscard]] Slice generate_preload_slice(size_t byte_count);
  // Requires is_preloaded(). See Compute::generate_append.
  [[nodiscard]] Slice generate_slice(size_t byte_count, const ProbeCounts& probe_counts);
  // Forgets by how much earlier slices exceeded their byte counts.
  void reset_byte_budget() { byte_budget_ = session_.builder.get_total_bytes(); }

  [[nodiscard]] const Catalog& get_catalog() const { return session_.catalog; }
  // Returns a copy of the page, unless it is absent.
  [[nodiscard]] std::optional<ModelPage> find_page(const PageKey& key) const;

 private:
  void run_transaction();
  Table& choose_table() { return tables_[session_.random.draw_below(tables_.size())]; }
  bool load_into_cache(ModelPage& page);
  [[nodiscard]] uint32_t get_share(uint32_t count) const;
  void add_probes(Slice& slice, const ProbeCounts& counts);
  DraftProbe choose_probe(ProbeKind kind, const Slice& slice);
  PageKey choose_probe_key(ProbeKind kind, const Slice& slice);
  PageKey choose_uncached_key();
  PageKey choose_map_key();
  PageKey choose_map_key_of_table(Fork fork);
  PageKey choose_size_key();
  DraftProbe capture_probe(const PageKey& key);

  Session session_;
  uint32_t partition_index_;
  StaticTables static_tables_;
  std::deque<Table> tables_;
  StagingTable staging_table_;
  OperationMix cumulative_weights_{};
  size_t preloaded_table_count_ = 0;
  uint32_t permanent_relation_count_ = 0;
  double byte_budget_ = 0;  // The total size of records that the slices so far should have.
  uint64_t drift_ = 0;
  uint64_t slice_count_ = 0;
  uint64_t cache_load_count_ = 0;
};

}  // namespace pagestore::generator
