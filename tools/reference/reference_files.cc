#include "tools/reference/reference_files.h"

#include "postgres/base_backup.h"
#include "wal_source/segment_reader.h"

namespace pagestore::reference {
namespace {

constexpr size_t kWriteSize = kMiB;

Status export_fork(const ReferenceReplayer& replayer, const postgres::DataDirectoryWriter& writer,
                   const ForkId& fork_id, BlockNumber block_count) {
  RETURN_IF_ERROR(writer.create_fork(fork_id, block_count));
  Bytes pages;
  for (BlockNumber block = 0; block < block_count;) {
    const PageKey first_key = make_page_key(fork_id, block);
    for (pages.clear(); block < block_count && pages.size() < kWriteSize; ++block) {
      ASSIGN_OR_RETURN(const Page page, replayer.get_page(make_page_key(fork_id, block)));
      pages.append(page);
    }
    RETURN_IF_ERROR(writer.write_pages(first_key, pages));
  }
  return {};
}

}  // namespace

Result<postgres::WalCursor> import_base_backup(ReferenceReplayer& replayer,
                                               const std::filesystem::path& directory) {
  ASSIGN_OR_RETURN(auto reader, postgres::BaseBackupReader::open(directory));
  for (const auto& [fork_id, block_count] : reader.get_forks()) {
    replayer.import_fork_size(fork_id, block_count);
  }
  while (true) {
    ASSIGN_OR_RETURN(const auto run, reader.read_run());
    if (!run) return reader.get_cursor();
    PageKey key = run->first_key;
    for (size_t offset = 0; offset < run->pages.size(); offset += kPageSize, ++key.block) {
      replayer.import_page(key, load<Page>(run->pages.data() + offset));
    }
  }
}

Result<postgres::WalCursor> replay_wal_directory(ReferenceReplayer& replayer,
                                                 const std::filesystem::path& directory,
                                                 const postgres::WalCursor& cursor, Lsn until_lsn) {
  ASSIGN_OR_RETURN(auto reader, wal_source::SegmentReader::open(
                                    directory, cursor, {.chunker = {.until_lsn = until_lsn}}));
  while (true) {
    ASSIGN_OR_RETURN(const auto chunk, reader.read_chunk());
    if (!chunk) break;
    RETURN_IF_ERROR(replayer.apply_chunk(chunk->start_cursor, chunk->bytes));
  }
  if (until_lsn != kMaxLsn && !reader.has_reached_until_lsn()) {
    return make_error(ErrorCode::kInvalidWal, "WAL in {} ends at {}, before lsn={}",
                      directory.string(), reader.get_cursor().end_lsn, until_lsn);
  }
  return reader.get_cursor();
}

Result<uint64_t> export_forks(const ReferenceReplayer& replayer,
                              const postgres::DataDirectoryWriter& writer) {
  uint64_t page_count = 0;
  for (const ForkId& fork_id : replayer.list_forks()) {
    // The end of recovery replaces the other forks of an unlogged relation.
    const bool is_unlogged = replayer.get_fork_size({fork_id.relation, Fork::kInit}).has_value();
    if (is_unlogged && fork_id.fork != Fork::kInit) continue;
    const BlockNumber block_count = *replayer.get_fork_size(fork_id);
    RETURN_IF_ERROR(export_fork(replayer, writer, fork_id, block_count));
    if (is_unlogged) RETURN_IF_ERROR(writer.copy_init_fork(fork_id.relation, block_count));
    page_count += block_count;
  }
  return page_count;
}

}  // namespace pagestore::reference
