#include "storage/image_builder.h"

#include <algorithm>

namespace pagestore::storage {
namespace {

constexpr size_t kMaxRequestedKeyCount = 512;
constexpr size_t kMaxRequestedLsnCount = 32;
constexpr size_t kMaxConcurrentKeyCount = 64;
constexpr size_t kKeysBetweenYields = 4;
constexpr size_t kMaxDependentKeyCount = 256;

struct Image {
  Lsn lsn;
  ValuePtr value;
};

// Returns the value at each of lsns that is not below the chain's base, up to the first failure.
std::vector<Image> replay_images(const PageKey& key, const Chain& chain,
                                 std::span<const Lsn> lsns) {
  std::vector<Image> images;
  std::shared_ptr<Value> value = make_initial_value(key, chain).value_or(nullptr);
  std::span<const Piece> pieces = chain.pieces;
  for (const Lsn lsn : lsns) {
    if (lsn < chain.after_lsn || (lsn == chain.after_lsn && lsn != lsns.back())) continue;
    const size_t count = std::ranges::upper_bound(pieces, lsn, {}, &Piece::lsn) - pieces.begin();
    if (!value || !apply_pieces(pieces.first(count), *value)) break;
    pieces = pieces.subspan(count);
    seal_value(*value);
    images.push_back({lsn, lsn == lsns.back() ? value : std::make_shared<Value>(*value)});
  }
  return images;
}

}  // namespace

void ImageBuilder::request_image(const PageKey& key, Lsn lsn) {
  if (requested_lsns_.size() >= kMaxRequestedKeyCount && !requested_lsns_.contains(key)) return;
  std::vector<Lsn>& lsns = requested_lsns_[key];
  if (lsns.size() == kMaxRequestedLsnCount) lsns.pop_back();
  lsns.push_back(lsn);
  start_dispatching();
}

void ImageBuilder::start_dispatching() {
  if (requested_lsns_.empty() || std::exchange(is_dispatching_, true)) return;
  tasks_.spawn(dispatch_requests());
}

Task<> ImageBuilder::dispatch_requests() {
  for (size_t started_count = kKeysBetweenYields; started_count == kKeysBetweenYields;) {
    co_await yield_to_io(state_.context.runtime);
    // The key with the most requests is first, so that a backlog does not delay the hottest page.
    for (started_count = 0;
         started_count < kKeysBetweenYields && keys_in_progress_.size() < kMaxConcurrentKeyCount;
         ++started_count) {
      auto chosen = requested_lsns_.end();
      for (auto entry = requested_lsns_.begin(); entry != requested_lsns_.end(); ++entry) {
        if ((chosen == requested_lsns_.end() || entry->second.size() > chosen->second.size()) &&
            !keys_in_progress_.contains(entry->first)) {
          chosen = entry;
        }
      }
      if (chosen == requested_lsns_.end()) break;
      auto request = requested_lsns_.extract(chosen);
      keys_in_progress_.insert(request.key());
      tasks_.spawn(build_images(request.key(), std::move(request.mapped())));
    }
  }
  is_dispatching_ = false;
}

Task<> ImageBuilder::build_images(PageKey key, std::vector<Lsn> lsns) {
  StorageContext& context = state_.context;
  const Lsn lsn = lsns.back();
  const bool is_loaded = state_.get_layers()->is_loaded || co_await state_.load_layers();
  const LayerSetPtr layers = state_.get_layers();
  Result<Chain> chain = Failure(Error{});
  if (is_loaded && lsn <= state_.position.lsn) {
    // A cached value can be newer than the earlier LSNs.
    chain = co_await state_.reader.load_chain(*layers, key, lsn, lsns.size() == 1);
  }
  if (chain) {
    const std::vector<Image> images = co_await run_offloaded(
        context.runtime, [key, chain = std::move(*chain), lsns = std::move(lsns),
                          payload_owners = layers->memory_layers]() mutable {
          return replay_images(key, std::exchange(chain, {}), lsns);
        });
    for (const Image& image : images) {
      // The flush of a frozen layer adds its own images.
      const MemoryLayer* const layer = state_.find_active_layer();
      if (layer == nullptr || image.lsn <= layer->get_start().lsn) continue;
      state_.add_image(key, image.lsn, image.value);
      context.metrics.ingest_images.Increment();
    }
    if (!images.empty() && images.back().lsn == lsn) {
      state_.reader.cache_value(key, {images.back().value, lsn, lsn});
    } else {
      context.metrics.image_failures.Increment();
    }
  }
  keys_in_progress_.erase(key);
  start_dispatching();
}

void ImageBuilder::count_dependent_piece(const Piece& piece) {
  uint32_t& count = dependent_piece_counts_[piece.key];
  count = is_base(piece.kind) ? 0 : count + 1;
  if (count < state_.context.options.dependent_image_piece_count) return;
  count = 0;
  request_dependent_image(piece.key);
}

void ImageBuilder::request_dependent_image(const PageKey& key) {
  if (dependent_keys_.size() >= kMaxDependentKeyCount ||
      std::ranges::count(dependent_keys_, key) > 0) {
    return;
  }
  dependent_keys_.push_back(key);
  if (dependent_keys_.size() == 1) tasks_.spawn(build_dependent_images());
}

Task<> ImageBuilder::build_dependent_images() {
  while (!dependent_keys_.empty()) {
    co_await sleep_for(state_.context.runtime, state_.context.options.dependent_image_interval);
    const PageKey key = dependent_keys_.front();
    const Lsn lsn = state_.position.lsn;
    dependent_piece_counts_.erase(key);
    if (Result<ValuePtr> value = co_await state_.read_value(key, lsn); value && lsn != Lsn{}) {
      state_.add_image(key, lsn, std::move(*value));
      state_.context.metrics.dependent_images.Increment();
    }
    dependent_keys_.erase(dependent_keys_.begin());
  }
}

}  // namespace pagestore::storage
