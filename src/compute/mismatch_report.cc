#include "compute/mismatch_report.h"

#include "base/log.h"
#include "compute/cache/page_comparison.h"
#include "compute/cache/relation_file.h"
#include "postgres/page.h"
#include "runtime/retry.h"

namespace pagestore::compute {

Task<Status> report_mismatch(const ComputeContext& context, Lsn start_lsn, Mismatch mismatch) {
  const LogFinding finding = make_finding(
      {mismatch.key,
       start_lsn + 1,
       mismatch.lsn,
       "evidence=written_page: the replayed page differs from the one that PostgreSQL has written",
       {mismatch.has_wrong_free_space}});
  CO_RETURN_IF_ERROR(co_await retry(context.runtime, {},
                                    [&] { return context.database.append_finding(finding); }));
  co_return {};
}

Task<Status> append_mismatched_pages(const ComputeContext& context, PageCache& page_cache,
                                     const FileTree& tree, Writer& writer) {
  co_await page_cache.finish_verification();
  const CacheContext& cache = page_cache.get_context();
  std::vector<std::pair<PageKey, PageSource>> candidates;
  for (const auto& [id, node] : tree.get_nodes()) {
    const auto* file = dynamic_cast<const RelationFile*>(node.content.get());
    if (file != nullptr && node.link_count != 0 && file->get_segment().fork_id.fork == Fork::kMain)
      std::ranges::move(file->list_suspect_pages(), std::back_inserter(candidates));
  }
  if (candidates.empty()) co_return {};
  const Lsn end_lsn = cache.store.get_read_lsn();
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await context.database.get_log_status());
  if (log.cursor.end_lsn != end_lsn) co_return {};  // A successor has appended.
  CO_ASSIGN_OR_RETURN(const auto control, co_await context.host.read_control(end_lsn));
  if (control.checkpoint.redo_lsn != log.cursor.last_record_lsn) co_return {};
  postgres::WalWriter wal(log.cursor);
  for (const auto& [key, source] : candidates) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_written_page(cache, key, source));
    auto page = load<Page>(bytes.data());
    if (const postgres::PageView view(page); view.get_lower() < postgres::kPageHeaderSize ||
                                             view.get_lower() > view.get_upper() ||
                                             view.get_upper() > kPageSize)
      continue;
    const std::vector keys{key};
    const auto stored_pages = co_await cache.store.read_pages(keys, end_lsn, {});
    if (!stored_pages && stored_pages.error().code != ErrorCode::kCorruption)
      co_return Failure(stored_pages.error());
    // A reported page needs its image even if the finding has not reached the shard yet.
    if (stored_pages && !page_cache.is_retained(key) &&
        find_difference(key.fork, page, load<Page>(stored_pages->front().data()), end_lsn,
                        cache.transactions) != ResidualCause::kUnexplained) {
      continue;
    }
    log_warning("mismatched_page_replaced", {{"key", key}, {"lsn", end_lsn}});
    const Lsn start_lsn = wal.get_cursor().end_lsn;
    postgres::append_page_repair(wal, {key, bytes}, /*is_evidence=*/stored_pages.has_value());
    CO_RETURN_IF_ERROR(co_await writer.append(WalChunk{start_lsn, wal.take_chunk()}));
  }
  co_return {};
}

}  // namespace pagestore::compute
