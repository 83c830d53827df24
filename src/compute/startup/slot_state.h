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
  static constexpr uint32_t kWalRemoved = 1;

  [[nodiscard]] static std::optional<SlotState> parse_file(ByteSpan content) {
    if (content.size() < sizeof(SlotState)) return std::nullopt;
    return load<SlotState>(content.data());
  }

  // An invalidated slot keeps its restart_lsn, unless the cause is kWalRemoved.
  [[nodiscard]] bool needs_wal() const { return restart_lsn != Lsn{} && invalidation_cause == 0; }

  uint32_t magic = 0;
  uint32_t checksum = 0;  // The CRC-32C of the rest of the file.
  uint32_t version = 0;
  uint32_t length = 0;
  std::array<uint8_t, 64> name{};
  uint32_t database_oid = 0;  // 0 for a physical slot.
  uint32_t persistency = 0;
  std::array<uint32_t, 2> oldest_transaction_ids{};
  Lsn restart_lsn;
  // 0 for a valid slot. In version 15, these two are the former restart_lsn of an invalidated one.
  uint32_t invalidation_cause = 0;
  uint32_t padding = 0;
  Lsn confirmed_lsn;  // A decoder skips the transactions that have committed before it.
};

}  // namespace pagestore::compute
