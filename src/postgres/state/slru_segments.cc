#include "postgres/state/slru_segments.h"

#include <algorithm>
#include <set>

#include "base/blocking_file.h"

namespace pagestore::postgres {
namespace {

// The IDs from first up to but excluding end, modulo 2^32.
struct IdRange {
  [[nodiscard]] bool contains(uint32_t id) const { return id - first < end - first; }

  uint32_t first = 0;
  uint32_t end = 0;
};

// The IDs are in this order modulo 2^32. The pages after that of last_stored_id are zeros.
void add_segments(const Slru& slru, uint32_t first_id, uint32_t last_stored_id, uint32_t last_id,
                  const IdRange& required_ids, std::vector<SlruSegment>& segments) {
  BlockNumber page = slru.get_page_number(first_id) / kSlruPagesPerSegment * kSlruPagesPerSegment;
  bool is_stored = true;
  for (;; page = (page + 1) % slru.get_page_count()) {
    if (page % kSlruPagesPerSegment == 0) segments.push_back({slru, page / kSlruPagesPerSegment});
    SlruSegment& segment = segments.back();
    // After a wraparound, page 0 is created with its first normal ID.
    const uint32_t page_id = std::max(page * slru.ids_per_page, kFirstNormalTransactionId);
    segment.required_pages[segment.page_count++] =
        is_stored && required_ids.first != required_ids.end &&
        (page == slru.get_page_number(required_ids.first) || required_ids.contains(page_id));
    segment.stored_page_count += is_stored;
    segment.is_last = page == slru.get_page_number(last_id);
    if (segment.is_last) return;
    if (page == slru.get_page_number(last_stored_id)) is_stored = false;
  }
}

BlockNumber get_keys_per_page(const Slru& slru) {
  return slru.kind == StateKind::kTransactionStatus ? kStatusPagesPerSlruPage : 1;
}

}  // namespace

std::string SlruSegment::get_path() const {
  return fmt::format("{}/{:04X}", slru.directory, number);
}

std::vector<PageKey> SlruSegment::list_keys() const {
  const BlockNumber keys_per_page = get_keys_per_page(slru);
  std::vector<PageKey> keys(size_t{stored_page_count} * keys_per_page);
  BlockNumber block = number * kSlruPagesPerSegment * keys_per_page;
  for (PageKey& key : keys) key = make_state_key(slru.kind, block++);
  return keys;
}

Bytes SlruSegment::make_content(ByteSpan pages) const {
  Bytes content;
  for (; !pages.empty(); pages = pages.subspan(kPageSize)) {
    content.append(pages.first(kPageSize / get_keys_per_page(slru)));
  }
  const size_t zero_count = page_count * kPageSize - content.size();
  std::fill_n(content.extend(zero_count), zero_count, 0);
  return content;
}

Result<std::optional<BlockNumber>> SlruSegment::find_missing_page(
    const std::vector<bool>& is_present) const {
  const BlockNumber keys_per_page = get_keys_per_page(slru);
  std::optional<BlockNumber> missing_index;
  bool has_later_page = is_last;
  for (size_t key_index = 0; key_index < is_present.size(); ++key_index) {
    const BlockNumber index = key_index / keys_per_page;
    if (!required_pages[index]) continue;
    if (missing_index) {
      has_later_page |= is_present[key_index];
    } else if (!is_present[key_index]) {
      missing_index = index;
    }
  }
  if (!missing_index || !has_later_page) return missing_index;
  return make_error(ErrorCode::kCorruption,
                    "{} was missing or too short in the base backup: the page at offset={} is in "
                    "use but not stored",
                    get_path(), *missing_index * kPageSize);
}

PageKey get_status_key(uint32_t transaction_id) {
  return make_state_key(kTransactionSlru.kind, transaction_id / kTransactionsPerStatusPage);
}

TransactionStatus get_status(ByteSpan status_page, uint32_t transaction_id) {
  const uint32_t slot = transaction_id % kTransactionsPerStatusPage;
  return static_cast<TransactionStatus>(status_page[slot / 4] >> slot % 4 * 2 & 3);
}

TransactionStatus read_transaction_status(const std::filesystem::path& directory,
                                          uint32_t transaction_id) {
  constexpr uint32_t kIdsPerSegment = kTransactionSlru.ids_per_page * kSlruPagesPerSegment;
  const SlruSegment segment{kTransactionSlru, transaction_id / kIdsPerSegment};
  const auto file = BlockingFile::open(directory / segment.get_path());
  uint8_t statuses = 0;
  if (file) std::ignore = file->read_at(transaction_id % kIdsPerSegment / 4, {&statuses, 1});
  return static_cast<TransactionStatus>(statuses >> transaction_id % 4 * 2 & 3);
}

std::vector<SlruSegment> list_transaction_segments(const ControlState& state,
                                                   const Checkpoint& backup_checkpoint) {
  const uint64_t next_id = state.checkpoint.next_transaction_id;
  const auto end_id = static_cast<uint32_t>(next_id);
  const auto last_id = static_cast<uint32_t>(get_unused_transaction_id(state));
  const uint32_t first_id = state.checkpoint.oldest_transaction.id;
  std::vector<SlruSegment> segments;
  add_segments(kTransactionSlru, first_id - 1, end_id - 1, last_id, {first_id, end_id}, segments);
  if (const uint32_t oldest_id = get_oldest_commit_timestamp_id(state); oldest_id != 0) {
    // No record creates the page at which tracking starts, so only the backup's pages are required.
    const uint64_t backup_id = std::min(backup_checkpoint.next_transaction_id, next_id);
    const bool uses_backup = backup_checkpoint.oldest_commit_timestamp_id != 0 &&
                             next_id - backup_id < end_id - oldest_id;
    add_segments(kCommitTimestampSlru, oldest_id - 1, end_id - 1, last_id,
                 {oldest_id, uses_backup ? static_cast<uint32_t>(backup_id) : oldest_id}, segments);
  }
  return segments;
}

std::vector<SlruSegment> list_prepared_timestamp_segments(std::span<const uint32_t> prepared_ids,
                                                          std::span<const SlruSegment> segments) {
  constexpr const Slru& kSlru = kCommitTimestampSlru;
  std::set<uint32_t> listed_numbers;
  for (const SlruSegment& segment : segments) {
    if (segment.slru.kind == kSlru.kind) listed_numbers.insert(segment.number);
  }
  std::vector<SlruSegment> added_segments;
  for (const uint32_t id : prepared_ids) {
    const uint32_t number = kSlru.get_page_number(id) / kSlruPagesPerSegment;
    if (listed_numbers.insert(number).second)
      added_segments.push_back({kSlru, number, kSlruPagesPerSegment});
  }
  return added_segments;
}

std::vector<SlruSegment> list_offset_segments(const ControlState& state) {
  const IdRange ids{state.checkpoint.oldest_multixact.id, state.checkpoint.next_multixact_id};
  std::vector<SlruSegment> segments;
  add_segments(kOffsetSlru, ids.first - 1, ids.end, ids.end, ids, segments);
  return segments;
}

std::vector<SlruSegment> list_member_segments(const ControlState& state, uint32_t oldest_offset) {
  const uint32_t next_offset = state.checkpoint.next_member_offset;
  const uint32_t last_stored_offset = next_offset - (oldest_offset != next_offset);
  std::vector<SlruSegment> segments;
  add_segments(kMemberSlru, oldest_offset, last_stored_offset, next_offset,
               {oldest_offset, next_offset}, segments);
  return segments;
}

void clear_stale_offsets(const ControlState& state, const SlruSegment& segment,
                         MutableByteSpan content) {
  const IdRange ids{state.checkpoint.oldest_multixact.id, state.checkpoint.next_multixact_id};
  const uint32_t first_id = segment.number * kSlruPagesPerSegment * kOffsetSlru.ids_per_page;
  const size_t entry_count = content.size() / sizeof(uint32_t);
  const auto get_entry = [&](size_t index) {
    return ids.contains(first_id + index) ? load<uint32_t>(&content[index * sizeof(uint32_t)]) : 0;
  };
  // Decreases as the ID increases.
  const auto get_distance = [&](size_t index) {
    return state.checkpoint.next_member_offset - get_entry(index);
  };
  for (size_t page_start = 0; page_start < entry_count; page_start += kOffsetSlru.ids_per_page) {
    const size_t index = page_start + (first_id + page_start == 0);
    if (get_entry(index) == 0) continue;
    size_t previous = std::max<size_t>(index, 1) - 1;
    while (previous > 0 && get_entry(previous) == 0) --previous;
    size_t next = index + 1;
    while (next + 1 < entry_count && get_entry(next) == 0) ++next;
    if ((get_entry(previous) != 0 && get_distance(previous) < get_distance(index)) ||
        (get_entry(next) != 0 && get_distance(next) > get_distance(index))) {
      store<uint32_t>(&content[index * sizeof(uint32_t)], 0);
    }
  }
}

std::optional<uint32_t> find_oldest_offset(const ControlState& state, const SlruSegment& segment,
                                           ByteSpan content) {
  const uint32_t oldest_id = state.checkpoint.oldest_multixact.id;
  const uint32_t id_count = state.checkpoint.next_multixact_id - oldest_id;
  uint32_t id = segment.number * kSlruPagesPerSegment * kOffsetSlru.ids_per_page;
  for (; !content.empty(); content = content.subspan(sizeof(uint32_t)), ++id) {
    // The offset is 0 if the ID was assigned but never logged.
    const auto offset = load<uint32_t>(content.data());
    if (id - oldest_id < id_count && offset != 0) return offset;
  }
  return std::nullopt;
}

}  // namespace pagestore::postgres
