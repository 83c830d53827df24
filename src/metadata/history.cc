#include "metadata/history.h"

#include "base/test_hook.h"

namespace pagestore {
namespace {

// No value is ever stored under it, so its deletion is a write that changes nothing.
constexpr const char* kAbsentKey = "pagestore/absent";
// A refusal is not confirmed if a controller writes between the read and the confirmation.
constexpr int kMaxCheckCount = 4;

Task<Result<HistoryPosition>> try_check_history(MetadataStore& store, HistoryPosition known,
                                                std::string_view source,
                                                std::vector<Transaction::Condition>& reads,
                                                uint64_t* term_revision) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_record<TermRecord>(store, kTermKey));
  reads.push_back({kTermKey, stored.revision});
  if (term_revision != nullptr) *term_revision = stored.revision;
  const HistoryPosition current = get_history_position(stored.record);
  if (known.term == 0 || is_test_hook_active("defect.metadata.accept_any_history")) {
    co_return current;
  }
  if (get_generation_base(current.term) > get_generation_base(known.term)) {
    reads.clear();  // A stale value is never too new.
    co_return make_error(ErrorCode::kFenced,
                         "the metadata has been recovered: etcd has term={}, and {} has seen "
                         "term={}; start the node again",
                         current.term, source, known.term);
  }
  HistoryPosition term_end = current;
  if (current.term > known.term) {
    CO_ASSIGN_OR_RETURN(const auto ended,
                        co_await load_record<TermRecord>(store, make_ended_term_key(known.term)));
    reads = {{make_ended_term_key(known.term), ended.revision}};
    // Controllers that write version 1 of the term record keep no ended terms.
    if (ended.revision == 0 && known.term_id == 0) co_return current;
    term_end = get_history_position(ended.record);
  }
  if (term_end.term == known.term && term_end.term_id == known.term_id &&
      term_end.transaction_count >= known.transaction_count) {
    co_return current;
  }
  const uint64_t generation = known.term / kGenerationSpan;
  co_return make_error(
      ErrorCode::kFenced,
      "etcd is empty, restored from a snapshot or another cluster's: it is at term={} "
      "transaction_count={}, and lacks term={} transaction_count={} term_id={:016x}, which {} has "
      "seen; check --etcd and --object-store, or run `pagestore metadata recover{}` with an "
      "empty etcd",
      current.term, current.transaction_count, known.term, known.transaction_count, known.term_id,
      source, generation == 0 ? "" : fmt::format(" --min-generation={}", generation + 1));
}

}  // namespace

Task<Status> confirm_reads(MetadataStore& store, std::vector<Transaction::Condition> reads) {
  const Result<uint64_t> revision = co_await store.commit({std::move(reads), {{kAbsentKey}}});
  if (revision) co_return {};
  if (revision.error().code != ErrorCode::kConflict) co_return Failure(revision.error());
  co_return make_error(ErrorCode::kUnavailable, "etcd has answered a read with an outdated value");
}

Task<Result<HistoryPosition>> check_history(MetadataStore& store, HistoryPosition known,
                                            std::string_view source, uint64_t* term_revision) {
  for (int check_count = 1;; ++check_count) {
    std::vector<Transaction::Condition> reads;
    Result<HistoryPosition> current =
        co_await try_check_history(store, known, source, reads, term_revision);
    if (current || current.error().code != ErrorCode::kFenced || reads.empty()) co_return current;
    const Status confirmation = co_await confirm_reads(store, std::move(reads));
    if (confirmation) co_return current;
    if (check_count == kMaxCheckCount) co_return Failure(confirmation.error());
  }
}

}  // namespace pagestore
