// Keeps postgresql.auto.conf and the logical replication slots in the state of the log.
#pragma once

#include "client/database.h"
#include "compute/automatic_settings.h"
#include "compute/files/file_tree.h"
#include "compute/files/local_file.h"
#include "compute/incomplete_record.h"
#include "compute/startup/slot_owner.h"
#include "protocol/server_record.h"

namespace pagestore::compute {

// Exists while no stock server can replay the log, and has the last writer that has watched that.
constexpr std::string_view kNoStockClientsPath = "pagestore_no_stock_clients";
// The file that PostgreSQL writes at its shutdown, and reads and removes at its start.
constexpr std::string_view kStatisticsPath = "pg_stat/pgstat.stat";
// Its compressed copy, from a clean stop until the next server is ready.
constexpr std::string_view kSavedStatisticsPath = "pagestore_statistics";
// Exists from the check of a move-in until its first server is ready.
constexpr std::string_view kSourceCheckpointPath = "pagestore_source_checkpoint";

// Returns the LSN of the source's shutdown checkpoint, from kSourceCheckpointPath. Ignores that
// file if active_writer_epoch is later than its writer, as after a compute of release 0.4.0.
[[nodiscard]] std::optional<Lsn> find_source_checkpoint(const FileList& files,
                                                        uint64_t active_writer_epoch);

// Returns an empty function unless path is that of a file that a primary saves.
[[nodiscard]] CheckedFile::WriteCheck make_write_check(FileTree& tree, std::string_view path,
                                                       bool is_replica);

// Returns the state files of all slots, whatever their persistency.
Task<Result<FileList>> read_slot_states(FileTree& tree);

class SavedFiles {
 public:
  // files are those of the log when the writer with writer_epoch was opened.
  SavedFiles(Scheduler& scheduler, Database& database, uint64_t writer_epoch, uint32_t segment_size,
             ComputeFiles files)
      : scheduler_(scheduler),
        database_(database),
        writer_epoch_(writer_epoch),
        segment_size_(segment_size),
        saved_(std::move(files)),
        has_outdated_index_(has_invalidated_slot(saved_.files)),
        mutex_(scheduler, 1) {}

  [[nodiscard]] const std::vector<ComputeFiles::File>& get_files() const { return saved_.files; }
  // Includes invalidated slots.
  [[nodiscard]] bool has_slots() const;
  // Returns the lowest restart_lsn of the valid saved slots, or kMaxLsn.
  [[nodiscard]] Lsn get_restart_lsn() const;
  // Returns the start of its segment, whose header a decoder reads, or kMaxLsn.
  [[nodiscard]] Lsn get_first_needed_lsn() const { return get_segment_start(get_restart_lsn()); }

  // Invalidates the slots if another server has written since their save. Precedes the first
  // append.
  Task<Status> adopt_slots(postgres::WalCursor log_end);

  // Returns the postgresql.auto.conf with which the server starts, given that of the restore.
  std::string load_settings(std::string_view restored_content,
                            const postgres::ServerParameters& parameters);
  // Until this call, postgresql.auto.conf is that of the restore, and is not saved.
  void include_settings() { includes_settings_ = true; }
  // Succeeds when the log has the files of tree. No call may follow a failure.
  Task<Status> save_changes(FileTree& tree);

  // Returns the last saved one, which a later append can have completed.
  [[nodiscard]] std::optional<IncompleteRecord> find_incomplete_record() const;
  Task<Status> save_incomplete_record(IncompleteRecord record);
  // nullopt removes the record.
  Task<Status> save_server_record(std::optional<ServerRecord> record);
  // Saves the file kStatisticsPath of a server that has shut down. A null tree removes the copy.
  Task<Status> save_statistics(FileTree* tree);
  Task<Status> remove_source_marks();
  // nullopt removes it. See find_source_checkpoint.
  Task<Status> save_source_checkpoint(std::optional<Lsn> lsn);

  // No stock server can follow onto a new timeline. Otherwise, any writer that has not saved their
  // absence, as of an earlier release, can have had such clients. Precedes the first append.
  Task<Status> adopt_stock_clients(bool starts_timeline);
  [[nodiscard]] bool may_have_stock_clients() const;
  Task<Status> save_stock_clients(bool may_exist);

 private:
  Task<Status> replace_file(std::string_view path, std::optional<std::string> content);
  Task<Status> save_next_version(ComputeFiles next);
  [[nodiscard]] Lsn get_segment_start(Lsn lsn) const {
    return lsn == kMaxLsn ? lsn : lsn - lsn.value % segment_size_;
  }

  Scheduler& scheduler_;
  Database& database_;
  const uint64_t writer_epoch_;
  const uint32_t segment_size_;
  ComputeFiles saved_;
  bool has_outdated_index_;  // Release 0.3.0 retained the WAL of invalidated slots.
  SlotOwner slot_owner_;
  AutomaticSettings settings_;
  bool includes_settings_ = false;
  Semaphore mutex_;
};

}  // namespace pagestore::compute
