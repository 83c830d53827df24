// The resumable parser of a raw WAL stream, under WalDecoder and WalChunker.
#pragma once

#include <array>
#include <string>

#include "postgres/wal_decoder.h"
#include "postgres/wal_format.h"
#include "postgres/wal_version.h"

namespace pagestore::postgres {

// Returns the cause if header is not of the bound cursor's cluster, or else an empty string.
[[nodiscard]] std::string find_identity_mismatch(const WalCursor& cursor,
                                                 const WalSegmentHeader& header);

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

  [[nodiscard]] Outcome read_record();

  // Returns the record after Outcome::kRecord. It borrows from the input or from this object.
  [[nodiscard]] const DecodedRecord& get_record() const { return decoded_; }
  // Returns kInvalidWal with the LSN and the cause after Outcome::kEndOfWal or Outcome::kInvalid.
  [[nodiscard]] const Error& get_error() const { return error_; }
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
  // The steps of read_record return nullopt to continue, or the outcome that stops it.
  using Stop = std::optional<Outcome>;

  [[nodiscard]] ByteSpan get_unread() const { return input_.subspan(position_ - input_lsn_); }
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
  Outcome finish_record(ByteSpan bytes);
  [[gnu::cold]] Outcome report(Outcome outcome, Lsn lsn, std::string_view cause);

  WalDecoder::CrcCheck crc_check_;
  WalCursor cursor_;
  const WalVersion* version_ = nullptr;  // nullptr until start_reading succeeds.
  ByteSpan input_;
  Lsn input_lsn_;
  Lsn position_;  // The next byte to read.
  Lsn record_end_lsn_;
  uint32_t page_timeline_ = 0;

  // A record that crosses a page boundary.
  Bytes fragments_;
  size_t missing_size_ = 0;
  // The fragments belong to a record that started before an unbound cursor's first segment.
  bool skips_fragments_ = false;

  std::array<BlockReference, kMaxBlockReferences> blocks_;
  DecodedRecord decoded_;
  Error error_;
};

}  // namespace pagestore::postgres
