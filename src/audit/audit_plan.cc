#include "audit/audit_plan.h"

#include <absl/container/btree_set.h>

#include <algorithm>
#include <random>

#include "postgres/free_space_map.h"
#include "postgres/visibility_map.h"
#include "postgres/wal_decoder.h"

namespace pagestore::audit {
namespace {

constexpr size_t kMaxBatchKeyCount = 2048;
constexpr size_t kSampledPageCount = 16;
constexpr size_t kSampledMapKeyCount = 8;  // Of VM pages, of FSM slots and of sizes.
// A sample ignores further dropped relations, of which one record can have millions.
constexpr size_t kMaxSampledDropCount = 16384;

struct TouchedKeys {
  void add_record(const postgres::DecodedRecord& decoded);
  void add_relation(const RelationId& relation) {
    for (const Fork fork : {Fork::kMain, Fork::kVm, Fork::kInit}) forks.insert({relation, fork});
  }
  void add_page(const PageKey& key) {
    if (key.fork == Fork::kFsm) return;
    (key.fork == Fork::kVm ? vm_pages : pages).insert(key);
    forks.insert(key.get_fork_id());
  }

  absl::btree_set<PageKey> pages;
  absl::btree_set<PageKey> vm_pages;
  absl::btree_set<PageKey> fsm_heap_pages;
  absl::btree_set<ForkId> forks;
  absl::btree_set<DirectoryId> copied_directories;
  size_t remaining_drop_count = 0;
};

void TouchedKeys::add_record(const postgres::DecodedRecord& decoded) {
  const auto& [record, effects] = decoded;
  for (const postgres::BlockReference& block : record.blocks) add_page(block.key);
  for (const postgres::VmClear& clear : effects.vm_clears) {
    add_page({clear.relation, Fork::kVm, postgres::get_vm_block(clear.heap_block)});
  }
  if (effects.fsm_candidate) fsm_heap_pages.insert(*effects.fsm_candidate);
  if (effects.created_fork) add_relation(effects.created_fork->relation);
  if (const auto& truncation = effects.truncation) {
    const BlockNumber block_count = truncation->heap_block_count;
    add_relation(truncation->relation);
    add_page({truncation->relation, Fork::kMain, block_count});
    add_page({truncation->relation, Fork::kVm, postgres::get_vm_block(block_count)});
  }
  const size_t drop_count = std::min(effects.dropped_relations.size(), remaining_drop_count);
  remaining_drop_count -= drop_count;
  for (const RelationId& relation : std::span(effects.dropped_relations).first(drop_count)) {
    add_relation(relation);
  }
  if (effects.directory_copy) copied_directories.insert(effects.directory_copy->destination);
}

Result<TouchedKeys> find_touched_keys(std::span<const LogEntry> entries, size_t max_drop_count) {
  TouchedKeys touched{.remaining_drop_count = max_drop_count};
  postgres::WalDecoder decoder;
  for (const LogEntry& entry : entries) {
    const auto* wal = entry.find_content<WalChunk>();
    if (wal == nullptr) continue;
    decoder.start_chunk(entry.start_cursor, wal->bytes);
    while (true) {
      ASSIGN_OR_RETURN(const postgres::DecodedRecord* decoded, decoder.read_record());
      if (decoded == nullptr) break;
      touched.add_record(*decoded);
    }
  }
  const auto is_copied = [&](const auto& key) {
    return touched.copied_directories.contains(key.relation.directory);
  };
  for (auto* keys : {&touched.pages, &touched.vm_pages, &touched.fsm_heap_pages}) {
    absl::erase_if(*keys, is_copied);
  }
  absl::erase_if(touched.forks, is_copied);
  return touched;
}

template <typename Key>
void keep_sample(absl::btree_set<Key>& keys, size_t count, std::mt19937_64& random) {
  absl::btree_set<Key> sample;
  std::sample(keys.begin(), keys.end(), std::inserter(sample, sample.end()), count, random);
  keys = std::move(sample);
}

void reduce_to_sample(TouchedKeys& touched, const SampleOptions& options) {
  std::mt19937_64 random(options.seed);
  keep_sample(touched.pages, kSampledPageCount, random);
  keep_sample(touched.vm_pages, kSampledMapKeyCount, random);
  keep_sample(touched.forks, kSampledMapKeyCount, random);
  absl::btree_set<PageKey>& heap_pages = touched.fsm_heap_pages;
  if (!options.includes_fsm || heap_pages.empty()) return heap_pages.clear();
  const PageKey leaf_key =
      get_fsm_leaf_key(*std::next(heap_pages.begin(), random() % heap_pages.size()));
  absl::erase_if(heap_pages, [&](const PageKey& key) { return get_fsm_leaf_key(key) != leaf_key; });
  keep_sample(heap_pages, kSampledMapKeyCount, random);
  touched.pages.insert(heap_pages.begin(), heap_pages.end());
}

}  // namespace

PageKey get_fsm_leaf_key(const PageKey& heap_key) {
  return {heap_key.relation, Fork::kFsm, postgres::get_fsm_leaf_block(heap_key.block)};
}

Result<std::vector<AuditBatch>> plan_audit(std::span<const LogEntry> entries,
                                           const std::optional<SampleOptions>& sample) {
  ASSIGN_OR_RETURN(TouchedKeys touched,
                   find_touched_keys(entries, sample ? kMaxSampledDropCount : SIZE_MAX));
  if (sample) reduce_to_sample(touched, *sample);
  touched.pages.merge(touched.vm_pages);
  std::vector<AuditBatch> batches;
  for (size_t index = 0; const PageKey& key : touched.pages) {
    if (index++ % kMaxBatchKeyCount == 0) batches.emplace_back();
    batches.back().pages.push_back(key);
    if (touched.fsm_heap_pages.contains(key)) batches.back().fsm_heap_pages.push_back(key);
  }
  for (size_t index = 0; const ForkId& fork_id : touched.forks) {
    if (index++ % kMaxBatchKeyCount == 0) batches.emplace_back();
    batches.back().forks.push_back(fork_id);
  }
  return batches;
}

}  // namespace pagestore::audit
