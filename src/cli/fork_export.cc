#include "cli/fork_export.h"

#include "cli/progress.h"
#include "postgres/page_checksum.h"

namespace pagestore {
namespace {

using postgres::DataDirectoryWriter;

// Writes each run of consecutive pages with one call. Absent pages stay holes.
Status write_batch(const DataDirectoryWriter& writer, std::optional<ChecksumOptions> checksums,
                   std::span<const PageKey> keys, std::span<const PageData> pages) {
  Bytes run;
  run.reserve(keys.size() * kPageSize);
  for (size_t first = 0, end = 0; first < keys.size(); first = std::max(end, first + 1)) {
    run.clear();
    for (end = first; end < keys.size() && pages[end].is_present &&
                      keys[end].get_fork_id() == keys[first].get_fork_id();
         ++end) {
      run.append(pages[end].bytes);
    }
    if (checksums) checksums->set_checksums(keys[first], run);
    RETURN_IF_ERROR(writer.write_pages(keys[first], run));
  }
  return {};
}

}  // namespace

void ChecksumOptions::set_checksums(const PageKey& first_key, MutableByteSpan pages) const {
  // Redo changes map pages without advancing their pd_lsn.
  postgres::set_page_checksums(first_key.block, pages,
                               is_map_fork(first_key.fork) ? Lsn{} : backup_lsn);
}

std::set<RelationId> list_saved_relations(std::span<const ForkListing> forks) {
  std::set<RelationId> relations;
  for (const auto& [fork_id, block_count] : forks) {
    if (fork_id.fork == Fork::kInit &&
        std::ranges::binary_search(forks, ForkId{fork_id.relation, Fork::kMain}, {},
                                   &ForkListing::fork_id)) {
      relations.insert(fork_id.relation);
    }
  }
  return relations;
}

void remove_unlogged_content(std::vector<ForkListing>& forks,
                             const std::set<RelationId>& saved_relations) {
  std::set<RelationId> unlogged_relations;
  for (const ForkListing& fork : forks) {
    if (fork.fork_id.fork == Fork::kInit && !saved_relations.contains(fork.fork_id.relation))
      unlogged_relations.insert(fork.fork_id.relation);
  }
  std::erase_if(forks, [&](const ForkListing& fork) {
    return fork.fork_id.fork != Fork::kInit && unlogged_relations.contains(fork.fork_id.relation);
  });
}

Status create_forks(const DataDirectoryWriter& writer, std::span<const ForkListing> forks) {
  ProgressReporter progress("Creating forks", ProgressReporter::Unit::kItems, forks.size());
  for (const ForkListing& fork : forks) {
    RETURN_IF_ERROR(writer.create_fork(fork.fork_id, fork.block_count));
    progress.add_completed(1);
  }
  return {};
}

Task<Status> export_forks(SnapshotReader& reader, const DataDirectoryWriter& writer,
                          std::vector<ForkListing> forks, std::optional<ChecksumOptions> checksums,
                          const std::set<RelationId>& saved_relations) {
  remove_unlogged_content(forks, saved_relations);
  CO_RETURN_IF_ERROR(
      co_await reader.run_blocking_work([&] { return create_forks(writer, forks); }));
  ProgressReporter progress("Writing", ProgressReporter::Unit::kPages, count_pages(forks));
  CO_RETURN_IF_ERROR(co_await reader.read_pages(
      forks, std::bind_front(write_batch, writer, checksums), std::ref(progress)));
  for (const auto& [fork_id, block_count] : forks) {
    if (fork_id.fork != Fork::kInit || saved_relations.contains(fork_id.relation)) continue;
    CO_RETURN_IF_ERROR(writer.copy_init_fork(fork_id.relation, block_count));
  }
  co_return {};
}

}  // namespace pagestore
