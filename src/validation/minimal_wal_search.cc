#include "validation/minimal_wal_search.h"

#include "postgres/recovery_checks.h"
#include "postgres/state/restored_directory.h"
#include "postgres/wal_decoder.h"

namespace pagestore {
namespace {

constexpr size_t kLogReadBytes = 4 * kMiB;

Result<Lsn> search_entries(std::span<const LogEntry> entries) {
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  decoder.skip_large_state_effects();
  for (const LogEntry& entry : entries) {
    const auto* chunk = entry.find_content<WalChunk>();
    if (chunk == nullptr) continue;
    decoder.start_chunk(entry.start_cursor, chunk->bytes);
    while (true) {
      ASSIGN_OR_RETURN(const postgres::DecodedRecord* decoded, decoder.read_record());
      if (decoded == nullptr) break;
      if (postgres::sets_minimal_wal_level(decoded->record)) return decoded->record.end_lsn;
    }
  }
  return Lsn{};
}

}  // namespace

// An image that release 0.1.0 has stored lacks minimal_wal_lsn, so this also reads the page before
// each image.
Task<Result<Lsn>> find_minimal_wal_in_pages(Database& database, Lsn lsn) {
  for (Lsn found_lsn;;) {
    // First, because a read would add a cached image.
    CO_ASSIGN_OR_RETURN(const auto versions, co_await database.explain(postgres::kControlKey, lsn));
    CO_ASSIGN_OR_RETURN(const PageData page,
                        co_await database.get_page(postgres::kControlKey, lsn));
    const postgres::ControlState state = postgres::decode_control_state(page.bytes);
    if (state.format_version == 0) co_return found_lsn;
    if (state.minimal_wal_lsn != Lsn{}) {
      found_lsn = state.minimal_wal_lsn;
    } else if (state.parameters.wal_level == postgres::kMinimalWalLevel) {
      found_lsn = lsn;
    }
    const Lsn retention_lsn = database.get_route().retention_lsn;
    if (versions.empty() || versions.front().kind != PieceKind::kImage || lsn <= retention_lsn) {
      co_return found_lsn;
    }
    lsn = std::max(retention_lsn, std::min(versions.front().lsn, lsn - 1));
  }
}

Task<Result<std::optional<Lsn>>> find_minimal_wal_in_log(Scheduler& scheduler, Database& database,
                                                         Lsn consistent_lsn) {
  const Lsn retention_lsn = database.get_route().retention_lsn;
  if (retention_lsn <= consistent_lsn) co_return Lsn{};  // No backup spans such a change.
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
  for (uint64_t index = log.first_index;;) {
    CO_ASSIGN_OR_RETURN(auto entries, co_await database.read_log(index, kLogReadBytes));
    if (entries.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "the log ends below retention_lsn={}",
                           retention_lsn);
    }
    if (index == log.first_index && entries.front().start_cursor.end_lsn > consistent_lsn) {
      co_return std::nullopt;
    }
    const LogPosition end = entries.back().position;
    auto search = run_offloaded(scheduler,
                                [entries = std::move(entries)] { return search_entries(entries); });
    CO_ASSIGN_OR_RETURN(const Lsn found_lsn, co_await search);
    if (found_lsn != Lsn{} || end.lsn >= retention_lsn) co_return found_lsn;
    index = end.index + 1;
  }
}

}  // namespace pagestore
