// audit: a complete pass of the auditor over the retained log.
#include <nlohmann/json.hpp>

#include "admin/snapshot/retention_retry.h"
#include "audit/window_audit.h"
#include "cli/database_command.h"
#include "cli/progress.h"

namespace pagestore {
namespace {

constexpr size_t kMaxListedFindingCount = 100;

class AuditCommand final : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_option("--window-kib", "N", window_kib_,
                         "Log between two comparisons, at least one entry (default 4096)");
  }

 private:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
    database.skip_range_check();  // Replay is also checked below the consistency point.
    audit::WindowAuditor auditor(context.runtime, context.endpoint, database);
    ProgressReporter progress("Auditing", ProgressReporter::Unit::kBytes);
    for (uint64_t index = std::max<uint64_t>(log.first_index, 1);
         index <= log.commit_position.index;) {
      auto window = co_await auditor.read_window(index, window_kib_ * kKiB, true);
      if (!window && window.error().code == ErrorCode::kLsnTooOld) {
        CO_ASSIGN_OR_RETURN(const LogStatus current, co_await database.get_log_status());
        if (current.first_index > index) {  // Retention has overtaken the audit.
          index = current.first_index;
          continue;
        }
      }
      CO_ASSIGN_OR_RETURN(std::vector<LogEntry> entries, std::move(window));
      index = entries.back().position.index + 1;
      for (const LogEntry& entry : entries) {
        if (const auto* wal = entry.find_content<WalChunk>()) {
          progress.add_completed(wal->bytes.size());
        }
      }
      const auto audit_window = [&](Lsn retention_lsn, SnapshotReader::Lease lease) {
        return audit_retained_entries(context, database, auditor, entries, retention_lsn, lease);
      };
      CO_ASSIGN_OR_RETURN(const audit::AuditReport report,
                          co_await run_from_retention_lsn(context, database, audit_window));
      CO_RETURN_IF_ERROR(co_await add_report(auditor, report));
    }
    print_report(context.options, log.commit_position.lsn);
    if (finding_count_ == 0 && total_.unreadable_key_count == 0) co_return {};
    co_return make_error(ErrorCode::kCorruption,
                         "the audit has failed: finding_count={} unreadable_key_count={}",
                         finding_count_, total_.unreadable_key_count);
  }

  static Task<Result<audit::AuditReport>> audit_retained_entries(
      ClientContext& context, Database& database, audit::WindowAuditor& auditor,
      std::vector<LogEntry> entries, Lsn retention_lsn, SnapshotReader::Lease lease) {
    std::erase_if(entries, [retention_lsn](const LogEntry& entry) {
      return entry.start_cursor.end_lsn < retention_lsn;
    });
    if (entries.empty()) co_return audit::AuditReport();
    const SnapshotReader lease_holder(context, database, entries.front().start_cursor.end_lsn,
                                      lease);
    co_return co_await auditor.audit_window(std::move(entries), std::nullopt);
  }

  Task<Status> add_report(audit::WindowAuditor& auditor, const audit::AuditReport& report) {
    total_.page_count += report.page_count;
    total_.fsm_slot_count += report.fsm_slot_count;
    total_.size_count += report.size_count;
    total_.unreadable_key_count += report.unreadable_key_count;
    for (const AuditFinding& finding : report.findings) {
      CO_RETURN_IF_ERROR(co_await auditor.report_finding(finding));
      if (++finding_count_ <= kMaxListedFindingCount) total_.findings.push_back(finding);
    }
    co_return {};
  }

  void print_report(const GlobalOptions& options, Lsn lsn) const {
    std::string text = fmt::format(
        "compared {} pages, {} FSM slots and {} sizes up to LSN {}: {} differ, {} are unreadable",
        total_.page_count, total_.fsm_slot_count, total_.size_count, lsn, finding_count_,
        total_.unreadable_key_count);
    nlohmann::json findings = nlohmann::json::array();
    for (const AuditFinding& finding : total_.findings) {
      findings.push_back({{"key", to_string(finding.key)},
                          {"first_lsn", to_string(finding.first_lsn)},
                          {"last_lsn", to_string(finding.last_lsn)},
                          {"cause", finding.cause}});
      text += "\n" + finding.cause;
    }
    options.print_result({{"lsn", to_string(lsn)},
                          {"page_count", total_.page_count},
                          {"fsm_slot_count", total_.fsm_slot_count},
                          {"size_count", total_.size_count},
                          {"unreadable_key_count", total_.unreadable_key_count},
                          {"finding_count", finding_count_},
                          {"findings", findings}},
                         text);
  }

  uint32_t window_kib_ = 4096;
  uint64_t finding_count_ = 0;
  audit::AuditReport total_;  // Lists the first findings only.
};

const CommandRegistration<AuditCommand> kAuditRegistration(
    "audit", "Replay the retained log without the router, and quarantine the keys that differ");

}  // namespace
}  // namespace pagestore
