#include "cli/restore_state.h"

#include "postgres/state/restored_directory.h"
#include "postgres/state/slru_segments.h"

namespace pagestore {
namespace {

using postgres::ControlState;
using postgres::DataDirectoryWriter;
using postgres::SlruSegment;

Task<Result<Bytes>> read_concatenated_pages(SnapshotReader& reader, std::vector<PageKey> keys) {
  constexpr size_t kKeysPerStep = 4 * kMaxPagesPerRead;
  Bytes bytes;
  for (std::span<const PageKey> rest = keys; !rest.empty();) {
    CO_ASSIGN_OR_RETURN(const std::vector<PageData> pages,
                        co_await reader.get_pages(rest.first(std::min(rest.size(), kKeysPerStep))));
    for (const PageData& page : pages) bytes.append(page.bytes);
    rest = rest.subspan(pages.size());
  }
  co_return bytes;
}

// Returns the content.
Task<Result<Bytes>> restore_segment(SnapshotReader& reader, const DataDirectoryWriter& writer,
                                    const SlruSegment& segment) {
  CO_ASSIGN_OR_RETURN(const Bytes pages,
                      co_await read_concatenated_pages(reader, segment.list_keys()));
  Bytes content = segment.make_content(pages);
  CO_RETURN_IF_ERROR(writer.write_file(segment.get_path(), content));
  co_return content;
}

Task<Status> restore_slrus(SnapshotReader& reader, const DataDirectoryWriter& writer,
                           const ControlState& state) {
  std::optional<uint32_t> oldest_offset;
  for (const SlruSegment& segment : list_offset_segments(state)) {
    CO_ASSIGN_OR_RETURN(const Bytes content, co_await restore_segment(reader, writer, segment));
    if (!oldest_offset) oldest_offset = find_oldest_offset(state, segment, content);
  }
  for (const SlruSegment& segment :
       list_member_segments(state, oldest_offset.value_or(state.checkpoint.next_member_offset))) {
    CO_RETURN_IF_ERROR(co_await restore_segment(reader, writer, segment));
  }
  for (const SlruSegment& segment : list_transaction_segments(state)) {
    CO_RETURN_IF_ERROR(co_await restore_segment(reader, writer, segment));
  }
  co_return {};
}

}  // namespace

Task<Result<ControlState>> read_control_state(SnapshotReader& reader) {
  CO_ASSIGN_OR_RETURN(const auto pages, co_await reader.get_pages({&postgres::kControlKey, 1}));
  const auto state = load<ControlState>(pages.front().bytes.data());
  if (state.format_version == ControlState::kFormatVersion) co_return state;
  if (state.format_version == 0) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the database was not created from a base backup, so it has no catalogs "
                         "or control state to restore; see database create --from-base-backup");
  }
  co_return make_error(ErrorCode::kCorruption,
                       "the control page has format_version={}, expected {}", state.format_version,
                       ControlState::kFormatVersion);
}

Task<Status> restore_state_files(SnapshotReader& reader, const DataDirectoryWriter& writer,
                                 const ControlState& state, std::span<const ForkListing> forks) {
  for (const auto& [fork_id, block_count] : forks) {
    if (!postgres::is_restored_whole(fork_id.relation)) continue;
    std::vector<PageKey> keys;
    while (keys.size() < block_count) keys.push_back(make_page_key(fork_id, keys.size()));
    CO_ASSIGN_OR_RETURN(Bytes pages, co_await read_concatenated_pages(reader, std::move(keys)));
    CO_RETURN_IF_ERROR(postgres::write_state_relation(writer, fork_id.relation, std::move(pages)));
  }
  co_return co_await restore_slrus(reader, writer, state);
}

}  // namespace pagestore
