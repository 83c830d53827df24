// The file pg_replslot/NAME/state.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/lsn.h"

namespace pagestore::compute {

// The start of the file, which is the same in every major version.
struct SlotState {
  static constexpr uint32_t kPersistent = 0;
  static constexpr uint32_t kTemporary = 2;

  [[nodiscard]] static std::optional<SlotState> parse_file(ByteSpan content) {
    if (content.size() < sizeof(SlotState)) return std::nullopt;
    return load<SlotState>(content.data());
  }

  std::array<uint8_t, 80> header_and_name{};
  uint32_t database_oid = 0;  // 0 for a physical slot.
  uint32_t persistency = 0;
  std::array<uint32_t, 2> oldest_transaction_ids{};
  Lsn restart_lsn;  // 0 if the slot needs no WAL.
};

}  // namespace pagestore::compute
