#include "postgres/wal_writer.h"

#include <algorithm>

#include "base/codec.h"
#include "postgres/page.h"
#include "postgres/timestamp.h"
#include "postgres/wal_format.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kMaxBlockHeaderSize = 27;
constexpr size_t kMaxMainDataHeaderSize = 5;

template <typename T>
uint8_t* put_fixed(uint8_t* address, const std::type_identity_t<T>& value) {
  store<T>(address, value);
  return address + sizeof(T);
}

uint8_t* put_bytes(uint8_t* address, ByteSpan bytes) {
  return std::ranges::copy(bytes, address).out;
}

uint8_t* put_image_header(uint8_t* address, const BlockImage& image) {
  constexpr std::array<uint8_t, 4> kCompressionFlags{0, kImageUsesPglz, kImageUsesLz4,
                                                     kImageUsesZstd};
  const bool has_hole = image.hole_length != 0;
  address = put_fixed<uint16_t>(address, image.bytes.size());
  address = put_fixed<uint16_t>(address, has_hole ? image.hole_offset : 0);
  *address++ = (has_hole ? kImageHasHole : 0) | (image.is_applied ? kImageIsApplied : 0) |
               kCompressionFlags[static_cast<size_t>(image.compression)];
  if (!has_hole || image.compression == ImageCompression::kNone) return address;
  return put_fixed<uint16_t>(address, image.hole_length);
}

uint8_t* put_block_header(uint8_t* address, const BlockReference& block, bool has_same_relation) {
  CHECK(block.data.size() <= UINT16_MAX && block.image.bytes.size() <= UINT16_MAX);
  const bool has_image = !block.image.bytes.empty();
  *address++ = block.id;
  *address++ = static_cast<uint8_t>(block.key.fork) | (has_image ? kBlockHasImage : 0) |
               (block.data.empty() ? 0 : kBlockHasData) |
               (block.will_initialize ? kBlockWillInitialize : 0) |
               (has_same_relation ? kBlockHasSameRelation : 0);
  address = put_fixed<uint16_t>(address, block.data.size());
  if (has_image) address = put_image_header(address, block.image);
  if (!has_same_relation) address = put_fixed<RelationId>(address, block.key.relation);
  return put_fixed<BlockNumber>(address, block.key.block);
}

// Writes everything after the record header and returns the address after it.
uint8_t* put_record_body(uint8_t* address, const WalRecord& record) {
  const BlockReference* previous = nullptr;
  for (const BlockReference& block : record.blocks) {
    address = put_block_header(address, block,
                               previous != nullptr && previous->key.relation == block.key.relation);
    previous = &block;
  }
  if (record.main_data.size() > UINT8_MAX) {
    *address++ = kLongMainDataHeaderId;
    address = put_fixed<uint32_t>(address, record.main_data.size());
  } else if (!record.main_data.empty()) {
    *address++ = kShortMainDataHeaderId;
    *address++ = record.main_data.size();
  }
  for (const BlockReference& block : record.blocks) {
    address = put_bytes(put_bytes(address, block.image.bytes), block.data);
  }
  return put_bytes(address, record.main_data);
}

size_t get_max_record_size(const WalRecord& record) {
  size_t size = sizeof(RecordHeader) + kMaxMainDataHeaderSize + record.main_data.size();
  for (const BlockReference& block : record.blocks) {
    size += kMaxBlockHeaderSize + block.image.bytes.size() + block.data.size();
  }
  return size;
}

}  // namespace

WalCursor make_initial_cursor(uint64_t system_identifier, Lsn start_lsn, uint32_t segment_size) {
  CHECK(is_valid_segment_size(segment_size) && start_lsn.value % segment_size == 0);
  return {.end_lsn = start_lsn,
          .timeline = 1,
          .system_identifier = system_identifier,
          .segment_size = segment_size,
          .major_version = 15};
}

WalWriter::WalWriter(const WalCursor& cursor) : cursor_(cursor) {
  CHECK(find_wal_version(cursor.major_version) != nullptr &&
            is_valid_segment_size(cursor.segment_size),
        "major_version={} segment_size={}", cursor.major_version, cursor.segment_size);
}

Bytes make_wal_page_header(const WalCursor& cursor, Lsn page_lsn, size_t remaining_record_size) {
  const size_t header_size = get_wal_page_header_size(page_lsn, cursor.segment_size);
  const uint16_t flags = (header_size == sizeof(WalSegmentHeader) ? kPageHasSegmentHeader : 0) |
                         (remaining_record_size != 0 ? kPageContinuesRecord : 0);
  const WalSegmentHeader header{
      .page = {.magic = find_wal_version(cursor.major_version)->page_magic,
               .flags = flags,
               .timeline = cursor.timeline,
               .page_lsn = page_lsn.value,
               .remaining_record_size = static_cast<uint32_t>(remaining_record_size)},
      .system_identifier = cursor.system_identifier,
      .segment_size = cursor.segment_size,
      .page_size = kWalPageSize};
  Bytes bytes(header_size);
  std::memcpy(bytes.data(), &header, header_size);
  return bytes;
}

void WalWriter::append_page_header(size_t remaining_record_size) {
  const Bytes header = make_wal_page_header(cursor_, cursor_.end_lsn, remaining_record_size);
  chunk_.append(header);
  cursor_.end_lsn.value += header.size();
}

void WalWriter::append_across_pages(ByteSpan record) {
  while (true) {
    const size_t size =
        std::min(record.size(), kWalPageSize - cursor_.end_lsn.value % kWalPageSize);
    chunk_.append(record.first(size));
    std::fill_n(chunk_.extend(align_to_8(size) - size), align_to_8(size) - size, 0);
    cursor_.end_lsn.value += align_to_8(size);
    record = record.subspan(size);
    if (record.empty()) return;
    append_page_header(record.size());
  }
}

Lsn WalWriter::append_record(const WalRecord& record) {
  if (cursor_.end_lsn.value % kWalPageSize == 0) append_page_header(0);
  const size_t max_size = get_max_record_size(record);
  CHECK(max_size <= kMaxRecordSize, "record_size={}", max_size);
  // The record is built in place, and moved only if it crosses a page boundary.
  chunk_.reserve(chunk_.size() + max_size + sizeof(uint64_t));
  uint8_t* const start = chunk_.end();
  uint8_t* const end = put_record_body(start + sizeof(RecordHeader), record);
  store<uint64_t>(end, 0);  // Alignment padding.
  const ByteSpan bytes(start, end);
  store(start, RecordHeader{.total_size = static_cast<uint32_t>(bytes.size()),
                            .transaction_id = record.transaction_id,
                            .previous_lsn = cursor_.last_record_lsn.value,
                            .info = record.info,
                            .resource_manager = record.resource_manager});
  cursor_.last_record_crc = compute_record_crc(bytes);
  store(start + offsetof(RecordHeader, crc), cursor_.last_record_crc);
  cursor_.last_record_lsn = cursor_.end_lsn;

  if (bytes.size() <= kWalPageSize - cursor_.end_lsn.value % kWalPageSize) {
    chunk_.extend(align_to_8(bytes.size()));
    cursor_.end_lsn.value += align_to_8(bytes.size());
  } else {
    record_.clear();
    record_.append(bytes);
    append_across_pages(record_);
  }
  if (record.resource_manager == kXlogId) {
    apply_xlog_record(cursor_, record.info & kRecordTypeMask, record.main_data, record.blocks);
  }
  return cursor_.end_lsn;
}

Lsn WalWriter::append_segment_switch() {
  return append_record({.resource_manager = kXlogId, .info = kXlogSwitch});
}

Status WalWriter::append_aborted_record(Lsn end_lsn, size_t missing_size, int64_t unix_time) {
  const Lsn start_lsn = cursor_.end_lsn;
  const auto get_header_size = [this](Lsn lsn) {
    return lsn.value % kWalPageSize == 0 ? get_wal_page_header_size(lsn, cursor_.segment_size) : 0;
  };
  const auto get_page_end = [](Lsn lsn) { return lsn + (kWalPageSize - lsn.value % kWalPageSize); };
  size_t size = missing_size;
  for (Lsn lsn = start_lsn; lsn < end_lsn && size <= kMaxRecordSize; lsn = get_page_end(lsn))
    size += get_page_end(lsn) - lsn - get_header_size(lsn);
  if (end_lsn <= start_lsn || end_lsn.value % kWalPageSize != 0 || missing_size == 0 ||
      size < sizeof(RecordHeader) || size > kMaxRecordSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no record after lsn={} has missing_size={} at end_lsn={}", start_lsn,
                      missing_size, end_lsn);
  }
  Bytes header;
  append_fixed(header, RecordHeader{.total_size = static_cast<uint32_t>(size),
                                    .previous_lsn = cursor_.last_record_lsn.value});
  chunk_.reserve(chunk_.size() + (end_lsn - start_lsn) + kWalPageSize);
  for (size_t offset = 0; cursor_.end_lsn < end_lsn;) {
    if (cursor_.end_lsn.value % kWalPageSize == 0)
      append_page_header(offset == 0 ? 0 : size - offset);
    const size_t part_size = get_page_end(cursor_.end_lsn) - cursor_.end_lsn;
    uint8_t* const part = chunk_.extend(part_size);
    std::fill_n(part, part_size, 0);
    if (offset < header.size())
      std::copy_n(&header[offset], std::min(part_size, header.size() - offset), part);
    offset += part_size;
    cursor_.end_lsn.value += part_size;
  }
  const size_t flags_offset = chunk_.size() + offsetof(WalPageHeader, flags);
  append_page_header(0);
  store<uint16_t>(&chunk_[flags_offset],
                  load<uint16_t>(&chunk_[flags_offset]) | kPageOverwritesContinuation);
  Bytes main_data;
  append_fixed(main_data, start_lsn + get_header_size(start_lsn));
  append_fixed(main_data, make_timestamp(unix_time));
  append_record(
      {.resource_manager = kXlogId, .info = kXlogOverwriteContinuation, .main_data = main_data});
  return {};
}

Bytes WalWriter::take_chunk() {
  Bytes chunk = std::move(chunk_);
  chunk_ = Bytes();
  chunk_.reserve(std::min(chunk.size() + chunk.size() / 8, kMiB));
  return chunk;
}

BlockImage make_block_image(const Page& page, bool has_standard_layout, Bytes& storage) {
  const auto lower = load<uint16_t>(&page[kPageLowerOffset]);
  const auto upper = load<uint16_t>(&page[kPageUpperOffset]);
  BlockImage image{.is_applied = true};
  if (has_standard_layout && lower >= kPageHeaderSize && lower < upper && upper <= kPageSize) {
    image.hole_offset = lower;
    image.hole_length = upper - lower;
  }
  storage.clear();
  storage.append(ByteSpan(page).first(image.hole_offset));
  storage.append(ByteSpan(page).subspan(image.hole_offset + image.hole_length));
  image.bytes = storage;
  return image;
}

}  // namespace pagestore::postgres
