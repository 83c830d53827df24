// Reads a directory of segment files up to an end that is proven or stated, never guessed.
#pragma once

#include "wal_source/segment_reader.h"
#include "wal_source/wal_end_proof.h"

namespace pagestore::wal_source {

// The error messages name the options of `wal append`. Not thread-safe.
class ProvenWalReader {
 public:
  struct Options {
    // At most one of these two states the end. Otherwise find_proven_end must find it.
    std::optional<Lsn> until_lsn;
    bool has_complete_segments = false;
    // By default the newest, if no other branch continues the cursor or if pg_control names it.
    std::optional<uint32_t> timeline;
    std::optional<postgres::PendingBackup> pending_backup;
    postgres::RecordIdentity earlier_record;  // See SegmentReader::Options.
  };

  // Fails as SegmentReader::open does, and if the timeline is ambiguous.
  static Result<ProvenWalReader> open(const std::filesystem::path& path,
                                      const postgres::WalCursor& cursor, const Options& options);

  // Returns the next chunk, or nullopt once every record up to the end has been returned. If there
  // is no end or the WAL does not reach it, an error follows the records that are proven to be the
  // source's, and every later call repeats it.
  Result<std::optional<postgres::WalChunk>> read_chunk();

  // If true, the cursor is on a newer timeline than the directory, and after its end. There is no
  // chunk, and only the log can show whether it has branched off before that end.
  [[nodiscard]] bool is_on_older_timeline() const { return !reader_; }

  // If true, the WAL ends before the last record of the cursor. There is no chunk, and only the
  // log's records at get_content_end_lsn() can show whether it has that WAL.
  [[nodiscard]] bool is_behind_cursor() const { return is_behind_cursor_ || !reader_; }
  // Fails if the directory has another record than the last one of cursor.
  Status check_last_record(const postgres::WalCursor& cursor);

  // These do not change after open().
  [[nodiscard]] const postgres::TimelineHistory& get_history() const { return history_; }
  [[nodiscard]] Lsn get_start_lsn() const { return reader_ ? reader_->get_start_lsn() : end_lsn_; }
  // Without a proven or stated end, returns the LSN up to which the records are proven.
  [[nodiscard]] Lsn get_end_lsn() const { return end_lsn_; }
  // Like get_end_lsn, but without trailing zeros such as the padding of a segment switch.
  [[nodiscard]] Lsn get_content_end_lsn() const { return content_end_lsn_; }

 private:
  ProvenWalReader(const std::filesystem::path& path, const Options& options)
      : path_(path), options_(options), server_(find_adjacent_server(path)) {}
  void select_end(SegmentDirectory& directory);
  Status check_timeline_is_unique(const SegmentDirectory& directory,
                                  const postgres::WalCursor& cursor) const;
  Status start_reader(SegmentDirectory directory, const postgres::WalCursor& cursor);
  Result<std::optional<postgres::WalChunk>> read_next_chunk();
  Result<std::optional<postgres::WalChunk>> read_last_page();
  std::string describe_valid_records();
  Status check_end() const;
  [[nodiscard]] bool is_server_on_timeline() const;
  [[nodiscard]] std::string describe_end_options() const;
  [[nodiscard]] Failure make_unproven_end_error(const Error& cause) const;

  std::filesystem::path path_;
  Options options_;
  Result<AdjacentServer> server_;
  postgres::TimelineHistory history_;
  Lsn end_lsn_;
  Lsn content_end_lsn_;
  bool is_behind_cursor_ = false;
  bool is_last_segment_partial_ = false;
  Status end_status_;  // The error if the end is neither proven nor stated.
  std::optional<SegmentReader> reader_;
  std::optional<SegmentDirectory> older_directory_;  // Set if reader_ is not.
  bool withholds_last_page_ = false;    // reader_ stops before the page that contains end_lsn_.
  std::optional<Status> final_status_;  // Follows the last chunk.
};

}  // namespace pagestore::wal_source
