#include "storage/repair/read_back.h"

#include <absl/cleanup/cleanup.h>

#include "protocol/branch_point.h"
#include "runtime/concurrency.h"
#include "storage/repair/file_check.h"

namespace pagestore::storage {
namespace {

struct StoredFile {
  LayerPtr layer;
  LayerFile* file = nullptr;
  const FileInfo* info = nullptr;
};

void append_all_files(std::vector<StoredFile>& files, const LayerPtr& layer) {
  size_t index = 0;
  layer->info.visit_files(
      [&](const FileInfo& info) { files.push_back({layer, layer->files[index++].get(), &info}); });
}

// Appends the duplicates of layer's images, if one of those can be in (after_lsn, last_lsn].
void append_duplicates(std::vector<StoredFile>& files, const LayerPtr& layer, Lsn after_lsn,
                       Lsn last_lsn) {
  const LayerInfo& info = layer->info;
  if (!info.duplicate_files || info.max_lsn <= after_lsn || info.min_lsn > last_lsn) return;
  for (size_t index = info.files.size(); const FileInfo& duplicate : *info.duplicate_files) {
    files.push_back({layer, layer->files[index++].get(), &duplicate});
  }
}

// A repair needs the ancestor's log from the later one of that log's start and the layer's.
bool starts_in_history(const LayerInfo& layer, const ReleasedHistory& history) {
  const Lsn first_lsn = std::max(layer.start_lsn, history.log_start_lsn);
  const bool reaches_log = layer.end_index > kInheritedLogIndex ||
                           std::max(layer.max_lsn, layer.gc_cutoff_lsn) >= history.log_start_lsn;
  return reaches_log && first_lsn >= history.first_lsn && first_lsn <= history.last_lsn;
}

// Returns true if release deletes the first entry that a repair of layer needs from that log.
bool loses_first_entry(const LayerInfo& layer, const LogRelease& release, bool is_branch) {
  const auto is_released = [&](uint64_t index) {
    return index >= release.first_index && index < release.end_index;
  };
  if (is_released(layer.start_index + 1)) {
    return !*release.inherited_history || starts_in_history(layer, **release.inherited_history);
  }
  // A layer that is merged with inherited ones continues at the start of the branch's own log.
  return is_branch && layer.start_index < kInheritedLogIndex &&
         layer.end_index > kInheritedLogIndex && is_released(kInheritedLogIndex + 1);
}

Task<Status> read_back_file(StorageContext& context, StoredFile stored, uint64_t attempt_id) {
  CO_RETURN_IF_ERROR(
      co_await verify_stored_file(context, *stored.file, *stored.info, /*pacer=*/nullptr));
  context.metrics.read_back_bytes.Increment(static_cast<double>(stored.info->byte_count));
  stored.file->record_read_back(attempt_id);
  co_return {};
}

Task<Status> read_back_or_start_repair(StoreState& state, StoredFile stored, uint64_t attempt_id) {
  // Another shard of the worker can have read a shared file meanwhile.
  if (!has_layer(state, stored.layer) || stored.file->is_read_back(attempt_id)) co_return {};
  const Status status = co_await read_back_file(state.context, stored, attempt_id);
  if (status) co_return {};
  co_return co_await start_file_repair(state, stored.layer, *stored.file, status.error());
}

// Reads back the files that append_files selects. A success describes the layers that the store
// has at the return.
Task<Status> read_back_files(
    StoreState& state, uint64_t attempt_id,
    std::function<void(std::vector<StoredFile>&, const LayerPtr&)> append_files) {
  while (true) {
    CO_RETURN_IF_ERROR(co_await state.load_layers());
    if (!state.versions.is_primary()) {
      co_return make_error(ErrorCode::kNotLeader, "only the primary of shard_id={} reads back",
                           state.identity.shard_id);
    }
    std::vector<StoredFile> files;
    for (const StoredLayerEntry& entry : state.get_layers()->layers) {
      append_files(files, entry.layer);
    }
    std::erase_if(files, [&](const StoredFile& stored) {
      return stored.file->get_damage() == nullptr && stored.file->is_read_back(attempt_id);
    });
    if (files.empty()) co_return {};
    const auto is_damaged = [](const StoredFile& stored) {
      return stored.file->get_damage() != nullptr;
    };
    if (std::ranges::all_of(files, is_damaged)) {
      state.check_damage();  // Another shard of the worker can have marked a shared file.
      co_return make_error(ErrorCode::kUnavailable, "object={} awaits its repair",
                           files.front().info->name);
    }
    std::erase_if(files, [&](const StoredFile& stored) {
      return is_damaged(stored) || !stored.file->is_uploaded();
    });
    Runtime& runtime = state.context.runtime;
    // The upload of a shared file can finish without a notification.
    if (files.empty()) co_await state.changed.wait_until(runtime.get_time() + 1s);
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        runtime, files.size(), JobBudgets::kConcurrentReadBackCount,
        [&](size_t index) { return read_back_or_start_repair(state, files[index], attempt_id); }));
  }
}

// Until then, the next primary would use the damaged layer that a repair has replaced.
Task<Status> wait_for_publication(StoreState& state, uint64_t edit_count) {
  const TimePoint deadline = state.context.runtime.get_time() + state.context.options.flush_timeout;
  while (state.versions.is_primary()) {
    if (state.versions.is_published(edit_count)) co_return {};
    if (!co_await state.changed.wait_until(deadline)) break;
  }
  co_return make_error(ErrorCode::kUnavailable, "shard_id={} has not published its layers",
                       state.identity.shard_id);
}

}  // namespace

Task<Status> read_back_expiring_layers(StoreState& state, LogRelease release) {
  ++state.running_job_count;
  const absl::Cleanup end_job = [&state] { --state.running_job_count; };
  // A primary without a term can have missed the last manifest of its predecessor.
  if (state.versions.get_writer_term() == 0) CO_RETURN_IF_ERROR(co_await state.refresh_pointer());
  const auto append_files = [&](std::vector<StoredFile>& files, const LayerPtr& layer) {
    if (loses_first_entry(layer->info, release, state.host.is_branch())) {
      append_all_files(files, layer);
    }
  };
  CO_RETURN_IF_ERROR(co_await read_back_files(state, release.attempt_id, append_files));
  // A branch's new layers need no ancestor's log, and a full store would never take them.
  const bool is_inherited = state.host.is_branch() && release.end_index == kInheritedLogIndex + 1;
  CO_RETURN_IF_ERROR(co_await wait_for_publication(
      state, is_inherited ? state.versions.get_last_replacement_count()
                          : state.versions.get_edit_count()));
  // A rewind also ends that wait, and restores the replaced layers.
  co_return co_await read_back_files(state, release.attempt_id, append_files);
}

Task<Status> read_back_duplicates(StoreState& state, Lsn target_lsn) {
  return read_back_files(state, 0, [&state, target_lsn](auto& files, const LayerPtr& layer) {
    append_duplicates(files, layer, state.versions.get_prepared_lsn(), target_lsn);
  });
}

Task<Status> read_back_output(StoreState& state, LayerPtr output) {
  StorageContext& context = state.context;
  while (true) {  // A preparation can advance during the reads.
    const Lsn prepared_lsn = std::max(
        {state.versions.get_prepared_lsn(), state.get_pointer().prepared_lsn, state.retention_lsn});
    std::vector<StoredFile> files;
    if (output->info.start_lsn < prepared_lsn ||
        (state.host.is_branch() && output->info.start_index < kInheritedLogIndex)) {
      append_all_files(files, output);
    } else if (prepared_lsn != Lsn{}) {
      append_duplicates(files, output, {}, prepared_lsn);
    }
    std::erase_if(files, [](const StoredFile& stored) { return stored.file->is_read_back(0); });
    if (files.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        context.runtime, files.size(), JobBudgets::kConcurrentReadBackCount,
        [&](size_t index) { return read_back_file(context, files[index], 0); }));
  }
}

}  // namespace pagestore::storage
