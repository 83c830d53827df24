#include "storage/flusher.h"

#include "base/test_hook.h"
#include "runtime/concurrency.h"
#include "storage/compaction/compaction_policy.h"
#include "storage/compaction/layer_builder.h"

namespace pagestore::storage {
namespace {

constexpr Duration kPollInterval = 50ms;
// An orphan is written twice, so a flush first waits this long for the claim and the manifest.
constexpr Duration kMaxClaimWait = 100ms;
// The same for the rewrite of earlier orphans. Nothing is published until one rewrite ends without
// a further orphan behind it.
constexpr Duration kMaxRewriteWait = 2s;
constexpr size_t kMaxAwaitedOrphanCount = 2;
constexpr uint32_t kMaxRewriteIoErrorCount = 4;

std::vector<StoredLayerEntry> list_orphans(const LayerSet& layers) {
  return {std::ranges::find_if(layers.layers, &StoredLayerEntry::is_orphan), layers.layers.end()};
}

double count_piece_bytes(const std::vector<StoredLayerEntry>& entries, HashRange range) {
  double byte_count = 0;
  for (const StoredLayerEntry& entry : entries) byte_count += entry.layer->count_piece_bytes(range);
  return byte_count;
}

// Returns true if a rewrite of the store's orphans takes about as long as a flush.
bool has_small_orphans(const StoreState& state) {
  return count_piece_bytes(list_orphans(*state.get_layers()), state.identity.range) <=
         kMaxAwaitedOrphanCount * state.context.options.flush_threshold_bytes;
}

}  // namespace

bool Flusher::needs_flush() const {
  const auto& memory_layers = state_.get_layers()->memory_layers;
  return !memory_layers.empty() && memory_layers.front().layer->is_frozen() &&
         (!must_write_orphan() ||
          (state_.context.write_buffer.is_nearly_full() && state_.can_flush()));
}

// A store with nothing to publish may exceed the budget, because its layer can free itself.
bool Flusher::is_disk_budget_exhausted() const {
  const StorageContext& context = state_.context;
  return (state_.versions.has_unpublished_edits() || must_write_orphan()) &&
         context.disk_cache.get_pinned_bytes() >= context.options.max_unpublished_bytes;
}

TimePoint Flusher::update_orphan_deadline() {
  blocked_time_ = std::min(blocked_time_, state_.context.runtime.get_time());
  if (!can_extend_manifest()) return blocked_time_ + kMaxClaimWait;
  return has_small_orphans(state_) ? blocked_time_ + kMaxRewriteWait : blocked_time_;
}

Task<Status> Flusher::flush_oldest_layer() {
  StorageContext& context = state_.context;
  if (is_disk_budget_exhausted() || is_test_hook_active("hold.storage.flush")) {
    co_await sleep_for(context.runtime, kPollInterval);
    co_return {};
  }
  if (!must_write_orphan() || !state_.versions.is_primary()) {
    blocked_time_ = TimePoint::max();
  } else if (const TimePoint deadline = update_orphan_deadline();
             context.runtime.get_time() < deadline) {
    co_await state_.changed.wait_until(deadline);
    co_return {};
  }
  const Semaphore::Permit permit = co_await context.jobs.flush_permits.acquire();
  if (!needs_flush()) co_return {};
  const Status status = co_await run_job(
      {.memory_input = state_.get_layers()->memory_layers.front()}, must_write_orphan());
  // An adopted manifest has covered the input, which is no reason to delay the next flush.
  if (!status && status.error().code == ErrorCode::kNotLeader && !state_.versions.is_primary()) {
    co_return {};
  }
  CO_RETURN_IF_ERROR(status);
  has_new_layer_ = true;
  co_return {};
}

Task<Status> Flusher::merge_unpublished_layers() {
  Status status;
  if (can_rewrite_orphans()) {
    status = co_await rewrite_orphans();
    if (status) co_return status;
  }
  // The rewrite of an inherited orphan fails for as long as the object store is down.
  while (has_new_layer_ && (!status || !can_rewrite_orphans())) {
    CO_RETURN_IF_ERROR(co_await merge_one_window());
  }
  co_return status;
}

// The collector can delete an uploaded orphan. StoreState::has_lost_layer then causes a rewind.
Task<Status> Flusher::unpin_unpublished_layers() {
  StorageContext& context = state_.context;
  if (context.disk_cache.get_pinned_bytes() < context.options.max_unpublished_bytes / 2) {
    co_return {};
  }
  for (const StoredLayerEntry& entry : std::vector(state_.get_layers()->layers)) {
    const Layer& layer = *entry.layer;
    if (!state_.versions.is_primary()) break;
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        context.runtime, layer.files.size(), Publisher::kMaxConcurrentUploadCount,
        [&](size_t index) { return upload_and_unpin_file(*layer.files[index]); }));
    unpinned_end_index_ = std::max(unpinned_end_index_, layer.info.end_index);
  }
  co_return {};
}

Task<Status> Flusher::upload_and_unpin_file(LayerFile& file) {
  CO_RETURN_IF_ERROR(co_await publisher_.upload_provisional_file(file));
  state_.context.disk_cache.unpin_file(file);
  co_return {};
}

Task<Status> Flusher::rewrite_orphans() {
  StorageContext& context = state_.context;
  Semaphore& permits = has_small_orphans(state_) ? context.jobs.orphan_rewrite_permits
                                                 : context.jobs.local_merge_permits;
  const Semaphore::Permit permit = co_await permits.acquire();
  if (!can_rewrite_orphans()) co_return {};
  const Status status = co_await run_job({.stored_inputs = list_orphans(*state_.get_layers())},
                                         /*writes_orphan=*/false);
  if (status) blocked_time_ = TimePoint::max();
  if (status || status.error().code != ErrorCode::kIoError) {
    rewrite_io_error_count_ = 0;
  } else if (++rewrite_io_error_count_ >= kMaxRewriteIoErrorCount && can_rewrite_orphans()) {
    // The disk has no room for a second copy. Layers from the log are published one at a time.
    rewrite_io_error_count_ = 0;
    state_.rewind_to_pointer();
  }
  co_return status;
}

Task<Status> Flusher::merge_one_window() {
  StorageContext& context = state_.context;
  const auto choose_inputs = [&]() -> std::vector<StoredLayerEntry> {
    const LayerSet& layers = *state_.get_layers();
    // A repair replaces layers by itself.
    if (!state_.versions.is_primary() || layers.quarantine || state_.damage.has_damage()) return {};
    const auto is_candidate = [&](const StoredLayerEntry& entry) {
      return entry.is_orphan == must_write_orphan() &&
             entry.layer->info.range == state_.identity.range &&
             entry.layer->info.end_index > state_.get_pointer().position.index;
    };
    const auto first = std::find_if_not(layers.layers.rbegin(), layers.layers.rend(), is_candidate);
    const LayerSet candidates{.layers = {first.base(), layers.layers.end()}};
    const std::optional<MergeWindow> window = choose_tier_window(
        measure_layers(candidates, state_.identity.range, Lsn{}, 0, context.options),
        choose_merge_limits(context.options));
    if (!window) return {};
    return {first.base() + window->begin_index, first.base() + window->end_index};
  };
  has_new_layer_ = !choose_inputs().empty();
  if (!has_new_layer_) co_return {};
  const Semaphore::Permit permit = co_await context.jobs.local_merge_permits.acquire();
  MergeJob job{.stored_inputs = choose_inputs(), .creates_images = false};
  if (job.stored_inputs.empty()) co_return {};
  co_return co_await run_job(std::move(job), must_write_orphan());
}

Task<Status> Flusher::run_job(MergeJob job, bool writes_orphan) {
  const Publisher::Reservation reservation(publisher_);
  const uint64_t term = state_.versions.get_writer_term();
  const uint32_t generation = state_.versions.get_generation();
  // Unpinned inputs can exceed the disk, so the output has to be uploaded as it is written.
  job.is_compaction = unpinned_end_index_ > state_.get_pointer().position.index &&
                      count_piece_bytes(job.stored_inputs, state_.identity.range) >
                          0.25 * state_.context.options.max_unpublished_bytes;
  job.is_provisional = true;
  if (writes_orphan) {
    job.needs_term = job.creates_images = false;
    // No object has term 0. The sequence differs from those of the files of earlier processes.
    job.allocate_name = [this](std::string_view extension) {
      const ObjectId id{state_.identity.shard_id, 0, state_.context.runtime.get_random()};
      return make_object_name(state_.identity.database_id, id, extension);
    };
  } else {
    job.writer_term = term;
    job.allocate_name = std::bind_front(&Publisher::allocate_name, &publisher_);
  }
  VersionEdit edit{.flushed_layer = job.memory_input ? job.memory_input->layer : nullptr,
                   .replaced_layers = job.stored_inputs};
  Result<LayerPtr> layer = co_await build_layer(state_, std::move(job));
  if (!layer) {
    if (layer.error().code == ErrorCode::kCorruption && state_.versions.is_primary() &&
        generation == state_.versions.get_generation()) {
      state_.rewind_to_pointer();
    }
    co_return Failure(layer.error());
  }
  edit.output = std::move(*layer);
  co_return writes_orphan ? state_.apply_orphan_edit(generation, edit)
                          : state_.apply_edit(term, edit);
}

}  // namespace pagestore::storage
