#include "controller/catalog_writer.h"

#include <set>

#include "base/metrics.h"
#include "base/quote.h"

namespace pagestore {
namespace {

Counter& transaction_counter =
    get_counter("controller_transactions_total", "etcd transactions of the active controller");

// Leaves room for one more edit within etcd's 1.5 MiB.
constexpr size_t kBatchBytes = 512 * kKiB;
constexpr size_t kMaxRecordBytes = 512 * kKiB;
constexpr size_t kMaxQueuedRequestCount = 65536;

}  // namespace

struct CatalogWriter::Batch {
  Transaction transaction;
  size_t byte_count = 0;
  std::vector<DatabaseEdit> databases;
  std::vector<ServerRecord> servers;
  std::vector<Promise<Status>> promises;
};

Task<Error> CatalogWriter::run(Duration renewal_interval, absl::AnyInvocable<bool()> should_renew) {
  while (true) {
    bool is_renewal_due = false;
    if (requests_.empty()) {
      is_renewal_due = !co_await request_signal_.wait_until(runtime_.get_time() + renewal_interval);
    }
    // Lets the other handlers of this loop iteration add to the batch.
    co_await yield_to_io(runtime_);
    is_renewal_due |= runtime_.get_time() >= term_.get_commit_time() + renewal_interval;
    Batch batch;
    fill_batch(batch);
    if (batch.promises.empty() && !(is_renewal_due && should_renew())) continue;
    const Result<uint64_t> revision = co_await term_.commit(std::move(batch.transaction));
    transaction_counter.Increment();
    if (revision) {
      apply_batch(batch, *revision);
    } else if (revision.error().code == ErrorCode::kConflict) {
      roll_back_usage(batch);
    } else {
      co_return revision.error();
    }
    for (const Promise<Status>& promise : batch.promises) {
      promise.set_value(revision ? Status() : Failure(revision.error()));
    }
  }
}

void CatalogWriter::fill_batch(Batch& batch) {
  std::set<std::string> used_keys;
  std::vector<Request> deferred;
  for (size_t count = 0; count < 4 * kBatchWriteCount && !requests_.empty(); ++count) {
    if (batch.transaction.writes.size() >= kBatchWriteCount || batch.byte_count >= kBatchBytes)
      break;
    // A failed condition fails the whole transaction, so a conditional edit is alone in its own.
    const bool is_conditional = !requests_.front().conditions.empty();
    if (is_conditional && !batch.promises.empty()) break;
    Request request = std::move(requests_.front());
    requests_.pop_front();
    if (used_keys.contains(request.exclusion_key)) {
      deferred.push_back(std::move(request));
      continue;
    }
    const Result<bool> needs_commit = request.prepare(batch);
    if (!needs_commit || !*needs_commit) {
      request.promise.set_value(needs_commit ? Status() : Failure(needs_commit.error()));
      continue;
    }
    if (!request.exclusion_key.empty()) used_keys.insert(std::move(request.exclusion_key));
    batch.promises.push_back(request.promise);
    batch.transaction.conditions = std::move(request.conditions);
    if (is_conditional) break;
  }
  requests_.insert(requests_.begin(), std::move_iterator(deferred.begin()),
                   std::move_iterator(deferred.end()));
}

Result<bool> CatalogWriter::prepare_database(Batch& batch, const Stored<DatabaseRecord>& committed,
                                             DatabaseEditor& editor) {
  DatabaseEdit edit{committed.record, committed.revision};
  RETURN_IF_ERROR(editor(edit));
  CHECK(edit.extra_writes.size() <= kMaxExtraWriteCount);
  CHECK(!edit.erases_record || committed.record.is_deleted);
  std::optional<std::string> value;
  if (!edit.erases_record) {
    value = encode_record(edit.record);
    if (edit.extra_writes.empty() && value == encode_record(committed.record)) return false;
    if (value->size() > kMaxRecordBytes) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the record of database {} would have byte_count={}; the limit is {}",
                        quote_text(edit.record.name), value->size(), kMaxRecordBytes);
    }
    batch.byte_count += value->size();
  }
  std::vector<Transaction::Write>& writes = batch.transaction.writes;
  writes.push_back({make_database_key(edit.record.id), std::move(value)});
  std::ranges::move(edit.extra_writes, std::back_inserter(writes));
  catalog_.add_usage(committed.record, -1);
  catalog_.add_usage(edit.record, 1);
  batch.databases.push_back(std::move(edit));
  return true;
}

void CatalogWriter::apply_batch(Batch& batch, uint64_t revision) {
  for (const ServerRecord& server : batch.servers) {
    const std::optional<ServerRecord> previous = catalog_.put_server({server, revision});
    observer_.on_server_change(previous ? &*previous : nullptr, server);
  }
  for (const DatabaseEdit& edit : batch.databases) {
    if (edit.erases_record) {
      catalog_.erase_deleted_database(edit.record.id);
      continue;
    }
    const std::optional<DatabaseRecord> previous = catalog_.put_database({edit.record, revision});
    observer_.on_database_change(previous ? &*previous : nullptr, edit.record);
  }
  if (!batch.servers.empty() || !batch.databases.empty()) change_signal_.notify_all();
}

void CatalogWriter::roll_back_usage(const Batch& batch) {
  for (const DatabaseEdit& edit : batch.databases) {
    catalog_.add_usage(edit.record, -1);
    if (const DatabaseRecord* committed = catalog_.find_database(edit.record.id)) {
      catalog_.add_usage(*committed, 1);
    }
  }
}

Future<Status> CatalogWriter::enqueue(std::string exclusion_key,
                                      absl::AnyInvocable<Result<bool>(Batch&)> prepare,
                                      std::vector<Transaction::Condition> conditions) {
  if (requests_.size() >= kMaxQueuedRequestCount) {
    return make_ready_future<Status>(make_error(
        ErrorCode::kOverloaded, "the controller has queued_edit_count={}", requests_.size()));
  }
  requests_.push_back({std::move(exclusion_key), std::move(conditions), std::move(prepare),
                       Promise<Status>(runtime_)});
  request_signal_.notify_all();
  return requests_.back().promise.get_future();
}

Future<Status> CatalogWriter::create_database(std::string name, DatabaseEditor editor,
                                              DatabaseId reserved_id) {
  auto prepare = [this, name, reserved_id,
                  editor = std::move(editor)](Batch& batch) mutable -> Result<bool> {
    RETURN_IF_ERROR(catalog_.check_name_is_free(name));
    if (reserved_id != DatabaseId::kNone) {
      return prepare_database(batch, catalog_.get_databases().at(reserved_id), editor);
    }
    const DatabaseId id = term_.allocate_database_id(std::ranges::any_of(
        catalog_.get_servers(NodeRole::kLogServer), [](const CatalogServer* server) {
          return server->record.node.incarnation % kGenerationSpan > 1;
        }));
    return prepare_database(batch, {{.id = id, .name = name}}, editor);
  };
  return enqueue("name/" + name, std::move(prepare));
}

Future<Status> CatalogWriter::update_database(DatabaseId database_id, DatabaseEditor editor,
                                              std::vector<Transaction::Condition> conditions) {
  auto prepare = [this, database_id,
                  editor = std::move(editor)](Batch& batch) mutable -> Result<bool> {
    if (catalog_.find_database(database_id) == nullptr) {
      return make_missing_database_error(database_id);
    }
    return prepare_database(batch, catalog_.get_databases().at(database_id), editor);
  };
  return enqueue(make_database_key(database_id), std::move(prepare), std::move(conditions));
}

Future<Status> CatalogWriter::update_deleted_database(DatabaseId database_id,
                                                      DatabaseEditor editor) {
  auto prepare = [this, database_id, editor = std::move(editor)](Batch& batch) mutable {
    const Stored<DatabaseRecord>& committed = catalog_.get_databases().at(database_id);
    CHECK(committed.record.is_deleted);
    return prepare_database(batch, committed, editor);
  };
  return enqueue(make_database_key(database_id), std::move(prepare));
}

Future<Status> CatalogWriter::update_server(std::string node_name, ServerEditor editor) {
  auto prepare = [this, node_name,
                  editor = std::move(editor)](Batch& batch) mutable -> Result<bool> {
    const CatalogServer* committed = catalog_.find_server(node_name);
    ServerRecord record = committed != nullptr ? committed->record : ServerRecord{};
    RETURN_IF_ERROR(editor(record));
    std::string value = encode_record(record);
    if (committed != nullptr && value == encode_record(committed->record)) return false;
    batch.byte_count += value.size();
    batch.transaction.writes.push_back({make_server_key(node_name), std::move(value)});
    batch.servers.push_back(std::move(record));
    return true;
  };
  return enqueue(make_server_key(node_name), std::move(prepare));
}

Future<Status> CatalogWriter::confirm_term() {
  return enqueue("", [](Batch& /*batch*/) -> Result<bool> { return true; });
}

}  // namespace pagestore
