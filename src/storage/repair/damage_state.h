#pragma once

#include "base/result.h"

namespace pagestore::storage {

// Which of a store's objects await a repair, and how the last attempt at one has ended.
class DamageState {
 public:
  enum class RepairOutcome : uint8_t {
    kSucceeded,         // Also before the first attempt.
    kFailed,            // Reads do not wait for the next attempt.
    kPartlyImpossible,  // One object has no source, and the failure of another is transient.
    kImpossible,        // The attempt has found no source of the data.
  };

  void report_layer_damage() { scope_ = std::max(scope_, Scope::kLayers); }
  void report_manifest_damage() { scope_ = Scope::kManifest; }
  void finish_manifest_repair() {
    CHECK(scope_ == Scope::kManifest);
    scope_ = Scope::kLayers;
  }
  // The caller then reports the layers that are still damaged.
  void finish_layer_repairs() {
    CHECK(has_damage());
    if (scope_ == Scope::kLayers) scope_ = Scope::kNone;
  }
  // unrepaired_count is the number of layers and manifests that the attempt has not repaired.
  void finish_attempt(RepairOutcome outcome, uint32_t unrepaired_count) {
    CHECK(outcome != RepairOutcome::kSucceeded || unrepaired_count == 0, "unrepaired_count={}",
          unrepaired_count);
    outcome_ = outcome;
    unrepaired_count_ = unrepaired_count;
  }

  [[nodiscard]] bool has_damage() const { return scope_ != Scope::kNone; }
  [[nodiscard]] bool is_manifest_damaged() const { return scope_ == Scope::kManifest; }
  [[nodiscard]] RepairOutcome get_repair_outcome() const { return outcome_; }
  [[nodiscard]] bool is_repair_failing() const { return outcome_ != RepairOutcome::kSucceeded; }
  [[nodiscard]] bool is_repair_impossible() const {
    return outcome_ >= RepairOutcome::kPartlyImpossible;
  }
  [[nodiscard]] uint32_t get_unrepaired_count() const { return unrepaired_count_; }

 private:
  // The layers of a damaged manifest are checked after its repair.
  enum class Scope : uint8_t { kNone, kLayers, kManifest };

  Scope scope_ = Scope::kNone;
  RepairOutcome outcome_ = RepairOutcome::kSucceeded;
  uint32_t unrepaired_count_ = 0;
};

}  // namespace pagestore::storage
