// Redo of the BRIN resource manager.
#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_page.h"
#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;

enum class PageType : uint16_t { kMetapage = 0xF091, kRangeMap = 0xF092, kRegular = 0xF093 };

struct Special {
  uint32_t padding = 0;
  uint16_t flags = 0;
  PageType type{};
};

// A range map page is an array with the address of each range's summary tuple.
constexpr size_t kRangesPerMapPage =
    (kPageSize - kPageHeaderSize - sizeof(Special)) / sizeof(TupleId);

struct Metadata {
  uint32_t magic = 0xA8109CFA;
  uint32_t version = 0;
  uint32_t blocks_per_range = 0;
  BlockNumber last_map_block = 0;
};

struct CreateRecord {
  static constexpr size_t kLoggedSize = 6;
  uint32_t blocks_per_range;
  uint16_t version;
};

struct InsertRecord {
  static constexpr size_t kLoggedSize = 10;
  BlockNumber heap_block;
  uint32_t blocks_per_range;
  ItemNumber item;
};

struct UpdateRecord {
  static constexpr size_t kLoggedSize = 14;
  ItemNumber old_item;
  InsertRecord insertion;
};

struct DesummarizeRecord {
  static constexpr size_t kLoggedSize = 10;
  uint32_t blocks_per_range;
  BlockNumber heap_block;
  ItemNumber item;
};

void set_map_entry(PageView& page, BlockNumber heap_block, uint32_t blocks_per_range,
                   TupleId address) {
  if (!page.require(blocks_per_range != 0, "pages_per_range is 0")) return;
  const size_t index = heap_block / blocks_per_range % kRangesPerMapPage;
  page.write<TupleId>(kPageHeaderSize + index * sizeof(TupleId), address);
}

void build_metapage(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<CreateRecord>(change.main_data, page);
  initialize_page(page, Special{.type = PageType::kMetapage});
  write_page_contents(
      page, Metadata{.version = record.version, .blocks_per_range = record.blocks_per_range});
}

// Reference 0 receives the summary tuple, and reference 1 is the range map page.
void store_summary(const InsertRecord& record, const BlockChange& change, PageView& page) {
  if (change.block.id == 1) {
    set_map_entry(page, record.heap_block, record.blocks_per_range,
                  {pack_block(get_referenced_block(change, 0, page)), record.item});
    return;
  }
  if (change.block.will_initialize) initialize_page(page, Special{.type = PageType::kRegular});
  page.put_item(record.item, change.block.data);
}

void insert_summary(const BlockChange& change, PageView& page) {
  store_summary(read_prefix<InsertRecord>(change.main_data, page), change, page);
}

void insert_moved_summary(const BlockChange& change, PageView& page) {
  store_summary(read_prefix<UpdateRecord>(change.main_data, page).insertion, change, page);
}

void delete_moved_summary(const BlockChange& change, PageView& page) {
  page.delete_item_keeping_numbers(read_prefix<UpdateRecord>(change.main_data, page).old_item);
}

void overwrite_summary(const BlockChange& change, PageView& page) {
  page.overwrite_item(read_prefix<ItemNumber>(change.main_data, page), change.block.data);
}

void register_map_page(const BlockChange& change, PageView& page) {
  auto metadata = page.read<Metadata>(kPageHeaderSize);
  metadata.last_map_block = read_prefix<BlockNumber>(change.main_data, page);
  write_page_contents(page, metadata);
}

void build_map_page(const BlockChange&, PageView& page) {
  initialize_page(page, Special{.type = PageType::kRangeMap});
}

void clear_map_entry(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<DesummarizeRecord>(change.main_data, page);
  set_map_entry(page, record.heap_block, record.blocks_per_range, kInvalidTupleId);
}

void delete_summary(const BlockChange& change, PageView& page) {
  page.delete_item_keeping_numbers(read_prefix<DesummarizeRecord>(change.main_data, page).item);
}

using enum BlockAction;

constexpr RecordType describe_insert(uint8_t info, std::string_view name, BlockAction action) {
  return {info,
          name,
          InsertRecord::kLoggedSize,
          {{{action, insert_summary}, {kModify, insert_summary}}}};
}

constexpr RecordType describe_update(uint8_t info, std::string_view name, BlockAction action) {
  return {info,
          name,
          UpdateRecord::kLoggedSize,
          {{{action, insert_moved_summary},
            {kModify, insert_moved_summary},
            {kModify, delete_moved_summary}}}};
}

constexpr RecordTable kRecordTable{
    {0x00, "CREATE_INDEX", CreateRecord::kLoggedSize, {{{kInitialize, build_metapage}}}},
    describe_insert(0x10, "INSERT", kModify),
    describe_update(0x20, "UPDATE", kModify),
    {0x30, "SAMEPAGE_UPDATE", sizeof(ItemNumber), {{{kModify, overwrite_summary}}}},
    {0x40,
     "REVMAP_EXTEND",
     sizeof(BlockNumber),
     {{{kModify, register_map_page}, {kInitialize, build_map_page}}}},
    {0x50,
     "DESUMMARIZE",
     DesummarizeRecord::kLoggedSize,
     {{{kModify, clear_map_entry}, {kModify, delete_summary}}}},
    describe_insert(0x90, "INSERT+INIT", kInitialize),
    describe_update(0xA0, "UPDATE+INIT", kInitialize),
};

}  // namespace

constinit const ResourceManager kBrinManager = make_resource_manager<kRecordTable>("BRIN");

}  // namespace pagestore::postgres
