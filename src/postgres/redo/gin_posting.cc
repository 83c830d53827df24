#include "postgres/redo/gin_posting.h"

#include <algorithm>
#include <iterator>
#include <vector>

#include "base/codec.h"

namespace pagestore::postgres::index_redo {
namespace {

// A tuple ID as the integer whose differences are stored.
using TupleOrdinal = uint64_t;
constexpr int kItemNumberBits = 11;

struct SegmentHeader {
  TupleId first_id;
  uint16_t byte_count;

  [[nodiscard]] size_t get_size() const { return sizeof(*this) + byte_count + byte_count % 2; }
};

enum class SegmentAction : uint8_t { kDelete = 1, kInsert = 2, kReplace = 3, kAddItems = 4 };

TupleOrdinal to_ordinal(TupleId id) {
  return TupleOrdinal{id.block.unpack()} << kItemNumberBits | id.item;
}

TupleId to_tuple_id(TupleOrdinal ordinal) {
  return {pack_block(ordinal >> kItemNumberBits),
          static_cast<ItemNumber>(ordinal % (1U << kItemNumberBits))};
}

std::vector<TupleOrdinal> decode_array(ByteSpan tuple_ids) {
  std::vector<TupleOrdinal> ordinals(tuple_ids.size() / sizeof(TupleId));
  for (size_t index = 0; index < ordinals.size(); ++index) {
    ordinals[index] = to_ordinal(load<TupleId>(tuple_ids.data() + index * sizeof(TupleId)));
  }
  return ordinals;
}

std::vector<TupleOrdinal> decode_segment(ByteSpan segment, PageView& page) {
  ByteReader reader(segment);
  const auto header = reader.read_fixed<SegmentHeader>();
  ByteReader differences(reader.read_bytes(header.byte_count));
  std::vector<TupleOrdinal> ordinals{to_ordinal(header.first_id)};
  while (!differences.is_at_end()) ordinals.push_back(ordinals.back() + differences.read_varint());
  page.require(!reader.has_failed() && !differences.has_failed(), "segment is malformed");
  return ordinals;
}

bool check_ascending(const std::vector<TupleOrdinal>& ordinals, PageView& page) {
  return page.require(std::is_sorted(ordinals.begin(), ordinals.end()), "tuple IDs are unsorted");
}

// ordinals must not be empty.
void append_segment(Bytes& list, const std::vector<TupleOrdinal>& ordinals, PageView& page) {
  const size_t header_offset = list.size();
  list.extend(sizeof(SegmentHeader));
  for (size_t index = 1; index < ordinals.size(); ++index) {
    append_varint(list, ordinals[index] - ordinals[index - 1]);
  }
  const size_t byte_count = list.size() - header_offset - sizeof(SegmentHeader);
  page.require(byte_count < kPageSize, "segment exceeds the page");
  if (byte_count % 2 != 0) list.push_back(0);
  store(list.data() + header_offset,
        SegmentHeader{to_tuple_id(ordinals.front()), static_cast<uint16_t>(byte_count)});
}

void append_merged_segment(Bytes& list, ByteSpan segment, ByteSpan added_ids, PageView& page) {
  const std::vector<TupleOrdinal> existing = decode_segment(segment, page);
  const std::vector<TupleOrdinal> added = decode_array(added_ids);
  if (!check_ascending(existing, page) || !check_ascending(added, page)) return;
  std::vector<TupleOrdinal> merged;
  merged.reserve(existing.size() + added.size());
  std::set_union(existing.begin(), existing.end(), added.begin(), added.end(),
                 std::back_inserter(merged));
  append_segment(list, merged, page);
}

}  // namespace

Bytes compress_tuple_ids(ByteSpan tuple_ids, PageView& page) {
  Bytes segment;
  const std::vector<TupleOrdinal> ordinals = decode_array(tuple_ids);
  if (!ordinals.empty() && check_ascending(ordinals, page)) append_segment(segment, ordinals, page);
  return segment;
}

Bytes apply_segment_actions(ByteSpan list, ByteSpan actions, PageView& page) {
  Bytes result;
  result.reserve(kPageSize);
  PayloadReader old_segments(list, page);
  size_t old_segment_index = 0;
  const auto read_old_segment = [&] {
    ++old_segment_index;
    return old_segments.read_tuple<SegmentHeader>();
  };
  PayloadReader reader(actions, page);
  const auto action_count = reader.read<uint16_t>();
  page.require(action_count != 0, "record has no segment action");
  for (size_t index = 0; index < action_count && !page.has_failed(); ++index) {
    const auto segment_index = reader.read<uint8_t>();
    const auto action = reader.read<SegmentAction>();
    while (old_segment_index < segment_index) result.append(read_old_segment());
    const ByteSpan old_segment = action == SegmentAction::kInsert ? ByteSpan() : read_old_segment();
    if (action == SegmentAction::kInsert || action == SegmentAction::kReplace) {
      result.append(reader.read_tuple<SegmentHeader>());
    } else if (action == SegmentAction::kAddItems) {
      const auto added_count = reader.read<uint16_t>();
      append_merged_segment(result, old_segment, reader.read_bytes(added_count * sizeof(TupleId)),
                            page);
    } else {
      page.require(action == SegmentAction::kDelete, "segment action is unknown");
    }
  }
  result.append(old_segments.read_remaining());
  return result;
}

}  // namespace pagestore::postgres::index_redo
