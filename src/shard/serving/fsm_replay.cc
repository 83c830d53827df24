#include "shard/serving/fsm_replay.h"

#include <algorithm>
#include <bitset>

#include "storage/format/fsm_entry.h"

namespace pagestore {
namespace {

constexpr size_t kMaxLeavesPerRead = 64;

// Consecutive kFsmCandidate pieces.
struct CandidateRun {
  size_t piece_count = 0;
  std::vector<uint16_t> slots;  // Distinct, as are the groups.
  std::vector<PageKey> slot_groups;
};

// Returns the run at the start of pieces, which may be empty.
Result<CandidateRun> read_candidate_run(std::span<const Piece> pieces, uint32_t stripe_size_pages) {
  std::bitset<postgres::kSlotsPerFsmPage> seen_slots;
  std::bitset<postgres::kSlotsPerFsmPage> seen_groups;
  CandidateRun run;
  for (const Piece& piece : pieces) {
    if (piece.kind != PieceKind::kFsmCandidate) break;
    ++run.piece_count;
    ASSIGN_OR_RETURN(const BlockNumber heap_block, read_block_payload(piece));
    const uint16_t slot = heap_block % postgres::kSlotsPerFsmPage;
    if (seen_slots[slot]) continue;
    seen_slots[slot] = true;
    run.slots.push_back(slot);
    const PageKey group =
        storage::get_slot_group({piece.key.relation, Fork::kMain, heap_block}, stripe_size_pages);
    const size_t first_slot = group.block % postgres::kSlotsPerFsmPage;
    if (!seen_groups[first_slot]) run.slot_groups.push_back(group);
    seen_groups[first_slot] = true;
  }
  return run;
}

// Applies the updates of the run's heap pages in (after_lsn, lsn], with one request to each owner.
Task<Status> apply_updates(FsmReplayContext context, CandidateRun run, Lsn after_lsn, Lsn lsn,
                           Value& value) {
  // A page that a base backup copied in mid-write remembers overwritten values in its inner nodes.
  const bool needs_order = value.page && !postgres::is_fsm_tree_consistent(*value.page);
  FsmUpdateFilter filter{.after_lsn = after_lsn,
                         .slots = std::move(run.slots),
                         .includes_overwritten = needs_order,
                         .is_background = context.options.is_background};
  CO_ASSIGN_OR_RETURN(const auto replies, co_await context.database.get_fsm_updates(
                                              std::move(run.slot_groups), std::move(filter), lsn,
                                              context.options.deadline));
  std::vector<FsmSlotUpdate> updates;
  for (const auto& reply : replies) updates.insert(updates.end(), reply.begin(), reply.end());
  if (needs_order) std::ranges::sort(updates, {}, &FsmSlotUpdate::lsn);
  if (!updates.empty() && !value.page) value.page.emplace();
  for (const FsmSlotUpdate& update : updates) {
    postgres::set_fsm_leaf_slot(*value.page, update.heap_block, update.value);
  }
  co_return {};
}

Task<Status> apply_upper_tail(FsmReplayContext context, const Piece& piece, Value& value) {
  CO_ASSIGN_OR_RETURN(const BlockNumber heap_block_count, read_block_payload(piece));
  const ForkId fork_id = piece.key.get_fork_id();
  const BlockNumber leaf_block = postgres::get_fsm_leaf_block(heap_block_count);
  CO_ASSIGN_OR_RETURN(
      const ForkSize previous_size,
      co_await context.database.get_size(fork_id, piece.lsn - 1, {}, context.options.deadline));
  if (previous_size.block_count <= leaf_block) co_return {};

  const BlockNumber child_block = piece.key.block == postgres::kFsmRootBlock
                                      ? postgres::get_fsm_middle_block(heap_block_count)
                                      : leaf_block;
  CO_ASSIGN_OR_RETURN(const PageData child,
                      co_await context.database.get_page(make_page_key(fork_id, child_block),
                                                         piece.lsn, {}, context.options.deadline));
  const uint8_t child_value = postgres::get_fsm_root_value(load<Page>(child.bytes.data()));
  if (!value.page) value.page.emplace();
  postgres::truncate_fsm_upper_page(*value.page, piece.key.block, heap_block_count, child_value);
  co_return {};
}

Task<Status> apply_other_piece(FsmReplayContext context, const Piece& piece, Value& value) {
  if (piece.kind == PieceKind::kFsmUpperTail) {
    co_return co_await apply_upper_tail(context, piece, value);
  }
  // Truncation hides the pages that show how long the fork was, so its size is resolved first.
  if (piece.kind == PieceKind::kSizeTruncation) {
    CO_ASSIGN_OR_RETURN(value.size,
                        co_await resolve_fork_size(context, piece.key.get_fork_id(), value.size,
                                                   value.candidate_block_count, piece.lsn - 1));
  }
  co_return apply_pieces({&piece, 1}, value);
}

}  // namespace

Task<Status> apply_fsm_pieces(FsmReplayContext context, PageKey key, std::span<const Piece> pieces,
                              Lsn lsn, Value& value) {
  while (!pieces.empty()) {
    CO_ASSIGN_OR_RETURN(
        CandidateRun run,
        read_candidate_run(pieces, context.database.get_route().map.stripe_size_pages));
    const size_t piece_count = run.piece_count;
    Status status;
    if (piece_count == 0) {
      status = co_await apply_other_piece(context, pieces.front(), value);
    } else {
      const Lsn end_lsn = piece_count < pieces.size() ? pieces[piece_count].lsn - 1 : lsn;
      status =
          co_await apply_updates(context, std::move(run), pieces.front().lsn - 1, end_lsn, value);
    }
    if (!status) {
      // Retention passes a piece only after an image has replaced it, which a retry finds.
      const ErrorCode code = status.error().code;
      co_return make_error(code == ErrorCode::kLsnTooOld ? ErrorCode::kUnavailable : code,
                           status.error().reason, "cannot resolve key={} at lsn={}: {}", key, lsn,
                           status.error());
    }
    pieces = pieces.subspan(std::max<size_t>(piece_count, 1));
  }
  co_return {};
}

Task<Status> check_fsm_leaf_evidence(FsmReplayContext context, PageKey leaf_key,
                                     Lsn history_start_lsn, Lsn lsn) {
  constexpr uint64_t kSlotCount = postgres::kSlotsPerFsmPage;
  // The root precedes the first middle page, and each middle page precedes its leaves.
  const uint64_t leaf_index = leaf_key.block - 2 - (leaf_key.block - 2) / (kSlotCount + 1);
  PageKey heap_key{leaf_key.relation, Fork::kMain, 0};
  CO_ASSIGN_OR_RETURN(const ForkSize size,
                      co_await context.database.get_size(heap_key.get_fork_id(), lsn, {},
                                                         context.options.deadline));
  const uint64_t stripe_size = context.database.get_route().map.stripe_size_pages;
  const uint64_t end_block = std::min<uint64_t>((leaf_index + 1) * kSlotCount, size.block_count);
  std::vector<PageKey> slot_groups;
  for (uint64_t block = leaf_index * kSlotCount; block < end_block;
       block += stripe_size - block % stripe_size) {
    heap_key.block = static_cast<BlockNumber>(block);
    slot_groups.push_back(heap_key);
  }
  if (slot_groups.empty()) co_return {};
  CO_RETURN_IF_ERROR(co_await context.database.get_fsm_updates(
      std::move(slot_groups), {.after_lsn = history_start_lsn, .checks_evidence_only = true}, lsn,
      context.options.deadline));
  co_return {};
}

Task<Result<ForkSize>> resolve_fork_size(FsmReplayContext context, ForkId fork_id, ForkSize size,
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
    CO_ASSIGN_OR_RETURN(
        const std::vector<PageData> pages,
        co_await context.database.get_pages(keys, lsn, {}, context.options.deadline));
    for (size_t index = 0; index < keys.size(); ++index) {
      if (pages[index].is_present) co_return ForkSize{true, keys[index].block + 1};
    }
  }
  co_return size;
}

}  // namespace pagestore
