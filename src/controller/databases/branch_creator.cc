#include "controller/databases/branch_creator.h"

#include "base/log.h"
#include "base/quote.h"
#include "controller/retention/retention_rules.h"
#include "runtime/concurrency.h"
#include "storage/format/branch_manifest.h"

namespace pagestore {
namespace {

constexpr size_t kConcurrentUploadCount = 32;
constexpr Duration kDefaultLsnLifetime = 60s;  // A client repeats its request much sooner.

}  // namespace

const DatabaseRecord* BranchCreator::find_created_branch(const CreateBranchRequest& request) const {
  const DatabaseRecord* const database = context_.catalog.find_database(request.name);
  return database != nullptr && database->creation_token == request.request_token ? database
                                                                                  : nullptr;
}

Task<Result<DatabaseRoute>> BranchCreator::create_branch(CreateBranchRequest request) {
  CO_RETURN_IF_ERROR(validate_database_name(request.name));
  CO_RETURN_IF_ERROR(validate_retention_seconds(request.retention_seconds.value_or(0)));
  const TimePoint deadline = context_.runtime.get_time() + kMaxHandlerWait;
  if (find_created_branch(request) == nullptr) {
    const auto [entry, is_new] = running_attempts_.try_emplace(
        request.request_token, std::make_shared<Outcome::element_type>());
    const Outcome outcome = entry->second;
    if (is_new) tasks_.spawn(run_attempt(request, outcome));
    while (!*outcome) {
      if (co_await outcome_signal_.wait_until(deadline)) continue;
      co_return make_error(ErrorCode::kTimeout,
                           "the branch {} still waits for its parent's log "
                           "or shards, or for the object store",
                           quote_text(request.name));
    }
    CO_RETURN_IF_ERROR(**outcome);
  }
  const DatabaseRecord* const database = find_created_branch(request);
  if (database == nullptr) co_return make_missing_database_error(request.name);
  const DatabaseId database_id = database->id;
  CO_RETURN_IF_ERROR(co_await lifecycle_.wait_until_serving(database_id, deadline));
  co_return context_.catalog.get_route(database_id);
}

Task<> BranchCreator::run_attempt(CreateBranchRequest request, Outcome outcome) {
  std::erase_if(default_lsns_, [this](const auto& entry) {
    return entry.second.expiry_time <= context_.runtime.get_time();
  });
  std::optional<Lsn> default_lsn;
  if (const auto entry = default_lsns_.extract(request.request_token)) {
    default_lsn = entry.mapped().lsn;
  }
  const bool has_earlier_lsn = default_lsn.has_value();
  Status status = co_await plan_and_install(request, default_lsn);
  if (!status && has_earlier_lsn && status.error().code == ErrorCode::kLsnTooOld) {
    default_lsn.reset();
    status = co_await plan_and_install(request, default_lsn);
  }
  if (!status && default_lsn && is_transient(status.error().code)) {
    default_lsns_[request.request_token] = {*default_lsn,
                                            context_.runtime.get_time() + kDefaultLsnLifetime};
  }
  *outcome = status;
  running_attempts_.erase(request.request_token);
  outcome_signal_.notify_all();
}

Task<Status> BranchCreator::plan_and_install(CreateBranchRequest request,
                                             std::optional<Lsn>& default_lsn) {
  CO_RETURN_IF_ERROR(co_await context_.writer.confirm_term());
  CO_RETURN_IF_ERROR(context_.catalog.check_name_is_free(request.name));
  const DatabaseRecord* const parent = context_.catalog.find_database(request.parent_id);
  if (parent == nullptr) co_return make_missing_database_error(request.parent_id);
  const auto creation =
      co_await families_.begin_creation(BranchFamilies::get_root_id(*parent), request.parent_id);
  CO_ASSIGN_OR_RETURN(BranchPlan plan,
                      co_await plan_branch(context_, *creation, request, default_lsn));
  co_await context_.hold_at_hook("hold.branch.planned");
  co_return co_await install_branch(std::move(plan));
}

Task<Status> BranchCreator::install_branch(BranchPlan plan) {
  // The editor can outlive this coroutine.
  const auto reserved_id = std::make_shared<DatabaseId>();
  CO_RETURN_IF_ERROR(co_await context_.writer.create_database(
      plan.record.name, [reserved_id, map = plan.record.map](auto& edit) -> Status {
        *reserved_id = edit.record.id;
        edit.record.is_deleted = true;
        edit.record.map = map;
        return {};
      }));
  plan.record.id = *reserved_id;
  const Status status = co_await fill_reservation(std::move(plan));
  if (!status) lifecycle_.start_purge(context_.catalog.get_databases().at(*reserved_id).record);
  co_return status;
}

Task<Status> BranchCreator::fill_reservation(BranchPlan plan) {
  co_await context_.hold_at_hook("hold.branch.reserved");
  const DatabaseRecord& record = plan.record;
  const std::vector<ShardInfo>& shards = record.map.shards;
  const auto [parent_id, lsn] = (*record.branch)->ancestors.back();
  std::vector<ManifestPointer> pointers(shards.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      context_.runtime, shards.size(), kConcurrentUploadCount, [&, branch_lsn = lsn](size_t index) {
        const storage::BranchShard shard{record.id, shards[index].id, branch_lsn,
                                         record.retention.lsn};
        return store_result(storage::put_unconfirmed_branch_manifest(
                                context_.object_store, shard, std::move(plan.manifests[index])),
                            pointers[index]);
      }));
  std::vector<std::string> names;
  names.reserve(pointers.size());
  for (const ManifestPointer& pointer : pointers) names.push_back(pointer.object_name);
  for (const Status& status : co_await context_.object_store.confirm_uploads(std::move(names))) {
    CO_RETURN_IF_ERROR(status);
  }

  // The last pointers share the transaction of the record.
  std::vector<Transaction::Write> writes;
  for (size_t index = 0; index < shards.size(); ++index) {
    if (writes.size() == CatalogWriter::kMaxExtraWriteCount) {
      CO_RETURN_IF_ERROR(co_await context_.writer.update_deleted_database(
          record.id, [batch = std::exchange(writes, {})](auto& edit) -> Status {
            edit.extra_writes = batch;
            return {};
          }));
    }
    writes.push_back({make_pointer_key(record.id, shards[index].id),
                      encode_record(PointerRecord{shards[index].id, pointers[index]})});
  }
  co_await context_.hold_at_hook("hold.branch.stored");
  CO_RETURN_IF_ERROR(co_await context_.writer.create_database(
      record.name,
      [this, record, writes](CatalogWriter::DatabaseEdit& edit) {
        edit.record = record;
        edit.extra_writes = writes;
        return lifecycle_.place_database(edit.record);
      },
      record.id));
  log_info("branch_created", {{"database", record.name},
                              {"database_id", record.id},
                              {"parent_id", parent_id},
                              {"lsn", lsn}});
  co_return {};
}

}  // namespace pagestore
