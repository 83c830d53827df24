// One segment file of a relation: the store's pages, except for those that have an entry.
#pragma once

#include <map>

#include "compute/cache/cache_entry.h"
#include "compute/cache/page_patches.h"
#include "compute/files/file_content.h"
#include "postgres/data_directory.h"

namespace pagestore::compute {

class PageCache;

class RelationFile final : public MutableContent,
                           public std::enable_shared_from_this<RelationFile> {
 public:
  // The file starts with the store's first block_count pages of segment. From then on its size is
  // local, because the WAL does not record every extension.
  RelationFile(PageCache& cache, const postgres::ForkSegment& segment, BlockNumber block_count);

  // Keeps the pages of later writes within the quota instead of the cache.
  void mark_unlogged() { is_unlogged_ = true; }
  [[nodiscard]] bool is_unlogged() const { return is_unlogged_; }
  void set_creator_id(pid_t process_id) { creator_id_ = process_id; }

  [[nodiscard]] bool needs_direct_writes() const override;
  [[nodiscard]] bool exceeds_quota() const override;
  [[nodiscard]] bool refuse_cached_io(pid_t caller_id) override;
  [[nodiscard]] Reply<> check_write(uint64_t offset, ByteSpan bytes) const override;
  // Like read_bytes, but each whole page has a valid checksum. Needs data checksums.
  Task<Reply<std::vector<Buffer>>> read_for_copy(uint64_t offset, size_t byte_count);

  [[nodiscard]] const postgres::ForkSegment& get_segment() const { return segment_; }
  [[nodiscard]] PageKey get_key(BlockNumber block) const {
    return make_page_key(segment_.fork_id,
                         segment_.segment_number * postgres::kBlocksPerSegment + block);
  }
  // Before this LSN, the store can have pages that a truncation or a removal has since discarded.
  [[nodiscard]] Lsn get_truncation_bound() const { return truncation_bound_; }
  [[nodiscard]] PagePatches& get_patches() { return patches_; }
  [[nodiscard]] size_t count_residuals(ResidualCause cause) const {
    return residual_counts_[static_cast<size_t>(cause)];
  }
  // Returns the entry of block if it still has source.
  [[nodiscard]] CacheEntry* find_entry(BlockNumber block, const PageSource& source);
  // Returns the first block from first_block on whose page is logged and has a slot of the cache.
  [[nodiscard]] std::optional<BlockNumber> find_cached_block(BlockNumber first_block) const;
  // Returns the blocks that can differ from the store's, in ascending order.
  [[nodiscard]] std::vector<BlockNumber> list_written_blocks() const;
  [[nodiscard]] CacheEntry* find_written_entry(BlockNumber block);
  // Returns the logged pages whose last comparison has had the cause kUnexplained or kStoreError,
  // those whose first comparison is running, and those that have been reported.
  [[nodiscard]] std::vector<std::pair<PageKey, PageSource>> list_suspect_pages() const;
  // Also removes entry from its queue.
  void set_source(CacheEntry& entry, PageSource source);
  void remove_entry(CacheEntry& entry);

 private:
  struct BlockRange {
    BlockNumber first = 0;
    BlockNumber end = 0;
  };
  struct EntryRead {
    BlockNumber block = 0;
    PageSource source;
    bool is_written = false;
  };

  Task<Result<std::vector<Buffer>>> read_blocks(BlockNumber first_block,
                                                BlockNumber block_count) override;
  Task<Status> write_block(BlockNumber block, Buffer bytes) override;
  Task<Status> write_part(uint64_t offset, ByteSpan bytes) override;
  void change_block_count(BlockNumber old_count, BlockNumber new_count) override;

  CacheEntry& reset_written_entry(BlockNumber block);
  Task<Result<std::vector<Buffer>>> fetch_pages(BlockRange range);
  // Returns true if a block has had no entry. See Fetch for window_size.
  bool start_fetches(BlockRange range, BlockNumber window_size = 0);
  // Marks the entries, and returns the window of the read-ahead that the read continues, or 0.
  BlockNumber record_read(BlockRange range, std::vector<EntryRead>& reads);
  void start_read_ahead(BlockNumber first_block, BlockNumber window_size);
  Task<> run_fetch(std::shared_ptr<RelationFile> self, BlockRange range, FetchPtr fetch);
  // run has one entry, or those of consecutive slots.
  Task<Status> read_run(std::span<const EntryRead> run, std::span<Buffer> pages);
  Task<Result<Buffer>> read_entry(BlockNumber block, PageSource source, bool is_written);

  PageCache& cache_;
  const postgres::ForkSegment segment_;
  Lsn truncation_bound_;
  bool is_unlogged_ = false;
  bool is_writing_part_ = false;
  pid_t creator_id_ = -1;
  bool has_refused_build_ = false;
  std::array<uint32_t, kResidualCauseNames.size()> residual_counts_{};  // By cause.
  uint64_t write_count_ = 0;
  PagePatches patches_;
  std::map<BlockNumber, CacheEntry> entries_;
};

}  // namespace pagestore::compute
