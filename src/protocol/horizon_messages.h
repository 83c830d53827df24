// Carries hot_standby_feedback from the clients of WAL servers to the compute that writes. Both
// requests go to the log's leader, which keeps the reports in memory.
#pragma once

#include "net/rpc.h"
#include "protocol/route.h"

namespace pagestore {

constexpr uint32_t kFirstVersionWithHorizons = 9;
constexpr Duration kHorizonReportInterval = 500ms;
constexpr Duration kHorizonLifetime = 10s;

// The oldest transactions whose deleted rows a standby needs, as 64-bit IDs; 0 for none.
struct Horizon {
  bool operator==(const Horizon&) const = default;
  [[nodiscard]] Horizon get_minimum(const Horizon& other) const {
    const auto select_id = [](uint64_t id, uint64_t other_id) {
      return id == 0 || other_id == 0 ? std::max(id, other_id) : std::min(id, other_id);
    };
    return {select_id(xmin, other.xmin), select_id(catalog_xmin, other.catalog_xmin)};
  }

  uint64_t xmin = 0;
  uint64_t catalog_xmin = 0;  // Of the standby's logical slots.
};

// Replaces the report of stream_id for kHorizonLifetime.
struct ReportHorizonRequest {
  static constexpr uint16_t kType = 429;
  using Response = EmptyResponse;

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t stream_id = 0;  // Random.
  Horizon horizon;
};

struct GetHorizonRequest {
  static constexpr uint16_t kType = 430;
  struct Response {
    Horizon horizon;  // The minimum of the unexpired reports.
    // If false, an earlier leader can have had an unexpired report that this one lacks.
    bool is_complete = false;
  };

  DatabaseId database_id = DatabaseId::kNone;
};

}  // namespace pagestore
