#include "storage/read/version_reader.h"

#include <absl/cleanup/cleanup.h>

#include "base/error_reason.h"
#include "base/test_hook.h"
#include "runtime/concurrency.h"
#include "runtime/foreground_yield.h"
#include "storage/verification/evidence.h"

namespace pagestore::storage {
namespace {

// A read gathers or replays this many pieces without yielding, in about 200 microseconds. The reads
// of a longer chain take turns, so that each starts from the page that the previous one has cached.
constexpr size_t kStepPieceCount = 1024;
// Longer chains are replayed on the thread pool.
constexpr size_t kMaxInlinePieceCount = 4096;
// The lock of a key, the permits and the steps save CPU time and memory, but serialize the waits
// for the device and the object store. A read that has spent kHedgeDelay in them is therefore
// hedged, unless the worker lacks one of those resources.
constexpr Duration kHedgeDelay = 200ms;
constexpr Duration kMaxHedgeBacklog = 20ms;
constexpr size_t kMaxHedgedChainCount = 64;
// A shorter replay is not worth a second entry in the page cache.
constexpr size_t kMinOlderVersionPieceCount = 16;

// Returns how many layers the next round of a chain may read. One layer can fill a step of a long
// chain, so its rounds start with one, and grow faster the fewer pieces the earlier layers had.
size_t choose_round_layer_count(const Chain& chain, size_t read_layer_count) {
  constexpr size_t kMaxGrowthFactor = 8;
  if (chain.max_piece_count >= kStepPieceCount) return SIZE_MAX;
  const size_t step_ratio = chain.max_piece_count / (chain.pieces.size() + 1);
  return 1 + read_layer_count * (std::clamp<size_t>(step_ratio, 2, kMaxGrowthFactor) - 1);
}

// Reads that have waited in a queue are below a hot page's newest version. Each starts from the
// result of the previous one, so that they cost no more than current reads.
PageCacheKey make_older_version_key(PageCacheKey cache_key) {
  cache_key.hash = mix_bits(cache_key.hash);
  cache_key.file_id = 1;
  return cache_key;
}

KeyQuery limit_query(KeyQuery query, const StoredLayerEntry& entry, const Chain& chain) {
  query.after_lsn = std::max(chain.after_lsn, entry.covered_lsn);
  if (chain.max_piece_count != SIZE_MAX) query.max_piece_count = chain.max_piece_count;
  return query;
}

// Returns the LSN of the chain's last change.
Lsn get_version_lsn(const Chain& chain) {
  if (!chain.pieces.empty()) return chain.pieces.back().lsn;
  return chain.barrier ? chain.barrier->lsn : chain.after_lsn;
}

// Returns kCorruption if the finished chain of key at lsn may lack a lost piece or image.
Status check_lost_ranges(const LayerSet& layers, const LayerKey& key, Lsn lsn, const Chain& chain) {
  const Quarantine& quarantine = *layers.quarantine;
  RETURN_IF_ERROR(quarantine.check_pieces(key, chain.after_lsn, lsn));
  if (chain.barrier && chain.barrier->is_copy() && layers.is_materialized(*chain.barrier, lsn)) {
    RETURN_IF_ERROR(quarantine.check_images(key, chain.barrier->lsn, lsn, /*is_copied=*/true));
  }
  if (!is_dependent(key.get_page_key())) return {};
  // A copy that is not materialized keeps its source's pieces, but not what they derive from.
  if (chain.barrier && chain.barrier->is_copy()) {
    return quarantine.check_images(key, chain.barrier->lsn, lsn, /*is_copied=*/false);
  }
  const auto piece = std::ranges::find_if(
      chain.pieces, [](const Piece& candidate) { return candidate.kind != PieceKind::kImage; });
  if (piece == chain.pieces.end()) return {};
  return quarantine.check_images(key, piece->lsn, lsn, /*is_copied=*/false);
}

// Returns the first piece of key above lsn, unless a stored layer or a barrier can precede it.
std::optional<Piece> find_next_piece(const LayerSet& layers, const PageKey& key, Lsn lsn) {
  const uint64_t key_hash = compute_key_hash(key);
  for (const MemoryLayerEntry& entry : layers.memory_layers) {
    const std::optional<Piece> piece = entry.layer->find_next_piece(key, key_hash, lsn);
    if (!piece) continue;
    const bool is_next = std::ranges::none_of(
        layers.select_live_layers(),
        [&](const StoredLayerEntry& stored) { return stored.layer->info.max_lsn > lsn; });
    return is_next && !layers.may_have_barrier(key, lsn, piece->lsn) ? piece : std::nullopt;
  }
  return std::nullopt;
}

// As is_intact. Meanwhile loads the page at next_address, which may be null or freed. Interleaving
// keeps the memory busy, and takes half the time of a prefetch before the CRC.
bool check_and_prefetch(const Value& value, const char* next_address) {
  constexpr size_t kStepBytes = kKiB;
  constexpr size_t kCacheLineBytes = 64;
  if (!value.page || next_address == nullptr) return is_intact(value);
  uint32_t crc = 0;
  for (size_t offset = 0; offset < kPageSize; offset += kStepBytes) {
    for (size_t line_offset = 0; line_offset < kStepBytes; line_offset += kCacheLineBytes) {
      __builtin_prefetch(next_address + offset + line_offset, 0, 2);
    }
    crc = compute_crc32c(ByteSpan(*value.page).subspan(offset, kStepBytes), crc);
  }
  return crc == value.page_crc;
}

// For tests: returns, for one page in eight, a copy with one flipped bit.
ValuePtr inject_page_fault(Scheduler& scheduler, ValuePtr value) {
  const uint64_t random = scheduler.get_random();
  if (!value->page || random % 8 != 0) return value;
  auto copy = std::make_shared<Value>(*value);
  (*copy->page)[(random >> 6) % kPageSize] ^= 1 << (random >> 3) % 8;
  if (is_test_hook_active("defect.storage.seal_corrupt_pages")) seal_value(*copy);
  get_counter("storage_injected_page_faults_total", "Bit flips by a test hook.").Increment();
  return copy;
}

}  // namespace

Status check_history(const LayerSet& layers, const PageKey& key, Lsn lsn) {
  if (lsn >= layers.oldest_lsn) return {};
  return make_error(ErrorCode::kLsnTooOld, "history has been dropped: key={} lsn={} oldest_lsn={}",
                    key, lsn, layers.oldest_lsn);
}

VersionReader::VersionReader(ReadContext& context, ReadEventSink& events, DatabaseId database_id,
                             uint32_t stripe_size_pages)
    : context_(context),
      events_(events),
      database_id_(database_id),
      stripe_size_pages_(stripe_size_pages),
      corrupts_cached_pages_(is_test_hook_active("fault.storage.corrupt_cached_pages")),
      ignores_barriers_(is_test_hook_active("defect.storage.ignore_barriers")),
      ignores_summary_lsns_(is_test_hook_active("defect.storage.read_summary_at_old_lsn")) {
  set_cache_id(++context.last_cache_id);
}

VersionReader::~VersionReader() { context_.used_cache_ids.extract(cache_id_); }

void VersionReader::set_cache_id(uint64_t cache_id) {
  context_.used_cache_ids.extract(std::exchange(cache_id_, cache_id));
  context_.used_cache_ids.insert(cache_id);
  cache_hash_ = mix_bits(cache_id);
}

MissQueue& VersionReader::get_miss_queue() {
  if (!miss_queue) miss_queue = std::make_unique<MissQueue>(context_.runtime);
  return *miss_queue;
}

void VersionReader::inherit_cache(VersionReader& parent) {
  if (parent.child_cache_id_ == 0) {
    parent.child_cache_id_ = parent.cache_id_;
    parent.set_cache_id(++context_.last_cache_id);
  }
  set_cache_id(parent.child_cache_id_);
}

CachedValue* VersionReader::find_cached_base(const LayerSet& layers, const PageCacheKey& cache_key,
                                             Lsn lsn) {
  CachedValue* cached = context_.page_cache.peek(cache_key);
  if (cached != nullptr && cached->first_lsn > lsn) {
    cached = context_.page_cache.find(make_older_version_key(cache_key));
  }
  if (cached == nullptr || cached->first_lsn > lsn) return nullptr;
  if (!layers.check_value(cache_key.key, lsn, *cached->value)) return nullptr;
  // Barriers below oldest_lsn may have been dropped.
  return cached->last_lsn >= layers.oldest_lsn ? cached : nullptr;
}

void VersionReader::evict_corrupt_value(const PageKey& key) {
  context_.metrics.memory_corruptions.Increment();
  context_.findings.report_repaired_damage(FindingTarget::kCachedPage, database_id_, to_string(key),
                                           "the page in memory fails its CRC", "layers");
  erase_cached_value(key);
}

void VersionReader::prefetch_value(const LayerSet& layers, const PageKey& key, size_t distance) {
  const uint64_t key_hash = compute_key_hash(key);
  const PageCacheKey cache_key = make_cache_key(key, key_hash);
  if (distance == 3) {
    if (!layers.memory_layers.empty()) layers.memory_layers.back().layer->prefetch_key(key_hash);
    context_.page_cache.prefetch_bucket(cache_key);
  } else if (distance == 2) {
    context_.page_cache.prefetch_entry(cache_key);
  } else if (const CachedValue* const cached = context_.page_cache.peek(cache_key)) {
    const auto* const start = reinterpret_cast<const char*>(cached->value.get());
    cached->prefetch_release();
    __builtin_prefetch(start + kPageSize);
    __builtin_prefetch(start + sizeof(Value) - 1);
    context_.next_value_address = start;
  }
}

ValuePtr VersionReader::find_current_value(const LayerSet& layers, const PageKey& key, Lsn lsn) {
  const uint64_t key_hash = compute_key_hash(key);
  const PageCacheKey cache_key = make_cache_key(key, key_hash);
  if (!layers.memory_layers.empty()) layers.memory_layers.back().layer->prefetch_key(key_hash);
  if (context_.page_cache.find(cache_key) == nullptr || lsn < layers.oldest_lsn) return nullptr;
  ++context_.page_use_count;
  CachedValue* const cached = find_cached_base(layers, cache_key, lsn);
  if (cached == nullptr) return nullptr;
  if (lsn > cached->last_lsn) {
    if (layers.quarantine && !layers.quarantine->lost_ranges.empty() &&
        !layers.quarantine->check_pieces(make_layer_key(key, stripe_size_pages_), cached->last_lsn,
                                         lsn)) {
      return nullptr;
    }
    for (const StoredLayerEntry& entry : layers.select_layers(get_key_class(key), lsn)) {
      if (entry.overlaps(cached->last_lsn, lsn)) return nullptr;
    }
    if (layers.may_have_barrier(key, cached->last_lsn, lsn)) return nullptr;
    for (const MemoryLayerEntry& entry : layers.memory_layers) {
      if (entry.layer->has_newer_piece(key, key_hash, cached->last_lsn)) return nullptr;
    }
    cached->last_lsn = lsn;
  }
  if (!check_and_prefetch(*cached->value, std::exchange(context_.next_value_address, nullptr)))
      [[unlikely]] {
    evict_corrupt_value(key);
    return nullptr;
  }
  context_.metrics.cache_hits.Increment();
  return cached->value;
}

Lsn VersionReader::find_cached_lsn(const LayerSet& layers, const PageKey& key, Lsn lsn) {
  const CachedValue* const cached =
      find_cached_base(layers, make_cache_key(key, compute_key_hash(key)), lsn);
  return cached != nullptr ? std::min(cached->last_lsn, lsn) : Lsn{};
}

std::optional<Chain> VersionReader::extend_cached_value(const LayerSet& layers, const PageKey& key,
                                                        Lsn lsn) {
  const uint64_t key_hash = compute_key_hash(key);
  CachedValue* const cached = context_.page_cache.peek(make_cache_key(key, key_hash));
  if (cached == nullptr || layers.quarantine || cached->last_lsn < layers.oldest_lsn) return {};
  Chain chain{.max_piece_count = kStepPieceCount};
  if (cached->last_lsn >= lsn) return chain;
  for (const StoredLayerEntry& entry : layers.select_layers(get_key_class(key), lsn)) {
    if (entry.overlaps(cached->last_lsn, lsn)) return {};
  }
  chain.set_base_value(cached->value, cached->last_lsn);
  if (!collect_from_memory(layers, key, key_hash, lsn, chain)) return {};
  if (chain.base_value != cached->value) return {};
  finish_chain(chain);
  if (chain.pieces.empty()) cached->last_lsn = lsn;
  return chain;
}

bool VersionReader::is_cached(const PageKey& key, const ValuePtr& value) {
  const CachedValue* const cached =
      context_.page_cache.peek(make_cache_key(key, compute_key_hash(key)));
  return cached != nullptr && cached->value == value;
}

void VersionReader::cache_value(const PageKey& key, CachedValue entry) {
  CHECK(entry.value && entry.first_lsn <= entry.last_lsn, "key={} first_lsn={} last_lsn={}", key,
        entry.first_lsn, entry.last_lsn);
  if (is_defect_enabled(corrupts_cached_pages_)) [[unlikely]]
    entry.value = inject_page_fault(context_.runtime, entry.value);
  const PageCacheKey cache_key = make_cache_key(key, compute_key_hash(key));
  CachedValue* const cached = context_.page_cache.peek(cache_key);
  if (cached == nullptr) {
    insert_cached_value(cache_key, std::move(entry));
  } else if (entry.last_lsn > cached->last_lsn) {
    *cached = std::move(entry);
  }
}

void VersionReader::cache_replayed_value(const PageKey& key, CachedValue entry,
                                         size_t piece_count) {
  const PageCacheKey cache_key = make_cache_key(key, compute_key_hash(key));
  const CachedValue* const newest = context_.page_cache.peek(cache_key);
  if (newest == nullptr || newest->first_lsn <= entry.last_lsn) {
    return cache_value(key, std::move(entry));
  }
  const PageCacheKey older_key = make_older_version_key(cache_key);
  if (CachedValue* const older = context_.page_cache.peek(older_key)) {
    *older = std::move(entry);
  } else if (piece_count >= kMinOlderVersionPieceCount) {
    insert_cached_value(older_key, std::move(entry));
  }
}

void VersionReader::insert_cached_value(const PageCacheKey& cache_key, CachedValue entry) {
  context_.page_cache.insert(cache_key, std::move(entry), kAllocatedValueBytes,
                             {static_cast<uint64_t>(database_id_), context_.runtime.get_time()});
}

void VersionReader::erase_cached_value(const PageKey& key) {
  const PageCacheKey cache_key = make_cache_key(key, compute_key_hash(key));
  context_.page_cache.erase(cache_key);
  context_.page_cache.erase(make_older_version_key(cache_key));
}

std::vector<PageKey> VersionReader::list_read_keys(HashRange range, size_t max_count) const {
  return context_.recent_reads.list_keys(cache_id_, max_count, [&](const PageKey& key) {
    return range.contains(compute_stripe_hash(key, stripe_size_pages_));
  });
}

KeyQuery VersionReader::make_query(const PageKey& key, Lsn lsn) const {
  return {.key = make_layer_key(key, stripe_size_pages_),
          .key_hash = compute_key_hash(key),
          .lsn = lsn,
          .database_id = database_id_};
}

BlockRuns VersionReader::plan_read_ahead(LayerSetPtr layers, std::span<const PageKey> keys,
                                         Lsn lsn) {
  std::vector<KeyQuery> queries;
  queries.reserve(keys.size());
  for (const PageKey& key : keys) {
    queries.push_back(make_query(key, lsn));
    context_.page_cache.prefetch_bucket(make_cache_key(key, queries.back().key_hash));
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    KeyQuery& query = queries[index];
    query.after_lsn = is_dependent(keys[index]) ? lsn : find_cached_lsn(*layers, keys[index], lsn);
  }
  return {context_, std::move(layers), std::move(queries)};
}

ValuePtr VersionReader::try_read_value(BlockRuns& runs, size_t key_index) {
  const LayerSet& layers = runs.get_layers();
  const KeyQuery& query = runs.get_query(key_index);
  const PageKey key = query.key.get_page_key();
  const Lsn lsn = query.lsn;
  if (is_dependent(key) || layers.quarantine || lsn < layers.oldest_lsn) return nullptr;
  if (ValuePtr value = find_current_value(layers, key, lsn)) return value;
  CachedValue cached;
  Chain chain = start_chain(layers, key, lsn, cached);
  if (!collect_from_memory(layers, key, query.key_hash, lsn, chain)) return nullptr;
  if (!runs.collect_versions(key_index, chain) || (chain.barrier && chain.barrier->is_copy())) {
    return nullptr;
  }
  finish_chain(chain);
  const Lsn first_lsn = std::max(get_version_lsn(chain), layers.oldest_lsn);
  ValuePtr value = replay_chain(key, chain).value_or(nullptr);
  if (!value || !check_next_piece(layers, key, first_lsn, lsn, *value)) return nullptr;
  (cached.value ? context_.metrics.cache_updates : context_.metrics.cache_misses).Increment();
  context_.metrics.replayed_pieces.Increment(chain.pieces.size());
  if (cached.value || context_.page_cache.should_admit(make_cache_key(key, query.key_hash))) {
    cache_value(key, {value, first_lsn, lsn});
  }
  return value;
}

Status VersionReader::collect_from_memory(const LayerSet& layers, const PageKey& key,
                                          uint64_t key_hash, Lsn lsn, Chain& chain) const {
  ASSIGN_OR_RETURN(const auto barrier, layers.find_barrier(key, chain.after_lsn, lsn));
  if (barrier && !is_defect_enabled(ignores_barriers_)) chain.set_barrier(*barrier);
  for (size_t index = layers.memory_layers.size(); index-- > 0;) {
    const MemoryLayerEntry& entry = layers.memory_layers[index];
    entry.layer->collect_versions(key, key_hash, entry.covered_lsn, lsn, chain);
  }
  return {};
}

Task<Status> VersionReader::complete_chain(const LayerSet& layers, PageKey key, Lsn lsn,
                                           Lsn read_lsn, Chain& chain,
                                           std::vector<const Layer*>* buffer_layers,
                                           bool is_metered) {
  CHECK(!layers.omits_memory_layers, "key={} lsn={}", key, lsn);
  ChainBudget::Account account(context_.chain_budget);
  KeyQuery query = make_query(key, lsn);
  if (is_metered) query.account = &account;
  CO_RETURN_IF_ERROR(collect_from_memory(layers, key, query.key_hash, lsn, chain));
  uint32_t newer_cost_bytes = 0;  // The highest of the layers that have been read.
  size_t read_layer_count = 0;
  const LayerSelection selection = layers.select_layers(
      query.key.get_class(), is_defect_enabled(ignores_summary_lsns_) ? kMaxLsn : read_lsn);
  // Each round concurrently reads the layers down to the first that probably has a base.
  for (auto next = selection.begin(); next != LayerSelection::end();) {
    std::vector<Task<Result<LayerVersions>>> reads;
    absl::InlinedVector<const Layer*, 8> read_layers;
    const size_t max_read_count = choose_round_layer_count(chain, read_layer_count);
    size_t probe_count = 0;
    for (bool has_base = false; next != LayerSelection::end() && !has_base;) {
      const StoredLayerEntry& entry = *next++;
      if (chain.after_lsn >= lsn || !entry.overlaps(query.key.get_class(), chain.after_lsn, lsn))
        continue;
      ++probe_count;
      const LeafLookup lookup = find_cached_leaf(context_, *entry.layer, query);
      if (!lookup.may_have_key(query)) continue;
      query.miss_queue = &get_miss_queue();
      IndexBlockPtr leaf = lookup.leaf != nullptr ? *lookup.leaf : nullptr;
      has_base = leaf && leaf->may_have_base(query.key_hash);
      if (leaf) leaf->prefetch_lookup(query.key_hash);
      reads.push_back(
          read_layer(context_, *entry.layer, limit_query(query, entry, chain), std::move(leaf)));
      read_layers.push_back(entry.layer.get());
      if (reads.size() >= max_read_count) break;
    }
    read_layer_count += reads.size();
    if (probe_count > 0) context_.metrics.layer_probes.Increment(probe_count);
    if (reads.empty()) break;
    std::vector<Result<LayerVersions>> results;
    if (!is_metered || account.charge_bytes(chain.pieces.size() * sizeof(Piece))) {
      results = co_await wait_for_all(context_.runtime, std::move(reads));
    }
    if (account.is_refused()) [[unlikely]] {
      chain = {.is_partial = true};
      co_return {};
    }
    for (size_t index = 0; index < results.size(); ++index) {
      const Layer* const layer = read_layers[index];
      // A newer layer's base can make the failure of an older layer irrelevant.
      if (layer->info.max_lsn <= chain.after_lsn) continue;
      if (!results[index]) {
        co_return wrap_error(results[index].error(), "cannot read key={} at lsn={}: {}", key, lsn,
                             results[index].error().message);
      }
      chain.block_read_count += results[index]->block_read_count;
      chain.device_read_count += results[index]->device_read_count;
      if (const uint32_t saved_bytes = std::min(newer_cost_bytes, results[index]->cost_bytes);
          saved_bytes > 0) {
        events_.report_event(MergeSavingsEvent{layer, saved_bytes});
      }
      newer_cost_bytes = std::max(newer_cost_bytes, results[index]->cost_bytes);
      for (const Piece& piece : results[index]->pieces) chain.add_piece(piece);
      for (Buffer& buffer : results[index]->buffers) chain.buffers.push_back(std::move(buffer));
      if (buffer_layers != nullptr) buffer_layers->resize(chain.buffers.size(), layer);
    }
  }
  if (chain.device_read_count > 0) miss_queue->record_miss(chain.device_read_count);
  finish_chain(chain);
  if (layers.quarantine) co_return check_lost_ranges(layers, query.key, lsn, chain);
  co_return {};
}

Task<Status> VersionReader::complete_chain_in_steps(const LayerSet& layers, PageKey key, Lsn lsn,
                                                    Chain& chain) {
  std::vector<Chain> parts;  // Newest first.
  size_t piece_count = 0;
  do {
    const Lsn step_lsn = parts.empty() ? lsn : parts.back().after_lsn;
    if (!parts.empty())
      co_await (is_dependent(key) ? yield_to_io : yield_in_foreground)(context_.runtime);
    Chain& part = parts.emplace_back(chain);
    part.max_piece_count = context_.options.chain_step_piece_count;
    if (const Status status = co_await complete_chain(layers, key, step_lsn, lsn, part, nullptr);
        !status) {
      if (step_lsn == lsn) co_return status;
      co_return wrap_error(status.error(), "cannot read key={} at lsn={}: {}", key, lsn,
                           status.error().message);
    }
    piece_count += part.pieces.size();
    // The blocks of one step can be far larger than the pieces that it takes from them.
    detach_payloads(part);
  } while (parts.back().is_partial);
  chain = std::move(parts.back());
  chain.pieces.reserve(piece_count);
  for (parts.pop_back(); !parts.empty(); parts.pop_back()) {
    chain.pieces.insert(chain.pieces.end(), parts.back().pieces.begin(), parts.back().pieces.end());
    chain.block_read_count += parts.back().block_read_count;
    chain.device_read_count += parts.back().device_read_count;
    std::ranges::move(parts.back().buffers, std::back_inserter(chain.buffers));
  }
  // A copy can be materialized at lsn, but not at the LSN of the step that has reached its barrier.
  if (layers.quarantine) {
    co_return check_lost_ranges(layers, make_layer_key(key, stripe_size_pages_), lsn, chain);
  }
  co_return {};
}

Task<Result<Chain>> VersionReader::gather_chain(const LayerSet& layers, PageKey key, Lsn lsn,
                                                std::vector<const Layer*>* buffer_layers) {
  CO_RETURN_IF_ERROR(check_history(layers, key, lsn));
  Chain chain;
  CO_RETURN_IF_ERROR(co_await (is_dependent(key) && buffer_layers == nullptr
                                   ? complete_chain_in_steps(layers, key, lsn, chain)
                                   : complete_chain(layers, key, lsn, lsn, chain, buffer_layers)));
  if (buffer_layers == nullptr) release_sparse_blocks(chain);
  co_return chain;
}

Status VersionReader::check_next_piece(const LayerSet& layers, const PageKey& key, Lsn version_lsn,
                                       Lsn lsn, const Value& value) {
  if (!kVerifiesReplay || !value.page) return {};
  const std::optional<Piece> piece = find_next_piece(layers, key, lsn);
  if (!piece) return {};
  Status status = check_before_evidence(*piece, value);
  if (status) return {};
  // A base, or a version that has matched its own digest, is right at its LSN.
  const bool was_right = piece->digests || version_lsn == value.history_start_lsn + 1;
  events_.report_event(
      FailedVersionEvent{{key, value.history_start_lsn + 1, piece->lsn - 1, status.error().message,
                          false, get_failure_traits(status.error())},
                         was_right ? version_lsn + 1 : version_lsn});
  status.error().reason = ErrorReason::kFailedVerification;
  return status;
}

Task<Result<CopyLink>> VersionReader::find_copy_link(const LayerSet& layers, PageKey key, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const auto barrier, layers.find_barrier(key, {}, lsn));
  if (!barrier || !barrier->is_copy() || layers.is_materialized(*barrier, lsn) ||
      find_cached_lsn(layers, key, lsn) >= barrier->lsn) {
    co_return CopyLink{};
  }
  CO_ASSIGN_OR_RETURN(const Chain chain, co_await gather_chain(layers, key, lsn));
  co_return CopyLink{chain.barrier, !chain.pieces.empty() || find_next_piece(layers, key, lsn)};
}

Task<Result<Chain>> VersionReader::load_chain(const LayerSet& layers, PageKey key, Lsn lsn) {
  CO_RETURN_IF_ERROR(check_history(layers, key, lsn));
  CachedValue cached;
  Chain chain = start_chain(layers, key, lsn, cached);
  chain.max_piece_count = SIZE_MAX;
  CO_RETURN_IF_ERROR(
      co_await complete_chain(layers, key, lsn, lsn, chain, nullptr, /*is_metered=*/true));
  if (chain.is_partial) [[unlikely]] {
    const auto permit = co_await context_.chain_budget.acquire_permit();
    chain = start_chain(layers, key, lsn, cached);
    CO_RETURN_IF_ERROR(co_await complete_chain_in_steps(layers, key, lsn, chain));
  }
  release_sparse_blocks(chain);
  convert_materialized_copy_to_drop(layers, lsn, chain);
  CO_RETURN_IF_ERROR(co_await resolve_copy(context_.runtime, *this, layers, key, chain));
  co_return chain;
}

Chain VersionReader::start_chain(const LayerSet& layers, const PageKey& key, Lsn lsn,
                                 CachedValue& cached) {
  const CachedValue* const entry =
      find_cached_base(layers, make_cache_key(key, compute_key_hash(key)), lsn);
  cached = entry != nullptr ? *entry : CachedValue{};
  // A dependent piece is small, and its key is imaged only at the end of a batch.
  Chain chain{.max_piece_count = kStepPieceCount * (is_dependent(key) ? 4 : 1)};
  if (cached.value) chain.set_base_value(cached.value, std::min(cached.last_lsn, lsn));
  return chain;
}

Task<Result<ValuePtr>> VersionReader::replay_long_chain(const LayerSet& layers, PageKey key,
                                                        Chain chain) {
  if (chain.pieces.size() > kMaxInlinePieceCount) {
    co_return co_await run_offloaded(
        context_.runtime, [key, chain = std::move(chain), payload_owners = layers.memory_layers] {
          return replay_chain(key, chain);
        });
  }
  CO_ASSIGN_OR_RETURN(const std::shared_ptr<Value> value, make_initial_value(key, chain));
  for (std::span<const Piece> pieces = chain.pieces; !pieces.empty();) {
    co_await yield_in_foreground(context_.runtime);
    const size_t count = std::min(pieces.size(), kStepPieceCount);
    CO_RETURN_IF_ERROR(apply_pieces(pieces.first(count), *value));
    pieces = pieces.subspan(count);
  }
  seal_value(*value);
  co_return value;
}

Task<Status> VersionReader::gather_versions(const LayerSet& layers, bool is_long,
                                            VersionRead& read) {
  read.chain = start_chain(layers, read.key, read.lsn, read.cached);
  if (is_long) return complete_chain_in_steps(layers, read.key, read.lsn, read.chain);
  if (!is_dependent(read.key)) {
    read.chain.max_piece_count = context_.options.first_attempt_piece_count;
  }
  return complete_chain(layers, read.key, read.lsn, read.lsn, read.chain, nullptr,
                        /*is_metered=*/true);
}

ValuePtr VersionReader::prepare_replay(const LayerSet& layers, VersionRead& read) {
  const Chain& chain = read.chain;
  const CachedValue& cached = read.cached;
  const Lsn version_lsn = get_version_lsn(chain);
  CHECK(!chain.is_partial && chain.after_lsn <= version_lsn && version_lsn <= read.lsn,
        "key={} after_lsn={} version_lsn={} lsn={}", read.key, chain.after_lsn, version_lsn,
        read.lsn);
  read.has_cached_base = cached.value && chain.base_value == cached.value;
  (read.has_cached_base ? context_.metrics.update_blocks : context_.metrics.miss_blocks)
      .Increment(chain.block_read_count);
  if (read.has_cached_base && chain.device_read_count > 0 && !is_dependent(read.key)) {
    if (!cache_roller) cache_roller = std::make_unique<CacheRoller>();
    cache_roller->add_key(read.key, context_.options);
  }
  if (read.has_cached_base && chain.pieces.empty() && is_intact(*cached.value)) {
    context_.metrics.cache_hits.Increment();
    cache_value(read.key, {cached.value, cached.first_lsn, read.lsn});
    return cached.value;
  }
  (read.has_cached_base ? context_.metrics.cache_updates : context_.metrics.cache_misses)
      .Increment();
  read.piece_count = chain.pieces.size();
  context_.metrics.replayed_pieces.Increment(read.piece_count);
  read.first_lsn = std::max(version_lsn, layers.oldest_lsn);
  return nullptr;
}

Result<ValuePtr> VersionReader::finish_read(const LayerSet& layers, const VersionRead& read,
                                            Result<ValuePtr> value) {
  if (!value && read.chain.base_value && !is_intact(*read.chain.base_value)) [[unlikely]] {
    evict_corrupt_value(read.key);
    if (read.has_cached_base) return nullptr;
    events_.report_event(CorruptImageEvent{});
    return make_error(ErrorCode::kUnavailable, "{}", value.error().message);
  }
  if (!value) {
    events_.report_event(SuspectVersionEvent{read.key, read.lsn});
    return value;
  }
  RETURN_IF_ERROR(layers.check_value(read.key, read.lsn, **value));
  RETURN_IF_ERROR(check_next_piece(layers, read.key, read.first_lsn, read.lsn, **value));
  if (read.is_cacheable) {
    cache_replayed_value(read.key, {*value, read.first_lsn, read.lsn}, read.piece_count);
  }
  // Ingest counts only the deltas within one in-memory layer.
  if (read.piece_count > context_.options.image_delta_count && !read.chain.base_value &&
      !is_dependent(read.key) && context_.page_cache.is_nearly_full()) {
    events_.report_event(LongChainEvent{read.key, read.first_lsn});
  }
  return value;
}

Task<Status> VersionReader::gather_in_turn(const LayerSet& layers, VersionRead& read,
                                           LongReadResources& resources) {
  // Waiting misses count as device reads, so that further ones wait in the bounded MissQueue, which
  // slows the writer. That would not shorten a wait behind a fetch from the object store, nor the
  // warming of a cold page cache.
  std::optional<MissQueue::Ticket> ticket;
  if (!read.cached.value && context_.page_cache.is_nearly_full() &&
      context_.disk_cache.get_fetch_count() == 0) {
    ticket.emplace(get_miss_queue());
  }
  resources.lock = co_await acquire_replay_lock(read.key, read.lsn);
  // The version that an earlier holder has cached usually makes a permit unnecessary.
  read.chain.is_partial = find_cached_lsn(layers, read.key, read.lsn) <= read.cached.last_lsn;
  if (!read.chain.is_partial) {
    CO_RETURN_IF_ERROR(co_await gather_versions(layers, /*is_long=*/false, read));
  }
  if (read.chain.is_partial) {
    read.chain = {};
    const TimePoint arrival_time = context_.runtime.get_time();
    resources.permit = co_await context_.chain_budget.acquire_permit();
    if (ticket && context_.disk_cache.get_fetch_count() == 0) miss_queue->record_wait(arrival_time);
    CO_RETURN_IF_ERROR(co_await gather_versions(layers, /*is_long=*/true, read));
  }
  if (ticket) ticket->record_completion();
  co_return {};
}

bool VersionReader::can_start_hedge() const {
  return context_.hedged_chain_count < kMaxHedgedChainCount &&
         context_.chain_budget.has_spare_bytes() && !context_.options.is_under_memory_pressure() &&
         context_.runtime.get_backlog_duration() < kMaxHedgeBacklog &&
         !(miss_queue && miss_queue->is_device_busy());
}

Task<Status> VersionReader::gather_at_once(const LayerSet& layers, VersionRead& read) {
  ++context_.hedged_chain_count;
  const absl::Cleanup remove_hedge = [this] { --context_.hedged_chain_count; };
  read.chain = start_chain(layers, read.key, read.lsn, read.cached);
  read.chain.max_piece_count = SIZE_MAX;
  co_return co_await complete_chain(layers, read.key, read.lsn, read.lsn, read.chain, nullptr,
                                    /*is_metered=*/true);
}

Task<Status> VersionReader::gather_long_chain(const LayerSet& layers, VersionRead& read,
                                              LongReadResources& resources) {
  Runtime& runtime = context_.runtime;
  VersionRead hedge{read.key, read.lsn};
  std::optional<Status> status;
  std::optional<Status> hedge_status;
  Signal finished(runtime);
  TaskGroup tasks;
  tasks.spawn(store_result(gather_in_turn(layers, read, resources), status, finished));
  while (!status) {
    co_await finished.wait_until(runtime.get_time() + kHedgeDelay);
    if (can_start_hedge()) break;
  }
  if (!status) tasks.spawn(store_result(gather_at_once(layers, hedge), hedge_status, finished));
  // After a refusal by the ChainBudget or an error, the first task decides.
  while (!status && !(hedge_status && *hedge_status && !hedge.chain.is_partial)) {
    co_await finished.wait();
  }
  if (status) co_return *status;
  tasks.cancel_all();
  read = std::move(hedge);
  resources.account = std::make_unique<ChainBudget::Account>(context_.chain_budget);
  resources.account->add_held_bytes(count_owned_bytes(read.chain));
  co_return {};
}

Task<Result<ValuePtr>> VersionReader::read_copied_value(const LayerSet& layers, PageKey key,
                                                        Lsn lsn, ValuePtr copy_source) {
  CHECK(!is_dependent(key), "key={}", key);
  CO_RETURN_IF_ERROR(check_history(layers, key, lsn));
  VersionRead read{key, lsn};
  Chain& chain = read.chain;
  // A first attempt would repeat the device reads of the lock's holder, and exhaust the budget.
  // With a copy, this read can be one that the holder awaits.
  if (context_.replay_mutexes.is_locked({cache_id_, key}) && layers.get_copies(kMaxLsn).empty())
      [[unlikely]] {
    chain = start_chain(layers, key, lsn, read.cached);
    CO_RETURN_IF_ERROR(collect_from_memory(layers, key, compute_key_hash(key), lsn, chain));
    chain.is_partial |= chain.after_lsn == Lsn{};
  }
  if (!chain.is_partial) {
    CO_RETURN_IF_ERROR(co_await gather_versions(layers, /*is_long=*/false, read));
  }
  LongReadResources resources;
  if (chain.is_partial) [[unlikely]] {
    chain = {};
    CO_RETURN_IF_ERROR(co_await gather_long_chain(layers, read, resources));
  }
  // The source can in turn be a copy of an earlier version of this key.
  if (chain.barrier && chain.barrier->is_copy()) resources = {};
  if (ValuePtr value = prepare_replay(layers, read)) co_return value;
  if (chain.barrier) {
    convert_materialized_copy_to_drop(layers, lsn, chain);
    CO_RETURN_IF_ERROR(
        co_await resolve_copy(context_.runtime, *this, layers, key, chain, copy_source));
  }
  Result<ValuePtr> value;
  if (chain.pieces.size() > kStepPieceCount) {
    value = co_await replay_long_chain(layers, key,
                                       std::exchange(chain, Chain{.base_value = chain.base_value}));
  } else {
    value = replay_chain(key, chain);
  }
  resources = {};
  value = finish_read(layers, read, std::move(value));
  if (!value || *value) co_return value;
  co_return co_await read_value(layers, key, lsn);
}

}  // namespace pagestore::storage
