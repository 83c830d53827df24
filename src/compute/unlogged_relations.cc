#include "compute/unlogged_relations.h"

#include <deque>
#include <numeric>

#include "base/log.h"
#include "base/test_hook.h"
#include "compute/cache/relation_file.h"
#include "postgres/state/saved_stop.h"
#include "runtime/concurrency.h"

namespace pagestore::compute {
namespace {

constexpr size_t kChunkSize = 512 * kKiB;
constexpr size_t kMaxBlocksPerRead = 64;
constexpr size_t kConcurrentSizeReadCount = 16;

// The segments of one fork. PostgreSQL ignores those after the first that is not full.
struct LocalFork {
  [[nodiscard]] bool has_written_blocks() const {
    return std::ranges::any_of(
        files, [](const RelationFile* file) { return !file->list_written_blocks().empty(); });
  }

  std::vector<RelationFile*> files;
  BlockNumber block_count = 0;
};

class RelationSaver {
 public:
  RelationSaver(MountedDirectory& directory, Writer& writer, const postgres::WalCursor& log_end,
                uint32_t cluster_version)
      : directory_(directory),
        writer_(writer),
        wal_(log_end),
        records_(wal_, cluster_version),
        sent_lsn_(log_end.end_lsn) {}

  // stored_size is that of the store's main fork. A page that is not written equals the store's.
  Task<Status> save_relation(RelationId relation, ForkSize stored_size) {
    const LocalFork main = find_fork({relation, Fork::kMain});
    const std::array maps{find_fork({relation, Fork::kFsm}), find_fork({relation, Fork::kVm})};
    if (main.block_count == stored_size.block_count && !main.has_written_blocks() &&
        std::ranges::none_of(maps, &LocalFork::has_written_blocks)) {
      co_return {};
    }
    if (main.block_count < stored_size.block_count)
      records_.append_main_truncation(relation, main.block_count);
    for (RelationFile* file : main.files) {
      std::vector<BlockNumber> blocks = file->list_written_blocks();
      // Only an image extends the store's fork.
      if (const BlockNumber count = file->get_size() / kPageSize;
          count != 0 && file->get_key(count - 1).block >= stored_size.block_count &&
          (blocks.empty() || blocks.back() != count - 1)) {
        blocks.push_back(count - 1);
      }
      CO_RETURN_IF_ERROR(co_await save_blocks(*file, std::move(blocks)));
    }
    // No record sets the size of a map by itself, and the maps are small.
    if (stored_size.exists) records_.append_map_truncation(relation);
    for (const LocalFork& map : maps) {
      for (RelationFile* file : map.files) {
        std::vector<BlockNumber> blocks(file->get_size() / kPageSize);
        std::iota(blocks.begin(), blocks.end(), 0);
        CO_RETURN_IF_ERROR(co_await save_blocks(*file, std::move(blocks)));
      }
    }
    co_return co_await send_full_chunk();
  }

  Task<Result<postgres::WalCursor>> finish_appends() {
    if (wal_.get_chunk_size() != 0) send_chunk();
    for (Future<Result<Lsn>>& append : appends_) CO_RETURN_IF_ERROR(co_await append);
    co_return wal_.get_cursor();
  }

  [[nodiscard]] uint64_t get_page_count() const { return page_count_; }

 private:
  LocalFork find_fork(const ForkId& fork_id) {
    LocalFork fork;
    const uint16_t major_version = wal_.get_cursor().major_version;
    for (postgres::ForkSegment segment{fork_id};
         fork.block_count == segment.segment_number * postgres::kBlocksPerSegment;
         ++segment.segment_number) {
      const Node* node = directory_.get_tree().find_node(get_segment_path(segment, major_version));
      if (node == nullptr) break;
      fork.files.push_back(&dynamic_cast<RelationFile&>(*node->content));
      fork.block_count += node->content->get_size() / kPageSize;
    }
    return fork;
  }

  // blocks are in ascending order.
  Task<Status> save_blocks(RelationFile& file, std::vector<BlockNumber> blocks) {
    for (size_t index = 0; index < blocks.size();) {
      size_t count = 1;
      while (count < kMaxBlocksPerRead && index + count < blocks.size() &&
             blocks[index + count] == blocks[index] + count) {
        ++count;
      }
      const auto pages = co_await file.read_bytes(blocks[index] * kPageSize, count * kPageSize);
      if (!pages) {
        co_return make_error(ErrorCode::kIoError, "cannot read page_count={} from key={}", count,
                             file.get_key(blocks[index]));
      }
      CHECK(pages->size() == count && pages->back().size() == kPageSize, "key={}",
            file.get_key(blocks[index]));
      for (const Buffer& page : *pages)
        records_.append_page(file.get_key(blocks[index++]), load<Page>(page.data()));
      page_count_ += count;
      CO_RETURN_IF_ERROR(co_await send_full_chunk());
    }
    co_return {};
  }

  Task<Status> send_full_chunk() {
    constexpr size_t kMaxPendingChunkCount = 16;
    if (wal_.get_chunk_size() < kChunkSize) co_return {};
    send_chunk();
    if (appends_.size() < kMaxPendingChunkCount) co_return {};
    CO_RETURN_IF_ERROR(co_await appends_.front());
    appends_.pop_front();
    co_return {};
  }

  void send_chunk() {
    const Lsn start_lsn = std::exchange(sent_lsn_, wal_.get_cursor().end_lsn);
    appends_.push_back(writer_.append(WalChunk{start_lsn, wal_.take_chunk()}));
  }

  MountedDirectory& directory_;
  Writer& writer_;
  postgres::WalWriter wal_;
  postgres::UnloggedRecordWriter records_;
  Lsn sent_lsn_;
  std::deque<Future<Result<Lsn>>> appends_;
  uint64_t page_count_ = 0;
};

}  // namespace

Task<Result<std::vector<RelationId>>> list_unlogged_relations(MountedDirectory& directory) {
  CO_RETURN_IF_ERROR(co_await directory.get_catalog().load_reset_relations());
  std::set<RelationId> relations;
  for (const auto& [id, node] : directory.get_tree().get_nodes()) {
    const auto* file = dynamic_cast<const RelationFile*>(node.content.get());
    if (file != nullptr && node.link_count != 0 && file->get_segment().fork_id.fork == Fork::kInit)
      relations.insert(file->get_segment().fork_id.relation);
  }
  co_return std::vector(relations.begin(), relations.end());
}

Task<Result<postgres::WalCursor>> append_unlogged_relations(MountedDirectory& directory,
                                                            std::vector<RelationId> relations,
                                                            Writer& writer,
                                                            postgres::WalCursor log_end,
                                                            uint32_t cluster_version) {
  Scheduler& scheduler = directory.get_cache_context().scheduler;
  std::vector<ForkSize> sizes(relations.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      scheduler, relations.size(), kConcurrentSizeReadCount, [&](size_t index) {
        return store_result(
            directory.get_store().read_current_size({relations[index], Fork::kMain}), sizes[index]);
      }));
  RelationSaver saver(directory, writer, log_end, cluster_version);
  for (size_t index = 0; index < relations.size(); ++index)
    CO_RETURN_IF_ERROR(co_await saver.save_relation(relations[index], sizes[index]));
  CO_ASSIGN_OR_RETURN(log_end, co_await saver.finish_appends());
  log_info("unlogged_pages_appended", {{"page_count", saver.get_page_count()}});
  while (is_test_hook_active("hold.compute.before_marked_checkpoint"))
    co_await sleep_for(scheduler, 10ms);
  co_return log_end;
}

}  // namespace pagestore::compute
