#include "storage/newest/repair_hash.h"

namespace pagestore::storage {

std::optional<uint64_t> compute_repair_hash(const LayerSet& layers, const StripeId& id,
                                            uint32_t stripe_size_pages) {
  if (!layers.quarantine && !layers.released_failures) return 0;
  const LayerKey last_key = id.get_last_key(stripe_size_pages);
  const auto overlaps_keys = [&](const PageKey& first, const PageKey& last) {
    if (first.is_size_key() || first.fork != last_key.get_page_key().fork) return false;
    return first.relation.directory != last.relation.directory ||
           (pack_page(first) <= last_key.page && id.first_key.page <= pack_page(last));
  };
  const auto is_own_key = [&](const FailedKey& entry) {
    return overlaps_keys(entry.key, entry.key);
  };
  const auto is_own_range = [&](const FailedRange& range) {
    return range.first_key.fork != range.last_key.fork ||
           range.first_key.is_size_key() != range.last_key.is_size_key() ||
           overlaps_keys(range.first_key, range.last_key);
  };
  const auto is_own_loss = [&](const LostRange& range) {
    return range.first_key <= last_key && id.first_key <= range.last_key;
  };
  if (const QuarantinePtr& quarantine = layers.quarantine;
      quarantine && (std::ranges::any_of(quarantine->failed_keys, is_own_key) ||
                     std::ranges::any_of(quarantine->failed_ranges, is_own_range) ||
                     std::ranges::any_of(quarantine->lost_ranges, is_own_loss))) {
    return std::nullopt;
  }
  if (!layers.released_failures) return 0;
  const std::vector<FailedKey>& released = layers.released_failures->failed_keys;
  // A full list can have dropped an entry of the stripe, so any change of it counts.
  const bool is_full = released.size() >= kMaxFailedKeyCount;
  uint64_t hash = 0;
  for (const FailedKey& entry : released) {
    if (!is_full && !is_own_key(entry)) continue;
    hash += mix_bits(mix_bits(compute_key_hash(entry.key) ^ entry.first_lsn.value) ^
                     entry.last_lsn.value);
  }
  return hash;
}

}  // namespace pagestore::storage
