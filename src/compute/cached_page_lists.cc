#include "compute/cached_page_lists.h"

#include "compute/cache/relation_file.h"
#include "protocol/standby_messages.h"

namespace pagestore::compute {
namespace {

// The leader keeps one list, for which a standby asks every kWriterWatchInterval.
constexpr Duration kListInterval = 250ms;

// Returns the main forks by their first keys.
std::map<PageKey, std::weak_ptr<RelationFile>> list_files(const FileTree& tree) {
  std::map<PageKey, std::weak_ptr<RelationFile>> files;
  for (const auto& [id, node] : tree.get_nodes()) {
    const auto file = std::dynamic_pointer_cast<RelationFile>(node.content);
    if (file && node.link_count != 0 && file->get_segment().fork_id.fork == Fork::kMain)
      files.emplace(file->get_key(0), file);
  }
  return files;
}

}  // namespace

Task<> share_cached_pages(Scheduler& scheduler, Database& database, const FileTree& tree,
                          uint64_t first_list_id) {
  const auto files = list_files(tree);
  auto file = files.begin();
  BlockNumber next_block = 0;
  for (CachedPageList list{.id = first_list_id};; list = {list.id + 1, *list.next_key}) {
    for (size_t page_count = 0; file != files.end() && !list.next_key;) {
      const std::shared_ptr<RelationFile> content = file->second.lock();
      const std::optional<BlockNumber> block =
          content ? content->find_cached_block(next_block) : std::nullopt;
      if (!block) {
        ++file;
        next_block = 0;
      } else if (page_count++ == CachedPageList::kMaxPageCount ||
                 list.runs.size() == CachedPageList::kMaxRunCount) {
        list.next_key = content->get_key(*block);
      } else {
        if (list.runs.empty() || next_block == 0 || *block != next_block)
          list.runs.push_back({content->get_key(*block)});
        ++list.runs.back().page_count;
        next_block = *block + 1;
      }
    }
    // The next pass repeats a lost list.
    std::ignore = co_await database.call_leader(
        ShareCachedPagesRequest{database.get_route().database_id, list});
    if (!list.next_key) co_return;
    co_await sleep_for(scheduler, kListInterval);
  }
}

}  // namespace pagestore::compute
