// What a WAL record changes outside relation files.
#pragma once

#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/page_key.h"

namespace pagestore::postgres {

// The numbers are stored, as the info of a block change. README.md describes the operands.
enum class StateOperation : uint8_t {
  kWrite = 0x00,
  kCommit = 0x10,
  kAbort = 0x20,
  kClearStatuses = 0x30,
  kAdvanceOrigin = 0x40,
  kUpdateControl = 0x50,
};

// Changes one page, which reads as zeros while it is absent, and extends its fork to include it.
struct StateChange {
  PageKey key;
  StateOperation operation = StateOperation::kWrite;
  bool is_base = false;  // The operation applies to a page of zeros.
  size_t operand_offset = 0;
  ByteSpan borrowed_operands;  // A part of the record, which follows those of get_operands.
};

struct StateEffects {
  [[nodiscard]] bool is_empty() const { return changes.empty() && !dropped_relation; }

  [[nodiscard]] ByteSpan get_operands(size_t change_index) const {
    const bool is_last = change_index + 1 == changes.size();
    const size_t end = is_last ? operands.size() : changes[change_index + 1].operand_offset;
    return ByteSpan(operands).first(end).subspan(changes[change_index].operand_offset);
  }

  // Each key occurs once. The changes of a fork are adjacent, in ascending order of block.
  std::vector<StateChange> changes;
  Bytes operands;
  // The relation of changes.front() did not exist before the record, unless a base backup has it.
  bool creates_relation = false;
  std::optional<RelationId> dropped_relation;
};

}  // namespace pagestore::postgres
