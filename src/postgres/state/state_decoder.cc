#include "postgres/state/state_decoder.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "base/codec.h"
#include "base/test_hook.h"
#include "base/version.h"
#include "postgres/state/control_state.h"
#include "postgres/state/state_file.h"
#include "postgres/state/state_pages.h"
#include "postgres/transaction_record.h"

namespace pagestore::postgres {
namespace {

constexpr uint8_t kTablespaceCreate = 0x00;
constexpr uint8_t kOriginSet = 0x00;

struct MultiXactMember {
  uint32_t transaction_id = 0;
  uint32_t status = 0;
};

struct OriginSetData {
  Lsn remote_lsn;
  uint16_t origin_id = 0;
  uint8_t can_move_backward = 0;
};

// Reads the main data of one record, and builds its effects.
class StateDecoder {
 public:
  StateDecoder(const WalCursor& cursor, const WalRecord& record, StateEffects& effects)
      : cursor_(cursor), record_(record), effects_(effects), reader_(record.main_data) {}

  const char* decode_record();

 private:
  // Starts a change unless the last one has key. Returns true if it starts one.
  bool select_page(const PageKey& key, StateOperation operation, bool is_base = false) {
    if (!effects_.changes.empty() && effects_.changes.back().key == key) return false;
    // Filled in place: copying a temporary would load bytes that were just stored separately.
    StateChange& change = effects_.changes.emplace_back();
    change.key = key;
    change.operation = operation;
    change.is_base = is_base;
    change.operand_offset = effects_.operands.size();
    return true;
  }

  void append_write_header(size_t offset, size_t byte_count) {
    append_varint(effects_.operands, offset);
    append_varint(effects_.operands, byte_count);
  }

  void write_bytes(const PageKey& key, size_t offset, ByteSpan bytes) {
    select_page(key, StateOperation::kWrite);
    append_write_header(offset, bytes.size());
    effects_.operands.append(bytes);
  }

  template <typename T>
  void write_value(const PageKey& key, size_t offset, const T& value) {
    std::array<uint8_t, sizeof(T)> bytes;
    store(bytes.data(), value);
    write_bytes(key, offset, bytes);
  }

  void write_file(const RelationId& relation, ByteSpan content);
  void set_origin(uint16_t origin_id, uint64_t entry, StateOperation operation);
  void zero_page(const Slru& slru);
  void set_statuses(const TransactionEnd& end, std::span<const uint32_t> transaction_ids);
  void set_commit_timestamps(const TransactionEnd& end, std::span<const uint32_t> transaction_ids);
  void end_transaction();
  void prepare_transaction();
  void create_multixact();
  void decode_multixact_record();
  void decode_tablespace_record();
  void decode_relation_map_record();
  void decode_origin_record();

  const WalCursor& cursor_;
  const WalRecord& record_;
  StateEffects& effects_;
  ByteReader reader_;
  const char* defect_ = nullptr;
};

void StateDecoder::write_file(const RelationId& relation, ByteSpan content) {
  const auto start_page = [&](BlockNumber block, size_t byte_count) {
    select_page({relation, Fork::kMain, block}, StateOperation::kWrite, true);
    append_write_header(0, byte_count);
  };
  // Only the first page is copied, because a prepared transaction can have 1 GB.
  size_t offset = std::min(content.size(), kPageSize - sizeof(uint64_t));
  const auto first_page = encode_state_file_start(content.first(offset), content.size());
  start_page(0, first_page.size());
  effects_.operands.append(first_page);
  for (BlockNumber block = 1; offset < content.size(); ++block, offset += kPageSize) {
    const ByteSpan bytes = content.subspan(offset, std::min(kPageSize, content.size() - offset));
    start_page(block, bytes.size());
    effects_.changes.back().borrowed_operands = bytes;
  }
}

void StateDecoder::set_origin(uint16_t origin_id, uint64_t entry, StateOperation operation) {
  const PageKey key = make_state_key(StateKind::kReplicationOrigins, origin_id / kOriginsPerPage);
  select_page(key, operation);
  write_value(key, origin_id % kOriginsPerPage * sizeof(entry), entry);
}

void StateDecoder::zero_page(const Slru& slru) {
  const auto page_number = reader_.read_fixed<BlockNumber>();
  const bool has_high_half =
      get_layouts(record_.major_version).slru_page_number_size > sizeof(page_number);
  if (page_number >= slru.get_page_count() ||
      (has_high_half && reader_.read_fixed<uint32_t>() != 0)) {
    defect_ = "page number is beyond the range of 32-bit IDs";
  } else if (slru.kind == StateKind::kMultiXactOffsets) {
    // Before release 15.16, the creation of the previous page's last multixact can precede this
    // record, and has set the first entry. See also clear_stale_offsets.
    static constexpr Page kZeros{};
    const size_t kept_size = (page_number == 0 ? 2 : 1) * sizeof(uint32_t);  // No ID is 0.
    write_bytes(make_state_key(slru.kind, page_number), kept_size,
                ByteSpan(kZeros).subspan(kept_size));
  } else if (slru.kind != StateKind::kTransactionStatus) {
    select_page(make_state_key(slru.kind, page_number), StateOperation::kWrite, true);
  } else {
    for (BlockNumber index = 0; index < kStatusPagesPerSlruPage; ++index) {
      select_page(make_state_key(slru.kind, page_number * kStatusPagesPerSlruPage + index),
                  StateOperation::kClearStatuses);
    }
  }
}

// Each page receives only the IDs that it contains.
void StateDecoder::set_statuses(const TransactionEnd& end,
                                std::span<const uint32_t> transaction_ids) {
  const auto operation = end.is_commit ? StateOperation::kCommit : StateOperation::kAbort;
  for (const uint32_t id : transaction_ids) {
    if (select_page(make_state_key(StateKind::kTransactionStatus, id / kTransactionsPerStatusPage),
                    operation)) {
      append_fixed(effects_.operands, end.timestamp);
      append_varint(effects_.operands, record_.end_lsn - record_.start_lsn);
    }
    append_fixed<uint16_t>(effects_.operands, id % kTransactionsPerStatusPage);
  }
}

void StateDecoder::set_commit_timestamps(const TransactionEnd& end,
                                         std::span<const uint32_t> transaction_ids) {
  constexpr const Slru& kSlru = kCommitTimestampSlru;
  std::array<uint8_t, kCommitTimestampSize> entry;
  // Without the origin's timestamp, a primary stores the commit time. Stock redo stores the 0, and
  // so did the releases before version 8.
  const bool has_origin_timestamp =
      end.origin &&
      (end.origin->timestamp != 0 || is_test_hook_active("defect.state.zero_commit_timestamp"));
  store(entry.data(), has_origin_timestamp ? end.origin->timestamp : end.timestamp);
  store(&entry[sizeof(int64_t)], record_.origin_id);
  for (const uint32_t id : transaction_ids) {
    write_bytes(make_state_key(kSlru.kind, kSlru.get_page_number(id)),
                id % kSlru.ids_per_page * entry.size(), entry);
  }
}

void StateDecoder::end_transaction() {
  TransactionEnd end;
  if (!parse_transaction_end(record_, end)) return reader_.set_failed();
  absl::InlinedVector<uint32_t, 16> ids{end.transaction_id};
  ids.reserve(1 + end.subtransaction_ids.size() / sizeof(uint32_t));
  for (ByteReader reader(end.subtransaction_ids); !reader.is_at_end();) {
    ids.push_back(reader.read_fixed<uint32_t>());
  }
  if (!std::ranges::is_sorted(ids)) std::ranges::sort(ids);
  set_statuses(end, ids);
  if (end.is_commit && cursor_.tracks_commit_timestamps) set_commit_timestamps(end, ids);
  if (end.origin) {
    set_origin(record_.origin_id, end.origin->lsn.value + 1, StateOperation::kAdvanceOrigin);
  }
  if (end.was_prepared) {
    effects_.dropped_relation =
        make_state_relation(StateKind::kPreparedTransaction, end.transaction_id);
  }
}

void StateDecoder::prepare_transaction() {
  const auto header = reader_.read_fixed<PrepareHeader>();
  write_file(make_state_relation(StateKind::kPreparedTransaction, header.transaction_id),
             record_.main_data);
  effects_.creates_relation = true;
  if (record_.origin_id != 0) {
    set_origin(record_.origin_id, header.origin.lsn.value + 1, StateOperation::kAdvanceOrigin);
  }
}

void StateDecoder::create_multixact() {
  const auto header = reader_.read_fixed<MultiXactHeader>();
  const ByteSpan members = reader_.read_bytes(header.member_count * sizeof(MultiXactMember));
  if (reader_.has_failed()) return;

  // The entry of the next ID ends this one's members. Neither an ID nor an offset is ever 0.
  const uint32_t end_offset = header.first_offset + header.member_count;
  std::array entries{std::pair(header.id, header.first_offset),
                     std::pair(std::max(header.id + 1, 1U), std::max(end_offset, 1U))};
  std::ranges::sort(entries);
  for (const auto& [id, offset] : entries) {
    write_value(make_state_key(kOffsetSlru.kind, kOffsetSlru.get_page_number(id)),
                id % kOffsetSlru.ids_per_page * sizeof(offset), offset);
  }

  // If the offsets wrap around, starts at offset 0 so that the pages are ascending.
  const uint32_t first_index = end_offset < header.first_offset ? 0 - header.first_offset : 0;
  for (uint32_t count = 0; count < header.member_count; ++count) {
    const uint32_t index = (first_index + count) % header.member_count;
    const auto member = load<MultiXactMember>(&members[index * sizeof(MultiXactMember)]);
    const uint32_t offset = header.first_offset + index;
    const PageKey key = make_state_key(kMemberSlru.kind, kMemberSlru.get_page_number(offset));
    const size_t group = offset % kMemberSlru.ids_per_page / kMembersPerGroup * kMemberGroupSize;
    const size_t slot = offset % kMembersPerGroup;
    write_value(key, group + slot, static_cast<uint8_t>(member.status));
    write_value(key, group + kMembersPerGroup + slot * sizeof(uint32_t), member.transaction_id);
  }
}

void StateDecoder::decode_multixact_record() {
  if (record_.info == kMultiXactZeroOffsetPage) zero_page(kOffsetSlru);
  if (record_.info == kMultiXactZeroMemberPage) zero_page(kMemberSlru);
  if (record_.info == kMultiXactCreate) create_multixact();
}

void StateDecoder::decode_tablespace_record() {
  const RelationId relation =
      make_state_relation(StateKind::kTablespace, reader_.read_fixed<uint32_t>());
  if (record_.info == kTablespaceCreate) {
    write_file(relation, {});
  } else {
    effects_.dropped_relation = relation;
  }
}

void StateDecoder::decode_relation_map_record() {
  const auto database_oid = reader_.read_fixed<uint32_t>();
  const DirectoryId directory{reader_.read_fixed<uint32_t>(), database_oid};
  write_file(make_relation_map_id(directory), reader_.read_bytes(reader_.read_fixed<uint32_t>()));
}

void StateDecoder::decode_origin_record() {
  if (record_.info != kOriginSet) {
    return set_origin(reader_.read_fixed<uint16_t>(), 0, StateOperation::kWrite);
  }
  const auto data = reader_.read_fixed<OriginSetData>();
  set_origin(data.origin_id, data.remote_lsn.value + 1,
             data.can_move_backward != 0 ? StateOperation::kWrite : StateOperation::kAdvanceOrigin);
}

const char* StateDecoder::decode_record() {
  const uint8_t manager = record_.resource_manager;
  const uint8_t info = record_.info;
  if (manager == kTransactionId) {
    if (is_transaction_end(info)) end_transaction();
    if ((info & ~kTransactionHasSections) == kTransactionPrepare) prepare_transaction();
  } else {
    if (manager == kClogId && info == kSlruZeroPage) zero_page(kTransactionSlru);
    if (manager == kCommitTsId && info == kSlruZeroPage) zero_page(kCommitTimestampSlru);
    if (manager == kMultiXactId) decode_multixact_record();
    if (manager == kTablespaceId) decode_tablespace_record();
    if (manager == kRelMapId) decode_relation_map_record();
    if (manager == kReplicationOriginId) decode_origin_record();
    if (get_control_data_size(manager, info) != 0) {
      select_page(kControlKey, StateOperation::kUpdateControl);
      effects_.operands.append(std::array{manager, info});
      if (!append_control_data(effects_.operands, record_)) reader_.set_failed();
    }
  }
  return reader_.has_failed() ? "main data is too short" : defect_;
}

}  // namespace

const char* collect_state_effects(const WalCursor& cursor, const WalRecord& record,
                                  StateEffects& effects) {
  return StateDecoder(cursor, record, effects).decode_record();
}

}  // namespace pagestore::postgres
