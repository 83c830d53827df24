#include "storage/fsm/fsm_backlog.h"

#include <algorithm>

#include "storage/fsm/fsm_update_finder.h"

namespace pagestore::storage {
namespace {

// One replay of a page resolves all of the entries that it has received in this time.
constexpr Duration kRoundInterval = 20ms;
constexpr Duration kMaxRetryDelay = 2s;

// Returns, for each selected group of blocks, the range of its unresolved entries.
Result<std::vector<GroupRange>> find_unresolved_ranges(const Buffer& blocks,
                                                       KeySelection selection) {
  ASSIGN_OR_RETURN(const Buffer content, decompress_blocks(blocks));
  std::vector<GroupRange> ranges;
  DataBlockReader reader(content);
  for (KeyedPiece item; reader.read(item);) {
    if (!selection.contains(item.key)) continue;
    ASSIGN_OR_RETURN(const FsmEntry entry, parse_fsm_entry(item.piece));
    if (entry.is_resolved()) continue;
    if (ranges.empty() || ranges.back().group != item.piece.key) {
      ranges.push_back({item.piece.key, entry.lsn - 1});
    }
    ranges.back().lsn = entry.lsn;
  }
  if (reader.has_failed()) return make_malformed_block_error();
  return ranges;
}

}  // namespace

FsmBacklog::FsmBacklog(StoreState& state) : state_(state) {
  state.context.fsm_resolver.set_listener(state.get_store_id(),
                                          std::bind_front(&FsmBacklog::add_range, this));
}

FsmBacklog::~FsmBacklog() {
  state_.context.fsm_resolver.set_listener(state_.get_store_id(), nullptr);
}

void FsmBacklog::add_range(const GroupRange& range) {
  GroupRange& queued = ranges_.try_emplace(range.group, range).first->second;
  queued.after_lsn = std::min(queued.after_lsn, range.after_lsn);
  queued.lsn = std::max(queued.lsn, range.lsn);
  if (!has_task_) start_task();
}

LayerPtr FsmBacklog::find_unscanned_layer() const {
  if (!state_.versions.is_primary()) return nullptr;
  for (const StoredLayerEntry& entry : state_.get_layers()->select_live_layers()) {
    const LayerInfo& info = entry.layer->info;
    if (info.unresolved_fsm_entry_count > 0 && info.max_lsn > state_.retention_lsn &&
        std::ranges::count(scanned_layer_names_, info.get_name()) == 0) {
      return entry.layer;
    }
  }
  return nullptr;
}

void FsmBacklog::mark_scanned(const Layer& layer) {
  std::erase_if(scanned_layer_names_, [&](const std::string& name) {
    return std::ranges::none_of(
        state_.get_layers()->select_live_layers(),
        [&](const StoredLayerEntry& entry) { return entry.layer->info.get_name() == name; });
  });
  scanned_layer_names_.push_back(layer.info.get_name());
}

void FsmBacklog::start_task() {
  has_task_ = true;
  tasks_.spawn(run_rounds());
}

Task<> FsmBacklog::run_rounds() {
  Backoff backoff(state_.context.runtime, kRoundInterval, kMaxRetryDelay);
  while (!ranges_.empty() || find_unscanned_layer()) {
    co_await backoff.sleep();
    Status status = co_await resolve_queued_ranges();
    if (const LayerPtr layer = find_unscanned_layer(); status && layer) {
      status = co_await resolve_layer(layer);
      if (!status) state_.check_damage();
      if (status || !is_transient(status.error().code)) mark_scanned(*layer);
    }
    if (status) backoff.reset();
  }
  has_task_ = false;
}

Task<Status> FsmBacklog::resolve_queued_ranges() {
  Status status;
  for (const auto& [group, range] : std::exchange(ranges_, {})) {
    if (status) {
      co_await state_.context.background_slicer.wait_for_turn();
      status = co_await resolve_fsm_entries(state_, range);
    }
    if (!status) add_range(range);
  }
  co_return status;
}

Task<Status> FsmBacklog::resolve_layer(LayerPtr layer) {
  const KeySelection selection{.range = state_.identity.range, .first_class = KeyClass::kFsmEntry};
  LayerScanner scanner(state_.context, std::move(layer), selection, IoClass::kBackground);
  while (true) {
    CO_ASSIGN_OR_RETURN(Buffer blocks, co_await scanner.read_next_blocks());
    if (blocks.empty()) co_return {};
    CO_ASSIGN_OR_RETURN(const std::vector<GroupRange> ranges,
                        co_await run_offloaded(
                            state_.context.runtime,
                            std::bind_front(find_unresolved_ranges, std::move(blocks), selection)));
    for (const GroupRange& range : ranges) add_range(range);
    CO_RETURN_IF_ERROR(co_await resolve_queued_ranges());
  }
}

}  // namespace pagestore::storage
