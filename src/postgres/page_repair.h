// Replaces pages whose state PostgreSQL has left to a checkpoint instead of the WAL. A server that
// starts on the results of redo would otherwise return wrong results. See page-repairs.md.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/page_key.h"
#include "postgres/database_catalog.h"
#include "postgres/wal_writer.h"

namespace pagestore::postgres {

struct PageRepair {
  PageKey key;
  Buffer page;
};

// unchecked_keys has the pages, and the size keys of the forks, that the search for repairs could
// not read.
[[nodiscard]] inline bool is_key_unchecked(const std::set<PageKey>& unchecked_keys,
                                           const PageKey& key) {
  return unchecked_keys.contains(key) || unchecked_keys.contains(make_size_key(key.get_fork_id()));
}

// The image omits the page's hole only if that is zero. It borrows from page and storage.
[[nodiscard]] BlockReference make_image_reference(const PageKey& key, Page& page, Bytes& storage);

// Appends a full-page image. With is_evidence, it also states that the page is unchanged, so that
// the store verifies its previous version against the image.
void append_page_repair(WalWriter& writer, const PageRepair& repair, bool is_evidence = false);

// Appends the record with which DROP DATABASE removes a directory. Its database must not exist in
// any tablespace, because a standby also discards all buffers of that database.
void append_directory_drop(WalWriter& writer, const DirectoryId& directory);

// Appends the creation of an empty fork.
void append_fork_creation(WalWriter& writer, const ForkId& fork_id);

// Returns true if a standard image of page would omit a byte that is not zero.
[[nodiscard]] bool has_data_between_bounds(Page page);

// Returns last_value and is_called, or nullopt unless page is a sequence.
[[nodiscard]] std::optional<std::pair<int64_t, bool>> find_sequence_value(Page page);
// Returns true if page is a sequence whose next calls of nextval write no WAL.
[[nodiscard]] bool allows_unlogged_values(Page page);
// Returns page after those calls.
[[nodiscard]] Page skip_unlogged_values(Page page, const SequenceOptions& options);

// Returns the metapage with a pd_lower that makes its images complete, if it is intact and has the
// pd_lower of PostgreSQL 10.
[[nodiscard]] std::optional<Page> include_metadata_in_images(Page metapage);

// Repairs a BRIN, GIN or SP-GiST index whose images have omitted the metadata or the range map.
class IndexRepair {
 public:
  IndexRepair(const ForkId& fork_id, const Page& metapage);

  [[nodiscard]] const ForkId& get_fork_id() const { return fork_id_; }
  // If this is true, add_page must receive each page, in ascending order.
  [[nodiscard]] bool can_be_damaged() const {
    return method_ == Method::kBrin || lacks_metadata_ || has_old_gin_version_;
  }
  void add_page(BlockNumber block, Page page);
  // Is empty for an intact index. After any prefix of the result, a new IndexRepair completes it.
  [[nodiscard]] std::vector<PageRepair> list_repairs() const;
  // Returns the intact posting pages of PostgreSQL 9.3 or earlier, with a pd_lower that makes their
  // images complete.
  [[nodiscard]] const std::vector<PageRepair>& get_posting_pages() const { return posting_pages_; }
  // If true, list_repairs makes each lost page invalid, so that PostgreSQL fails to read it.
  [[nodiscard]] bool has_lost_pages() const { return !lost_pages_.empty(); }

 private:
  enum class Method : uint8_t { kOther, kBrin, kGin, kSpgist };

  [[nodiscard]] PageRepair make_repair(BlockNumber block, const Page& page) const;
  void add_posting_page(BlockNumber block, Page page);
  [[nodiscard]] std::vector<PageRepair> list_brin_repairs() const;
  [[nodiscard]] std::vector<PageRepair> list_gin_repairs() const;

  ForkId fork_id_;
  Method method_ = Method::kOther;
  bool lacks_metadata_ = false;
  bool has_old_gin_version_ = false;
  std::vector<PageRepair> posting_pages_;
  std::vector<PageRepair> lost_pages_;
  std::vector<BlockNumber> range_map_blocks_;
  std::vector<BlockNumber> summary_blocks_;
  uint64_t mapped_summary_count_ = 0;
  uint64_t summary_count_ = 0;
  std::map<BlockNumber, Page> pending_pages_;
};

}  // namespace pagestore::postgres
