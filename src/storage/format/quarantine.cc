#include "storage/format/quarantine.h"

#include <algorithm>

#include "base/error_reason.h"

namespace pagestore::storage {
namespace {

// A range of pages then includes neither a size nor a page of another fork, few of which ever get
// the full-page image that ends a quarantine.
auto get_sort_key(const PageKey& key) {
  return std::tuple(key.is_size_key(), key.fork, key.relation, key.block);
}

FailedRange make_range(const FailedKey& failure) {
  return {failure.key, failure.key, failure.first_lsn, failure.last_lsn};
}

// Returns the first range that does not end before key.
template <typename Ranges>
auto find_next_range(Ranges& ranges, const PageKey& key) {
  return std::ranges::lower_bound(ranges, get_sort_key(key), {}, [](const FailedRange& range) {
    return get_sort_key(range.last_key);
  });
}

BlockMask make_mask(const PageKey& key) {
  return {key.relation, key.block / 64 * 64, uint64_t{1} << key.block % 64};
}

auto get_mask_start(const BlockMask& mask) { return std::pair(mask.relation, mask.first_block); }

// Returns no mask for a range that includes healthy keys.
std::vector<BlockMask> list_masks(const FailedRange& range) {
  return range.first_key == range.last_key ? std::vector{make_mask(range.first_key)} : range.masks;
}

// The keys of mask are between those of range.
bool includes_mask(const FailedRange& range, const BlockMask& mask) {
  const auto entry =
      std::ranges::lower_bound(range.masks, get_mask_start(mask), {}, get_mask_start);
  if (entry == range.masks.end()) return range.masks.empty();
  return get_mask_start(*entry) == get_mask_start(mask) && (mask.bits & ~entry->bits) == 0;
}

// range includes other.first_key.
bool includes_keys(const FailedRange& range, const FailedRange& other) {
  if (get_sort_key(other.last_key) > get_sort_key(range.last_key)) return false;
  if (other.masks.empty()) return range.masks.empty() || other.first_key == other.last_key;
  return std::ranges::all_of(other.masks,
                             [&](const BlockMask& mask) { return includes_mask(range, mask); });
}

std::vector<BlockMask> merge_masks(std::span<const BlockMask> left,
                                   std::span<const BlockMask> right) {
  if (left.empty() || right.empty()) return {};
  std::vector<BlockMask> masks(left.size() + right.size());
  std::ranges::merge(left, right, masks.begin(), {}, get_mask_start, get_mask_start);
  size_t last_index = 0;
  for (const BlockMask& mask : masks) {
    if (get_mask_start(mask) == get_mask_start(masks[last_index])) {
      masks[last_index].bits |= mask.bits;
    } else {
      masks[++last_index] = mask;
    }
  }
  masks.resize(last_index + 1);
  return masks;
}

void limit_masks(std::vector<FailedRange>& ranges) {
  const auto count_masks = [](const FailedRange& range) { return range.masks.size(); };
  size_t mask_count = 0;
  for (const FailedRange& range : ranges) mask_count += count_masks(range);
  while (mask_count > kMaxBlockMaskCount) {
    FailedRange& largest = *std::ranges::max_element(ranges, {}, count_masks);
    mask_count -= std::exchange(largest.masks, {}).size();
  }
}

const FailedRange* find_range(const std::vector<FailedRange>& ranges, const PageKey& key) {
  const auto range = find_next_range(ranges, key);
  if (range == ranges.end() || get_sort_key(key) < get_sort_key(range->first_key)) return nullptr;
  return includes_mask(*range, make_mask(key)) ? &*range : nullptr;
}

void widen_range(FailedRange& range, const FailedRange& other) {
  range = {std::ranges::min(range.first_key, other.first_key, {}, get_sort_key),
           std::ranges::max(range.last_key, other.last_key, {}, get_sort_key),
           std::min(range.first_lsn, other.first_lsn), std::max(range.last_lsn, other.last_lsn),
           merge_masks(list_masks(range), list_masks(other))};
}

// Returns a measure of the healthy keys that a merge of left and right would include. It is highest
// between different kinds of key, of which there are fewer than kMaxFailedRangeCount.
auto measure_gap(const FailedRange& left, const FailedRange& right) {
  const PageKey& from = left.last_key;
  const PageKey& to = right.first_key;
  return std::tuple(from.is_size_key() != to.is_size_key() || from.fork != to.fork,
                    from.relation.directory != to.relation.directory,
                    to.relation.relation_number - from.relation.relation_number,
                    to.block - from.block);
}

void merge_closest_ranges(std::vector<FailedRange>& ranges) {
  auto closest = ranges.begin();
  for (auto left = ranges.begin(); left + 1 != ranges.end(); ++left) {
    if (measure_gap(left[0], left[1]) < measure_gap(closest[0], closest[1])) closest = left;
  }
  widen_range(closest[0], closest[1]);
  ranges.erase(closest + 1);
}

void add_range(std::vector<FailedRange>& ranges, FailedRange range) {
  const auto first = find_next_range(ranges, range.first_key);
  auto end = first;
  for (; end != ranges.end() && get_sort_key(end->first_key) <= get_sort_key(range.last_key);
       ++end) {
    widen_range(range, *end);
  }
  ranges.insert(ranges.erase(first, end), std::move(range));
  if (ranges.size() > kMaxFailedRangeCount) merge_closest_ranges(ranges);
  limit_masks(ranges);
}

// Entry is FailedKey or FailedRange.
template <typename Entry>
Status check_entry(const Entry& entry, std::string_view cause, const PageKey& key, Lsn lsn,
                   Lsn history_start_lsn) {
  if (lsn < entry.first_lsn || history_start_lsn >= entry.last_lsn) return {};
  return make_error(ErrorCode::kCorruption, ErrorReason::kFailedVerification,
                    "key={} is quarantined at lsn={}: it failed verification between first_lsn={} "
                    "and last_lsn={}: {}",
                    key, lsn, entry.first_lsn, entry.last_lsn, cause);
}

}  // namespace

bool Quarantine::includes(const FailedKey& failure) const { return includes(make_range(failure)); }

bool Quarantine::includes(const FailedRange& range) const {
  const auto includes_lsns = [&](const auto& entry) {
    return entry.first_lsn <= range.first_lsn && range.last_lsn <= entry.last_lsn;
  };
  const FailedRange* const entry = find_range(failed_ranges, range.first_key);
  if (entry != nullptr && includes_lsns(*entry) && includes_keys(*entry, range)) return true;
  return range.first_key == range.last_key &&
         std::ranges::any_of(
             std::ranges::equal_range(failed_keys, range.first_key, {}, &FailedKey::key),
             includes_lsns);
}

bool Quarantine::includes_failures(const Quarantine& other) const {
  const auto is_included = [&](const auto& entry) { return includes(entry); };
  return std::ranges::all_of(other.failed_keys, is_included) &&
         std::ranges::all_of(other.failed_ranges, is_included);
}

void Quarantine::add_failure(const FailedKey& failure) {
  const auto entries = std::ranges::equal_range(failed_keys, failure.key, {}, &FailedKey::key);
  for (FailedKey& entry : entries) {
    if (failure.first_lsn > entry.last_lsn || entry.first_lsn > failure.last_lsn) continue;
    entry.is_rebuild_attempted &= failure.first_lsn >= entry.first_lsn;
    entry.first_lsn = std::min(entry.first_lsn, failure.first_lsn);
    entry.last_lsn = std::max(entry.last_lsn, failure.last_lsn);
    return;
  }
  if (failed_keys.size() < kMaxFailedKeyCount) {
    failed_keys.insert(entries.end(), failure);
  } else {
    add_range(failed_ranges, make_range(failure));
  }
}

void Quarantine::add_failures(const Quarantine& other) {
  for (const FailedKey& failure : other.failed_keys) {
    if (!includes(failure)) add_failure(failure);
  }
  for (const FailedRange& range : other.failed_ranges) {
    if (!includes(range)) add_range(failed_ranges, range);
  }
}

void Quarantine::remove_failures(const Quarantine& other) {
  const auto is_included = [&](const auto& entry) { return other.includes(entry); };
  std::erase_if(failed_keys, is_included);
  std::erase_if(failed_ranges, is_included);
}

Quarantine Quarantine::select_failures(HashRange range, uint32_t stripe_size_pages,
                                       Lsn end_lsn) const {
  const auto is_excluded = [&](const FailedRange& entry) {
    return entry.first_lsn > end_lsn ||
           (entry.first_key == entry.last_key &&
            !range.contains(compute_stripe_hash(entry.first_key, stripe_size_pages)));
  };
  Quarantine selection{.failed_keys = failed_keys, .failed_ranges = failed_ranges};
  std::erase_if(selection.failed_keys,
                [&](const FailedKey& failure) { return is_excluded(make_range(failure)); });
  std::erase_if(selection.failed_ranges, is_excluded);
  return selection;
}

Quarantine Quarantine::select_failures(std::span<const PageKey> keys) const {
  Quarantine selection{.failed_ranges = failed_ranges};
  for (const FailedKey& failure : failed_keys) {
    const auto is_same_page = [&](PageKey key) {
      key.relation.directory = failure.key.relation.directory;
      return key == failure.key;
    };
    if (std::ranges::any_of(keys, is_same_page)) selection.failed_keys.push_back(failure);
  }
  return selection;
}

void Quarantine::finish_rebuild(const FailedKey& failure, bool is_repaired) {
  // An entry that has been extended towards lower LSNs needs another rebuild.
  const auto is_rebuilt = [&](const FailedKey& entry) {
    return entry.key == failure.key && entry.first_lsn == failure.first_lsn;
  };
  if (!is_repaired) {
    for (FailedKey& entry : failed_keys) entry.is_rebuild_attempted |= is_rebuilt(entry);
    return;
  }
  if (std::erase_if(failed_keys, is_rebuilt) == 0) return;
  const auto range = std::ranges::find_if(
      failed_ranges, [](const FailedRange& entry) { return entry.first_key == entry.last_key; });
  if (range == failed_ranges.end()) return;
  const FailedKey next{range->first_key, range->first_lsn, range->last_lsn,
                       std::string(kFailedRangeCause)};
  failed_ranges.erase(range);
  add_failure(next);
}

std::vector<PageKey> Quarantine::list_released_keys(const Quarantine& next) const {
  std::vector<PageKey> keys;
  for (const FailedKey& failure : failed_keys) {
    if (!next.includes(failure)) keys.push_back(failure.key);
  }
  // A range of several keys is never removed.
  for (const FailedRange& range : failed_ranges) {
    if (range.first_key == range.last_key && !next.includes(range)) keys.push_back(range.first_key);
  }
  return keys;
}

Status Quarantine::check_history(const PageKey& key, Lsn lsn, Lsn history_start_lsn) const {
  for (const FailedKey& entry : std::ranges::equal_range(failed_keys, key, {}, &FailedKey::key)) {
    RETURN_IF_ERROR(check_entry(entry, entry.cause, key, lsn, history_start_lsn));
  }
  const FailedRange* const range = find_range(failed_ranges, key);
  return range != nullptr ? check_entry(*range, kFailedRangeCause, key, lsn, history_start_lsn)
                          : Status();
}

Status Quarantine::check_pieces(const LayerKey& key, Lsn base_lsn, Lsn lsn) const {
  for (const LostRange& range : lost_ranges) {
    if (range.content != LostContent::kPieces) continue;
    if (key < range.first_key || key > range.last_key || lsn < range.first_lsn ||
        base_lsn >= range.last_lsn ||
        !may_filter_have_key(range.filter_words, compute_key_hash(key.get_page_key()))) {
      continue;
    }
    return make_error(ErrorCode::kCorruption,
                      "key={} is quarantined at lsn={}: its versions between first_lsn={} and "
                      "last_lsn={} were lost with object={}",
                      key.get_page_key(), lsn, range.first_lsn, range.last_lsn, range.object_name);
  }
  return {};
}

Status Quarantine::check_images(const LayerKey& key, Lsn first_lsn, Lsn lsn, bool is_copied) const {
  const LostContent min_content =
      is_copied ? LostContent::kDependentAndCopiedImages : LostContent::kDependentImages;
  for (const LostRange& range : lost_ranges) {
    if (range.content < min_content || key < range.first_key || key > range.last_key ||
        first_lsn > range.last_lsn) {
      continue;
    }
    return make_error(ErrorCode::kCorruption,
                      "key={} is quarantined at lsn={}: its images up to last_lsn={} were lost "
                      "with object={}",
                      key.get_page_key(), lsn, range.last_lsn, range.object_name);
  }
  return {};
}

Status Quarantine::check_scan(const KeySelection& selection, Lsn lsn) const {
  for (const LostRange& range : lost_ranges) {
    if (range.content == LostContent::kDependentImages) continue;  // Their keys have pieces.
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
