// Finds the live segments of a journal and replays them.

#include <algorithm>

#include "base/log.h"
#include "log/journal/journal.h"
#include "log/journal/segment_reader.h"

namespace pagestore {
namespace {

constexpr size_t kRecordsPerYield = 128;

// Without end_file, the loss of the last segment would go unnoticed, so such a read fails.
Task<Result<SegmentContent>> read_whole_file(Scheduler& scheduler, File& file,
                                             const DurableEndFile& end_file) {
  CO_ASSIGN_OR_RETURN(const uint64_t byte_count, co_await file.get_size());
  const size_t aligned_bytes = byte_count / kDirectIoAlignment * kDirectIoAlignment;
  if (aligned_bytes == 0) co_return SegmentContent{};
  co_return co_await read_segment(scheduler, file, 0, aligned_bytes, end_file.get_file());
}

// Damage does not explain content that passes its CRC, so it is neither skipped nor replaced.
Status make_undecodable_error(const std::string& path, uint32_t version, std::string_view part) {
  return make_error(ErrorCode::kUnsupportedFormat,
                    "unsupported journal format: a {} passes its CRC but does not decode: path={} "
                    "version={} supported_version={}",
                    part, path, version, FrameHeader::kVersion);
}

}  // namespace

struct Journal::RecoveredFile {
  SegmentFile storage;
  FrameHeader identity;  // segment_sequence is 0 if the file has no frame.
  std::optional<uint64_t> known_end;
  uint64_t min_durable_end = 0;
  bool has_bad_block = false;
  bool is_unreadable = false;
  bool is_live = false;
  bool follows_missing_segment = false;
  bool has_intact_frames = false;  // At least one, and no damaged one. Set for the last segment.
};

Task<Status> Journal::open(JournalVisitor& visitor, SegmentEnd min_end) {
  segments_.clear();
  sequence_ = 0;
  synced_end_ = {};
  CO_ASSIGN_OR_RETURN(const std::vector<SegmentFile> storages, co_await pool_.open_files());
  std::vector<std::shared_ptr<File>> reference_files;
  reference_files.reserve(storages.size());
  for (const SegmentFile& storage : storages) reference_files.push_back(storage.file);
  const Result<SegmentEnd> stored_end =
      co_await end_file_.load_end(runtime_, std::move(reference_files));
  if (!stored_end && stored_end.error().code != ErrorCode::kCorruption) {
    co_return Failure(stored_end.error());
  }
  if (stored_end && *stored_end < min_end) {
    log_error("journal_rolled_back", {{"segment_sequence", stored_end->sequence},
                                      {"offset", stored_end->offset},
                                      {"expected_segment_sequence", min_end.sequence},
                                      {"expected_offset", min_end.offset}});
  }
  const SegmentEnd known_end = std::max(stored_end.value_or(min_end), min_end);
  std::vector<RecoveredFile> files;
  for (const SegmentFile& storage : storages) {
    CO_ASSIGN_OR_RETURN(RecoveredFile file, co_await identify_file(storage));
    if (file.identity.segment_sequence == known_end.sequence) {
      file.min_durable_end = known_end.offset;
    }
    files.push_back(std::move(file));
  }
  // Independent damage does not explain several such files, so they are kept.
  const auto unreadable_count = std::ranges::count(files, true, &RecoveredFile::is_unreadable);
  if (unreadable_count > 1) {
    co_return make_error(ErrorCode::kIoError,
                         "no block is readable in segment_count={} of the journal",
                         unreadable_count);
  }
  std::ranges::sort(files, {}, [](const auto& file) { return file.identity.segment_sequence; });
  if (!files.empty() && files.back().identity.segment_sequence != 0) {
    CO_RETURN_IF_ERROR(co_await replay_files(files, visitor));
  }
  CO_RETURN_IF_ERROR(co_await recover_durable_end(stored_end, min_end, visitor));
  // That file may have the next sequence number, survive its removal, and become readable.
  sequence_ += unreadable_count;
  replayed_sequence_ = sequence_;
  for (RecoveredFile& file : files) {
    if (file.is_live) {
      if (file.has_bad_block) retire_segment(file.identity.segment_sequence);
    } else if (file.has_bad_block) {
      pool_.remove_file(std::move(file.storage));
    } else {
      pool_.recycle_file(std::move(file.storage));
    }
  }
  if (!segments_.empty() && end_file_.is_open()) {
    co_await pool_.probe_free_space();
    // A new segment at each start would use up the reserve.
    if (pool_.is_exhausted()) co_await resume_segment(files.back());
  }
  durable_end_ = synced_end_;
  tasks_.spawn(store_durable_ends());
  tasks_.spawn(start_writes());
  tasks_.spawn(complete_writes());
  co_return {};
}

// Has no effect if the segment is damaged, may have a successor, has an earlier version, or cannot
// be written.
Task<> Journal::resume_segment(const RecoveredFile& file) {
  if (!file.has_intact_frames || file.identity.segment_sequence != sequence_) co_return;
  // An earlier program checks only the version of a segment's first frame.
  if (file.identity.version != FrameHeader::kVersion) co_return;
  const Result<uint64_t> file_bytes = co_await file.storage.file->get_size();
  if (!file_bytes) co_return;
  const size_t end_offset = std::max<size_t>(options_.segment_bytes,
                                             *file_bytes / kDirectIoAlignment * kDirectIoAlignment);
  // Valid frames after a torn one have the same nonce, and must never follow a new frame.
  if (!co_await pool_.write_zeros(file.storage.file, synced_end_.offset, end_offset)) co_return;
  segments_.at(sequence_).storage.first_stale_sequence = SegmentFile::kNoStaleBytes;
  file_ = file.storage.file;
  nonce_ = file.identity.segment_nonce;
  previous_segment_ = file.identity.previous_segment;
  write_offset_ = durable_offset_ = synced_end_.offset;
}

Task<Status> Journal::recover_durable_end(Result<SegmentEnd> stored_end, SegmentEnd min_end,
                                          JournalVisitor& visitor) {
  if (!stored_end) {
    log_error("journal_end_unreadable", {{"error", stored_end.error()}});
    stored_end = SegmentEnd{sequence_ + 1, 0};  // Any number of frames may be missing.
  }
  if (const SegmentEnd end = std::max(*stored_end, min_end); end.sequence > sequence_) {
    log_error("journal_segment_missing", {{"segment_sequence", end.sequence}});
    visitor.on_damage();
    // The next segment links to the missing one, so later starts also report the damage.
    sequence_ = end.sequence;
    synced_end_ = end;
  }
  // Frames above stored_end can be acknowledged from now on.
  if (sequence_ == 0 || (end_file_.is_open() && synced_end_ == *stored_end)) co_return {};
  const bool needs_free_space = !end_file_.is_open();
  const Status status = co_await end_file_.store_end(synced_end_);
  if (status || !needs_free_space) co_return status;
  // A full disk must stay readable. start_segment creates the file before any new frame.
  log_warning("journal_end_not_created", {{"error", status.error()}});
  co_return {};
}

Task<Result<Journal::RecoveredFile>> Journal::identify_file(SegmentFile storage) {
  SegmentContent content{(co_await storage.file->read(0, kDirectIoAlignment)).value_or(Buffer())};
  std::optional<FrameHeader> header = find_frame_header(content.bytes, 0, crc_seed_);
  if (!header) {
    CO_ASSIGN_OR_RETURN(content, co_await read_whole_file(runtime_, *storage.file, end_file_));
    header = find_newest_frame_header(content.bytes, crc_seed_);
  }
  if (header && header->version > FrameHeader::kVersion) {
    co_return make_error(ErrorCode::kUnsupportedFormat,
                         "unsupported journal format: path={} version={} supported_version={}",
                         storage.path, header->version, FrameHeader::kVersion);
  }
  co_return RecoveredFile{.storage = std::move(storage),
                          .identity = header.value_or(FrameHeader{}),
                          .has_bad_block = content.has_bad_block,
                          .is_unreadable = content.is_file_unreadable};
}

Task<Result<ParsedSegment>> Journal::load_segment(RecoveredFile& file) {
  CO_ASSIGN_OR_RETURN(const SegmentContent content,
                      co_await read_whole_file(runtime_, *file.storage.file, end_file_));
  if (content.is_file_unreadable) {
    co_return make_error(ErrorCode::kIoError, "path={} has become unreadable", file.storage.path);
  }
  file.has_bad_block |= content.has_bad_block;
  co_return co_await run_offloaded(
      runtime_, [content, identity = file.identity, end = file.known_end, seed = crc_seed_,
                 min_end = file.min_durable_end] {
        return parse_segment(content.bytes, identity, end, seed, min_end);
      });
}

Task<Status> Journal::replay_files(std::vector<RecoveredFile>& files, JournalVisitor& visitor) {
  // A killed process may have left readable frames that are not durable.
  CO_RETURN_IF_ERROR(co_await files.back().storage.file->sync());
  CO_ASSIGN_OR_RETURN(const ParsedSegment last_segment, co_await load_segment(files.back()));
  sequence_ = files.back().identity.segment_sequence;
  synced_end_ = {sequence_, last_segment.end_offset};
  first_live_sequence_ = last_segment.first_live_sequence;
  files.back().has_intact_frames = last_segment.end_offset > 0 && !files.back().has_bad_block &&
                                   std::ranges::all_of(last_segment.items, [](const auto& item) {
                                     return item.record && !item.is_payload_suspect;
                                   });

  // Follows the links backwards. A segment that they skip was abandoned before any frame was
  // durable.
  RecoveredFile* successor = &files.back();
  successor->is_live = true;
  for (auto file = files.rbegin() + 1; file != files.rend(); ++file) {
    const SegmentEnd& link = successor->identity.previous_segment;
    const uint64_t sequence = file->identity.segment_sequence;
    if (sequence < first_live_sequence_) break;
    if (sequence > link.sequence) continue;
    successor->follows_missing_segment = sequence < link.sequence;
    if (sequence == link.sequence) file->known_end = link.offset;
    file->is_live = true;
    successor = &*file;
  }
  successor->follows_missing_segment = successor->identity.segment_sequence > first_live_sequence_;

  for (RecoveredFile& file : files) {
    if (!file.is_live) continue;
    segments_.emplace(file.identity.segment_sequence,
                      Segment{.storage = file.storage, .nonce = file.identity.segment_nonce});
    if (file.follows_missing_segment) {
      log_error("journal_segment_missing", {{"next_path", file.storage.path}});
      visitor.on_damage();
    }
    if (&file == &files.back()) break;
    CO_ASSIGN_OR_RETURN(const ParsedSegment parsed, co_await load_segment(file));
    CO_RETURN_IF_ERROR(co_await replay_segment(parsed, visitor));
  }
  co_return co_await replay_segment(last_segment, visitor);
}

Task<Status> Journal::replay_segment(const ParsedSegment& parsed, JournalVisitor& visitor) {
  const std::string path = segments_.rbegin()->second.storage.path;
  if (parsed.undecodable_version) {
    co_return make_undecodable_error(path, *parsed.undecodable_version, "frame directory");
  }
  segments_.rbegin()->second.durable_bytes = parsed.end_offset;
  size_t record_count = 0;
  for (const ParsedSegment::Item& item : parsed.items) {
    if (item.record && !item.record->location.empty()) {
      add_key(*item.record);
      if (!visitor.on_record(*item.record, item.is_payload_suspect)) {
        co_return make_undecodable_error(path, item.version,
                                         fmt::format("record of key={}", item.record->key));
      }
    } else {
      log_error("journal_frame_unreadable", {{"path", path}});
      visitor.on_damage();
    }
    if (++record_count % kRecordsPerYield == 0) co_await yield_to_io(runtime_);
  }
  co_return {};
}

}  // namespace pagestore
