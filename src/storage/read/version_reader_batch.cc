// The part of VersionReader that loads many chains for a background job.
#include <numeric>

#include "storage/read/version_reader.h"

namespace pagestore::storage {
namespace {

// A chain that exceeds the budget has been read in vain.
constexpr size_t kBatchBudgetFactor = 2;

using Chains = std::vector<std::optional<Chain>>;

// Adds the stored pieces to each of chains, which correspond to the queries of runs. Resets those
// that remain incomplete, and those beyond max_bytes.
Chains complete_chains(BlockRuns& runs, Chains chains, size_t max_bytes) {
  std::vector<size_t> indexes(chains.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::sort(indexes, {}, [&](size_t index) { return runs.get_query(index).key; });
  for (size_t byte_count = 0; const size_t index : indexes) {
    std::optional<Chain>& chain = chains[index];
    if (!chain) continue;
    chain->max_piece_count = SIZE_MAX;
    if (byte_count > max_bytes || !runs.collect_versions(index, *chain) ||
        (chain->barrier && chain->barrier->is_copy())) {
      chain.reset();
      continue;
    }
    finish_chain(*chain);
    // The next call of collect_versions can free the blocks.
    if (runs.has_stored_versions(index)) detach_payloads(*chain);
    byte_count += count_owned_bytes(*chain);
  }
  return chains;
}

}  // namespace

Task<ChainBatch> VersionReader::load_chains(LayerSetPtr layers,
                                            std::span<const PageVersion> versions,
                                            bool uses_page_cache, IoClass io_class) {
  ChainBatch batch{.chains = Chains(versions.size())};
  if (versions.empty() || (layers->quarantine && !layers->quarantine->lost_ranges.empty())) {
    co_return batch;
  }
  std::vector<KeyQuery> queries;
  for (size_t index = 0; index < versions.size(); ++index) {
    co_await context_.background_slicer.wait_for_turn();
    const auto& [key, lsn] = versions[index];
    KeyQuery& query = queries.emplace_back(make_query(key, lsn));
    query.after_lsn = kMaxLsn;
    if (lsn < layers->oldest_lsn) continue;
    CachedValue cached;
    Chain chain = start_chain(*layers, key, lsn, cached);
    if (!uses_page_cache) chain = {.max_piece_count = chain.max_piece_count};
    if (!collect_from_memory(*layers, key, query.key_hash, lsn, chain) || chain.is_partial)
      continue;
    query.after_lsn = chain.after_lsn;
    batch.chains[index] = std::move(chain);
  }
  const size_t max_bytes = kBatchBudgetFactor * context_.chain_budget.get_max_batch_bytes();
  auto runs = std::make_unique<BlockRuns>(context_, std::move(layers), std::move(queries));
  ChainBudget::Account account(context_.chain_budget);
  batch.device_read_count = co_await runs->load_blocks_in_background(account, io_class);
  batch.chains = co_await run_offloaded(
      context_.runtime,
      [runs = std::move(runs), chains = std::move(batch.chains), max_bytes]() mutable {
        return complete_chains(*runs, std::move(chains), max_bytes);
      });
  co_return batch;
}

}  // namespace pagestore::storage
