#include "postgres/state/control_state.h"

#include <algorithm>

#include "postgres/redo/resource_manager.h"
#include "postgres/state/state_pages.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr uint8_t kXlogNextOid = 0x30;

struct EndOfRecoveryData {
  int64_t timestamp;
  uint32_t timeline;
  uint32_t previous_timeline;
};

struct ClogTruncateData {
  uint32_t page_number;
  uint32_t oldest_id;
  uint32_t database_oid;
};

struct CommitTimestampTruncateData {
  uint32_t page_number;
  uint32_t oldest_id;
};

struct MultiXactTruncateData {
  uint32_t database_oid;
  uint32_t previous_oldest_id;
  uint32_t oldest_id;
};

// IDs are compared modulo 2^32. Returns true if id changes.
bool advance_id(uint32_t& id, uint32_t candidate) {
  if (static_cast<int32_t>(candidate - id) <= 0) return false;
  id = candidate;
  return true;
}

void advance_oldest(OldestId& oldest, const OldestId& candidate) {
  if (advance_id(oldest.id, candidate.id)) oldest.database_oid = candidate.database_oid;
}

// The counters of an online checkpoint can be older than the records that precede it.
void apply_online_checkpoint(ControlState& state, const Checkpoint& logged, Lsn /*end_lsn*/) {
  Checkpoint& current = state.checkpoint;
  current.timeline = logged.timeline;
  current.has_full_page_writes = logged.has_full_page_writes;
  current.next_transaction_id = std::max(current.next_transaction_id, logged.next_transaction_id);
  advance_id(current.next_multixact_id, logged.next_multixact_id);
  advance_id(current.next_member_offset, logged.next_member_offset);
  advance_oldest(current.oldest_transaction, logged.oldest_transaction);
  advance_oldest(current.oldest_multixact, logged.oldest_multixact);
}

// Recovery ignores the logged range of commit timestamps. After a crash with tracking off, it is
// that of an older checkpoint, whose timestamps have been discarded.
void apply_shutdown_checkpoint(ControlState& state, const Checkpoint& logged, Lsn /*end_lsn*/) {
  const uint32_t oldest_id = state.checkpoint.oldest_commit_timestamp_id;
  state.checkpoint = logged;
  state.checkpoint.oldest_commit_timestamp_id = oldest_id;
}

void apply_next_oid(ControlState& state, const uint32_t& next_oid, Lsn /*end_lsn*/) {
  state.checkpoint.next_oid = next_oid;
}

void apply_backup_end(ControlState& state, const Lsn& start_lsn, Lsn end_lsn) {
  if (start_lsn == state.backup_start_lsn) {
    state.consistent_lsn = std::min(state.consistent_lsn, end_lsn);
  }
}

void apply_parameters(ControlState& state, const ServerParameters& logged, Lsn end_lsn) {
  state.parameters = logged;
  state.parameters.padding = 0;
  apply_tracking_state(state);
  if (logged.wal_level == kMinimalWalLevel && state.minimal_wal_lsn == Lsn{}) {
    state.minimal_wal_lsn = end_lsn;
  }
}

void apply_end_of_recovery(ControlState& state, const EndOfRecoveryData& data, Lsn /*end_lsn*/) {
  state.checkpoint.timeline = data.timeline;
}

// A page is zeroed when its first ID is assigned.
template <uint32_t kIdsPerPage>
void apply_zero_page(ControlState& state, const uint32_t& page_number, Lsn /*end_lsn*/) {
  const uint32_t first_id = std::max(page_number * kIdsPerPage, kFirstNormalTransactionId);
  uint64_t& next_id = state.checkpoint.next_transaction_id;
  // The addition carries into the epoch.
  next_id += std::max(static_cast<int32_t>(first_id + 1 - static_cast<uint32_t>(next_id)), 0);
}

void apply_clog_truncate(ControlState& state, const ClogTruncateData& data, Lsn /*end_lsn*/) {
  advance_oldest(state.checkpoint.oldest_transaction, {data.oldest_id, data.database_oid});
}

void apply_commit_timestamp_truncate(ControlState& state, const CommitTimestampTruncateData& data,
                                     Lsn /*end_lsn*/) {
  uint32_t& oldest_id = state.checkpoint.oldest_commit_timestamp_id;
  if (oldest_id != 0) advance_id(oldest_id, data.oldest_id);
}

void apply_multixact_create(ControlState& state, const MultiXactHeader& header, Lsn /*end_lsn*/) {
  advance_id(state.checkpoint.next_multixact_id, header.id + 1);
  advance_id(state.checkpoint.next_member_offset, header.first_offset + header.member_count);
}

void apply_multixact_truncate(ControlState& state, const MultiXactTruncateData& data,
                              Lsn /*end_lsn*/) {
  advance_oldest(state.checkpoint.oldest_multixact, {data.oldest_id, data.database_oid});
}

struct ControlRecordType {
  uint8_t resource_manager;
  uint8_t info;
  size_t data_size;
  void (*apply)(ControlState& state, ByteSpan data, Lsn end_lsn);
};

template <typename Data, void (*kApply)(ControlState&, const Data&, Lsn)>
constexpr ControlRecordType make_type(uint8_t resource_manager, uint8_t info) {
  return {resource_manager, info, sizeof(Data), [](ControlState& state, ByteSpan data, Lsn lsn) {
            kApply(state, load<Data>(data.data()), lsn);
          }};
}

constexpr std::array kControlRecordTypes{
    make_type<Checkpoint, apply_shutdown_checkpoint>(kXlogId, kXlogShutdownCheckpoint),
    make_type<Checkpoint, apply_online_checkpoint>(kXlogId, kXlogOnlineCheckpoint),
    make_type<uint32_t, apply_next_oid>(kXlogId, kXlogNextOid),
    make_type<Lsn, apply_backup_end>(kXlogId, kXlogBackupEnd),
    make_type<ServerParameters, apply_parameters>(kXlogId, kXlogParameterChange),
    make_type<EndOfRecoveryData, apply_end_of_recovery>(kXlogId, kXlogEndOfRecovery),
    make_type<uint32_t, apply_zero_page<kTransactionSlru.ids_per_page>>(kClogId, kSlruZeroPage),
    make_type<uint32_t, apply_zero_page<kCommitTimestampSlru.ids_per_page>>(kCommitTsId,
                                                                            kSlruZeroPage),
    make_type<ClogTruncateData, apply_clog_truncate>(kClogId, kSlruTruncate),
    make_type<CommitTimestampTruncateData, apply_commit_timestamp_truncate>(kCommitTsId,
                                                                            kSlruTruncate),
    make_type<MultiXactHeader, apply_multixact_create>(kMultiXactId, kMultiXactCreate),
    make_type<MultiXactTruncateData, apply_multixact_truncate>(kMultiXactId, kMultiXactTruncate)};

const ControlRecordType* find_type(uint8_t resource_manager, uint8_t info) {
  for (const ControlRecordType& type : kControlRecordTypes) {
    if (type.resource_manager == resource_manager && type.info == info) return &type;
  }
  return nullptr;
}

}  // namespace

ControlFileContent ControlState::get_backup_control_content() const {
  static_assert(sizeof(ControlFileContent) ==
                sizeof(backup_control_file) + sizeof(backup_control_file_end));
  ControlFileContent content;
  store(content.data(), backup_control_file);
  store(&content[backup_control_file.size()], backup_control_file_end);
  return content;
}

void ControlState::set_backup_control_content(const ControlFileContent& content) {
  backup_control_file = load<decltype(backup_control_file)>(content.data());
  backup_control_file_end =
      load<decltype(backup_control_file_end)>(&content[backup_control_file.size()]);
}

size_t get_control_data_size(uint8_t resource_manager, uint8_t info) {
  const ControlRecordType* type = find_type(resource_manager, info);
  return type == nullptr ? 0 : type->data_size;
}

bool append_control_data(Bytes& output, const WalRecord& record) {
  const size_t size = get_control_data_size(record.resource_manager, record.info);
  const bool has_page_number =
      record.resource_manager == kClogId || record.resource_manager == kCommitTsId;
  constexpr size_t kPrefixSize = sizeof(uint32_t);
  const size_t skipped_size =
      has_page_number ? get_layouts(record.major_version).slru_page_number_size - kPrefixSize : 0;
  CHECK(size >= kPrefixSize);
  if (record.main_data.size() < size + skipped_size) return false;
  output.append(record.main_data.first(kPrefixSize));
  output.append(record.main_data.subspan(kPrefixSize + skipped_size, size - kPrefixSize));
  return true;
}

void update_control_state(ControlState& state, uint8_t resource_manager, uint8_t info,
                          ByteSpan data, Lsn end_lsn) {
  const ControlRecordType* type = find_type(resource_manager, info);
  CHECK(type != nullptr && data.size() == type->data_size);
  type->apply(state, data, end_lsn);
}

void apply_tracking_state(ControlState& state) {
  uint32_t& oldest_id = state.checkpoint.oldest_commit_timestamp_id;
  if (state.parameters.tracks_commit_timestamps == 0) {
    oldest_id = 0;
  } else if (oldest_id == 0) {
    oldest_id = static_cast<uint32_t>(state.checkpoint.next_transaction_id);
  }
}

uint64_t get_unused_transaction_id(const ControlState& state) {
  constexpr uint64_t kIdsPerPage = kTransactionSlru.ids_per_page;
  const uint64_t id =
      (state.checkpoint.next_transaction_id + kIdsPerPage - 1) / kIdsPerPage * kIdsPerPage;
  return static_cast<uint32_t>(id) == 0 ? id + kFirstNormalTransactionId : id;
}

uint32_t get_oldest_commit_timestamp_id(const ControlState& state) {
  const uint32_t id = state.checkpoint.oldest_commit_timestamp_id;
  const uint32_t oldest_id = state.checkpoint.oldest_transaction.id;
  const auto id_count = static_cast<uint32_t>(state.checkpoint.next_transaction_id - oldest_id);
  return id == 0 || id - oldest_id <= id_count ? id : oldest_id;
}

}  // namespace pagestore::postgres
