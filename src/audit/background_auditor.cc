#include "audit/background_auditor.h"

#include "base/log.h"
#include "base/metrics.h"
#include "base/test_hook.h"
#include "postgres/abridged_chunk.h"

namespace pagestore::audit {
namespace {

// Lets the window grow, and the followers learn that it is committed.
constexpr Duration kCommitDelay = 500ms;
// Bounds the memory of a sample. `pagestore audit` has no such limit.
constexpr size_t kMaxDecodedBytes = 32 * kMiB;

struct Metrics {
  static Counter& get_key_counter(const std::string& type) {
    return get_counter("audit_keys_total", "Values compared with a replay of the log.",
                       {{"type", type}});
  }

  Counter& pages = get_key_counter("page");
  Counter& fsm_slots = get_key_counter("fsm_slot");
  Counter& sizes = get_key_counter("size");
  Counter& skipped_windows =
      get_counter("audit_skipped_windows_total", "Windows whose log or pages were unavailable.");
};

Metrics process_metrics;

Metrics& get_metrics() { return process_metrics; }

}  // namespace

Task<> BackgroundAuditor::run_audit(std::shared_ptr<Database> database, uint64_t first_index) {
  co_await sleep_for(runtime_, kCommitDelay);
  if (const Status status = co_await audit_sample(*database, first_index); !status) {
    get_metrics().skipped_windows.Increment();
    log_debug("audit_skipped", {{"database_id", database->get_route().database_id},
                                {"index", first_index},
                                {"error", status.error()}});
  }
  database.reset();
  co_await sleep_for(runtime_, options_.interval);
}

Task<Status> BackgroundAuditor::audit_sample(Database& database, uint64_t first_index) {
  if (is_test_hook_active("defect.shard.skip_audit")) co_return {};
  WindowAuditor auditor(runtime_, endpoint_, database);
  CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries,
                      co_await auditor.read_window(first_index, options_.window_bytes, false));
  size_t decoded_bytes = 0;
  for (const LogEntry& entry : entries) {
    if (const auto* wal = entry.find_content<WalChunk>())
      decoded_bytes += postgres::get_decoded_size(wal->bytes);
  }
  if (decoded_bytes > kMaxDecodedBytes + options_.window_bytes) {
    co_return make_error(ErrorCode::kOverloaded, "the window has decoded_bytes={}", decoded_bytes);
  }
  const SampleOptions sample{runtime_.get_random(),
                             runtime_.get_random() % options_.windows_per_fsm_audit == 0};
  CO_ASSIGN_OR_RETURN(const AuditReport report,
                      co_await auditor.audit_window(std::move(entries), sample));
  get_metrics().pages.Increment(static_cast<double>(report.page_count));
  get_metrics().fsm_slots.Increment(static_cast<double>(report.fsm_slot_count));
  get_metrics().sizes.Increment(static_cast<double>(report.size_count));
  for (const AuditFinding& finding : report.findings) {
    if (const Status status = co_await auditor.report_finding(finding); !status) {
      log_error("audit_report_failed", {{"cause", finding.cause}, {"error", status.error()}});
    }
  }
  co_return {};
}

}  // namespace pagestore::audit
