// The resumable parser of a raw WAL stream, under WalDecoder and WalChunker.
#pragma once

#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "postgres/record_assembler.h"
#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres {

[[nodiscard]] inline bool is_all_zeros(ByteSpan bytes) {
  return std::ranges::all_of(bytes, [](uint8_t byte) { return byte == 0; });
}

// Returns the cause if header is not of the bound cursor's cluster, or else an empty string.
[[nodiscard]] std::string find_identity_mismatch(const WalCursor& cursor,
                                                 const WalSegmentHeader& header);

// Precedes each record in an abridged chunk.
struct RecordLocation {
  Lsn start_lsn;
  Lsn end_lsn;            // Without the padding of a segment switch.
  uint32_t timeline = 0;  // Of the page on which the record ends.
  uint32_t kept_size = 0;
};
static_assert(sizeof(RecordLocation) == 24);

// Visits each input byte once, however the input is divided. Copies only the records that cross a
// page boundary.
class RecordReader {
 public:
  enum class Outcome {
    kRecord,
    kNeedsMoreBytes,  // read_record continues after set_input.
    kEndOfWal,        // Zeros or a recycled page.
    kInvalid,
  };

  explicit RecordReader(WalDecoder::CrcCheck crc_check) : crc_check_(crc_check) {}

  // Discards all state and input.
  void start_stream(const WalCursor& cursor);

  // input holds the stream from get_cursor().end_lsn onwards.
  void set_input(ByteSpan input) {
    input_ = input;
    input_lsn_ = cursor_.end_lsn;
  }

  // input holds get_unread() and the bytes after it.
  void continue_input(ByteSpan input) {
    input_ = input;
    input_lsn_ = position_;
  }

  // As in WalDecoder.
  void skip_large_state_effects() { skips_large_state_effects_ = true; }

  [[nodiscard]] Outcome read_record();
  // Reads the result of get_record_location and get_record_bytes of another reader. The cursor
  // must be bound.
  [[nodiscard]] Outcome read_abridged_record(const RecordLocation& location, ByteSpan bytes);

  // Frees the memory of the last record if it is large, which invalidates its spans and effects.
  void release_large_record() {
    if (std::exchange(record_bytes_, {}).size() < kMinLargeRecordSize) [[likely]]
      return;
    fragments_.start_record(0, cursor_.major_version);
    decoded_.effects = {};
  }

  // Returns the input that is still needed after Outcome::kNeedsMoreBytes.
  [[nodiscard]] ByteSpan get_unread() const { return input_.subspan(position_ - input_lsn_); }
  [[nodiscard]] Lsn get_unread_lsn() const { return position_; }
  // Returns the number of bytes that the current record still lacks, without page headers.
  [[nodiscard]] size_t get_missing_size() const { return missing_size_; }
  // Returns the number of bytes that are kept of a record that crosses a page boundary.
  [[nodiscard]] size_t get_fragment_size() const { return fragments_.get_bytes().size(); }

  // Returns the record after Outcome::kRecord. It borrows from the input or from this object.
  [[nodiscard]] const DecodedRecord& get_record() const { return decoded_; }
  [[nodiscard]] ByteSpan get_record_bytes() const { return record_bytes_; }
  [[nodiscard]] RecordLocation get_record_location() const {
    return {get_record_lsn(), record_end_lsn_, page_timeline_,
            static_cast<uint32_t>(record_bytes_.size())};
  }
  // Returns kInvalidWal with the LSN and the cause after Outcome::kEndOfWal or Outcome::kInvalid.
  [[nodiscard]] const Error& get_error() const { return error_; }
  // Returns true if that error is in the content of a complete record with a valid CRC.
  [[nodiscard]] bool has_refused_record() const { return has_refused_record_; }
  // Returns the cursor after the last record.
  [[nodiscard]] const WalCursor& get_cursor() const { return cursor_; }
  // Returns the number of input bytes up to the aligned end of the last record.
  [[nodiscard]] size_t get_consumed_size() const { return record_end_lsn_ - input_lsn_; }
  // Returns the number of padding bytes after the last record, which only a segment switch has.
  [[nodiscard]] size_t get_padding_size() const { return cursor_.end_lsn - record_end_lsn_; }
  // Returns true if the last record was a segment switch; the input must then be replaced.
  [[nodiscard]] bool has_switched_segment() const {
    return decoded_.record.resource_manager == kXlogId && decoded_.record.info == kXlogSwitch;
  }

 private:
  static constexpr size_t kMinLargeRecordSize = 64 * kKiB;

  // The steps of read_record return nullopt to continue, or the outcome that stops it.
  using Stop = std::optional<Outcome>;

  [[nodiscard]] size_t get_page_remainder() const {
    return kWalPageSize - position_.value % kWalPageSize;
  }
  [[nodiscard]] Lsn get_record_lsn() const { return decoded_.record.start_lsn; }
  Stop start_reading();
  Stop bind_cursor();
  Stop check_page_header(const WalPageHeader& header);
  Stop read_page_header();
  Stop check_continuation(const WalPageHeader& header);
  Stop read_record_start();
  Stop check_link(const RecordHeader& header);
  Stop read_fragment();
  Stop check_crc(ByteSpan bytes, uint32_t computed_crc);
  Outcome finish_record(ByteSpan bytes);
  [[gnu::cold]] Outcome report(Outcome outcome, Lsn lsn, std::string_view cause);

  WalDecoder::CrcCheck crc_check_;
  bool skips_large_state_effects_ = false;
  WalCursor cursor_;
  const WalVersion* version_ = nullptr;  // nullptr until start_reading succeeds.
  ByteSpan input_;
  Lsn input_lsn_;
  Lsn position_;  // The next byte to read.
  Lsn record_end_lsn_;
  uint32_t page_timeline_ = 0;

  // A record that crosses a page boundary.
  RecordAssembler fragments_;
  size_t missing_size_ = 0;
  // The fragments belong to a record that started before an unbound cursor's first segment.
  bool skips_fragments_ = false;

  std::array<BlockReference, kMaxBlockReferences> blocks_;
  ByteSpan record_bytes_;
  DecodedRecord decoded_;
  Error error_;
  bool has_refused_record_ = false;
};

}  // namespace pagestore::postgres
