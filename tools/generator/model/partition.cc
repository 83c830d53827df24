#include "tools/generator/model/partition.h"

#include <algorithm>
#include <numeric>

#include "tools/generator/model/map_model.h"

namespace pagestore::generator {

Partition::Partition(const ComputeOptions& options, uint32_t partition_index)
    : session_(options, partition_index),
      partition_index_(partition_index),
      static_tables_(session_, partition_index),
      staging_table_(session_) {
  const uint64_t table_count = uint64_t{options.partition_count} * options.tables_per_partition;
  for (uint32_t index = 0; index < options.tables_per_partition; ++index) {
    tables_.emplace_back(session_, (options.page_count + table_count - 1) / table_count);
  }
  permanent_relation_count_ = session_.catalog.get_created_relation_count();
  session_.commit_transaction();
  std::partial_sum(options.mix.begin(), options.mix.end(), cumulative_weights_.begin());
}

Slice Partition::generate_preload_slice(size_t byte_count) {
  RecordBuilder& builder = session_.builder;
  const uint64_t end = builder.get_total_bytes() + byte_count / session_.options.partition_count;
  while (!is_preloaded() && builder.get_total_bytes() <= end) {
    if (!static_tables_.is_preloaded()) {
      static_tables_.preload_pages();
    } else if (!tables_[preloaded_table_count_].preload_page()) {
      ++preloaded_table_count_;
    }
  }
  reset_byte_budget();
  return builder.take_slice();
}

Slice Partition::generate_slice(size_t byte_count, const ProbeCounts& probe_counts) {
  // A mix of only vacuum stops writing when all pages are clean.
  constexpr size_t kMaxEmptyTransactions = 100;
  CHECK(is_preloaded());
  const ComputeOptions& options = session_.options;
  RecordBuilder& builder = session_.builder;
  if (options.drift_interval_bytes != 0) {
    drift_ = builder.get_total_bytes() * options.partition_count / options.drift_interval_bytes;
  }
  byte_budget_ += static_cast<double>(byte_count) / options.partition_count;
  for (size_t empty_count = 0; static_cast<double>(builder.get_total_bytes()) < byte_budget_;) {
    const uint64_t previous_bytes = builder.get_total_bytes();
    run_transaction();
    empty_count = builder.get_total_bytes() == previous_bytes ? empty_count + 1 : 0;
    if (empty_count == kMaxEmptyTransactions) {
      session_.assign_transaction_id();
      session_.commit_transaction();
    }
  }
  Slice slice = builder.take_slice();
  add_probes(slice, probe_counts);
  ++slice_count_;
  return slice;
}

std::optional<ModelPage> Partition::find_page(const PageKey& key) const {
  if (const ModelPage* page = session_.catalog.find_page(key)) return *page;
  return static_tables_.find_page(key);
}

void Partition::run_transaction() {
  for (uint32_t step = 0; step < session_.options.operations_per_transaction; ++step) {
    const double weight = session_.random.draw_fraction() * cumulative_weights_.back();
    const auto operation = static_cast<Operation>(
        std::upper_bound(cumulative_weights_.begin(), cumulative_weights_.end() - 1, weight) -
        cumulative_weights_.begin());
    if (operation == Operation::kBulkLoad) {
      staging_table_.run_step();
    } else {
      load_into_cache(choose_table().run_operation(operation, drift_));
    }
  }
  session_.commit_transaction();
}

// Returns true on a miss. The cache evicts in the order of loading.
bool Partition::load_into_cache(ModelPage& page) {
  const uint64_t capacity = session_.options.cache_page_count / session_.options.partition_count;
  if (page.cache_load_number != 0 && cache_load_count_ - page.cache_load_number < capacity) {
    return false;
  }
  page.cache_load_number = ++cache_load_count_;
  return true;
}

// The shares of all partitions add up to count, and the remainder rotates among them.
uint32_t Partition::get_share(uint32_t count) const {
  const uint32_t partition_count = session_.options.partition_count;
  return (count + (partition_index_ + slice_count_) % partition_count) / partition_count;
}

void Partition::add_probes(Slice& slice, const ProbeCounts& counts) {
  for (size_t kind = 0; kind < kProbeKindCount; ++kind) {
    for (uint32_t count = get_share(counts.by_kind[kind]); count > 0; --count) {
      slice.probes[kind].push_back(choose_probe(static_cast<ProbeKind>(kind), slice));
    }
  }
  for (uint32_t count = get_share(counts.scan_count); count > 0; --count) {
    const Relation& heap = choose_table().get_heap();
    const BlockNumber page_count = std::min(counts.pages_per_scan, heap.get_block_count());
    const BlockNumber first = session_.random.draw_between(0, heap.get_block_count() - page_count);
    std::vector<DraftProbe>& scan = slice.scans.emplace_back();
    for (BlockNumber block = first; block < first + page_count; ++block) {
      scan.push_back(capture_probe({heap.id, Fork::kMain, block}));
    }
  }
}

DraftProbe Partition::choose_probe(ProbeKind kind, const Slice& slice) {
  if (kind == ProbeKind::kStaticPage && static_tables_.get_page_count() > 0) {
    return static_tables_.choose_probe();
  }
  return capture_probe(choose_probe_key(kind, slice));
}

PageKey Partition::choose_probe_key(ProbeKind kind, const Slice& slice) {
  if (kind == ProbeKind::kAppendedPage && !slice.blocks.empty()) {
    return slice.blocks[session_.random.draw_below(slice.blocks.size())].key;
  }
  if (kind == ProbeKind::kUncachedPage) return choose_uncached_key();
  if (kind == ProbeKind::kMapPage) return choose_map_key();
  if (kind == ProbeKind::kHotPage) return choose_table().get_hottest_key(drift_);
  if (kind == ProbeKind::kVmPage) return choose_map_key_of_table(Fork::kVm);
  if (kind == ProbeKind::kFsmPage) return choose_map_key_of_table(Fork::kFsm);
  if (kind == ProbeKind::kSize) return choose_size_key();
  return choose_table().choose_page(drift_).key;
}

// Returns a cached page if the cache holds nearly all accessed pages.
PageKey Partition::choose_uncached_key() {
  constexpr size_t kMaxAttempts = 64;
  for (size_t attempt = 1;; ++attempt) {
    ModelPage& page = choose_table().choose_page(drift_);
    if (load_into_cache(page) || attempt == kMaxAttempts) return page.key;
  }
}

PageKey Partition::choose_map_key() {
  Random& random = session_.random;
  const Fork fork = random.draw_below(2) == 0 ? Fork::kVm : Fork::kFsm;
  if (random.draw_below(8) == 0) {
    // The first pages of any relation, which include the upper FSM levels of a truncated one.
    const BlockNumber block = fork == Fork::kFsm ? random.draw_below(3) : 0;
    return {choose_size_key().relation, fork, block};
  }
  return choose_map_key_of_table(fork);
}

PageKey Partition::choose_map_key_of_table(Fork fork) {
  const Relation& heap = choose_table().get_heap();
  return get_map_page_key(heap, fork, session_.random.draw_below(heap.get_block_count()));
}

// Chooses among the permanent relations and those of the last two staging tables.
PageKey Partition::choose_size_key() {
  Random& random = session_.random;
  const uint32_t created_count = session_.catalog.get_created_relation_count();
  const uint32_t sequence_number =
      random.draw_below(2) == 0
          ? random.draw_below(permanent_relation_count_)
          : created_count - 1 - random.draw_below(std::min(created_count, 4U));
  const Fork fork = std::array{Fork::kMain, Fork::kFsm, Fork::kVm}[random.draw_below(3)];
  return make_size_key({session_.catalog.get_relation_id(sequence_number), fork});
}

DraftProbe Partition::capture_probe(const PageKey& key) {
  if (key.is_size_key()) return {{key, session_.catalog.get_fork_size(key.get_fork_id())}};
  ModelPage* page = session_.catalog.find_page(key);
  if (page == nullptr) return {{key, get_zero_page_digest()}};
  return {{key, page->get_digest()}, page->is_logged ? std::optional(page->slot) : std::nullopt};
}

}  // namespace pagestore::generator
