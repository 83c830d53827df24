#include "compute/files/local_file.h"

namespace pagestore::compute {

void LocalFile::set_loader(uint64_t size, Loader load_content) {
  CHECK(size_ == 0 && size % kPageSize == 0);
  size_ = size;
  loadable_block_count_ = size / kPageSize;
  load_content_ = std::move(load_content);
}

Task<Status> LocalFile::load_blocks() {
  const Semaphore::Permit permit = co_await load_mutex_.acquire();
  if (!load_content_) co_return {};
  Result<Bytes> loaded = co_await load_content_();
  if (!loaded && loaded.error().code == ErrorCode::kLsnTooOld) on_loss_(loaded.error());
  CO_ASSIGN_OR_RETURN(const Buffer content, std::move(loaded));
  load_content_ = nullptr;
  for (BlockNumber block = 0;
       block < std::min<size_t>(loadable_block_count_, content.size() / kPageSize); ++block) {
    if (!blocks_.contains(block))
      blocks_[block] = storage_.add_block(content.get_slice(block * kPageSize, kPageSize));
  }
  co_return {};
}

Task<Result<std::vector<Buffer>>> LocalFile::read_blocks(BlockNumber first_block,
                                                         BlockNumber block_count) {
  if (load_content_) CO_RETURN_IF_ERROR(co_await load_blocks());
  std::vector<Buffer> pages;
  for (BlockNumber block = first_block; block < first_block + block_count; ++block) {
    Result<Buffer> page = get_zero_page();
    if (const auto entry = blocks_.find(block); entry != blocks_.end()) {
      page = co_await BlockFile::read_block(entry->second);
      if (!page) on_loss_(page.error());
    } else if (block < loadable_block_count_) {
      page = make_error(ErrorCode::kNotFound, "the store lacks block={}", block);
    }
    CO_ASSIGN_OR_RETURN(pages.emplace_back(), std::move(page));
  }
  co_return pages;
}

Task<Status> LocalFile::write_block(BlockNumber block, Buffer bytes) {
  co_await storage_.wait_for_backlog();
  blocks_.erase(block);  // Frees the slot for the new content.
  blocks_[block] = storage_.add_block(std::move(bytes));
  co_return {};
}

void LocalFile::change_block_count(BlockNumber /*old_count*/, BlockNumber new_count) {
  blocks_.erase(blocks_.lower_bound(new_count), blocks_.end());
  loadable_block_count_ = std::min(loadable_block_count_, new_count);
}

void TemporaryFile::change_block_count(BlockNumber old_count, BlockNumber new_count) {
  LocalFile::change_block_count(old_count, new_count);
  if (new_count == old_count) return;
  has_grown_beyond_quota_ =
      new_count > old_count && !space_.has_room(uint64_t{new_count - old_count} * kPageSize);
}

}  // namespace pagestore::compute
