#include "metadata/history.h"

#include "base/test_hook.h"

namespace pagestore {

Task<Result<HistoryPosition>> check_history(MetadataStore& store, HistoryPosition known,
                                            std::string_view source) {
  CO_ASSIGN_OR_RETURN(const auto stored, co_await load_record<TermRecord>(store, kTermKey));
  const HistoryPosition current = get_history_position(stored.record);
  if (known.term == 0 || is_test_hook_active("defect.metadata.accept_any_history")) {
    co_return current;
  }
  if (get_generation_base(current.term) > get_generation_base(known.term)) {
    co_return make_error(ErrorCode::kFenced,
                         "the metadata has been recovered: etcd has term={}, and {} has seen "
                         "term={}; start the node again",
                         current.term, source, known.term);
  }
  HistoryPosition term_end = current;
  if (current.term > known.term) {
    CO_ASSIGN_OR_RETURN(const auto ended,
                        co_await load_record<TermRecord>(store, make_ended_term_key(known.term)));
    // Controllers that write version 1 of the term record keep no ended terms.
    if (ended.revision == 0 && known.term_id == 0) co_return current;
    term_end = get_history_position(ended.record);
  }
  if (term_end.term == known.term && term_end.term_id == known.term_id &&
      term_end.transaction_count >= known.transaction_count) {
    co_return current;
  }
  co_return make_error(
      ErrorCode::kFenced,
      "etcd is empty, restored from a snapshot or another cluster's: it is at term={} "
      "transaction_count={}, and lacks term={} transaction_count={} term_id={:016x}, which {} has "
      "seen; check --etcd and --object-store, or run `pagestore metadata recover`",
      current.term, current.transaction_count, known.term, known.transaction_count, known.term_id,
      source);
}

}  // namespace pagestore
