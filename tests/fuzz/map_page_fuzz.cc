// Fuzzes the visibility map and free space map functions with any page and any arguments.
#include <algorithm>

#include "base/codec.h"
#include "postgres/free_space_map.h"
#include "postgres/page.h"
#include "postgres/page_mask.h"
#include "postgres/visibility_map.h"

namespace pagestore::fuzz {
namespace {

using namespace postgres;

constexpr size_t kMaxOperationCount = 16;

struct Operation {
  BlockNumber heap_block;
  uint16_t page_offset;
  uint8_t value;
  uint8_t kind;
};

void apply_vm_operation(const Operation& operation, Page& page) {
  const BlockNumber block = operation.heap_block;
  const uint8_t bits = operation.value & kVmAllBits;
  const uint8_t old_bits = is_page_new(page) ? 0 : get_vm_bits(page, block);
  switch (operation.kind % 3) {
    case 0:
      set_vm_bits(page, block, operation.value);
      CHECK(get_vm_bits(page, block) == (old_bits | bits));
      break;
    case 1:
      clear_vm_bits(page, block, operation.value);
      CHECK(get_vm_bits(page, block) == (old_bits & ~bits));
      break;
    default:
      clear_vm_tail(page, block);
      CHECK(get_vm_bits(page, block) == 0 && get_vm_bits(page, kHeapBlocksPerVmPage - 1) == 0);
  }
}

void apply_fsm_operation(const Operation& operation, Page& page) {
  const BlockNumber block = operation.heap_block;
  const bool was_consistent = is_fsm_tree_consistent(page);
  switch (operation.kind % 4) {
    case 0:
      set_fsm_leaf_slot(page, block, operation.value);
      CHECK(get_fsm_leaf_slot(page, block) == operation.value);
      CHECK(get_fsm_root_value(page) >= operation.value);
      break;
    case 1:
      clear_fsm_leaf_tail(page, block);
      CHECK(get_fsm_leaf_slot(page, block) == 0);
      break;
    case 2:
      truncate_fsm_upper_page(page, kFsmRootBlock, block, operation.value);
      break;
    default:
      truncate_fsm_upper_page(page, get_fsm_middle_block(block), block, operation.value);
  }
  CHECK(!was_consistent || is_fsm_tree_consistent(page));
}

// Each operation either stores a run of arbitrary bytes, or calls one function.
void check_operations(ByteReader reader) {
  const auto page = std::make_unique<Page>();
  for (size_t index = 0; index < kMaxOperationCount && !reader.is_at_end(); ++index) {
    const auto operation = reader.read_fixed<Operation>();
    if (operation.kind < 64) {
      const size_t offset = operation.page_offset % kPageSize;
      std::memset(page->data() + offset, operation.value,
                  std::min<size_t>(operation.heap_block, kPageSize - offset));
    } else if (operation.kind < 128) {
      apply_vm_operation(operation, *page);
    } else {
      apply_fsm_operation(operation, *page);
    }
  }
  for (const Fork fork : kAllForks) std::ignore = compute_page_digest(fork, *page);
}

}  // namespace
}  // namespace pagestore::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  pagestore::fuzz::check_operations(pagestore::ByteReader({data, size}));
  return 0;
}
