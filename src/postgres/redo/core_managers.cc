#include "postgres/redo/core_managers.h"

#include "base/codec.h"
#include "postgres/transaction_record.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr TypeNames kXlogNames{"CHECKPOINT_SHUTDOWN",
                               "CHECKPOINT_ONLINE",
                               "NOOP",
                               "NEXTOID",
                               "SWITCH",
                               "BACKUP_END",
                               "PARAMETER_CHANGE",
                               "RESTORE_POINT",
                               "FPW_CHANGE",
                               "END_OF_RECOVERY",
                               "FPI_FOR_HINT",
                               "FPI",
                               "",
                               "OVERWRITE_CONTRECORD"};
constexpr TypeNames kXlogNamesWithRedoRecord = [] {
  TypeNames names = kXlogNames;
  names[0xE] = "CHECKPOINT_REDO";
  return names;
}();
constexpr TypeNames kTransactionNames{"COMMIT",          "PREPARE",        "ABORT",
                                      "COMMIT_PREPARED", "ABORT_PREPARED", "ASSIGNMENT",
                                      "INVALIDATION"};
constexpr TypeNames kStorageNames{"", "CREATE", "TRUNCATE"};
constexpr TypeNames kDatabaseNames{"CREATE_FILE_COPY", "CREATE_WAL_LOG", "DROP"};
constexpr TypeNames kSlruNames{"ZEROPAGE", "TRUNCATE"};
constexpr TypeNames kTablespaceNames{"CREATE", "DROP"};
constexpr TypeNames kMultiXactNames{"ZERO_OFF_PAGE", "ZERO_MEM_PAGE", "CREATE_ID", "TRUNCATE_ID"};
constexpr TypeNames kRelMapNames{"UPDATE"};
constexpr TypeNames kStandbyNames{"LOCK", "RUNNING_XACTS", "INVALIDATIONS"};
constexpr TypeNames kReplicationOriginNames{"SET", "DROP"};
constexpr TypeNames kLogicalMessageNames{"MESSAGE"};

constexpr uint8_t kStorageCreate = 0x10;
constexpr uint32_t kTruncatesMain = 0x1;
constexpr uint32_t kTruncatesVm = 0x2;
constexpr uint32_t kTruncatesFsm = 0x4;

constexpr uint8_t kDatabaseCreateFileCopy = 0x00;
constexpr uint8_t kDatabaseDrop = 0x20;

const char* find_read_defect(const ByteReader& reader) {
  return reader.has_failed() ? "main data is too short" : nullptr;
}

// Reads a 32-bit count and returns that many elements.
ByteSpan read_array(ByteReader& reader, size_t element_size) {
  return reader.read_bytes(reader.read_fixed<uint32_t>() * element_size);
}

const char* find_xlog_defect(const WalRecord& record) {
  for (const BlockReference& block : record.blocks) {
    if (record.info != kXlogImage && record.info != kXlogImageForHint) {
      return "unexpected block reference";
    }
    if (record.info == kXlogImage && !block.image.is_applied) return "reference has no image";
  }
  return nullptr;
}

// With full_page_writes off, the reference of an FPI_FOR_HINT record has no image.
ReferenceKind classify_xlog_reference(uint8_t /*info*/, ByteSpan /*main_data*/,
                                      const BlockReference& /*block*/) {
  return ReferenceKind::kUnchanged;
}

void redo_xlog(const BlockChange& /*change*/, PageView& page) {
  page.set_failure("reference has no image");
}

std::string_view get_transaction_type_name(uint8_t info) {
  return look_up_type_name<kTransactionNames>(info & ~kTransactionHasSections);
}

const char* collect_transaction_effects(const WalRecord& record, RecordEffects& effects) {
  if ((record.info & kTransactionHasSections) == 0 || !is_transaction_end(record.info)) {
    return nullptr;
  }
  TransactionEnd end;
  if (!parse_transaction_end(record, end)) return "main data is too short";
  for (ByteReader relations(end.dropped_relations); !relations.is_at_end();) {
    effects.dropped_relations.push_back(relations.read_fixed<RelationId>());
  }
  return nullptr;
}

const char* collect_storage_effects(const WalRecord& record, RecordEffects& effects) {
  ByteReader reader(record.main_data);
  if (record.info == kStorageCreate) {
    const auto relation = reader.read_fixed<RelationId>();
    const auto fork = reader.read_fixed<uint32_t>();
    if (fork >= kAllForks.size()) return "unknown fork number";
    effects.created_fork = ForkId{relation, static_cast<Fork>(fork)};
  } else {
    const auto block_count = reader.read_fixed<BlockNumber>();
    const auto relation = reader.read_fixed<RelationId>();
    const auto flags = reader.read_fixed<uint32_t>();
    effects.truncation = Truncation{.relation = relation,
                                    .heap_block_count = block_count,
                                    .truncates_main = (flags & kTruncatesMain) != 0,
                                    .truncates_vm = (flags & kTruncatesVm) != 0,
                                    .truncates_fsm = (flags & kTruncatesFsm) != 0};
  }
  return find_read_defect(reader);
}

DirectoryId read_database_and_tablespace(ByteReader& reader) {
  const auto database_oid = reader.read_fixed<uint32_t>();
  return {.tablespace_oid = reader.read_fixed<uint32_t>(), .database_oid = database_oid};
}

// CREATE_WAL_LOG has no effect of its own: Storage CREATE records and images follow it.
const char* collect_database_effects(const WalRecord& record, RecordEffects& effects) {
  ByteReader reader(record.main_data);
  if (record.info == kDatabaseCreateFileCopy) {
    const DirectoryId destination = read_database_and_tablespace(reader);
    const DirectoryId source = read_database_and_tablespace(reader);
    if (!reader.has_failed() && source == destination) return "directory is copied onto itself";
    effects.directory_copy = DirectoryCopy{.source = source, .destination = destination};
  } else if (record.info == kDatabaseDrop) {
    const auto database_oid = reader.read_fixed<uint32_t>();
    for (ByteReader oids(read_array(reader, sizeof(uint32_t))); !oids.is_at_end();) {
      effects.dropped_directories.push_back({oids.read_fixed<uint32_t>(), database_oid});
    }
  }
  return find_read_defect(reader);
}

template <const TypeNames& kNames>
constexpr ResourceManager make_xlog_manager() {
  return {.name = "XLOG",
          .get_type_name = look_up_type_name<kNames>,
          .find_record_defect = find_xlog_defect,
          .classify_reference = classify_xlog_reference,
          .redo = redo_xlog};
}

}  // namespace

constinit const ResourceManager kXlogManager = make_xlog_manager<kXlogNames>();
constinit const ResourceManager kXlogManagerWithRedoRecord =
    make_xlog_manager<kXlogNamesWithRedoRecord>();
const ResourceManager kTransactionManager{.name = "Transaction",
                                          .get_type_name = get_transaction_type_name,
                                          .collect_effects = collect_transaction_effects};
const ResourceManager kStorageManager{.name = "Storage",
                                      .get_type_name = look_up_type_name<kStorageNames>,
                                      .collect_effects = collect_storage_effects};
const ResourceManager kDatabaseManager{.name = "Database",
                                       .get_type_name = look_up_type_name<kDatabaseNames>,
                                       .collect_effects = collect_database_effects};
const ResourceManager kClogManager{"CLOG", look_up_type_name<kSlruNames>};
const ResourceManager kTablespaceManager{"Tablespace", look_up_type_name<kTablespaceNames>};
const ResourceManager kMultiXactManager{"MultiXact", look_up_type_name<kMultiXactNames>};
const ResourceManager kRelMapManager{"RelMap", look_up_type_name<kRelMapNames>};
const ResourceManager kStandbyManager{"Standby", look_up_type_name<kStandbyNames>};
const ResourceManager kCommitTsManager{"CommitTs", look_up_type_name<kSlruNames>};
const ResourceManager kReplicationOriginManager{"ReplicationOrigin",
                                                look_up_type_name<kReplicationOriginNames>};
const ResourceManager kLogicalMessageManager{"LogicalMessage",
                                             look_up_type_name<kLogicalMessageNames>};

}  // namespace pagestore::postgres
