#include "postgres/state/state_redo.h"

#include <algorithm>

#include "base/codec.h"
#include "postgres/redo/core_managers.h"
#include "postgres/state/backup_slru_check.h"
#include "postgres/state/control_state.h"
#include "postgres/state/state_pages.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr TypeNames kOperationNames{"WRITE",          "COMMIT",         "ABORT",
                                    "CLEAR_STATUSES", "ADVANCE_ORIGIN", "UPDATE_CONTROL"};
// The version whose layouts the state pages have.
constexpr WalCursor kStateCursor{.major_version = 15};

constexpr uint8_t kCommittedStatus = 1;
constexpr uint8_t kAbortedStatus = 2;
constexpr uint8_t kStatusMask = 3;

BlockReference make_reference(const StateEffects& effects, size_t change_index, Bytes& buffer) {
  const StateChange& change = effects.changes[change_index];
  ByteSpan operands = effects.get_operands(change_index);
  if (!change.borrowed_operands.empty()) {
    buffer = Bytes(operands);
    buffer.append(change.borrowed_operands);
    operands = buffer;
  }
  return {.key = change.key, .will_initialize = change.is_base, .data = operands};
}

WalRecord make_record(StateOperation operation, const BlockReference& block, Lsn end_lsn) {
  return {.end_lsn = end_lsn,
          .resource_manager = kStateManagerId,
          .info = static_cast<uint8_t>(operation),
          .blocks = {&block, 1}};
}

// Reads an offset and sized bytes, and returns the bytes of page that they replace.
MutableByteSpan read_write(ByteReader& reader, Page& page, ByteSpan& bytes) {
  const uint64_t offset = reader.read_varint();
  bytes = reader.read_bytes(reader.read_varint());
  if (offset <= kPageSize && bytes.size() <= kPageSize - offset) {
    return MutableByteSpan(page).subspan(offset, bytes.size());
  }
  reader.set_failed();
  return {};
}

void write_bytes(ByteReader& reader, Page& page) {
  while (!reader.is_at_end()) {
    ByteSpan bytes;
    const MutableByteSpan target = read_write(reader, page, bytes);
    std::copy_n(bytes.begin(), target.size(), target.begin());
  }
}

void advance_origin(ByteReader& reader, Page& page) {
  ByteSpan bytes;
  const MutableByteSpan target = read_write(reader, page, bytes);
  if (target.size() != sizeof(uint64_t)) return reader.set_failed();
  store(target.data(), std::max(load<uint64_t>(target.data()), load<uint64_t>(bytes.data())));
}

void set_statuses(ByteReader& reader, uint8_t status, Lsn end_lsn, Page& page) {
  const LatestEnd end{reader.read_fixed<int64_t>(), end_lsn - reader.read_varint()};
  if (end.timestamp > get_latest_end(page).timestamp) store(&page[kStatusByteCount], end);
  while (!reader.is_at_end()) {
    const auto slot = reader.read_fixed<uint16_t>();
    if (slot >= kTransactionsPerStatusPage) return reader.set_failed();
    const int shift = slot % 4 * 2;
    page[slot / 4] = (page[slot / 4] & ~(kStatusMask << shift)) | status << shift;
  }
}

void update_control(ByteReader& reader, Lsn end_lsn, Page& page) {
  const auto resource_manager = reader.read_fixed<uint8_t>();
  const auto info = reader.read_fixed<uint8_t>();
  const ByteSpan data = reader.read_bytes(get_control_data_size(resource_manager, info));
  if (data.empty()) return reader.set_failed();
  auto state = load<ControlState>(page.data());
  update_control_state(state, resource_manager, info, data, end_lsn);
  store(page.data(), state);
  if (resource_manager == kXlogId &&
      (info == kXlogOnlineCheckpoint || info == kXlogShutdownCheckpoint)) {
    record_start_checkpoint(load<Checkpoint>(data.data()), page);
  }
}

}  // namespace

BlockChange make_state_change(const StateEffects& effects, size_t change_index, Lsn end_lsn,
                              Bytes& buffer) {
  const BlockReference block = make_reference(effects, change_index, buffer);
  return make_block_change(kStateCursor,
                           make_record(effects.changes[change_index].operation, block, end_lsn), 0);
}

void append_state_change(Bytes& output, const StateEffects& effects, size_t change_index) {
  Bytes buffer;
  const BlockReference block = make_reference(effects, change_index, buffer);
  append_block_change(output, kStateCursor,
                      make_record(effects.changes[change_index].operation, block, {}), 0);
}

std::string_view get_state_operation_name(uint8_t info) {
  return look_up_type_name<kOperationNames>(info);
}

bool redo_state_change(const BlockChange& change, Page& page) {
  if (change.block.will_initialize) page.fill(0);
  ByteReader reader(change.block.data);
  switch (static_cast<StateOperation>(change.info)) {
    case StateOperation::kWrite:
      write_bytes(reader, page);
      break;
    case StateOperation::kCommit:
      set_statuses(reader, kCommittedStatus, change.end_lsn, page);
      break;
    case StateOperation::kAbort:
      set_statuses(reader, kAbortedStatus, change.end_lsn, page);
      break;
    case StateOperation::kClearStatuses:
      std::fill_n(page.begin(), kStatusByteCount, 0);
      break;
    case StateOperation::kAdvanceOrigin:
      advance_origin(reader, page);
      break;
    case StateOperation::kUpdateControl:
      update_control(reader, change.end_lsn, page);
      break;
    default:
      return false;
  }
  return !reader.has_failed() && reader.is_at_end();
}

}  // namespace pagestore::postgres
