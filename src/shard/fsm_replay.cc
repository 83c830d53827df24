#include "shard/fsm_replay.h"

#include <algorithm>
#include <bitset>

#include "postgres/free_space_map.h"

namespace pagestore {
namespace {

// These bound the work between two polls of the event loop.
constexpr size_t kPiecesPerStep = 256;
constexpr size_t kKeysPerStep = 256;
// The smallest request of a read that has one in flight, and a background read's pause after it.
constexpr size_t kMinPacedKeyCount = 8;
constexpr Duration kPausePerReplay = 500us;
constexpr size_t kMaxLeavesPerRead = 64;

struct SlotUpdate {
  BlockNumber heap_block = 0;
  FsmUpdate update;
};

// Consecutive kFsmCandidate pieces.
struct CandidateRun {
  size_t piece_count = 0;
  std::vector<PageKey> heap_keys;  // Distinct.
};

// Returns the run at the start of pieces, which may be empty.
Task<Result<CandidateRun>> read_candidate_run(Scheduler& scheduler, std::span<const Piece> pieces) {
  std::bitset<postgres::kSlotsPerFsmPage> seen_slots;
  CandidateRun run;
  for (const Piece& piece : pieces) {
    if (piece.kind != PieceKind::kFsmCandidate) break;
    CO_ASSIGN_OR_RETURN(const BlockNumber heap_block, read_block_payload(piece));
    const size_t slot = heap_block % postgres::kSlotsPerFsmPage;
    if (!seen_slots[slot]) run.heap_keys.push_back({piece.key.relation, Fork::kMain, heap_block});
    seen_slots[slot] = true;
    if (++run.piece_count % kPiecesPerStep == 0) co_await yield_to_io(scheduler);
  }
  co_return run;
}

// Appends the updates among replies, and returns the number of pages that were replayed.
size_t collect_updates(std::span<const PageKey> keys, std::span<const FsmUpdateReply> replies,
                       std::vector<SlotUpdate>& updates) {
  for (size_t index = 0; index < replies.size(); ++index) {
    if (replies[index].update) updates.push_back({keys[index].block, *replies[index].update});
  }
  return std::ranges::count(replies, true, &FsmUpdateReply::is_replayed);
}

// These return the last update in (after_lsn, lsn] of each of keys that has one.
Task<Result<std::vector<SlotUpdate>>> fetch_updates_at_once(FsmReplayContext context,
                                                            std::span<const PageKey> keys,
                                                            Lsn after_lsn, Lsn lsn) {
  std::vector<Future<Result<std::vector<FsmUpdateReply>>>> futures;
  TaskGroup tasks;
  for (size_t index = 0; index < keys.size(); index += kKeysPerStep) {
    if (index > 0) co_await yield_to_io(context.scheduler);
    const auto part = keys.subspan(index, std::min(kKeysPerStep, keys.size() - index));
    futures.push_back(
        start_task(context.scheduler, tasks,
                   context.database.get_fsm_updates({part.begin(), part.end()}, after_lsn, lsn)));
  }
  std::vector<SlotUpdate> updates;
  for (auto& future : futures) {
    CO_ASSIGN_OR_RETURN(const auto replies, co_await future);
    collect_updates(keys, replies, updates);
    keys = keys.subspan(replies.size());
  }
  co_return updates;
}

// The requests grow while the heap owners answer them without replay.
Task<Result<std::vector<SlotUpdate>>> fetch_updates_paced(FsmReplayContext context,
                                                          std::span<const PageKey> keys,
                                                          Lsn after_lsn, Lsn lsn) {
  std::vector<SlotUpdate> updates;
  for (size_t step_key_count = kMinPacedKeyCount; !keys.empty();) {
    const auto part = keys.first(std::min(step_key_count, keys.size()));
    CO_ASSIGN_OR_RETURN(const auto replies, co_await context.database.get_fsm_updates(
                                                {part.begin(), part.end()}, after_lsn, lsn));
    const size_t replay_count = collect_updates(part, replies, updates);
    keys = keys.subspan(part.size());
    step_key_count =
        std::clamp(replay_count < kMinPacedKeyCount / 2 ? 2 * step_key_count : step_key_count / 4,
                   kMinPacedKeyCount, kKeysPerStep);
    // With pauses, retention could not keep up with the log after a split.
    if (context.priority == ReadPriority::kRetention) continue;
    co_await sleep_for(context.scheduler, replay_count * kPausePerReplay);
  }
  co_return updates;
}

// Extends updates, which hold the last one of each heap block, by all earlier ones.
Task<Status> add_earlier_updates(Database& database, RelationId relation, Lsn after_lsn,
                                 std::vector<SlotUpdate>& updates) {
  for (size_t index = 0; index < updates.size(); ++index) {
    const SlotUpdate later = updates[index];
    const PageKey key{relation, Fork::kMain, later.heap_block};
    CO_ASSIGN_OR_RETURN(const auto earlier,
                        co_await database.get_fsm_updates({key}, after_lsn, later.update.lsn - 1));
    collect_updates({&key, 1}, earlier, updates);
  }
  co_return {};
}

// Applies the updates of the heap pages `keys` in (after_lsn, lsn].
Task<Status> apply_updates(FsmReplayContext context, std::span<const PageKey> keys, Lsn after_lsn,
                           Lsn lsn, Value& value) {
  const auto fetch_updates =
      context.priority == ReadPriority::kForeground ? fetch_updates_at_once : fetch_updates_paced;
  CO_ASSIGN_OR_RETURN(std::vector<SlotUpdate> updates,
                      co_await fetch_updates(context, keys, after_lsn, lsn));
  // A page that a base backup copied in mid-write remembers overwritten values in its inner nodes.
  if (value.page && !postgres::is_fsm_tree_consistent(*value.page)) {
    CO_RETURN_IF_ERROR(
        co_await add_earlier_updates(context.database, keys.front().relation, after_lsn, updates));
    std::ranges::sort(updates, {}, [](const SlotUpdate& slot) { return slot.update.lsn; });
  }
  if (!updates.empty() && !value.page) value.page.emplace();
  for (size_t count = 0; const SlotUpdate& slot : updates) {
    postgres::set_fsm_leaf_slot(*value.page, slot.heap_block, slot.update.value);
    if (++count % kKeysPerStep == 0) co_await yield_to_io(context.scheduler);
  }
  co_return {};
}

Task<Status> apply_upper_tail(Database& database, const Piece& piece, Value& value) {
  CO_ASSIGN_OR_RETURN(const BlockNumber heap_block_count, read_block_payload(piece));
  const ForkId fork_id = piece.key.get_fork_id();
  const BlockNumber leaf_block = postgres::get_fsm_leaf_block(heap_block_count);
  CO_ASSIGN_OR_RETURN(const ForkSize previous_size,
                      co_await database.get_size(fork_id, piece.lsn - 1));
  if (previous_size.block_count <= leaf_block) co_return {};

  const BlockNumber child_block = piece.key.block == postgres::kFsmRootBlock
                                      ? postgres::get_fsm_middle_block(heap_block_count)
                                      : leaf_block;
  CO_ASSIGN_OR_RETURN(const PageData child,
                      co_await database.get_page(make_page_key(fork_id, child_block), piece.lsn));
  const uint8_t child_value = postgres::get_fsm_root_value(load<Page>(child.bytes.data()));
  if (!value.page) value.page.emplace();
  postgres::truncate_fsm_upper_page(*value.page, piece.key.block, heap_block_count, child_value);
  co_return {};
}

Task<Status> apply_other_piece(Database& database, const Piece& piece, Value& value) {
  if (piece.kind == PieceKind::kFsmUpperTail) {
    co_return co_await apply_upper_tail(database, piece, value);
  }
  // Truncation hides the pages that show how long the fork was, so its size is resolved first.
  if (piece.kind == PieceKind::kSizeTruncation) {
    CO_ASSIGN_OR_RETURN(value.size,
                        co_await resolve_fork_size(database, piece.key.get_fork_id(), value.size,
                                                   value.candidate_block_count, piece.lsn - 1));
  }
  co_return apply_pieces({&piece, 1}, value);
}

}  // namespace

Task<Status> apply_fsm_pieces(FsmReplayContext context, PageKey key, std::span<const Piece> pieces,
                              Lsn lsn, Value& value) {
  while (!pieces.empty()) {
    CO_ASSIGN_OR_RETURN(const CandidateRun run,
                        co_await read_candidate_run(context.scheduler, pieces));
    Status status;
    if (run.piece_count == 0) {
      status = co_await apply_other_piece(context.database, pieces.front(), value);
    } else {
      const Lsn end_lsn = run.piece_count < pieces.size() ? pieces[run.piece_count].lsn - 1 : lsn;
      status =
          co_await apply_updates(context, run.heap_keys, pieces.front().lsn - 1, end_lsn, value);
    }
    if (!status) {
      // Retention passes a piece only after an image has replaced it, which a retry finds.
      const ErrorCode code = status.error().code;
      co_return make_error(code == ErrorCode::kLsnTooOld ? ErrorCode::kUnavailable : code,
                           "cannot resolve key={} at lsn={}: {}", key, lsn, status.error());
    }
    pieces = pieces.subspan(std::max<size_t>(run.piece_count, 1));
  }
  co_return {};
}

Task<Result<ForkSize>> resolve_fork_size(Database& database, ForkId fork_id, ForkSize size,
                                         BlockNumber candidate_block_count, Lsn lsn) {
  // Only a leaf can extend the fork: an upper page is either logged, or is written by a truncation
  // that finds a leaf behind it. The last leaf is usually present.
  BlockNumber end_block = candidate_block_count;
  for (size_t leaf_count = 1; end_block > size.block_count;
       leaf_count = std::min(4 * leaf_count, kMaxLeavesPerRead)) {
    std::vector<PageKey> keys;
    for (; end_block > size.block_count && keys.size() < leaf_count; --end_block) {
      if (postgres::is_fsm_leaf_block(end_block - 1)) {
        keys.push_back(make_page_key(fork_id, end_block - 1));
      }
    }
    CO_ASSIGN_OR_RETURN(const std::vector<PageData> pages, co_await database.get_pages(keys, lsn));
    for (size_t index = 0; index < keys.size(); ++index) {
      if (pages[index].is_present) co_return ForkSize{true, keys[index].block + 1};
    }
  }
  co_return size;
}

}  // namespace pagestore
