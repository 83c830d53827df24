// Turns PostgreSQL's writes of WAL pages into chunks of complete records.
#pragma once

#include "compute/incomplete_record.h"
#include "compute/transaction_tracker.h"
#include "postgres/record_reader.h"

namespace pagestore::compute {

struct ParsedChunk {
  Lsn start_lsn;
  Lsn end_lsn;
  Buffer bytes;
};

// PostgreSQL writes whole pages, and writes the last one again until it is full. That page can end
// with a part of a record, and can have records that other backends are still copying. No commit
// and no data page depends on either, so they are parsed again with the next write.
class WalParser {
 public:
  // last_page is the WAL page that contains cursor.end_lsn, up to that LSN.
  WalParser(const postgres::WalCursor& cursor, ByteSpan last_page,
            TransactionTracker& transactions);

  // Returns the records that the write completes. Returns kInvalidWal if no later write can make
  // the stream valid, or if the write changes bytes that have been returned.
  Result<std::vector<ParsedChunk>> parse_write(Lsn lsn, ByteSpan pages);
  // Returns nullopt unless the last write has ended with a segment, and within a record.
  [[nodiscard]] std::optional<IncompleteRecord> find_incomplete_record() const;

  // Returns the start of the first page that has unparsed bytes.
  [[nodiscard]] Lsn get_page_lsn() const { return pages_lsn_; }
  // pages is any data. Returns its longest prefix that continues the stream from get_page_lsn with
  // complete records, before any segment switch. It is padded to a valid argument of parse_write,
  // or is empty if it has no new record.
  [[nodiscard]] Bytes select_complete_records(Bytes pages) const;

 private:
  Status add_pages(Lsn lsn, ByteSpan pages);
  [[nodiscard]] ByteSpan get_unparsed_bytes() const;

  TransactionTracker& transactions_;
  postgres::RecordReader reader_{postgres::WalDecoder::CrcCheck::kVerify};
  // The pages from the one that contains the reader's cursor.
  Bytes pages_;
  Lsn pages_lsn_;
  bool has_invalid_record_ = false;  // In the last page.
};

}  // namespace pagestore::compute
