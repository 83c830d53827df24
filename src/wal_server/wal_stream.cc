#include "wal_server/wal_stream.h"

#include "metadata/replaced_name.h"
#include "protocol/horizon_messages.h"
#include "runtime/retry.h"
#include "wal_server/log_reader.h"

namespace pagestore::wal_server {
namespace {

constexpr size_t kMaxMessageBytes = 128 * kKiB;
constexpr Duration kKeepaliveInterval = 10s;
constexpr Duration kAncestorRetryTimeout = 10s;

int64_t get_postgres_time() {
  using namespace std::chrono;
  return (system_clock::now() - sys_days(year(2000) / 1 / 1)) / 1us;
}

class WalStream {
 public:
  WalStream(Scheduler& scheduler, Database& database, Connection& connection,
            const ServerOptions& options, const postgres::WalCursor& log_end, Lsn start_lsn)
      : scheduler_(scheduler),
        database_(database),
        connection_(connection),
        options_(options),
        reader_(scheduler, database),
        log_end_(log_end),
        sent_lsn_(start_lsn),
        flushed_lsn_(start_lsn) {
    reader_.omit_records_before(options.start_cursor);
    reader_.set_last_timeline(log_end.timeline);
  }

  Task<Status> run_stream() {
    const Message copy_response{'W', Bytes(std::array<uint8_t, 3>{})};
    CO_RETURN_IF_ERROR(co_await connection_.write_message(copy_response));
    TaskGroup tasks;
    tasks.spawn(end_stream_after(send_wal()));
    tasks.spawn(end_stream_after(receive_feedback()));
    tasks.spawn(end_stream_after(request_feedback()));
    if (options_.get_cluster_version) tasks.spawn(report_horizon());
    hold_lease(database_, kMaxLsn);
    if (!status_) co_await stream_ended_.wait();
    // No task may be cancelled within a message.
    const Semaphore::Permit permit = co_await send_mutex_.acquire();
    tasks.cancel_all();
    co_return *status_;
  }

 private:
  // Retains the WAL of database before end_lsn that the client would request after a restart.
  void hold_lease(const Database& database, Lsn end_lsn) {
    if (!options_.make_lease_requester) return;
    const auto select_lsn = [this, end_lsn](Lsn max_lsn) {
      return flushed_lsn_ < end_lsn ? flushed_lsn_ : max_lsn;
    };
    lease_tasks_.spawn(hold_retention_lease(
        scheduler_, {[] { return kMaxLsn; }, select_lsn, options_.make_lease_requester(database)}));
  }

  Task<> end_stream_after(Task<Status> task) {
    const Status status = co_await task;
    if (!status_) status_ = status;
    stream_ended_.notify_all();
  }

  Task<Status> send_message(Message message) {
    const Semaphore::Permit permit = co_await send_mutex_.acquire();
    co_return co_await connection_.write_message(message);
  }

  Message& add_server_state(Message& message) const {
    return message.add_integer(std::max(sent_lsn_, log_end_.end_lsn).value)
        .add_integer(get_postgres_time());
  }

  Task<Status> send_keepalive(bool needs_reply) {
    return send_message(
        add_server_state(Message{'d'}.add_integer('k')).add_integer<uint8_t>(needs_reply ? 1 : 0));
  }

  Task<Status> send_wal() {
    if (options_.open_ancestor) CO_RETURN_IF_ERROR(co_await send_inherited_wal());
    co_return co_await send_wal_before(reader_, kMaxLsn);
  }

  // Clients start at the first byte of a segment, and the log of a branch at its branch point.
  Task<Status> send_inherited_wal() {
    struct Ancestor {
      std::unique_ptr<Database> database;
      Lsn end_lsn;  // Of the WAL that the branch has inherited from it.
    };
    std::vector<Ancestor> ancestors;
    Lsn end_lsn = kMaxLsn;
    for (const Database* child = &database_; child->get_route().parent_id != DatabaseId::kNone &&
                                             sent_lsn_ < child->get_route().branch_lsn;
         child = ancestors.back().database.get()) {
      end_lsn = std::min(end_lsn, child->get_route().branch_lsn);
      auto parent = co_await options_.open_ancestor(child->get_route().parent_id);
      if (!parent) {
        co_return wrap_error(parent.error(),
                             "lsn={} precedes branch_lsn={}, and the parent cannot be opened: {}",
                             sent_lsn_, end_lsn, parent.error().message);
      }
      if (const DatabaseRoute& route = (*parent)->get_route();
          is_replaced_name(route.name, route.database_id)) {
        co_return make_error(ErrorCode::kLsnTooOld,
                             "lsn={} precedes branch_lsn={}, and the log of the parent {} is lost",
                             sent_lsn_, end_lsn, route.name);
      }
      hold_lease(**parent, end_lsn);
      ancestors.push_back({std::move(*parent), end_lsn});
    }
    for (; !ancestors.empty(); ancestors.pop_back()) {
      LogReader reader(scheduler_, *ancestors.back().database);
      CO_RETURN_IF_ERROR(co_await send_wal_before(reader, ancestors.back().end_lsn));
    }
    co_return {};
  }

  Task<Status> send_wal_before(LogReader& reader, Lsn end_lsn) {
    while (sent_lsn_ < end_lsn) {
      TimePoint request_time;
      // A standby requires that a message ends with a record or a page.
      const size_t max_bytes =
          std::min(kMaxMessageBytes - sent_lsn_.value % kPageSize, end_lsn - sent_lsn_);
      // The log of an ancestor can stay unavailable while that of the database grows.
      const RetryPolicy policy{.deadline = &reader == &reader_
                                               ? kNoDeadline
                                               : scheduler_.get_time() + kAncestorRetryTimeout};
      const Result<Bytes> bytes = co_await retry(scheduler_, policy, [&] {
        request_time = scheduler_.get_time();
        return reader.wait_for_wal(sent_lsn_, max_bytes);
      });
      if (!bytes) {
        if (options_.on_missing_wal) options_.on_missing_wal(bytes.error());
        co_return Failure(bytes.error());
      }
      if (options_.on_log_response) options_.on_log_response(request_time);
      if (bytes->empty()) continue;
      Message message{'d'};
      message.add_integer('w').add_integer(sent_lsn_.value);
      sent_lsn_ = sent_lsn_ + bytes->size();
      add_server_state(message).add_bytes(*bytes);
      CO_RETURN_IF_ERROR(co_await send_message(std::move(message)));
      if (bytes->size() > kMaxMessageBytes / 2) co_await yield_to_io(scheduler_);
    }
    co_return {};
  }

  Task<Status> request_feedback() {
    for (TimePoint request_time = scheduler_.get_time();;) {
      co_await sleep_for(scheduler_, options_.feedback_interval);
      const TimePoint now = scheduler_.get_time();
      if (replayed_lsn_ >= sent_lsn_ && now - request_time < kKeepaliveInterval) continue;
      request_time = now;
      CO_RETURN_IF_ERROR(co_await send_keepalive(true));
    }
  }

  // The last report expires by itself, and so also covers a reconnection of the client.
  Task<> report_horizon() {
    ReportHorizonRequest request{database_.get_route().database_id, scheduler_.get_random()};
    while (true) {
      if (horizon_ == Horizon{}) co_await horizon_received_.wait();
      request.horizon = horizon_;
      if (options_.get_cluster_version() >= kFirstVersionWithHorizons)
        std::ignore = co_await database_.call_leader(request);
      co_await sleep_for(scheduler_, kHorizonReportInterval);
    }
  }

  void receive_horizon(ByteReader& reader) {
    std::ignore = read_integer<int64_t>(reader);  // The client's time.
    for (uint64_t* full_id : {&horizon_.xmin, &horizon_.catalog_xmin}) {
      const auto id = read_integer<uint32_t>(reader);
      const uint64_t epoch = read_integer<uint32_t>(reader);
      *full_id = id == 0 ? 0 : epoch << 32 | id;
    }
    if (horizon_ != Horizon{}) horizon_received_.notify_all();
  }

  Task<Status> receive_feedback() {
    while (true) {
      connection_.set_deadline(scheduler_.get_time() + kClientTimeout);
      CO_ASSIGN_OR_RETURN(const Message message, co_await connection_.read_message());
      if (message.type == 'c') co_return {};
      if (message.type != 'd')
        co_return make_error(ErrorCode::kUnavailable, "the client has abandoned the stream");
      ByteReader reader(message.body);
      const char type = read_integer<char>(reader);
      if (type == 'h') receive_horizon(reader);
      if (type != 'r') continue;
      const Lsn written_lsn{read_integer<uint64_t>(reader)};
      const Lsn flushed_lsn{read_integer<uint64_t>(reader)};
      // By default, pg_receivewal reports no flushed LSN. It syncs each segment before the next.
      flushed_lsn_ =
          std::clamp(flushed_lsn == Lsn{} ? written_lsn : flushed_lsn, flushed_lsn_, sent_lsn_);
      replayed_lsn_ = Lsn{read_integer<uint64_t>(reader)};
      if (options_.on_feedback) options_.on_feedback(replayed_lsn_);
      std::ignore = read_integer<int64_t>(reader);  // The client's time.
      if (read_integer<uint8_t>(reader) != 0) CO_RETURN_IF_ERROR(co_await send_keepalive(false));
    }
  }

  Scheduler& scheduler_;
  Database& database_;
  Connection& connection_;
  const ServerOptions& options_;
  LogReader reader_;
  const postgres::WalCursor log_end_;  // At the start of the stream.
  Lsn sent_lsn_;
  Lsn flushed_lsn_;
  Lsn replayed_lsn_;
  Horizon horizon_;
  Signal horizon_received_{scheduler_};
  Semaphore send_mutex_{scheduler_, 1};
  std::optional<Status> status_;
  Signal stream_ended_{scheduler_};
  TaskGroup lease_tasks_;
};

}  // namespace

Task<Status> stream_wal(Scheduler& scheduler, Database& database, Connection& connection,
                        const ServerOptions& options, postgres::WalCursor log_end, Lsn start_lsn) {
  WalStream stream(scheduler, database, connection, options, log_end, start_lsn);
  CO_RETURN_IF_ERROR(co_await stream.run_stream());
  co_return co_await connection.write_message({'c'});
}

}  // namespace pagestore::wal_server
