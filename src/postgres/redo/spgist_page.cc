#include "postgres/redo/spgist_page.h"

#include <algorithm>
#include <numeric>
#include <vector>

namespace pagestore::postgres::index_redo::spgist {
namespace {

// Bits of Special::flags.
constexpr uint16_t kLeaf = 0x4;
constexpr uint16_t kStoresNulls = 0x8;

constexpr uint32_t kStateMask = 0x3;
constexpr uint16_t kNextItemMask = 0x3FFF;

struct Special {
  uint16_t flags = 0;
  uint16_t redirect_count = 0;
  uint16_t placeholder_count = 0;
  uint16_t page_id = 0xFF82;
};

struct TombstoneTuple {
  LeafHeader header;
  uint32_t transaction_id;
};

void add_to_counts(PageView& page, int redirect_difference, int placeholder_difference) {
  update_special<Special>(page, [&](Special& special) {
    special.redirect_count += redirect_difference;
    special.placeholder_count += placeholder_difference;
  });
}

void insert_tuple(PageView& page, size_t number, ByteSpan tuple) {
  if (page.require(number != 0, "item number is 0")) page.insert_item(number, tuple);
}

void insert_tombstone(PageView& page, size_t number, const Tombstone& tombstone) {
  const uint32_t state_and_size = sizeof(TombstoneTuple) << 2 | static_cast<int>(tombstone.state);
  const TombstoneTuple tuple{{state_and_size, 0, tombstone.target}, tombstone.transaction_id};
  insert_tuple(page, number, std::bit_cast<std::array<uint8_t, sizeof(tuple)>>(tuple));
  add_to_counts(page, tombstone.state == TupleState::kRedirect ? 1 : 0,
                tombstone.state == TupleState::kPlaceholder ? 1 : 0);
}

void delete_sorted_items(PageView& page, const std::vector<ItemNumber>& numbers) {
  page.delete_items(
      {reinterpret_cast<const uint8_t*>(numbers.data()), numbers.size() * sizeof(ItemNumber)});
}

}  // namespace

void initialize_leaf_page(PageView& page, bool stores_nulls) {
  initialize_page(page,
                  Special{static_cast<uint16_t>(stores_nulls ? kLeaf | kStoresNulls : kLeaf)});
}

void initialize_inner_page(PageView& page, bool stores_nulls) {
  initialize_page(page, Special{stores_nulls ? kStoresNulls : uint16_t{0}});
}

void add_tuple(PageView& page, size_t number, ByteSpan tuple) {
  if (number <= page.get_item_count()) {
    const auto state = TupleState(read_prefix<uint8_t>(page.get_item(number), page) & kStateMask);
    page.require(state == TupleState::kPlaceholder, "replaced tuple is not a placeholder");
    add_to_counts(page, 0, -1);
    page.delete_item(number);
  }
  insert_tuple(page, number, tuple);
}

void replace_tuple(PageView& page, size_t number, ByteSpan tuple) {
  page.delete_item(number);
  insert_tuple(page, number, tuple);
}

void replace_with_tombstones(PageView& page, ItemNumbers numbers, const Tombstone& first_tombstone,
                             const Tombstone& other_tombstone) {
  std::vector<ItemNumber> sorted_numbers(numbers.size());
  for (size_t index = 0; index < numbers.size(); ++index) sorted_numbers[index] = numbers[index];
  std::sort(sorted_numbers.begin(), sorted_numbers.end());
  delete_sorted_items(page, sorted_numbers);
  for (const ItemNumber number : sorted_numbers) {
    insert_tombstone(page, number, number == numbers[0] ? first_tombstone : other_tombstone);
  }
}

void expire_redirects(PageView& page, ItemNumbers numbers) {
  for (size_t index = 0; index < numbers.size(); ++index) {
    auto header = read_prefix<LeafHeader>(page.get_item(numbers[index]), page);
    header.state_and_size |= static_cast<uint32_t>(TupleState::kPlaceholder);
    header.tuple_id = kInvalidTupleId;
    write_item_prefix(page, numbers[index], header);
    add_to_counts(page, -1, 1);
  }
}

void remove_trailing_placeholders(PageView& page, size_t first_number) {
  const size_t item_count = page.get_item_count();
  if (!page.require(first_number - 1 <= item_count, "item number is out of range")) return;
  std::vector<ItemNumber> numbers(item_count + 1 - first_number);
  std::iota(numbers.begin(), numbers.end(), first_number);
  delete_sorted_items(page, numbers);
  add_to_counts(page, 0, -static_cast<int>(numbers.size()));
}

void set_next_item(PageView& page, size_t number, ItemNumber next_number) {
  auto header = read_prefix<LeafHeader>(page.get_item(number), page);
  header.next_item_and_flags &= ~kNextItemMask;
  header.next_item_and_flags |= next_number & kNextItemMask;
  write_item_prefix(page, number, header);
}

void set_downlink(PageView& page, NodeAddress node, TupleId target) {
  const MutableByteSpan tuple = page.get_item(node.item);
  PayloadReader reader(tuple, page);
  const auto header = reader.read<InnerHeader>();
  if (!page.require(node.node_index < header.get_node_count(), "node index is out of range"))
    return;
  ByteSpan part = reader.read_bytes(header.prefix_size);
  for (size_t index = 0; index <= node.node_index; ++index) part = reader.read_index_tuple();
  if (!part.empty()) store(tuple.data() + (part.data() - tuple.data()), target);
}

}  // namespace pagestore::postgres::index_redo::spgist
