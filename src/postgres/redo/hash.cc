// Redo of the Hash resource manager.
#include <algorithm>
#include <bit>
#include <cmath>

#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_page.h"
#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;

// Bits of Special::flags.
constexpr uint16_t kOverflowPage = 0x01;
constexpr uint16_t kBitmapPage = 0x04;
constexpr uint16_t kMetapage = 0x08;
constexpr uint16_t kNeedsSplitCleanup = 0x40;
constexpr uint16_t kHasDeadTuples = 0x80;

struct Special {
  BlockNumber previous_block = kInvalidBlock;  // The highest bucket, on a bucket's primary page.
  BlockNumber next_block = kInvalidBlock;
  uint32_t bucket = 0xFFFFFFFF;
  uint16_t flags = 0;
  uint16_t page_id = 0xFF80;
};

constexpr uint16_t kMaxBitmapSize = kPageSize - kPageHeaderSize - sizeof(Special);

// The start of the metapage.
struct Metadata {
  uint32_t magic = 0x6440640;
  uint32_t version = 4;
  double tuple_count = 0;
  uint16_t tuples_per_bucket = 0;
  uint16_t max_bitmap_size = kMaxBitmapSize;
  uint16_t bitmap_size = std::bit_floor(kMaxBitmapSize);
  uint16_t log2_bitmap_bit_count = std::countr_zero(std::bit_floor(kMaxBitmapSize) * 8U);
  uint32_t highest_bucket = 0;
  uint32_t high_mask = 0;
  uint32_t low_mask = 0;
  uint32_t split_point = 0;
  uint32_t first_free_overflow_index = 0;
  uint32_t bitmap_count = 0;
  uint32_t hash_function_oid = 0;
};

// Two arrays follow the last field of Metadata, without its trailing padding.
constexpr size_t kMetadataFieldsSize = offsetof(Metadata, hash_function_oid) + sizeof(uint32_t);
constexpr size_t kMaxSplitPoints = 98;
constexpr size_t kMaxBitmaps = 1024;
constexpr size_t kOverflowCountsOffset = kPageHeaderSize + kMetadataFieldsSize;
constexpr size_t kBitmapBlocksOffset = kOverflowCountsOffset + kMaxSplitPoints * sizeof(uint32_t);
constexpr size_t kMetapageLower = align_to_8(kBitmapBlocksOffset + kMaxBitmaps * sizeof(uint32_t));

struct InitializeMetapageRecord {
  static constexpr size_t kLoggedSize = 14;
  double estimated_tuple_count;
  uint32_t hash_function_oid;
  uint16_t tuples_per_bucket;
};

struct AddOverflowRecord {
  static constexpr size_t kLoggedSize = 3;
  uint16_t bitmap_size;
  uint8_t reuses_page;
};

struct BucketFlags {
  uint16_t old_bucket;
  uint16_t new_bucket;
};

struct SplitAllocateRecord {
  static constexpr size_t kLoggedSize = 9;
  static constexpr uint8_t kUpdatesMasks = 0x1;
  static constexpr uint8_t kUpdatesSplitPoint = 0x2;
  uint32_t new_bucket;
  BucketFlags bucket_flags;
  uint8_t flags;
};

struct MoveRecord {
  static constexpr size_t kLoggedSize = 3;
  uint16_t tuple_count;
  uint8_t is_target_primary_page;
};

constexpr uint8_t kSqueezePage = 0x80;

struct SqueezeRecord {
  BlockNumber previous_block;
  BlockNumber next_block;
  uint16_t tuple_count;
  uint8_t is_target_primary_page;
  uint8_t is_target_previous_page;

  [[nodiscard]] bool changes_target() const {
    return tuple_count != 0 || is_target_previous_page != 0;
  }
};

struct DeleteRecord {
  uint8_t clears_dead_tuples_flag;
  uint8_t is_primary_page;
};

struct VacuumRecord {
  uint32_t conflict_horizon;
  uint16_t tuple_count;
  uint16_t unused_bytes;  // The catalog flag, or the high half of a 32-bit count.
};

// Calls update with the metapage's fields as a Metadata&, and stores the result.
template <typename Update>
void update_metadata(PageView& page, Update update) {
  auto metadata = page.read<Metadata>(kPageHeaderSize);
  update(metadata);
  std::memcpy(page.get_page().data() + kPageHeaderSize, &metadata, kMetadataFieldsSize);
}

// Returns the offset of the number of overflow pages that precede the end of split_point.
size_t get_overflow_count_offset(PageView& page, size_t split_point) {
  page.require(split_point < kMaxSplitPoints, "split point is out of range");
  return kOverflowCountsOffset + split_point * sizeof(uint32_t);
}

void append_bitmap_block(PageView& page, Metadata& metadata, BlockNumber block) {
  if (page.require(metadata.bitmap_count < kMaxBitmaps, "metapage has too many bitmap pages")) {
    page.write<BlockNumber>(kBitmapBlocksOffset + metadata.bitmap_count++ * sizeof(block), block);
  }
}

void clear_special_flags(PageView& page, uint16_t flags) {
  update_special<Special>(page, [&](Special& special) { special.flags &= ~flags; });
}

void set_next_block(PageView& page, BlockNumber block) {
  update_special<Special>(page, [&](Special& special) { special.next_block = block; });
}

struct SplitPoint {
  uint32_t index;
  uint32_t bucket_count;
};

// Returns the first split point that has at least bucket_count buckets, which must be 2 to 2^30.
// The bucket count doubles in one step up to 512, and in four equal steps above.
SplitPoint find_split_point(uint32_t bucket_count) {
  constexpr uint32_t kFirstPhasedDoubling = 10;
  const uint32_t doubling = std::bit_width(bucket_count - 1);
  if (doubling < kFirstPhasedDoubling) return {doubling, 1U << doubling};
  const uint32_t step_size = 1U << (doubling - 3);
  const uint32_t step_count = (bucket_count + step_size - 1) / step_size;  // 5 to 8.
  return {kFirstPhasedDoubling + (doubling - kFirstPhasedDoubling) * 4 + step_count - 5,
          step_count * step_size};
}

void build_metapage(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<InitializeMetapageRecord>(change.main_data, page);
  if (!page.require(record.tuples_per_bucket != 0 && !std::isnan(record.estimated_tuple_count),
                    "fill factor is 0 or tuple count is not a number")) {
    return;
  }
  const double bucket_count = record.estimated_tuple_count / record.tuples_per_bucket;
  const SplitPoint split_point =
      find_split_point(static_cast<uint32_t>(std::clamp<double>(bucket_count, 2, 1 << 30)));
  initialize_page(page, Special{.flags = kMetapage});
  update_metadata(page, [&](Metadata& metadata) {
    const uint32_t high_mask = std::bit_ceil(split_point.bucket_count + 1) - 1;
    metadata = {.tuples_per_bucket = record.tuples_per_bucket,
                .highest_bucket = split_point.bucket_count - 1,
                .high_mask = high_mask,
                .low_mask = high_mask >> 1,
                .split_point = split_point.index,
                .hash_function_oid = record.hash_function_oid};
  });
  page.write<uint32_t>(get_overflow_count_offset(page, split_point.index), 1);
  page.set_lower(kMetapageLower);
}

// The main data of both record types that call this starts with the bitmap size.
void build_bitmap_page(const BlockChange& change, PageView& page) {
  const auto bitmap_size = read_prefix<uint16_t>(change.main_data, page);
  if (!page.require(bitmap_size <= kMaxBitmapSize, "bitmap exceeds the page")) return;
  initialize_page(page, Special{.flags = kBitmapPage});
  std::memset(page.get_page().data() + kPageHeaderSize, 0xFF, bitmap_size);
  page.set_lower(kPageHeaderSize + bitmap_size);
}

// The first bitmap page follows the metapage and the initial buckets.
void register_first_bitmap(const BlockChange&, PageView& page) {
  update_metadata(page, [&](Metadata& metadata) {
    append_bitmap_block(page, metadata, metadata.highest_bucket + 2);
  });
}

template <bool kIsInUse>
void set_bitmap_bit(const BlockChange& change, PageView& page) {
  const size_t bit_index = read_prefix<uint32_t>(change.block.data, page);
  if (!page.require(bit_index / 8 < kMaxBitmapSize, "bitmap index exceeds the page")) return;
  const uint16_t bit = 1U << bit_index % 16;
  page.update_bits(kPageHeaderSize + bit_index / 16 * 2, bit, kIsInUse ? bit : 0);
}

void insert_tuple(const BlockChange& change, PageView& page) {
  page.insert_item(read_prefix<ItemNumber>(change.main_data, page), change.block.data);
}

void count_inserted_tuple(const BlockChange&, PageView& page) {
  update_metadata(page, [](Metadata& metadata) { metadata.tuple_count += 1; });
}

void build_overflow_page(const BlockChange& change, PageView& page) {
  initialize_page(page, Special{.previous_block = get_referenced_block(change, 1, page),
                                .bucket = read_prefix<uint32_t>(change.block.data, page),
                                .flags = kOverflowPage});
}

void link_to_overflow_page(const BlockChange& change, PageView& page) {
  set_next_block(page, get_referenced_block(change, 0, page));
}

void set_first_free_overflow_page(const BlockChange& change, PageView& page) {
  update_metadata(page, [&](Metadata& metadata) {
    metadata.first_free_overflow_index = read_prefix<uint32_t>(change.block.data, page);
  });
}

void count_overflow_page(const BlockChange& change, PageView& page) {
  set_first_free_overflow_page(change, page);
  if (read_prefix<AddOverflowRecord>(change.main_data, page).reuses_page != 0) return;
  const std::optional<BlockNumber> new_bitmap_block = change.find_block(3);
  update_metadata(page, [&](Metadata& metadata) {
    const size_t offset = get_overflow_count_offset(page, metadata.split_point);
    page.write<uint32_t>(offset, page.read<uint32_t>(offset) + (new_bitmap_block ? 2 : 1));
    if (new_bitmap_block) append_bitmap_block(page, metadata, *new_bitmap_block);
  });
}

void start_bucket_split(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SplitAllocateRecord>(change.main_data, page);
  update_special<Special>(page, [&](Special& special) {
    special.flags = record.bucket_flags.old_bucket;
    special.previous_block = record.new_bucket;
  });
}

void build_bucket_page(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SplitAllocateRecord>(change.main_data, page);
  initialize_page(page, Special{.previous_block = record.new_bucket,
                                .bucket = record.new_bucket,
                                .flags = record.bucket_flags.new_bucket});
}

void register_bucket(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SplitAllocateRecord>(change.main_data, page);
  PayloadReader reader(change.block.data, page);
  update_metadata(page, [&](Metadata& metadata) {
    metadata.highest_bucket = record.new_bucket;
    if ((record.flags & SplitAllocateRecord::kUpdatesMasks) != 0) {
      metadata.low_mask = reader.read<uint32_t>();
      metadata.high_mask = reader.read<uint32_t>();
    }
    if ((record.flags & SplitAllocateRecord::kUpdatesSplitPoint) != 0) {
      metadata.split_point = reader.read<uint32_t>();
      page.write<uint32_t>(get_overflow_count_offset(page, metadata.split_point),
                           reader.read<uint32_t>());
    }
  });
}

void finish_bucket_split(const BlockChange& change, PageView& page) {
  const auto flags = read_prefix<BucketFlags>(change.main_data, page);
  update_special<Special>(page, [&](Special& special) {
    special.flags = change.block.id == 0 ? flags.old_bucket : flags.new_bucket;
  });
}

void finish_split_cleanup(const BlockChange&, PageView& page) {
  clear_special_flags(page, kNeedsSplitCleanup);
}

// block_data is the item numbers of all tuples, followed by the tuples.
void insert_tuples(ByteSpan block_data, size_t tuple_count, PageView& page) {
  PayloadReader reader(block_data, page);
  const ItemNumbers numbers = reader.read_item_numbers(tuple_count);
  for (size_t index = 0; index < numbers.size(); ++index) {
    page.insert_item(numbers[index], reader.read_index_tuple());
  }
}

void insert_moved_tuples(const BlockChange& change, PageView& page) {
  insert_tuples(change.block.data, read_prefix<MoveRecord>(change.main_data, page).tuple_count,
                page);
}

void delete_moved_tuples(const BlockChange& change, PageView& page) {
  page.delete_items(change.block.data);
}

void insert_squeezed_tuples(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SqueezeRecord>(change.main_data, page);
  insert_tuples(change.block.data, record.tuple_count, page);
  if (record.is_target_previous_page != 0) set_next_block(page, record.next_block);
}

void free_overflow_page(const BlockChange&, PageView& page) { initialize_page(page, Special{}); }

void relink_previous_page(const BlockChange& change, PageView& page) {
  set_next_block(page, read_prefix<SqueezeRecord>(change.main_data, page).next_block);
}

void relink_next_page(const BlockChange& change, PageView& page) {
  const auto record = read_prefix<SqueezeRecord>(change.main_data, page);
  update_special<Special>(
      page, [&](Special& special) { special.previous_block = record.previous_block; });
}

void delete_tuples(const BlockChange& change, PageView& page) {
  page.delete_items(change.block.data);
  if (read_prefix<DeleteRecord>(change.main_data, page).clears_dead_tuples_flag != 0) {
    clear_special_flags(page, kHasDeadTuples);
  }
}

void set_tuple_count(const BlockChange& change, PageView& page) {
  update_metadata(page, [&](Metadata& metadata) {
    metadata.tuple_count = read_prefix<double>(change.main_data, page);
  });
}

void vacuum_tuples(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.main_data, page);
  const auto record = reader.read<VacuumRecord>();
  page.delete_items(reader.read_item_numbers(record.tuple_count).get_bytes());
  clear_special_flags(page, kHasDeadTuples);
}

void count_vacuumed_tuples(const BlockChange& change, PageView& page) {
  update_metadata(page, [&](Metadata& metadata) {
    metadata.tuple_count -= read_prefix<VacuumRecord>(change.main_data, page).tuple_count;
  });
}

using enum BlockAction;
using enum Presence;

// Present unless another reference is the bucket's primary page.
constexpr ReferenceRule kBucketLockRule{kLock, nullptr, kOptional};

constexpr RecordTable kRecordTable{
    {0x00,
     "INIT_META_PAGE",
     InitializeMetapageRecord::kLoggedSize,
     {{{kInitialize, build_metapage}}}},
    {0x10,
     "INIT_BITMAP_PAGE",
     sizeof(uint16_t),
     {{{kInitialize, build_bitmap_page}, {kModify, register_first_bitmap}}}},
    {0x20,
     "INSERT",
     sizeof(ItemNumber),
     {{{kModify, insert_tuple}, {kModify, count_inserted_tuple}}}},
    {0x30,
     "ADD_OVFL_PAGE",
     AddOverflowRecord::kLoggedSize,
     {{{kInitialize, build_overflow_page},
       {kModify, link_to_overflow_page},
       {kModify, set_bitmap_bit<true>, kOptional},
       {kInitialize, build_bitmap_page, kOptional},
       {kModify, count_overflow_page}}}},
    {0x40,
     "SPLIT_ALLOCATE_PAGE",
     SplitAllocateRecord::kLoggedSize,
     {{{kModifyAfterImage, start_bucket_split},
       {kInitialize, build_bucket_page},
       {kModify, register_bucket}}}},
    {0x50, "SPLIT_PAGE", 0, {{{kRestore}}}},
    {0x60,
     "SPLIT_COMPLETE",
     sizeof(BucketFlags),
     {{{kModifyAfterImage, finish_bucket_split}, {kModifyAfterImage, finish_bucket_split}}}},
    {0x70,
     "MOVE_PAGE_CONTENTS",
     MoveRecord::kLoggedSize,
     {{kBucketLockRule, {kModify, insert_moved_tuples}, {kModify, delete_moved_tuples}}}},
    {kSqueezePage,
     "SQUEEZE_PAGE",
     sizeof(SqueezeRecord),
     {{kBucketLockRule,
       {kModify, insert_squeezed_tuples, kOptional},
       {kModify, free_overflow_page},
       {kModify, relink_previous_page, kOptional},
       {kModify, relink_next_page, kOptional},
       {kModify, set_bitmap_bit<false>},
       {kModify, set_first_free_overflow_page, kOptional}}}},
    {0x90, "DELETE", sizeof(DeleteRecord), {{kBucketLockRule, {kModify, delete_tuples}}}},
    {0xA0, "SPLIT_CLEANUP", 0, {{{kModify, finish_split_cleanup}}}},
    {0xB0, "UPDATE_META_PAGE", sizeof(double), {{{kModify, set_tuple_count}}}},
    {0xC0,
     "VACUUM_ONE_PAGE",
     sizeof(VacuumRecord),
     {{{kModify, vacuum_tuples}, {kModify, count_vacuumed_tuples}}}},
};

// The target page of a squeeze changes only if it gains tuples or precedes the freed page.
ReferenceKind classify_without_unchanged_target(uint8_t info, ByteSpan main_data,
                                                const BlockReference& block) {
  if (info == kSqueezePage && block.id == 1 && main_data.size() >= sizeof(SqueezeRecord) &&
      !load<SqueezeRecord>(main_data.data()).changes_target()) {
    return ReferenceKind::kUnchanged;
  }
  return kRecordTable.classify_reference(info, block);
}

const char* find_hash_defect(const WalRecord& record) {
  if (const char* defect = kRecordTable.find_record_defect(record)) return defect;
  if (record.info != kSqueezePage || std::ranges::count(record.blocks, 1, &BlockReference::id) != 0)
    return nullptr;
  const bool needs_target = !get_layouts(record.major_version).hash_squeeze_skips_unchanged_page ||
                            load<SqueezeRecord>(record.main_data.data()).changes_target();
  return needs_target ? "a required block reference is missing" : nullptr;
}

constexpr ResourceManager make_hash_manager(bool skips_unchanged_target) {
  ResourceManager manager = make_resource_manager<kRecordTable>("Hash");
  manager.find_record_defect = find_hash_defect;
  if (skips_unchanged_target) manager.classify_reference = classify_without_unchanged_target;
  return manager;
}

}  // namespace

constinit const ResourceManager kHashManager = make_hash_manager(false);
constinit const ResourceManager kHashManagerWithOptionalTarget = make_hash_manager(true);

}  // namespace pagestore::postgres
