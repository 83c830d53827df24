#include "shard/peers/repair_log.h"

#include "log/archive/archive_release.h"
#include "log/legacy_hint_logging.h"
#include "log/payload_format.h"
#include "metadata/replaced_name.h"
#include "metadata/worker_catalog.h"

namespace pagestore {
namespace {

constexpr Duration kLeaderTimeout = 1s;

Result<std::vector<LogEntryPtr>> decode_entries(const std::vector<Buffer>& payloads) {
  std::vector<LogEntryPtr> entries;
  for (const Buffer& payload : payloads) {
    ASSIGN_OR_RETURN(entries.emplace_back(), decode_entry(payload));
  }
  return entries;
}

Task<bool> has_leader(const WorkerContext& worker, const DatabaseRoute& route) {
  const LogMember* const leader = route.find_log_leader();
  if (leader == nullptr || leader->location.address.empty()) co_return false;
  const GetLogStatusRequest request{route.database_id};
  co_return (co_await worker.endpoint.call(leader->location.address, request, kLeaderTimeout))
      .has_value();
}

// The name outlasts the successor's record.
Task<Result<bool>> is_replaced(MetadataStore& metadata_store, const DatabaseRoute& route) {
  const DatabaseId database_id = route.database_id;
  if (is_replaced_name(route.name, database_id)) co_return true;
  CO_ASSIGN_OR_RETURN(const auto databases,
                      co_await load_records<DatabaseRecord>(metadata_store, kDatabasePrefix));
  co_return std::ranges::any_of(databases, [&](const Stored<DatabaseRecord>& database) {
    const std::optional<ArchiveEnd>& end = *database.record.archive_end;
    return end && end->former_id == database_id;
  });
}

}  // namespace

Task<Result<std::vector<LogEntry>>> ArchivedLog::read_entries(uint64_t first_index,
                                                              size_t max_bytes) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await read_stored_entries(first_index, max_bytes));
  CO_ASSIGN_OR_RETURN(const auto end_cursor, co_await find_end_cursor(stored.back()));
  std::vector<LogEntry> entries;
  entries.reserve(stored.size());
  for (size_t index = 0; index < stored.size(); ++index) {
    entries.push_back(*apply_legacy_hint_logging(
        stored[index], index + 1 < stored.size() ? stored[index + 1]->start_cursor : end_cursor));
  }
  co_return entries;
}

Task<Result<RepairLog::Bounds>> ArchivedLog::find_bounds(Lsn lsn) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await archive_.list_objects(database_id_, std::nullopt));
  std::optional<Bounds> bounds;
  bool reaches_lsn = false;
  for (const Archive::ObjectRange& object : objects) {
    if (!bounds || object.first_index > bounds->last_index + 1) {
      if (reaches_lsn) break;
      bounds = {object.first_index, object.last_index};
    }
    bounds->last_index = std::max(bounds->last_index, object.last_index);
    reaches_lsn |= object.last_lsn >= lsn;
  }
  if (bounds && reaches_lsn) co_return *bounds;
  co_return make_error(ErrorCode::kLsnTooOld, "the archive of database_id={} lacks lsn={}",
                       database_id_, lsn);
}

Task<Result<std::vector<LogEntryPtr>>> ArchivedLog::read_stored_entries(uint64_t first_index,
                                                                        size_t max_bytes) {
  auto payloads = co_await archive_.read_payloads(database_id_, first_index, max_bytes);
  if (!payloads && payloads.error().code == ErrorCode::kNotFound) {
    co_return make_error(ErrorCode::kLsnTooOld, "{}", payloads.error().message);
  }
  CO_RETURN_IF_ERROR(payloads);
  co_return co_await run_offloaded(
      runtime_, [payloads = std::move(*payloads)] { return decode_entries(payloads); });
}

Task<Result<postgres::WalCursor>> ArchivedLog::find_end_cursor(LogEntryPtr entry) {
  if (!may_need_legacy_hint_logging(*entry) ||
      !co_await run_offloaded(runtime_, [entry] { return enables_wal_log_hints(*entry); })) {
    co_return entry->start_cursor;
  }
  const auto next_entries = co_await read_stored_entries(entry->position.index + 1, 1);
  if (next_entries) co_return next_entries->front()->start_cursor;
  // The archive ends here, and the log that continues it has started from this cursor too.
  if (next_entries.error().code == ErrorCode::kLsnTooOld) co_return entry->start_cursor;
  co_return Failure(next_entries.error());
}

Task<Result<uint64_t>> ArchivedLog::find_start(uint64_t end_index) {
  CO_ASSIGN_OR_RETURN(const auto objects,
                      co_await archive_.list_objects(database_id_, std::nullopt));
  co_return find_archived_start(objects, end_index);
}

Task<Result<std::vector<LogEntry>>> ReplicatedLog::read_entries(uint64_t first_index,
                                                                size_t max_bytes) {
  auto entries = co_await database_.get_client().read_log(first_index, max_bytes);
  if (!entries && entries.error().code == ErrorCode::kLsnTooOld) {
    co_return co_await archive_.read_entries(first_index, max_bytes);
  }
  if (!entries && entries.error().code != ErrorCode::kNotFound) co_return entries;
  if (entries && !entries->empty() && entries->front().position.index == first_index)
    co_return entries;
  co_return make_error(ErrorCode::kUnavailable, "the log's leader did not return index={}",
                       first_index);
}

Task<Result<RepairLog::Bounds>> ReplicatedLog::find_bounds(Lsn /*lsn*/) {
  CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database_.get_client().get_log_status());
  CO_ASSIGN_OR_RETURN(const uint64_t first_index, co_await archive_.find_start(log.first_index));
  co_return Bounds{first_index, log.commit_position.index};
}

Task<Result<std::unique_ptr<RepairLog>>> open_ancestor_log(const WorkerContext& worker,
                                                           DatabaseId database_id) {
  MetadataStore& store = worker.metadata_store;
  Result<DatabaseRoute> route = co_await load_route(store, database_id);
  if (route) {
    bool has_replicas = co_await has_leader(worker, *route);
    if (!has_replicas) {
      CO_ASSIGN_OR_RETURN(const bool is_log_replaced, co_await is_replaced(store, *route));
      has_replicas = !is_log_replaced;
    }
    if (has_replicas) {
      co_return std::make_unique<ReplicatedLog>(
          std::make_unique<HostedDatabase>(worker, std::move(*route)));
    }
  } else if (route.error().code != ErrorCode::kNotFound) {
    co_return Failure(route.error());
  }
  CO_ASSIGN_OR_RETURN(const auto database,
                      co_await load_record<DatabaseRecord>(store, make_database_key(database_id)));
  if (database.revision != 0) {
    co_return std::make_unique<ArchivedLog>(worker, database_id,
                                            database.record.map.stripe_size_pages);
  }
  co_return make_error(ErrorCode::kLsnTooOld, "database_id={} has been deleted with its log",
                       database_id);
}

}  // namespace pagestore
