// Implements the WAL cutter of pagestore/pagestore.h.
#include "client/wal_content.h"
#include "postgres/record_reader.h"
#include "postgres/wal_files.h"
#include "sdk/c_boundary.h"
#include "sdk/stream_cutter.h"

using namespace pagestore;

struct PagestoreWalCutter {
  StreamCutter stream_cutter;
  ByteSpan input;
  Lsn start_lsn;
  StreamCutter::Batch batch;
  bool is_batch_proven = true;
};

namespace {

// Takes the version from the first page header. If no WAL page starts in bytes, returns a version
// that accepts the most of their records.
uint16_t infer_major_version(postgres::WalCursor cursor, ByteSpan bytes) {
  const size_t offset = std::min((0 - cursor.end_lsn.value) % postgres::kWalPageSize, bytes.size());
  const auto magic = ByteReader(bytes.subspan(offset)).read_fixed<uint16_t>();
  if (const auto* version = postgres::find_wal_version_by_magic(magic))
    return version->major_version;
  const auto find_valid_end = [&](const postgres::VersionLayouts& layouts) {
    cursor.major_version = layouts.major_version;
    postgres::RecordReader reader(postgres::WalDecoder::CrcCheck::kVerify);
    reader.start_stream(cursor);
    reader.set_input(bytes.first(offset));
    while (reader.read_record() == postgres::RecordReader::Outcome::kRecord &&
           !reader.has_switched_segment()) {
    }
    return reader.get_cursor().end_lsn;
  };
  return std::ranges::max(postgres::kVersionLayouts, {}, find_valid_end).major_version;
}

// The caller does not state the cluster's identity, so it is taken from the first segment header in
// bytes. The log compares it with its own.
postgres::WalCursor complete_cursor(postgres::WalCursor cursor, ByteSpan bytes,
                                    std::optional<Lsn> end_lsn) {
  constexpr size_t kHeaderSize = sizeof(postgres::WalSegmentHeader);
  cursor.major_version = infer_major_version(cursor, bytes);
  const size_t offset = (0 - cursor.end_lsn.value) % cursor.segment_size;
  if (bytes.size() < offset + kHeaderSize) return cursor;
  const auto header = load<postgres::WalSegmentHeader>(&bytes[offset]);
  cursor.system_identifier = header.system_identifier;
  // Only an unbound cursor accepts a segment that starts within a record.
  const bool starts_segment = offset == 0 && Lsn{header.page.page_lsn} == cursor.end_lsn &&
                              header.segment_size == cursor.segment_size &&
                              (!end_lsn || (*end_lsn > cursor.end_lsn + kHeaderSize &&
                                            header.page.timeline >= cursor.timeline));
  return starts_segment ? postgres::WalCursor() : cursor;
}

bool has_stopped_at_zero_pages(const PagestoreWalCutter& cutter) {
  const std::optional<Lsn> lsn = cutter.stream_cutter.find_apparent_end_lsn();
  return lsn && lsn->value % postgres::kWalPageSize == 0 &&
         postgres::is_all_zeros(cutter.input.subspan(*lsn - cutter.start_lsn));
}

}  // namespace

PagestoreStatus pagestore_create_wal_cutter(const uint8_t* bytes, size_t byte_count,
                                            uint64_t start_lsn, const uint64_t* end_lsn,
                                            uint32_t segment_size, uint32_t timeline,
                                            size_t chunk_byte_count, PagestoreWalCutter** cutter,
                                            PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    if (!postgres::is_valid_segment_size(segment_size)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "segment_size={} is not a power of two from 1 MiB to 1 GiB", segment_size);
    }
    if (start_lsn == 0) {
      return make_error(ErrorCode::kInvalidArgument,
                        "start_lsn is 0; for an empty log, pass the LSN of the first segment");
    }
    const ByteSpan input(bytes, byte_count);
    const postgres::WalCursor cursor = complete_cursor(
        {.end_lsn = {start_lsn}, .timeline = timeline, .segment_size = segment_size}, input,
        convert_optional_lsn(end_lsn));
    *cutter = new PagestoreWalCutter{{cursor, std::nullopt, chunk_byte_count}, input, {start_lsn}};
    (*cutter)->stream_cutter.set_input(input, convert_optional_lsn(end_lsn));
    return {};
  });
}

void pagestore_free_wal_cutter(PagestoreWalCutter* cutter) { delete cutter; }

PagestoreStatus pagestore_cut_wal_chunk(PagestoreWalCutter* cutter, uint64_t* start_lsn,
                                        size_t* byte_count, PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    StreamCutter::Batch& batch = cutter->batch;
    while (batch.chunks.empty() && !batch.final_status) batch = cutter->stream_cutter.cut_batch();
    if (batch.chunks.empty() && !*batch.final_status && has_stopped_at_zero_pages(*cutter)) {
      batch.chunks = cutter->stream_cutter.take_unproven_chunks();
      cutter->is_batch_proven = false;
    }
    *byte_count = 0;
    if (batch.chunks.empty()) return *batch.final_status;
    const WalChunk chunk = make_append_content(batch.chunks.front());
    batch.chunks.pop_front();
    *start_lsn = chunk.start_lsn.value;
    *byte_count = chunk.bytes.size();
    return cutter->is_batch_proven ? Status() : *batch.final_status;
  });
}
