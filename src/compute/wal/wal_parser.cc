#include "compute/wal/wal_parser.h"

namespace pagestore::compute {
namespace {

using postgres::kWalPageSize;
using Outcome = postgres::RecordReader::Outcome;

constexpr size_t kTargetChunkSize = 256 * kKiB;

Lsn get_page_start(Lsn lsn) { return lsn - lsn.value % kWalPageSize; }

}  // namespace

WalParser::WalParser(const postgres::WalCursor& cursor, ByteSpan last_page,
                     TransactionTracker& transactions)
    : transactions_(transactions), pages_(last_page), pages_lsn_(get_page_start(cursor.end_lsn)) {
  CHECK(pages_lsn_ + last_page.size() == cursor.end_lsn);
  reader_.skip_large_state_effects();
  reader_.start_stream(cursor);
}

ByteSpan WalParser::get_unparsed_bytes() const {
  return ByteSpan(pages_).subspan(
      std::min(reader_.get_cursor().end_lsn - pages_lsn_, pages_.size()));
}

Status WalParser::add_pages(Lsn lsn, ByteSpan pages) {
  const postgres::WalCursor cursor = reader_.get_cursor();
  const size_t offset = lsn - pages_lsn_;
  if (offset > pages_.size()) {
    return make_error(ErrorCode::kInvalidWal, "the WAL write at lsn={} leaves a gap after lsn={}",
                      lsn, pages_lsn_ + pages_.size());
  }
  const size_t parsed_size = cursor.end_lsn - pages_lsn_;
  if (offset == 0 &&
      !std::ranges::equal(pages.first(parsed_size), ByteSpan(pages_).first(parsed_size))) {
    return make_error(ErrorCode::kInvalidWal,
                      "the WAL write at lsn={} changes records that have been appended", lsn);
  }
  if (offset < pages_.size()) {
    reader_.start_stream(cursor);
  } else if (has_invalid_record_) {
    return Failure(reader_.get_error());
  }
  pages_.resize(offset);
  pages_.append(pages);
  return {};
}

Result<std::vector<ParsedChunk>> WalParser::parse_write(Lsn lsn, ByteSpan pages) {
  if (lsn.value % kWalPageSize != 0 || pages.size() % kWalPageSize != 0) {
    return make_error(ErrorCode::kInvalidWal,
                      "the WAL write at lsn={} of byte_count={} is not of whole pages", lsn,
                      pages.size());
  }
  std::vector<ParsedChunk> chunks;
  // Those are the padding after a segment switch, or a page that was already full.
  const size_t skipped_size = std::max(pages_lsn_, lsn) - lsn;
  if (skipped_size >= pages.size()) return chunks;
  RETURN_IF_ERROR(add_pages(lsn + skipped_size, pages.subspan(skipped_size)));

  std::vector<size_t> chunk_sizes;
  Outcome outcome = Outcome::kRecord;
  while (outcome == Outcome::kRecord) {
    const Lsn start_lsn = reader_.get_cursor().end_lsn;
    reader_.set_input(get_unparsed_bytes());
    size_t size = 0;
    while (size < kTargetChunkSize && (outcome = reader_.read_record()) == Outcome::kRecord) {
      transactions_.add_record(reader_.get_record().record);
      reader_.release_large_record();
      size = reader_.get_consumed_size();
      if (reader_.has_switched_segment()) break;
    }
    if (size == 0) break;
    chunks.push_back({start_lsn, reader_.get_cursor().end_lsn});
    chunk_sizes.push_back(size);
  }
  has_invalid_record_ = outcome != Outcome::kNeedsMoreBytes;
  const Lsn last_page_lsn = pages_lsn_ + pages_.size() - kWalPageSize;
  if (has_invalid_record_ &&
      (reader_.has_refused_record() || reader_.get_unread_lsn() <= last_page_lsn)) {
    return Failure(reader_.get_error());
  }
  if (chunks.empty()) return chunks;

  const Buffer parsed_pages = std::move(pages_);
  for (size_t index = 0; index < chunks.size(); ++index) {
    chunks[index].bytes =
        parsed_pages.get_slice(chunks[index].start_lsn - pages_lsn_, chunk_sizes[index]);
  }
  const Lsn old_pages_lsn = std::exchange(pages_lsn_, get_page_start(chunks.back().end_lsn));
  pages_ = Bytes(
      ByteSpan(parsed_pages).subspan(std::min(pages_lsn_ - old_pages_lsn, parsed_pages.size())));
  return chunks;
}

Bytes WalParser::select_complete_records(Bytes pages) const {
  const size_t parsed_size = reader_.get_cursor().end_lsn - pages_lsn_;
  if (pages.size() <= parsed_size || !std::ranges::equal(ByteSpan(pages).first(parsed_size),
                                                         ByteSpan(pages_).first(parsed_size))) {
    return {};
  }
  postgres::RecordReader reader(postgres::WalDecoder::CrcCheck::kVerify);
  reader.skip_large_state_effects();
  reader.start_stream(reader_.get_cursor());
  reader.set_input(ByteSpan(pages).subspan(parsed_size));
  size_t size = 0;
  while (reader.read_record() == Outcome::kRecord && !reader.has_switched_segment())
    size = reader.get_cursor().end_lsn - pages_lsn_;
  pages.resize(size);
  const size_t padding_size = -size % kWalPageSize;
  std::fill_n(pages.extend(padding_size), padding_size, 0);
  return pages;
}

std::optional<IncompleteRecord> WalParser::find_incomplete_record() const {
  const postgres::WalCursor& cursor = reader_.get_cursor();
  const Lsn end_lsn = pages_lsn_ + pages_.size();
  if (has_invalid_record_ || reader_.get_missing_size() == 0 ||
      end_lsn.value % cursor.segment_size != 0) {
    return std::nullopt;
  }
  return IncompleteRecord{cursor.end_lsn, end_lsn, reader_.get_missing_size()};
}

}  // namespace pagestore::compute
