// Rebuilds quarantined keys: replaces their pieces in every layer from first_lsn on by those of the
// log, and ends the quarantine if that changes the value.
#include <algorithm>

#include "storage/repair/repairer.h"

namespace pagestore::storage {
namespace {

// Each edit copies and compares the whole quarantine.
constexpr size_t kMaxKeysPerEdit = 128;

// Entries without a piece for the shard lie between layers, and one of them may lack its piece by
// mistake. Returns the layer at index, extended over the adjacent such entries from first_lsn on.
LayerPtr extend_over_gaps(std::span<const StoredLayerEntry> entries, size_t index, Lsn first_lsn,
                          uint64_t end_index) {
  auto layer = std::make_shared<Layer>(*entries[index].layer);
  const LayerInfo previous = index > 0 ? entries[index - 1].layer->info : LayerInfo();
  if (first_lsn <= layer->info.start_lsn && previous.end_index < layer->info.start_index) {
    layer->info.start_index = previous.end_index;
    layer->info.start_lsn = std::min(layer->info.start_lsn, previous.max_lsn);
  }
  if (index + 1 == entries.size()) layer->info.end_index = end_index;
  return layer;
}

}  // namespace

bool Repairer::has_key_to_rebuild() const {
  const QuarantinePtr& quarantine = state_.get_layers()->quarantine;
  return quarantine &&
         !std::ranges::all_of(quarantine->failed_keys, &FailedKey::is_rebuild_attempted);
}

Task<Status> Repairer::rebuild_keys(uint64_t term) {
  if (needs_quarantine_recheck(state_)) co_return co_await recheck_quarantine(state_, term);
  Runtime& runtime = state_.context.runtime;
  if (runtime.get_time() < next_key_rebuild_time_) {
    is_key_rebuild_deferred_ = true;
    key_rebuild_timer_.start(next_key_rebuild_time_ - runtime.get_time(), [this] {
      is_key_rebuild_deferred_ = false;
      state_.notify_change();
    });
    co_return {};
  }
  CO_RETURN_IF_ERROR(co_await state_.load_layers());
  std::vector<FailedKey> failures = copy_quarantine(state_.get_layers()->quarantine).failed_keys;
  std::erase_if(failures, [](const FailedKey& failure) { return failure.is_rebuild_attempted; });
  // Every suspect piece and image is then in a stored layer, and the quarantine is published.
  CO_RETURN_IF_ERROR(co_await flush_store_());
  // Both replays use the same LSN, although ingest and retention continue between them.
  const auto get_replay_lsn = [oldest_lsn = state_.get_layers()->oldest_lsn,
                               end_lsn = state_.get_position().lsn](const FailedKey& failure) {
    return std::min(std::max(failure.last_lsn, oldest_lsn), end_lsn);
  };
  std::vector<std::optional<std::string>> previous_values;
  for (const FailedKey& failure : failures) {
    CO_ASSIGN_OR_RETURN(previous_values.emplace_back(),
                        co_await replay_failed_key(failure, get_replay_lsn(failure)));
  }
  is_rebuilding_keys_ = true;
  const Status status = co_await replace_keys(failures, term);
  is_rebuilding_keys_ = false;
  if (!status && status.error().code != ErrorCode::kLsnTooOld) co_return status;
  VersionEdit edit;
  for (size_t index = 0; index < failures.size(); ++index) {
    CO_ASSIGN_OR_RETURN(const auto value, co_await replay_failed_key(
                                              failures[index], get_replay_lsn(failures[index])));
    // An equal value would fail the same check again, and a copy can keep the previous one.
    const bool is_repaired = status && value && value != previous_values[index] &&
                             !state_.get_layers()->is_copy_source(
                                 failures[index].key, failures[index].first_lsn, kMaxLsn);
    edit.key_rebuilds.push_back({failures[index], is_repaired});
    if (edit.key_rebuilds.size() < kMaxKeysPerEdit && index + 1 < failures.size()) continue;
    if (!state_.apply_edit(term, edit)) co_return {};
    for (const VersionEdit::KeyRebuild& rebuild : std::exchange(edit.key_rebuilds, {})) {
      if (!rebuild.is_repaired) continue;
      state_.context.findings.report_repair(FindingTarget::kPage, state_.identity.database_id,
                                            to_string(rebuild.failure.key), "log");
    }
  }
  next_key_rebuild_time_ = runtime.get_time() + state_.context.options.key_rebuild_interval;
  co_return {};
}

Task<Status> Repairer::replace_keys(std::vector<FailedKey> failures, uint64_t term) {
  const Semaphore::Permit permit = co_await state_.context.jobs.repair_permits.acquire();
  Lsn first_lsn = kMaxLsn;
  for (const FailedKey& failure : failures) {
    first_lsn = std::min(first_lsn, failure.first_lsn);
  }
  const uint64_t end_index = state_.get_pointer().position.index;
  std::vector<LayerPtr> rebuilt_layers;
  while (state_.versions.is_writer(term)) {
    const std::vector<StoredLayerEntry>& entries = state_.get_layers()->layers;
    const auto entry = std::ranges::find_if(entries, [&](const StoredLayerEntry& candidate) {
      const LayerInfo& info = candidate.layer->info;
      return (info.max_lsn >= first_lsn || &candidate == &entries.back()) &&
             info.end_index <= end_index &&
             std::ranges::count(rebuilt_layers, candidate.layer) == 0;
    });
    if (entry == entries.end()) co_return {};
    const LayerPtr layer = entry->layer;
    const LayerPtr extended_layer =
        extend_over_gaps(entries, entry - entries.begin(), first_lsn, end_index);
    LayerRebuilder rebuilder(state_, publisher_);
    CO_ASSIGN_OR_RETURN(const RebuiltLayer rebuilt,
                        co_await rebuilder.replace_keys(extended_layer, failures));
    if (install_layer(layer, rebuilt, term)) rebuilt_layers.push_back(rebuilt.layer);
  }
  co_return state_.versions.check_writer(term);
}

Task<Result<std::optional<std::string>>> Repairer::replay_failed_key(FailedKey failure, Lsn lsn) {
  co_await yield_to_io(state_.context.runtime);
  LayerSet layers = *state_.get_layers();
  if (layers.quarantine) {
    layers.quarantine = share_quarantine({.lost_ranges = layers.quarantine->lost_ranges});
  }
  state_.reader.erase_cached_value(failure.key);
  const Result<ValuePtr> value = co_await state_.read_version(layers, failure.key, lsn, false);
  state_.reader.erase_cached_value(failure.key);
  state_.check_damage();
  if (!value) {
    if (is_transient(value.error().code) || state_.damage.has_damage())
      co_return Failure(value.error());
    co_return std::optional<std::string>();
  }
  Bytes image;
  // The other fields depend on whether replay starts from an image, and on that image's version.
  const auto comparable_value = std::make_unique<Value>();
  comparable_value->page = (*value)->page;
  comparable_value->orphan_delta_lsn = (*value)->orphan_delta_lsn;
  comparable_value->size = (*value)->size;
  comparable_value->candidate_block_count = (*value)->candidate_block_count;
  append_image(image, *comparable_value);
  co_return std::optional<std::string>(to_text(image));
}

}  // namespace pagestore::storage
