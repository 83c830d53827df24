#include "compute/relation_catalog.h"

#include "base/test_hook.h"
#include "compute/cache/relation_file.h"
#include "compute/metrics.h"
#include "runtime/concurrency.h"

namespace pagestore::compute {
namespace {

using Files = std::vector<std::shared_ptr<RelationFile>>;

constexpr size_t kForksPerBatch = 512;
// The size of a free space map can need reads of other shards.
constexpr size_t kMapsPerPrefetch = 64;
constexpr size_t kConcurrentSizeReadCount = 16;

void append_segments(PageCache& cache, const ForkListing& fork, Files& files) {
  postgres::ForkSegment segment{fork.fork_id};
  BlockNumber remaining_count = fork.block_count;
  do {
    const BlockNumber block_count = std::min(remaining_count, postgres::kBlocksPerSegment);
    files.push_back(std::make_shared<RelationFile>(cache, segment, block_count));
    remaining_count -= block_count;
    ++segment.segment_number;
  } while (remaining_count != 0);
}

// As at the end of recovery, the main fork of an unlogged relation is a copy of its init fork.
Task<Status> append_main_segments(PageCache& cache, ForkListing init_fork, Files& files) {
  Files init_files;
  append_segments(cache, init_fork, init_files);
  for (const auto& init_file : init_files) {
    postgres::ForkSegment segment = init_file->get_segment();
    segment.fork_id.fork = Fork::kMain;
    RelationFile& file = *files.emplace_back(std::make_shared<RelationFile>(cache, segment, 0));
    file.mark_unlogged();
    while (file.get_size() < init_file->get_size()) {
      CO_ASSIGN_OR_RETURN(
          const auto pages,
          co_await cache.fetch_pages(init_file->get_key(file.get_size() / kPageSize), 1));
      CHECK(co_await file.write_bytes(file.get_size(), pages.front()));
    }
  }
  co_return {};
}

}  // namespace

// A fork's size changes only after it has been loaded. After a failure, its lookup reads it again.
Task<> RelationCatalog::prefetch_sizes() {
  get_metrics().has_prefetched_sizes.Set(0);
  while (is_test_hook_active("hold.compute.before_size_prefetch"))
    co_await sleep_for(cache_.get_context().scheduler, 10ms);
  for (const bool selects_maps : {false, true}) {
    std::vector<ForkId> fork_ids;
    for (auto fork = unloaded_forks_.begin(); fork != unloaded_forks_.end();
         fork = unloaded_forks_.upper_bound(fork_ids.back())) {
      const size_t max_count = selects_maps ? kMapsPerPrefetch : kForksPerBatch;
      for (fork_ids.clear(); fork != unloaded_forks_.end() && fork_ids.size() < max_count; ++fork) {
        if ((fork->first.fork == Fork::kFsm) == selects_maps) fork_ids.push_back(fork->first);
      }
      if (fork_ids.empty()) break;
      const auto sizes = co_await store_.read_unchanged_sizes(fork_ids);
      for (size_t index = 0; sizes && index < fork_ids.size(); ++index) {
        if (const auto entry = unloaded_forks_.find(fork_ids[index]);
            entry != unloaded_forks_.end())
          entry->second = (*sizes)[index];
      }
    }
  }
  get_metrics().has_prefetched_sizes.Set(1);
}

Task<Result<std::vector<ForkListing>>> RelationCatalog::read_sizes(std::vector<ForkId> fork_ids) {
  std::vector<ForkSize> sizes;
  for (const ForkId& fork_id : fork_ids) {
    const std::optional<ForkSize> size = unloaded_forks_.at(fork_id);
    if (!size) co_return co_await store_.read_initial_sizes(std::move(fork_ids));
    sizes.push_back(*size);
  }
  co_return select_existing_forks(fork_ids, sizes);
}

Task<Result<bool>> RelationCatalog::load_batch(RelationId first, RelationId last) {
  std::vector<ForkId> fork_ids;
  for (auto fork = unloaded_forks_.lower_bound({first});
       fork != unloaded_forks_.end() && fork->first.relation <= last; ++fork) {
    const ForkId& id = fork->first;
    if (fork_ids.size() >= kForksPerBatch && id.relation != fork_ids.back().relation) break;
    fork_ids.push_back(id);
  }
  if (fork_ids.empty()) co_return false;
  CO_ASSIGN_OR_RETURN(const std::vector<ForkListing> forks, co_await read_sizes(fork_ids));
  Files files;
  for (const ForkListing& fork : forks) {
    const auto has_fork = [&](Fork other) {
      const ForkId id{fork.fork_id.relation, other};
      return std::ranges::binary_search(forks, id, {}, &ForkListing::fork_id);
    };
    const bool is_saved = has_saved_stop_ && has_fork(Fork::kMain);
    if (fork.fork_id.fork == Fork::kInit) {
      if (!is_saved) CO_RETURN_IF_ERROR(co_await append_main_segments(cache_, fork, files));
      append_segments(cache_, fork, files);
    } else if (!has_fork(Fork::kInit)) {
      append_segments(cache_, fork, files);
    } else if (is_saved) {
      const size_t first_index = files.size();
      append_segments(cache_, fork, files);
      for (const auto& file : std::span(files).subspan(first_index)) file->mark_unlogged();
    }
  }
  for (const auto& file : files) {
    // A concurrent call may have added the file, and PostgreSQL may have changed it since.
    const RelationId& relation = file->get_segment().fork_id.relation;
    const auto unloaded_id = unloaded_forks_.lower_bound({relation});
    if (unloaded_id == unloaded_forks_.end() || unloaded_id->first.relation != relation) continue;
    tree_.add_file(get_segment_path(file->get_segment(), cache_.get_context().major_version), file);
  }
  for (const ForkId& id : fork_ids) unloaded_forks_.erase(id);
  co_return true;
}

Task<Status> RelationCatalog::create_directories() {
  for (auto id = unloaded_forks_.begin(); id != unloaded_forks_.end();) {
    const DirectoryId directory = id->first.relation.directory;
    for (bool has_loaded = true;
         has_loaded && tree_.find_node(postgres::get_directory_path(
                           directory, cache_.get_context().major_version)) == nullptr;) {
      CO_ASSIGN_OR_RETURN(has_loaded, co_await load_batch({directory, 0}, {directory, UINT32_MAX}));
    }
    id = unloaded_forks_.upper_bound({{directory, UINT32_MAX}, Fork::kInit});
  }
  co_return {};
}

Task<Status> RelationCatalog::load_relation(std::string file_path) {
  if (const auto segment =
          postgres::parse_segment_path(file_path, cache_.get_context().major_version)) {
    CO_RETURN_IF_ERROR(co_await load_batch(segment->fork_id.relation, segment->fork_id.relation));
  }
  co_return {};
}

Task<Status> RelationCatalog::load_directory(std::string directory_path) {
  const auto first_segment =
      postgres::parse_segment_path(directory_path + "/0", cache_.get_context().major_version);
  for (bool has_loaded = first_segment.has_value(); has_loaded;) {
    const RelationId& first = first_segment->fork_id.relation;
    CO_ASSIGN_OR_RETURN(has_loaded, co_await load_batch(first, {first.directory, UINT32_MAX}));
  }
  co_return {};
}

Task<Status> RelationCatalog::load_reset_relations() {
  if (has_saved_stop_) co_return {};
  std::vector<RelationId> relations;
  for (const auto& [fork_id, size] : unloaded_forks_) {
    if (fork_id.fork == Fork::kInit) relations.push_back(fork_id.relation);
  }
  bool has_loaded = false;
  co_return co_await run_concurrently(
      cache_.get_context().scheduler, relations.size(), kConcurrentSizeReadCount,
      [&](size_t index) {
        return store_result(load_batch(relations[index], relations[index]), has_loaded);
      });
}

Task<Result<std::set<DirectoryId>>> RelationCatalog::list_stored_directories(
    uint32_t database_oid) {
  CO_ASSIGN_OR_RETURN(auto fork_ids, co_await store_.list_current_fork_ids());
  std::erase_if(fork_ids, [database_oid](const ForkId& fork_id) {
    return fork_id.relation.directory.database_oid != database_oid;
  });
  std::vector<ForkSize> sizes(fork_ids.size());
  CO_RETURN_IF_ERROR(co_await run_concurrently(
      cache_.get_context().scheduler, fork_ids.size(), kConcurrentSizeReadCount, [&](size_t index) {
        return store_result(store_.read_current_size(fork_ids[index]), sizes[index]);
      }));
  std::set<DirectoryId> directories;
  for (size_t index = 0; index < fork_ids.size(); ++index) {
    if (sizes[index].exists) directories.insert(fork_ids[index].relation.directory);
  }
  co_return directories;
}

}  // namespace pagestore::compute
