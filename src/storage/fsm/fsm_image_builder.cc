#include "storage/fsm/fsm_image_builder.h"

#include <algorithm>

#include "runtime/concurrency.h"

namespace pagestore::storage {
namespace {

constexpr size_t kMaxRequestedKeyCount = 16384;
constexpr size_t kMaxRequestedLsnCount = 1024;
constexpr size_t kConcurrentKeyCount = 4;
// Of one key. An image waits for several iterations of the event loop, which the reads of a key
// without recent images lengthen. One image at a time would then never catch up with the log.
constexpr size_t kConcurrentLsnCount = 4;
constexpr Duration kMaxRetryDelay = 2s;

}  // namespace

void FsmImageBuilder::count_piece(const Piece& piece, Lsn batch_end_lsn) {
  uint32_t& count = piece_counts_[piece.key];
  if (is_truncation(piece.kind)) {
    count = 0;
    return request_image(piece.key, piece.lsn);
  }
  count = is_base(piece.kind) ? 0 : count + 1;
  if (count < state_.context.options.dependent_image_piece_count) return;
  count = 0;
  request_image(piece.key, batch_end_lsn);
}

// Each read of a lagging key would otherwise add to the backlog that it suffers from.
void FsmImageBuilder::report_long_chain(const PageKey& key) {
  if (!requested_lsns_.contains(key)) request_image(key, state_.get_position().lsn);
}

void FsmImageBuilder::request_image(const PageKey& key, Lsn lsn) {
  if (lsn == Lsn{} ||
      (requested_lsns_.size() >= kMaxRequestedKeyCount && !requested_lsns_.contains(key))) {
    return;
  }
  std::vector<Lsn>& lsns = requested_lsns_[key];
  // An image resolves the truncations below it too.
  if (!lsns.empty() && lsns.back() >= lsn) return;
  if (lsns.size() == kMaxRequestedLsnCount) lsns.pop_back();
  lsns.push_back(lsn);
  if (!std::exchange(has_task_, true)) tasks_.spawn(run_rounds());
}

Task<> FsmImageBuilder::run_rounds() {
  Runtime& runtime = state_.context.runtime;
  Backoff backoff(runtime, state_.context.options.dependent_image_interval, kMaxRetryDelay);
  while (!requested_lsns_.empty()) {
    co_await backoff.sleep();
    std::vector<PageKey> keys;
    for (const auto& [key, lsns] : requested_lsns_) keys.push_back(key);
    has_failed_image_ = false;
    (void)co_await run_concurrently(runtime, keys.size(), kConcurrentKeyCount,
                                    [&](size_t index) { return build_images(keys[index]); });
    if (!has_failed_image_) backoff.reset();
  }
  has_task_ = false;
}

Task<Status> FsmImageBuilder::build_images(PageKey key) {
  const std::vector<Lsn> lsns = requested_lsns_[key];
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto build_requested_image = [&](size_t index) -> Task<Status> {
    const Status status = co_await build_image(key, lsns[index]);
    if (!status && is_transient(status.error().code)) co_return status;
    std::erase(requested_lsns_[key], lsns[index]);
    co_return {};
  };
  const Status status = co_await run_concurrently(state_.context.runtime, lsns.size(),
                                                  kConcurrentLsnCount, build_requested_image);
  has_failed_image_ |= !status;
  if (requested_lsns_[key].empty()) requested_lsns_.erase(key);
  co_return {};
}

Task<Status> FsmImageBuilder::build_image(PageKey key, Lsn lsn) {
  co_await state_.context.background_slicer.wait_for_turn();
  // After a rewind, the pieces are counted again.
  if (lsn < state_.versions.get_prepared_lsn() || lsn > state_.get_position().lsn) co_return {};
  CO_ASSIGN_OR_RETURN(ValuePtr value, co_await state_.read_layers<ValuePtr>(
                                          [&](const LayerSet& layers) {
                                            if (lsn > state_.get_position().lsn) {
                                              return state_.refuse_future_lsn<ValuePtr>(lsn);
                                            }
                                            return state_.read_version(layers, key, lsn, true,
                                                                       {.is_background = true});
                                          },
                                          /*omits_memory_layers=*/true));
  state_.add_image(key, lsn, std::move(value));
  state_.context.metrics.dependent_images.Increment();
  co_return {};
}

}  // namespace pagestore::storage
