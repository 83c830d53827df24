#include "log/journal_end_record.h"

#include "base/log.h"
#include "metadata/records.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

std::string make_journal_end_key(const WorkerContext& context) {
  return fmt::format("{}{}/{}", kJournalEndPrefix, context.node.disk_uuid, context.worker_index);
}

}  // namespace

Task<JournalEndRecord> load_journal_end(const WorkerContext& context) {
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
                            absl::AnyInvocable<std::vector<DatabaseId>()> list_incomplete_ids) {
  JournalEndRecord record = loaded;
  if (record.stopped_ids.empty()) record = {loaded.end, list_incomplete_ids(), loaded.end};
  // The right disk has returned. Its end replaces the other's once its checkpoints are durable.
  SegmentEnd published_end = std::min(loaded.end, journal.get_durable_end());
  co_await journal.wait_until_durable(journal.get_last_ticket());
  for (;; co_await sleep_for(context.runtime, kJournalEndInterval)) {
    record.end = co_await journal.wait_for_later_end(published_end);
    if (!record.stopped_ids.empty()) {
      std::erase_if(record.stopped_ids, [ids = list_incomplete_ids()](DatabaseId id) {
        return !std::ranges::binary_search(ids, id);
      });
    }
    if (get_active_version() >= JournalEndRecord::kFirstClusterVersion &&
        co_await context.metadata_store.commit(
            {.writes = {{make_journal_end_key(context), encode_record(record)}}})) {
      published_end = record.end;
    }
  }
}

}  // namespace pagestore
