#include "postgres/state/saved_stop.h"

#include "base/codec.h"
#include "postgres/page_repair.h"
#include "postgres/redo/resource_manager.h"
#include "postgres/store_record.h"
#include "postgres/wal_format.h"

namespace pagestore::postgres {
namespace {

constexpr uint8_t kStorageTruncate = 0x20;
constexpr uint32_t kTruncatesMain = 0x1;
constexpr uint32_t kTruncatesMaps = 0x6;

struct GistSpecial {
  uint64_t split_lsn = 0;  // nsn
  uint32_t right_block = 0;
  uint16_t flags = 0;
  uint16_t page_id = 0;
};
constexpr uint16_t kGistPageId = 0xFF81;

// PostgreSQL zeroes and ignores the padding that holds the mark. The mark is void in a copy of the
// checkpoint at another LSN, after a promotion, and in another import, which lacks the pages that
// earlier stops have saved.
uint32_t compute_mark(const Checkpoint& checkpoint, Lsn backup_start_lsn) {
  Bytes input;
  append_fixed(input, std::array<uint64_t, 3>{checkpoint.redo_lsn.value, checkpoint.timeline,
                                              backup_start_lsn.value});
  return compute_crc32c(input) | 1;
}

Lsn append_checkpoint(WalWriter& writer, const Checkpoint& checkpoint) {
  Bytes main_data;
  append_fixed(main_data, checkpoint);
  writer.append_record(
      {.resource_manager = kXlogId, .info = kXlogShutdownCheckpoint, .main_data = main_data});
  return writer.get_cursor().last_record_lsn;
}

}  // namespace

bool has_saved_stop(const ControlState& state) {
  return state.checkpoint.third_padding == compute_mark(state.checkpoint, state.backup_start_lsn);
}

void append_marked_checkpoint(WalWriter& writer, Checkpoint checkpoint, Lsn backup_start_lsn) {
  // A shutdown checkpoint has its own LSN, which can follow a page header.
  WalWriter trial_writer(writer.get_cursor());
  checkpoint.redo_lsn = append_checkpoint(trial_writer, checkpoint);
  checkpoint.previous_timeline = checkpoint.timeline;
  checkpoint.third_padding = compute_mark(checkpoint, backup_start_lsn);
  CHECK(append_checkpoint(writer, checkpoint) == checkpoint.redo_lsn);
}

void UnloggedRecordWriter::append_main_truncation(const RelationId& relation,
                                                  BlockNumber block_count) {
  append_truncation(relation, block_count, kTruncatesMain);
}

void UnloggedRecordWriter::append_map_truncation(const RelationId& relation) {
  append_truncation(relation, 0, kTruncatesMaps);
}

void UnloggedRecordWriter::append_page(const PageKey& key, Page page) {
  // A GiST scan takes a page as split if its split_lsn exceeds the pd_lsn of its parent. Redo
  // replaces the latter with a position in the WAL, and no scan outlasts the stop.
  constexpr size_t kGistOffset = kPageSize - sizeof(GistSpecial);
  if (auto special = load<GistSpecial>(&page[kGistOffset]);
      load<uint16_t>(&page[kPageSpecialOffset]) == kGistOffset && special.page_id == kGistPageId) {
    special.split_lsn = 0;
    store(&page[kGistOffset], special);
  }
  Bytes storage;
  const BlockReference block = make_image_reference(key, page, storage);
  append_record({.resource_manager = kXlogId, .info = kXlogImage, .blocks = {&block, 1}});
}

void UnloggedRecordWriter::append_truncation(const RelationId& relation, BlockNumber block_count,
                                             uint32_t flags) {
  Bytes main_data;
  append_fixed(main_data, block_count);
  append_fixed(main_data, relation);
  append_fixed(main_data, flags);
  append_record({.resource_manager = kStorageId, .info = kStorageTruncate, .main_data = main_data});
}

void UnloggedRecordWriter::append_record(const WalRecord& record) {
  Bytes main_data;
  writer_.append_record(writes_store_records_ ? wrap_store_record(record, main_data) : record);
}

}  // namespace pagestore::postgres
