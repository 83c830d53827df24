#include "log/archive/journal_eraser.h"

#include "base/log.h"

namespace pagestore {
namespace {

constexpr size_t kLogsPerYield = 128;
constexpr Duration kReleasePollInterval = 100ms;

}  // namespace

void JournalEraser::request_erasure() {
  is_requested_ = true;
  request_signal_.notify_all();
}

Task<> JournalEraser::run() {
  Journal& journal = environment_.journal;
  while (true) {
    const bool has_left_log = std::exchange(is_requested_, false);
    co_await journal.wait_until_durable(journal.get_last_ticket());
    const uint64_t last_sequence = journal.get_last_sequence();
    co_await release_segments(has_left_log);
    co_await journal.erase_unused_bytes(last_sequence);
    log_info("journal_erasure_finished", {{"worker_index", environment_.context.worker_index},
                                          {"segment_sequence", last_sequence}});
    while (!is_requested_) co_await request_signal_.wait();
  }
}

Task<> JournalEraser::release_segments(bool has_left_log) {
  Journal& journal = environment_.journal;
  Runtime& runtime = environment_.runtime;
  const Duration delay = environment_.options.erasure_delay;
  const TimePoint release_time = runtime.get_time() + delay;
  uint64_t sequence = 0;
  std::vector<std::vector<uint64_t>> member_key_batches;
  for (size_t key_count = 0; const uint64_t key : journal.list_payload_keys()) {
    if (key_count++ % kLogsPerYield == 0) {
      member_key_batches.emplace_back();
      co_await yield_to_io(runtime);
    }
    if (table_.find_member_replica(DatabaseId{key})) {
      member_key_batches.back().push_back(key);
    } else {
      sequence = std::max(sequence, journal.take_last_payload_sequence(key));
    }
  }
  if (has_left_log || sequence != 0) sequence = std::max(sequence, journal.get_replayed_sequence());
  co_await sleep_for(runtime, delay / 2);
  for (std::vector<uint64_t>& keys : member_key_batches) {
    if (!journal.has_segment_up_to(sequence)) break;
    co_await cleaner_.prepare_release(std::move(keys), sequence);
    co_await yield_to_io(runtime);
  }
  co_await sleep_for(runtime, std::max<Duration>(0s, release_time - runtime.get_time()));
  if (journal.has_segment_up_to(sequence)) journal.close_segments(sequence);
  while (journal.has_segment_up_to(sequence)) co_await sleep_for(runtime, kReleasePollInterval);
}

}  // namespace pagestore
