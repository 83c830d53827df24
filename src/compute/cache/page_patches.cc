#include "compute/cache/page_patches.h"

#include "compute/cache/heap_page.h"
#include "postgres/data_directory.h"
#include "postgres/page_checksum.h"

namespace pagestore::compute {

using postgres::kBlocksPerSegment;

Task<Buffer> PagePatches::patch_page(PageKey key, Buffer stored_page) const {
  const BlockNumber block = key.block % kBlocksPerSegment;
  if (context_.hints == nullptr || (block < lacks_hints_.size() && lacks_hints_[block]) ||
      !is_certain_heap_page(key, stored_page))
    co_return stored_page;
  auto page = load<Page>(stored_page.data());
  if (!co_await context_.hints->set_hints(page)) co_return stored_page;
  if (context_.has_checksums()) {
    // An imported page has its source's checksum, whose failure PostgreSQL must see.
    if (load<uint16_t>(stored_page.data() + postgres::kPageChecksumOffset) !=
        postgres::compute_page_checksum(stored_page.data(), key.block))
      co_return stored_page;
    postgres::set_page_checksums(key.block, page);
  }
  co_return Buffer::copy_from(page);
}

bool PagePatches::select_patch(const PageKey& key, const Buffer& written_page,
                               const Buffer& stored_page) {
  const BlockNumber block = key.block % kBlocksPerSegment;
  const bool is_exact = written_page == stored_page;
  const bool lacks_hints =
      context_.hints != nullptr && context_.has_checksums() &&
      is_certain_heap_page(key, stored_page) &&
      (is_exact || !context_.hints->has_only_settled_ids(load<Page>(stored_page.data())));
  if (lacks_hints && block >= lacks_hints_.size()) lacks_hints_.resize(block + 1);
  if (block < lacks_hints_.size()) lacks_hints_[block] = lacks_hints;
  return is_exact;
}

}  // namespace pagestore::compute
