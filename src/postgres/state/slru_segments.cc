#include "postgres/state/slru_segments.h"

#include <algorithm>

namespace pagestore::postgres {
namespace {

// The IDs are in this order modulo 2^32. The pages after that of last_stored_id are zeros.
void add_segments(const Slru& slru, uint32_t first_id, uint32_t last_stored_id, uint32_t last_id,
                  std::vector<SlruSegment>& segments) {
  BlockNumber page = slru.get_page_number(first_id) / kSlruPagesPerSegment * kSlruPagesPerSegment;
  bool is_stored = true;
  for (;; page = (page + 1) % slru.get_page_count()) {
    if (page % kSlruPagesPerSegment == 0) segments.push_back({slru, page / kSlruPagesPerSegment});
    ++segments.back().page_count;
    segments.back().stored_page_count += is_stored;
    if (page == slru.get_page_number(last_id)) return;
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

std::vector<SlruSegment> list_transaction_segments(const ControlState& state) {
  const auto last_stored_id = static_cast<uint32_t>(state.checkpoint.next_transaction_id - 1);
  const auto last_id = static_cast<uint32_t>(get_unused_transaction_id(state));
  std::vector<SlruSegment> segments;
  add_segments(kTransactionSlru, state.checkpoint.oldest_transaction.id - 1, last_stored_id,
               last_id, segments);
  if (const uint32_t oldest_id = get_oldest_commit_timestamp_id(state); oldest_id != 0) {
    add_segments(kCommitTimestampSlru, oldest_id - 1, last_stored_id, last_id, segments);
  }
  return segments;
}

std::vector<SlruSegment> list_offset_segments(const ControlState& state) {
  const uint32_t next_id = state.checkpoint.next_multixact_id;
  std::vector<SlruSegment> segments;
  add_segments(kOffsetSlru, state.checkpoint.oldest_multixact.id - 1, next_id, next_id, segments);
  return segments;
}

std::vector<SlruSegment> list_member_segments(const ControlState& state, uint32_t oldest_offset) {
  const uint32_t next_offset = state.checkpoint.next_member_offset;
  const uint32_t last_stored_offset = next_offset - (oldest_offset != next_offset);
  std::vector<SlruSegment> segments;
  add_segments(kMemberSlru, oldest_offset, last_stored_offset, next_offset, segments);
  return segments;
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
