#include "controller/databases/database_lifecycle.h"

#include <algorithm>

#include "base/log.h"
#include "base/quote.h"
#include "controller/evidence_check.h"
#include "controller/placement/placement_repair.h"
#include "controller/retention/layer_read_back.h"
#include "controller/retention/log_archiving.h"
#include "controller/retention/retention_rules.h"
#include "controller/writer_search.h"
#include "metadata/replaced_name.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"

namespace pagestore {
namespace {

constexpr size_t kMaxDatabaseNameBytes = 255;
constexpr size_t kMaxFormerNameCount = 16;
constexpr Duration kLeaderWait = 2s;

// Returns true if it has spared an object.
Task<Result<bool>> delete_objects(const TermContext& context, DatabaseId database_id,
                                  const SharedObjects::NameSet& shared_names, bool keeps_log) {
  size_t shared_count = 0;
  const std::string prefix = fmt::format("databases/{}/", database_id);
  CO_RETURN_IF_ERROR(co_await context.object_store.remove_partial_uploads(prefix));
  // A full store cannot confirm a listing until the first pass has freed space.
  for (const auto list : std::array{&ObjectStore::list_unconfirmed, &ObjectStore::list}) {
    CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects,
                        co_await (context.object_store.*list)(prefix));
    shared_count = std::erase_if(objects, [&](const ObjectInfo& object) {
      return shared_names.contains(object.name) ||
             (keeps_log && object.name.starts_with(prefix + "log/"));
    });
    CO_RETURN_IF_ERROR(co_await context.object_store.remove_objects(get_object_names(objects)));
  }
  co_return shared_count > 0;
}

Task<Status> delete_pointers(const TermContext& context, DatabaseId database_id) {
  CO_ASSIGN_OR_RETURN(Snapshot pointers,
                      co_await context.metadata_store.list(make_pointer_prefix(database_id)));
  while (!pointers.entries.empty()) {
    std::vector<Transaction::Write> deletions;
    while (!pointers.entries.empty() && deletions.size() < CatalogWriter::kMaxExtraWriteCount) {
      deletions.push_back({std::move(pointers.entries.back().key)});
      pointers.entries.pop_back();
    }
    CO_RETURN_IF_ERROR(co_await context.writer.update_deleted_database(
        database_id, [deletions = std::move(deletions)](auto& edit) -> Status {
          edit.extra_writes = deletions;
          return {};
        }));
  }
  co_return {};
}

}  // namespace

Status validate_database_name(std::string_view name) {
  if (name.empty() || name.size() > kMaxDatabaseNameBytes) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the database name has byte_count={}, which is not between 1 and {}",
                      name.size(), kMaxDatabaseNameBytes);
  }
  if (std::ranges::any_of(name, [](unsigned char byte) { return byte < 0x20 || byte == 0x7F; })) {
    return make_error(ErrorCode::kInvalidArgument, "database name {} has a control character",
                      quote_text(name));
  }
  return {};
}

Status DatabaseLifecycle::place_database(DatabaseRecord& database) const {
  std::vector<WorkerId> log_workers;
  while (log_workers.size() < kLogMemberCount) {
    const std::optional<WorkerId> worker = context_.placer.choose_log_worker(log_workers);
    if (!worker) {
      return make_error(
          ErrorCode::kUnavailable,
          "a new database needs {} log servers that are up and not draining; found {}",
          kLogMemberCount, log_workers.size());
    }
    log_workers.push_back(*worker);
    database.log.members.push_back(
        {*worker, context_.catalog.find_server(worker->node_name)->record.node.disk_uuid});
  }
  CHECK(repair_log(context_, database));
  for (const ShardInfo& shard : database.map.shards) {
    // A branch can start with several partitions of one shard, which share a server.
    if (!database.shards.empty() &&
        database.map.get_shard(database.shards.back().shard_id).get_logical_id() ==
            shard.get_logical_id()) {
      const CatalogServer& server =
          *context_.catalog.find_server(database.shards.back().replicas.front().node_name);
      database.shards.push_back(
          {shard.id, {context_.placer.choose_shard_worker_on(database, server)}});
      continue;
    }
    const std::optional<WorkerId> worker = context_.placer.choose_shard_worker(database, {});
    if (!worker) {
      return make_error(ErrorCode::kUnavailable, "no shard server is up and not draining");
    }
    database.shards.push_back({shard.id, {*worker}});
  }
  return {};
}

Task<Result<DatabaseRoute>> DatabaseLifecycle::create_database(CreateDatabaseRequest request) {
  CO_RETURN_IF_ERROR(validate_database_name(request.name));
  CO_RETURN_IF_ERROR(validate_retention_seconds(request.retention_seconds));
  CO_ASSIGN_OR_RETURN(ShardMap map,
                      make_initial_map(request.shard_count, request.stripe_size_pages));
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  const Status status = co_await context_.writer.create_database(
      request.name, [this, request, map = std::move(map)](CatalogWriter::DatabaseEdit& edit) {
        edit.record.creation_token = request.request_token;
        edit.record.map = map;
        edit.record.starts_with_import = request.starts_with_import;
        if (get_active_version() >= 9) {
          *edit.record.import_state = {
              request.starts_with_import ? *request.source : SourceState::kNone,
              StoredFileState::kFiltered};
        }
        if (!request.starts_with_import)
          edit.record.validation = Validation{ValidationState::kValid};
        edit.record.retention.window_seconds = request.retention_seconds;
        return place_database(edit.record);
      });
  const DatabaseRecord* database = context_.catalog.find_database(request.name);
  if (database == nullptr || database->creation_token != request.request_token) {
    co_return status ? make_missing_database_error(request.name) : Failure(status.error());
  }
  const DatabaseId database_id = database->id;
  CO_RETURN_IF_ERROR(co_await wait_until_serving(database_id, deadline));
  co_return context_.catalog.get_route(database_id);
}

Task<Status> DatabaseLifecycle::wait_until_serving(DatabaseId database_id,
                                                   TimePoint deadline) const {
  for (const DatabaseRecord* database = context_.catalog.find_database(database_id);
       database != nullptr && !database->log.is_created;
       database = context_.catalog.find_database(database_id)) {
    if (!co_await context_.writer.wait_for_change(deadline)) {
      co_return make_error(ErrorCode::kTimeout,
                           "database_id={} has no log leader or no backup in the object store yet",
                           database_id);
    }
  }
  co_return co_await retry(context_.runtime, {2ms, 200ms, deadline},
                           [&] { return check_shards_attached(database_id); });
}

Task<Status> DatabaseLifecycle::check_shards_attached(DatabaseId database_id) const {
  const DatabaseRecord* database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  // A worker attaches all of its shards of one route together, so one of them stands for all.
  std::map<WorkerId, ShardId> shard_ids;
  for (const ShardRecord& shard : database->shards) {
    shard_ids.emplace(shard.replicas.front(), shard.shard_id);
  }
  std::vector<Future<Result<ShardStatus>>> replies;
  replies.reserve(shard_ids.size());
  for (const auto& [worker, shard_id] : shard_ids) {
    replies.push_back(
        context_.call_worker(worker, GetShardStatusRequest{database_id, shard_id}, 1s));
  }
  for (Future<Result<ShardStatus>>& reply : replies) CO_RETURN_IF_ERROR(co_await reply);
  co_return {};
}

// The deletion ends the log's replicas, so the descendants can then repair only from the archive.
// If that cannot be completed, their layers are read back while the replicas exist. The
// deletion also ends the shards, which alone check the log's evidence against shared versions. Only
// a forced deletion of a log without a leader omits that check, because the log can be lost.
Task<Result<bool>> DatabaseLifecycle::prepare_deletion(DatabaseId database_id, bool is_forced) {
  const DatabaseRecord* const database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return false;
  const bool is_creating_branch = families_.get_retention_limit(database_id) != kMaxLsn;
  Lsn shared_lsn = is_creating_branch ? kMaxLsn : Lsn{};
  for (const DatabaseRecord* const descendant : families_.list_descendants(*database)) {
    shared_lsn = std::max(shared_lsn, compute_shared_lsn(*database, *descendant));
  }
  if (shared_lsn == Lsn{}) co_return false;
  if (list_replaced_ids(context_.catalog).contains(database_id)) co_return false;
  const Result<LogStatus> log = co_await context_.call_log_leader(
      GetLogStatusRequest{database_id}, context_.runtime.get_time() + kLeaderWait);
  Status archived = log.map([](const LogStatus& /*status*/) {});
  if (log) archived = co_await archive_journal_entries(context_, database_id, *log);
  Status status;
  if (!archived) {
    LayerReadBack read_back(context_, backups_, families_, database_id);
    if (const Status read = co_await read_back.check_loss_of_journals(); !read) {
      status = make_error(ErrorCode::kUnavailable,
                          "the branches of database_id={} may still need its log, which cannot be "
                          "archived: {}; their layers have not been read back: {}",
                          database_id, archived.error(), read.error());
    }
  }
  if (status && (log || !is_forced)) {
    status = co_await check_all_evidence(context_, database_id, shared_lsn);
  }
  if (status || context_.catalog.find_database(database_id) == nullptr) co_return true;
  co_return Failure(status.error());
}

Task<Result<EmptyResponse>> DatabaseLifecycle::delete_database(DatabaseId database_id,
                                                               std::optional<Lsn> idle_lsn) {
  CO_ASSIGN_OR_RETURN(const bool has_waited,
                      co_await prepare_deletion(database_id, /*is_forced=*/!idle_lsn));
  co_await context_.hold_at_hook("hold.deletion.prepared");
  Result<uint64_t> closed_epoch;
  if (idle_lsn) {
    closed_epoch = co_await close_idle_log(context_, database_id, *idle_lsn);
    co_await context_.hold_at_hook("hold.deletion.log_closed");
    // The first branch can have been created meanwhile.
    if (closed_epoch && !has_waited)
      CO_RETURN_IF_ERROR(co_await prepare_deletion(database_id, /*is_forced=*/false));
  }
  // The editor does not run for a deleted database, so a repeated request succeeds.
  Status status = co_await context_.writer.update_database(
      database_id, [idle_lsn, closed_epoch](CatalogWriter::DatabaseEdit& edit) -> Status {
        RETURN_IF_ERROR(closed_epoch);
        if (idle_lsn && edit.record.log.epoch != *closed_epoch) {
          return make_error(ErrorCode::kUnavailable,
                            "the log of database_id={} has left epoch={} during the deletion",
                            edit.record.id, *closed_epoch);
        }
        edit.record.is_deleted = true;
        return {};
      });
  if (!status && status.error().code == ErrorCode::kNotFound) {
    status = co_await context_.writer.confirm_term();
  }
  CO_RETURN_IF_ERROR(status);
  const Status saved = co_await persist_deletion(database_id);
  if (!saved && saved.error().code != ErrorCode::kNotFound) {
    co_return make_error(ErrorCode::kUnavailable, "the deletion is not in the backup yet: {}",
                         saved.error());
  }
  co_return EmptyResponse{};
}

// Keeps a recovery of the metadata from bringing the database back. A full store has no room for
// the record of the deletion, so it gets the final state at once: no backup, and no log quorum.
Task<Status> DatabaseLifecycle::persist_deletion(DatabaseId database_id) {
  const auto saved = co_await backups_.save_database(database_id);
  if (saved) co_return {};
  const auto entry = context_.catalog.get_databases().find(database_id);
  if (!is_store_full(saved.error()) || entry == context_.catalog.get_databases().end() ||
      !entry->second.record.is_deleted || unstopped_logs_.contains(database_id)) {
    co_return Failure(saved.error());
  }
  co_return co_await backups_.discard_database(database_id);
}

void DatabaseLifecycle::on_database_change(const DatabaseRecord* previous,
                                           const DatabaseRecord& current) {
  // An earlier controller can have failed between a rename and its backup.
  if (previous == nullptr) {
    for (const std::string& name : *current.former_names) freed_names_.emplace(name, current.id);
  } else if (previous->name != current.name) {
    freed_names_.emplace(previous->name, current.id);
  }
  if (current.is_deleted) {
    if (previous != nullptr && previous->is_deleted) return;
    start_purge(current);
  } else if (previous == nullptr && !current.log.is_created) {
    tasks_.spawn(confirm_log_start(current.id));
  }
}

void DatabaseLifecycle::start_purge(const DatabaseRecord& database) {
  CHECK(database.is_deleted);
  freed_names_.emplace(database.name, database.id);
  tasks_.spawn(stop_deleted_log(database.id, database.log));
  retained_log_ids_.insert(database.id);
  tasks_.spawn(release_deleted_log(database.id));
  tasks_.spawn(purge_database(database.name, database.id));
}

Task<Result<EmptyResponse>> DatabaseLifecycle::rename_database(RenameDatabaseRequest request) {
  const auto& [database_id, name] = request;
  CO_RETURN_IF_ERROR(validate_database_name(name));
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  const DatabaseRecord* const database = context_.catalog.find_database(database_id);
  if (database == nullptr) co_return make_missing_database_error(database_id);
  if (!database->log.is_created) {
    co_return make_error(ErrorCode::kUnavailable, "database {} is still being created",
                         quote_text(database->name));
  }
  // The findings and the releases of its relatives would wait for the log.
  if (!is_replaced_name(name, database_id) &&
      list_replaced_ids(context_.catalog).contains(database_id)) {
    const Result<LogStatus> log = co_await context_.call_log_leader(
        GetLogStatusRequest{database_id}, context_.runtime.get_time() + kLeaderWait);
    if (context_.catalog.find_database(database_id) == nullptr)
      co_return make_missing_database_error(database_id);
    if (!log) {
      co_return make_error(
          ErrorCode::kConflict,
          "a rename puts the replaced database_id={} back in use, which needs a leader "
          "of its log; start the log servers with their former disks: {}",
          database_id, log.error());
    }
  }
  const auto set_name = [this, request](CatalogWriter::DatabaseEdit& edit) -> Status {
    if (edit.record.name == request.new_name) return {};
    RETURN_IF_ERROR(context_.catalog.check_name_is_free(request.new_name));
    std::vector<std::string>& former_names = *edit.record.former_names;
    std::erase(former_names, request.new_name);
    if (former_names.size() == kMaxFormerNameCount) {
      // A former NAME-lost-ID shows a recovery that the database is back in use.
      const bool keeps_oldest = is_replaced_name(former_names.front(), request.database_id);
      former_names.erase(former_names.begin() + (keeps_oldest ? 1 : 0));
    }
    former_names.push_back(std::exchange(edit.record.name, request.new_name));
    return {};
  };
  // A conditional edit is alone in its transaction, so no other edit takes the same name.
  const Transaction::Condition condition{make_database_key(database_id),
                                         context_.catalog.get_databases().at(database_id).revision};
  Status status = co_await context_.writer.update_database(database_id, set_name, {condition});
  if (!status && status.error().code == ErrorCode::kConflict)
    status.error().code = ErrorCode::kUnavailable;
  CO_RETURN_IF_ERROR(status);
  status = co_await save_former_holders(name);
  if (status) status = (co_await backups_.save_database(database_id)).map([](const auto&) {});
  if (!status) {
    co_return make_error(ErrorCode::kUnavailable,
                         "the new name is in effect, but not in the backup yet: {}",
                         status.error());
  }
  co_return EmptyResponse{};
}

// Precedes the first backup of a database with name, so that no two live backups have one name.
Task<Status> DatabaseLifecycle::save_former_holders(std::string name) {
  while (true) {
    const auto entry = freed_names_.lower_bound({name, DatabaseId::kNone});
    if (entry == freed_names_.end() || entry->first != name) co_return {};
    const DatabaseId database_id = entry->second;
    if (context_.catalog.get_databases().contains(database_id)) {
      CO_RETURN_IF_ERROR(co_await backups_.save_database(database_id));
    }
    freed_names_.erase({name, database_id});
  }
}

// Sets is_created once the log has a committed entry and the database has a backup.
Task<> DatabaseLifecycle::confirm_log_start(DatabaseId database_id) {
  const std::string name = context_.catalog.get_databases().at(database_id).record.name;
  co_await yield_to_io(context_.runtime);  // The leader gets its route first.
  const auto mark_created = [](CatalogWriter::DatabaseEdit& edit) -> Status {
    edit.record.log.is_created = true;
    return {};
  };
  // A client waits, and an attempt fails with any of about ten requests to etcd.
  Backoff backoff(context_.runtime, 100ms, 500ms);
  while (context_.catalog.find_database(database_id) != nullptr) {
    if (co_await context_.call_log_leader(GetLogStatusRequest{database_id}, TimePoint::max()) &&
        co_await save_former_holders(name) && co_await backups_.save_database(database_id) &&
        co_await context_.writer.update_database(database_id, mark_created)) {
      co_return;
    }
    co_await backoff.sleep();
  }
}

Task<Status> DatabaseLifecycle::delete_stored_data(DatabaseId database_id) {
  const Semaphore::Permit permit = co_await purge_permits_.acquire();
  CO_RETURN_IF_ERROR(co_await persist_deletion(database_id));
  CO_RETURN_IF_ERROR(co_await delete_pointers(context_, database_id));
  shared_objects_.remove_database(context_.catalog.get_databases().at(database_id).record);
  released_ids_.erase(database_id);
  CO_ASSIGN_OR_RETURN(const auto shared_names,
                      co_await shared_objects_.list_shared_names(database_id));
  CO_ASSIGN_OR_RETURN(const bool is_shared,
                      co_await delete_objects(context_, database_id, shared_names,
                                              retained_log_ids_.contains(database_id)));
  if (is_shared) {
    shared_ids_.insert(database_id);
  } else {
    shared_ids_.erase(database_id);
  }
  co_return {};
}

Task<> DatabaseLifecycle::release_deleted_log(DatabaseId database_id) {
  co_await yield_to_io(context_.runtime);  // A new term has yet to register the later databases.
  LayerReadBack read_back(context_, backups_, families_, database_id);
  co_await retry_until_success(
      context_.runtime, 1s, 60s, [&] { return read_back.check_erasure(); },
      [database_id](const Error& error) {
        log_warning("log_release_delayed", {{"database_id", database_id}, {"error", error}});
      });
  retained_log_ids_.erase(database_id);
  on_references_released(database_id);
}

// A server that is up learns of the deletion, and its uploads end within the grace period.
Task<> DatabaseLifecycle::wait_for_late_uploads(DatabaseId database_id,
                                                std::vector<std::string> node_names) {
  late_upload_ids_.insert(database_id);
  co_await absent_servers_.wait_for_return(std::move(node_names));
  co_await sleep_for(context_.runtime, context_.options.deletion_grace_period);
  late_upload_ids_.erase(database_id);
  on_references_released(database_id);
}

void DatabaseLifecycle::on_references_released(DatabaseId database_id) {
  const auto entry = context_.catalog.get_databases().find(database_id);
  if (entry == context_.catalog.get_databases().end() || !entry->second.record.is_deleted) return;
  released_ids_.insert(database_id);
  release_signal_.notify_all();
}

Task<bool> DatabaseLifecycle::remove_log_replica(DatabaseId database_id,
                                                 LogMemberRecord member) const {
  const CatalogServer* server = context_.catalog.find_server(member.worker.node_name);
  if (server == nullptr || server->record.is_lost ||
      server->record.node.disk_uuid != member.disk_uuid) {
    co_return true;
  }
  if (!context_.monitor.is_reachable(member.worker)) co_return false;
  const UpdateRoutesRequest request{.deleted_database_ids = {database_id}};
  co_return (co_await context_.call_worker(member.worker, request, 1s)).has_value();
}

// Ends when at most one replica is left, which a recovery does not take for a database.
Task<> DatabaseLifecycle::stop_deleted_log(DatabaseId database_id, LogRecord log) {
  unstopped_logs_.insert(database_id);
  std::vector<LogMemberRecord>& members = log.members;
  members.insert(members.end(), log.leaving_members.begin(), log.leaving_members.end());
  for (Backoff backoff(context_.runtime, 2ms, 1s); members.size() > 1;) {
    co_await backoff.sleep();
    for (size_t index = members.size(); index-- > 0 && members.size() > 1;) {
      if (co_await remove_log_replica(database_id, members[index])) {
        members.erase(members.begin() + static_cast<ptrdiff_t>(index));
      }
    }
  }
  unstopped_logs_.erase(database_id);
}

Task<> DatabaseLifecycle::purge_database(std::string name, DatabaseId database_id) {
  // The first pass waits until the workers have normally received the deletion. The second removes
  // the uploads that had been waiting, as for the space that the first has freed.
  const Duration grace_period = context_.options.deletion_grace_period;
  const auto run_pass = [&] {
    return retry_until_success(
        context_.runtime, 1s, 60s, [this, database_id] { return delete_stored_data(database_id); },
        [database_id](const Error& error) {
          log_warning("database_cleanup_failed", {{"database_id", database_id}, {"error", error}});
        });
  };
  for (const Duration delay : {Duration(500ms), grace_period / 4}) {
    co_await sleep_for(context_.runtime, delay);
    co_await run_pass();
  }
  if (auto node_names = absent_servers_.list_node_names(database_id); !node_names.empty()) {
    tasks_.spawn(wait_for_late_uploads(database_id, std::move(node_names)));
  }
  co_await sleep_for(context_.runtime, grace_period * 3 / 4);
  co_await run_pass();
  freed_names_.erase({name, database_id});
  for (const std::string& former_name :
       *context_.catalog.get_databases().at(database_id).record.former_names) {
    freed_names_.erase({former_name, database_id});
  }
  // The record stays meanwhile, so that a later controller continues.
  while (shared_ids_.contains(database_id) || retained_log_ids_.contains(database_id) ||
         late_upload_ids_.contains(database_id) || released_ids_.contains(database_id)) {
    while (!released_ids_.contains(database_id)) co_await release_signal_.wait();
    co_await sleep_for(context_.runtime, 500ms);
    co_await run_pass();
  }
  // Until then, only the backup of the deletion keeps a recovery from finding the log.
  while (unstopped_logs_.contains(database_id)) co_await sleep_for(context_.runtime, 1s);
  const auto erase_record = [](CatalogWriter::DatabaseEdit& edit) -> Status {
    edit.erases_record = true;
    return {};
  };
  while (!co_await backups_.remove_database(database_id) ||
         !co_await context_.writer.update_deleted_database(database_id, erase_record)) {
    co_await sleep_for(context_.runtime, 1s);
  }
}

}  // namespace pagestore
