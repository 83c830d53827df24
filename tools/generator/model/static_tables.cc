#include "tools/generator/model/static_tables.h"

#include <algorithm>

#include "tools/generator/model/heap_tuple.h"

namespace pagestore::generator {
namespace {

constexpr uint64_t kPagesPerRecord = 32;  // The most block references of one WAL record.
constexpr uint64_t kPagesPerTable = uint64_t{1} << 22;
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
  for (uint64_t first_index = 0; first_index < page_count_; first_index += kPagesPerTable) {
    Relation& relation = session.create_relation();
    relation.static_block_count = std::min(kPagesPerTable, page_count_ - first_index);
    relation_ids_.push_back(relation.id);
  }
  if (page_count_ > 0) scratch_page_ = std::make_unique<ModelPage>();
}

void StaticTables::build_page(uint64_t page_index, ModelPage& page) const {
  const ComputeOptions& options = session_.options;
  if (page.get_lower() == 0) {
    page.initialize();
    page.allocate_item(1, options.static_row_bytes);
  }
  page.key = {relation_ids_[page_index / kPagesPerTable], Fork::kMain,
              static_cast<BlockNumber>(page_index % kPagesPerTable)};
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
  for (uint8_t block_id = 0; block_id < count; ++block_id) {
    build_page(logged_page_count_++, *scratch_page_);
    session_.builder.add_static_image(block_id, *scratch_page_);
  }
}

DraftProbe StaticTables::choose_probe() {
  build_page(session_.random.draw_below(page_count_), *scratch_page_);
  return {{scratch_page_->key, scratch_page_->get_digest()}, scratch_page_->slot};
}

std::optional<ModelPage> StaticTables::find_page(const PageKey& key) const {
  const uint64_t table_index =
      std::ranges::find(relation_ids_, key.relation) - relation_ids_.begin();
  const uint64_t page_index = table_index * kPagesPerTable + key.block;
  if (key.fork != Fork::kMain || key.block >= kPagesPerTable || page_index >= logged_page_count_) {
    return std::nullopt;
  }
  std::optional<ModelPage> page(std::in_place);
  build_page(page_index, *page);
  return page;
}

}  // namespace pagestore::generator
