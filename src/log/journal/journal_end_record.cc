#include "log/journal/journal_end_record.h"

#include "base/log.h"
#include "base/test_hook.h"
#include "metadata/records.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

// A former disk can be above the copy by whatever it wrote before a publication. The journal's
// later segments must be above that too.
constexpr uint64_t kSkippedSegmentCount = uint64_t{1} << 32;

std::string make_journal_end_key(const WorkerContext& context) {
  return fmt::format("{}{}/{}", kJournalEndPrefix, context.node.disk_uuid, context.worker_index);
}

}  // namespace

SegmentEnd JournalEndRecord::get_end(DatabaseId database_id) const {
  const auto log =
      std::ranges::lower_bound(stopped_logs, database_id, {}, &StoppedLog::database_id);
  return log != stopped_logs.end() && log->database_id == database_id ? log->end : end;
}

SegmentEnd JournalEndRecord::get_min_end() const {
  SegmentEnd min_end = end;
  for (const StoppedLog& log : stopped_logs) min_end = std::min(min_end, log.end);
  return min_end;
}

Task<JournalEndRecord> load_journal_end(const WorkerContext& context) {
  if (is_test_hook_active("defect.log.ignore_journal_end")) co_return JournalEndRecord{};
  const Stored<JournalEndRecord> stored = co_await retry_until_success(
      context.runtime, 20ms, 500ms,
      [&] {
        return load_record<JournalEndRecord>(context.metadata_store, make_journal_end_key(context));
      },
      [](const Error& error) { log_warning("journal_end_load_failed", {{"error", error}}); });
  co_return stored.record;
}

// The transaction needs no condition: one that takes effect late stores a lower end, which is still
// one that the journal has had.
Task<> publish_journal_ends(const WorkerContext& context, Journal& journal, JournalEndRecord loaded,
                            bool can_be_rolled_back,
                            absl::AnyInvocable<std::vector<DatabaseId>()> list_incomplete_ids) {
  JournalEndRecord record;
  // Without a copy, no earlier state of the disk is known to have all of a log.
  const bool has_copy = loaded.end != SegmentEnd{};
  for (const DatabaseId id : list_incomplete_ids())
    record.stopped_logs.push_back({id, has_copy ? loaded.get_end(id) : journal.get_durable_end()});
  // From then on, only the checkpoints say which replicas the rollback has made incomplete.
  if (can_be_rolled_back && has_copy) {
    co_await journal.wait_until_durable(journal.get_last_ticket());
    journal.skip_segments(loaded.end.sequence + kSkippedSegmentCount);
  }
  for (SegmentEnd published_end = loaded.end;;
       co_await sleep_for(context.runtime, kJournalEndInterval)) {
    record.end = co_await journal.wait_for_later_end(published_end);
    if (!record.stopped_logs.empty()) {
      std::erase_if(record.stopped_logs, [ids = list_incomplete_ids()](const auto& log) {
        return !std::ranges::binary_search(ids, log.database_id);
      });
    }
    if (co_await context.metadata_store.commit(
            {.writes = {{make_journal_end_key(context), encode_record(record)}}})) {
      published_end = record.end;
    }
  }
}

}  // namespace pagestore
