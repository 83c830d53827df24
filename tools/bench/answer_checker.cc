#include "tools/bench/answer_checker.h"

#include "postgres/page_mask.h"

namespace pagestore::bench {
namespace {

constexpr size_t kMaxQueuedAnswers = 16384;
constexpr size_t kMaxMessages = 5;

// Returns the value that Probe::expected_value predicts.
std::optional<uint32_t> compute_actual_value(const Answer& answer) {
  if (const auto* size = std::get_if<ForkSize>(&answer.value)) {
    return size->exists ? std::optional(size->block_count) : std::nullopt;
  }
  const auto& bytes = std::get<Buffer>(answer.value);
  if (bytes.size() != kPageSize) return std::nullopt;
  return postgres::compute_page_digest(answer.probe.key.fork,
                                       *reinterpret_cast<const Page*>(bytes.data()));
}

std::string describe_mismatch(const Answer& answer, std::optional<uint32_t> actual_value) {
  const auto format_value = [](std::optional<uint32_t> value) {
    return value ? std::to_string(*value) : "none";
  };
  const PageKey& key = answer.probe.key;
  return fmt::format("wrong read: database={} key={} lsn={}: {} is {}, expected {}",
                     answer.database_name, key, answer.lsn,
                     key.is_size_key() ? "block count" : "digest", format_value(actual_value),
                     format_value(answer.probe.expected_value));
}

}  // namespace

void AnswerChecker::submit_answer(Answer answer) {
  {
    const std::lock_guard lock(mutex_);
    queue_.push_back(std::move(answer));
    if (queue_.size() < kMaxQueuedAnswers) return;
  }
  check_queued_answers();
}

StepResult AnswerChecker::check_queued_answers() {
  std::vector<Answer> answers;
  {
    const std::lock_guard lock(mutex_);
    answers.swap(queue_);
  }
  for (const Answer& answer : answers) {
    const std::optional<uint32_t> actual_value = compute_actual_value(answer);
    if (actual_value == answer.probe.expected_value) continue;
    ++counters_.wrong_reads;
    const std::lock_guard lock(mutex_);
    if (messages_.size() < kMaxMessages)
      messages_.push_back(describe_mismatch(answer, actual_value));
  }
  counters_.checked_reads += answers.size();
  // Sleeping between batches keeps this thread from contending for the mutex.
  return StepResult::kBlocked;
}

std::vector<std::string> AnswerChecker::get_messages() const {
  const std::lock_guard lock(mutex_);
  return messages_;
}

}  // namespace pagestore::bench
