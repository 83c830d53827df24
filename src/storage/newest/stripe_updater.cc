#include "storage/newest/stripe_updater.h"

#include <absl/cleanup/cleanup.h>

#include "runtime/concurrency.h"
#include "storage/newest/repair_hash.h"

namespace pagestore::storage {
namespace {

constexpr size_t kStripesPerStep = 32;
constexpr size_t kMaxUpdateTaskCount = 3;
constexpr size_t kMaxQueuedUpdateCount = 256;
// Layers can be flushed during each round, but the rounds get shorter.
constexpr int kMaxUpdateRoundCount = 4;
constexpr Duration kFailurePause = 1s;
constexpr Duration kStandbyPollInterval = 20ms;
constexpr Duration kMaxStandbyDelay = 1s;

// Returns an LSN above which the stored layers have, and have had, no piece or barrier.
Lsn get_last_stored_lsn(const LayerSet& layers) {
  Lsn lsn = layers.oldest_lsn;
  for (const StoredLayerEntry& entry : layers.layers)
    lsn = std::max(lsn, entry.layer->info.max_lsn);
  const bool has_lost_pieces = layers.quarantine && !layers.quarantine->lost_ranges.empty();
  return layers.is_loaded && !has_lost_pieces ? lsn : kMaxLsn;
}

// Returns the LSN up to which reads need only the stored layers. It is below the flushed position
// in a split child that has inherited the layers of an older manifest than its pointer names.
Lsn get_stored_end_lsn(const ShardVersionSet& versions) {
  const std::vector<MemoryLayerEntry>& entries = versions.get_layers()->memory_layers;
  if (entries.empty()) return versions.get_position().lsn;
  return std::max(entries.front().layer->get_start().lsn, entries.front().covered_lsn);
}

}  // namespace

std::ranges::subrange<NewestCache::StripeMap::const_iterator> find_shard_stripes(
    const NewestCache& cache, const ShardIdentity& identity) {
  const auto find_prefix = [&](uint64_t prefix) {
    return cache.get_stripes().lower_bound(StripeId{identity.database_id, {prefix}});
  };
  return {find_prefix(make_key_prefix(KeyClass::kPage, identity.range.first)),
          find_prefix(make_key_prefix(KeyClass::kPage, identity.range.last) | 0xFF)};
}

void StripeUpdater::absorb_flushed_layers(const LayerSet& previous) {
  const std::vector<MemoryLayerEntry>& remaining = versions_.get_layers()->memory_layers;
  Lsn last_lsn = get_last_stored_lsn(previous);
  for (const MemoryLayerEntry& entry : previous.memory_layers) {
    const MemoryLayer& layer = *entry.layer;
    size_t held_bytes = 0;
    for (const FlushedLayer& flushed : flushed_layers_)
      held_bytes += flushed.layer->get_byte_count();
    if (!layer.is_frozen() || layer.get_max_lsn() > get_stored_end_lsn(versions_) ||
        std::ranges::count(remaining, entry.layer, &MemoryLayerEntry::layer) > 0 ||
        held_bytes > context_.options.write_buffer_bytes / 3) {
      return;
    }
    flushed_layers_.push_back({entry.layer, std::min(last_lsn, layer.get_start().lsn)});
    if (flushed_layers_.size() == 1) tasks_.spawn(absorb_layers());
    last_lsn = std::max(last_lsn, layer.get_max_lsn());
  }
}

bool StripeUpdater::is_behind(const CachedStripe& stripe) const {
  const Lsn stored_lsn = get_last_stored_lsn(*versions_.get_layers());
  return stripe.covered_lsn < (flushed_layers_.empty()
                                   ? std::min(stored_lsn, get_stored_end_lsn(versions_))
                                   : flushed_layers_.front().after_lsn);
}

Task<> StripeUpdater::absorb_layers() {
  co_await yield_to_io(context_.runtime);
  for (; !flushed_layers_.empty(); flushed_layers_.pop_front()) {
    co_await absorb_layer(flushed_layers_.front());
  }
}

Task<> StripeUpdater::absorb_layer(FlushedLayer flushed) {
  const uint32_t stripe_size_pages = identity_.stripe_size_pages;
  const Lsn end_lsn = flushed.layer->get_max_lsn();
  auto divider = std::make_shared<LayerDivider>(flushed.layer, stripe_size_pages);
  for (std::optional<StripeId> last_id; co_await cache_.wait_for_memory();) {
    auto [entry, end] = find_shard_stripes(cache_, identity_);
    if (last_id) entry = cache_.get_stripes().upper_bound(*last_id);
    if (entry == end) break;
    auto extensions = std::make_shared<std::vector<StripeExtension>>();
    for (size_t count = 0; entry != end && count < kStripesPerStep; ++entry, ++count) {
      const auto& [id, stripe] = *entry;
      last_id = id;
      if (stripe.covered_lsn < flushed.after_lsn || stripe.covered_lsn >= end_lsn) continue;
      std::optional<Barrier> barrier;
      const Status status = flushed.layer->get_barriers().find_newest(
          id.get_last_key(stripe_size_pages).get_page_key(), stripe.covered_lsn, end_lsn, barrier);
      if (status && !barrier) extensions->push_back(make_stripe_extension(stripe, end_lsn));
    }
    auto fill_extensions = [divider, extensions]() -> Status {
      for (auto& extension : *extensions) RETURN_IF_ERROR(divider->fill_extension(extension));
      return {};
    };
    if (!co_await run_offloaded(context_.runtime, std::move(fill_extensions))) break;
    for (const StripeExtension& extension : *extensions) {
      co_await context_.background_slicer.wait_for_turn();
      cache_.extend_stripe(extension);
    }
    destroy_on_thread_pool(context_.runtime, std::move(extensions));
  }
  destroy_on_thread_pool(context_.runtime, std::move(divider));
}

void StripeUpdater::request_update(const StripeId& id, bool is_urgent) {
  is_urgent_ = is_urgent || (is_urgent_ && has_queued_updates());
  // A catch-up reads far less than a build, and its cost grows while it waits.
  const bool is_catch_up = cache_.find_stripe(id) != nullptr;
  if (update_queue_.size() < kMaxQueuedUpdateCount * (is_catch_up ? 2 : 1) &&
      queued_ids_.insert(id).second) {
    update_queue_.insert(is_catch_up ? update_queue_.begin() : update_queue_.end(), id);
  }
  if (update_queue_.empty() || update_task_count_ >= (is_urgent_ ? kMaxUpdateTaskCount : 1)) return;
  ++update_task_count_;
  tasks_.spawn(update_stripes());
}

Task<> StripeUpdater::update_stripes() {
  while (!update_queue_.empty()) {
    const StripeId id = update_queue_.front();
    update_queue_.pop_front();
    co_await yield_to_io(context_.runtime);
    // Reads and the scrub report the damage of a layer.
    if (!co_await update_stripe_in_turn(id)) co_await sleep_for(context_.runtime, kFailurePause);
    queued_ids_.erase(id);
  }
  --update_task_count_;
}

Task<Status> StripeUpdater::update_stripe_in_turn(StripeId id) {
  if (is_urgent_) {
    ++cache_.urgent_update_count;
    const absl::Cleanup decrement_count = [this] { --cache_.urgent_update_count; };
    co_return co_await update_stripe(id);
  }
  const Semaphore::Permit permit = co_await cache_.standby_update_mutex.acquire();
  const TimePoint deadline = context_.runtime.get_time() + kMaxStandbyDelay;
  while ((cache_.urgent_update_count > 0 || cache_.get_pressure() > 0) && !is_urgent_ &&
         context_.runtime.get_time() < deadline) {
    co_await sleep_for(context_.runtime, kStandbyPollInterval);
  }
  co_return co_await update_stripe(id);
}

Task<Status> StripeUpdater::update_stripe(StripeId id) {
  const Semaphore::Permit permit = co_await cache_.update_permits.acquire();
  const uint32_t stripe_size_pages = identity_.stripe_size_pages;
  for (int round = 0; round < kMaxUpdateRoundCount && co_await cache_.wait_for_memory(); ++round) {
    const LayerSetPtr layers = copy_without_memory_layers(*versions_.get_layers());
    const Lsn end_lsn = get_stored_end_lsn(versions_);
    if (!layers->is_loaded || end_lsn == Lsn{} || end_lsn < layers->oldest_lsn) break;
    const std::optional<uint64_t> repair_hash = compute_repair_hash(*layers, id, stripe_size_pages);
    const CachedStripe* stripe = cache_.find_stripe(id);
    if (stripe != nullptr &&
        (stripe->get_repair_hash() != repair_hash || stripe->covered_lsn < layers->oldest_lsn ||
         has_stripe_barrier(*layers, id, stripe_size_pages, stripe->covered_lsn, end_lsn))) {
      cache_.remove_stripe(id);
      stripe = nullptr;
    }
    if (stripe == nullptr) {
      if (!repair_hash || !cache_.can_add_stripe()) break;
      CO_RETURN_IF_ERROR(co_await build_stripe(*layers, {id, {}, end_lsn, *repair_hash}));
    } else {
      if (stripe->covered_lsn >= std::min(end_lsn, get_last_stored_lsn(*layers))) break;
      CO_RETURN_IF_ERROR(
          co_await catch_up_stripe(*layers, make_stripe_extension(*stripe, end_lsn)));
    }
  }
  co_return {};
}

Task<Status> StripeUpdater::build_stripe(const LayerSet& layers, RunHeader header) {
  RunFiles::Writer writer(cache_.get_files(), header);
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto write_blocks = [&]() -> Task<Status> {
    const Status status = co_await writer.write_finished_blocks();
    if (!status) cache_.report_write_failure(status.error());
    co_return status;
  };
  CO_RETURN_IF_ERROR(co_await scan_stripe(context_, layers, identity_.stripe_size_pages, {},
                                          writer.get_builder(), write_blocks, &cache_.build_pacer));
  const Result<RunPtr> run = co_await writer.finish_run();
  if (!run) {
    cache_.report_write_failure(run.error());
    co_return Failure(run.error());
  }
  if (cache_.add_stripe(*run)) writer.keep_file();
  co_return {};
}

Task<Status> StripeUpdater::catch_up_stripe(const LayerSet& layers, StripeExtension extension) {
  const auto builder = std::make_shared<RunBuilder>(extension.header, 0);
  bool is_too_large = false;
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto check_size = [&]() -> Task<Status> {
    is_too_large = builder->get_byte_count() > cache_.get_pending_budget() / 4;
    if (is_too_large) co_return make_error(ErrorCode::kOverloaded, "pending run is too large");
    co_return {};
  };
  const Status status =
      co_await scan_stripe(context_, layers, identity_.stripe_size_pages, extension.after_lsn,
                           builder, check_size, /*pacer=*/nullptr);
  if (is_too_large) {
    cache_.remove_stripe(extension.header.stripe_id);  // The next round builds it again.
    co_return {};
  }
  CO_RETURN_IF_ERROR(status);
  auto set_runs = [builder, extension = std::move(extension)]() mutable {
    extension.set_runs(*builder);
    return std::move(extension);
  };
  cache_.extend_stripe(co_await run_offloaded(context_.runtime, std::move(set_runs)));
  co_return {};
}

}  // namespace pagestore::storage
