#include "compute/recovery_start.h"

#include "postgres/abridged_chunk.h"
#include "postgres/redo/resource_manager.h"
#include "wal_server/log_reader.h"

namespace pagestore::compute {
namespace {

using namespace postgres;

struct Search {
  Status examine_entry(const LogEntry& entry) {
    const WalChunk* chunk = entry.find_content<WalChunk>();
    if (chunk == nullptr) return {};
    first_lsn = std::min(first_lsn, chunk->start_lsn);
    if (find_abridged_header(chunk->bytes) && !RawWalReader::open_chunk(chunk->bytes)) {
      abridged_end_lsn = std::max(abridged_end_lsn, entry.position.lsn);
      return {};
    }
    for (decoder.start_chunk(entry.start_cursor, chunk->bytes);;) {
      ASSIGN_OR_RETURN(const DecodedRecord* decoded, decoder.read_record());
      if (decoded == nullptr) return {};
      const WalRecord& record = decoded->record;
      const bool is_online = record.info == kXlogOnlineCheckpoint;
      if (record.resource_manager == kXlogId && record.start_lsn > start.checkpoint_lsn &&
          (is_online || record.info == kXlogShutdownCheckpoint) &&
          record.main_data.size() == sizeof(Checkpoint)) {
        start.checkpoint = load<Checkpoint>(record.main_data.data());
        start.checkpoint_lsn = record.start_lsn;
        start.base_lsn = is_online ? start.checkpoint.redo_lsn : record.end_lsn;
      }
    }
  }

  RecoveryStart start;
  Lsn first_lsn = start.log_end.end_lsn;  // Of the examined WAL.
  Lsn abridged_end_lsn;
  WalDecoder decoder{WalDecoder::CrcCheck::kSkip};
};

Task<Status> examine_range(Database& database, Search& search, Lsn first_lsn, Lsn end_lsn) {
  CO_ASSIGN_OR_RETURN(uint64_t index, co_await wal_server::find_log_index(database, first_lsn));
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto entries, co_await database.await_log(index, 4 * kMiB));
    for (const LogEntry& entry : entries) {
      if (entry.position.lsn <= end_lsn) CO_RETURN_IF_ERROR(search.examine_entry(entry));
      if (entry.position.lsn >= end_lsn) co_return {};
    }
    index += entries.size();
  }
}

}  // namespace

Task<Result<RecoveryStart>> find_recovery_start(Database& database, WalCursor log_end) {
  Search search{{.log_end = log_end}};
  const Checkpoint& checkpoint = search.start.checkpoint;
  for (uint64_t range_size = 256 * kKiB;
       search.first_lsn > std::max(checkpoint.redo_lsn, search.abridged_end_lsn);
       range_size = std::min(2 * range_size, 64 * kMiB)) {
    const Lsn end_lsn = search.first_lsn;
    CO_RETURN_IF_ERROR(co_await examine_range(
        database, search, end_lsn - std::min(range_size, end_lsn.value), end_lsn));
    if (search.first_lsn == end_lsn) {
      co_return make_error(ErrorCode::kLsnTooOld, "no checkpoint follows the log's first_lsn={}",
                           end_lsn);
    }
  }
  if (search.abridged_end_lsn > checkpoint.redo_lsn) {
    co_return make_error(
        ErrorCode::kLsnTooOld,
        "no checkpoint follows the large record without raw WAL that ends at lsn={}",
        search.abridged_end_lsn);
  }
  if (checkpoint.timeline != log_end.timeline) {
    co_return make_error(ErrorCode::kLsnTooOld, "timeline={} has no checkpoint", log_end.timeline);
  }
  co_return search.start;
}

}  // namespace pagestore::compute
