// Compares the packed containers with unpacked ones under random operations.
#include "log/slot_index.h"

#include <gtest/gtest.h>

#include <random>

#include "log/recovered_log.h"

namespace pagestore {
namespace {

LogTail make_next_tail(LogTail tail, std::mt19937_64& random) {
  ++tail.position.index;
  ++tail.sequence;
  tail.position.lsn = tail.cursor.end_lsn = tail.cursor.end_lsn + 8 * (20 + random() % 1000);
  tail.cursor.last_record_lsn = tail.cursor.end_lsn - 40;
  tail.cursor.last_record_crc = random();
  tail.cursor.system_identifier = 0x7123456789ABCDEF;
  tail.last_timed_record = {tail.cursor.last_record_lsn, tail.cursor.last_record_crc};
  return tail;
}

EntrySlot make_next_slot(const EntrySlot& previous, std::mt19937_64& random) {
  EntrySlot slot{.state = previous.state, .payload_crc = static_cast<uint32_t>(random())};
  const LogTail& tail = slot.state.tail = make_next_tail(previous.state.tail, random);
  slot.payload_bytes = 90 + (tail.position.lsn - previous.state.tail.position.lsn);
  slot.location = {{tail.position.index / 100, static_cast<uint32_t>(random() % 2048 * 4096),
                    static_cast<uint32_t>(slot.payload_bytes)}};
  return slot;
}

auto describe_slot(const EntrySlot& slot) {
  return std::tuple(std::string(to_text(encode(slot.state.tail))), slot.state.map.get(),
                    slot.state.voters.get(), slot.payload_crc, slot.is_copy, slot.payload_bytes,
                    slot.cumulative_bytes, slot.ticket, slot.location);
}

TEST(SlotIndexTest, PackedSlotsEqualUnpackedSlots) {
  std::mt19937_64 random(1);
  size_t slot_count = 0;
  size_t unpacked_slot_count = 0;
  std::array indexes{SlotIndex(0, slot_count), SlotIndex(0, unpacked_slot_count)};
  auto& [actual, expected] = indexes;
  EntrySlot slot;
  uint64_t base_index = 0;
  for (uint64_t last_index = 1; last_index <= 8000; ++last_index) {
    slot = make_next_slot(slot, random);
    if (random() % 200 == 0) slot.state.voters = std::make_shared<const Voters>();
    if (random() % 200 == 0) slot.state.map = std::make_shared<const ShardMap>();
    if (random() % 50 == 0) slot.state.tail.pending_backup = {Lsn{random()}};
    if (random() % 50 == 0) slot.state.tail.pending_backup.reset();
    const uint64_t index = base_index + 1 + random() % (last_index - base_index);
    const uint64_t operation = random() % 200;
    for (SlotIndex& slots : indexes) {
      slots.push_slot({});
      slots.truncate_slots(last_index - 1);
      slots.push_slot(slot);
      if (operation == 0) slots.get_mutable_slot(last_index).ticket = last_index;
      if (operation > 5) continue;
      slots.get_mutable_slot(index).is_copy = true;
      slots.get_mutable_slot(index).location = slot.location;
    }
    actual.pack_old_slots(last_index);
    ASSERT_EQ(actual.read_slot(index, describe_slot), expected.read_slot(index, describe_slot));
    if (operation > 10) continue;
    ASSERT_EQ(actual.find_last_index_in_segment(index / 100),
              expected.find_last_index_in_segment(index / 100));
    base_index = std::min(last_index, base_index + random() % 20);
    for (SlotIndex& slots : indexes) slots.trim_slots(base_index);
  }
  EXPECT_LT(slot_count, unpacked_slot_count / 3);
  actual.reset_slots(5);
  EXPECT_EQ(slot_count, 0);
  EXPECT_EQ(actual.get_last_index(), 5);
}

TEST(SlotIndexTest, PackedSlotTakesUnder32Bytes) {
  constexpr uint64_t kEntryCount = 100'000;
  std::mt19937_64 random(1);
  size_t slot_count = 0;
  SlotIndex slots(0, slot_count);
  for (EntrySlot slot; slots.get_last_index() < kEntryCount;) {
    slot = slots.push_slot(make_next_slot(slot, random));
    slots.pack_old_slots(slots.get_last_index());
  }
  EXPECT_LT(slot_count * sizeof(EntrySlot), 32 * kEntryCount);
}

TEST(RecoveredEntriesTest, EqualsAnOrderedMap) {
  std::mt19937_64 random(1);
  RecoveredEntries actual;
  std::map<uint64_t, std::string> expected;
  LogTail tail;
  for (int step = 1; step <= 10'000; ++step) {
    tail = make_next_tail(tail, random);
    uint64_t& last_index = tail.position.index;
    RecoveredEntry entry{.record = {.summary = {.change = {tail}}},
                         .location = JournalLocation(1 + random() % 3, {random()}),
                         .is_payload_suspect = random() % 2 == 0};
    StateChange& change = entry.record.summary.change;
    if (random() % 100 == 0) change.map = make_initial_map(4, 8).value();
    if (random() % 100 == 0) change.voters = Voters{{.disk_uuid = "disk-\xFF"}};
    if (random() % 300 == 0) change.tail.position.index = 1 + random() % last_index;
    expected[change.tail.position.index] = to_text(encode(entry));
    actual.insert_entry(entry);
    if (step % 500 != 0) continue;
    last_index -= random() % 150;
    const uint64_t base_index = random() % last_index;
    actual.erase_after(last_index);
    actual.erase_through(base_index);
    std::erase_if(expected, [&](const auto& item) {
      return item.first <= base_index || item.first > last_index;
    });
    std::map<uint64_t, std::string> found;
    for (uint64_t index = 0; index < last_index + 200; ++index) {
      if (const auto value = actual.find_entry(index)) found[index] = to_text(encode(*value));
    }
    ASSERT_EQ(found, expected);
  }
}

}  // namespace
}  // namespace pagestore
