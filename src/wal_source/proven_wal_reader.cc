#include "wal_source/proven_wal_reader.h"

#include "postgres/backup_manifest.h"
#include "postgres/wal_format.h"
#include "wal_source/commit_time_check.h"

namespace pagestore::wal_source {
namespace {

using OptionalChunk = std::optional<postgres::WalChunk>;

constexpr std::string_view kUntilLsnSources =
    "the LSN from the server that writes this directory: pg_current_wal_flush_lsn() of a primary, "
    "pg_last_wal_replay_lsn() of a standby (start it if it is stopped), write_lsn in "
    "pg_stat_replication for pg_receivewal, or End-LSN in backup_manifest for a base backup";
constexpr std::string_view kTimelineSource =
    "the source's timeline, which pg_controldata prints after a checkpoint";

}  // namespace

Result<ProvenWalReader> ProvenWalReader::open(const std::filesystem::path& path,
                                              const postgres::WalCursor& cursor,
                                              const Options& options) {
  CHECK(!options.until_lsn || !options.has_complete_segments);
  ProvenWalReader reader(path, options);
  ASSIGN_OR_RETURN(SegmentDirectory directory,
                   SegmentDirectory::open(path, cursor, options.timeline));
  reader.history_ = directory.get_history();
  reader.select_end(directory);
  ASSIGN_OR_RETURN(const Lsn content_end_lsn, directory.find_content_end());
  reader.content_end_lsn_ = std::min(reader.end_lsn_, content_end_lsn);
  const std::optional<Lsn> crc_lsn = postgres::find_last_crc_lsn(cursor);
  reader.is_behind_cursor_ =
      crc_lsn ? *crc_lsn >= reader.content_end_lsn_ : reader.end_lsn_ < cursor.end_lsn;
  if (reader.history_.back().timeline < cursor.timeline &&
      (reader.end_lsn_ <= cursor.end_lsn || !reader.end_status_)) {
    reader.final_status_ = reader.end_status_;
    reader.older_directory_ = std::move(directory);
    return reader;
  }
  RETURN_IF_ERROR(reader.check_timeline_is_unique(directory, cursor));
  RETURN_IF_ERROR(reader.start_reader(std::move(directory), cursor));
  return reader;
}

Status ProvenWalReader::check_last_record(const postgres::WalCursor& cursor) {
  SegmentDirectory& directory = reader_ ? reader_->get_directory() : *older_directory_;
  return directory.check_last_record(cursor, end_lsn_);
}

bool ProvenWalReader::is_server_on_timeline() const {
  return server_ && server_->get_timeline() == history_.back().timeline;
}

// Returns the options that can state the end of this kind of directory.
std::string ProvenWalReader::describe_end_options() const {
  if (server_ && server_->is_base_backup) {
    const auto manifest =
        postgres::read_backup_manifest(server_->data_directory / "backup_manifest");
    if (manifest && manifest->end_lsn > server_->control_file.checkpoint_lsn) {
      return fmt::format(
          "--until-lsn {} for the base backup alone, or --complete-segments if an archive was "
          "copied into it",
          manifest->end_lsn);
    }
  }
  const bool is_unfinished = (server_ && !server_->is_base_backup) || is_last_segment_partial_;
  return fmt::format(
      "{}--until-lsn with {}",
      is_unfinished ? "" : "--complete-segments if all are whole, as in an archive, or ",
      kUntilLsnSources);
}

Failure ProvenWalReader::make_unproven_end_error(const Error& cause) const {
  return make_error(ErrorCode::kInvalidWal, "the end of the WAL in {} is not proven: {}; pass {}",
                    path_.string(), cause.message, describe_end_options());
}

void ProvenWalReader::select_end(SegmentDirectory& directory) {
  Result<Lsn> end_lsn = options_.until_lsn.value_or(directory.get_end_lsn());
  is_last_segment_partial_ = directory.get_last_segment_name().ends_with(".partial");
  if (options_.has_complete_segments && is_last_segment_partial_) {
    end_lsn = make_error(ErrorCode::kInvalidWal,
                         "--complete-segments does not apply, since the last segment is {}",
                         directory.get_last_segment_name());
  } else if (!options_.has_complete_segments && !options_.until_lsn) {
    end_lsn = find_proven_end(directory, server_);
  }
  if (end_lsn) {
    end_lsn_ = *end_lsn;
    return;
  }
  end_status_ = make_unproven_end_error(end_lsn.error());
  const bool is_primary = is_server_on_timeline() && server_->is_primary();
  end_lsn_ = directory.get_last_page_lsn() + (is_primary ? postgres::kWalPageSize : 0);
}

Status ProvenWalReader::check_timeline_is_unique(const SegmentDirectory& directory,
                                                 const postgres::WalCursor& cursor) const {
  if (options_.timeline || is_server_on_timeline()) return {};
  // Every other end is that of the selected timeline, and a sibling can have WAL after it.
  const Lsn end_lsn = options_.until_lsn.value_or(kMaxLsn);
  ASSIGN_OR_RETURN(const auto sibling_timeline, directory.find_sibling_timeline(cursor, end_lsn));
  if (sibling_timeline) {
    return make_error(
        ErrorCode::kInvalidWal,
        "the timeline of {} is ambiguous: timeline {} can continue the log, and is not an "
        "ancestor of the newest timeline {}; pass --timeline with {}",
        path_.string(), *sibling_timeline, history_.back().timeline, kTimelineSource);
  }
  // A test restore writes the same files to an archive as a failover, and the primary's next
  // segment can still be on its way. Only the WAL of one server has a single history.
  const bool is_bound = cursor.end_lsn != Lsn{};
  if ((server_ && !server_->is_base_backup) ||
      (is_bound && !postgres::check_history_contains(history_, cursor))) {
    return {};
  }
  const uint32_t known_timeline = std::max(
      is_bound ? cursor.timeline : postgres::find_timeline(history_, directory.get_start_lsn()),
      options_.pending_backup ? options_.pending_backup->end_timeline : 0);
  const uint32_t end_timeline = postgres::find_timeline(history_, end_lsn - 1);
  if (end_timeline <= known_timeline) return {};
  return make_error(ErrorCode::kInvalidWal,
                    "the timeline of {} is ambiguous: timeline {} leaves the log's timeline {}, "
                    "which can continue too, as after a test restore; pass --timeline with {}",
                    path_.string(), end_timeline, known_timeline, kTimelineSource);
}

Status ProvenWalReader::start_reader(SegmentDirectory directory,
                                     const postgres::WalCursor& cursor) {
  const Lsn last_page_lsn = directory.get_last_page_lsn();
  // No timeline precedes the first, and a primary overwrites whole pages.
  const bool can_have_abandoned_records =
      postgres::find_timeline(history_, last_page_lsn + (postgres::kWalPageSize - 1)) > 1 &&
      !(is_server_on_timeline() && server_->is_primary());
  const SegmentReader::Options options{
      .chunker = {.until_lsn = end_lsn_, .pending_backup = options_.pending_backup},
      .earlier_record = options_.earlier_record};
  ASSIGN_OR_RETURN(reader_, SegmentReader::open(std::move(directory), cursor, options));
  withholds_last_page_ =
      can_have_abandoned_records && end_lsn_ > std::max(last_page_lsn, cursor.end_lsn);
  if (withholds_last_page_) reader_->set_limits(last_page_lsn, options.chunker.target_chunk_size);
  return {};
}

Result<OptionalChunk> ProvenWalReader::read_chunk() {
  if (!final_status_) {
    Result<OptionalChunk> chunk = read_next_chunk();
    if (chunk && chunk->has_value()) return chunk;
    if (chunk && !end_status_) {
      final_status_ = make_error(ErrorCode::kInvalidWal, "{}{}", end_status_.error().message,
                                 describe_valid_records());
    } else if (chunk) {
      final_status_ = check_end();
    } else if (end_status_) {
      final_status_ = Failure(chunk.error());
    } else {
      final_status_ =
          wrap_error(chunk.error(), "{}; {}", chunk.error().message, end_status_.error().message);
    }
  }
  RETURN_IF_ERROR(Status(*final_status_));
  return std::nullopt;
}

Result<OptionalChunk> ProvenWalReader::read_next_chunk() {
  ASSIGN_OR_RETURN(OptionalChunk chunk, reader_->read_chunk());
  if (chunk || !std::exchange(withholds_last_page_, false)) return chunk;
  return read_last_page();
}

// Only the end shows that the records of this page are not those of an abandoned timeline. So they
// are one chunk, which is returned only if the WAL agrees with that end exactly.
Result<OptionalChunk> ProvenWalReader::read_last_page() {
  reader_->set_limits(end_lsn_, SIZE_MAX);
  ASSIGN_OR_RETURN(OptionalChunk chunk, reader_->read_chunk());
  // The reader returns the records that it has buffered before it reads more of the page.
  while (true) {
    ASSIGN_OR_RETURN(const OptionalChunk next_chunk, reader_->read_chunk());
    if (!next_chunk) break;
    Bytes bytes(chunk->bytes);
    bytes.append(next_chunk->bytes);
    chunk = postgres::WalChunk{chunk->start_cursor, next_chunk->end_cursor, std::move(bytes),
                               chunk->record_count + next_chunk->record_count};
  }
  Status status = check_end();
  if (status && chunk && options_.until_lsn)
    status = check_commit_times(reader_->get_directory(), *chunk);
  const bool is_exact = options_.has_complete_segments || reader_->is_reported_end_lsn(end_lsn_);
  if (status && is_exact) return chunk;
  if (!status && !options_.until_lsn) return Failure(status.error());
  return make_error(
      ErrorCode::kInvalidWal,
      "{}; the last page, at {}, can have records of an abandoned timeline, so it needs "
      "--until-lsn with {}",
      status ? fmt::format("no record ends at --until-lsn {}", end_lsn_) : status.error().message,
      reader_->get_directory().get_last_page_lsn(), kUntilLsnSources);
}

// Reads the unproven records, for an operator whose source is lost.
std::string ProvenWalReader::describe_valid_records() {
  if (server_ && server_->control_file.is_in_archive_recovery) return "";
  reader_->set_limits(kMaxLsn, SIZE_MAX);
  auto chunk = reader_->read_chunk();
  while (chunk && chunk->has_value()) chunk = reader_->read_chunk();
  return fmt::format(
      "; the valid records end at {}, which is the end of the WAL only if the files "
      "are complete, undamaged and not those of a standby",
      reader_->get_cursor().end_lsn);
}

// The reader has no further chunk, and the end is proven or stated.
Status ProvenWalReader::check_end() const {
  Status status = reader_->has_reached_until_lsn() ? Status() : reader_->check_unfinished_record();
  if (!status && options_.has_complete_segments) {
    return make_error(
        ErrorCode::kInvalidWal,
        "--complete-segments needs WAL up to {}: {}; if the last segment is unfinished, "
        "pass --until-lsn with {}",
        end_lsn_, status.error().message, kUntilLsnSources);
  }
  if (!status && options_.until_lsn) {
    return make_error(ErrorCode::kInvalidWal,
                      "--until-lsn {} is beyond the end of the WAL in {}: {}", end_lsn_,
                      path_.string(), status.error().message);
  }
  if (status && server_ && !options_.until_lsn && !options_.has_complete_segments) {
    status = check_still_stopped(*server_);
  }
  if (status) return {};
  return make_unproven_end_error(status.error());
}

}  // namespace pagestore::wal_source
