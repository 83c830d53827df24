#include "wal_source/wal_receiver.h"

#include <algorithm>

#include "base/log.h"

namespace pagestore::wal_source {
namespace {

using namespace std::chrono_literals;
using postgres::WalCursor;
using StopReason = postgres::WalChunker::StopReason;

constexpr auto kPingInterval = 5s;
constexpr auto kIdleTimeout = 30s;
// A standby without new WAL for this time ends the reading to the end of a backup.
constexpr auto kStandbyStallTimeout = 5s;
constexpr size_t kMaxBatchSize = kMiB;
constexpr size_t kMaxSlotNameLength = 63;

bool is_slot_name_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9') ||
         character == '_';
}

// Drops the slot of an earlier attempt, unless it is on another server or has advanced since.
Status drop_created_slot(ReplicationConnection& connection, const std::string& name,
                         const WalReceiver::SlotIdentity& created_slot) {
  if (connection.get_endpoint() != created_slot.endpoint) return {};
  ASSIGN_OR_RETURN(const std::optional<Lsn> lsn, read_slot_lsn(connection, name));
  return lsn && lsn == created_slot.restart_lsn ? drop_slot(connection, name) : Status();
}

// At a branch point, such WAL is what the branch was created to exclude.
bool continues_timeline(const SourceState& source, const WalCursor& cursor) {
  return postgres::find_timeline(source.history, cursor.end_lsn) == cursor.timeline;
}

Status check_slot_owner(const WalReceiver::Options& options, Lsn slot_lsn, const WalCursor& cursor,
                        const SourceState& source) {
  const bool is_at_branch_point =
      options.branch_lsn != Lsn{} && cursor.end_lsn == options.branch_lsn;
  if (!is_at_branch_point || slot_lsn <= cursor.end_lsn || !continues_timeline(source, cursor))
    return {};
  return make_error(
      ErrorCode::kConflict,
      "the database is a branch at lsn={}, but slot={} is at restart_lsn={}, so it "
      "belongs to another database, such as one that had this name. To append the "
      "source's later WAL to the branch, including what the branch has undone, use a new slot",
      cursor.end_lsn, options.slot_name, slot_lsn);
}

}  // namespace

Result<std::shared_ptr<WalReceiver>> WalReceiver::open(
    const Options& options, const WalCursor& cursor,
    const std::optional<postgres::PendingBackup>& pending_backup,
    const ReplicationConnection::WaitCheck& check_wait,
    const postgres::RecordIdentity& earlier_record, SlotIdentity* created_slot) {
  ASSIGN_OR_RETURN(auto connection, ReplicationConnection::connect(options.conninfo));
  ASSIGN_OR_RETURN(SourceState source, read_source_state(*connection));
  bool has_last_record = false;
  if (cursor.end_lsn != Lsn{}) {
    RETURN_IF_ERROR(wait_for_source_flush(*connection, source, cursor, check_wait));
    const auto result = check_source(*connection, source, cursor, pending_backup, earlier_record);
    if (!result && result.error().code == ErrorCode::kInvalidWal && created_slot != nullptr) {
      log_slot_drop_failure(options.slot_name,
                            drop_created_slot(*connection, options.slot_name, *created_slot));
    }
    RETURN_IF_ERROR(result);
    has_last_record = *result;
  }
  if (options.branch_refusal && continues_timeline(source, cursor))
    return Failure(*options.branch_refusal);
  std::optional<Lsn> slot_lsn;
  bool is_slot_created = false;
  if (!options.slot_name.empty()) {
    ASSIGN_OR_RETURN(is_slot_created, create_slot_if_missing(*connection, options.slot_name));
    ASSIGN_OR_RETURN(slot_lsn, read_slot_lsn(*connection, options.slot_name));
    if (created_slot != nullptr) {
      const SlotIdentity slot{connection->get_endpoint(), slot_lsn};
      if (is_slot_created) *created_slot = slot;
      is_slot_created = *created_slot == slot;
    }
  }
  if (slot_lsn && !is_slot_created)
    RETURN_IF_ERROR(check_slot_owner(options, *slot_lsn, cursor, source));
  auto receiver = std::make_shared<WalReceiver>(std::move(connection), std::move(source));
  // The first flush report covers all earlier WAL, so an empty log starts as early as it can.
  if (slot_lsn) receiver->unbound_start_lsn_ = *slot_lsn;
  if (is_slot_created) receiver->new_slot_name_ = options.slot_name;
  Status status;
  if (pending_backup) status = receiver->read_to_backup_end(cursor, *pending_backup, check_wait);
  if (status) {
    if (has_last_record) receiver->is_history_checked_ = true;
    status = receiver->start_stream(cursor, pending_backup, options.slot_name);
  }
  if (!status && !is_transient(status.error().code)) receiver->drop_new_slot();
  RETURN_IF_ERROR(status);
  return receiver;
}

// A new connection could reach another server, or find the slot still in use by this one.
void WalReceiver::drop_new_slot() {
  if (new_slot_name_.empty()) return;
  Status status = connection_->end_stream();
  if (status) status = drop_slot(*connection_, new_slot_name_);
  log_slot_drop_failure(new_slot_name_, status);
}

void WalReceiver::drop_abandoned_slot(const Options& options, const SlotIdentity& created_slot) {
  const auto connect_and_drop = [&]() -> Status {
    ASSIGN_OR_RETURN(const auto connection, ReplicationConnection::connect(options.conninfo));
    return drop_created_slot(*connection, options.slot_name, created_slot);
  };
  if (created_slot.restart_lsn) log_slot_drop_failure(options.slot_name, connect_and_drop());
}

Status WalReceiver::start_stream(const WalCursor& cursor,
                                 const std::optional<postgres::PendingBackup>& pending_backup,
                                 const std::string& slot_name) {
  stream_lsn_ =
      cursor.end_lsn == Lsn{} ? source_.get_segment_start(unbound_start_lsn_) : cursor.end_lsn;
  stream_slot_name_ = slot_name;
  RETURN_IF_ERROR(request_stream());
  readable_lsn_ = pending_backup ? kMaxLsn : Lsn{};
  chunker_ = std::make_unique<postgres::WalChunker>(
      cursor, postgres::WalChunker::Options{.pending_backup = pending_backup});
  pending_error_.reset();
  return {};
}

Status WalReceiver::request_stream() {
  ASSIGN_OR_RETURN(range_,
                   start_replication(*connection_, source_, stream_lsn_, stream_slot_name_));
  skipped_size_ = stream_lsn_ - range_.start_lsn;
  is_input_drained_ = false;
  message_time_ = Clock::now();
  return {};
}

Status WalReceiver::start_next_stream() {
  CHECK(needs_next_stream());
  RETURN_IF_ERROR(connection_->end_stream());
  RETURN_IF_ERROR(request_stream());
  send_status(/*requests_reply=*/false);  // A report between the two streams is lost.
  return {};
}

// Only the checkpoint and the end of the backup show whose WAL precedes them, and no record can be
// removed from a log.
Status WalReceiver::read_to_backup_end(const WalCursor& cursor,
                                       const postgres::PendingBackup& backup,
                                       const ReplicationConnection::WaitCheck& check_wait) {
  RETURN_IF_ERROR(start_stream(cursor, backup, ""));
  for (Clock::time_point progress_time = Clock::now(); chunker_->get_pending_backup();) {
    RETURN_IF_ERROR(check_wait());
    if (needs_next_stream()) {
      RETURN_IF_ERROR(start_next_stream());
    } else if (pending_error_ && is_transient(pending_error_->code) && range_.ends_with_timeline &&
               stream_lsn_ == range_.end_lsn) {
      RETURN_IF_ERROR(connection_->end_stream());
      RETURN_IF_ERROR(start_stream(chunker_->get_cursor(), chunker_->get_pending_backup(), ""));
    } else if (!pending_error_ && !source_.is_standby && stream_lsn_ >= source_.flushed_lsn) {
      return make_error(
          ErrorCode::kInvalidWal,
          "lsn={}: diverged history: the source's WAL ends at {}, before the base backup's end",
          cursor.end_lsn, stream_lsn_);
    }
    const Lsn previous_lsn = stream_lsn_;
    RETURN_IF_ERROR(read_chunks(100ms));
    if (stream_lsn_ != previous_lsn || stream_lsn_ < source_.flushed_lsn)
      progress_time = Clock::now();
    if (Clock::now() - progress_time >= kStandbyStallTimeout) {
      return make_error(
          ErrorCode::kUnavailable,
          "the source is a standby whose WAL ends at {}, before the base backup's end",
          stream_lsn_);
    }
  }
  return connection_->end_stream();
}

Result<std::vector<postgres::WalChunk>> WalReceiver::read_chunks(
    std::chrono::milliseconds timeout) {
  if (pending_error_) return Failure(*pending_error_);
  // The records that precede an error are returned first.
  if (const Status status = receive_messages(timeout); !status) pending_error_ = status.error();
  const bool lacks_file = pending_error_ && pending_error_->code == ErrorCode::kInvalidWal;
  std::vector<postgres::WalChunk> chunks;
  while (true) {
    auto chunk = chunker_->read_chunk();
    if (!chunk) pending_error_ = chunk.error();
    if (!chunk || !chunk->has_value()) break;
    chunks.push_back(std::move(**chunk));
    is_history_checked_ = true;
    if (readable_lsn_.load() == kMaxLsn && !chunker_->get_pending_backup()) {
      readable_lsn_ = chunker_->get_cursor().end_lsn;
    }
  }
  parsed_lsn_ = stream_lsn_;
  const StopReason stop_reason = chunker_->get_stop_reason();
  if (stop_reason == StopReason::kEndOfWal) {
    pending_error_ = make_error(ErrorCode::kInvalidWal,
                                "lsn={}: gap in the WAL: the source sent zeros or a recycled page",
                                chunker_->get_cursor().end_lsn)
                         .value();
  }
  if (pending_error_ && (lacks_file || is_history_checked_) &&
      stop_reason != StopReason::kDivergedFromBackup && may_be_switching_timeline()) {
    pending_error_->code = ErrorCode::kUnavailable;
  }
  return chunks;
}

// A standby restores the segment of a timeline switch under the new timeline's name. Until it has
// replayed the switch, its WAL sender reads the old timeline's file, which is missing or outdated.
bool WalReceiver::may_be_switching_timeline() const {
  return source_.is_standby &&
         stream_lsn_ + kMaxWalMessageSize > source_.get_segment_start(source_.flushed_lsn);
}

bool WalReceiver::is_caught_up() const {
  return needs_input() && stream_lsn_ < chunker_->get_cursor().end_lsn + kMaxBatchSize;
}

Status WalReceiver::receive_messages(std::chrono::milliseconds timeout) {
  if (Clock::now() - ping_time_ >= kPingInterval) {
    ping_time_ = Clock::now();
    send_status(/*requests_reply=*/true);
  }
  for (const Lsn limit_lsn = stream_lsn_ + kMaxBatchSize;
       stream_lsn_ < limit_lsn && !needs_next_stream(); timeout = 0ms) {
    ASSIGN_OR_RETURN(const auto message, connection_->read_message(timeout));
    is_input_drained_ = !message;
    if (!message) break;
    message_time_ = Clock::now();
    RETURN_IF_ERROR(consume_message(*message));
  }
  if (Clock::now() - message_time_ < kIdleTimeout) return {};
  return make_error(ErrorCode::kUnavailable, "source: no message for {} s", kIdleTimeout.count());
}

Status WalReceiver::consume_message(const ReplicationConnection::Message& message) {
  if (message.requests_reply) answer_keepalive();
  const size_t offset = std::min(message.wal.size(), skipped_size_);
  skipped_size_ -= offset;
  const ByteSpan wal =
      ByteSpan(message.wal)
          .subspan(offset, std::min(message.wal.size() - offset, range_.end_lsn - stream_lsn_));
  if (wal.empty()) return {};
  if (message.start_lsn + offset != stream_lsn_) {
    return make_error(ErrorCode::kInvalidWal, "lsn={}: gap in the WAL: the source continued at {}",
                      stream_lsn_, message.start_lsn + offset);
  }
  stream_lsn_ = stream_lsn_ + wal.size();
  source_end_lsn_ = message.source_end_lsn;
  chunker_->append_bytes(wal);
  if (stream_lsn_ < range_.end_lsn || !range_.ends_with_timeline) return {};
  return make_error(ErrorCode::kUnavailable,
                    "source: the stream ended with a timeline switch at {}", stream_lsn_);
}

void WalReceiver::report_flushed(Lsn lsn) {
  flushed_lsn_ = lsn;
  send_status(/*requests_reply=*/false);
}

void WalReceiver::send_status(bool requests_reply) {
  Lsn lsn = flushed_lsn_;
  if (!is_history_checked_ || lsn < readable_lsn_.load()) lsn = {};
  connection_->send_status(lsn, lsn, requests_reply);
}

// A WAL sender that shuts down waits until all that it has sent is confirmed, and a standby's WAL
// can end within a record, which the log cannot take. A written position without a flushed one
// confirms that, and neither releases a commit nor advances the slot.
void WalReceiver::answer_keepalive() {
  const Lsn end_lsn = chunker_->get_cursor().end_lsn;
  const bool lacks_only_fragment =
      flushed_lsn_.load() == end_lsn && parsed_lsn_ == stream_lsn_ && stream_lsn_ != end_lsn;
  const bool withholds_report = !is_history_checked_ || readable_lsn_.load() == kMaxLsn;
  if ((source_.is_standby && lacks_only_fragment) || withholds_report) {
    return connection_->send_status(stream_lsn_, Lsn{}, /*requests_reply=*/false);
  }
  send_status(/*requests_reply=*/false);
}

Result<bool> create_slot_if_missing(ReplicationConnection& connection, const std::string& name) {
  CHECK(is_valid_slot_name(name));
  const auto created = connection.run_command(
      fmt::format(R"(CREATE_REPLICATION_SLOT "{}" PHYSICAL RESERVE_WAL)", name));
  if (!created && created.error().code != ErrorCode::kAlreadyExists)
    return Failure(created.error());
  return created.has_value();
}

Status drop_slot(ReplicationConnection& connection, const std::string& name) {
  RETURN_IF_ERROR(connection.run_command(fmt::format(R"(DROP_REPLICATION_SLOT "{}")", name)));
  return {};
}

void log_slot_drop_failure(const std::string& name, const Status& drop_status) {
  if (!drop_status) {
    log_warning("slot_not_dropped", {{"slot", name},
                                     {"error", drop_status.error()},
                                     {"effect", "the source retains WAL until it is dropped"}});
  }
}

Result<std::optional<Lsn>> read_slot_lsn(ReplicationConnection& connection,
                                         const std::string& name) {
  // The columns are the slot's type and its restart LSN.
  ASSIGN_OR_RETURN(const auto row,
                   connection.run_command(fmt::format(R"(READ_REPLICATION_SLOT "{}")", name), 2));
  if (row[1].empty()) return std::nullopt;
  ASSIGN_OR_RETURN(const Lsn lsn, parse_lsn(row[1]));
  return lsn;
}

bool is_valid_slot_name(std::string_view name) {
  return !name.empty() && name.size() <= kMaxSlotNameLength &&
         std::ranges::all_of(name, is_slot_name_character);
}

std::string make_slot_name(std::string_view database_name) {
  std::string name = fmt::format("pagestore_{}", database_name);
  if (is_valid_slot_name(name)) return name;
  // The CRC keeps apart the names that differ only in replaced or removed characters.
  const std::string suffix = fmt::format("_{:08x}", compute_crc32c(to_bytes(database_name)));
  std::ranges::replace_if(name, std::not_fn(is_slot_name_character), '_');
  return name.substr(0, kMaxSlotNameLength - suffix.size()) + suffix;
}

}  // namespace pagestore::wal_source
