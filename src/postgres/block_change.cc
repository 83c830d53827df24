// README.md describes the stored form.
#include "postgres/block_change.h"

#include <algorithm>

#include "base/codec.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres {
namespace {

// Bits of the first byte.
constexpr uint8_t kCompressionMask = 0x03;
constexpr uint8_t kIsImageApplied = 0x08;
constexpr uint8_t kWillInitialize = 0x10;
constexpr uint8_t kHasHintLogging = 0x20;
constexpr uint8_t kHasOtherTags = 0x40;
constexpr uint8_t kHasMajorVersion = 0x80;

// The major version of an encoding without kHasMajorVersion.
constexpr uint16_t kImplicitMajorVersion = 15;

// The 16-bit type field holds the high half of info, the resource manager and the reference ID.
constexpr int kResourceManagerShift = 6;
constexpr int kInfoShift = 8;
constexpr uint16_t kSixBitMask = 0x3F;

constexpr size_t kMaxFixedFieldSize = 32;
constexpr size_t kMaxTagSize = 6;

// Redo never reads the data of a block whose image it applies.
ByteSpan get_needed_data(const BlockReference& block) {
  return block.image.is_applied ? ByteSpan() : block.data;
}

ByteSpan get_needed_main_data(const WalRecord& record) {
  return record.main_data.first(std::min(record.main_data.size(), kMaxUsedMainDataSize));
}

// An XLOG record has up to 32 independent page images, whose tags would make its size quadratic.
bool needs_other_tags(const WalRecord& record) {
  return record.blocks.size() > 1 && record.resource_manager != kXlogId;
}

// Fills the element in place: copying a temporary would load bytes that were just stored
// separately.
void add_tag(BlockChange& change, const BlockReference& block) {
  BlockTag& tag = change.tags.emplace_back();
  tag.id = block.id;
  tag.block = block.key.block;
}

// std::ranges::copy compiles to a loop here, which is slower than memcpy for tens of bytes.
uint8_t* put_bytes(uint8_t* address, ByteSpan bytes) {
  if (!bytes.empty()) std::memcpy(address, bytes.data(), bytes.size());
  return address + bytes.size();
}

uint8_t* put_sized_bytes(uint8_t* address, ByteSpan bytes) {
  return put_bytes(store_varint(address, bytes.size()), bytes);
}

template <typename T>
T read_bounded_varint(ByteReader& reader) {
  const uint64_t value = reader.read_varint();
  if (value > std::numeric_limits<T>::max()) reader.set_failed();
  return static_cast<T>(value);
}

uint8_t make_flags(const WalCursor& cursor, const WalRecord& record, const BlockReference& block) {
  return static_cast<uint8_t>(block.image.compression) |
         (block.image.bytes.empty() ? 0 : kHasImage) |
         (block.image.is_applied ? kIsImageApplied : 0) |
         (block.will_initialize ? kWillInitialize : 0) |
         (cursor.hint_logging == HintLogging::kOn ? kHasHintLogging : 0) |
         (needs_other_tags(record) ? kHasOtherTags : 0) |
         (cursor.major_version != kImplicitMajorVersion ? kHasMajorVersion : 0);
}

void read_other_tags(ByteReader& reader, BlockChange& change) {
  const size_t tag_count = reader.read_fixed<uint8_t>();
  if (tag_count >= kMaxBlockReferences) reader.set_failed();
  for (size_t index = 0; index < tag_count && !reader.has_failed(); ++index) {
    const BlockTag tag{reader.read_fixed<uint8_t>(), read_bounded_varint<BlockNumber>(reader)};
    change.tags.insert(tag.id < change.block.id ? change.tags.end() - 1 : change.tags.end(), tag);
  }
}

uint16_t read_major_version(ByteReader& reader, uint8_t flags) {
  return (flags & kHasMajorVersion) != 0 ? read_bounded_varint<uint16_t>(reader)
                                         : kImplicitMajorVersion;
}

[[gnu::flatten]] void read_change(ByteReader& reader, BlockChange& change) {
  const auto flags = reader.read_fixed<uint8_t>();
  const auto type = reader.read_fixed<uint16_t>();
  change.has_hint_logging = (flags & kHasHintLogging) != 0;
  change.major_version = read_major_version(reader, flags);
  change.info = type >> kInfoShift & 0xF0;
  change.resource_manager = type >> kResourceManagerShift & kSixBitMask;
  change.transaction_id = read_bounded_varint<uint32_t>(reader);
  BlockReference& block = change.block;
  block.id = type & kSixBitMask;
  block.will_initialize = (flags & kWillInitialize) != 0;
  add_tag(change, block);
  if ((flags & kHasOtherTags) != 0) read_other_tags(reader, change);
  change.main_data = reader.read_bytes(reader.read_varint());
  if ((flags & kHasImage) != 0) {
    block.image.compression = static_cast<ImageCompression>(flags & kCompressionMask);
    block.image.is_applied = (flags & kIsImageApplied) != 0;
    change.has_imageless_hints = reader.read_fixed<uint8_t>() != 0;
    block.image.hole_offset = read_bounded_varint<uint16_t>(reader);
    block.image.hole_length = read_bounded_varint<uint16_t>(reader);
    block.image.bytes = reader.read_bytes(reader.read_varint());
  }
  block.data = reader.get_remaining();
}

}  // namespace

BlockChange make_block_change(const WalCursor& cursor, const WalRecord& record,
                              size_t block_index) {
  BlockChange change{.major_version = cursor.major_version,
                     .has_hint_logging = cursor.hint_logging == HintLogging::kOn,
                     .has_imageless_hints = cursor.has_imageless_hints,
                     .end_lsn = record.end_lsn,
                     .transaction_id = record.transaction_id,
                     .resource_manager = record.resource_manager,
                     .info = record.info,
                     .main_data = get_needed_main_data(record),
                     .block = record.blocks[block_index]};
  change.block.data = get_needed_data(change.block);
  for (const BlockReference& block : record.blocks) {
    if (block.id == change.block.id || needs_other_tags(record)) add_tag(change, block);
  }
  return change;
}

size_t get_max_change_size(const WalRecord& record, size_t block_index) {
  const BlockReference& block = record.blocks[block_index];
  return kMaxFixedFieldSize + record.blocks.size() * kMaxTagSize +
         get_needed_main_data(record).size() + block.image.bytes.size() + block.data.size();
}

ByteSpan append_block_change(Bytes& output, const WalCursor& cursor, const WalRecord& record,
                             size_t block_index) {
  const BlockReference& block = record.blocks[block_index];
  const ByteSpan data = get_needed_data(block);
  output.reserve(output.size() + get_max_change_size(record, block_index));
  uint8_t* const start = output.end();
  uint8_t* address = start;
  const uint8_t flags = make_flags(cursor, record, block);
  *address++ = flags;
  store<uint16_t>(address, (record.info & 0xF0) << kInfoShift |
                               record.resource_manager << kResourceManagerShift | block.id);
  address += sizeof(uint16_t);
  if ((flags & kHasMajorVersion) != 0) address = store_varint(address, cursor.major_version);
  address = store_varint(address, record.transaction_id);
  if ((flags & kHasOtherTags) != 0) {
    *address++ = record.blocks.size() - 1;
    for (const BlockReference& other : record.blocks) {
      if (&other == &block) continue;
      *address++ = other.id;
      address = store_varint(address, other.key.block);
    }
  }
  address = put_sized_bytes(address, get_needed_main_data(record));
  if ((flags & kHasImage) != 0) {
    *address++ = cursor.has_imageless_hints ? 1 : 0;
    address = store_varint(store_varint(address, block.image.hole_offset), block.image.hole_length);
    address = put_sized_bytes(address, block.image.bytes);
  }
  address = put_bytes(address, data);
  output.resize(address - output.data());
  return {start, address};
}

bool can_update_fsm(ByteSpan bytes) {
  ByteReader reader(bytes);
  const auto flags = reader.read_fixed<uint8_t>();
  const auto type = reader.read_fixed<uint16_t>();
  const WalVersion* const version = find_wal_version(read_major_version(reader, flags));
  if (version == nullptr || reader.has_failed()) return false;
  const ResourceManager* const manager =
      version->find_manager(type >> kResourceManagerShift & kSixBitMask);
  return manager != nullptr && manager->can_update_fsm != nullptr &&
         manager->can_update_fsm(type >> kInfoShift & kRecordTypeMask, type & kSixBitMask);
}

Result<BlockChange> decode_block_change(ByteSpan bytes, const PageKey& key, Lsn end_lsn) {
  Result<BlockChange> change(tl::in_place);
  change->end_lsn = end_lsn;
  change->block.key = key;
  ByteReader reader(bytes);
  read_change(reader, *change);
  if (reader.has_failed()) [[unlikely]] {
    change = make_error(ErrorCode::kCorruption,
                        "malformed block change: key={} end_lsn={} byte_count={}", key, end_lsn,
                        bytes.size());
  }
  return change;
}

}  // namespace pagestore::postgres
