#include "wal_source/backup_wal.h"

#include <algorithm>

#include "base/log.h"
#include "postgres/backup_recovery.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/state/control_state.h"
#include "postgres/state/state_keys.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"
#include "wal_source/segment_reader.h"
#include "wal_source/wal_receiver.h"

namespace pagestore::wal_source {
namespace {

using postgres::BaseBackupReader;
using postgres::DecodedRecord;
using postgres::WalRecord;

bool is_xlog_record(const WalRecord& record, uint8_t info, size_t data_size) {
  return record.resource_manager == postgres::kXlogId && record.info == info &&
         record.main_data.size() >= data_size;
}

// Visits the records up to the end of the backup, and returns that end.
Result<Lsn> visit_records(const BaseBackupReader& backup,
                          const std::function<Status(const DecodedRecord&)>& visit_record) {
  const postgres::WalCursor& cursor = backup.get_cursor();
  std::optional<postgres::PendingBackup> pending_backup = backup.get_pending_backup();
  ASSIGN_OR_RETURN(SegmentReader reader,
                   SegmentReader::open(backup.get_directory() / "pg_wal", cursor,
                                       {.chunker = {.until_lsn = cursor.consistent_lsn},
                                        .timeline = pending_backup->end_timeline}));
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  while (true) {
    ASSIGN_OR_RETURN(const auto chunk, reader.read_chunk());
    if (!chunk) break;
    decoder.start_chunk(chunk->start_cursor, chunk->bytes);
    while (true) {
      ASSIGN_OR_RETURN(const DecodedRecord* decoded, decoder.read_record());
      if (decoded == nullptr) break;
      RETURN_IF_ERROR(visit_record(*decoded));
      const WalRecord& record = decoded->record;
      RETURN_IF_ERROR(advance_pending_backup(pending_backup, record, decoder.get_cursor()));
      if (!pending_backup) return std::min(record.end_lsn, cursor.consistent_lsn);
    }
  }
  if (reader.has_reached_until_lsn()) return cursor.consistent_lsn;
  return make_error(ErrorCode::kInvalidWal, "the WAL ends at {}, before the end of the backup",
                    reader.get_cursor().end_lsn);
}

Result<postgres::Checkpoint> read_start_checkpoint(const postgres::BackupLabel& label,
                                                   const WalRecord& record) {
  constexpr size_t kSize = sizeof(postgres::Checkpoint);
  if (record.start_lsn == label.checkpoint_lsn &&
      (is_xlog_record(record, postgres::kXlogOnlineCheckpoint, kSize) ||
       is_xlog_record(record, postgres::kXlogShutdownCheckpoint, kSize))) {
    const auto checkpoint = load<postgres::Checkpoint>(record.main_data.data());
    if (checkpoint.redo_lsn == label.start_lsn) return checkpoint;
  }
  return make_error(ErrorCode::kCorruption,
                    "backup_label does not match the WAL: no checkpoint record at CHECKPOINT "
                    "LOCATION={} has the redo LSN START WAL LOCATION={}",
                    label.checkpoint_lsn, label.start_lsn);
}

// Erases the pages whose content after the record does not depend on their content before it.
void erase_replaced_pages(const DecodedRecord& decoded, BaseBackupReader::InvalidPages& pages) {
  const postgres::RecordEffects& effects = decoded.effects;
  for (const postgres::BlockEffect& effect : effects.blocks) {
    if (effect.is_base) pages.erase(decoded.record.blocks[effect.block_index].key);
  }
  const auto erase_range = [&](const PageKey& first_key, const PageKey& last_key) {
    pages.erase(pages.lower_bound(first_key), pages.upper_bound(last_key));
  };
  const auto erase_directory = [&](const DirectoryId& directory) {
    erase_range({{directory}}, {{directory, UINT32_MAX}, Fork::kInit, kSizeBlock});
  };
  if (const auto& truncation = effects.truncation; truncation && truncation->truncates_main) {
    erase_range({truncation->relation, Fork::kMain, truncation->heap_block_count},
                {truncation->relation, Fork::kMain, kSizeBlock});
  }
  // An index build writes pages before it logs them, which can be after the end of the backup.
  if (const auto& created = effects.created_fork; created && created->fork == Fork::kMain) {
    erase_range({created->relation}, {created->relation, Fork::kMain, kSizeBlock});
  }
  for (const RelationId& relation : effects.dropped_relations) {
    erase_range({relation}, {relation, Fork::kInit, kSizeBlock});
  }
  std::ranges::for_each(effects.dropped_directories, erase_directory);
  if (effects.directory_copy) erase_directory(effects.directory_copy->destination);
}

// Visits the server's records from cursor on, until one ends at or above end_lsn.
Status receive_records(const std::string& conninfo, const postgres::WalCursor& cursor, Lsn end_lsn,
                       const ReplicationConnection::WaitCheck& check_wait,
                       const std::function<void(const DecodedRecord&)>& visit_record) {
  ASSIGN_OR_RETURN(const auto receiver,
                   WalReceiver::open({conninfo}, cursor, std::nullopt, check_wait));
  postgres::WalDecoder decoder(postgres::WalDecoder::CrcCheck::kSkip);
  while (true) {
    RETURN_IF_ERROR(check_wait());
    ASSIGN_OR_RETURN(const auto chunks, receiver->read_chunks(std::chrono::milliseconds(100)));
    for (const postgres::WalChunk& chunk : chunks) {
      decoder.start_chunk(chunk.start_cursor, chunk.bytes);
      while (true) {
        ASSIGN_OR_RETURN(const DecodedRecord* decoded, decoder.read_record());
        if (decoded == nullptr) break;
        visit_record(*decoded);
        if (decoded->record.end_lsn >= end_lsn) return {};
      }
    }
  }
}

Status check_remaining_pages(const BaseBackupReader::InvalidPages& pages, bool has_wal) {
  for (const auto& [key, page] : pages) {
    if (has_wal || !page.can_be_concurrent_write) {
      return make_error(ErrorCode::kCorruption,
                        "{}, and no record in the backup's pg_wal replaces it; "
                        "invalid_page_count={}",
                        page.description, pages.size());
    }
    log_warning("page_needs_image_from_wal", {{"cause", page.description}});
  }
  return {};
}

void apply_slru_truncation(const WalRecord& record, postgres::Checkpoint& checkpoint) {
  const uint8_t manager = record.resource_manager;
  const bool is_truncation =
      manager == postgres::kMultiXactId
          ? record.info == postgres::kMultiXactTruncate
          : (manager == postgres::kClogId || manager == postgres::kCommitTsId) &&
                record.info == postgres::kSlruTruncate;
  if (!is_truncation) return;
  postgres::ControlState state{.checkpoint = checkpoint};
  Bytes data;
  CHECK(append_control_data(data, record), "lsn={}", record.start_lsn);
  update_control_state(state, manager, record.info, data, record.end_lsn);
  checkpoint = state.checkpoint;
}

// Such a link usually leads to an empty mount point. A manifest would reveal that.
Result<std::vector<uint32_t>> list_empty_tablespace_links(const BaseBackupReader& backup) {
  ASSIGN_OR_RETURN(auto oids, postgres::list_oids(backup.get_directory() / "pg_tblspc"));
  std::erase_if(oids, [&](uint32_t oid) {
    const std::filesystem::path path =
        backup.get_directory() /
        postgres::get_tablespace_path(oid, backup.get_cursor().major_version);
    std::error_code error;
    return backup.has_manifest() || !is_symlink(path.parent_path(), error) || exists(path, error);
  });
  return oids;
}

}  // namespace

Result<std::optional<BackupWal>> verify_backup_wal(const BaseBackupReader& backup) {
  const std::filesystem::path directory = backup.get_directory() / "pg_wal";
  const auto is_segment = [](const std::string& name) {
    const auto fields = postgres::parse_segment_file_name(name);
    return fields && !fields->suffix.ends_with(".backup");
  };
  const Result<std::vector<std::string>> names = list_file_names(directory);
  if (!names && names.error().code != ErrorCode::kNotFound) return Failure(names.error());
  if (!names || std::ranges::none_of(*names, is_segment)) return std::nullopt;

  BackupWal wal{.end_checkpoint = backup.get_control_file().checkpoint};
  const postgres::BackupLabel& label = backup.get_label();
  const Result<Lsn> end_lsn = visit_records(backup, [&](const DecodedRecord& decoded) -> Status {
    apply_slru_truncation(decoded.record, wal.end_checkpoint);
    if (wal.start_checkpoint || decoded.record.end_lsn <= label.checkpoint_lsn) return {};
    ASSIGN_OR_RETURN(wal.start_checkpoint, read_start_checkpoint(label, decoded.record));
    return {};
  });
  if (end_lsn) {
    wal.end_lsn = *end_lsn;
    return wal;
  }
  if (end_lsn.error().code != ErrorCode::kInvalidWal) return Failure(end_lsn.error());
  if (!backup.has_manifest()) return std::nullopt;
  return make_error(
      ErrorCode::kInvalidWal,
      "{} lacks valid WAL for the range {} to {} of backup_manifest: {}; to take that "
      "WAL from an archive instead, empty this directory",
      directory.string(), label.start_lsn, backup.get_cursor().consistent_lsn,
      end_lsn.error().message);
}

Result<postgres::Checkpoint> receive_start_checkpoint(
    const std::string& conninfo, const BaseBackupReader& backup,
    const ReplicationConnection::WaitCheck& check_wait) {
  const postgres::BackupLabel& label = backup.get_label();
  postgres::WalCursor cursor = backup.get_cursor();
  cursor.end_lsn = label.checkpoint_lsn;
  Result<postgres::Checkpoint> checkpoint;
  RETURN_IF_ERROR(receive_records(conninfo, cursor, cursor.end_lsn, check_wait,
                                  [&](const DecodedRecord& decoded) {
                                    checkpoint = read_start_checkpoint(label, decoded.record);
                                  }));
  return checkpoint;
}

Result<postgres::Checkpoint> receive_end_checkpoint(
    const std::string& conninfo, const BaseBackupReader& backup,
    const ReplicationConnection::WaitCheck& check_wait) {
  const postgres::WalCursor& cursor = backup.get_cursor();
  postgres::Checkpoint checkpoint = backup.get_control_file().checkpoint;
  RETURN_IF_ERROR(receive_records(
      conninfo, cursor, cursor.consistent_lsn, check_wait,
      [&](const DecodedRecord& decoded) { apply_slru_truncation(decoded.record, checkpoint); }));
  return checkpoint;
}

Status check_invalid_pages(const BaseBackupReader& backup, bool has_wal) {
  BaseBackupReader::InvalidPages pages = backup.get_invalid_pages();
  if (has_wal && !pages.empty()) {
    RETURN_IF_ERROR(visit_records(backup, [&](const DecodedRecord& decoded) {
      erase_replaced_pages(decoded, pages);
      return Status();
    }));
  }
  return check_remaining_pages(pages, has_wal);
}

Status check_streamed_invalid_pages(const std::string& conninfo, const BaseBackupReader& backup,
                                    const ReplicationConnection::WaitCheck& check_wait) {
  BaseBackupReader::InvalidPages pages = backup.get_invalid_pages();
  const auto is_unexplained = [](const auto& entry) {
    return !entry.second.can_be_concurrent_write;
  };
  if (std::ranges::any_of(pages, is_unexplained)) {  // A torn page can have its old header.
    const postgres::WalCursor& cursor = backup.get_cursor();
    RETURN_IF_ERROR(receive_records(
        conninfo, cursor, cursor.consistent_lsn, check_wait,
        [&](const DecodedRecord& decoded) { erase_replaced_pages(decoded, pages); }));
  }
  return check_remaining_pages(pages, /*has_wal=*/false);
}

Result<postgres::CatalogRows> check_missing_tablespaces(const BaseBackupReader& backup,
                                                        bool has_wal) {
  postgres::CatalogRows tablespaces = backup.get_missing_tablespaces();
  ASSIGN_OR_RETURN(auto empty_link_oids, list_empty_tablespace_links(backup));
  const auto erase_tablespace = [&](const RelationId& relation) {
    const uint32_t oid = relation.relation_number;
    if (relation != make_state_relation(postgres::StateKind::kTablespace, oid)) return;
    tablespaces.erase(oid);
    std::erase(empty_link_oids, oid);
  };
  if (has_wal && !(tablespaces.empty() && empty_link_oids.empty())) {
    RETURN_IF_ERROR(visit_records(backup, [&](const DecodedRecord& decoded) {
      const postgres::StateEffects& state = decoded.effects.state;
      for (const auto& change : state.changes) erase_tablespace(change.key.relation);
      if (state.dropped_relation) erase_tablespace(*state.dropped_relation);
      return Status();
    }));
  }
  if (has_wal && !empty_link_oids.empty()) {
    return make_error(
        ErrorCode::kNotFound,
        "the base backup lacks {}, and has no WAL that creates or drops that tablespace",
        postgres::get_tablespace_path(empty_link_oids.front(), backup.get_cursor().major_version));
  }
  for (const auto& [oid, row] : tablespaces) {
    const std::string cause = postgres::describe_missing_tablespace(oid, row.name);
    if (has_wal) return make_error(ErrorCode::kInvalidArgument, "{}", cause);
    log_warning("tablespace_absent_from_base_backup",
                {{"cause", cause},
                 {"effect",
                  "the validation fails unless the backup's WAL creates or drops the tablespace"}});
  }
  return tablespaces;
}

}  // namespace pagestore::wal_source
