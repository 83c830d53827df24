#include "tools/generator/model/session.h"

#include "tools/generator/model/map_model.h"

namespace pagestore::generator {
namespace {

constexpr uint32_t kFirstTransactionId = 1024;
constexpr uint8_t kChangesFilesFlag = 0x01;

}  // namespace

Session::Session(const ComputeOptions& options, uint32_t partition_index)
    : options(options),
      random(options.seed, partition_index),
      catalog(partition_index, options.partition_count),
      builder(options),
      transaction_id(kFirstTransactionId + partition_index) {}

void Session::commit_transaction(std::span<Relation* const> dropped_relations) {
  constexpr uint8_t kCommitInfo = 0x00;
  constexpr uint8_t kHasExtraInfoFlag = 0x80;
  constexpr uint32_t kHasRelationsFlag = 0x04;
  constexpr int64_t kFirstTimestampUs = 800'000'000'000'000;
  if (!has_written && dropped_relations.empty()) return;

  const uint8_t flags = dropped_relations.empty() ? 0 : kHasExtraInfoFlag | kChangesFilesFlag;
  builder.begin_record(ResourceManager::kTransaction, kCommitInfo | flags, transaction_id);
  builder.append_fields(kFirstTimestampUs + transaction_id);
  if (!dropped_relations.empty()) {
    builder.append_fields(kHasRelationsFlag, static_cast<uint32_t>(dropped_relations.size()));
  }
  for (Relation* relation : dropped_relations) {
    builder.append_fields(relation->id);
    catalog.drop_relation(*relation);
  }
  has_written = false;
  do {
    transaction_id += options.partition_count;
  } while (transaction_id < kFirstTransactionId);
}

Relation& Session::create_relation() {
  constexpr uint8_t kCreateInfo = 0x10;
  Relation& relation = catalog.create_relation();
  builder.begin_record(ResourceManager::kStorage, kCreateInfo | kChangesFilesFlag,
                       assign_transaction_id());
  builder.append_fields(relation.id, static_cast<uint32_t>(Fork::kMain));
  return relation;
}

void Session::truncate_heap(Relation& heap, BlockNumber block_count) {
  constexpr uint8_t kTruncateInfo = 0x20;
  constexpr uint32_t kAllForksFlags = 0x07;
  catalog.truncate_fork(heap, Fork::kMain, block_count);
  truncate_maps(catalog, heap, block_count);
  builder.begin_record(ResourceManager::kStorage, kTruncateInfo | kChangesFilesFlag,
                       assign_transaction_id());
  builder.append_fields(block_count, heap.id, kAllForksFlags);
}

void Session::begin_image_record() {
  constexpr uint8_t kImageInfo = 0xB0;
  builder.begin_record(ResourceManager::kXlog, kImageInfo);
}

void Session::log_page_image(ModelPage& page) {
  begin_image_record();
  builder.add_block(0, page, BlockUse::kImage);
}

}  // namespace pagestore::generator
