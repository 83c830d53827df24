// What a fetch adds to the store's pages of one file, so that they can replace written pages.
#pragma once

#include <boost/icl/interval_map.hpp>

#include "compute/cache/cache_context.h"

namespace pagestore::compute {

// One command has inserted or deleted all tuples of a transaction in a page. Redo stores 0 as its
// ID.
struct CommandPatch {
  bool operator==(const CommandPatch&) const = default;
  // Returns nullopt if no running transaction has a command ID in page.
  [[nodiscard]] static std::optional<CommandPatch> find_in_page(
      const PageKey& key, const Buffer& page, const TransactionTracker& transactions);
  // Returns true if it has changed page.
  bool apply_to_page(Page& page) const;

  uint32_t transaction_id = 0;  // 0 changes nothing.
  uint32_t command_id = 0;
};

// With data checksums, a page must keep its bytes for as long as the kernel may have half of it. So
// the patch of a page changes only while it has a written entry.
class PagePatches {
 public:
  explicit PagePatches(const CacheContext& context) : context_(context) {}

  // Returns the pages that PostgreSQL gets for the consecutive stored_pages.
  Task<std::vector<Buffer>> patch_pages(PageKey first_key, std::vector<Buffer> stored_pages) const;
  // stored_page with command is equivalent to written_page, and is about to replace it. Returns
  // true if patch_pages will return exactly written_page.
  bool select_patch(const PageKey& key, const Buffer& written_page, const Buffer& stored_page,
                    CommandPatch command);
  [[nodiscard]] CommandPatch get_command(BlockNumber block_in_fork) const;

 private:
  const CacheContext& context_;
  std::vector<bool> lacks_hints_;  // By block in the file. Empty until the first one is true.
  // The runs of pages by block in the fork, with the bits of their CommandPatch.
  boost::icl::interval_map<BlockNumber, uint64_t> commands_;
};

}  // namespace pagestore::compute
