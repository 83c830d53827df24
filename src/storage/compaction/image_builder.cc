#include "storage/compaction/image_builder.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

constexpr size_t kMaxRequestedKeyCount = 512;
// The hottest page needs about 1,000 images a second, also while the thread pool is late.
constexpr size_t kMaxRequestedLsnCount = 1024;
constexpr size_t kMaxConcurrentKeyCount = 256;
// Waking a thread costs as much as preparing many jobs, so each round has one offloaded call.
constexpr Duration kRoundInterval = 2ms;
// A round waits for up to this many intervals while no page has received two images' deltas.
constexpr int kMaxIntervalCount = 10;

}  // namespace

void ImageBuilder::request_image(const PageKey& key, Lsn lsn) {
  if (requested_lsns_.size() >= kMaxRequestedKeyCount && !requested_lsns_.contains(key)) return;
  std::vector<Lsn>& lsns = requested_lsns_[key];
  // A rewind repeats the requests.
  if (!lsns.empty() && lsns.back() >= lsn) return;
  if (lsns.size() == kMaxRequestedLsnCount) lsns.pop_back();
  lsns.push_back(lsn);
  if (!std::exchange(has_round_task_, true)) tasks_.spawn(run_rounds());
}

Task<> ImageBuilder::run_rounds() {
  Runtime& runtime = state_.context.runtime;
  while (!requested_lsns_.empty() || !keys_in_progress_.empty()) {
    for (int interval_count = 0; interval_count < kMaxIntervalCount; ++interval_count) {
      co_await sleep_for(runtime, kRoundInterval);
      if (!prepared_jobs_.empty() || std::ranges::any_of(requested_lsns_, [](const auto& entry) {
            return entry.second.size() > 1;
          })) {
        break;
      }
    }
    for (auto& [key, lsns] : std::exchange(requested_lsns_, {})) {
      if (keys_in_progress_.size() >= kMaxConcurrentKeyCount ||
          !keys_in_progress_.insert(key).second) {
        // Dropping them would leave long chains in the log that a new replica has caught up on.
        std::vector<Lsn>& later_lsns = requested_lsns_[key];
        if (later_lsns.size() + lsns.size() <= kMaxRequestedLsnCount) {
          later_lsns.insert(later_lsns.begin(), lsns.begin(), lsns.end());
        }
        continue;
      }
      tasks_.spawn(prepare_job(key, std::move(lsns)));
      co_await state_.context.background_slicer.wait_for_turn();
    }
    if (prepared_jobs_.empty()) continue;
    const std::vector<Job> jobs =
        co_await run_offloaded(runtime, [jobs = std::exchange(prepared_jobs_, {})]() mutable {
          for (Job& job : jobs) replay_job(job);
          return std::move(jobs);
        });
    for (const Job& job : jobs) {
      co_await state_.context.background_slicer.wait_for_turn();
      add_images(job);
    }
  }
  has_round_task_ = false;
}

Task<> ImageBuilder::prepare_job(PageKey key, std::vector<Lsn> lsns) {
  // A read can request an old LSN while run_rounds holds later ones.
  std::ranges::sort(lsns);
  lsns.erase(std::ranges::unique(lsns).begin(), lsns.end());
  const bool is_loaded = state_.get_layers()->is_loaded || co_await state_.load_layers();
  const LayerSetPtr layers = state_.get_layers();
  const MemoryLayer* const layer = state_.versions.find_active_layer();
  // The flush of a frozen layer adds its own images.
  std::erase_if(lsns, [&](Lsn lsn) {
    return layer == nullptr || lsn <= layer->get_start().lsn || lsn > state_.get_position().lsn;
  });
  if (is_loaded && !lsns.empty()) {
    Lsn base_lsn = std::max({layer->get_start().lsn, layer->find_image_lsn(key, lsns.front()),
                             state_.reader.find_cached_lsn(*layers, key, lsns.front())});
    // A layer that starts during an import lacks the pages that were imported earlier.
    if (layer->get_start().lsn == Lsn{}) base_lsn = lsns.front();
    const auto barrier = layers->find_barrier(key, base_lsn, lsns.back());
    if (barrier && *barrier) base_lsn = (*barrier)->lsn;
    std::erase_if(lsns, [&](Lsn lsn) { return lsn < base_lsn; });
    const MemoryLayer::PieceList pieces = layer->get_pieces(key, lsns.back());
    std::optional<Result<Chain>> base = co_await state_.context.snapshots.run_read(
        *layers, state_.context.runtime.get_time(),
        state_.reader.load_chain(*layers, key, base_lsn));
    if (barrier && base && *base) {
      prepared_jobs_.push_back(
          {key, std::move(lsns), base_lsn, std::move(**base), pieces, layers->memory_layers});
      co_return;
    }
  }
  keys_in_progress_.erase(key);
}

void ImageBuilder::replay_job(Job& job) {
  std::shared_ptr<Value> value = make_initial_value(job.key, job.base).value_or(nullptr);
  if (value && !apply_pieces(job.base.pieces, *value)) value.reset();
  const std::vector<Piece> all_pieces = job.pieces.copy_pieces(job.base_lsn);
  std::span<const Piece> pieces = all_pieces;
  for (const Lsn lsn : job.lsns) {
    const size_t count = std::ranges::upper_bound(pieces, lsn, {}, &Piece::lsn) - pieces.begin();
    if (!value || !apply_pieces(pieces.first(count), *value)) break;
    pieces = pieces.subspan(count);
    seal_value(*value);
    job.images.push_back(
        {lsn == job.lsns.back() ? value : std::make_shared<Value>(*value), lsn, lsn});
  }
  job.base = {};
}

void ImageBuilder::add_images(const Job& job) {
  StorageMetrics& metrics = state_.context.metrics;
  for (const CachedValue& image : job.images) {
    const MemoryLayer* const layer = state_.versions.find_active_layer();
    if (layer == nullptr || image.last_lsn <= layer->get_start().lsn) continue;
    state_.add_image(job.key, image.last_lsn, image.value);
    metrics.ingest_images.Increment();
  }
  if (job.images.size() == job.lsns.size()) {
    state_.reader.cache_value(job.key, job.images.back());
  } else {
    metrics.image_failures.Increment();
    state_.report_event(SuspectVersionEvent{job.key, job.lsns[job.images.size()]});
  }
  keys_in_progress_.erase(job.key);
}

}  // namespace pagestore::storage
