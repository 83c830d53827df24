#include "storage/value.h"

#include <algorithm>

#include "base/test_hook.h"
#include "postgres/block_change.h"
#include "postgres/free_space_map.h"
#include "postgres/image_evidence.h"
#include "postgres/page.h"
#include "postgres/visibility_map.h"
#include "storage/format/page_payload.h"
#include "storage/verification/evidence.h"
#include "storage/verification/replay_defect.h"

namespace pagestore {
namespace {

constexpr uint8_t kImageHasPage = 0x01;
constexpr uint8_t kImageHasFsmUpdate = 0x02;
constexpr uint8_t kImageForkExists = 0x04;
constexpr uint8_t kImageIsImported = 0x08;
// Value::visible_lsn is at most pd_lsn. Images of release 0.1.0 never have this flag.
constexpr uint8_t kImageHasCurrentPageLsn = 0x10;
constexpr uint8_t kImageHasSourceStartLsn = 0x20;

Failure make_malformed_error() { return make_error(ErrorCode::kCorruption, "malformed payload"); }

Page& get_or_create_page(Value& value) { return value.page ? *value.page : value.page.emplace(); }

// Forgets everything that precedes a base piece.
void start_history(const Piece& piece, Value& value) {
  value.orphan_delta_lsn = {};
  value.is_imported = piece.kind == PieceKind::kImportedPage;
  value.visible_lsn = {};
  value.fsm_update.reset();
  value.history_start_lsn = piece.lsn - 1;
  value.source_start_lsn = kMaxLsn;
}

Status set_page(ByteSpan bytes, Value& value) {
  if (!storage::decode_page_payload(bytes, get_or_create_page(value)))
    return make_malformed_error();
  return {};
}

Status apply_vm_clear(const Piece& piece, Value& value) {
  ByteReader reader(piece.payload);
  while (!reader.is_at_end()) {
    const auto heap_block = static_cast<BlockNumber>(reader.read_varint());
    const auto bits = static_cast<uint8_t>(reader.read_varint());
    if (reader.has_failed()) return make_malformed_error();
    postgres::clear_vm_bits(get_or_create_page(value), heap_block, bits);
  }
  return {};
}

bool is_all_visible(const Page& page) {
  return (load<uint16_t>(&page[postgres::kPageFlagsOffset]) & postgres::kPageAllVisible) != 0;
}

Status apply_image(const Piece& piece, Value& value) {
  ByteReader reader(piece.payload);
  const auto flags = reader.read_fixed<uint8_t>();
  value.is_imported = (flags & kImageIsImported) != 0;
  value.history_start_lsn = {reader.read_varint()};
  value.orphan_delta_lsn = {reader.read_varint()};
  value.size = {.exists = (flags & kImageForkExists) != 0,
                .block_count = static_cast<BlockNumber>(reader.read_varint())};
  value.candidate_block_count = reader.read_varint();
  value.fsm_update.reset();
  if ((flags & kImageHasFsmUpdate) != 0) {
    value.fsm_update = {{reader.read_varint()}, reader.read_fixed<uint8_t>()};
  }
  value.source_start_lsn =
      (flags & kImageHasSourceStartLsn) != 0 ? Lsn{reader.read_varint()} : kMaxLsn;
  if (reader.has_failed()) return make_malformed_error();
  value.visible_lsn = {};
  if ((flags & kImageHasPage) == 0) {
    value.page.reset();
    return {};
  }
  RETURN_IF_ERROR(set_page(reader.get_remaining(), value));
  if ((flags & kImageHasCurrentPageLsn) == 0 && is_all_visible(*value.page)) {
    value.visible_lsn = piece.lsn;
  }
  return {};
}

// Applies a piece whose payload is one block count.
Status apply_block_count(const Piece& piece, Value& value) {
  ASSIGN_OR_RETURN(const BlockNumber count, read_block_payload(piece));
  switch (piece.kind) {
    case PieceKind::kVmTail:
      if (value.page) postgres::clear_vm_tail(*value.page, count);
      return {};
    case PieceKind::kFsmLeafTail:
      if (value.page) postgres::clear_fsm_leaf_tail(*value.page, count);
      return {};
    case PieceKind::kSizeExtension:
      value.size = {.exists = true, .block_count = std::max(value.size.block_count, count)};
      return {};
    case PieceKind::kSizeTruncation:
      value.size.exists |= piece.key.fork == Fork::kMain;
      value.size.block_count = std::min(value.size.block_count, count);
      value.candidate_block_count = std::min(value.candidate_block_count, count);
      return {};
    case PieceKind::kSizeCandidate:
      value.candidate_block_count = std::max(value.candidate_block_count, count);
      return {};
    default:
      return make_error(ErrorCode::kCorruption, "the kind cannot be replayed on one key");
  }
}

Status apply_piece(const Piece& piece, Value& value) {
  switch (piece.kind) {
    case PieceKind::kBlockDelta:
      if (is_defect_enabled(storage::is_defect_target(piece))) [[unlikely]] {
        if (const auto defect = storage::find_active_defect(piece)) {
          return storage::redo_with_defect(*defect, piece, value);
        }
      }
      [[fallthrough]];
    case PieceKind::kBlockBase:
      return redo_block_piece(piece, value);
    case PieceKind::kImportedPage:
      start_history(piece, value);
      return set_page(piece.payload, value);
    case PieceKind::kVmClear:
      return apply_vm_clear(piece, value);
    case PieceKind::kImage:
      return apply_image(piece, value);
    default:
      return apply_block_count(piece, value);
  }
}

}  // namespace

Result<BlockNumber> read_block_payload(const Piece& piece) {
  ByteReader reader(piece.payload);
  const uint64_t number = reader.read_varint();
  if (reader.has_failed() || !reader.is_at_end() || number > kSizeBlock) {
    return make_malformed_error();
  }
  return static_cast<BlockNumber>(number);
}

Status redo_block_piece(const Piece& piece, Value& value) {
  // ASSIGN_OR_RETURN would copy the fields while their stores are still pending.
  const auto decoded = postgres::decode_block_change(piece.payload, piece.key, piece.lsn);
  if (!decoded) return Failure(decoded.error());
  const postgres::BlockChange& change = *decoded;
  if (piece.kind == PieceKind::kBlockBase) {
    start_history(piece, value);
    value.page.emplace();
  }
  const Result<postgres::RedoResult> result =
      postgres::redo_block(change, get_or_create_page(value));
  if (result) [[likely]] {
    if (postgres::is_visible_record(change)) value.visible_lsn = piece.lsn;
    if (result->fsm_value) value.fsm_update = {piece.lsn, *result->fsm_value};
    return {};
  }
  if (result.error().code != ErrorCode::kNotFound) return Failure(result.error());
  value.page.reset();
  if (value.orphan_delta_lsn == Lsn{}) value.orphan_delta_lsn = piece.lsn;
  return {};
}

Status redo_piece(const Piece& piece, Value& value) {
  const Status status = apply_piece(piece, value);
  if (status) [[likely]]
    return {};
  return make_error(ErrorCode::kCorruption, "replay failed: key={} lsn={} kind={}: {}", piece.key,
                    piece.lsn, piece.kind, status.error().message);
}

Status apply_pieces(std::span<const Piece> pieces, Value& value,
                    std::vector<FsmUpdate>* fsm_updates) {
  bool is_linked = false;  // To the previous piece.
  for (size_t index = 0; index < pieces.size(); ++index) {
    const Piece& piece = pieces[index];
    // An error before a base does not affect the result.
    if (piece.digests && !is_linked && !is_base(piece.kind)) {
      RETURN_IF_ERROR(storage::check_before_evidence(piece, value));
    }
    RETURN_IF_ERROR(redo_piece(piece, value));
    if (fsm_updates != nullptr && value.fsm_update &&
        (fsm_updates->empty() || fsm_updates->back().lsn != value.fsm_update->lsn)) {
      fsm_updates->push_back(*value.fsm_update);
    }
    const bool is_last = index + 1 == pieces.size();
    is_linked = !is_last && storage::are_digests_linked(piece, pieces[index + 1]);
    if (is_last || (piece.digests && !is_linked && !is_base(pieces[index + 1].kind))) {
      RETURN_IF_ERROR(storage::check_after_evidence(piece, value));
    }
  }
  return {};
}

void seal_value(Value& value) { value.page_crc = value.page ? compute_crc32c(*value.page) : 0; }

void append_image(Bytes& output, const Value& value) {
  const bool has_current_page_lsn =
      value.page && value.visible_lsn <= postgres::get_page_lsn(*value.page);
  const bool is_copied = value.source_start_lsn != kMaxLsn;
  output.push_back((value.page ? kImageHasPage : 0) | (value.fsm_update ? kImageHasFsmUpdate : 0) |
                   (value.size.exists ? kImageForkExists : 0) |
                   (value.is_imported ? kImageIsImported : 0) |
                   (has_current_page_lsn ? kImageHasCurrentPageLsn : 0) |
                   (is_copied ? kImageHasSourceStartLsn : 0));
  append_varint(output, value.history_start_lsn.value);
  append_varint(output, value.orphan_delta_lsn.value);
  append_varint(output, value.size.block_count);
  append_varint(output, value.candidate_block_count);
  if (value.fsm_update) {
    append_varint(output, value.fsm_update->lsn.value);
    output.push_back(value.fsm_update->value);
  }
  if (is_copied) append_varint(output, value.source_start_lsn.value);
  if (value.page) storage::append_page_payload(output, *value.page);
}

}  // namespace pagestore
