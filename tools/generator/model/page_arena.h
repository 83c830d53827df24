#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <memory>
#include <vector>

#include "tools/generator/model/model_page.h"

namespace pagestore::generator {

// Allocates pages that live as long as the arena. Chunks grow with the arena, and large ones use
// huge pages, which saves TLB misses in a model of several GB.
class PageArena {
 public:
  ModelPage& allocate_page() {
    if (remaining_count_ == 0) add_chunk();
    --remaining_count_;
    return *new (next_page_++) ModelPage();
  }

 private:
  static constexpr size_t kHugePageBytes = 2 * kMiB;
  static constexpr size_t kMaxChunkBytes = 64 * kMiB;
  static_assert(std::is_trivially_destructible_v<ModelPage>);

  void add_chunk() {
    const size_t byte_count =
        std::bit_ceil(std::clamp<size_t>(total_bytes_ / 8, 64 * kKiB, kMaxChunkBytes));
    void* memory = std::aligned_alloc(
        byte_count < kHugePageBytes ? alignof(ModelPage) : kHugePageBytes, byte_count);
    CHECK(memory != nullptr, "cannot allocate {} bytes", byte_count);
    if (byte_count >= kHugePageBytes) madvise(memory, byte_count, MADV_HUGEPAGE);
    chunks_.emplace_back(memory, &std::free);
    total_bytes_ += byte_count;
    next_page_ = static_cast<ModelPage*>(memory);
    remaining_count_ = byte_count / sizeof(ModelPage);
  }

  std::vector<std::unique_ptr<void, void (*)(void*)>> chunks_;
  size_t total_bytes_ = 0;
  ModelPage* next_page_ = nullptr;
  size_t remaining_count_ = 0;
};

}  // namespace pagestore::generator
