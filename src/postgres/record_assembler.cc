#include "postgres/record_assembler.h"

#include <algorithm>

#include "postgres/record_parser.h"
#include "postgres/transaction_record.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr size_t kMaxRetainedSize = kMiB;

// The other records with much main data are logical messages, invalidations, lock lists, and heap
// records with the old row of a replica identity.
bool uses_all_main_data(const WalRecord& record) {
  if (record.resource_manager == kTransactionId) {
    return (record.info & ~kTransactionHasSections) == kTransactionPrepare;
  }
  return record.resource_manager == kDatabaseId || record.resource_manager == kMultiXactId ||
         record.resource_manager == kRelMapId;
}

}  // namespace

void RecordAssembler::start_record(size_t record_size, uint16_t major_version) {
  if (bytes_.size() > kMaxRetainedSize || mode_ != Mode::kWhole) bytes_ = Bytes();
  bytes_.clear();
  mode_ = Mode::kWhole;
  major_version_ = major_version;
  missing_size_ = record_size;
  skip_size_ = 0;
}

void RecordAssembler::append_fragment(ByteSpan fragment) {
  missing_size_ -= fragment.size();
  if (mode_ == Mode::kWhole) [[likely]] {
    bytes_.append(fragment);
    if (bytes_.size() > kMaxWholeSize) start_abridging();
    return;
  }
  body_crc_ = compute_crc32c(fragment, body_crc_);
  if (mode_ == Mode::kKeepNothing) return;
  const size_t skipped_size = std::min(skip_size_, fragment.size());
  skip_size_ -= skipped_size;
  bytes_.append(fragment.subspan(skipped_size));
  if (mode_ == Mode::kOmitUnusedArrays) omit_unused_arrays();
}

void RecordAssembler::start_abridging() {
  body_crc_ = compute_crc32c(get_bytes().subspan(sizeof(RecordHeader)));
  mode_ = Mode::kKeepNothing;
  std::array<BlockReference, kMaxBlockReferences> blocks;
  WalRecord record;
  // The reader finds the same defect after the last fragment.
  if (parse_record(bytes_, blocks, record, missing_size_) != nullptr) return;
  main_data_offset_ = bytes_.size() - record.main_data.size();
  info_ = record.info;
  if (uses_all_main_data(record)) {
    mode_ = Mode::kKeepAll;
    bytes_.reserve(bytes_.size() + missing_size_);
  } else if (record.resource_manager == kTransactionId && is_transaction_end(info_)) {
    mode_ = Mode::kOmitUnusedArrays;
    omit_unused_arrays();
  } else {
    bytes_.resize(std::min(bytes_.size(), main_data_offset_ + kMaxUsedMainDataSize));
  }
}

// An omitted array keeps its count field, with the value 0.
void RecordAssembler::omit_unused_arrays() {
  while (const auto array =
             find_unused_array(major_version_, info_, get_bytes().subspan(main_data_offset_))) {
    uint8_t* const elements = bytes_.data() + main_data_offset_ + array->offset;
    const size_t present_size = std::min<size_t>(array->size, bytes_.end() - elements);
    if (array->size - present_size > missing_size_) {
      mode_ = Mode::kKeepNothing;  // The array exceeds the record, which the reader reports.
      return;
    }
    store<uint32_t>(elements - sizeof(uint32_t), 0);
    std::copy(elements + present_size, bytes_.end(), elements);
    bytes_.resize(bytes_.size() - present_size);
    skip_size_ = array->size - present_size;
  }
}

uint32_t RecordAssembler::compute_crc() const {
  if (mode_ == Mode::kWhole) return compute_record_crc(bytes_);
  return compute_crc32c(get_bytes().first(offsetof(RecordHeader, crc)), body_crc_);
}

}  // namespace pagestore::postgres
