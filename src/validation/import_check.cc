#include "validation/import_check.h"

#include "client/source_record.h"
#include "postgres/state/restored_directory.h"
#include "postgres/state/state_keys.h"
#include "wal_source/tar_backup.h"

namespace pagestore {
namespace {

// No configuration is that large. Release 0.2.1 and earlier have also stored the server's logs.
constexpr uint64_t kMaxFilteredPageCount = 64 * kMiB / kPageSize;

using StoredFiles = std::vector<std::pair<RelationId, Buffer>>;

Result<bool> has_unfiltered_files(const StoredFiles& files, uint16_t major_version) {
  ASSIGN_OR_RETURN(const auto directory, wal_source::create_scratch_directory());
  ASSIGN_OR_RETURN(const auto writer,
                   postgres::DataDirectoryWriter::create(*directory, major_version));
  for (const auto& [relation, pages] : files)
    RETURN_IF_ERROR(postgres::write_state_relation(writer, {}, relation, pages));
  return postgres::has_unfiltered_staged_files(writer);
}

Task<Result<StoredFileState>> check_stored_files(Runtime& runtime, Database& database,
                                                 postgres::WalCursor log_end) {
  StoredFiles files;
  for (uint64_t page_count = 0;;) {
    const RelationId relation = make_state_relation(postgres::StateKind::kBackupFile,
                                                    static_cast<uint32_t>(files.size() + 1));
    CO_ASSIGN_OR_RETURN(const ForkSize size,
                        co_await database.get_size({relation, Fork::kMain}, log_end.end_lsn));
    if (!size.exists) break;
    page_count += size.block_count;
    if (page_count > kMaxFilteredPageCount) co_return StoredFileState::kUnfiltered;
    Bytes pages;
    for (PageKey key{relation}; key.block < size.block_count; ++key.block) {
      CO_ASSIGN_OR_RETURN(const PageData page, co_await database.get_page(key, log_end.end_lsn));
      pages.append(page.bytes);
    }
    files.emplace_back(relation, std::move(pages));
  }
  if (files.empty()) co_return StoredFileState::kFiltered;
  CO_ASSIGN_OR_RETURN(
      const bool is_unfiltered,
      co_await run_offloaded(
          runtime, std::bind_front(has_unfiltered_files, std::move(files), log_end.major_version)));
  co_return is_unfiltered ? StoredFileState::kUnfiltered : StoredFileState::kFiltered;
}

}  // namespace

Task<Result<ImportState>> check_import(Runtime& runtime, Database& database) {
  database.skip_range_check();
  CO_ASSIGN_OR_RETURN(const WalPosition position, co_await database.get_wal_position());
  CO_ASSIGN_OR_RETURN(const ComputeFiles compute_files, co_await database.get_compute_files());
  ImportState state;
  if (has_source_mark(compute_files, position.active_writer_epoch))
    state.source = SourceState::kPresent;
  CO_ASSIGN_OR_RETURN(state.files, co_await check_stored_files(runtime, database, position.cursor));
  co_return state;
}

}  // namespace pagestore
