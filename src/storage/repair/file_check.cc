#include "storage/repair/file_check.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

// Of one file. JobBudgets::read_back_permits bounds the files.
constexpr size_t kConcurrentReadBackStepCount = 4;

struct RangeCheck {
  uint32_t crc = 0;
  bool has_equal_copy = true;
};

RangeCheck check_range(const Buffer& stored, const std::vector<CachedChunk>& chunks,
                       uint64_t offset, uint32_t previous_crc) {
  RangeCheck check{compute_crc32c(stored, previous_crc)};
  for (const CachedChunk& chunk : chunks) {
    const bool is_hole =
        chunk.may_be_absent && std::ranges::all_of(chunk.bytes, std::logical_not());
    const size_t start = std::min<size_t>(chunk.offset - offset, stored.size());
    const ByteSpan expected =
        ByteSpan(stored).subspan(start, std::min(chunk.byte_count, stored.size() - start));
    if (is_hole || (chunk.bytes.size() == expected.size() &&
                    std::memcmp(chunk.bytes.data(), expected.data(), expected.size()) == 0)) {
      continue;
    }
    check.has_equal_copy = false;
  }
  return check;
}

Status check_file_version(ByteSpan file_start) {
  ByteReader reader(file_start);
  std::ignore = reader.read_bytes(kLayerFileFormat.magic.size());
  return check_format_version(kLayerFileFormat, reader.read_fixed<uint32_t>());
}

Task<Result<Buffer>> read_step(StorageContext& context, const FileInfo& info, uint64_t offset,
                               size_t step_bytes, ScrubPacer* pacer) {
  const size_t byte_count = std::min<uint64_t>(step_bytes, info.byte_count - offset);
  const IoClass io_class = pacer != nullptr ? IoClass::kBackground : IoClass::kRecovery;
  if (pacer != nullptr) co_await pacer->wait_for_budget(byte_count);
  std::optional<IoScheduler::Permit> permit;
  if (context.disk_cache.reads_in_place()) {
    permit.emplace(
        co_await context.disk_cache.get_device().acquire_bytes(IoClass::kBackground, byte_count));
  }
  co_return co_await context.object_store.get_range(info.name, offset, byte_count, io_class);
}

}  // namespace

Task<Status> verify_stored_file(StorageContext& context, LayerFile& file, FileInfo info,
                                ScrubPacer* pacer) {
  const bool is_scrub = pacer != nullptr;
  const size_t chunk_bytes = context.options.fetch_chunk_bytes;
  const size_t step_bytes =
      is_scrub ? std::max<size_t>(1, ScrubPacer::kStepBytes / chunk_bytes) * chunk_bytes
               : context.options.scan_fetch_bytes;
  std::optional<Semaphore::Permit> permit;
  if (!is_scrub) permit.emplace(co_await context.jobs.read_back_permits.acquire());
  context.object_store.close_object(info.name);
  uint32_t crc = 0;
  Status version_status;
  std::vector<uint64_t> unequal_offsets;
  const size_t max_step_count = is_scrub ? 1 : kConcurrentReadBackStepCount;
  std::deque<Future<Result<Buffer>>> steps;
  uint64_t requested_end = 0;
  TaskGroup tasks;
  for (uint64_t offset = 0; offset < info.byte_count; offset += step_bytes) {
    const size_t byte_count = std::min<uint64_t>(step_bytes, info.byte_count - offset);
    for (; steps.size() < max_step_count && requested_end < info.byte_count;
         requested_end += step_bytes) {
      steps.push_back(start_task(context.runtime, tasks,
                                 read_step(context, info, requested_end, step_bytes, pacer)));
    }
    CO_ASSIGN_OR_RETURN(Buffer stored, co_await steps.front());
    steps.pop_front();
    if (offset == 0) version_status = check_file_version(stored);
    std::vector<CachedChunk> chunks;
    if (is_scrub) chunks = co_await context.disk_cache.read_cached_chunks(file, offset, byte_count);
    const RangeCheck range_check = co_await run_offloaded(
        context.runtime, [stored = std::move(stored), chunks = std::move(chunks), offset, crc] {
          return check_range(stored, chunks, offset, crc);
        });
    crc = range_check.crc;
    if (!range_check.has_equal_copy) unequal_offsets.push_back(offset);
  }
  if (crc != info.crc) {
    context.metrics.object_corruptions.Increment();
    co_return make_error(ErrorCode::kCorruption,
                         "stored layer file fails its CRC: name={} crc={:08x} expected_crc={:08x}",
                         info.name, crc, info.crc);
  }
  CO_RETURN_IF_ERROR(version_status);
  for (const uint64_t offset : unequal_offsets) {
    CO_RETURN_IF_ERROR(co_await context.disk_cache.refetch_range(file, offset, step_bytes));
  }
  co_return {};
}

Task<Status> start_file_repair(StoreState& state, LayerPtr layer, LayerFile& file, Error error) {
  if (!is_damage(error)) co_return Failure(std::move(error));
  // The objects of a primary that has been replaced without its knowledge can be collected.
  if (error.code == ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(co_await state.refresh_pointer());
    if (state.get_layers()->is_loaded && !has_layer(state, layer)) co_return {};
  }
  state.context.disk_cache.mark_damaged(file, error);
  if (state.has_lost_layer()) state.rewind_to_pointer();
  if (state.versions.is_primary() && has_layer(state, layer)) {
    state.context.findings.report_damage(FindingTarget::kStoredLayer, state.identity.database_id,
                                         file.get_name(), error.message);
  }
  state.check_damage();
  co_return {};
}

bool has_layer(const StoreState& state, const LayerPtr& layer) {
  return std::ranges::count(state.get_layers()->layers, layer, &StoredLayerEntry::layer) > 0;
}

}  // namespace pagestore::storage
