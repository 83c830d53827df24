#include "wal_source/source_check.h"

#include <algorithm>
#include <thread>

#include "base/parse_number.h"
#include "postgres/backup_recovery.h"
#include "postgres/wal_format.h"
#include "postgres/wal_version.h"

namespace pagestore::wal_source {
namespace {

constexpr std::chrono::seconds kReadTimeout{30};
constexpr std::chrono::milliseconds kFlushPollInterval{100};
constexpr std::chrono::seconds kFlushMargin{5};
// An idle WAL writer sleeps for 25 times wal_writer_delay, and an active one flushes within 3.
constexpr int kMaxFlushDelayFactor = 25 + 3;

// Returns 0 if the source has removed the WAL at crc_lsn.
Result<uint32_t> read_stored_crc(ReplicationConnection& connection, const SourceState& source,
                                 Lsn crc_lsn) {
  ASSIGN_OR_RETURN(const StreamRange stream, start_replication(connection, source, crc_lsn, ""));
  const size_t crc_offset = crc_lsn - stream.start_lsn;
  const size_t expected_size = crc_offset + sizeof(uint32_t);
  const auto deadline = std::chrono::steady_clock::now() + kReadTimeout;
  Bytes bytes;
  while (bytes.size() < expected_size) {
    if (std::chrono::steady_clock::now() >= deadline) {
      return make_error(ErrorCode::kUnavailable, "source: no WAL of lsn={} within {} s", crc_lsn,
                        kReadTimeout.count());
    }
    const auto message = connection.read_message(std::chrono::seconds(1));
    if (!message && message.error().code == ErrorCode::kInvalidWal) break;
    RETURN_IF_ERROR(message);
    if (message->has_value()) bytes.append((*message)->wal);
  }
  RETURN_IF_ERROR(connection.end_stream());
  return bytes.size() < expected_size ? 0 : load<uint32_t>(bytes.data() + crc_offset);
}

Result<bool> check_last_record(ReplicationConnection& connection, const SourceState& source,
                               const postgres::WalCursor& cursor) {
  const std::optional<Lsn> crc_lsn = postgres::find_last_crc_lsn(cursor);
  if (!crc_lsn || *crc_lsn >= source.flushed_lsn) return false;
  ASSIGN_OR_RETURN(const uint32_t crc, read_stored_crc(connection, source, *crc_lsn));
  if (crc == 0) return false;
  RETURN_IF_ERROR(postgres::check_last_record_crc(cursor, crc));
  return true;
}

}  // namespace

Result<SourceState> read_source_state(ReplicationConnection& connection) {
  ASSIGN_OR_RETURN(const uint16_t major_version, read_major_version(connection));
  ASSIGN_OR_RETURN(const auto identity, connection.run_command("IDENTIFY_SYSTEM", 3));
  SourceState state{.system_identifier = parse_number<uint64_t>(identity[0]).value_or(0),
                    .major_version = major_version,
                    .is_standby = connection.get_parameter("in_hot_standby") == "on"};
  ASSIGN_OR_RETURN(state.segment_size, read_wal_segment_size(connection));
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

Status wait_for_source_flush(ReplicationConnection& connection, SourceState& source,
                             const postgres::WalCursor& cursor,
                             const ReplicationConnection::WaitCheck& check_wait) {
  if (source.flushed_lsn >= cursor.end_lsn || source.is_standby ||
      source.system_identifier != cursor.system_identifier ||
      !postgres::check_history_contains(source.history, cursor)) {
    return {};
  }
  ASSIGN_OR_RETURN(const auto row, connection.run_command("SHOW wal_writer_delay", 1));
  const std::string& text = row[0];
  const std::chrono::milliseconds delay{
      parse_number<int64_t>(text.substr(0, text.find_first_not_of("0123456789"))).value_or(0) *
      (text.ends_with("ms") ? 1 : 1000)};
  const auto deadline =
      std::chrono::steady_clock::now() + kMaxFlushDelayFactor * delay + kFlushMargin;
  while (source.flushed_lsn < cursor.end_lsn && std::chrono::steady_clock::now() < deadline) {
    RETURN_IF_ERROR(check_wait());
    std::this_thread::sleep_for(kFlushPollInterval);
    ASSIGN_OR_RETURN(source, read_source_state(connection));
  }
  return {};
}

Result<uint16_t> read_major_version(const ReplicationConnection& connection) {
  const std::string version = connection.get_parameter("server_version");
  const auto major_version =
      parse_number<uint16_t>(version.substr(0, version.find_first_not_of("0123456789")));
  if (postgres::find_wal_version(major_version.value_or(0)) == nullptr) {
    return make_error(ErrorCode::kInvalidWal, "the source has unsupported server_version={}; {}",
                      version, postgres::describe_supported_versions());
  }
  return *major_version;
}

Result<uint32_t> read_wal_segment_size(ReplicationConnection& connection) {
  ASSIGN_OR_RETURN(const auto row, connection.run_command("SHOW wal_segment_size", 1));
  const std::string& text = row[0];
  const uint64_t size = parse_number<uint64_t>(text.substr(0, text.size() - 2)).value_or(1) *
                        (text.ends_with("GB") ? kGiB : kMiB);
  if (size <= UINT32_MAX && postgres::is_valid_segment_size(size)) return size;
  return make_error(ErrorCode::kInvalidWal, "the source has invalid wal_segment_size={}", text);
}

Result<StreamRange> start_replication(ReplicationConnection& connection, const SourceState& source,
                                      Lsn start_lsn, const std::string& slot_name) {
  // The first segment of a timeline starts with a copy of its parent's, and can be the only one.
  const postgres::TimelineRange& range = postgres::find_timeline_range(
      source.history, source.get_segment_start(start_lsn) + (source.segment_size - 1));
  StreamRange stream{start_lsn, range.end_lsn};
  // The server reads the timeline's last segment from the next timeline's file, which a second
  // promotion within that segment renames to ".partial". It also fails a message that only ends in
  // that segment, so the messages must be aligned with its start.
  const Lsn last_segment_lsn = source.get_segment_start(range.end_lsn);
  const auto ends_in_last_segment = [&](const postgres::TimelineRange& other) {
    return other.end_lsn > last_segment_lsn &&
           other.end_lsn - last_segment_lsn < source.segment_size;
  };
  if (range.end_lsn != kMaxLsn && range.end_lsn != last_segment_lsn &&
      std::ranges::count_if(source.history, ends_in_last_segment) > 1) {
    stream = {start_lsn - start_lsn.value % kMaxWalMessageSize, last_segment_lsn,
              /*ends_with_timeline=*/false};
  }
  const std::string slot_clause = slot_name.empty() ? "" : fmt::format(R"(SLOT "{}" )", slot_name);
  RETURN_IF_ERROR(
      connection.run_command(fmt::format("START_REPLICATION {}PHYSICAL {} TIMELINE {}", slot_clause,
                                         stream.start_lsn, range.timeline)));
  return stream;
}

Result<bool> check_source(ReplicationConnection& connection, const SourceState& source,
                          const postgres::WalCursor& cursor,
                          const std::optional<postgres::PendingBackup>& pending_backup,
                          const postgres::RecordIdentity& earlier_record) {
  if (source.major_version != cursor.major_version) {
    return make_error(ErrorCode::kInvalidWal,
                      "the source is PostgreSQL {}, but the database has major_version={}",
                      source.major_version, cursor.major_version);
  }
  if (source.system_identifier != cursor.system_identifier) {
    return make_error(ErrorCode::kInvalidWal,
                      "lsn={}: the source is another cluster: system_identifier={} expected={}",
                      cursor.end_lsn, source.system_identifier, cursor.system_identifier);
  }
  if (source.is_standby &&
      (source.flushed_lsn < cursor.end_lsn || source.history.back().timeline < cursor.timeline)) {
    return make_error(ErrorCode::kUnavailable,
                      "the source is a standby that has not reached {} on timeline {}",
                      cursor.end_lsn, cursor.timeline);
  }
  RETURN_IF_ERROR(postgres::check_history_contains(source.history, cursor));
  // A standby on an older timeline may still switch to that of the backup's end.
  if (pending_backup &&
      !(source.is_standby && source.history.back().timeline < pending_backup->end_timeline)) {
    RETURN_IF_ERROR(postgres::check_history_contains_end(source.history, cursor, *pending_backup));
  }
  ASSIGN_OR_RETURN(const bool has_last_record, check_last_record(connection, source, cursor));
  if (earlier_record.start_lsn != cursor.last_record_lsn) {
    RETURN_IF_ERROR(
        check_last_record(connection, source, replace_last_record(cursor, earlier_record)));
  }
  if (source.flushed_lsn >= cursor.end_lsn) return has_last_record;
  if (has_last_record && cursor.end_lsn == source.get_segment_start(cursor.end_lsn)) {
    return make_error(ErrorCode::kUnavailable,
                      "the source has not flushed the padding of its segment switch, up to {}",
                      cursor.end_lsn);
  }
  return make_error(ErrorCode::kInvalidWal,
                    "lsn={}: diverged history: the source's WAL ends at {}, before the log's end",
                    cursor.end_lsn, source.flushed_lsn);
}

}  // namespace pagestore::wal_source
