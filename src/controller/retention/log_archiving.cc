#include "controller/retention/log_archiving.h"

#include <ranges>

#include "log/archive/archive.h"
#include "protocol/archive_messages.h"

namespace pagestore {
namespace {

constexpr Duration kCallTimeout = 20s;
// An upload continues after this time, and a later listing shows it.
constexpr Duration kUploadTimeout = 2s;

// The leader comes first. The others can still reach the object store if it cannot.
std::vector<WorkerId> list_uploaders(const TermContext& context, const LogRecord& log) {
  std::vector<WorkerId> workers;
  for (const LogMemberRecord& member : log.members) {
    if (member.is_disk_lost || !context.monitor.is_reachable(member.worker)) continue;
    workers.insert(log.is_leader(member.worker) ? workers.begin() : workers.end(), member.worker);
  }
  return workers;
}

}  // namespace

Task<Status> archive_journal_entries(const TermContext& context, DatabaseId database_id,
                                     LogStatus log) {
  const LogOptions options;
  Archive archive(context.runtime, context.object_store, options);
  CO_ASSIGN_OR_RETURN(const auto objects, co_await archive.list_objects(database_id, std::nullopt));
  std::set<uint64_t> first_indexes{log.first_index};
  for (const Archive::ObjectRange& object : objects) {
    first_indexes.insert(std::max(log.first_index, object.last_index + 1));
  }
  // The newest entries come first, because the leader does not tell where its journal starts.
  uint64_t last_index = log.commit_position.index;
  for (const uint64_t first_index : std::views::reverse(first_indexes)) {
    if (first_index > last_index) continue;
    CO_ASSIGN_OR_RETURN(const WorkerId leader, context.find_log_leader(database_id));
    const ReadBackArchiveRequest request{database_id, first_index, last_index};
    CO_ASSIGN_OR_RETURN(const uint64_t read_index,
                        co_await context.call_worker(leader, request, kCallTimeout));
    if (read_index < last_index) break;  // The earlier ones were read back before their trim.
    last_index = first_index - 1;
  }
  co_return {};
}

Task<Result<Lsn>> archive_up_to_lsn(const TermContext& context, DatabaseId database_id,
                                    LogStatus log, Lsn min_lsn) {
  const LogOptions options;
  Archive archive(context.runtime, context.object_store, options);
  const uint64_t last_index = log.commit_position.index;
  CO_ASSIGN_OR_RETURN(auto objects, co_await archive.list_unconfirmed(database_id, last_index));
  if (objects.empty() || objects.back().last_lsn < min_lsn) {
    CO_ASSIGN_OR_RETURN(objects, co_await archive.list_objects(database_id, std::nullopt));
  }
  uint64_t first_index = log.first_index;
  for (const Archive::ObjectRange& object : std::views::reverse(objects)) {
    if (object.last_lsn >= min_lsn) co_return object.last_lsn;
    first_index = std::max(first_index, object.last_index + 1);
  }
  const DatabaseRecord* const database = context.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  std::string cause = "no member of the log is reachable";
  for (const WorkerId& worker : list_uploaders(context, database->log)) {
    const ReadBackArchiveRequest request{database_id, first_index, last_index};
    const Result<uint64_t> index = co_await context.call_worker(worker, request, kUploadTimeout);
    if (index && *index >= last_index) co_return log.commit_position.lsn;
    cause = index ? fmt::format("the journal lacks index={}", *index + 1) : index.error().message;
  }
  co_return make_error(ErrorCode::kUnavailable, "the archive ends below lsn={}: {}", min_lsn,
                       cause);
}

}  // namespace pagestore
