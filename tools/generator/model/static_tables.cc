#include "tools/generator/model/static_tables.h"

#include <algorithm>

#include "tools/generator/model/heap_tuple.h"

namespace pagestore::generator {
namespace {

constexpr uint64_t kPagesPerRecord = 32;  // The most block references of one WAL record.
constexpr uint64_t kBlocksPerTable = uint64_t{1} << 22;
constexpr uint32_t kFrozenTransactionId = 2;

uint64_t divide_rounding_up(uint64_t dividend, uint64_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

}  // namespace

StaticTables::StaticTables(Session& session, uint32_t partition_index)
    : session_(session),
      page_count_((session.options.static_page_count + partition_index) /
                  session.options.partition_count),
      first_slot_(session.catalog.reserve_slots(divide_rounding_up(page_count_, kPagesPerRecord))) {
  for (uint64_t page_count = 0; page_count < page_count_;) {
    page_count += add_table(page_count_ - page_count);
  }
  if (page_count_ > 0) scratch_page_ = std::make_unique<ModelPage>();
}

uint64_t StaticTables::add_table(uint64_t max_page_count) {
  const ComputeOptions& options = session_.options;
  const uint64_t stripe_size = options.stripe_size_pages;
  Relation& relation = session_.create_relation();
  uint64_t page_count = 0;
  for (uint64_t block = 0; block < kBlocksPerTable && page_count < max_page_count;
       block += stripe_size) {
    const PageKey key{relation.id, Fork::kMain, static_cast<BlockNumber>(block)};
    if (!options.static_range.contains(compute_stripe_hash(key, stripe_size))) continue;
    stripe_keys_.push_back(key);
    const uint64_t count = std::min(stripe_size, max_page_count - page_count);
    page_count += count;
    relation.static_block_count = block + count;
  }
  return page_count;
}

void StaticTables::build_page(uint64_t page_index, ModelPage& page) const {
  const ComputeOptions& options = session_.options;
  if (page.get_lower() == 0) {
    page.initialize();
    page.allocate_item(1, options.static_row_bytes);
  }
  page.key = stripe_keys_[page_index / options.stripe_size_pages];
  page.key.block += page_index % options.stripe_size_pages;
  page.slot = first_slot_ + page_index / kPagesPerRecord;
  page.is_logged = true;
  page.is_digest_current = false;

  const MutableByteSpan tuple = page.get_item(1);
  store(tuple.data(), TupleHeader{.inserter = kFrozenTransactionId,
                                  .successor = make_tuple_id(page.key.block, 1),
                                  .attributes = 1,
                                  .status = TupleHeader::kNoDeleter | TupleHeader::kFrozen});
  // The first 8 bytes of data make every page of the database unique. The others are random.
  const uint64_t row_id = uint64_t{page.key.relation.relation_number} << 32 | page.key.block;
  store(&tuple[sizeof(TupleHeader)], row_id);
  Random random(options.seed, row_id);
  for (size_t offset = sizeof(TupleHeader) + 8; offset < tuple.size(); offset += 8) {
    store(&tuple[offset], random.draw_bits());
  }
}

void StaticTables::preload_pages() {
  session_.begin_image_record();
  const uint64_t count = std::min(kPagesPerRecord, page_count_ - logged_page_count_);
  for (uint64_t block_id = 0; block_id < count; ++block_id) {
    build_page(logged_page_count_++, *scratch_page_);
    session_.builder.add_static_image(block_id, *scratch_page_);
  }
}

DraftProbe StaticTables::choose_probe() {
  build_page(session_.random.draw_below(page_count_), *scratch_page_);
  return {{scratch_page_->key, scratch_page_->get_digest()}, scratch_page_->slot};
}

std::optional<ModelPage> StaticTables::find_page(const PageKey& key) const {
  const uint64_t stripe_size = session_.options.stripe_size_pages;
  PageKey stripe_key = key;
  stripe_key.block -= key.block % stripe_size;
  const auto stripe = std::ranges::lower_bound(stripe_keys_, stripe_key);
  const uint64_t page_index =
      (stripe - stripe_keys_.begin()) * stripe_size + key.block % stripe_size;
  if (page_index >= logged_page_count_ || *stripe != stripe_key) return std::nullopt;
  std::optional<ModelPage> page(std::in_place);
  build_page(page_index, *page);
  return page;
}

}  // namespace pagestore::generator
