#include "log/journal_end_record.h"

#include "base/log.h"
#include "metadata/records.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

struct JournalEndRecord {
  static constexpr uint32_t kFirstClusterVersion = 8;
  static constexpr Format kFormat{"PSJR", 1};

  SegmentEnd end;
};

std::string make_journal_end_key(const WorkerContext& context) {
  return fmt::format("{}{}/{}", kJournalEndPrefix, context.node.disk_uuid, context.worker_index);
}

}  // namespace

Task<SegmentEnd> load_journal_end(const WorkerContext& context) {
  const Stored<JournalEndRecord> stored = co_await retry_until_success(
      context.runtime, 20ms, 500ms,
      [&] {
        return load_record<JournalEndRecord>(context.metadata_store, make_journal_end_key(context));
      },
      [](const Error& error) { log_warning("journal_end_load_failed", {{"error", error}}); });
  co_return stored.record.end;
}

// The transaction needs no condition: one that takes effect late stores a lower end, which is still
// one that the journal has had.
Task<> publish_journal_ends(const WorkerContext& context, Journal& journal,
                            SegmentEnd published_end,
                            absl::AnyInvocable<bool()> has_incomplete_replica) {
  for (;; co_await sleep_for(context.runtime, kJournalEndInterval)) {
    const JournalEndRecord record{co_await journal.wait_for_later_end(published_end)};
    if (get_active_version() >= JournalEndRecord::kFirstClusterVersion &&
        !has_incomplete_replica() &&
        co_await context.metadata_store.commit(
            {.writes = {{make_journal_end_key(context), encode_record(record)}}})) {
      published_end = record.end;
    }
  }
}

}  // namespace pagestore
