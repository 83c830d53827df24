#include "storage/newest/newest_source.h"

#include <ranges>

#include "base/log.h"
#include "storage/cache/read_counter.h"
#include "storage/newest/repair_hash.h"

namespace pagestore::storage {
namespace {

constexpr uint32_t kMaxRunReadCount = 2;
constexpr Duration kExcessReadWindow = 5s;
// For this long after a window with enough excess reads, any such read builds its stripe.
constexpr Duration kBuildPeriod = 1min;
// A stripe is built again after this many bypassing device reads for each of its pages. Its base
// run then gets the images that have been stored below its LSN, such as those of a copied database.
constexpr uint32_t kMaxBypassReadsPerPage = 8;
// More than a secondary has from warming its page cache.
constexpr uint32_t kMinServingMissesPerSecond = 1000;
// This many excess reads take about a fifth of the event loop.
constexpr double kMinOverloadReadsPerSecond = 8000;
constexpr Duration kMinRateWindow = 500ms;
// Builds are accelerated for this long after an overload.
constexpr Duration kAccelerationDuration = 3s;
constexpr size_t kKeysBetweenYields = 128;
constexpr Duration kUpdatePollInterval = 10ms;

Counter& get_read_counter(const std::string& outcome) {
  return get_counter("storage_newest_cache_reads_total",
                     "Chains requested from the newest-version cache.", {{"outcome", outcome}});
}

Counter& served_reads = get_read_counter("served");
Counter& read_bytes = get_read_bytes_counter("newest_cache");
Counter& declined_reads = get_read_counter("declined");
Counter& mismatches = get_counter("storage_newest_cache_mismatches_total",
                                  "Pages of the newest-version cache that differ from the layers.");

// Calls visit(const RunPtr&), newest first, for the runs that can have a part of the query's chain.
// Returns false if the index shows that they lack another part.
template <typename Visitor>
bool visit_needed_runs(const CachedStripe& stripe, const KeyQuery& query, Visitor visit) {
  const uint32_t page_index = stripe.runs.front()->header.stripe_id.get_page_index(query.key);
  for (const RunPtr& run : std::views::reverse(stripe.runs)) {
    if (run->header.start_lsn >= query.lsn) continue;
    if (run->header.end_lsn <= query.after_lsn) return true;
    if (!run->pages.contains(page_index)) continue;
    visit(run);
    if (run->pages_with_base.contains(page_index)) return true;
  }
  return false;
}

// Credits each delta run that the read needs besides a newer run. That includes a pending run,
// which would otherwise become a delta run of its own.
void add_merge_credits(CachedStripe& stripe, std::span<const RunPtr> needed_runs,
                       uint32_t read_cost_bytes) {
  for (const RunPtr& run : needed_runs | std::views::drop(1)) {
    if (run->is_pending() || run->header.is_base_run()) continue;
    stripe.merge_credit_bytes[std::ranges::find(stripe.runs, run) - stripe.runs.begin()] +=
        read_cost_bytes;
  }
}

Failure make_declined_error() {
  declined_reads.Increment();
  return make_error(ErrorCode::kNotFound, "the newest-version cache lacks the version");
}

// Returns false if the run's chain starts with a base above query.lsn.
Result<bool> extract_chain(const Run& run, const Buffer& stored, const KeyQuery& query,
                           LayerVersions& versions) {
  const uint32_t page_index = run.header.stripe_id.get_page_index(query.key);
  ASSIGN_OR_RETURN(versions.buffers.emplace_back(),
                   run.decode_blocks(run.find_blocks(page_index, page_index), stored));
  const size_t previous_count = versions.pieces.size();
  DataBlockReader reader(versions.buffers.back());
  for (KeyedPiece item; reader.read(item) && item.key <= query.key;) {
    if (item.key != query.key || item.piece.lsn <= query.after_lsn) continue;
    if (item.piece.lsn > query.lsn) {
      if (is_base(item.piece.kind)) return false;
      break;
    }
    versions.pieces.push_back(item.piece);
  }
  if (reader.has_failed()) return make_malformed_block_error();
  std::reverse(versions.pieces.begin() + previous_count, versions.pieces.end());
  return true;
}

bool are_pieces_equal(const Piece& left, const Piece& right) {
  return left.lsn == right.lsn && left.kind == right.kind &&
         std::ranges::equal(left.payload, right.payload);
}

bool is_absent(const Value& value) {
  return !value.page && value.orphan_delta_lsn == Lsn{} && !value.fsm_update &&
         !value.size.exists && value.size.block_count == 0 && value.candidate_block_count == 0;
}

// A barrier reaches a key without a version only if the router broadcasts it, which differs between
// two replays of one log. So history_start_lsn of an absent key is unspecified.
bool are_values_equivalent(const Value& left, const Value& right, Lsn oldest_lsn) {
  const auto get_fields = [&](const Value& value) {
    return std::make_tuple(
        std::cref(value.page), value.orphan_delta_lsn, value.is_imported, value.size.exists,
        value.size.block_count, value.candidate_block_count,
        is_absent(value) ? oldest_lsn : std::max(value.history_start_lsn, oldest_lsn));
  };
  return get_fields(left) == get_fields(right);
}

// Both chains are finished. `cached` has the pieces above its after_lsn, or a base.
bool are_chains_equivalent(const PageKey& key, const Chain& cached, const Chain& stored,
                           Lsn oldest_lsn) {
  if (!cached.base_piece) {
    const auto is_compared = [&](const Piece& piece) {
      return piece.lsn > std::max({cached.after_lsn, stored.after_lsn, oldest_lsn});
    };
    return std::ranges::equal(cached.pieces | std::views::filter(is_compared),
                              stored.pieces | std::views::filter(is_compared), are_pieces_equal);
  }
  const Result<ValuePtr> actual = replay_chain(key, cached);
  const Result<ValuePtr> expected = replay_chain(key, stored);
  if (!actual || !expected) return actual.has_value() == expected.has_value();
  return are_values_equivalent(**actual, **expected, oldest_lsn);
}

std::string describe_chain(const PageKey& key, const Chain& chain) {
  const ValuePtr value = replay_chain(key, chain).value_or(std::make_shared<Value>());
  return fmt::format(
      "(after_lsn={} base={} piece_count={} page_crc={:08x} history_start_lsn={} "
      "orphan_delta_lsn={})",
      chain.after_lsn, chain.base_piece ? to_string(chain.base_piece->kind) : "none",
      chain.pieces.size(), value->page_crc, value->history_start_lsn, value->orphan_delta_lsn);
}

}  // namespace

StripeUpdater& NewestSource::get_updater() {
  if (!updater_) updater_ = std::make_unique<StripeUpdater>(context_, cache_, identity_, versions_);
  return *updater_;
}

CachedStripe* NewestSource::find_valid_stripe(const LayerSet& layers, const KeyQuery& query) {
  const StripeId id = get_stripe_id(query);
  CachedStripe* const stripe = cache_.find_stripe(id);
  // Below oldest_lsn, compaction can have dropped a barrier.
  if (stripe == nullptr || !layers.is_loaded || stripe->covered_lsn < layers.oldest_lsn ||
      stripe->get_repair_hash() != compute_repair_hash(layers, id, identity_.stripe_size_pages)) {
    return nullptr;
  }
  return stripe;
}

Lsn NewestSource::get_covered_lsn(const LayerSet& layers, const KeyQuery& query) {
  CachedStripe* const stripe = find_valid_stripe(layers, query);
  // A repair reads a copy of the layers without their quarantine.
  if (stripe == nullptr || layers.quarantine != versions_.get_layers()->quarantine) return {};
  if (!visit_needed_runs(*stripe, query, [](const RunPtr&) {})) return {};
  stripe->is_recently_read = true;
  return std::min(stripe->covered_lsn, query.lsn);
}

Task<Result<LayerVersions>> NewestSource::read_versions(KeyQuery query) {
  return context_.options.newest_cache.compares_answers ? read_and_compare(query)
                                                        : read_runs(query);
}

Task<Result<LayerVersions>> NewestSource::read_runs(KeyQuery query) {
  CachedStripe* const stripe = find_valid_stripe(*versions_.get_layers(), query);
  RunList runs;
  if (stripe == nullptr || stripe->covered_lsn < query.lsn ||
      !visit_needed_runs(*stripe, query, [&](const RunPtr& run) { runs.push_back(run); })) {
    co_return make_declined_error();
  }
  add_merge_credits(*stripe, runs, context_.options.newest_cache.read_cost_bytes);
  const uint32_t page_index = get_stripe_id(query).get_page_index(query.key);
  std::vector<Task<Result<Buffer>>> reads;
  size_t byte_count = 0;
  for (const RunPtr& run : runs) {
    if (run->is_pending()) continue;
    const std::span<const RunBlock> block = run->find_blocks(page_index, page_index);
    byte_count += run->get_extent(block).byte_count;
    reads.push_back(cache_.get_files().read_blocks(*run, block));
  }
  if (query.account != nullptr && !query.account->charge_bytes(byte_count))
    co_return make_declined_error();
  LayerVersions versions;
  std::vector<Result<Buffer>> results;
  if (!reads.empty()) {
    versions.block_read_count = versions.device_read_count = reads.size();
    context_.metrics.block_reads.Increment(reads.size());
    read_bytes.Increment(byte_count);
    std::optional<MissQueue::Ticket> ticket;
    if (query.miss_queue != nullptr) ticket.emplace(*query.miss_queue);
    results = co_await wait_for_all(context_.runtime, std::move(reads));
    if (ticket) ticket->record_completion();
  }
  auto next_result = results.begin();
  for (const RunPtr& run : runs) {
    const Result<Buffer> stored =
        run->is_pending() ? run->get_pending_bytes(run->find_blocks(page_index, page_index))
                          : std::move(*next_result++);
    const Result<bool> has_version =
        stored ? extract_chain(*run, *stored, query, versions) : Failure(stored.error());
    if (!has_version) cache_.report_unreadable_run(*run, has_version.error());
    if (!has_version.value_or(false)) co_return make_declined_error();
  }
  served_reads.Increment();
  co_return versions;
}

Task<Status> NewestSource::compare_with_layers(KeyQuery query, const LayerVersions& cached) {
  const LayerSetPtr layers = versions_.get_layers();
  if (query.lsn > versions_.get_position().lsn || find_valid_stripe(*layers, query) == nullptr) {
    co_return {};
  }
  const PageKey key = query.key.get_page_key();
  Result<Chain> stored = co_await reader_.gather_chain(*layers, key, query.lsn);
  if (!stored) co_return {};
  Chain chain{.after_lsn = query.after_lsn, .buffers = cached.buffers};
  for (const Piece& piece : cached.pieces) chain.add_piece(piece);
  finish_chain(chain);
  convert_materialized_copy_to_drop(*layers, query.lsn, *stored);
  if (chain.base_piece &&
      !co_await resolve_copy(context_.runtime, reader_, *layers, key, *stored)) {
    co_return {};
  }
  auto compare_chains = [key, chain = std::move(chain), stored = std::move(*stored),
                         oldest_lsn = layers->oldest_lsn, lsn = query.lsn,
                         payload_owners = layers->memory_layers]() -> Status {
    if (are_chains_equivalent(key, chain, stored, oldest_lsn)) return {};
    return make_error(ErrorCode::kCorruption,
                      "the newest-version cache differs from the layers: key={} lsn={} "
                      "oldest_lsn={} cached={} stored={}",
                      key, lsn, oldest_lsn, describe_chain(key, chain),
                      describe_chain(key, stored));
  };
  co_return co_await run_offloaded(context_.runtime, std::move(compare_chains));
}

Task<Result<LayerVersions>> NewestSource::read_and_compare(KeyQuery query) {
  CO_ASSIGN_OR_RETURN(LayerVersions versions, co_await read_runs(query));
  const Status status = co_await compare_with_layers(query, versions);
  CHECK(status, "{}", status.error());
  ++compared_answer_count_;
  co_return versions;
}

Task<Result<ValuePtr>> NewestSource::read_compared_value(const LayerSet& layers, PageKey key,
                                                         Lsn lsn) {
  const uint32_t previous_count = compared_answer_count_;
  CO_ASSIGN_OR_RETURN(const ValuePtr value, co_await reader_.read_value(layers, key, lsn));
  if (compared_answer_count_ == previous_count) co_return value;
  Result<Chain> stored = co_await reader_.gather_chain(layers, key, lsn);
  if (!stored) co_return value;
  convert_materialized_copy_to_drop(layers, lsn, *stored);
  if (!co_await resolve_copy(context_.runtime, reader_, layers, key, *stored)) co_return value;
  const Result<ValuePtr> expected = replay_chain(key, *stored);
  if (!expected) co_return value;
  // A cached base can lack an expired barrier, if the merge that dropped it was never published.
  const Lsn min_start_lsn = std::max(layers.oldest_lsn, (*expected)->history_start_lsn);
  CHECK(are_values_equivalent(*value, **expected, min_start_lsn),
        "a read with the newest-version cache differs from the layers: key={} lsn={} "
        "oldest_lsn={} page_crc={:08x} history_start_lsn={} orphan_delta_lsn={} stored={}",
        key, lsn, layers.oldest_lsn, value->page_crc, value->history_start_lsn,
        value->orphan_delta_lsn, describe_chain(key, *stored));
  co_return value;
}

Task<> NewestSource::scrub_stripes(ScrubPacer& pacer) {
  for (auto entry = find_shard_stripes(cache_, identity_).begin();
       entry != find_shard_stripes(cache_, identity_).end();) {
    const StripeId id = entry->first;
    const RunPtr base_run = entry->second.runs.front();
    const Lsn lsn = std::min(entry->second.covered_lsn, versions_.get_position().lsn);
    if (const std::vector<RunBlock>& blocks = base_run->blocks; !blocks.empty()) {
      const RunBlock& block = blocks[context_.runtime.get_random() % blocks.size()];
      const KeyQuery query{.key = id.get_key(block.first_page_index), .lsn = lsn};
      if (const Result<LayerVersions> cached = co_await read_runs(query)) {
        if (const Status status = co_await compare_with_layers(query, *cached); !status) {
          mismatches.Increment();
          log_error("newest_cache_mismatch", {{"error", to_string(status.error())}});
          cache_.remove_stripe(id);
        }
      }
    }
    co_await pacer.wait_for_budget(2 * kPageSize);
    entry = cache_.get_stripes().upper_bound(id);
  }
}

bool NewestSource::count_uncached_miss(uint32_t device_read_count) {
  const uint32_t min_count = context_.options.newest_cache.min_excess_read_count;
  if (device_read_count <= kMaxRunReadCount) return min_count == 0;
  const TimePoint now = context_.runtime.get_time();
  if (now >= window_end_time_) {
    window_end_time_ = now + kExcessReadWindow;
    excess_read_count_ = 0;
  }
  // Until the page cache is full, misses only show that it is cold.
  if (context_.page_cache.is_nearly_full())
    excess_read_count_ += device_read_count - kMaxRunReadCount;
  if (excess_read_count_ >= min_count) {
    build_end_time_ = now + kBuildPeriod;
  }
  return now < build_end_time_;
}

bool NewestSource::is_overloaded_by_misses() const {
  const TimePoint now = context_.runtime.get_time();
  const std::unique_ptr<MissQueue>& queue = reader_.miss_queue;
  if (queue && queue->get_pressure(/*has_newest_cache=*/true) > 0) return true;
  if (now >= window_end_time_) return false;
  const std::chrono::duration<double> window =
      std::max(kMinRateWindow, kExcessReadWindow - (window_end_time_ - now));
  return excess_read_count_ >= kMinOverloadReadsPerSecond * window.count();
}

bool NewestSource::count_recent_miss() {
  if (const TimePoint now = context_.runtime.get_time(); now >= miss_window_end_time_) {
    miss_window_end_time_ = now + 1s;
    recent_miss_count_ = 0;
  }
  return ++recent_miss_count_ >= kMinServingMissesPerSecond;
}

// A split child has only the older versions of its sibling's keys.
bool NewestSource::is_cacheable(const KeyQuery& query) const {
  return cache_.is_loaded() && query.key.get_class() == KeyClass::kPage &&
         identity_.range.contains(query.key.get_stripe_hash()) &&
         identity_.stripe_size_pages <= kMaxCachedStripePages;
}

Task<> NewestSource::cache_stripes(std::vector<PageKey> keys, Duration timeout) {
  const TimePoint deadline = context_.runtime.get_time() + timeout;
  build_end_time_ = deadline + kBuildPeriod;
  for (size_t key_count = 0; const PageKey& key : keys) {
    if (++key_count % kKeysBetweenYields == 0) co_await yield_to_io(context_.runtime);
    const KeyQuery query{.key = make_layer_key(key, identity_.stripe_size_pages)};
    if (!is_cacheable(query)) continue;
    CachedStripe* const stripe = find_valid_stripe(*versions_.get_layers(), query);
    if (stripe != nullptr) stripe->is_recently_read = true;
    if (stripe == nullptr || get_updater().is_behind(*stripe)) {
      cache_.build_pacer.accelerate_for(deadline - context_.runtime.get_time());
      get_updater().request_update(get_stripe_id(query), /*is_urgent=*/timeout > 0s);
    }
  }
  while (updater_ && updater_->has_queued_updates() && context_.runtime.get_time() < deadline) {
    co_await sleep_for(context_.runtime, kUpdatePollInterval);
  }
}

void NewestSource::record_miss(const KeyQuery& query, uint32_t device_read_count) {
  if (!is_cacheable(query)) return;
  const bool is_urgent = versions_.is_primary() || count_recent_miss();
  const LayerSet& layers = *versions_.get_layers();
  CachedStripe* const stripe = find_valid_stripe(layers, query);
  if (stripe == nullptr && !count_uncached_miss(device_read_count)) return;
  if (stripe != nullptr && !get_updater().is_behind(*stripe)) {
    if (query.lsn < stripe->covered_lsn || get_covered_lsn(layers, query) != Lsn{}) return;
    stripe->bypass_read_count += device_read_count;
    if (stripe->bypass_read_count < kMaxBypassReadsPerPage * identity_.stripe_size_pages) return;
    cache_.remove_stripe(get_stripe_id(query));
  }
  if (is_overloaded_by_misses()) cache_.build_pacer.accelerate_for(kAccelerationDuration);
  get_updater().request_update(get_stripe_id(query), is_urgent);
}

void NewestSource::remove_stripe(const PageKey& key) {
  cache_.remove_stripe(get_stripe_id({.key = make_layer_key(key, identity_.stripe_size_pages)}));
}

void NewestSource::on_layers_replaced(const LayerSet& previous) {
  if (previous.memory_layers.empty() || !has_stripes()) return;
  get_updater().absorb_flushed_layers(previous);
}

}  // namespace pagestore::storage
