#pragma once

#include <mutex>
#include <string>
#include <variant>
#include <vector>

#include "client/database.h"
#include "tools/bench/background_pool.h"
#include "tools/bench/shared_state.h"
#include "tools/generator/probe.h"

namespace pagestore::bench {

struct Answer {
  std::string_view database_name;
  Lsn lsn;
  generator::Probe probe;
  std::variant<Buffer, ForkSize> value;
};

// Compares answers with their probes, away from the thread that receives them, and counts
// checked_reads and wrong_reads. Thread-safe.
class AnswerChecker {
 public:
  explicit AnswerChecker(LiveCounters& counters) : counters_(counters) {}

  // Checks the queue on the calling thread if it is full.
  void submit_answer(Answer answer);
  StepResult check_queued_answers();
  // Returns descriptions of the first few wrong answers.
  [[nodiscard]] std::vector<std::string> get_messages() const;

 private:
  LiveCounters& counters_;
  mutable std::mutex mutex_;
  std::vector<Answer> queue_;
  std::vector<std::string> messages_;
};

}  // namespace pagestore::bench
