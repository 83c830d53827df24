#pragma once

#include <deque>

#include "controller/catalog.h"
#include "controller/term.h"

namespace pagestore {

// Batches edits into etcd transactions under the term, one transaction at a time, and applies them
// to the catalog once they are committed.
//
// An editor runs when its batch is formed, on a copy of the committed record. If it fails or
// changes nothing, its future is ready without a transaction. Editors must not queue edits.
class CatalogWriter {
 public:
  static constexpr size_t kMaxExtraWriteCount = 32;
  // Leaves room for one more edit, the term and the time within etcd's 128 operations.
  static constexpr size_t kBatchWriteCount = 126 - kMaxExtraWriteCount;

  struct DatabaseEdit {
    DatabaseRecord record;
    uint64_t revision = 0;                         // Of the committed record.
    std::vector<Transaction::Write> extra_writes;  // At most kMaxExtraWriteCount.
    bool erases_record = false;                    // For a deleted database only.
  };
  using DatabaseEditor = absl::AnyInvocable<Status(DatabaseEdit&)>;
  using ServerEditor = absl::AnyInvocable<Status(ServerRecord&)>;

  CatalogWriter(Runtime& runtime, Term& term, Catalog& catalog, CatalogObserver& observer)
      : runtime_(runtime), term_(term), catalog_(catalog), observer_(observer) {}

  // Writes until the term is lost, and returns the cause. Without edits it renews the term every
  // renewal_interval, while should_renew returns true.
  Task<Error> run(Duration renewal_interval, absl::AnyInvocable<bool()> should_renew);

  // editor gets a record with a new ID and this name, unless the name is taken (kAlreadyExists).
  // With reserved_id, the record replaces that one, which has been created as deleted.
  Future<Status> create_database(std::string name, DatabaseEditor editor,
                                 DatabaseId reserved_id = DatabaseId::kNone);
  // Returns kNotFound for a deleted database, and kConflict unless conditions hold.
  Future<Status> update_database(DatabaseId database_id, DatabaseEditor editor,
                                 std::vector<Transaction::Condition> conditions = {});
  Future<Status> update_deleted_database(DatabaseId database_id, DatabaseEditor editor);
  // editor gets a default record for a new server.
  Future<Status> update_server(std::string node_name, ServerEditor editor);
  // Becomes ready after a later transaction, which proves that the catalog was current at the call.
  Future<Status> confirm_term();

  [[nodiscard]] uint64_t get_term() const { return term_.get_number(); }
  [[nodiscard]] ClusterClock& get_clock() { return term_.get_clock(); }
  // Returns the etcd revision of which the catalog is a snapshot.
  [[nodiscard]] uint64_t get_revision() const { return term_.get_revision(); }
  [[nodiscard]] Duration get_uninterrupted_duration() const {
    return term_.get_uninterrupted_duration();
  }

  // Waits for the next committed edit. Returns false if deadline passes first.
  Task<bool> wait_for_change(TimePoint deadline) { return change_signal_.wait_until(deadline); }

 private:
  struct Batch;
  struct Request {
    std::string exclusion_key;  // A batch has at most one request with each non-empty key.
    std::vector<Transaction::Condition> conditions;
    // Adds the edit to the batch; returns false if there is nothing to write.
    absl::AnyInvocable<Result<bool>(Batch&)> prepare;
    Promise<Status> promise;
  };

  Future<Status> enqueue(std::string exclusion_key,
                         absl::AnyInvocable<Result<bool>(Batch&)> prepare,
                         std::vector<Transaction::Condition> conditions = {});
  Result<bool> prepare_database(Batch& batch, const Stored<DatabaseRecord>& committed,
                                DatabaseEditor& editor);
  void fill_batch(Batch& batch);
  void apply_batch(Batch& batch, uint64_t revision);
  void roll_back_usage(const Batch& batch);

  Runtime& runtime_;
  Term& term_;
  Catalog& catalog_;
  CatalogObserver& observer_;
  std::deque<Request> requests_;
  Signal request_signal_{runtime_};
  Signal change_signal_{runtime_};
};

}  // namespace pagestore
