#include "storage/format/barrier.h"

#include "storage/format/layer_key.h"

namespace pagestore::storage {

uint32_t Barrier::compute_checksum() const {
  uint64_t hash = compute_key_hash(key);
  for (const uint64_t field : {lsn.value, static_cast<uint64_t>(kind),
                               uint64_t{source.tablespace_oid} << 32 | source.database_oid}) {
    hash = mix_bits(hash ^ field);
  }
  return hash;
}

Result<Barrier> parse_barrier(const Piece& piece) {
  Barrier barrier{piece.kind, piece.key, piece.lsn};
  if (!barrier.is_copy()) return barrier;
  const Result<DirectoryId> source = decode<DirectoryId>(Buffer(nullptr, piece.payload));
  if (!source || *source == piece.key.relation.directory) {
    return make_error(ErrorCode::kCorruption, "invalid source of a directory copy: key={} lsn={}",
                      piece.key, piece.lsn);
  }
  barrier.source = *source;
  return barrier;
}

}  // namespace pagestore::storage
