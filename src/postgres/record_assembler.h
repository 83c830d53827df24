#pragma once

#include "base/bytes.h"

namespace pagestore::postgres {

// Joins the fragments of a record that crosses page boundaries. A record above kMaxWholeSize is
// abridged: it loses the part of its main data that no effect depends on, so that memory follows
// its effects and not its size.
class RecordAssembler {
 public:
  // Above the largest possible headers and block payloads, plus kMaxUsedMainDataSize.
  static constexpr size_t kMaxWholeSize = 4 * kMiB;

  // Discards the previous record, and releases its memory if it is large.
  void start_record(size_t record_size, uint16_t major_version);
  void append_fragment(ByteSpan fragment);

  // Returns the bytes that are kept, for parse_record.
  [[nodiscard]] ByteSpan get_bytes() const { return bytes_; }
  // Returns the CRC of the original record, after its last fragment.
  [[nodiscard]] uint32_t compute_crc() const;

 private:
  enum class Mode : uint8_t { kWhole, kKeepAll, kKeepNothing, kOmitUnusedArrays };

  void start_abridging();
  void omit_unused_arrays();

  Bytes bytes_;
  Mode mode_ = Mode::kWhole;
  uint16_t major_version_ = 0;
  size_t missing_size_ = 0;
  // Used unless mode_ is kWhole.
  uint32_t body_crc_ = 0;  // Of the original bytes after the record header.
  size_t main_data_offset_ = 0;
  uint8_t info_ = 0;
  size_t skip_size_ = 0;  // The next bytes, which belong to an omitted array.
};

}  // namespace pagestore::postgres
