// The layout of WAL pages and record headers, shared by the readers and the writer.
#pragma once

#include "base/bytes.h"
#include "postgres/wal_cursor.h"
#include "postgres/wal_record.h"

namespace pagestore::postgres {

constexpr size_t kWalPageSize = 8192;
constexpr size_t kMinSegmentSize = kMiB;
constexpr size_t kMaxSegmentSize = kGiB;
// PostgreSQL cannot read a larger record.
constexpr size_t kMaxRecordSize = kGiB;

struct WalPageHeader {
  uint16_t magic = 0;
  uint16_t flags = 0;
  uint32_t timeline = 0;
  uint64_t page_lsn = 0;
  uint32_t remaining_record_size = 0;
  uint32_t padding = 0;
};

// The header of a segment's first page.
struct WalSegmentHeader {
  WalPageHeader page;
  uint64_t system_identifier = 0;
  uint32_t segment_size = 0;
  uint32_t page_size = 0;
};

// Bits of WalPageHeader::flags.
constexpr uint16_t kPageContinuesRecord = 0x1;
constexpr uint16_t kPageHasSegmentHeader = 0x2;
constexpr uint16_t kPageOverwritesContinuation = 0x8;
constexpr uint16_t kAllWalPageFlags = 0xF;

struct RecordHeader {
  uint32_t total_size = 0;
  uint32_t transaction_id = 0;
  uint64_t previous_lsn = 0;
  uint8_t info = 0;
  uint8_t resource_manager = 0;
  uint16_t padding = 0;
  uint32_t crc = 0;
};

static_assert(sizeof(WalPageHeader) == 24 && sizeof(WalSegmentHeader) == 40 &&
              sizeof(RecordHeader) == 24);

// The first byte of each header after RecordHeader is a block reference ID or one of these.
constexpr uint8_t kTopLevelTransactionHeaderId = 252;
constexpr uint8_t kOriginHeaderId = 253;
constexpr uint8_t kLongMainDataHeaderId = 254;
constexpr uint8_t kShortMainDataHeaderId = 255;

// Bits of a block reference's flag byte.
constexpr uint8_t kBlockForkMask = 0x0F;
constexpr uint8_t kBlockHasImage = 0x10;
constexpr uint8_t kBlockHasData = 0x20;
constexpr uint8_t kBlockWillInitialize = 0x40;
constexpr uint8_t kBlockHasSameRelation = 0x80;

// Bits of an image's flag byte.
constexpr uint8_t kImageHasHole = 0x01;
constexpr uint8_t kImageIsApplied = 0x02;
constexpr uint8_t kImageUsesPglz = 0x04;
constexpr uint8_t kImageUsesLz4 = 0x08;
constexpr uint8_t kImageUsesZstd = 0x10;

// Record types of the XLOG resource manager.
constexpr uint8_t kXlogShutdownCheckpoint = 0x00;
constexpr uint8_t kXlogOnlineCheckpoint = 0x10;
constexpr uint8_t kXlogSwitch = 0x40;
constexpr uint8_t kXlogBackupEnd = 0x50;
constexpr uint8_t kXlogParameterChange = 0x60;
constexpr uint8_t kXlogEndOfRecovery = 0x90;
constexpr uint8_t kXlogImageForHint = 0xA0;
constexpr uint8_t kXlogImage = 0xB0;
constexpr uint8_t kXlogOverwriteContinuation = 0xD0;

[[nodiscard]] constexpr bool is_valid_segment_size(uint32_t size) {
  return std::has_single_bit(size) && size >= kMinSegmentSize && size <= kMaxSegmentSize;
}

// Returns the size of the header of the WAL page that starts at page_lsn.
[[nodiscard]] constexpr size_t get_wal_page_header_size(Lsn page_lsn, uint32_t segment_size) {
  return (page_lsn.value & (segment_size - 1)) == 0 ? sizeof(WalSegmentHeader)
                                                    : sizeof(WalPageHeader);
}

// Returns the value of RecordHeader::crc for a whole record without page headers.
[[nodiscard]] uint32_t compute_record_crc(ByteSpan record);

// Updates cursor, which is at the aligned end of an XLOG record, with what that record changes: the
// end of a segment switch, a new timeline, a parameter, or has_imageless_hints.
void apply_xlog_record(WalCursor& cursor, uint8_t info, ByteSpan main_data,
                       std::span<const BlockReference> blocks);

}  // namespace pagestore::postgres
