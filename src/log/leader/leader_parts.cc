// The leader's staging of a chunk that arrives in parts.
#include "base/test_hook.h"
#include "log/leader/append_validation.h"
#include "log/leader/leader.h"
#include "postgres/abridged_chunk.h"

namespace pagestore {
namespace {

// Above this, a staged chunk needs the worker's one bulk permit.
constexpr size_t kMaxUnreservedBytes = 16 * kMiB;
constexpr Duration kStagingIdleTimeout = 10s;
// Doubles with each revocation, so that slow writers that compete for the permit all complete.
constexpr Duration kMinBulkPermitDuration = 20s;
constexpr int kMaxBulkRevocationCount = 4;

// The last part can also have digests, so its raw WAL never causes the refusal of a chunk.
static_assert(postgres::kMaxSizeWithRawWal + kMaxAppendBytes <= kMaxEntryBytes);

// Returns the chunk to store after the last part, and an empty buffer before it.
Result<Buffer> abridge_part(postgres::ChunkAbridger& abridger, ByteSpan bytes, bool is_last,
                            size_t raw_size) {
  RETURN_IF_ERROR(abridger.append_part(bytes));
  if (!is_last) return Buffer();
  ASSIGN_OR_RETURN(Buffer abridged, abridger.finish_chunk());
  return postgres::select_stored_form(std::move(abridged), raw_size);
}

}  // namespace

struct Leader::StagedChunk {
  uint64_t writer_epoch = 0;
  uint64_t sequence = 0;
  std::shared_ptr<postgres::ChunkAbridger> abridger;
  uint64_t byte_count = 0;
  std::shared_ptr<BulkPermit> bulk_permit;
};

// Memory that follows the effects of a record is thus spent on one record of a worker at a time.
Status Leader::reserve_staging_memory(StagedChunk& staged) {
  const size_t retained_bytes = staged.abridger->get_retained_size();
  if (staged.bulk_permit || retained_bytes <= kMaxUnreservedBytes) return {};
  const TimePoint now = environment_.runtime.get_time();
  const std::shared_ptr<BulkPermit> held_permit = environment_.bulk_permit.lock();
  if (held_permit && now < held_permit->expiry_time) {
    return make_error(ErrorCode::kOverloaded,
                      "the worker is receiving a record with more than {} bytes of effects for "
                      "another database",
                      kMaxUnreservedBytes);
  }
  if (held_permit) held_permit->revoke();
  // The permit belongs to a chunk of this leader, and so does not outlive it.
  const auto revoke = [this] {
    staged_chunk_ = nullptr;
    bulk_revocation_count_ = std::min(bulk_revocation_count_ + 1, kMaxBulkRevocationCount);
  };
  staged.bulk_permit = std::make_shared<BulkPermit>(
      BulkPermit{now + kMinBulkPermitDuration * (1 << bulk_revocation_count_), revoke});
  environment_.bulk_permit = staged.bulk_permit;
  return {};
}

Task<Result<std::shared_ptr<Leader::StagedChunk>>> Leader::stage_part(AppendEntry& entry,
                                                                      ChunkPart part) {
  WalChunk& chunk = std::get<WalChunk>(entry.content);
  if (!staged_chunk_ || staged_chunk_->writer_epoch != entry.writer_epoch ||
      staged_chunk_->sequence != entry.sequence) {
    const LogTail& tail = replica_->get_last_state().tail;
    if (part.offset == 0) CO_RETURN_IF_ERROR(check_chunk_start(tail, chunk));
    const size_t max_size_with_raw_wal =
        is_test_hook_active("defect.log.omit_raw_wal")
            ? 0
            : std::min(postgres::kMaxSizeWithRawWal, environment_.options.max_bytes_with_raw_wal);
    staged_chunk_ = std::make_shared<StagedChunk>(
        StagedChunk{entry.writer_epoch, entry.sequence,
                    std::make_shared<postgres::ChunkAbridger>(tail.cursor, max_size_with_raw_wal)});
  }
  staging_timer_.start(kStagingIdleTimeout, [this] { staged_chunk_ = nullptr; });
  const uint64_t staged_bytes = staged_chunk_->byte_count;
  if (part.offset < staged_bytes && chunk.bytes.size() <= staged_bytes - part.offset &&
      !part.is_last) {
    co_return nullptr;  // A repetition.
  }
  if (part.offset != staged_bytes) {
    co_return make_error(ErrorCode::kConflict,
                         "part at offset={} of sequence={} does not follow staged_bytes={}",
                         part.offset, entry.sequence, staged_bytes);
  }
  CO_RETURN_IF_ERROR(reserve_staging_memory(*staged_chunk_));

  std::shared_ptr<StagedChunk> staged = std::exchange(staged_chunk_, nullptr);
  if (staged->bulk_permit && part.is_last) {
    staged->bulk_permit->expiry_time = kNoDeadline;
    bulk_revocation_count_ = 0;
  }
  staged->byte_count += chunk.bytes.size();
  auto abridge = [abridger = staged->abridger, bytes = chunk.bytes, is_last = part.is_last,
                  raw_size = staged->byte_count] {
    return abridge_part(*abridger, bytes, is_last, raw_size);
  };
  CO_ASSIGN_OR_RETURN(chunk.bytes,
                      co_await run_offloaded(environment_.runtime, std::move(abridge)));
  CO_RETURN_IF_ERROR(check_leading());
  const size_t stored_bytes =
      part.is_last ? count_content_bytes(entry.content) : staged->abridger->get_compressed_size();
  if (stored_bytes > kMaxEntryBytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the chunk at start_lsn={} needs more than {} bytes in the log",
                         chunk.start_lsn, kMaxEntryBytes);
  }
  // Each reader of the entry holds all of its records in memory.
  if (staged->abridger->get_size_without_largest_record() > kMaxEntryBytes) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the chunk at start_lsn={} has more than {} bytes besides its largest "
                         "record; append it in smaller chunks",
                         chunk.start_lsn, kMaxEntryBytes);
  }
  if (part.is_last) co_return staged;
  // After a revocation, the next part fails with kConflict, and the writer starts the chunk again.
  if (staged->bulk_permit && staged->bulk_permit != environment_.bulk_permit.lock()) {
    co_return nullptr;
  }
  staged_chunk_ = std::move(staged);
  staging_timer_.start(kStagingIdleTimeout, [this] { staged_chunk_ = nullptr; });
  co_return nullptr;
}

}  // namespace pagestore
