#include "compute/cache/block_file.h"

#include "base/log.h"
#include "compute/metrics.h"

namespace pagestore::compute {

Block::Block(BlockFile& file, uint32_t slot, Buffer bytes)
    : file_(file),
      slot_(slot),
      crc_(compute_crc32c(bytes)),
      unwritten_bytes_(std::make_unique<Buffer>(std::move(bytes))) {}

Block::~Block() { file_.release_slot(slot_); }

BlockPtr BlockFile::add_block(Buffer bytes) {
  CHECK(bytes.size() == kPageSize);
  const uint32_t slot =
      free_slots_.empty() ? slot_count_++ : free_slots_.extract(free_slots_.begin()).value();
  peak_slot_count_ = std::max(peak_slot_count_, slot_count_);
  ++unwritten_count_;
  if (queued_blocks_.empty()) write_timer_.start(0s, [this] { start_writes(); });
  return queued_blocks_.emplace_back(std::make_shared<Block>(*this, slot, std::move(bytes)));
}

void BlockFile::release_slot(uint32_t slot) {
  free_slots_.insert(slot);
  while (free_slots_.erase(slot_count_ - 1) != 0) --slot_count_;
}

void BlockFile::start_writes() {
  constexpr size_t kMaxRunSize = 32;
  if (is_resizing_) return;
  std::vector<BlockPtr> run;
  for (BlockPtr& block : std::exchange(queued_blocks_, {})) {
    if (!run.empty() && (block->slot_ != run.back()->slot_ + 1 || run.size() == kMaxRunSize)) {
      tasks_.spawn(write_run(std::exchange(run, {})));
    }
    run.push_back(std::move(block));
  }
  if (!run.empty()) tasks_.spawn(write_run(std::move(run)));
}

// After a failure, the blocks fail their checksums.
Task<> BlockFile::write_run(std::vector<BlockPtr> blocks) {
  std::vector<Buffer> buffers;
  buffers.reserve(blocks.size());
  for (const BlockPtr& block : blocks) buffers.push_back(*block->unwritten_bytes_);
  const Status status =
      co_await file_->write(blocks.front()->slot_ * kPageSize, std::move(buffers));
  if (!std::exchange(has_failed_write_, !status) && !status) {
    log_error("cache_write_failed", {{"error", status.error()}});
  }
  for (const BlockPtr& block : blocks) block->unwritten_bytes_ = nullptr;
  unwritten_count_ -= blocks.size();
  written_signal_.notify_all();
}

Task<Result<Buffer>> BlockFile::read_block(BlockPtr block) { return read_run({std::move(block)}); }

Task<Result<Buffer>> BlockFile::read_run(std::vector<BlockPtr> blocks) {
  const Block& first = *blocks.front();
  if (first.unwritten_bytes_) co_return *first.unwritten_bytes_;
  const size_t size = blocks.size() * kPageSize;
  Result<Buffer> bytes = co_await first.file_.file_->read(first.slot_ * kPageSize, size);
  for (size_t index = 0; index < blocks.size(); ++index) {
    if (bytes && bytes->size() == size &&
        compute_crc32c(ByteSpan(*bytes).subspan(index * kPageSize, kPageSize)) ==
            blocks[index]->crc_)
      continue;
    get_metrics().damaged_blocks.Increment();
    co_return make_error(
        ErrorCode::kCorruption, "slot={} of a file in the cache directory is damaged: {}",
        blocks[index]->slot_, bytes ? "wrong size or checksum" : bytes.error().message);
  }
  co_return bytes;
}

Task<> BlockFile::wait_for_backlog() {
  while (is_backlogged()) co_await written_signal_.wait();
}

Task<> BlockFile::release_free_space() {
  if (std::exchange(peak_slot_count_, slot_count_) == slot_count_) co_return;
  is_resizing_ = true;
  std::ignore = co_await file_->resize(slot_count_ * kPageSize);
  is_resizing_ = false;
  start_writes();
}

}  // namespace pagestore::compute
