// Verifies the frames of live segments, as recovery would read them.
#include <algorithm>

#include "log/journal/journal.h"
#include "log/journal/segment_reader.h"

namespace pagestore {
namespace {

bool are_frames_intact(const std::vector<Buffer>& parts, const FrameHeader& identity,
                       uint64_t end_offset, uint32_t crc_seed) {
  Bytes content;
  content.reserve(end_offset);
  for (const Buffer& part : parts) content.append(part);
  if (content.size() != end_offset) return false;
  return std::ranges::all_of(
      parse_segment(std::move(content), identity, end_offset, crc_seed).items,
      [](const ParsedSegment::Item& item) { return item.record && !item.is_payload_suspect; });
}

}  // namespace

std::vector<uint64_t> Journal::get_live_sequences() const {
  std::vector<uint64_t> sequences;
  sequences.reserve(segments_.size());
  for (const auto& [sequence, segment] : segments_) sequences.push_back(sequence);
  return sequences;
}

Task<Status> Journal::verify_segment(uint64_t sequence, ScrubPacer& pacer) {
  const auto entry = segments_.find(sequence);
  if (entry == segments_.end() || entry->second.durable_bytes == 0) co_return {};
  const std::string path = entry->second.storage.path;
  const FrameHeader identity{.segment_sequence = sequence, .segment_nonce = entry->second.nonce};
  const uint64_t end_offset = entry->second.durable_bytes;
  // The open file would hide the loss of its name.
  const auto file = co_await runtime_.get_disk().open(path, {.is_direct = true});
  Status status = file.map([](const auto&) {});
  std::vector<Buffer> parts;
  for (uint64_t offset = 0; status && offset < end_offset; offset += ScrubPacer::kStepBytes) {
    const size_t byte_count = std::min<uint64_t>(ScrubPacer::kStepBytes, end_offset - offset);
    co_await pacer.wait_for_budget(byte_count);
    CO_ASSIGN_OR_RETURN(
        SegmentContent part,
        co_await read_segment(runtime_, **file, offset, byte_count, end_file_.get_file()));
    if (part.has_bad_block) {
      status = make_error(ErrorCode::kCorruption, "a block is unreadable: path={}", path);
    }
    parts.push_back(std::move(part.bytes));
  }
  auto verify = [parts = std::move(parts), identity, end_offset, seed = crc_seed_]() mutable {
    return are_frames_intact(std::exchange(parts, {}), identity, end_offset, seed);
  };
  if (status && !co_await run_offloaded(runtime_, std::move(verify))) {
    status = make_error(ErrorCode::kCorruption, "a frame fails its CRC: path={}", path);
  }
  // A released file can have been reused during the reads.
  co_return segments_.contains(sequence) ? status : Status();
}

void Journal::retire_segment(uint64_t sequence) {
  const auto entry = segments_.find(sequence);
  if (entry == segments_.end()) return;
  entry->second.has_failed = true;
  close_segments(sequence);
}

void Journal::close_segments(uint64_t sequence) {
  retired_sequence_ = std::max(retired_sequence_, sequence);
  end_segments(sequence);
  growth_signal_.notify_all();
}

void Journal::end_segments(uint64_t sequence) {
  ended_sequence_ = std::max(ended_sequence_, sequence);
  append_signal_.notify_all();
}

}  // namespace pagestore
