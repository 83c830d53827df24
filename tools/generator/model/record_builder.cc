#include "tools/generator/model/record_builder.h"

#include "protocol/log_entry.h"

namespace pagestore::generator {
namespace {

constexpr size_t kRecordHeaderBytes = 24;
constexpr size_t kMainDataHeaderBytes = 2;
constexpr size_t kBlockHeaderBytes = 8;
constexpr size_t kImageHeaderBytes = 5;

}  // namespace

RecordBuilder::RecordBuilder(const ComputeOptions& options)
    : emits_digests_(options.emits_digests),
      checkpoint_interval_bytes_((options.checkpoint_interval_bytes + options.partition_count - 1) /
                                 options.partition_count) {}

void RecordBuilder::begin_record(ResourceManager resource_manager, uint8_t info,
                                 uint32_t transaction_id) {
  finished_bytes_ = get_total_bytes();
  record_bytes_ = kRecordHeaderBytes + kMainDataHeaderBytes;
  slice_.records.push_back({.transaction_id = transaction_id,
                            .resource_manager = static_cast<uint8_t>(resource_manager),
                            .info = info,
                            .main_data = {.offset = static_cast<uint32_t>(slice_.payload.size())}});
  section_ = &slice_.records.back().main_data;
}

void RecordBuilder::count_block_header() {
  record_bytes_ +=
      kBlockHeaderBytes + (slice_.records.back().block_count == 0 ? sizeof(RelationId) : 0);
}

DraftBlock& RecordBuilder::add_draft(uint8_t target, const ModelPage& page) {
  ++slice_.records.back().block_count;
  DraftBlock& block = slice_.blocks.emplace_back();
  block.key = page.key;
  block.slot = page.slot;
  block.target = target;
  block.data.offset = slice_.payload.size();
  return block;
}

DraftBlock& RecordBuilder::add_target(uint8_t target, ModelPage& page) {
  DraftBlock& block = add_draft(target, page);
  block.is_new = !page.is_logged;
  block.has_digests = emits_digests_;
  page.is_logged = true;
  page.is_digest_current = false;
  if (emits_digests_) {
    block.digests.before = block.is_new ? get_zero_page_digest() : page.digest;
    block.digests.after = page.get_digest();
  }
  return block;
}

bool RecordBuilder::add_block(uint8_t id, ModelPage& page, BlockUse use) {
  count_block_header();
  DraftBlock& block = add_target(id, page);
  section_ = &block.data;
  if (use == BlockUse::kChangeWithoutLsn) return false;

  const uint64_t checkpoint_number =
      checkpoint_interval_bytes_ == 0 ? 0 : finished_bytes_ / checkpoint_interval_bytes_ + 1;
  block.sets_lsn = true;
  block.will_initialize = use == BlockUse::kInitialize;
  block.has_image = use == BlockUse::kImage ||
                    (use == BlockUse::kChange && page.checkpoint_number != checkpoint_number);
  page.checkpoint_number = checkpoint_number;
  if (block.has_image) append_image(block, page);
  return block.has_image;
}

void RecordBuilder::add_static_image(uint8_t id, const ModelPage& page) {
  count_block_header();
  DraftBlock& block = add_draft(id, page);
  block.is_new = block.sets_lsn = block.has_image = true;
  section_ = &block.data;
  append_image(block, page);
}

void RecordBuilder::append_image(DraftBlock& block, const ModelPage& page) {
  if (page.key.fork == Fork::kMain && page.get_upper() > page.get_lower()) {
    block.hole_offset = page.get_lower();
    block.hole_length = page.get_upper() - page.get_lower();
  }
  append_bytes(ByteSpan(page.bytes).first(block.hole_offset));
  append_bytes(ByteSpan(page.bytes).subspan(block.hole_offset + block.hole_length));
  record_bytes_ += kImageHeaderBytes;
  section_ = nullptr;
}

void RecordBuilder::add_vm_clear(uint8_t clear_index, ModelPage& page) {
  add_target(RecordDigest::kFirstVmClearTarget + clear_index, page);
  section_ = nullptr;
}

Slice RecordBuilder::take_slice() {
  section_ = nullptr;
  Slice slice = std::exchange(slice_, {});
  slice_.records.reserve(slice.records.size() * 5 / 4);
  slice_.blocks.reserve(slice.blocks.size() * 5 / 4);
  slice_.payload.reserve(slice.payload.size() * 5 / 4);
  return slice;
}

}  // namespace pagestore::generator
