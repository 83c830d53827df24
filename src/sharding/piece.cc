// Encoding of a piece: a header byte (kind in bits 0-3, fork in bits 4-5, two flags), the
// tablespace and database OIDs if they differ from the previous piece's, then the relation number,
// the block plus one, the LSN minus the previous piece's, the digests, and the sized payload.
#include "sharding/piece.h"

#include <array>

namespace pagestore {
namespace {

constexpr uint8_t kKindMask = 0x0F;
constexpr int kForkShift = 4;
constexpr uint8_t kForkMask = 0x03;
constexpr uint8_t kHasDirectory = 0x40;
constexpr uint8_t kHasDigests = 0x80;
constexpr size_t kMaxHeaderBytes = 1 + 6 * kMaxVarintBytes + sizeof(PageDigests);

// As store_varint, without a branch between one and two bytes, which is unpredictable for the
// fields of a piece. May write one byte beyond the result.
uint8_t* store_short_varint(uint8_t* address, uint64_t value) {
  if (value >= 1 << 14) return store_varint(address, value);
  const uint64_t has_second_byte = value >= 0x80;
  store<uint16_t>(address, (value & 0x7F) | has_second_byte << 7 | (value >> 7) << 8);
  return address + 1 + has_second_byte;
}

}  // namespace

std::string to_string(PieceKind kind) {
  constexpr std::array<const char*, kPieceKindCount> kNames{
      "block_delta",    "block_base",      "imported_page",  "vm_clear",
      "vm_tail",        "fsm_candidate",   "fsm_leaf_tail",  "fsm_upper_tail",
      "size_extension", "size_truncation", "size_candidate", "image",
      "truncate_fork",  "drop_relation",   "drop_directory", "copy_directory"};
  const auto index = static_cast<size_t>(kind);
  return index < kNames.size() ? kNames[index] : "unknown";
}

void PieceWriter::append(const Piece& piece) {
  // The previous batch's size predicts this one's, which avoids repeated growth.
  if (bytes_.empty()) bytes_.reserve(std::min(previous_byte_count_ * 5 / 4, kMiB));
  bytes_.reserve(bytes_.size() + kMaxHeaderBytes + piece.payload.size());
  const RelationId& relation = piece.key.relation;
  const bool has_directory = relation.directory != previous_directory_;
  uint8_t* cursor = bytes_.end();
  *cursor++ = static_cast<uint8_t>(piece.kind) |
              static_cast<uint8_t>(piece.key.fork) << kForkShift |
              (has_directory ? kHasDirectory : 0) | (piece.digests ? kHasDigests : 0);
  if (has_directory) {
    cursor = store_varint(cursor, relation.directory.tablespace_oid);
    cursor = store_varint(cursor, relation.directory.database_oid);
  }
  cursor = store_varint(cursor, relation.relation_number);
  cursor = store_short_varint(cursor, static_cast<BlockNumber>(piece.key.block + 1));
  cursor = store_short_varint(cursor, piece.lsn - previous_lsn_);
  if (piece.digests) {
    store(cursor, *piece.digests);
    cursor += sizeof(PageDigests);
  }
  cursor = store_short_varint(cursor, piece.payload.size());
  bytes_.resize(cursor - bytes_.data());
  bytes_.append(piece.payload);
  previous_directory_ = relation.directory;
  previous_lsn_ = piece.lsn;
}

Buffer PieceWriter::take_bytes() {
  previous_byte_count_ = bytes_.size();
  previous_directory_ = {};
  previous_lsn_ = {};
  return std::exchange(bytes_, {});
}

[[gnu::flatten]] Status PieceReader::read(Piece& piece) {
  const auto header = reader_.read_fixed<uint8_t>();
  if ((header & kHasDirectory) != 0) {
    previous_directory_.tablespace_oid = reader_.read_varint();
    previous_directory_.database_oid = reader_.read_varint();
  }
  const RelationId relation{previous_directory_, static_cast<uint32_t>(reader_.read_varint())};
  piece.kind = static_cast<PieceKind>(header & kKindMask);
  piece.key = {relation, static_cast<Fork>(header >> kForkShift & kForkMask),
               static_cast<BlockNumber>(reader_.read_varint() - 1)};
  piece.lsn = previous_lsn_ + reader_.read_varint();
  if (piece.lsn < previous_lsn_) reader_.set_failed();  // The sum has overflowed.
  previous_lsn_ = piece.lsn;
  piece.digests.reset();
  if ((header & kHasDigests) != 0) piece.digests = reader_.read_fixed<PageDigests>();
  piece.payload = reader_.read_bytes(reader_.read_varint());
  if (reader_.has_failed()) [[unlikely]] {
    return make_error(ErrorCode::kCorruption, "malformed piece: kind={} key={} lsn={}", piece.kind,
                      piece.key, piece.lsn);
  }
  return {};
}

}  // namespace pagestore
