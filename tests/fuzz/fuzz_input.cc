#include "tests/fuzz/fuzz_input.h"

#include <algorithm>

#include "postgres/wal_format.h"
#include "postgres/wal_version.h"
#include "postgres/wal_writer.h"

namespace pagestore::fuzz {
namespace {

using namespace postgres;

constexpr size_t kSegmentSize = kMinSegmentSize;
constexpr Lsn kSegmentLsn{2 * kSegmentSize};

// WalWriter takes parsed records, so it cannot write malformed ones.
class StreamBuilder {
 public:
  explicit StreamBuilder(const WalCursor& cursor) : cursor_(cursor) {}

  [[nodiscard]] Lsn get_position() const { return cursor_.end_lsn + bytes_.size(); }
  [[nodiscard]] Bytes take_bytes() { return std::move(bytes_); }

  void append_record(Bytes record) {
    if (get_page_offset() == 0) append_page_header(0);
    auto header = load<RecordHeader>(record.data());
    header.total_size = record.size();
    header.previous_lsn = std::exchange(cursor_.last_record_lsn, get_position()).value;
    store(record.data(), header);
    store(record.data() + offsetof(RecordHeader, crc), compute_record_crc(record));
    for (ByteSpan remaining = record; !remaining.empty();) {
      if (get_page_offset() == 0) append_page_header(remaining.size());
      const size_t size = std::min(remaining.size(), kWalPageSize - get_page_offset());
      bytes_.append(remaining.first(size));
      remaining = remaining.subspan(size);
    }
    const bool is_switch =
        header.resource_manager == kXlogId && (header.info & kRecordTypeMask) == kXlogSwitch;
    const size_t padding_size = (0 - get_position().value) % (is_switch ? kSegmentSize : 8);
    std::memset(bytes_.extend(padding_size), 0, padding_size);
  }

 private:
  [[nodiscard]] size_t get_page_offset() const { return get_position().value % kWalPageSize; }

  void append_page_header(uint32_t remaining_record_size) {
    const size_t size = get_wal_page_header_size(get_position(), kSegmentSize);
    WalSegmentHeader header{.page = {.magic = find_wal_version(cursor_.major_version)->page_magic,
                                     .timeline = cursor_.timeline,
                                     .page_lsn = get_position().value,
                                     .remaining_record_size = remaining_record_size},
                            .system_identifier = cursor_.system_identifier,
                            .segment_size = kSegmentSize,
                            .page_size = kWalPageSize};
    if (remaining_record_size != 0) header.page.flags |= kPageContinuesRecord;
    if (size == sizeof(header)) header.page.flags |= kPageHasSegmentHeader;
    std::memcpy(bytes_.extend(size), &header, size);
  }

  WalCursor cursor_;
  Bytes bytes_;
};

}  // namespace

WalStream build_wal_stream(const WalInput& input, ByteSpan records) {
  WalCursor cursor = make_initial_cursor(1, kSegmentLsn, kSegmentSize);
  cursor.major_version = kOldestMajorVersion + input.version_index % kVersionLayouts.size();
  cursor.end_lsn = kSegmentLsn - input.leading_word_count * uint64_t{8};
  StreamBuilder builder(cursor);
  // The bound on the position limits the padding that segment switches add.
  while (records.size() >= sizeof(RecordHeader) &&
         builder.get_position() < kSegmentLsn + kSegmentSize) {
    const size_t size =
        std::clamp<size_t>(load<uint32_t>(records.data()), sizeof(RecordHeader), records.size());
    builder.append_record(Bytes(records.first(size)));
    records = records.subspan(size);
  }
  Bytes bytes = builder.take_bytes();
  bytes.resize(bytes.size() - std::min<size_t>(bytes.size(), input.removed_byte_count));
  for (const WalInput::BitFlip& flip : input.bit_flips) {
    size_t offset = flip.offset;
    if (flip.page_header_number != 0) {
      offset = (0 - cursor.end_lsn.value) % kWalPageSize +
               (flip.page_header_number - 1) % 2 * kWalPageSize + offset % sizeof(WalSegmentHeader);
    }
    if (offset < bytes.size()) bytes[offset] ^= flip.mask;
  }
  return {input.leading_word_count == 0 ? WalCursor{} : cursor, std::move(bytes)};
}

}  // namespace pagestore::fuzz
