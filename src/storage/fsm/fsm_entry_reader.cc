#include "storage/fsm/fsm_entry_reader.h"

#include <algorithm>

#include "runtime/concurrency.h"

namespace pagestore::storage {
namespace {

// Times dependent_image_piece_count, the most entries that a window takes from one layer. A lookup
// that starts at an image of the leaf then needs one window, of at most about 100 microseconds.
constexpr size_t kWindowSizeFactor = 4;
// The layers that are read at once after the ChainBudget has refused a window.
constexpr size_t kMaxUnmeteredReadCount = 4;
// More entries take over 100 microseconds to sort.
constexpr size_t kMaxInlineSortCount = 2048;

// Returns the LSN above which layers have every entry of the group.
Lsn get_unlisted_lsn(const LayerSet& layers, const LayerKey& group_key) {
  Lsn lsn = layers.oldest_lsn;
  for (const StoredLayerEntry& entry : layers.select_live_layers()) {
    lsn = std::max(lsn, entry.layer->info.unlisted_fsm_lsn);
  }
  if (!layers.quarantine) return lsn;
  for (const LostRange& range : layers.quarantine->lost_ranges) {
    if (range.content != LostContent::kPieces) continue;
    if (range.first_key <= group_key && group_key <= range.last_key) {
      lsn = std::max(lsn, range.last_lsn);
    }
  }
  return lsn;
}

// One layer has appended the entries from first_index onwards. If they are too many, that layer can
// have further ones, so the window must start above those.
void limit_window(EntryWindow& window, size_t first_index, size_t max_count) {
  if (window.entries.size() - first_index <= max_count) return;
  window.range.after_lsn =
      std::max(window.range.after_lsn, window.entries[first_index + max_count].lsn);
}

void collect_from_memory(const LayerSet& layers, size_t max_count, EntryWindow& window) {
  for (auto entry = layers.memory_layers.rbegin(); entry != layers.memory_layers.rend(); ++entry) {
    GroupRange range = window.range;
    range.after_lsn = std::max(range.after_lsn, entry->covered_lsn);
    const size_t first_index = window.entries.size();
    entry->layer->get_fsm_updates().collect_entries(range, max_count + 1, window.entries);
    limit_window(window, first_index, max_count);
  }
}

struct LayerRead {
  const Layer* layer = nullptr;
  KeyQuery query;
  bool is_background = false;
  std::optional<std::vector<FsmEntry>> entries;
};

// Leaves read.entries unset if account refuses a charge. account may be null.
Task<Status> read_entries(StorageContext& context, LayerRead& read, ChainBudget::Account* account) {
  if (read.entries) co_return {};
  if (read.is_background) co_await context.background_slicer.wait_for_turn();
  KeyQuery query = read.query;
  query.account = account;
  CO_ASSIGN_OR_RETURN(const LayerVersions versions,
                      co_await read_layer(context, *read.layer, query));
  if (account != nullptr && account->is_refused()) co_return {};
  std::vector<FsmEntry>& entries = read.entries.emplace();
  entries.reserve(versions.pieces.size());
  for (const Piece& piece : versions.pieces) {
    CO_ASSIGN_OR_RETURN(entries.emplace_back(), parse_fsm_entry(piece));
  }
  co_return {};
}

// Sets the entries of each of reads, which is not empty.
Task<Status> read_all_entries(StorageContext& context, std::span<LayerRead> reads) {
  const auto run_reads = [&](size_t max_concurrency, ChainBudget::Account* account) {
    return run_concurrently(
        context.runtime, reads.size(), max_concurrency,
        [&, account](size_t index) { return read_entries(context, reads[index], account); });
  };
  // Waits for permits delay the recovery after an outage.
  if (!context.options.is_under_memory_pressure())
    co_return co_await run_reads(reads.size(), nullptr);
  {
    ChainBudget::Account account(context.chain_budget);
    CO_RETURN_IF_ERROR(co_await run_reads(reads.size(), &account));
    if (!account.is_refused()) co_return {};
  }
  const auto permit = co_await context.chain_budget.acquire_permit();
  co_return co_await run_reads(kMaxUnmeteredReadCount, nullptr);
}

bool has_read_layer(const EntryWindow& window, const LayerPtr& layer) {
  return std::ranges::any_of(window.read_layers, [&](const std::weak_ptr<const Layer>& other) {
    return !other.owner_before(layer) && !layer.owner_before(other);
  });
}

Task<Status> collect_from_files(StorageContext& context, const LayerSet& layers, KeyQuery query,
                                EntryWindow& window) {
  std::vector<LayerRead> reads;
  for (const StoredLayerEntry& entry : layers.select_live_layers()) {
    if (!entry.overlaps(window.range.after_lsn, query.lsn)) continue;
    if (has_read_layer(window, entry.layer)) continue;
    window.read_layers.emplace_back(entry.layer);
    context.metrics.layer_probes.Increment();
    if (!find_cached_leaf(context, *entry.layer, query).may_have_key(query)) continue;
    query.after_lsn = std::max(window.range.after_lsn, entry.covered_lsn);
    reads.push_back({entry.layer.get(), query, window.is_background});
  }
  if (reads.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await read_all_entries(context, reads));
  for (const LayerRead& read : reads) {
    const size_t first_index = window.entries.size();
    window.entries.insert(window.entries.end(), read.entries->begin(), read.entries->end());
    limit_window(window, first_index, query.max_piece_count);
  }
  co_return {};
}

// Of two entries at one LSN, the resolved one is first.
constexpr auto kEntryOrder = [](const FsmEntry& left, const FsmEntry& right) {
  return std::tie(right.lsn, left.outcome) < std::tie(left.lsn, right.outcome);
};

std::vector<FsmEntry> sort_entries(std::vector<FsmEntry> entries) {
  std::ranges::sort(entries, kEntryOrder);
  return entries;
}

Task<> finish_window(Runtime& runtime, const LayerSet& layers, EntryWindow& window) {
  std::vector<FsmEntry>& entries = window.entries;
  std::erase_if(entries,
                [&](const FsmEntry& entry) { return entry.lsn <= window.range.after_lsn; });
  if (!std::ranges::is_sorted(entries, kEntryOrder)) {
    if (window.is_background && entries.size() > kMaxInlineSortCount) {
      entries = co_await run_offloaded(runtime, [unsorted = std::move(entries)]() mutable {
        return sort_entries(std::move(unsorted));
      });
    } else {
      entries = sort_entries(std::move(entries));
    }
  }
  entries.erase(std::ranges::unique(entries, {}, &FsmEntry::lsn).begin(), entries.end());
  if (!layers.quarantine) co_return;
  for (FsmEntry& entry : entries) {
    const PageKey key{window.range.group.relation, Fork::kMain, entry.heap_block};
    if (has_failed_by(layers, key, entry.lsn)) entry.outcome = FsmOutcome::kUnresolved;
  }
}

Task<Result<EntryWindow>> collect_window(StoreState& state, const LayerSet& layers,
                                         GroupRange range,
                                         std::span<const std::weak_ptr<const Layer>> skipped_layers,
                                         bool is_background) {
  if (is_background) co_await state.context.background_slicer.wait_for_turn();
  const KeyQuery query{
      .key = make_group_layer_key(range.group, state.identity.stripe_size_pages),
      .key_hash = compute_key_hash(range.group),
      .lsn = range.lsn,
      .max_piece_count = kWindowSizeFactor * state.context.options.dependent_image_piece_count,
      .database_id = state.identity.database_id};
  const Lsn unlisted_lsn = get_unlisted_lsn(layers, query.key);
  EntryWindow window{
      .range = range, .is_listed = range.lsn > unlisted_lsn, .is_background = is_background};
  if (!window.is_listed) co_return window;
  window.range.after_lsn = std::max(range.after_lsn, unlisted_lsn);
  window.read_layers.assign(skipped_layers.begin(), skipped_layers.end());
  collect_from_memory(layers, query.max_piece_count, window);
  CO_RETURN_IF_ERROR(co_await collect_from_files(state.context, layers, query, window));
  co_await finish_window(state.context.runtime, layers, window);
  co_return window;
}

Task<Result<EntryWindow>> read_window(StoreState& state, GroupRange range,
                                      std::span<const std::weak_ptr<const Layer>> skipped_layers,
                                      bool is_background) {
  return state.read_layers<EntryWindow>([=, &state](const LayerSet& layers) {
    if (range.lsn > state.get_position().lsn) {
      return state.refuse_future_lsn<EntryWindow>(range.lsn);
    }
    return collect_window(state, layers, range, skipped_layers, is_background);
  });
}

}  // namespace

Task<Result<EntryWindow>> read_entry_window(StoreState& state, GroupRange range,
                                            bool is_background) {
  return read_window(state, range, {}, is_background);
}

Task<Status> refresh_entry_window(StoreState& state, EntryWindow& window) {
  // A merge can have joined entries that are too many for one window.
  GroupRange range = window.range;
  for (auto entry = window.entries.begin(); range.lsn > range.after_lsn;) {
    CO_ASSIGN_OR_RETURN(
        const EntryWindow current,
        co_await read_window(state, range, window.read_layers, window.is_background));
    for (const FsmEntry& current_entry : current.entries) {
      while (entry != window.entries.end() && entry->lsn > current_entry.lsn) ++entry;
      if (entry != window.entries.end() && entry->lsn == current_entry.lsn &&
          !entry->is_resolved()) {
        entry->outcome = current_entry.outcome;
      }
    }
    if (range.lsn == window.range.lsn && current.range.after_lsn == range.after_lsn) {
      window.read_layers = current.read_layers;
    }
    range.lsn = current.range.after_lsn;
  }
  co_return {};
}

bool has_failed_by(const LayerSet& layers, const PageKey& key, Lsn lsn) {
  static const Value value_without_base;
  return !layers.check_value(key, lsn, value_without_base);
}

bool resolve_in_memory(const LayerSet& layers, const PageKey& group, const FsmEntry& entry) {
  return std::ranges::any_of(layers.memory_layers, [&](const MemoryLayerEntry& memory) {
    return entry.lsn > memory.covered_lsn &&
           memory.layer->get_fsm_updates().resolve_entry(group, entry);
  });
}

void store_resolved_entries(StoreState& state, const PageKey& group,
                            std::span<const FsmEntry> entries) {
  const LayerSetPtr layers = state.get_layers();
  bool has_late_entry = false;
  for (const FsmEntry& entry : entries) {
    if (entry.lsn <= layers->oldest_lsn || entry.lsn > state.get_position().lsn ||
        resolve_in_memory(*layers, group, entry)) {
      continue;
    }
    state.versions.get_active_layer().add_late_fsm_entry(group, entry);
    has_late_entry = true;
  }
  if (!has_late_entry) return;
  state.finish_insertion();
  state.on_change();
}

}  // namespace pagestore::storage
