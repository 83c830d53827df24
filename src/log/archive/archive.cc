#include "log/archive/archive.h"

#include <algorithm>
#include <charconv>

#include "base/codec.h"
#include "base/log.h"
#include "log/payload_format.h"
#include "log/traffic_counters.h"
#include "runtime/synchronization.h"

namespace pagestore {
namespace {

constexpr Format kUnframedIndexFormat{"PSLA", 1};
constexpr Format kIndexFormat{"PSLA", 6, 2};
constexpr size_t kFirstReadBytes = 16 * kKiB;
constexpr size_t kMaxRecentObjectCount = 32;
constexpr size_t kNumberLength = 16;

struct ObjectIndex {
  struct Entry {
    uint64_t end_offset = 0;  // From the first payload.
    uint32_t crc = 0;
  };

  DatabaseId database_id = DatabaseId::kNone;
  uint64_t first_index = 0;
  std::vector<Entry> entries;

  [[nodiscard]] uint64_t get_start_offset(size_t entry_index) const {
    return entry_index == 0 ? 0 : entries[entry_index - 1].end_offset;
  }
};

struct FramedIndex {
  ObjectIndex frames;
  std::vector<uint32_t> payload_sizes;  // Before compression. Empty in version 1.
};

Result<FramedIndex> decode_index(const Buffer& bytes) {
  if (auto index = decode_versioned<ObjectIndex>(kUnframedIndexFormat, bytes)) {
    return FramedIndex{std::move(*index)};
  }
  ASSIGN_OR_RETURN(FramedIndex index, decode_versioned<FramedIndex>(kIndexFormat, bytes));
  if (index.payload_sizes.size() == index.frames.entries.size()) return index;
  return make_error(ErrorCode::kCorruption, "payload_size_count={} differs from entry_count={}",
                    index.payload_sizes.size(), index.frames.entries.size());
}

std::string get_log_prefix(DatabaseId database_id) {
  return fmt::format("databases/{}/log/", database_id);
}

Buffer assemble_object(FramedIndex index, const std::vector<Buffer>& payloads,
                       Compression compression) {
  size_t payload_bytes = 0;
  for (const Buffer& payload : payloads) payload_bytes += payload.size() + 2 * kMaxVarintBytes;
  Bytes frames;
  frames.reserve(payload_bytes);
  for (const Buffer& journal_payload : payloads) {
    // zstd gains nothing on LZ4 frames, and makes the entry itself a fifth to a third smaller.
    const Buffer payload = compression == Compression::kZstd
                               ? decompress_payload(journal_payload).value_or(journal_payload)
                               : journal_payload;
    const size_t offset = frames.size();
    append_frame(frames, payload, compression);
    index.frames.entries.push_back(
        {frames.size(), compute_crc32c(ByteSpan(frames).subspan(offset))});
    index.payload_sizes.push_back(payload.size());
  }
  const Buffer encoded_index = encode_versioned(kIndexFormat, index);
  Bytes content;
  content.reserve(sizeof(uint32_t) + encoded_index.size() + frames.size());
  append_fixed(content, static_cast<uint32_t>(encoded_index.size()));
  content.append(encoded_index);
  content.append(frames);
  return content;
}

std::optional<Archive::ObjectRange> parse_object_name(const std::string& name) {
  const std::string_view file_name = std::string_view(name).substr(name.rfind('/') + 1);
  if (file_name.size() != 3 * kNumberLength + 2) return std::nullopt;
  std::array<uint64_t, 3> numbers{};
  for (size_t index = 0; index < numbers.size(); ++index) {
    const char* start = &file_name[index * (kNumberLength + 1)];
    if (std::from_chars(start, start + kNumberLength, numbers[index], 16).ptr !=
        start + kNumberLength) {
      return std::nullopt;
    }
  }
  return Archive::ObjectRange{name, numbers[0], numbers[1], Lsn{numbers[2]}};
}

// An object has the journal's compression of a payload unless it is compressed with zstd.
bool is_same_entry(const Buffer& left, const Buffer& right) {
  return left == right ||
         decompress_payload(left).value_or(left) == decompress_payload(right).value_or(right);
}

Failure report_disagreement(const Archive::ObjectRange& left, const Archive::ObjectRange& right,
                            uint64_t index) {
  Failure failure = make_error(
      ErrorCode::kUnavailable,
      "object={} and object={} have different histories at index={}, because the log's disks were "
      "reverted without the object store; remove the objects under databases/ that were written "
      "between the snapshot and the revert",
      left.name, right.name, index);
  log_error("archive_objects_disagree", {{"error", failure.value().message}});
  return failure;
}

}  // namespace

struct Archive::OpenObject {
  ObjectRange range;
  ObjectIndex index;
  std::vector<uint32_t> payload_sizes;  // As in FramedIndex.
  uint64_t payload_offset = 0;

  [[nodiscard]] uint64_t get_payload_size(size_t entry) const {
    if (!payload_sizes.empty()) return payload_sizes[entry];
    return index.entries[entry].end_offset - index.get_start_offset(entry);
  }

  // Returns the verified frame of entry. bytes starts at the entry `begin`.
  [[nodiscard]] Result<Buffer> extract_frame(const Buffer& bytes, size_t begin,
                                             size_t entry) const {
    const uint64_t offset = index.get_start_offset(entry) - index.get_start_offset(begin);
    const uint64_t byte_count = index.entries[entry].end_offset - index.get_start_offset(entry);
    if (offset + byte_count <= bytes.size()) {
      Buffer frame = bytes.get_slice(offset, byte_count);
      if (compute_crc32c(frame) == index.entries[entry].crc) return frame;
    }
    return make_error(ErrorCode::kCorruption, "checksum mismatch: object={} index={}", range.name,
                      range.first_index + entry);
  }

  // bytes holds the entries in [begin, end).
  [[nodiscard]] Result<std::vector<Buffer>> split_payloads(const Buffer& bytes, size_t begin,
                                                           size_t end) const {
    std::vector<Buffer> payloads;
    for (size_t entry = begin; entry < end; ++entry) {
      Result<Buffer> frame = extract_frame(bytes, begin, entry);
      if (!frame && !payloads.empty()) break;
      RETURN_IF_ERROR(frame);
      Buffer& payload = payloads.emplace_back(std::move(*frame));
      if (payload_sizes.empty()) continue;
      ASSIGN_OR_RETURN(payload, decode_frames(payload));
    }
    return payloads;
  }
};

uint64_t Archive::get_directory_end(uint64_t index) const {
  const uint64_t entry_count = options_.archive_directory_entry_count;
  return (index / entry_count + 1) * entry_count - 1;
}

std::string Archive::get_directory(DatabaseId database_id, uint64_t index) const {
  return fmt::format("{}{:012x}/", get_log_prefix(database_id),
                     index / options_.archive_directory_entry_count);
}

Archive::ObjectRange Archive::make_range(DatabaseId database_id, uint64_t first_index,
                                         const LogPosition& last_position) const {
  return {fmt::format("{}{:016x}-{:016x}-{:016x}", get_directory(database_id, first_index),
                      first_index, last_position.index, last_position.lsn.value),
          first_index, last_position.index, last_position.lsn};
}

Task<Status> Archive::write_object(DatabaseId database_id, LogPosition last_position,
                                   std::vector<Buffer> payloads) {
  CO_ASSIGN_OR_RETURN(std::string name, co_await write_unconfirmed_object(
                                            database_id, last_position, std::move(payloads)));
  co_return (co_await store_.confirm_uploads({std::move(name)})).front();
}

Task<Result<std::string>> Archive::write_unconfirmed_object(DatabaseId database_id,
                                                            LogPosition last_position,
                                                            std::vector<Buffer> payloads) {
  const uint64_t first_index = last_position.index + 1 - payloads.size();
  CHECK(last_position.index <= get_directory_end(first_index));
  const std::string name = make_range(database_id, first_index, last_position).name;
  Buffer content =
      co_await run_offloaded(scheduler_, [database_id, first_index, payloads = std::move(payloads),
                                          compression = options_.archive_compression] {
        return assemble_object({{database_id, first_index}}, payloads, compression);
      });
  const Status status = co_await store_.put_unconfirmed(name, {.content = content});
  if (status) archived_bytes.Increment(static_cast<double>(content.size()));
  // Freeing this much memory returns it to the kernel, which takes about a millisecond.
  scheduler_.offload([released = std::move(content)] {}, [] {});
  CO_RETURN_IF_ERROR(status);
  co_return name;
}

Archive::OpenObjectPtr Archive::find_recent_object(DatabaseId database_id, uint64_t index) const {
  const auto recent = std::ranges::find_if(recent_objects_, [&](const OpenObjectPtr& object) {
    return object->index.database_id == database_id && object->range.first_index <= index &&
           index <= object->range.last_index;
  });
  return recent != recent_objects_.end() ? *recent : nullptr;
}

Task<Result<std::vector<Buffer>>> Archive::read_payloads(DatabaseId database_id,
                                                         uint64_t first_index, size_t max_bytes) {
  const auto is_covering = [first_index](const ObjectRange& range) {
    return range.first_index <= first_index && first_index <= range.last_index;
  };
  if (const OpenObjectPtr recent = find_recent_object(database_id, first_index)) {
    auto payloads = co_await read_object(recent, first_index, max_bytes);
    if (payloads || is_transient(payloads.error().code)) co_return payloads;
  }
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await store_.list_unconfirmed(get_directory(database_id, first_index)));
  auto payloads =
      co_await read_covering_object(database_id, parse_objects(objects), first_index, max_bytes);
  if (payloads || is_transient(payloads.error().code)) co_return payloads;
  CO_ASSIGN_OR_RETURN(auto ranges, co_await list_objects(database_id, first_index));
  std::erase_if(ranges, [&](const ObjectRange& range) {
    return !is_covering(range) ||
           std::ranges::binary_search(objects, range.name, {}, &ObjectInfo::name);
  });
  if (ranges.empty()) co_return payloads;
  co_return co_await read_covering_object(database_id, std::move(ranges), first_index, max_bytes);
}

Task<Result<std::vector<Buffer>>> Archive::read_covering_object(DatabaseId database_id,
                                                                std::vector<ObjectRange> ranges,
                                                                uint64_t first_index,
                                                                size_t max_bytes, bool is_scan) {
  Failure failure = make_error(ErrorCode::kNotFound, "the archive of database_id={} lacks index={}",
                               database_id, first_index);
  std::erase_if(ranges, [&](const ObjectRange& range) {
    return first_index < range.first_index || first_index > range.last_index;
  });
  std::vector<Buffer> common_payloads;
  const ObjectRange* source = nullptr;
  // The objects of two replicas can overlap, and each takes two requests.
  std::vector<Result<OpenObjectPtr>> objects(ranges.size());
  std::vector<Task<Result<std::vector<Buffer>>>> reads;
  // NOLINTNEXTLINE(cppcoreguidelines-avoid-capturing-lambda-coroutines): outlives its tasks.
  const auto open_and_read = [&](size_t index) -> Task<Result<std::vector<Buffer>>> {
    objects[index] = co_await open_object(database_id, ranges[index], is_scan);
    CO_RETURN_IF_ERROR(objects[index]);
    co_return co_await read_object(*objects[index], first_index, max_bytes, is_scan);
  };
  reads.reserve(ranges.size());
  for (size_t index = 0; index < ranges.size(); ++index) reads.push_back(open_and_read(index));
  auto results = co_await wait_for_all(scheduler_, std::move(reads));
  for (size_t index = 0; index < ranges.size(); ++index) {
    const ObjectRange& range = ranges[index];
    const Result<OpenObjectPtr>& object = objects[index];
    Result<std::vector<Buffer>>& payloads = results[index];
    if (!payloads) {
      if (is_transient(payloads.error().code)) co_return payloads;
      failure = Failure(payloads.error());
      continue;
    }
    if (ranges.size() == 1) {
      recent_objects_.push_front(*object);
      if (recent_objects_.size() > kMaxRecentObjectCount) recent_objects_.pop_back();
    }
    if (source == nullptr) {
      source = &range;
      common_payloads = std::move(*payloads);
      continue;
    }
    const size_t common_count = co_await run_offloaded(
        scheduler_, [left = common_payloads, right = std::move(*payloads)]() -> size_t {
          return std::ranges::mismatch(left, right, is_same_entry).in1 - left.begin();
        });
    if (common_count == 0) co_return report_disagreement(*source, range, first_index);
    common_payloads.resize(common_count);
  }
  if (source == nullptr) co_return failure;
  co_return common_payloads;
}

Task<Result<Buffer>> Archive::get_range(std::string name, uint64_t offset, size_t byte_count,
                                        bool is_scan) {
  return is_scan ? prefetcher_.get_range(std::move(name), offset, byte_count)
                 : store_.get_range(std::move(name), offset, byte_count, IoClass::kRecovery);
}

Task<Result<Archive::OpenObjectPtr>> Archive::open_object(DatabaseId database_id, ObjectRange range,
                                                          bool is_scan) {
  store_.close_object(range.name);  // A repair replaces the object.
  CO_ASSIGN_OR_RETURN(Buffer head, co_await get_range(range.name, 0, kFirstReadBytes, is_scan));
  const size_t index_bytes = ByteReader(head).read_fixed<uint32_t>();
  const size_t payload_offset = sizeof(uint32_t) + index_bytes;
  if (payload_offset > head.size()) {
    CO_ASSIGN_OR_RETURN(head, co_await get_range(range.name, 0, payload_offset, is_scan));
  }
  co_return parse_head(database_id, std::move(range), head);
}

Result<Archive::OpenObjectPtr> Archive::parse_head(DatabaseId database_id, ObjectRange range,
                                                   const Buffer& head) {
  const size_t index_bytes = ByteReader(head).read_fixed<uint32_t>();
  const size_t payload_offset = sizeof(uint32_t) + index_bytes;
  Result<FramedIndex> index = make_error(ErrorCode::kCorruption, "the object is truncated");
  if (payload_offset <= head.size())
    index = decode_index(head.get_slice(sizeof(uint32_t), index_bytes));
  if (index &&
      (index->frames.database_id != database_id || index->frames.first_index != range.first_index ||
       index->frames.entries.size() != range.last_index - range.first_index + 1)) {
    index = make_error(ErrorCode::kCorruption, "it belongs to database_id={} first_index={}",
                       index->frames.database_id, index->frames.first_index);
  }
  if (!index) {
    return wrap_error(index.error(), "invalid index in object={}: {}", range.name,
                      index.error().message);
  }
  return std::make_shared<const OpenObject>(OpenObject{
      std::move(range), std::move(index->frames), std::move(index->payload_sizes), payload_offset});
}

Task<Result<std::vector<Buffer>>> Archive::read_object(OpenObjectPtr object, uint64_t first_index,
                                                       size_t max_bytes, bool is_scan) {
  const ObjectIndex& index = object->index;
  const size_t begin = first_index - index.first_index;
  const uint64_t start_offset = index.get_start_offset(begin);
  size_t end = begin + 1;
  for (uint64_t byte_count = object->get_payload_size(begin);
       end < index.entries.size() && byte_count < max_bytes;) {
    byte_count += object->get_payload_size(end++);
  }
  std::optional<ByteSemaphore::Permit> permit;
  if (const size_t last_bytes = object->get_payload_size(end - 1);
      last_bytes >= kMinLargePayloadBytes) {
    permit.emplace(co_await large_read_bytes_.acquire_bytes(last_bytes));
  }
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await get_range(object->range.name, object->payload_offset + start_offset,
                                         index.get_start_offset(end) - start_offset, is_scan));
  co_return co_await run_offloaded(scheduler_, [object, bytes, begin, end] {
    return object->split_payloads(bytes, begin, end);
  });
}

Task<Result<std::vector<Archive::ObjectRange>>> Archive::list_objects(
    DatabaseId database_id, std::optional<uint64_t> index) {
  const std::string prefix =
      index ? get_directory(database_id, *index) : get_log_prefix(database_id);
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, co_await store_.list(prefix));
  co_return parse_objects(objects);
}

Task<Result<std::vector<Archive::ObjectRange>>> Archive::list_unconfirmed(DatabaseId database_id,
                                                                          uint64_t index) {
  CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects,
                      co_await store_.list_unconfirmed(get_directory(database_id, index)));
  co_return parse_objects(objects);
}

std::vector<Archive::ObjectRange> Archive::parse_objects(const std::vector<ObjectInfo>& objects) {
  std::vector<ObjectRange> ranges;
  for (const ObjectInfo& object : objects) {
    if (auto range = parse_object_name(object.name)) {
      range->byte_count = object.byte_count;
      ranges.push_back(std::move(*range));
    }
  }
  return ranges;
}

Task<Status> Archive::verify_object(DatabaseId database_id, ObjectRange range, ScrubPacer& pacer) {
  CO_ASSIGN_OR_RETURN(const OpenObjectPtr object, co_await open_object(database_id, range));
  for (uint64_t index = range.first_index; index <= range.last_index;) {
    CO_ASSIGN_OR_RETURN(const std::vector<Buffer> payloads,
                        co_await read_object(object, index, ScrubPacer::kStepBytes));
    const size_t begin = index - range.first_index;
    co_await pacer.wait_for_budget(object->index.get_start_offset(begin + payloads.size()) -
                                   object->index.get_start_offset(begin));
    index += payloads.size();
  }
  co_return {};
}

Status Archive::check_content(DatabaseId database_id, ObjectRange range, const Buffer& content,
                              const LogPosition& committed_position) {
  ASSIGN_OR_RETURN(const OpenObjectPtr object, parse_head(database_id, std::move(range), content));
  const Buffer frames =
      content.get_slice(object->payload_offset, content.size() - object->payload_offset);
  for (size_t entry = 0; entry < object->index.entries.size(); ++entry) {
    ASSIGN_OR_RETURN(Buffer payload, object->extract_frame(frames, 0, entry));
    if (object->range.first_index + entry != committed_position.index) continue;
    if (!object->payload_sizes.empty()) {
      ASSIGN_OR_RETURN(payload, decode_frames(payload));
    }
    ASSIGN_OR_RETURN(const LogEntryPtr stored, decode_entry(payload));
    if (stored->position == committed_position) continue;
    return make_error(ErrorCode::kCorruption,
                      "object={} has position={}, but the log has {}, because its disks were "
                      "reverted without the object store; remove that object",
                      object->range.name, stored->position, committed_position);
  }
  return {};
}

Task<Status> Archive::read_back_object(DatabaseId database_id, ObjectRange range,
                                       LogPosition committed_position) {
  store_.close_object(range.name);
  CO_ASSIGN_OR_RETURN(Buffer content,
                      co_await store_.get(range.name, IoClass::kFlush, range.byte_count));
  read_back_archive_bytes.Increment(static_cast<double>(content.size()));
  co_return co_await run_offloaded(
      scheduler_, [database_id, committed_position, range = std::move(range),
                   content = std::move(content)]() mutable {
        return check_content(database_id, std::move(range), std::exchange(content, {}),
                             committed_position);
      });
}

Task<Status> Archive::remove_objects(std::vector<ObjectRange> objects) {
  std::vector<std::string> names;
  names.reserve(objects.size());
  for (ObjectRange& object : objects) names.push_back(std::move(object.name));
  return store_.remove_objects(std::move(names));
}

}  // namespace pagestore
