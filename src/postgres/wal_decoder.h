#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/result.h"
#include "postgres/record_effects.h"
#include "postgres/wal_cursor.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

struct DecodedRecord {
  WalRecord record;
  RecordEffects effects;
};

// Parses a chunk: the raw bytes of a WAL stream, page headers included, from a cursor's end_lsn to
// the 8-byte-aligned end of a record. The zero padding after a segment switch record is never part
// of a chunk; that record's end_lsn is the start of the next segment, and it ends its chunk.
// Also parses the stored form of a very large chunk, which abridged_chunk.h defines.
//
// Validates page headers, the cluster identity, the previous-record link, the record type and the
// bounds of every field that RecordEffects depends on. Not thread-safe.
class WalDecoder {
 public:
  enum class CrcCheck { kVerify, kSkip };  // kSkip is for chunks that were validated before.

  explicit WalDecoder(CrcCheck crc_check = CrcCheck::kVerify);
  ~WalDecoder();

  // Leaves RecordEffects::state of a large transaction record empty, which saves as much memory as
  // the record has. The same records are valid.
  void skip_large_state_effects();

  // Starts a chunk, which must stay valid until the next call of start_chunk.
  void start_chunk(const WalCursor& cursor, ByteSpan chunk);

  // Returns the next record, valid until the next call, or nullptr at the end of the chunk.
  // Returns kInvalidWal with the LSN and the cause otherwise, also for a partial last record.
  Result<const DecodedRecord*> read_record();

  // Returns the cursor after the last record read.
  [[nodiscard]] const WalCursor& get_cursor() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

// Returns the LSN that the first chunk of an unbound cursor states as its start, or 0 if it is too
// short.
[[nodiscard]] Lsn get_stated_start_lsn(ByteSpan chunk);

// Decodes every record of chunk and returns the cursor after it.
Result<WalCursor> validate_chunk(const WalCursor& cursor, ByteSpan chunk);

// Returns the names that pg_waldump prints for the resource manager and the type: "Heap/INSERT".
[[nodiscard]] std::string get_record_type_name(const WalRecord& record);

}  // namespace pagestore::postgres
