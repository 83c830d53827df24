#include "storage/repair/read_back.h"

#include "runtime/concurrency.h"
#include "storage/repair/file_check.h"

namespace pagestore::storage {
namespace {

// The log is released in whole archive objects, so a layer can be about to expire at several
// targets in a row. A read-back also counts for the further targets within this time.
constexpr Duration kReadBackValidity = 1min;

struct StoredFile {
  LayerPtr layer;
  LayerFile* file = nullptr;
  const FileInfo* info = nullptr;
  // False for a duplicate of images, which is read only once.
  bool replaces_log = false;
};

// Appends the files of layer that have no other source once retention has reached target_lsn.
void append_required_files(std::vector<StoredFile>& files, const LayerPtr& layer, Lsn target_lsn) {
  const LayerInfo& info = layer->info;
  const bool replaces_log = info.start_lsn < target_lsn;
  size_t index = replaces_log ? 0 : info.files.size();
  const auto append_file = [&](const FileInfo& file) {
    files.push_back({layer, layer->files[index++].get(), &file, replaces_log});
  };
  if (replaces_log) {
    info.visit_files(append_file);
  } else if (info.duplicate_files && info.min_lsn <= target_lsn && target_lsn != Lsn{}) {
    std::ranges::for_each(*info.duplicate_files, append_file);
  }
}

bool is_read_back(const StoredFile& stored, Lsn target_lsn, TimePoint start_time) {
  const std::optional<ReadBack>& last = stored.file->get_last_read_back();
  return last && (!stored.replaces_log || last->target_lsn >= target_lsn ||
                  last->time + kReadBackValidity > start_time);
}

Task<Status> read_back_file(StorageContext& context, StoredFile stored, Lsn target_lsn) {
  CO_RETURN_IF_ERROR(co_await verify_stored_file(context, *stored.file, *stored.info,
                                                 context.read_back_pacer, FileCheck::kReadBack));
  context.metrics.read_back_bytes.Increment(static_cast<double>(stored.info->byte_count));
  stored.file->set_last_read_back({target_lsn, context.runtime.get_time()});
  co_return {};
}

Task<Status> read_back_or_start_repair(StoreState& state, uint64_t writer_term, StoredFile stored,
                                       Lsn target_lsn) {
  CO_RETURN_IF_ERROR(state.versions.check_writer(writer_term));
  if (!has_layer(state, stored.layer) || stored.layer->is_damaged()) co_return {};
  const Status status = co_await read_back_file(state.context, stored, target_lsn);
  if (status) co_return {};
  co_return co_await start_file_repair(state, stored.layer, *stored.file, status.error());
}

}  // namespace

Task<Status> read_back_expiring_layers(StoreState& state, uint64_t writer_term, Lsn target_lsn) {
  Runtime& runtime = state.context.runtime;
  const TimePoint start_time = runtime.get_time();
  if (state.get_layers()->layers.empty()) co_return {};
  CO_ASSIGN_OR_RETURN(const uint64_t first_log_index, co_await state.host.load_first_log_index());
  while (true) {
    CO_RETURN_IF_ERROR(state.versions.check_writer(writer_term));
    std::vector<StoredFile> files;
    state.is_log_released = true;
    for (const StoredLayerEntry& entry : state.get_layers()->layers) {
      if (entry.layer->info.start_index + 1 < first_log_index) continue;
      state.is_log_released = false;
      append_required_files(files, entry.layer, target_lsn);
    }
    std::erase_if(files, [&](const StoredFile& stored) {
      return !stored.layer->is_damaged() && is_read_back(stored, target_lsn, start_time);
    });
    if (files.empty()) co_return {};
    std::erase_if(files, [](const StoredFile& stored) {
      return stored.layer->is_damaged() || !stored.file->is_uploaded();
    });
    if (files.empty()) {
      state.check_damage();  // Another shard of the worker can have marked a shared file.
      // For the same reason, an upload can finish without a notification.
      co_await state.changed.wait_until(runtime.get_time() + 1s);
      continue;
    }
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        runtime, files.size(), StorageContext::kConcurrentReadBackCount, [&](size_t index) {
          return read_back_or_start_repair(state, writer_term, files[index], target_lsn);
        }));
  }
}

Task<Status> read_back_output(StoreState& state, LayerPtr output) {
  StorageContext& context = state.context;
  while (true) {  // A preparation can advance during the reads.
    const Lsn prepared_lsn = std::max(
        {state.versions.get_prepared_lsn(), state.get_pointer().prepared_lsn, state.retention_lsn});
    std::vector<StoredFile> files;
    append_required_files(files, output, prepared_lsn);
    std::erase_if(files, [](const StoredFile& stored) {
      return stored.file->get_last_read_back().has_value();
    });
    if (files.empty()) co_return {};
    CO_RETURN_IF_ERROR(co_await run_concurrently(
        context.runtime, files.size(), StorageContext::kConcurrentReadBackCount,
        [&](size_t index) { return read_back_file(context, files[index], prepared_lsn); }));
  }
}

}  // namespace pagestore::storage
