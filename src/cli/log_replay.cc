#include "cli/log_replay.h"

#include "cli/progress.h"

namespace pagestore {
namespace {

using reference::ReferenceReplayer;

constexpr size_t kReadSize = 8 * kMiB;

// Returns the number of bytes.
size_t apply_import(const ImportChunk& chunk, ReferenceReplayer& replayer) {
  for (const auto& size : chunk.sizes) replayer.import_fork_size(size.fork_id, size.block_count);
  size_t byte_count = 0;
  for (const ImportChunk::PageRun& run : chunk.runs) {
    PageKey key = run.first_key;
    for (size_t offset = 0; offset < run.pages.size(); offset += kPageSize, ++key.block) {
      replayer.import_page(key, load<Page>(run.pages.data() + offset));
    }
    byte_count += run.pages.size();
  }
  return byte_count;
}

// Returns the number of bytes.
Result<size_t> apply_entries(std::span<const LogEntry> entries, const LogReplayOptions& options,
                             ReferenceReplayer& replayer) {
  size_t byte_count = 0;
  for (const LogEntry& entry : entries) {
    if (options.base_lsn != Lsn{} && entry.position.lsn <= options.base_lsn) continue;
    if (const auto* import = entry.find_content<ImportChunk>()) {
      if (import->lsn <= options.until_lsn) byte_count += apply_import(*import, replayer);
    } else if (const auto* wal = entry.find_content<WalChunk>()) {
      RETURN_IF_ERROR(replayer.apply_chunk(entry.start_cursor, wal->bytes, options.until_lsn));
      byte_count += wal->bytes.size();
    }
    if (entry.position.lsn >= options.until_lsn) break;
  }
  replayer.limit_page_count();
  RETURN_IF_ERROR(replayer.get_file_status());
  return byte_count;
}

}  // namespace

Task<Status> replay_log(Runtime& runtime, Database& database, LogReplayOptions options,
                        ReferenceReplayer& replayer) {
  ProgressReporter progress("Replaying", ProgressReporter::Unit::kBytes);
  auto next_entries = co_await database.read_log(options.first_index, kReadSize);
  while (true) {
    CO_ASSIGN_OR_RETURN(const std::vector<LogEntry> entries, std::exchange(next_entries, {}));
    if (entries.empty()) {
      co_return make_error(ErrorCode::kUnavailable, "the log ends before its committed index={}",
                           options.last_index);
    }
    const LogPosition& end = entries.back().position;
    const bool is_last = end.index >= options.last_index || end.lsn >= options.until_lsn;
    auto applied =
        run_offloaded(runtime, [&] { return apply_entries(entries, options, replayer); });
    if (!is_last) next_entries = co_await database.read_log(end.index + 1, kReadSize);
    CO_ASSIGN_OR_RETURN(const size_t byte_count, co_await applied);
    progress.add_completed(byte_count);
    if (is_last) co_return {};
  }
}

}  // namespace pagestore
