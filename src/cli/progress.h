#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace pagestore {

// Reports the progress of a long operation on standard error: on a terminal as one line that is
// rewritten, and otherwise as one line every few seconds. A short operation prints nothing.
class ProgressReporter {
 public:
  enum class Unit { kBytes, kPages, kItems };

  // total_count is 0 if it is unknown.
  ProgressReporter(std::string label, Unit unit, uint64_t total_count = 0);
  ProgressReporter(const ProgressReporter&) = delete;
  // Prints the final count if any line has been printed.
  ~ProgressReporter();

  void set_total_count(uint64_t total_count) { total_count_ = total_count; }
  // Reads the clock once, so it can be called for each page.
  void add_completed(uint64_t count);
  void operator()(uint64_t count) { add_completed(count); }

 private:
  using Clock = std::chrono::steady_clock;

  [[nodiscard]] std::string format_count(double count) const;
  void print_line(Clock::time_point now);

  std::string label_;
  Unit unit_;
  uint64_t total_count_;
  uint64_t completed_count_ = 0;
  bool is_terminal_;
  bool has_printed_ = false;
  Clock::time_point start_time_ = Clock::now();
  Clock::time_point print_time_ = start_time_;
};

}  // namespace pagestore
