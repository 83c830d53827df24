#include "controller/finding_sharer.h"

#include "protocol/audit_messages.h"
#include "storage/format/branch_manifest.h"

namespace pagestore {
namespace {

constexpr size_t kMaxRememberedFindingCount = 1024;

}  // namespace

Task<Result<EmptyResponse>> FindingSharer::share_finding(ShareFindingRequest request) {
  const DatabaseRecord* const database = context_.catalog.find_database(request.database_id);
  if (database == nullptr) co_return make_missing_database_error(request.database_id);
  const DatabaseRecord source = *database;
  CO_RETURN_IF_ERROR(co_await families_.visit_relatives(source.id, [&](DatabaseId relative_id) {
    return commit_shared_part(source, request.finding, relative_id);
  }));
  // A superseded controller does not know the branches that its successor has created.
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  co_return EmptyResponse{};
}

Task<Status> FindingSharer::commit_shared_part(const DatabaseRecord& source,
                                               const LogFinding& finding, DatabaseId relative_id) {
  const DatabaseRecord* const relative = context_.catalog.find_database(relative_id);
  if (relative == nullptr) co_return {};
  storage::Quarantine failures = storage::limit_quarantine(
      {.failed_keys = finding.failed_keys, .failed_ranges = finding.failed_ranges},
      compute_shared_lsn(source, *relative));
  if (failures.is_empty()) co_return {};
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

}  // namespace pagestore
