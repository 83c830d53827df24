// Builders of records and streams for unit tests.
#pragma once

#include <string>
#include <vector>

#include "base/codec.h"
#include "postgres/redo/heap_format.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/visibility_map.h"
#include "postgres/wal_format.h"
#include "postgres/wal_writer.h"

namespace pagestore::postgres::test_support {

constexpr RelationId kRelation{{1663, 5}, 16384};
constexpr uint32_t kTransactionNumber = 700;

// Returns the concatenated bytes of values.
template <typename... Values>
Bytes pack_values(const Values&... values) {
  Bytes bytes;
  (append_fixed(bytes, values), ...);
  return bytes;
}

// A record that owns its bytes.
struct TestRecord {
  struct Block {
    BlockReference reference;  // data and image.bytes are ignored.
    Bytes data;
    Bytes image;
  };

  uint8_t resource_manager = 0;
  uint8_t info = 0;
  Bytes main_data;
  std::vector<Block> blocks;
};

inline Lsn append_record(WalWriter& writer, const TestRecord& record) {
  std::vector<BlockReference> references;
  for (const TestRecord::Block& block : record.blocks) {
    BlockReference& reference = references.emplace_back(block.reference);
    reference.data = block.data;
    reference.image.bytes = block.image;
  }
  return writer.append_record({.transaction_id = kTransactionNumber,
                               .resource_manager = record.resource_manager,
                               .info = record.info,
                               .main_data = record.main_data,
                               .blocks = references});
}

inline TestRecord::Block make_block(uint8_t id, BlockNumber block, Bytes data = {}) {
  return {.reference = {.id = id, .key = {kRelation, Fork::kMain, block}}, .data = std::move(data)};
}

inline TestRecord::Block make_vm_block(uint8_t id, BlockNumber heap_block) {
  return {.reference = {.id = id, .key = {kRelation, Fork::kVm, get_vm_block(heap_block)}}};
}

inline WalWriter make_writer_of_version(uint16_t major_version) {
  WalCursor cursor = make_initial_cursor();
  cursor.major_version = major_version;
  return WalWriter(cursor);
}

// Returns a record without effects whose size is record_size, which must be at least 27 and not
// within 282 to 284.
inline TestRecord make_message(size_t record_size) {
  const size_t body_size = record_size - sizeof(RecordHeader);
  Bytes content(body_size - (body_size <= 257 ? 2 : 5));
  for (size_t index = 0; index < content.size(); ++index) content[index] = index % 251 + 1;
  return {.resource_manager = kLogicalMessageId, .main_data = std::move(content)};
}

// Returns the block data of a tuple without nulls.
inline Bytes make_tuple_data(std::string_view columns) {
  Bytes data = pack_values(heap::LoggedTupleHeader{1, heap::kXmaxInvalid, 24}, uint8_t{0});
  data.append(to_bytes(columns));
  return data;
}

// Item 1 initializes the page.
inline TestRecord make_insert(BlockNumber block, ItemNumber item_number, std::string_view columns,
                              uint8_t flags = 0) {
  TestRecord record{kHeapId,
                    item_number == 1 ? heap::kInitializesPage : heap::kInsert,
                    pack_values(heap::InsertData{item_number, flags}),
                    {make_block(0, block, make_tuple_data(columns))}};
  record.blocks[0].reference.will_initialize = item_number == 1;
  return record;
}

inline TestRecord make_visible(BlockNumber block, uint8_t vm_bits) {
  TestRecord record{kHeap2Id,
                    heap::kVisible,
                    pack_values(heap::VisibleData{0, vm_bits}),
                    {make_block(0, get_vm_block(block)), make_block(1, block)}};
  record.blocks[0].reference.key.fork = Fork::kVm;
  return record;
}

inline void attach_image(TestRecord::Block& block, const Page& page, bool is_applied) {
  block.reference.image = make_block_image(page, true, block.image);
  block.reference.image.is_applied = is_applied;
}

inline TestRecord make_truncation(BlockNumber block_count, uint32_t flags = 7) {
  return {kStorageId, 0x20, pack_values(block_count, kRelation, flags)};
}

// Returns a commit record with the database, two subtransactions and one dropped relation.
inline TestRecord make_dropping_commit(const RelationId& relation) {
  return {kTransactionId, 0x80,
          pack_values(int64_t{0}, 7U, relation.directory, 2U, 701U, 702U, 1U, relation)};
}

struct CommitCounts {
  uint32_t subtransactions = 0;
  uint32_t relations = 0;  // Their numbers descend to that of kRelation.
  uint32_t statistics = 0;
  uint32_t invalidations = 0;
};

// Returns a commit record with every array, followed by an origin at LSN 77.
inline TestRecord make_large_commit(const CommitCounts& counts) {
  Bytes data = pack_values(int64_t{0}, 0x12EU, counts.subtransactions);
  for (uint32_t index = 1; index <= counts.subtransactions; ++index) {
    append_fixed(data, kTransactionNumber + index);
  }
  append_fixed(data, counts.relations);
  for (uint32_t index = counts.relations; index-- > 0;) {
    append_fixed(data, RelationId{kRelation.directory, kRelation.relation_number + index});
  }
  for (const auto& [count, element_size] :
       {std::pair(counts.statistics, size_t{12}), std::pair(counts.invalidations, size_t{16})}) {
    append_fixed(data, count);
    std::memset(data.extend(count * element_size), 0xAB, count * element_size);
  }
  data.append(pack_values(uint64_t{77}, int64_t{78}));
  return {kTransactionId, 0x80, std::move(data)};
}

inline TestRecord make_prepare(size_t main_data_size) {
  TestRecord record = make_message(main_data_size + sizeof(RecordHeader) + 5);
  store(&record.main_data[8], kTransactionNumber);
  return {kTransactionId, 0x10, std::move(record.main_data)};
}

inline TestRecord make_directory_copy(const DirectoryId& source, const DirectoryId& destination) {
  return {kDatabaseId, 0x00,
          pack_values(destination.database_oid, destination.tablespace_oid, source.database_oid,
                      source.tablespace_oid)};
}

}  // namespace pagestore::postgres::test_support
