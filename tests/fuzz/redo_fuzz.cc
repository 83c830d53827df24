// Fuzzes decode_block_change, redo_block and the page masks, with any change on any page.
#include <algorithm>
#include <random>
#include <vector>

#include "postgres/block_change.h"
#include "postgres/page.h"
#include "postgres/page_mask.h"
#include "postgres/redo/consistency_mask.h"
#include "tests/fuzz/fuzz_input.h"

extern "C" size_t LLVMFuzzerMutate(uint8_t* data, size_t size, size_t max_size);

namespace pagestore::fuzz {
namespace {

using namespace postgres;

// Above the pd_lsn of every seed page, so that redo runs.
constexpr Lsn kEndLsn{uint64_t{1} << 62};

// Moves bytes to an allocation of their exact size, which makes a read beyond them visible.
[[nodiscard]] std::vector<uint8_t> isolate_bytes(ByteSpan& bytes) {
  std::vector<uint8_t> storage(bytes.begin(), bytes.end());
  bytes = storage;
  return storage;
}

void check_redo(const BlockChange& change, const Page& old_page) {
  const auto page = std::make_unique<Page>(old_page);
  const Result<RedoResult> result = redo_block(change, *page);
  if (!result) {
    const ErrorCode code = result.error().code;
    CHECK(code == ErrorCode::kCorruption || (code == ErrorCode::kNotFound && *page == old_page));
    return;
  }
  // Replicas must agree, and a base change must not depend on the previous page.
  const bool is_base = change.block.image.is_applied;
  const auto second_page = std::make_unique<Page>(is_base ? Page{} : old_page);
  const Result<RedoResult> second_result = redo_block(change, *second_page);
  CHECK(second_result && second_result->fsm_value == result->fsm_value && *second_page == *page);

  if (has_verification_image(change)) std::ignore = check_verification_image(change, *page);
  mask_page(change.block.key.fork, *page);
  mask_primary_page(change.resource_manager, change.block.key, *second_page);
}

// Returns a range of page that redo is likely to interpret. Uniform mutation would rarely hit one.
MutableByteSpan choose_page_range(Page& page, std::minstd_rand& random) {
  constexpr size_t kRangeSize = 24;
  PageView view(page);
  const size_t number = 1 + random() % std::max<size_t>(view.get_item_count(), 1);
  const std::array<size_t, 6> offsets{0,
                                      kPageHeaderSize + random() % 2 * kRangeSize,
                                      kPageHeaderSize + (number - 1) * kLinePointerSize,
                                      view.get_line_pointer(number).offset,
                                      kPageSize - kRangeSize,
                                      random() % kPageSize};
  const size_t offset = offsets[random() % offsets.size()];
  return view.get_bytes(std::min(offset, kPageSize - kRangeSize), kRangeSize);
}

// Mutates the key, a range of the page, the start of the change or the whole change.
size_t mutate_input(MutableByteSpan buffer, size_t size, std::minstd_rand& random) {
  constexpr size_t kChangePrefixSize = 64;
  const size_t change_size = size - sizeof(RedoInput);
  const MutableByteSpan change = buffer.subspan(sizeof(RedoInput));
  const auto mutate_in_place = [](MutableByteSpan bytes) {
    LLVMFuzzerMutate(bytes.data(), bytes.size(), bytes.size());
  };
  const unsigned choice = random() % 16;
  if (choice == 0) {
    mutate_in_place(buffer.first(offsetof(RedoInput, page)));
  } else if (choice < 7) {
    auto input = load<RedoInput>(buffer.data());
    mutate_in_place(choose_page_range(input.page, random));
    store(buffer.data(), input);
  } else if (choice < 11) {
    mutate_in_place(change.first(std::min(change_size, kChangePrefixSize)));
  } else {
    return sizeof(RedoInput) + LLVMFuzzerMutate(change.data(), change_size, change.size());
  }
  return size;
}

void check_input(const RedoInput& input, ByteSpan change_bytes) {
  const PageKey key{.fork = kAllForks[input.fork_number % kAllForks.size()], .block = input.block};
  Result<BlockChange> change = decode_block_change(change_bytes, key, kEndLsn);
  if (!change) return;
  const std::array storage{isolate_bytes(change->main_data), isolate_bytes(change->block.data),
                           isolate_bytes(change->block.image.bytes)};
  check_redo(*change, input.page);
}

}  // namespace
}  // namespace pagestore::fuzz

using pagestore::fuzz::RedoInput;

extern "C" size_t LLVMFuzzerCustomMutator(uint8_t* data, size_t size, size_t max_size,
                                          unsigned seed) {
  if (size <= sizeof(RedoInput) || size > max_size) return LLVMFuzzerMutate(data, size, max_size);
  std::minstd_rand random(seed);
  return pagestore::fuzz::mutate_input({data, max_size}, size, random);
}

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  if (size <= sizeof(RedoInput)) return -1;
  pagestore::fuzz::check_input(pagestore::load<RedoInput>(data),
                               pagestore::ByteSpan(data, size).subspan(sizeof(RedoInput)));
  return 0;
}
