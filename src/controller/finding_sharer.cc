#include "controller/finding_sharer.h"

#include "base/log.h"
#include "base/metrics.h"
#include "controller/retention/layer_read_back.h"
#include "protocol/audit_messages.h"
#include "storage/format/branch_manifest.h"

namespace pagestore {
namespace {

constexpr size_t kMaxRememberedFindingCount = 1024;
constexpr const char* kUnsharedFindingPrefix = "pagestore/unshared-findings/";

// The first one for a pair of a relative and a source.
struct UnsharedFindingRecord {
  static constexpr Format kFormat{"PSUF", 1};

  DatabaseId relative_id = DatabaseId::kNone;
  DatabaseId source_id = DatabaseId::kNone;
  std::string key_name;
  uint64_t unix_time_ms = 0;

  [[nodiscard]] std::string make_key() const {
    return fmt::format("{}{}/{}", kUnsharedFindingPrefix, relative_id, source_id);
  }
};

Counter& unshared_counter =
    get_counter("controller_unshared_findings_total",
                "Databases that have a version which only a branch's own log contradicts");

}  // namespace

Lsn compute_finding_limit(const DatabaseRecord& source, const DatabaseRecord& relative) {
  std::vector<DatabaseId> source_ids;
  if (*source.archive_end) source_ids = (*source.archive_end)->list_replaced_ids();
  source_ids.push_back(source.id);
  const auto is_source = [&](DatabaseId id) { return std::ranges::count(source_ids, id) > 0; };
  const std::optional<BranchRecord>& branch = *relative.branch;
  const bool is_descendant = branch && std::ranges::any_of(branch->ancestors, is_source,
                                                           &BranchRecord::Ancestor::database_id);
  return is_descendant || is_source(relative.id) ? compute_shared_lsn(source, relative) : Lsn{};
}

Task<Result<EmptyResponse>> FindingSharer::share_finding(ShareFindingRequest request) {
  const DatabaseRecord* const database = context_.catalog.find_database(request.database_id);
  if (database == nullptr) co_return make_missing_database_error(request.database_id);
  const DatabaseRecord source = *database;
  const std::set<DatabaseId> replaced_ids = list_replaced_ids(context_.catalog);
  CO_RETURN_IF_ERROR(co_await families_.visit_relatives(source.id, [&](DatabaseId relative_id) {
    return commit_shared_part(source, request.finding, relative_id, replaced_ids);
  }));
  // A superseded controller does not know the branches that its successor has created.
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  co_return EmptyResponse{};
}

Task<Status> FindingSharer::commit_shared_part(const DatabaseRecord& source,
                                               const LogFinding& finding, DatabaseId relative_id,
                                               const std::set<DatabaseId>& replaced_ids) {
  const DatabaseRecord* const relative = context_.catalog.find_database(relative_id);
  if (relative == nullptr) co_return {};
  storage::Quarantine failures = storage::limit_quarantine(
      {.failed_keys = finding.failed_keys, .failed_ranges = finding.failed_ranges},
      compute_shared_lsn(source, *relative));
  if (failures.is_empty()) co_return {};
  const bool is_replaced = replaced_ids.contains(relative_id);
  if (compute_finding_limit(source, *relative) == Lsn{}) {
    if (is_replaced) co_return {};
    co_return co_await report_unshared_finding(source, *relative, finding);
  }
  if (is_replaced) co_return co_await refuse_reads(relative_id, source.id);
  for (FailedKey& failure : failures.failed_keys) failure.is_rebuild_attempted = false;
  const AppendFindingRequest request{
      relative_id, {failures.failed_keys, failures.failed_ranges, finding.hash_range}};
  const std::string encoded_finding(to_text(encode(request.finding)));
  if (committed_findings_.size() > kMaxRememberedFindingCount) committed_findings_.clear();
  if (committed_findings_[encoded_finding].contains(relative_id)) co_return {};
  CO_RETURN_IF_ERROR(
      co_await context_.call_log_leader(request, context_.runtime.get_time() + kMaxHandlerWait));
  committed_findings_[encoded_finding].insert(relative_id);
  co_return {};
}

// A replaced database has no log for the finding, but would serve reads if its disks returned.
Task<Status> FindingSharer::refuse_reads(DatabaseId database_id, DatabaseId source_id) {
  const auto is_refused = [](const Validation& validation) {
    return validation.is_finished() && !validation.is_readable();
  };
  if (is_refused(*context_.catalog.find_database(database_id)->validation)) co_return {};
  co_return co_await context_.writer.update_database(
      database_id, [is_refused, source_id](CatalogWriter::DatabaseEdit& edit) -> Status {
        Validation& validation = *edit.record.validation;
        if (is_refused(validation)) return {};
        validation.state = ValidationState::kUndecidable;
        validation.cause = fmt::format(
            "its log is lost, and lacks a finding of database_id={} in a version that both have",
            source_id);
        return {};
      });
}

Task<Status> FindingSharer::report_unshared_finding(const DatabaseRecord& source,
                                                    const DatabaseRecord& relative,
                                                    const LogFinding& finding) {
  // A finding that ends at or below the shared LSN is inherited, or has inherited evidence.
  const auto is_own_failure = [lsn = compute_shared_lsn(source, relative)](const auto& failure) {
    return failure.first_lsn <= lsn && lsn < failure.last_lsn;
  };
  const auto key = std::ranges::find_if(finding.failed_keys, is_own_failure);
  const auto range = std::ranges::find_if(finding.failed_ranges, is_own_failure);
  const bool has_key = key != finding.failed_keys.end();
  if (!has_key && range == finding.failed_ranges.end()) co_return {};
  const UnsharedFindingRecord record{relative.id, source.id,
                                     to_string(has_key ? key->key : range->first_key),
                                     context_.runtime.get_unix_time_ms()};
  const Result<uint64_t> revision = co_await context_.metadata_store.commit(
      {{{record.make_key(), 0}}, {{record.make_key(), encode_record(record)}}});
  if (!revision && revision.error().code == ErrorCode::kConflict) co_return {};
  CO_RETURN_IF_ERROR(revision);
  unshared_counter.Increment();
  log_error("finding_not_shared", {{"database_id", record.relative_id},
                                   {"branch_id", record.source_id},
                                   {"key", record.key_name}});
  co_return {};
}

Task<Result<std::vector<Finding>>> FindingSharer::list_unshared_findings(DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(const auto records, co_await load_records<UnsharedFindingRecord>(
                                              context_.metadata_store, kUnsharedFindingPrefix));
  // The catalog of a superseded controller lacks later databases.
  if (!records.empty()) CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  std::vector<Finding> findings;
  for (const auto& [record, revision] : records) {
    if (context_.catalog.find_database(record.relative_id) == nullptr ||
        context_.catalog.find_database(record.source_id) == nullptr) {
      CO_RETURN_IF_ERROR(
          co_await context_.metadata_store.commit({.writes = {{record.make_key()}}}));
    } else if (database_id == DatabaseId::kNone || database_id == record.relative_id) {
      findings.push_back(
          {.target = FindingTarget::kPage,
           .database_id = record.relative_id,
           .name = record.key_name,
           .cause = fmt::format("the log of the branch with database_id={} contradicts a version "
                                "that database_id={} also has and still serves; run `pagestore "
                                "verify` on the latter",
                                record.source_id, record.relative_id),
           .unix_time_ms = record.unix_time_ms});
    }
  }
  co_return findings;
}

}  // namespace pagestore
