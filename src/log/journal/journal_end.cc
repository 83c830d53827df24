// Keeps the durable end of the journal close behind its synced frames.
#include "base/log.h"
#include "base/trace.h"
#include "log/journal/journal.h"

namespace pagestore {

Future<bool> Journal::wait_until_durable(Ticket ticket) {
  if (ticket <= durable_ticket_) return make_ready_future(true);
  awaited_tickets_.insert(ticket);
  if (is_end_awaited()) end_request_signal_.notify_all();
  return durability_waiters_.wait(ticket);
}

void Journal::skip_segments(uint64_t sequence) {
  skipped_sequence_ = sequence;
  end_segments(sequence_);
}

Task<SegmentEnd> Journal::wait_for_later_end(SegmentEnd previous_end) {
  while (durable_end_ <= previous_end) co_await end_completion_signal_.wait();
  co_return durable_end_;
}

bool Journal::is_end_write_stalled(Duration timeout) const {
  return end_write_start_time_ &&
         (has_end_write_failed_ || runtime_.get_time() >= *end_write_start_time_ + timeout);
}

Task<> Journal::store_durable_ends() {
  while (true) {
    while (durable_end_ == synced_end_) co_await end_request_signal_.wait();
    const TimePoint due_time = runtime_.get_time() + options_.durable_end_delay;
    while (!is_end_awaited() && runtime_.get_time() < due_time) {
      co_await end_request_signal_.wait_until(due_time);
    }
    const SegmentEnd end = synced_end_;
    const Ticket ticket = synced_ticket_;
    end_write_start_time_ = runtime_.get_time();
    for (Backoff backoff(runtime_, 10ms, 1s);; co_await backoff.sleep()) {
      const Status status = co_await end_file_.store_end(end);
      if (status) break;
      report_failure(status.error());
      has_end_write_failed_ = true;
    }
    if (std::exchange(has_end_write_failed_, false)) log_info("journal_write_recovered");
    meter_.add_write(kDirectIoAlignment, *end_write_start_time_, runtime_.get_time());
    trace_event(TraceEvent::kEndSynced, ticket, end_write_start_time_->time_since_epoch().count());
    end_write_start_time_.reset();
    durable_end_ = end;
    durable_ticket_ = ticket;
    awaited_tickets_.erase(awaited_tickets_.begin(), awaited_tickets_.upper_bound(ticket));
    durability_waiters_.notify_through(ticket);
    end_completion_signal_.notify_all();
  }
}

}  // namespace pagestore
