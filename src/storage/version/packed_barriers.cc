#include "storage/version/packed_barriers.h"

#include <algorithm>
#include <bit>

namespace pagestore::storage {
namespace {

constexpr size_t kBarriersPerBlock = 32;
constexpr size_t kBarriersPerSpilledBlock = 512;

// Those that change most often come first, so that the mask of a difference has one byte.
using Fields = std::array<uint64_t, 9>;

Fields get_fields(const Barrier& barrier) {
  const RelationId& relation = barrier.key.relation;
  return {barrier.lsn.value,
          relation.relation_number,
          barrier.key.block,
          static_cast<uint64_t>(barrier.key.fork),
          relation.directory.database_oid,
          static_cast<uint64_t>(barrier.kind),
          relation.directory.tablespace_oid,
          barrier.source.tablespace_oid,
          barrier.source.database_oid};
}

Barrier make_barrier(const Fields& fields) {
  const auto [lsn, relation_number, block, fork, database_oid, kind, tablespace_oid,
              source_tablespace_oid, source_database_oid] = fields;
  const DirectoryId directory{uint32_t(tablespace_oid), uint32_t(database_oid)};
  return {static_cast<PieceKind>(kind),
          {{directory, uint32_t(relation_number)}, static_cast<Fork>(fork), BlockNumber(block)},
          Lsn{lsn},
          {uint32_t(source_tablespace_oid), uint32_t(source_database_oid)}};
}

// Appends a mask of the fields that differ, and their zigzag differences.
void append_difference(Bytes& output, const Fields& previous, const Fields& fields) {
  uint64_t mask = 0;
  for (size_t index = 0; index < fields.size(); ++index) {
    mask |= uint64_t{fields[index] != previous[index]} << index;
  }
  for (append_varint(output, mask); mask != 0; mask &= mask - 1) {
    const uint64_t difference = fields[std::countr_zero(mask)] - previous[std::countr_zero(mask)];
    append_varint(output, (difference << 1) ^ (0 - (difference >> 63)));
  }
}

void apply_difference(ByteReader& reader, Fields& fields) {
  for (uint64_t mask = reader.read_varint(); mask != 0; mask &= mask - 1) {
    const uint64_t zigzag = reader.read_varint();
    fields[std::countr_zero(mask)] += (zigzag >> 1) ^ (0 - (zigzag & 1));
  }
}

// The fork, relation or directory that a barrier affects.
using Scope = std::pair<PieceKind, ForkId>;

Scope get_scope(const Barrier& barrier) {
  const RelationId& relation = barrier.key.relation;
  if (barrier.kind == PieceKind::kTruncateFork) return {barrier.kind, barrier.key.get_fork_id()};
  if (barrier.kind == PieceKind::kDropRelation) return {barrier.kind, ForkId{relation}};
  return {PieceKind::kDropDirectory, ForkId{{relation.directory}}};
}

// At one LSN, a copy takes precedence over a drop.
auto get_sort_key(const Barrier& barrier) {
  return std::tuple(get_scope(barrier), barrier.lsn, barrier.kind);
}

}  // namespace

PackedBarriers::PackedBarriers(std::vector<Barrier> barriers, bool should_spill) {
  if (!std::ranges::is_sorted(barriers, {}, get_sort_key)) {
    std::ranges::sort(barriers, {}, get_sort_key);
  }
  const size_t barriers_per_block = should_spill ? kBarriersPerSpilledBlock : kBarriersPerBlock;
  blocks_.resize((barriers.size() + barriers_per_block - 1) / barriers_per_block);
  const size_t leaf_count = std::bit_ceil(blocks_.size());
  min_block_tree_.assign(2 * leaf_count, kSizeBlock);
  Bytes output;
  for (size_t index = 0; index < barriers.size(); ++index) {
    const Barrier& barrier = barriers[index];
    Block& block = blocks_[index / barriers_per_block];
    if (index % barriers_per_block == 0) {
      block = {barrier, static_cast<uint32_t>(output.size())};
    } else {
      append_difference(output, get_fields(barriers[index - 1]), get_fields(barrier));
    }
    if ((index + 1) % barriers_per_block == 0 || index + 1 == barriers.size()) {
      block.crc = compute_crc32c(ByteSpan(output).subspan(block.offset),
                                 block.first_barrier.compute_checksum());
    }
    BlockNumber& min_block = min_block_tree_[leaf_count + index / barriers_per_block];
    min_block = std::min(min_block, barrier.key.block);
    const auto [kind, fork_id] = get_scope(barrier);
    if (scope_ranges_.empty() || scope_ranges_.back().kind != kind) {
      scope_ranges_.push_back({kind, fork_id});
    }
    scope_ranges_.back().last = fork_id;
  }
  differences_.emplace(output, should_spill);
  for (size_t node = leaf_count - 1; node > 0; --node) {
    min_block_tree_[node] = std::min(min_block_tree_[2 * node], min_block_tree_[2 * node + 1]);
  }
}

// Stops when visit returns false.
template <typename Visitor>
Status PackedBarriers::visit_block(size_t block_index, Visitor visit) const {
  const Block& block = blocks_[block_index];
  const size_t end_offset =
      block_index + 1 < blocks_.size() ? blocks_[block_index + 1].offset : differences_->get_size();
  Bytes buffer;
  const Result<ByteSpan> bytes =
      differences_->read_bytes(block.offset, end_offset - block.offset, buffer);
  if (!bytes || is_lost() ||
      compute_crc32c(*bytes, block.first_barrier.compute_checksum()) != block.crc) {
    CHECK(differences_->is_spilled(), "packed barriers fail their CRC: byte_count={}",
          bytes->size());
    differences_->mark_lost();
    return make_error(ErrorCode::kUnavailable, "spilled barriers are unreadable: {}",
                      bytes ? "their extent of the spill file is damaged" : bytes.error().message);
  }
  ByteReader reader(*bytes);
  Fields fields = get_fields(block.first_barrier);
  while (visit(make_barrier(fields)) && !reader.is_at_end()) apply_difference(reader, fields);
  return {};
}

Status PackedBarriers::visit_barriers(absl::FunctionRef<void(const Barrier&)> visit) const {
  for (size_t index = 0; index < blocks_.size(); ++index) {
    RETURN_IF_ERROR(visit_block(index, [&](const Barrier& barrier) {
      visit(barrier);
      return true;
    }));
  }
  return {};
}

size_t PackedBarriers::skip_higher_blocks(size_t end_index, BlockNumber block) const {
  const size_t leaf_count = min_block_tree_.size() / 2;
  size_t node = leaf_count + end_index;
  while (node > 1 && (node % 2 == 0 || min_block_tree_[node - 1] > block)) node /= 2;
  if (node-- == 1) return 0;
  while (node < leaf_count) node = 2 * node + (min_block_tree_[2 * node + 1] <= block);
  return node - leaf_count + 1;
}

Result<std::optional<Barrier>> PackedBarriers::find_last(PieceKind kind, const PageKey& key,
                                                         Lsn lsn) const {
  const Scope scope = get_scope({kind, key});
  const auto* const range = std::ranges::find(scope_ranges_, kind, &ScopeRange::kind);
  if (range == scope_ranges_.end() || scope.second < range->first || range->last < scope.second) {
    return std::nullopt;
  }
  const std::tuple last_sort_key(scope, lsn, PieceKind::kCopyDirectory);
  size_t end_index = std::ranges::upper_bound(
                         blocks_, last_sort_key, {},
                         [](const Block& block) { return get_sort_key(block.first_barrier); }) -
                     blocks_.begin();
  std::optional<Barrier> last;
  while (end_index > 0) {
    RETURN_IF_ERROR(visit_block(--end_index, [&](const Barrier& barrier) {
      if (get_sort_key(barrier) > last_sort_key) return false;
      if (get_scope(barrier) == scope &&
          (kind != PieceKind::kTruncateFork || barrier.key.block <= key.block)) {
        last = barrier;
      }
      return true;
    }));
    if (last || get_scope(blocks_[end_index].first_barrier) != scope) break;
    end_index = skip_higher_blocks(end_index, key.block);
  }
  return last;
}

}  // namespace pagestore::storage
