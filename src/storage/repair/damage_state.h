#pragma once

#include <map>
#include <optional>

#include "base/result.h"

namespace pagestore::storage {

// Which of a store's objects await a repair, and how the last attempt at each has ended.
class DamageState {
 public:
  enum class RepairFailure : uint8_t {
    kTransient,  // Reads do not wait for the next attempt.
    kNoSource,   // The attempt has searched every source of the data.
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
  // name is that of a layer or a manifest.
  void record_failure(const std::string& name, RepairFailure failure) { failures_[name] = failure; }
  void clear_failures() { failures_.clear(); }

  [[nodiscard]] bool has_damage() const { return scope_ != Scope::kNone; }
  [[nodiscard]] bool is_manifest_damaged() const { return scope_ == Scope::kManifest; }
  // Returns nothing before the first attempt at that object has failed.
  [[nodiscard]] std::optional<RepairFailure> find_failure(const std::string& name) const {
    const auto entry = failures_.find(name);
    return entry != failures_.end() ? std::optional(entry->second) : std::nullopt;
  }

 private:
  // The layers of a damaged manifest are checked after its repair.
  enum class Scope : uint8_t { kNone, kLayers, kManifest };

  Scope scope_ = Scope::kNone;
  std::map<std::string, RepairFailure> failures_;
};

}  // namespace pagestore::storage
