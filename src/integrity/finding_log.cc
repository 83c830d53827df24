#include "integrity/finding_log.h"

#include <algorithm>

#include "base/log.h"
#include "base/metrics.h"

namespace pagestore {
namespace {

const std::vector<std::string> kTargetNames{
    "cached_page", "cached_layer", "stored_layer", "manifest", "journal", "archive", "page"};
const CounterFamily kFindings("integrity_findings_total", "Detected corruptions.",
                              {{"target", kTargetNames}});
const CounterFamily kRepairs = [] {
  CounterFamily family("integrity_repairs_total", "Repaired corruptions.", {{"target", {}}});
  const std::map<std::string, std::vector<std::string>> sources_by_target{
      {"cached_page", {"layers"}},
      {"cached_layer", {"object_store"}},
      {"stored_layer", {"local_copy", "replica", "log", "compaction"}},
      {"manifest", {"memory", "duplicate", "replica", "log"}},
      {"journal", {"replica"}},
      {"archive", {"journal"}},
      {"page", {"log"}}};
  for (const auto& [target, sources] : sources_by_target) {
    for (const std::string& source : sources)
      std::ignore = family.get_counter({{"target", target}, {"source", source}});
  }
  return family;
}();

constexpr size_t kMaxFindingCount = 1024;

auto match_unrepaired(FindingTarget target, DatabaseId database_id, std::string_view name) {
  return [=](const Finding& candidate) {
    return candidate.repair_source.empty() && candidate.target == target &&
           candidate.database_id == database_id && candidate.name == name;
  };
}

}  // namespace

std::string to_string(FindingTarget target) {
  if (target == FindingTarget::kBackup) return "backup";  // No worker counts these.
  const auto index = static_cast<size_t>(target);
  return index < kTargetNames.size() ? kTargetNames[index] : "unknown";
}

FindingLog::Entry* FindingLog::find_unrepaired(FindingTarget target, DatabaseId database_id,
                                               const std::string& name) {
  const auto finding = std::ranges::find_if(findings_, match_unrepaired(target, database_id, name));
  return finding != findings_.end() ? &*finding : nullptr;
}

void FindingLog::report_damage(FindingTarget target, DatabaseId database_id, std::string name,
                               std::string cause) {
  if (Entry* const entry = find_unrepaired(target, database_id, name)) {
    entry->confirmation_time = scheduler_.get_time();
    return;
  }
  log_error("corruption_found",
            {{"target", target}, {"database_id", database_id}, {"name", name}, {"cause", cause}});
  kFindings.get_counter({{"target", to_string(target)}}).Increment();
  if (findings_.size() == kMaxFindingCount) {
    // The manifests have the unrepaired pages too.
    findings_.erase(std::ranges::min_element(findings_, {}, [](const Finding& finding) {
      const bool is_unrepaired = finding.repair_source.empty();
      return std::pair(is_unrepaired, is_unrepaired && finding.target != FindingTarget::kPage);
    }));
  }
  findings_.push_back(
      {{target, database_id, std::move(name), std::move(cause), "", scheduler_.get_unix_time_ms()},
       scheduler_.get_time()});
}

void FindingLog::report_repair(FindingTarget target, DatabaseId database_id,
                               const std::string& name, std::string repair_source) {
  Finding* const finding = find_unrepaired(target, database_id, name);
  if (finding == nullptr) return;
  log_warning("corruption_repaired", {{"target", target},
                                      {"database_id", database_id},
                                      {"name", name},
                                      {"source", repair_source}});
  kRepairs.get_counter({{"target", to_string(target)}, {"source", repair_source}}).Increment();
  finding->repair_source = std::move(repair_source);
}

void FindingLog::close_stale_findings(DatabaseId database_id, TimePoint start_time) {
  for (Entry& entry : findings_) {
    if (entry.repair_source.empty() && entry.confirmation_time < start_time &&
        (database_id == DatabaseId::kNone || entry.database_id == database_id)) {
      entry.repair_source = "superseded";
    }
  }
}

std::vector<Finding> FindingLog::get_findings(DatabaseId database_id) const {
  std::vector<Finding> findings;
  std::ranges::copy_if(findings_, std::back_inserter(findings), [&](const Finding& finding) {
    return database_id == DatabaseId::kNone || finding.database_id == database_id ||
           finding.database_id == DatabaseId::kNone;
  });
  return findings;
}

}  // namespace pagestore
