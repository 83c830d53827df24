#include "compute/index_maps.h"

#include "compute/cache/relation_file.h"
#include "postgres/page_repair.h"

namespace pagestore::compute {
namespace {

constexpr size_t kChunkSize = 512 * kKiB;
constexpr size_t kFirstNodeOffset = postgres::kPageHeaderSize + sizeof(int32_t);
constexpr uint8_t kFreePageCategory = UINT8_MAX;

Task<Result<Buffer>> read_map_page(RelationFile& map, BlockNumber block) {
  const auto parts = co_await map.read_bytes(block * kPageSize, kPageSize);
  if (parts && parts->size() == 1 && parts->front().size() == kPageSize) co_return parts->front();
  co_return make_error(ErrorCode::kIoError, "cannot read key={}", map.get_key(block));
}

// A search of the map starts at its first page.
Task<Result<bool>> has_stored_free_pages(DatabaseStore& store, ForkId fork_id) {
  CO_ASSIGN_OR_RETURN(const ForkSize size, co_await store.read_current_size(fork_id));
  if (size.block_count == 0) co_return false;
  std::vector<PageKey> keys{make_page_key(fork_id, 0)};
  CO_ASSIGN_OR_RETURN(const std::vector<Buffer> pages,
                      co_await store.read_pages(std::move(keys), store.get_read_lsn(), {}));
  co_return ByteSpan(pages.front())[kFirstNodeOffset] == kFreePageCategory;
}

// An index records only whether a page is free. If it has used the last one, the store's map must
// follow: after each start, its first allocation would read every page that is listed there.
Task<Result<bool>> needs_images(RelationFile& map, DatabaseStore& store) {
  const std::vector<BlockNumber> blocks = map.list_written_blocks();
  bool has_free_page = false;
  for (const BlockNumber block : blocks) {
    CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_map_page(map, block));
    for (const uint8_t category : ByteSpan(page).subspan(kFirstNodeOffset)) {
      if (category != 0 && category != kFreePageCategory) co_return false;
      has_free_page |= category == kFreePageCategory;
    }
  }
  if (has_free_page || blocks.empty()) co_return has_free_page;
  co_return co_await has_stored_free_pages(store, map.get_segment().fork_id);
}

// The WAL does not record every extension, and a map must name no page beyond the end.
Task<Result<bool>> has_stored_main_size(MountedDirectory& directory, RelationId relation) {
  const ForkId fork_id{relation, Fork::kMain};
  CO_ASSIGN_OR_RETURN(const ForkSize size,
                      co_await directory.get_store().read_current_size(fork_id));
  const postgres::ForkSegment segment{fork_id, size.block_count / postgres::kBlocksPerSegment};
  const Node* node = directory.get_tree().find_node(
      get_segment_path(segment, directory.get_cache_context().major_version));
  const uint64_t stored_bytes = size.block_count % postgres::kBlocksPerSegment * kPageSize;
  co_return size.exists && (node == nullptr || node->content->get_size() <= stored_bytes);
}

Task<Status> append_map(RelationFile& map, postgres::WalWriter& wal, Writer& writer) {
  const std::vector<BlockNumber> blocks = map.list_written_blocks();
  Lsn start_lsn = wal.get_cursor().end_lsn;
  for (const BlockNumber block : blocks) {
    CO_ASSIGN_OR_RETURN(const Buffer page, co_await read_map_page(map, block));
    if (page != get_zero_page()) postgres::append_page_repair(wal, {map.get_key(block), page});
    if (wal.get_chunk_size() >= (block == blocks.back() ? 1 : kChunkSize)) {
      CO_RETURN_IF_ERROR(co_await writer.append(WalChunk{start_lsn, wal.take_chunk()}));
      start_lsn = wal.get_cursor().end_lsn;
    }
  }
  co_return {};
}

}  // namespace

Task<Status> append_index_maps(MountedDirectory& directory, Database& database, Writer& writer) {
  std::vector<std::shared_ptr<RelationFile>> maps;
  for (const auto& [id, node] : directory.get_tree().get_nodes()) {
    auto file = std::dynamic_pointer_cast<RelationFile>(node.content);
    if (file != nullptr && node.link_count != 0 && !file->is_unlogged() &&
        file->get_segment().fork_id.fork == Fork::kFsm)
      maps.push_back(std::move(file));
  }
  std::optional<postgres::WalWriter> wal;
  for (const auto& map : maps) {
    CO_ASSIGN_OR_RETURN(const bool is_needed, co_await needs_images(*map, directory.get_store()));
    if (!is_needed) continue;
    CO_ASSIGN_OR_RETURN(
        const bool has_stored_size,
        co_await has_stored_main_size(directory, map->get_segment().fork_id.relation));
    if (!has_stored_size) continue;
    if (!wal) {
      CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
      wal.emplace(log.cursor);
    }
    CO_RETURN_IF_ERROR(co_await append_map(*map, *wal, writer));
  }
  co_return {};
}

}  // namespace pagestore::compute
