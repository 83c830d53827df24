#include "cli/progress.h"

#include <fmt/format.h>
#include <unistd.h>

#include "cli/print_text.h"

namespace pagestore {

using namespace std::chrono_literals;

ProgressReporter::ProgressReporter(std::string label, Unit unit, uint64_t total_count)
    : label_(std::move(label)),
      unit_(unit),
      total_count_(total_count),
      is_terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressReporter::~ProgressReporter() {
  if (!has_printed_) return;
  print_line(Clock::now());
  if (is_terminal_) print_text(stderr, "\n");
}

void ProgressReporter::add_completed(uint64_t count) {
  completed_count_ += count;
  const Clock::time_point now = Clock::now();
  if (now - print_time_ >= (is_terminal_ ? 250ms : 2000ms)) print_line(now);
}

std::string ProgressReporter::format_count(double count) const {
  if (unit_ == Unit::kBytes) return fmt::format("{:.1f} MB", count / 1e6);
  return fmt::format("{:.0f}{}", count, unit_ == Unit::kPages ? " pages" : "");
}

void ProgressReporter::print_line(Clock::time_point now) {
  const auto completed = static_cast<double>(completed_count_);
  const auto total = static_cast<double>(total_count_);
  std::string line = fmt::format("{}: {}", label_, format_count(completed));
  if (total_count_ != 0) {
    line += fmt::format(" of {} ({:.0f}%)", format_count(total), 100 * completed / total);
  }
  const double elapsed_seconds = std::chrono::duration<double>(now - start_time_).count();
  line += fmt::format(", {}/s", format_count(completed / elapsed_seconds));
  // The escape sequence erases the rest of the previous line.
  print_text(stderr, "{}{}{}", is_terminal_ ? "\r" : "", line, is_terminal_ ? "\x1b[K" : "\n");
  has_printed_ = true;
  print_time_ = now;
}

}  // namespace pagestore
