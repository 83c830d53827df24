// What a fetch adds to the store's pages of one file, so that they can replace written pages.
#pragma once

#include "compute/cache/cache_context.h"

namespace pagestore::compute {

// With data checksums, a page must keep its bytes for as long as the kernel may have half of it. So
// the patch of a page changes only while it has a written entry.
class PagePatches {
 public:
  explicit PagePatches(const CacheContext& context) : context_(context) {}

  // Returns the page that PostgreSQL gets for stored_page.
  Task<Buffer> patch_page(PageKey key, Buffer stored_page) const;
  // stored_page is equivalent to written_page, and is about to replace it. Returns true if
  // patch_page will return exactly written_page.
  bool select_patch(const PageKey& key, const Buffer& written_page, const Buffer& stored_page);

 private:
  const CacheContext& context_;
  std::vector<bool> lacks_hints_;  // By block in the file. Empty until the first one is true.
};

}  // namespace pagestore::compute
