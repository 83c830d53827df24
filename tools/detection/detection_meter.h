// Measures which evidence detects which replay bug, and what each check costs. See README.md.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "router/router.h"
#include "storage/verification/evidence.h"
#include "storage/verification/replay_defect.h"
#include "storage/version/barrier_set.h"

namespace pagestore::detection {

struct DefectCounts {
  uint64_t planted_count = 0;   // Those that changed the masked page.
  uint64_t detected_count = 0;  // By any source.
  // Undetected, and still in the page when that is dropped or truncated or the log ends.
  uint64_t pending_count = 0;
  // By the name of the evidence, or "redo" if a later record was impossible on the page.
  std::map<std::string, uint64_t> counts_by_source;
};

struct DetectionReport {
  uint64_t piece_count = 0;
  std::vector<std::string> false_alarms;                      // The first ones.
  std::map<std::string, DefectCounts> defects;                // By the name of the hook.
  std::map<std::string, std::vector<uint32_t>> durations_ns;  // Of each check and of "redo".
};

// Replays each page correctly, and beside it copies in which one defect is planted. Checks all
// evidence of every piece against both.
class DetectionMeter {
 public:
  // Plants each defect in one delta of plant_interval, unless the page has such a copy already.
  // With has_compute, each checkpoint also compares the changed pages, as compute::PageVerifier
  // does.
  explicit DetectionMeter(uint32_t plant_interval, bool has_compute = false);

  Status import_page(const PageKey& key, ByteSpan page, Lsn lsn);
  Status add_chunk(const postgres::WalCursor& cursor, WalChunk chunk);
  [[nodiscard]] DetectionReport finish();

 private:
  struct Mutant {
    std::string hook_name;
    Value value;
    std::vector<std::string> sources;
    bool is_overwritten = false;  // By a record other than a truncation.
    bool is_finished = false;
  };
  struct KeyState {
    Value value;
    std::vector<Mutant> mutants;
  };

  Status add_piece(const Piece& piece);
  void add_barrier(const storage::Barrier& barrier);
  void check_correct_value(std::span<const storage::Evidence> sources, const Piece& piece,
                           const Value& value);
  void plant_defects(const Piece& piece, const Value& previous_value, KeyState& state);
  void compare_written_pages();
  void count_mutant(const Mutant& mutant);

  uint32_t plant_interval_;
  bool has_compute_;
  Router router_{kDefaultStripeSizePages};
  std::map<PageKey, KeyState> keys_;
  DetectionReport report_;
};

}  // namespace pagestore::detection
