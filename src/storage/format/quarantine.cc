#include "storage/format/quarantine.h"

#include <algorithm>

namespace pagestore::storage {

bool Quarantine::includes(const FailedKey& failure) const {
  return std::ranges::any_of(
      std::ranges::equal_range(failed_keys, failure.key, {}, &FailedKey::key),
      [&](const FailedKey& entry) {
        return entry.first_lsn <= failure.first_lsn && failure.last_lsn <= entry.last_lsn;
      });
}

void Quarantine::add_failure(const FailedKey& failure) {
  const auto entries = std::ranges::equal_range(failed_keys, failure.key, {}, &FailedKey::key);
  for (FailedKey& entry : entries) {
    if (failure.first_lsn > entry.last_lsn || entry.first_lsn > failure.last_lsn) continue;
    entry.first_lsn = std::min(entry.first_lsn, failure.first_lsn);
    entry.last_lsn = std::max(entry.last_lsn, failure.last_lsn);
    return;
  }
  failed_keys.insert(entries.end(), failure);
}

Status Quarantine::check_value(const PageKey& key, Lsn lsn, const Value& value) const {
  for (const FailedKey& entry : std::ranges::equal_range(failed_keys, key, {}, &FailedKey::key)) {
    if (lsn < entry.first_lsn || value.history_start_lsn >= entry.last_lsn) continue;
    return make_error(ErrorCode::kCorruption,
                      "key={} is quarantined at lsn={}: it failed verification between "
                      "first_lsn={} and last_lsn={}: {}",
                      key, lsn, entry.first_lsn, entry.last_lsn, entry.cause);
  }
  return {};
}

Status Quarantine::check_pieces(const LayerKey& key, Lsn base_lsn, Lsn lsn) const {
  for (const LostRange& range : lost_ranges) {
    if (key < range.first_key || key > range.last_key || lsn < range.first_lsn ||
        base_lsn >= range.last_lsn) {
      continue;
    }
    return make_error(ErrorCode::kCorruption,
                      "key={} is quarantined at lsn={}: its versions between first_lsn={} and "
                      "last_lsn={} were lost with object={}",
                      key.get_page_key(), lsn, range.first_lsn, range.last_lsn, range.object_name);
  }
  return {};
}

Status Quarantine::check_scan(const KeySelection& selection, Lsn lsn) const {
  for (const LostRange& range : lost_ranges) {
    if (lsn < range.first_lsn || !selection.intersects(range.first_key, range.last_key)) continue;
    return make_error(ErrorCode::kCorruption,
                      "cannot enumerate the keys at lsn={}: some were lost with object={}", lsn,
                      range.object_name);
  }
  return {};
}

QuarantinePtr share_quarantine(Quarantine quarantine) {
  if (quarantine.is_empty()) return nullptr;
  return std::make_shared<const Quarantine>(std::move(quarantine));
}

Quarantine copy_quarantine(const QuarantinePtr& quarantine) {
  return quarantine ? *quarantine : Quarantine();
}

}  // namespace pagestore::storage
