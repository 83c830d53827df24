#include "router/router.h"

#include <absl/container/inlined_vector.h>

#include "base/test_hook.h"
#include "postgres/abridged_chunk.h"
#include "postgres/block_change.h"
#include "postgres/free_space_map.h"
#include "postgres/state/state_redo.h"
#include "postgres/visibility_map.h"

namespace pagestore {
namespace {

constexpr size_t kCandidateSlotCount = 512;

bool has_file_operations(const postgres::RecordEffects& effects) {
  return effects.created_fork || effects.truncation || effects.directory_copy ||
         !effects.dropped_relations.empty() || !effects.dropped_directories.empty();
}

PageKey make_vm_key(const postgres::VmClear& clear) {
  return {clear.relation, Fork::kVm, postgres::get_vm_block(clear.heap_block)};
}

}  // namespace

// The digests of the current record of a chunk.
class Router::DigestReader {
 public:
  explicit DigestReader(ByteSpan bytes) : remaining_(bytes) {}

  void advance_to(uint32_t record_index) {
    record_index_ = record_index;
    while (remaining_.size() >= sizeof(RecordDigest) &&
           load<RecordDigest>(remaining_.data()).record_index < record_index) {
      remaining_ = remaining_.subspan(sizeof(RecordDigest));
    }
  }

  // Sets piece.digests in place: a returned optional is loaded just after its parts are stored.
  void attach_digests(uint32_t target, Piece& piece) const {
    for (size_t offset = 0; offset + sizeof(RecordDigest) <= remaining_.size();
         offset += sizeof(RecordDigest)) {
      const auto digest = load<RecordDigest>(remaining_.data() + offset);
      if (digest.record_index != record_index_) return;
      if (digest.target != target) continue;
      piece.digests = load<PageDigests>(&remaining_[offset + offsetof(RecordDigest, digests)]);
      return;
    }
  }

 private:
  ByteSpan remaining_;
  uint32_t record_index_ = 0;
};

Router::Router(uint32_t stripe_size_pages)
    : batches_(stripe_size_pages),
      candidate_slots_(kCandidateSlotCount),
      drops_vm_clears_(is_test_hook_active("defect.router.drop_vm_clears")),
      drops_fsm_candidates_(is_test_hook_active("defect.router.drop_fsm_candidates")) {}

Status Router::add_entry(const LogEntry& entry) {
  if (const auto* wal = entry.find_content<WalChunk>()) return add_wal(entry.start_cursor, *wal);
  if (const auto* import = entry.find_content<ImportChunk>()) add_import(*import);
  return {};
}

void Router::add_import(const ImportChunk& chunk) {
  for (const ImportChunk::ForkSize& size : chunk.sizes) {
    extend_fork(size.fork_id, size.block_count, chunk.lsn);
  }
  for (const ImportChunk::PageRun& run : chunk.runs) {
    Piece piece{.kind = PieceKind::kImportedPage, .key = run.first_key, .lsn = chunk.lsn};
    for (size_t offset = 0; offset + kPageSize <= run.pages.size(); offset += kPageSize) {
      piece.payload = {run.pages.data() + offset, kPageSize};
      batches_.add_piece(piece, batches_.find_owners(piece.key));
      ++piece.key.block;
    }
  }
}

Status Router::add_wal(const postgres::WalCursor& cursor, const WalChunk& chunk) {
  ++candidate_generation_;
  decoder_.start_chunk(cursor, chunk.bytes);
  // Below consistent_lsn, a page of the base backup can be newer than the writer's.
  DigestReader digests(cursor.end_lsn < cursor.consistent_lsn ? ByteSpan()
                                                              : ByteSpan(chunk.digests));
  for (uint32_t record_index = 0;; ++record_index) {
    ASSIGN_OR_RETURN(const postgres::DecodedRecord* decoded, decoder_.read_record());
    if (decoded == nullptr) return {};
    const postgres::RecordEffects& effects = decoded->effects;
    const Lsn lsn = decoded->record.end_lsn;
    digests.advance_to(record_index);
    add_blocks(*decoded, digests);
    if (!effects.vm_clears.empty() && !is_defect_enabled(drops_vm_clears_))
      add_vm_clears(*decoded, digests);
    if (effects.fsm_candidate && !is_defect_enabled(drops_fsm_candidates_)) {
      add_fsm_candidate(*effects.fsm_candidate, lsn);
    }
    if (!effects.state.is_empty()) add_state_changes(effects.state, lsn);
    if (has_file_operations(effects)) [[unlikely]]
      add_file_operations(effects, lsn);
    if (batches_.has_overflowed()) [[unlikely]] {
      return make_error(ErrorCode::kOverloaded, "lsn={}: too many barriers for one cursor", lsn);
    }
  }
}

void Router::add_blocks(const postgres::DecodedRecord& decoded, const DigestReader& digests) {
  const postgres::WalRecord& record = decoded.record;
  // The highest block of each fork, because a key has at most one piece for each record.
  absl::InlinedVector<PageKey, 2> extensions;
  for (const postgres::BlockEffect& effect : decoded.effects.blocks) {
    const postgres::BlockReference& block = record.blocks[effect.block_index];
    if (const auto owners = batches_.find_owners(block.key); !owners.empty()) {
      Piece piece{.kind = effect.is_base ? PieceKind::kBlockBase : PieceKind::kBlockDelta,
                  .key = block.key,
                  .lsn = record.end_lsn};
      digests.attach_digests(block.id, piece);
      payload_.clear();
      piece.payload = postgres::append_block_change(payload_, decoder_.get_cursor(), record,
                                                    effect.block_index);
      batches_.add_piece(piece, owners);
    }
    if (block.key.fork == Fork::kFsm) ++candidate_generation_;
    if (!effect.extends_fork) continue;
    const auto same_fork =
        std::ranges::find(extensions, block.key.get_fork_id(), &PageKey::get_fork_id);
    if (same_fork == extensions.end()) {
      extensions.push_back(block.key);
    } else {
      same_fork->block = std::max(same_fork->block, block.key.block);
    }
  }
  for (const PageKey& key : extensions) {
    extend_fork(key.get_fork_id(), key.block + 1, record.end_lsn);
  }
}

void Router::add_vm_clears(const postgres::DecodedRecord& decoded, const DigestReader& digests) {
  const auto& clears = decoded.effects.vm_clears;
  const Lsn lsn = decoded.record.end_lsn;
  PageKey last_key = make_vm_key(clears.front());
  for (size_t index = 0; index < clears.size();) {
    const PageKey key = make_vm_key(clears[index]);
    Piece piece{.kind = PieceKind::kVmClear, .key = key, .lsn = lsn};
    digests.attach_digests(RecordDigest::kFirstVmClearTarget + index, piece);
    payload_.clear();
    for (; index < clears.size() && make_vm_key(clears[index]) == key; ++index) {
      append_varint(payload_, clears[index].heap_block);
      append_varint(payload_, clears[index].bits);
    }
    piece.payload = payload_;
    batches_.add_piece(piece, batches_.find_owners(key));
    last_key = std::max(last_key, key);
  }
  extend_fork(last_key.get_fork_id(), last_key.block + 1, lsn);
}

// One piece stands for all of a heap page's updates up to the end of the entry, or up to the next
// piece of another kind on the FSM fork. A slot collision only repeats a piece.
void Router::add_fsm_candidate(const PageKey& heap_key, Lsn lsn) {
  const uint32_t slot_hash = heap_key.block + heap_key.relation.relation_number * 0x9E3779B1;
  CandidateSlot& slot = candidate_slots_[slot_hash % kCandidateSlotCount];
  if (slot.generation == candidate_generation_ && slot.key == heap_key) return;
  slot = {heap_key, candidate_generation_};

  const PageKey leaf_key{heap_key.relation, Fork::kFsm,
                         postgres::get_fsm_leaf_block(heap_key.block)};
  batches_.add_number_piece(PieceKind::kFsmCandidate, leaf_key, lsn, heap_key.block);
  RelationExtents& extents = extents_.get_extents(heap_key.relation);
  if (leaf_key.block < extents.get_end_block(Fork::kFsm)) return;
  extents.fsm_candidate_count = leaf_key.block + 1;
  batches_.add_number_piece(PieceKind::kSizeCandidate, make_size_key(leaf_key.get_fork_id()), lsn,
                            extents.fsm_candidate_count);
}

void Router::extend_fork(const ForkId& fork_id, BlockNumber block_count, Lsn lsn) {
  if (extents_.get_extents(fork_id.relation).extend(fork_id.fork, block_count)) {
    batches_.add_number_piece(PieceKind::kSizeExtension, make_size_key(fork_id), lsn, block_count);
  }
}

void Router::add_state_changes(const postgres::StateEffects& state, Lsn lsn) {
  const auto& changes = state.changes;
  if (state.creates_relation) mark_created(changes.front().key.relation, lsn);
  for (size_t index = 0; index < changes.size(); ++index) {
    const PageKey& key = changes[index].key;
    if (const auto owners = batches_.find_owners(key); !owners.empty()) {
      payload_.clear();
      postgres::append_state_change(payload_, state, index);
      const auto kind = changes[index].is_base ? PieceKind::kBlockBase : PieceKind::kBlockDelta;
      batches_.add_piece({.kind = kind, .key = key, .lsn = lsn, .payload = payload_}, owners);
    }
    if (index + 1 == changes.size() || changes[index + 1].key.relation != key.relation) {
      extend_fork(key.get_fork_id(), key.block + 1, lsn);
    }
  }
  if (state.dropped_relation) drop_relation(*state.dropped_relation, lsn);
}

void Router::mark_created(const RelationId& relation, Lsn lsn) {
  // Below consistent_lsn the base backup may already hold pages of the relation.
  if (lsn > decoder_.get_cursor().consistent_lsn && !extents_.contains(relation)) {
    extents_.get_extents(relation).is_complete = true;
  }
}

void Router::add_file_operations(const postgres::RecordEffects& effects, Lsn lsn) {
  ++candidate_generation_;
  if (const auto& fork_id = effects.created_fork) {
    if (fork_id->fork == Fork::kMain) mark_created(fork_id->relation, lsn);
    extend_fork(*fork_id, 0, lsn);
  }
  if (effects.truncation) add_truncation(*effects.truncation, lsn);
  for (const RelationId& relation : effects.dropped_relations) drop_relation(relation, lsn);
  for (const DirectoryId& directory : effects.dropped_directories) {
    extents_.erase(directory);
    batches_.broadcast_barrier(
        {.kind = PieceKind::kDropDirectory, .key = {{directory}}, .lsn = lsn});
  }
  if (const auto& copy = effects.directory_copy) {
    extents_.erase(copy->destination);
    const Buffer source = encode(copy->source);
    batches_.broadcast_barrier({.kind = PieceKind::kCopyDirectory,
                                .key = {{copy->destination}},
                                .lsn = lsn,
                                .payload = source});
  }
}

void Router::add_truncation(const postgres::Truncation& truncation, Lsn lsn) {
  const RelationId& relation = truncation.relation;
  const BlockNumber count = truncation.heap_block_count;
  const auto add_tail = [&](PieceKind kind, Fork fork, BlockNumber block) {
    batches_.add_number_piece(kind, {relation, fork, block}, lsn, count);
    if (fork != Fork::kFsm) return;
    BlockNumber& end_block = extents_.get_extents(relation).fsm_tail_end_block;
    end_block = std::max(end_block, block + 1);
  };
  if (truncation.truncates_main) {
    extents_.get_extents(relation).extend(Fork::kMain, 0);  // kSizeTruncation creates the fork.
    truncate_fork({relation, Fork::kMain}, count, lsn);
  } else {
    extend_fork({relation, Fork::kMain}, 0, lsn);
  }
  if (truncation.truncates_vm) {
    const BlockNumber length = postgres::get_truncated_vm_length(count);
    truncate_fork({relation, Fork::kVm}, length, lsn);
    if (const BlockNumber block = postgres::get_vm_block(count); block < length) {
      add_tail(PieceKind::kVmTail, Fork::kVm, block);
    }
  }
  if (truncation.truncates_fsm) {
    const BlockNumber length = postgres::get_truncated_fsm_length(count);
    truncate_fork({relation, Fork::kFsm}, length, lsn);
    if (const BlockNumber block = postgres::get_fsm_leaf_block(count); block < length) {
      add_tail(PieceKind::kFsmLeafTail, Fork::kFsm, block);
    }
    add_tail(PieceKind::kFsmUpperTail, Fork::kFsm, postgres::get_fsm_middle_block(count));
    add_tail(PieceKind::kFsmUpperTail, Fork::kFsm, postgres::kFsmRootBlock);
  }
}

void Router::truncate_fork(const ForkId& fork_id, BlockNumber block_count, Lsn lsn) {
  RelationExtents& extents = extents_.get_extents(fork_id.relation);
  const Piece barrier{
      .kind = PieceKind::kTruncateFork, .key = make_page_key(fork_id, block_count), .lsn = lsn};
  if (extents.is_complete) {
    BatchBuilder::TargetMask mask = batches_.make_empty_mask();
    batches_.mark_owners(fork_id, block_count, extents.get_barrier_end_block(fork_id.fork), mask);
    batches_.add_barrier(barrier, mask);
  } else {
    batches_.broadcast_barrier(barrier);
  }
  extents.truncate(fork_id.fork, block_count);
  batches_.add_number_piece(PieceKind::kSizeTruncation, make_size_key(fork_id), lsn, block_count);
}

void Router::drop_relation(const RelationId& relation, Lsn lsn) {
  const RelationExtents extents = extents_.get_extents(relation);
  extents_.erase(relation);
  const Piece barrier{.kind = PieceKind::kDropRelation, .key = {relation}, .lsn = lsn};
  if (!extents.is_complete) return batches_.broadcast_barrier(barrier);
  BatchBuilder::TargetMask mask = batches_.make_empty_mask();
  for (const Fork fork : kAllForks) {
    // Stripe 0 also holds the size key of an empty fork.
    const BlockNumber end_block =
        std::max<BlockNumber>(extents.get_barrier_end_block(fork), extents.has_fork(fork));
    batches_.mark_owners({relation, fork}, 0, end_block, mask);
  }
  batches_.add_barrier(barrier, mask);
}

}  // namespace pagestore
