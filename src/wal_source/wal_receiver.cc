#include "wal_source/wal_receiver.h"

#include <algorithm>

#include "base/parse_number.h"
#include "postgres/wal_files.h"
#include "postgres/wal_version.h"

namespace pagestore::wal_source {
namespace {

using namespace std::chrono_literals;
using postgres::WalCursor;

constexpr auto kPingInterval = 5s;
constexpr auto kIdleTimeout = 30s;
constexpr size_t kMaxBatchSize = kMiB;
constexpr size_t kMaxSlotNameLength = 63;

struct SourceState {
  uint64_t system_identifier = 0;
  Lsn flushed_lsn;
  postgres::TimelineHistory history;
};

Result<SourceState> read_source_state(ReplicationConnection& connection) {
  RETURN_IF_ERROR(check_server_version(connection));
  ASSIGN_OR_RETURN(const auto identity, connection.run_command("IDENTIFY_SYSTEM", 3));
  SourceState state{.system_identifier = parse_number<uint64_t>(identity[0]).value_or(0)};
  ASSIGN_OR_RETURN(state.flushed_lsn, parse_lsn(identity[2]));
  const uint32_t timeline = parse_number<uint32_t>(identity[1]).value_or(1);
  ReplicationConnection::Row history_file(2);
  if (timeline > 1) {
    ASSIGN_OR_RETURN(history_file,
                     connection.run_command(fmt::format("TIMELINE_HISTORY {}", timeline), 2));
  }
  ASSIGN_OR_RETURN(state.history, postgres::parse_timeline_history(timeline, history_file[1]));
  return state;
}

Status check_source(const SourceState& source, const WalCursor& cursor, bool is_standby) {
  if (source.system_identifier != cursor.system_identifier) {
    return make_error(ErrorCode::kInvalidWal,
                      "lsn={}: the source is another cluster: system_identifier={} expected={}",
                      cursor.end_lsn, source.system_identifier, cursor.system_identifier);
  }
  if (is_standby && source.flushed_lsn < cursor.end_lsn) {
    return make_error(ErrorCode::kUnavailable, "the source is a standby that has not reached {}",
                      cursor.end_lsn);
  }
  RETURN_IF_ERROR(postgres::check_history_contains(source.history, cursor));
  if (source.flushed_lsn >= cursor.end_lsn) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: diverged history: the source's WAL ends at {}, before the log's end",
                    cursor.end_lsn, source.flushed_lsn);
}

Result<Lsn> find_current_segment(ReplicationConnection& connection, const SourceState& source) {
  ASSIGN_OR_RETURN(const uint32_t size, read_wal_segment_size(connection));
  return source.flushed_lsn - source.flushed_lsn.value % size;
}

// Starts at the CRC of the last record if that is in the segment that the server must still have.
Lsn choose_stream_start(const WalCursor& cursor) {
  const Lsn segment_lsn = cursor.end_lsn - cursor.end_lsn.value % cursor.segment_size;
  const std::optional<Lsn> crc_lsn = postgres::find_last_crc_lsn(cursor);
  return crc_lsn && *crc_lsn >= segment_lsn ? *crc_lsn : cursor.end_lsn;
}

// Returns the SLOT clause of START_REPLICATION.
Result<std::string> prepare_slot(ReplicationConnection& connection, const std::string& name) {
  if (name.empty()) return "";
  RETURN_IF_ERROR(create_slot_if_missing(connection, name));
  return fmt::format(R"(SLOT "{}" )", name);
}

bool is_slot_name_character(char character) {
  return (character >= 'a' && character <= 'z') || (character >= '0' && character <= '9') ||
         character == '_';
}

}  // namespace

Result<std::shared_ptr<WalReceiver>> WalReceiver::open(const Options& options,
                                                       const WalCursor& cursor) {
  ASSIGN_OR_RETURN(auto connection, ReplicationConnection::connect(options.conninfo));
  ASSIGN_OR_RETURN(const SourceState source, read_source_state(*connection));
  Lsn stream_lsn;
  if (cursor.end_lsn == Lsn{}) {
    ASSIGN_OR_RETURN(stream_lsn, find_current_segment(*connection, source));
  } else {
    const bool is_standby = connection->get_parameter("in_hot_standby") == "on";
    RETURN_IF_ERROR(check_source(source, cursor, is_standby));
    stream_lsn = choose_stream_start(cursor);
  }
  ASSIGN_OR_RETURN(const std::string slot_clause, prepare_slot(*connection, options.slot_name));
  const uint32_t timeline =
      postgres::find_timeline(source.history, std::max(cursor.end_lsn, stream_lsn));
  RETURN_IF_ERROR(connection->run_command(fmt::format("START_REPLICATION {}PHYSICAL {} TIMELINE {}",
                                                      slot_clause, stream_lsn, timeline)));
  return std::make_shared<WalReceiver>(std::move(connection), cursor, stream_lsn);
}

WalReceiver::WalReceiver(std::unique_ptr<ReplicationConnection> connection, const WalCursor& cursor,
                         Lsn stream_lsn)
    : connection_(std::move(connection)),
      start_cursor_(cursor),
      chunker_(cursor, {}),
      stream_lsn_(stream_lsn),
      is_history_checked_(stream_lsn >= cursor.end_lsn) {}

Result<std::vector<postgres::WalChunk>> WalReceiver::read_chunks(
    std::chrono::milliseconds timeout) {
  if (pending_error_) return Failure(*pending_error_);
  // The records that precede an error are returned first.
  if (const Status status = receive_messages(timeout); !status) pending_error_ = status.error();
  std::vector<postgres::WalChunk> chunks;
  while (true) {
    auto chunk = chunker_.read_chunk();
    if (!chunk) pending_error_ = chunk.error();
    if (!chunk || !chunk->has_value()) break;
    chunks.push_back(std::move(**chunk));
  }
  if (chunker_.get_stop_reason() == postgres::WalChunker::StopReason::kEndOfWal) {
    pending_error_ = make_error(ErrorCode::kInvalidWal,
                                "lsn={}: gap in the WAL: the source sent zeros or a recycled page",
                                chunker_.get_cursor().end_lsn)
                         .value();
  }
  return chunks;
}

bool WalReceiver::is_caught_up() const {
  return is_input_drained_ && !pending_error_ &&
         stream_lsn_ < chunker_.get_cursor().end_lsn + kMaxBatchSize;
}

Status WalReceiver::receive_messages(std::chrono::milliseconds timeout) {
  if (Clock::now() - ping_time_ >= kPingInterval) {
    ping_time_ = Clock::now();
    send_status(/*requests_reply=*/true);
  }
  for (const Lsn limit_lsn = stream_lsn_ + kMaxBatchSize; stream_lsn_ < limit_lsn; timeout = 0ms) {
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
  if (message.requests_reply) send_status(/*requests_reply=*/false);
  ByteSpan wal = message.wal;
  if (wal.empty()) return {};
  if (message.start_lsn != stream_lsn_) {
    return make_error(ErrorCode::kInvalidWal, "lsn={}: gap in the WAL: the source continued at {}",
                      stream_lsn_, message.start_lsn);
  }
  stream_lsn_ = stream_lsn_ + wal.size();
  source_end_lsn_ = message.source_end_lsn;
  if (message.start_lsn < start_cursor_.end_lsn) {
    const size_t known_size = std::min(wal.size(), start_cursor_.end_lsn - message.start_lsn);
    if (!is_history_checked_) last_record_prefix_.append(wal.first(known_size));
    wal = wal.subspan(known_size);
  }
  if (!is_history_checked_ && last_record_prefix_.size() >= sizeof(uint32_t)) {
    RETURN_IF_ERROR(
        postgres::check_last_record_crc(start_cursor_, load<uint32_t>(last_record_prefix_.data())));
    is_history_checked_ = true;
    send_status(/*requests_reply=*/false);
  }
  chunker_.append_bytes(wal);
  return {};
}

void WalReceiver::report_flushed(Lsn lsn) {
  flushed_lsn_ = lsn;
  send_status(/*requests_reply=*/false);
}

void WalReceiver::send_status(bool requests_reply) {
  if (is_history_checked_) connection_->send_status(flushed_lsn_, requests_reply);
}

Status check_server_version(const ReplicationConnection& connection) {
  const std::string version = connection.get_parameter("server_version");
  const auto major_version =
      parse_number<uint16_t>(version.substr(0, version.find_first_not_of("0123456789")));
  if (postgres::find_wal_version(major_version.value_or(0)) == nullptr) {
    return make_error(ErrorCode::kInvalidWal, "the source has unsupported server_version={}",
                      version);
  }
  return {};
}

Result<uint32_t> read_wal_segment_size(ReplicationConnection& connection) {
  ASSIGN_OR_RETURN(const auto row, connection.run_command("SHOW wal_segment_size", 1));
  const std::string& text = row[0];
  const uint64_t size = parse_number<uint64_t>(text.substr(0, text.size() - 2)).value_or(1) *
                        (text.ends_with("GB") ? kGiB : kMiB);
  return size;
}

Result<bool> create_slot_if_missing(ReplicationConnection& connection, const std::string& name) {
  CHECK(is_valid_slot_name(name));
  const auto created = connection.run_command(
      fmt::format(R"(CREATE_REPLICATION_SLOT "{}" PHYSICAL RESERVE_WAL)", name));
  if (!created && created.error().code != ErrorCode::kAlreadyExists)
    return Failure(created.error());
  return created.has_value();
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
