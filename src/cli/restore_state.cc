#include "cli/restore_state.h"

#include "base/log.h"
#include "postgres/state/restored_directory.h"
#include "postgres/state/slru_segments.h"
#include "postgres/state/state_file.h"
#include "postgres/transaction_record.h"

namespace pagestore {
namespace {

using postgres::ControlState;
using postgres::DataDirectoryWriter;
using postgres::SlruSegment;

struct ConcatenatedPages {
  Bytes bytes;
  std::vector<bool> is_present;
};

Task<Result<ConcatenatedPages>> read_concatenated_pages(SnapshotReader& reader,
                                                        std::vector<PageKey> keys) {
  constexpr size_t kKeysPerStep = 4 * kMaxPagesPerRead;
  ConcatenatedPages result;
  for (std::span<const PageKey> rest = keys; !rest.empty();) {
    CO_ASSIGN_OR_RETURN(const std::vector<PageData> pages,
                        co_await reader.get_pages(rest.first(std::min(rest.size(), kKeysPerStep))));
    for (const PageData& page : pages) {
      result.bytes.append(page.bytes);
      result.is_present.push_back(page.is_present);
    }
    rest = rest.subspan(pages.size());
  }
  co_return result;
}

Task<Result<Buffer>> read_whole_fork(SnapshotReader& reader, ForkListing fork) {
  std::vector<PageKey> keys;
  while (keys.size() < fork.block_count) keys.push_back(make_page_key(fork.fork_id, keys.size()));
  CO_ASSIGN_OR_RETURN(auto pages, co_await read_concatenated_pages(reader, std::move(keys)));
  co_return Buffer(std::move(pages.bytes));
}

// Returns the content.
Task<Result<Bytes>> restore_segment(SnapshotReader& reader, const DataDirectoryWriter& writer,
                                    const ControlState& state, const SlruSegment& segment) {
  CO_ASSIGN_OR_RETURN(Bytes content, co_await read_slru_segment(reader, state, segment));
  if (content.empty()) co_return content;
  CO_RETURN_IF_ERROR(co_await reader.run_blocking_work(
      [&] { return writer.write_file(segment.get_path(), content); }));
  co_return content;
}

Task<Result<ControlState>> advance_past_ended_transactions(SnapshotReader& reader,
                                                           ControlState state) {
  constexpr const postgres::Slru& kSlru = postgres::kTransactionSlru;
  uint64_t& next_id = state.checkpoint.next_transaction_id;
  // Before the first ID of an epoch, page 0 has the statuses of the previous one.
  if (static_cast<uint32_t>(next_id) <= postgres::kFirstNormalTransactionId) co_return state;
  std::vector<PageData> pages;
  for (uint64_t id = next_id; id % kSlru.ids_per_page != 0; ++id) {
    if (pages.empty() || id % postgres::kTransactionsPerStatusPage == 0) {
      const PageKey key = postgres::get_status_key(id);
      CO_ASSIGN_OR_RETURN(pages, co_await reader.get_pages({&key, 1}));
    }
    if (postgres::get_status(pages.front().bytes, id) != postgres::TransactionStatus::kInProgress)
      next_id = id + 1;
  }
  co_return state;
}

// Writes the segments that the list of the others depends on, and returns those others.
Task<Result<std::vector<SlruSegment>>> restore_first_segments(SnapshotReader& reader,
                                                              const DataDirectoryWriter& writer,
                                                              const ControlState& state) {
  CO_ASSIGN_OR_RETURN(const auto backup, parse_backup_control_file(state));
  std::optional<uint32_t> oldest_offset;
  std::vector<SlruSegment> segments;
  for (const SlruSegment& segment : list_offset_segments(state)) {
    if (oldest_offset) {
      segments.push_back(segment);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Bytes content,
                        co_await restore_segment(reader, writer, state, segment));
    if (!oldest_offset) oldest_offset = find_oldest_offset(state, segment, content);
  }
  const uint32_t member_offset = oldest_offset.value_or(state.checkpoint.next_member_offset);
  std::ranges::copy(list_member_segments(state, member_offset), std::back_inserter(segments));
  // No record has the first ID after a promotion that starts the tracking of commit timestamps, so
  // only pg_xact shows which pages of pg_commit_ts are stored.
  ControlState advanced_state = state;
  if (state.checkpoint.oldest_commit_timestamp_id != 0) {
    CO_ASSIGN_OR_RETURN(advanced_state, co_await advance_past_ended_transactions(reader, state));
  }
  std::ranges::copy(list_transaction_segments(advanced_state, backup.checkpoint),
                    std::back_inserter(segments));
  co_return segments;
}

Task<Result<Buffer>> read_slru_page(SnapshotReader& reader, const postgres::Slru& slru,
                                    uint32_t id) {
  const PageKey key = make_state_key(slru.kind, slru.get_page_number(id));
  CO_ASSIGN_OR_RETURN(std::vector<PageData> pages, co_await reader.get_pages({&key, 1}));
  co_return std::move(pages.front().bytes);
}

Task<Result<uint32_t>> read_member_offset(SnapshotReader& reader, const ControlState& state,
                                          uint32_t multixact_id) {
  constexpr const postgres::Slru& kSlru = postgres::kOffsetSlru;
  if (multixact_id == std::max(state.checkpoint.next_multixact_id, 1U))
    co_return state.checkpoint.next_member_offset;
  CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_slru_page(reader, kSlru, multixact_id));
  co_return load<uint32_t>(page.data() + multixact_id % kSlru.ids_per_page * sizeof(uint32_t));
}

}  // namespace

Task<Result<std::set<uint32_t>>> read_committed_ids(SnapshotReader& reader, std::set<uint32_t> ids,
                                                    std::set<uint32_t>* unknown_ids) {
  std::set<uint32_t> committed_ids;
  for (auto next_id = ids.begin(); next_id != ids.end();) {
    auto id = next_id;
    std::vector<PageKey> keys;
    for (; next_id != ids.end(); ++next_id) {
      const PageKey key = postgres::get_status_key(*next_id);
      if (!keys.empty() && keys.back() == key) continue;
      if (keys.size() == kMaxPagesPerRead) break;
      keys.push_back(key);
    }
    CO_ASSIGN_OR_RETURN(const std::vector<PageData> pages, co_await reader.get_pages(keys));
    for (size_t index = 0; id != next_id; ++id) {
      if (keys[index] != postgres::get_status_key(*id)) ++index;
      if (!pages[index].is_present && unknown_ids != nullptr) unknown_ids->insert(*id);
      if (postgres::get_status(pages[index].bytes, *id) == postgres::TransactionStatus::kCommitted)
        committed_ids.insert(*id);
    }
  }
  co_return committed_ids;
}

Task<Result<uint32_t>> read_updater_id(SnapshotReader& reader, const ControlState& state,
                                       uint32_t multixact_id) {
  using postgres::kMembersPerGroup;
  constexpr const postgres::Slru& kSlru = postgres::kMemberSlru;
  constexpr uint8_t kFirstUpdateStatus = 4;
  constexpr uint32_t kMaxMemberCount = 1 << 20;  // Above the highest number of backends.
  CO_ASSIGN_OR_RETURN(uint32_t offset, co_await read_member_offset(reader, state, multixact_id));
  CO_ASSIGN_OR_RETURN(const uint32_t end_offset,
                      co_await read_member_offset(reader, state, std::max(multixact_id + 1, 1U)));
  // A crash can leave the next ID without an offset. The first updater is then the right one.
  const uint32_t member_count = std::min(end_offset - offset, kMaxMemberCount);
  Buffer page;
  for (uint32_t count = 0; count < member_count; ++count, ++offset) {
    if (count == 0 || offset % kSlru.ids_per_page == 0) {
      CO_ASSIGN_OR_RETURN(page, co_await read_slru_page(reader, kSlru, offset));
    }
    const uint8_t* const group =
        page.data() + offset % kSlru.ids_per_page / kMembersPerGroup * postgres::kMemberGroupSize;
    const size_t slot = offset % kMembersPerGroup;
    if (group[slot] >= kFirstUpdateStatus)
      co_return load<uint32_t>(group + kMembersPerGroup + slot * sizeof(uint32_t));
  }
  co_return 0;
}

Task<Result<std::vector<uint32_t>>> read_prepared_ids(SnapshotReader& reader,
                                                      const ControlState& state,
                                                      std::span<const ForkListing> state_forks) {
  std::vector<uint32_t> prepared_ids;
  for (const ForkListing& fork : state_forks) {
    const RelationId& relation = fork.fork_id.relation;
    if (relation != make_state_relation(postgres::StateKind::kPreparedTransaction,
                                        relation.relation_number) ||
        is_obsolete_prepared_file(state, relation)) {
      continue;
    }
    CO_ASSIGN_OR_RETURN(const Buffer pages, co_await read_whole_fork(reader, fork));
    CO_ASSIGN_OR_RETURN(const Buffer file, postgres::decode_state_file(pages));
    CO_ASSIGN_OR_RETURN(const std::vector<uint32_t> ids, postgres::parse_prepared_ids(file));
    prepared_ids.insert(prepared_ids.end(), ids.begin(), ids.end());
  }
  co_return prepared_ids;
}

Task<Result<uint64_t>> read_first_unfinished_id(SnapshotReader& reader, const ControlState& state,
                                                std::span<const ForkListing> state_forks) {
  CO_ASSIGN_OR_RETURN(const auto advanced, co_await advance_past_ended_transactions(reader, state));
  CO_ASSIGN_OR_RETURN(const auto prepared_ids,
                      co_await read_prepared_ids(reader, state, state_forks));
  uint64_t id = advanced.checkpoint.next_transaction_id;
  for (const uint32_t prepared_id : prepared_ids)
    id += std::max(static_cast<int32_t>(prepared_id + 1 - static_cast<uint32_t>(id)), 0);
  co_return id;
}

Task<Result<Bytes>> read_slru_segment(SnapshotReader& reader, const ControlState& state,
                                      const SlruSegment& segment) {
  CO_ASSIGN_OR_RETURN(const auto pages,
                      co_await read_concatenated_pages(reader, segment.list_keys()));
  CO_ASSIGN_OR_RETURN(const auto missing_index, segment.find_missing_page(pages.is_present));
  Bytes content = segment.make_content(pages.bytes);
  if (missing_index) {
    content.resize(*missing_index * kPageSize);
    log_warning("segment_incomplete_in_base_backup",
                {{"path", segment.get_path()},
                 {"size", content.size()},
                 {"effect", "the server reports an error for a row that needs the missing part"}});
    if (content.empty()) co_return content;
  }
  if (segment.slru.kind == postgres::kOffsetSlru.kind) clear_stale_offsets(state, segment, content);
  co_return content;
}

Task<Status> restore_state_files(SnapshotReader& reader, const DataDirectoryWriter& writer,
                                 const ControlState& state, std::span<const ForkListing> forks,
                                 uid_t server_user_id,
                                 std::vector<SlruSegment>* deferred_segments) {
  for (const auto& [fork_id, block_count] : forks) {
    if (!postgres::is_restored_whole(fork_id.relation)) continue;
    if (is_obsolete_prepared_file(state, fork_id.relation)) continue;
    CO_ASSIGN_OR_RETURN(const Buffer pages,
                        co_await read_whole_fork(reader, {fork_id, block_count}));
    CO_RETURN_IF_ERROR(co_await reader.run_blocking_work(
        [&] { return postgres::write_state_relation(writer, state, fork_id.relation, pages); }));
  }
  CO_RETURN_IF_ERROR(co_await reader.run_blocking_work(
      [&] { return postgres::install_staged_files(writer, state, server_user_id); }));
  CO_ASSIGN_OR_RETURN(auto segments, co_await restore_first_segments(reader, writer, state));
  CO_ASSIGN_OR_RETURN(const auto prepared_ids, co_await read_prepared_ids(reader, state, forks));
  std::ranges::copy(postgres::list_prepared_timestamp_segments(prepared_ids, segments),
                    std::back_inserter(segments));
  if (deferred_segments != nullptr) *deferred_segments = std::exchange(segments, {});
  for (const SlruSegment& segment : segments) {
    CO_RETURN_IF_ERROR(co_await restore_segment(reader, writer, state, segment));
  }
  co_return {};
}

}  // namespace pagestore
