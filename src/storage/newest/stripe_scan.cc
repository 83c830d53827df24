#include "storage/newest/stripe_scan.h"

#include "runtime/concurrency.h"
#include "storage/compaction/merge_input.h"

namespace pagestore::storage {
namespace {

constexpr size_t kMaxConcurrentIoCount = 16;
// An accelerated step is up to this many times as large. Each step waits for several iterations of
// the event loop, which take milliseconds while misses queue.
constexpr size_t kAccelerationFactor = 8;

// The part of scan_stripe that runs on the thread pool.
struct StripeMerger {
  // Returns true at the end of the stripe.
  Result<bool> run_step(size_t step_bytes) {
    const StripeId& id = builder->get_header().stripe_id;
    KeyedPiece item;
    for (size_t byte_count = 0; byte_count < step_bytes;) {
      const MergeInput::ReadResult result = input.read(item);
      if (result != MergeInput::ReadResult::kPiece || item.key > last_key) {
        RETURN_IF_ERROR(input.get_status());
        if (result == MergeInput::ReadResult::kNeedsBlocks) return false;
        RETURN_IF_ERROR(finish_chain());
        return true;
      }
      byte_count += sizeof(Piece) + item.piece.payload.size();
      if (item.key != key) RETURN_IF_ERROR(finish_chain());
      if (item.key != key || is_base(item.piece.kind)) {
        pieces.clear();
        input.release_buffers();
      }
      key = item.key;
      if (key >= id.first_key) pieces.push_back(item.piece);
    }
    return false;
  }

  Status finish_chain() {
    if (pieces.empty()) return {};
    const RunHeader& header = builder->get_header();
    std::optional<Barrier> barrier;
    for (const auto& barriers : barrier_sets) {
      RETURN_IF_ERROR(
          barriers->find_newest(pieces.front().key, pieces.front().lsn, header.end_lsn, barrier));
    }
    CHECK(!barrier || header.is_base_run());
    if (!barrier) builder->add_chain(header.stripe_id.get_page_index(key), pieces);
    return {};
  }

  MergeInput input;
  std::shared_ptr<RunBuilder> builder;
  LayerKey last_key;
  std::vector<std::shared_ptr<const BarrierSet>> barrier_sets;
  LayerKey key = kMaxLayerKey;
  std::vector<Piece> pieces;
};

}  // namespace

// A barrier that covers a page also covers the later pages of its fork.
bool has_stripe_barrier(const LayerSet& layers, const StripeId& id, uint32_t stripe_size_pages,
                        Lsn after_lsn, Lsn lsn) {
  return layers.may_have_barrier(id.get_last_key(stripe_size_pages).get_page_key(), after_lsn, lsn);
}

Task<Status> scan_stripe(ReadContext& context, const LayerSet& layers, uint32_t stripe_size_pages,
                         Lsn after_lsn, std::shared_ptr<RunBuilder> builder,
                         absl::AnyInvocable<Task<Status>()> finish_step, BuildPacer* pacer) {
  const RunHeader header = builder->get_header();
  const StripeHash hash = header.stripe_id.first_key.get_stripe_hash();
  const KeySelection selection{{hash, hash}, KeyClass::kPage, KeyClass::kPage};
  const auto merger = std::make_shared<StripeMerger>(
      StripeMerger{MergeInput(selection.range, stripe_size_pages), std::move(builder),
                   header.stripe_id.get_last_key(stripe_size_pages)});
  const bool has_barrier =
      has_stripe_barrier(layers, header.stripe_id, stripe_size_pages, after_lsn, header.end_lsn);
  std::vector<LayerScanner> scanners;
  for (const StoredLayerEntry& entry : layers.layers) {
    if (has_barrier) merger->barrier_sets.push_back(entry.layer->barriers);
    if (!entry.overlaps(after_lsn, header.end_lsn)) continue;
    scanners.emplace_back(context, entry.layer, selection);
    merger->input.add_stored_source(std::max(after_lsn, entry.covered_lsn), {});
    merger->input.limit_last_source(selection.range,
                                    std::min(header.end_lsn, entry.layer->info.max_lsn));
  }
  const size_t step_bytes = context.options.merge_step_bytes;
  const size_t min_read_bytes = context.options.scan_read_bytes;
  std::vector<size_t> source_bytes(scanners.size());
  size_t factor = 1;
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto fill_source = [&](size_t index) -> Task<Status> {
    // Only one source has large reads, so that a step's memory does not grow with their count.
    const bool is_largest =
        source_bytes[index] > 0 && source_bytes[index] == std::ranges::max(source_bytes);
    scanners[index].set_read_bytes(min_read_bytes * (is_largest ? factor : 1));
    while (merger->input.needs_blocks(index, step_bytes)) {
      CO_ASSIGN_OR_RETURN(Buffer blocks, co_await scanners[index].read_next_blocks());
      source_bytes[index] += blocks.size();
      merger->input.add_blocks(index, std::move(blocks));
    }
    co_return {};
  };
  for (bool is_finished = false; !is_finished;) {
    factor = pacer != nullptr && pacer->is_accelerated() ? kAccelerationFactor : 1;
    std::vector<Task<Status>> tasks;
    tasks.push_back(finish_step());
    for (size_t index = 0; index < scanners.size(); ++index) {
      if (merger->input.needs_blocks(index, step_bytes)) tasks.push_back(fill_source(index));
    }
    Task<Status> io = run_concurrently(context.runtime, tasks.size(), kMaxConcurrentIoCount,
                                       [&](size_t index) { return std::move(tasks[index]); });
    if (pacer != nullptr) io = pacer->run_io(std::move(io));
    CO_RETURN_IF_ERROR(co_await io);
    auto run_step = [merger, max_bytes = factor * step_bytes] {
      return merger->run_step(max_bytes);
    };
    CO_ASSIGN_OR_RETURN(is_finished, co_await run_offloaded(context.runtime, std::move(run_step)));
  }
  co_return co_await finish_step();
}

Status LayerDivider::fill_extension(StripeExtension& extension) {
  if (!cursor_) {
    cursor_.emplace(*layer_, stripe_size_pages_);
    read_piece();
  }
  const StripeId& id = extension.header.stripe_id;
  const LayerKey last_key = id.get_last_key(stripe_size_pages_);
  RunBuilder builder(extension.header, 0);
  for (std::vector<Piece> pieces; has_item_ && item_.key <= last_key; pieces.clear()) {
    const LayerKey key = item_.key;
    for (; has_item_ && item_.key == key; read_piece()) {
      if (key < id.first_key || item_.piece.lsn <= extension.after_lsn) continue;
      if (is_base(item_.piece.kind)) pieces.clear();
      pieces.push_back(item_.piece);
    }
    builder.add_chain(id.get_page_index(key), pieces);
    // The last one can own the payload of item_.
    if (!image_buffers_.empty())
      image_buffers_.erase(image_buffers_.begin(), image_buffers_.end() - 1);
  }
  if (cursor_->has_corrupt_image()) {
    return make_error(ErrorCode::kCorruption, "image in an in-memory layer fails its CRC");
  }
  extension.set_runs(builder);
  return {};
}

}  // namespace pagestore::storage
