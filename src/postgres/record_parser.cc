#include "postgres/record_parser.h"

#include "base/codec.h"
#include "postgres/store_record.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr uint8_t kFirstCustomResourceManager = 128;

// The payload sizes of a reference. Payloads follow all headers.
struct PayloadSizes {
  uint16_t image_size;
  uint16_t data_size;
};

const char* parse_image_header(ByteReader& reader, BlockImage& image, uint16_t& image_size) {
  image_size = reader.read_fixed<uint16_t>();
  image.hole_offset = reader.read_fixed<uint16_t>();
  const auto flags = reader.read_fixed<uint8_t>();
  const bool has_hole = (flags & kImageHasHole) != 0;
  image.is_applied = (flags & kImageIsApplied) != 0;
  switch (flags & ~(kImageHasHole | kImageIsApplied)) {
    case 0:
      image.compression = ImageCompression::kNone;
      break;
    case kImageUsesPglz:
      image.compression = ImageCompression::kPglz;
      break;
    case kImageUsesLz4:
      image.compression = ImageCompression::kLz4;
      break;
    case kImageUsesZstd:
      image.compression = ImageCompression::kZstd;
      break;
    default:
      return "unknown image compression";
  }
  if (image_size == 0 || image_size > kPageSize) return "image size is not within 1 to 8192";
  if (image.compression == ImageCompression::kNone) {
    image.hole_length = kPageSize - image_size;
  } else if (has_hole) {
    image.hole_length = reader.read_fixed<uint16_t>();
  }
  if (has_hole != (image.hole_length != 0) || has_hole != (image.hole_offset != 0) ||
      image.hole_offset + image.hole_length > kPageSize) {
    return "image hole is inconsistent with the image flags or the page size";
  }
  return nullptr;
}

// previous is the preceding reference of the record, or nullptr.
const char* parse_block_header(ByteReader& reader, const BlockReference* previous,
                               BlockReference& block, PayloadSizes& sizes) {
  const auto flags = reader.read_fixed<uint8_t>();
  sizes = {.image_size = 0, .data_size = reader.read_fixed<uint16_t>()};
  if (((flags & kBlockHasData) != 0) != (sizes.data_size != 0)) {
    return "block data size is inconsistent with the block flags";
  }
  if ((flags & kBlockForkMask) >= kAllForks.size()) return "unknown fork number";
  block.key.fork = static_cast<Fork>(flags & kBlockForkMask);
  block.will_initialize = (flags & kBlockWillInitialize) != 0;
  block.image = {};
  if ((flags & kBlockHasImage) != 0) {
    if (const char* defect = parse_image_header(reader, block.image, sizes.image_size)) {
      return defect;
    }
  }
  if ((flags & kBlockHasSameRelation) == 0) {
    block.key.relation = reader.read_fixed<RelationId>();
  } else if (previous != nullptr) {
    block.key.relation = previous->key.relation;
  } else {
    return "first block reference has no relation";
  }
  block.key.block = reader.read_fixed<BlockNumber>();
  return block.key.is_size_key() ? "invalid block number" : nullptr;
}

bool has_duplicate_pages(std::span<const BlockReference> blocks) {
  for (size_t index = 1; index < blocks.size(); ++index) {
    for (const BlockReference& earlier : blocks.first(index)) {
      if (earlier.key == blocks[index].key) return true;
    }
  }
  return false;
}

void clear_effects(RecordEffects& effects) {
  effects.blocks.clear();
  effects.vm_clears.clear();
  effects.fsm_candidate.reset();
  effects.created_fork.reset();
  effects.truncation.reset();
  effects.directory_copy.reset();
  effects.dropped_relations.clear();
  effects.dropped_directories.clear();
  if (effects.state.is_empty()) return;
  effects.state.changes.clear();
  effects.state.operands.clear();
  effects.state.creates_relation = false;
  effects.state.dropped_relation.reset();
}

void collect_block_effects(const ResourceManager& manager, const WalRecord& record,
                           RecordEffects& effects) {
  for (size_t index = 0; index < record.blocks.size(); ++index) {
    const BlockReference& block = record.blocks[index];
    const ReferenceKind kind =
        block.image.is_applied ? ReferenceKind::kInitialized
                               : classify_reference(manager, record.info, record.main_data, block);
    if (kind == ReferenceKind::kUnchanged) continue;
    // Filled in place: copying a temporary would load bytes that were just stored one by one.
    BlockEffect& effect = effects.blocks.emplace_back();
    effect.block_index = index;
    effect.is_base = kind == ReferenceKind::kInitialized;
    effect.extends_fork = kind != ReferenceKind::kOrdinary;
  }
}

}  // namespace

const char* parse_record(ByteSpan bytes, std::array<BlockReference, kMaxBlockReferences>& blocks,
                         WalRecord& record, size_t omitted_size) {
  ByteReader reader(bytes);
  const auto header = reader.read_fixed<RecordHeader>();
  record.transaction_id = header.transaction_id;
  record.resource_manager = header.resource_manager;
  record.info = header.info & kRecordTypeMask;
  record.origin_id = 0;

  std::array<PayloadSizes, kMaxBlockReferences> sizes;
  size_t block_count = 0;
  size_t payload_size = 0;
  size_t main_data_size = 0;
  while (!reader.is_at_end() && reader.get_remaining().size() + omitted_size > payload_size) {
    const auto id = reader.read_fixed<uint8_t>();
    if (id < kMaxBlockReferences) {
      const BlockReference* previous = block_count == 0 ? nullptr : &blocks[block_count - 1];
      if (previous != nullptr && id <= previous->id) return "block reference IDs are not ascending";
      blocks[block_count].id = id;
      PayloadSizes& size = sizes[block_count];
      if (const char* defect = parse_block_header(reader, previous, blocks[block_count], size)) {
        return defect;
      }
      payload_size += size.image_size + size.data_size;
      ++block_count;
    } else if (id == kShortMainDataHeaderId || id == kLongMainDataHeaderId) {
      main_data_size = id == kShortMainDataHeaderId ? reader.read_fixed<uint8_t>()
                                                    : reader.read_fixed<uint32_t>();
      break;
    } else if (id == kOriginHeaderId) {
      record.origin_id = reader.read_fixed<uint16_t>();
    } else if (id == kTopLevelTransactionHeaderId) {
      std::ignore = reader.read_fixed<uint32_t>();
    } else {
      return "invalid block reference ID";
    }
  }
  if (reader.has_failed() || omitted_size > main_data_size ||
      reader.get_remaining().size() + omitted_size != payload_size + main_data_size) {
    return "payload sizes do not add up to the record size";
  }
  for (size_t index = 0; index < block_count; ++index) {
    blocks[index].image.bytes = reader.read_bytes(sizes[index].image_size);
    blocks[index].data = reader.read_bytes(sizes[index].data_size);
  }
  record.main_data = reader.get_remaining();
  record.blocks = std::span(blocks).first(block_count);
  unwrap_store_record(record);
  return has_duplicate_pages(record.blocks) ? "two block references name the same page" : nullptr;
}

const char* derive_effects(const WalVersion& version, const WalRecord& record,
                           RecordEffects& effects) {
  const ResourceManager* manager = version.find_manager(record.resource_manager);
  if (manager == nullptr) {
    return record.resource_manager >= kFirstCustomResourceManager
               ? "custom resource managers are not supported"
               : "unknown resource manager";
  }
  if (manager->get_type_name(record.info).empty()) return "unknown record type";
  if (manager->redo == nullptr && !record.blocks.empty()) return "unexpected block reference";
  if (manager->find_record_defect != nullptr) {
    if (const char* defect = manager->find_record_defect(record)) return defect;
  }
  clear_effects(effects);
  collect_block_effects(*manager, record, effects);
  return manager->collect_effects == nullptr ? nullptr : manager->collect_effects(record, effects);
}

}  // namespace pagestore::postgres
