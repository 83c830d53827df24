#include "storage/read/copy_resolver.h"

namespace pagestore::storage {
namespace {

constexpr size_t kCopiesBetweenYields = 64;

// A recursion would have one frame for each copy of a copy, and its cancellation would overflow the
// stack.
Task<Result<ValuePtr>> read_copy_source(Scheduler& scheduler, CopySourceReader& reader,
                                        const LayerSet& layers, PageKey key, Lsn lsn) {
  std::vector<std::pair<DirectoryId, Lsn>> versions;  // Each derives from the next.
  for (size_t copy_count = 1;; ++copy_count) {
    CO_ASSIGN_OR_RETURN(const CopyLink link, co_await reader.find_copy_link(layers, key, lsn));
    if (!link.copy || link.needs_replay) versions.emplace_back(key.relation.directory, lsn);
    if (!link.copy) break;
    if (layers.quarantine) {
      CO_RETURN_IF_ERROR(layers.quarantine->check_history(key, lsn, link.copy->lsn - 1));
    }
    key.relation.directory = link.copy->source;
    lsn = link.copy->lsn;
    if (copy_count % kCopiesBetweenYields == 0) co_await yield_to_io(scheduler);
  }
  ValuePtr value;
  for (; !versions.empty(); versions.pop_back()) {
    std::tie(key.relation.directory, lsn) = versions.back();
    CO_ASSIGN_OR_RETURN(value, co_await reader.read_copied_value(layers, key, lsn, value));
    if (versions.size() % kCopiesBetweenYields == 0) co_await yield_to_io(scheduler);
  }
  co_return value;
}

}  // namespace

Task<Status> resolve_copy(Scheduler& scheduler, CopySourceReader& reader, const LayerSet& layers,
                          PageKey key, Chain& chain, ValuePtr source) {
  if (!chain.barrier || !chain.barrier->is_copy()) co_return {};
  const Barrier copy = *chain.barrier;
  key.relation.directory = copy.source;
  if (!source) {
    CO_ASSIGN_OR_RETURN(source,
                        co_await read_copy_source(scheduler, reader, layers, key, copy.lsn));
  }
  auto value = std::make_shared<Value>(*source);
  value->fsm_update.reset();
  value->source_start_lsn = std::min(source->source_start_lsn, source->history_start_lsn);
  value->history_start_lsn = copy.lsn - 1;
  chain.set_base_value(std::move(value), copy.lsn - 1);
  co_return {};
}

void convert_materialized_copy_to_drop(const LayerSet& layers, Lsn lsn, Chain& chain) {
  if (chain.barrier && chain.barrier->is_copy() && layers.is_materialized(*chain.barrier, lsn)) {
    chain.barrier->kind = PieceKind::kDropDirectory;
  }
}

}  // namespace pagestore::storage
