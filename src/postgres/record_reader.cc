#include "postgres/record_reader.h"

#include <algorithm>

#include "postgres/record_parser.h"
#include "postgres/state/state_decoder.h"

namespace pagestore::postgres {
namespace {

std::string describe_magic_mismatch(uint16_t magic, const WalCursor& cursor) {
  return fmt::format("unsupported or different major version: page magic={:#06X} is {}, but {}",
                     magic, describe_page_magic(magic),
                     cursor.major_version == 0
                         ? describe_supported_versions()
                         : fmt::format("the database has major_version={}", cursor.major_version));
}

}  // namespace

std::string find_identity_mismatch(const WalCursor& cursor, const WalSegmentHeader& header) {
  const WalVersion* version = find_wal_version_by_magic(header.page.magic);
  if (version == nullptr || version->major_version != cursor.major_version) {
    return describe_magic_mismatch(header.page.magic, cursor);
  }
  if (header.system_identifier != cursor.system_identifier) {
    return fmt::format("WAL is from another cluster: system_identifier={} expected={}",
                       header.system_identifier, cursor.system_identifier);
  }
  if (header.segment_size != cursor.segment_size) {
    return fmt::format("segment_size={} expected={}", header.segment_size, cursor.segment_size);
  }
  if (header.page_size != kWalPageSize) {
    return fmt::format("WAL page_size={} expected={}", header.page_size, kWalPageSize);
  }
  return {};
}

void RecordReader::start_stream(const WalCursor& cursor) {
  cursor_ = cursor;
  version_ = nullptr;
  position_ = record_end_lsn_ = cursor.end_lsn;
  missing_size_ = 0;
  skips_fragments_ = has_refused_record_ = false;
  decoded_.record = {};
  fragments_.start_record(0, cursor.major_version);
  release_large_record();
  set_input({});
}

RecordReader::Outcome RecordReader::report(Outcome outcome, Lsn lsn, std::string_view cause) {
  error_ = {ErrorCode::kInvalidWal, fmt::format("lsn={}: {}", lsn, cause)};
  return outcome;
}

RecordReader::Stop RecordReader::bind_cursor() {
  if (input_.size() < sizeof(WalSegmentHeader)) return Outcome::kNeedsMoreBytes;
  if (is_all_zeros(input_.first(sizeof(WalSegmentHeader)))) {
    return report(Outcome::kEndOfWal, {}, "first segment header is all zeros");
  }
  const auto header = load<WalSegmentHeader>(input_.data());
  const Lsn lsn{header.page.page_lsn};
  const WalVersion* version = find_wal_version_by_magic(header.page.magic);
  if (version == nullptr) {
    return report(Outcome::kInvalid, lsn, describe_magic_mismatch(header.page.magic, cursor_));
  }
  if ((header.page.flags & kPageHasSegmentHeader) == 0 ||
      !is_valid_segment_size(header.segment_size) || lsn.value % header.segment_size != 0 ||
      lsn.value == 0) {
    return report(Outcome::kInvalid, lsn, "a new stream must start with a valid segment header");
  }
  cursor_.end_lsn = position_ = input_lsn_ = record_end_lsn_ = lsn;
  cursor_.timeline = header.page.timeline;
  cursor_.system_identifier = header.system_identifier;
  cursor_.segment_size = header.segment_size;
  cursor_.major_version = version->major_version;
  skips_fragments_ = (header.page.flags & kPageContinuesRecord) != 0;
  missing_size_ = skips_fragments_ ? header.page.remaining_record_size : 0;
  return std::nullopt;
}

RecordReader::Stop RecordReader::start_reading() {
  if (cursor_.end_lsn.value == 0) {
    if (const Stop stop = bind_cursor()) return stop;
  }
  const WalVersion* version = find_wal_version(cursor_.major_version);
  // The upper bound keeps LSN arithmetic from overflowing.
  if (version == nullptr || !is_valid_segment_size(cursor_.segment_size) ||
      position_.value % 8 != 0 || position_.value > kMaxLsn.value / 2) {
    return report(Outcome::kInvalid, position_,
                  fmt::format("unsupported start position: major_version={} segment_size={}",
                              cursor_.major_version, cursor_.segment_size));
  }
  version_ = version;
  decoded_.record.major_version = version->major_version;
  page_timeline_ = cursor_.timeline;
  return std::nullopt;
}

RecordReader::Stop RecordReader::check_page_header(const WalPageHeader& header) {
  const Lsn page_lsn{header.page_lsn};
  if (is_all_zeros(get_unread().first(sizeof(header)))) {
    return report(Outcome::kEndOfWal, position_, "page header is all zeros");
  }
  if (header.magic != version_->page_magic) {
    return report(Outcome::kInvalid, position_, describe_magic_mismatch(header.magic, cursor_));
  }
  const bool starts_segment = position_.value % cursor_.segment_size == 0;
  if (starts_segment && (header.flags & kPageHasSegmentHeader) != 0) {
    const std::string mismatch =
        find_identity_mismatch(cursor_, load<WalSegmentHeader>(get_unread().data()));
    if (!mismatch.empty()) return report(Outcome::kInvalid, position_, mismatch);
  }
  if (page_lsn < position_ && (position_ - page_lsn) % cursor_.segment_size == 0) {
    return report(Outcome::kEndOfWal, position_,
                  fmt::format("page is from an older segment: page_lsn={}", page_lsn));
  }
  if (header.timeline < page_timeline_) {
    if (header.timeline == 0) {
      return report(Outcome::kInvalid, position_, "unexpected timeline=0 in a page header");
    }
    // A promotion recycles the segments that were not replayed, under their own or lower numbers.
    return report(Outcome::kEndOfWal, position_,
                  fmt::format("timeline decreases from {} to {}", page_timeline_, header.timeline));
  }
  if (page_lsn != position_) {
    return report(Outcome::kInvalid, position_,
                  fmt::format("gap or overlap in the stream: page_lsn={}", page_lsn));
  }
  if ((header.flags & ~kAllWalPageFlags) != 0 ||
      starts_segment != ((header.flags & kPageHasSegmentHeader) != 0)) {
    return report(Outcome::kInvalid, position_,
                  fmt::format("invalid page flags={:#06x}", header.flags));
  }
  return std::nullopt;
}

RecordReader::Stop RecordReader::check_continuation(const WalPageHeader& header) {
  if (missing_size_ != 0 && (header.flags & kPageOverwritesContinuation) != 0) {
    // The server crashed within the record, and resumed with a new record on this page.
    missing_size_ = 0;
    skips_fragments_ = false;
  }
  const bool continues_record = (header.flags & kPageContinuesRecord) != 0;
  const size_t stated_size = continues_record ? header.remaining_record_size : 0;
  if (stated_size == missing_size_ && continues_record == (missing_size_ != 0)) return std::nullopt;
  return report(Outcome::kInvalid, position_,
                fmt::format("torn record: page has continuation_size={} expected={}", stated_size,
                            missing_size_));
}

RecordReader::Stop RecordReader::read_page_header() {
  const size_t header_size = get_wal_page_header_size(position_, cursor_.segment_size);
  if (get_unread().size() < header_size) return Outcome::kNeedsMoreBytes;
  const auto header = load<WalPageHeader>(get_unread().data());
  if (const Stop stop = check_page_header(header)) return stop;
  if (const Stop stop = check_continuation(header)) return stop;
  page_timeline_ = header.timeline;
  position_ = position_ + header_size;
  return std::nullopt;
}

inline RecordReader::Stop RecordReader::check_link(const RecordHeader& header) {
  const Lsn previous_lsn{header.previous_lsn};
  const Lsn expected_lsn = cursor_.last_record_lsn;
  if (expected_lsn.value == 0 ? previous_lsn < get_record_lsn() : previous_lsn == expected_lsn)
      [[likely]] {
    return std::nullopt;
  }
  return report(Outcome::kInvalid, get_record_lsn(),
                fmt::format("gap or diverged history: record has previous_lsn={} expected={}",
                            previous_lsn, expected_lsn));
}

inline RecordReader::Stop RecordReader::check_crc(ByteSpan bytes, uint32_t computed_crc) {
  const auto stored_crc = load<uint32_t>(bytes.data() + offsetof(RecordHeader, crc));
  if (computed_crc == stored_crc) [[likely]]
    return std::nullopt;
  return report(Outcome::kInvalid, get_record_lsn(),
                fmt::format("torn or corrupt record: computed CRC={:#010x} stored={:#010x}",
                            computed_crc, stored_crc));
}

// Reads a record that lies within one page, or starts to collect the fragments of a longer one.
inline RecordReader::Stop RecordReader::read_record_start() {
  const ByteSpan unread = get_unread();
  const size_t page_remainder = get_page_remainder();
  if (unread.size() < std::min(page_remainder, sizeof(RecordHeader))) {
    return Outcome::kNeedsMoreBytes;
  }
  decoded_.record.start_lsn = position_;
  const size_t size = load<uint32_t>(unread.data());
  if (size < sizeof(RecordHeader) || size > kMaxRecordSize) [[unlikely]] {
    if (is_all_zeros(unread.first(std::min(page_remainder, unread.size())))) {
      return report(Outcome::kEndOfWal, position_, "zeros instead of a record");
    }
    return report(Outcome::kInvalid, position_, fmt::format("invalid record_size={}", size));
  }
  if (page_remainder >= sizeof(RecordHeader)) {
    if (const Stop stop = check_link(load<RecordHeader>(unread.data()))) return stop;
  }
  if (size > page_remainder) [[unlikely]] {
    fragments_.start_record(size, cursor_.major_version);
    missing_size_ = size;
    return std::nullopt;
  }
  if (unread.size() < align_to_8(size)) return Outcome::kNeedsMoreBytes;
  position_ = position_ + align_to_8(size);
  const ByteSpan bytes = unread.first(size);
  if (crc_check_ == WalDecoder::CrcCheck::kVerify) {
    if (const Stop stop = check_crc(bytes, compute_record_crc(bytes))) return stop;
  }
  return finish_record(bytes);
}

RecordReader::Stop RecordReader::read_fragment() {
  const size_t size = std::min(missing_size_, get_page_remainder());
  if (get_unread().size() < align_to_8(size)) return Outcome::kNeedsMoreBytes;
  if (!skips_fragments_) fragments_.append_fragment(get_unread().first(size));
  position_ = position_ + align_to_8(size);
  missing_size_ -= size;
  if (missing_size_ != 0 || std::exchange(skips_fragments_, false)) return std::nullopt;
  const ByteSpan bytes = fragments_.get_bytes();
  if (const Stop stop = check_link(load<RecordHeader>(bytes.data()))) return stop;
  if (crc_check_ == WalDecoder::CrcCheck::kVerify) {
    if (const Stop stop = check_crc(bytes, fragments_.compute_crc())) return stop;
  }
  return finish_record(bytes);
}

RecordReader::Outcome RecordReader::finish_record(ByteSpan bytes) {
  const size_t record_size = load<uint32_t>(bytes.data());
  record_bytes_ = bytes;
  WalRecord& record = decoded_.record;
  record.end_lsn = position_;
  const char* defect = parse_record(bytes, blocks_, record, record_size - bytes.size());
  if (defect == nullptr) defect = derive_effects(*version_, record, decoded_.effects);
  // Stock recovery stops at a reference beyond the end of a fork. Extending the fork makes a
  // restore read that page, and fail. Without a base backup, absent pages are normal.
  if (cursor_.consistent_lsn != Lsn{}) {
    for (BlockEffect& effect : decoded_.effects.blocks) effect.extends_fork = true;
  }
  // derive_effects has checked all that can be wrong with so large a transaction record.
  const bool skips_state_effects = bytes.size() >= kMinLargeRecordSize &&
                                   skips_large_state_effects_ &&
                                   record.resource_manager == kTransactionId;
  if (defect == nullptr && can_change_state(record.resource_manager) && !skips_state_effects) {
    defect = collect_state_effects(cursor_, record, decoded_.effects.state);
  }
  if (defect != nullptr) [[unlikely]] {
    has_refused_record_ = true;
    return report(Outcome::kInvalid, get_record_lsn(),
                  fmt::format("{}: record_type={} record_size={}", defect,
                              get_record_type_name(record), record_size));
  }
  cursor_.end_lsn = record_end_lsn_ = position_;
  cursor_.last_record_lsn = get_record_lsn();
  cursor_.last_record_crc = load<uint32_t>(bytes.data() + offsetof(RecordHeader, crc));
  cursor_.timeline = page_timeline_;
  if (record.resource_manager == kXlogId) {
    apply_xlog_record(cursor_, record.info, record.main_data, record.blocks);
    record.end_lsn = position_ = cursor_.end_lsn;
    page_timeline_ = cursor_.timeline;
  }
  return Outcome::kRecord;
}

RecordReader::Outcome RecordReader::read_abridged_record(const RecordLocation& location,
                                                         ByteSpan bytes) {
  if (version_ == nullptr) {
    if (const Stop stop = start_reading()) return *stop;
  }
  if (bytes.size() < sizeof(RecordHeader)) {
    return report(Outcome::kInvalid, cursor_.end_lsn, "abridged chunk ends within a record");
  }
  decoded_.record.start_lsn = location.start_lsn;
  position_ = location.end_lsn;
  page_timeline_ = location.timeline;
  if (const Stop stop = check_link(load<RecordHeader>(bytes.data()))) return *stop;
  return finish_record(bytes);
}

RecordReader::Outcome RecordReader::read_record() {
  if (version_ == nullptr) [[unlikely]] {
    if (const Stop stop = start_reading()) return *stop;
  }
  while (true) {
    if (position_.value % kWalPageSize == 0) [[unlikely]] {
      if (const Stop stop = read_page_header()) return *stop;
    }
    if (const Stop stop = missing_size_ == 0 ? read_record_start() : read_fragment()) return *stop;
  }
}

}  // namespace pagestore::postgres
