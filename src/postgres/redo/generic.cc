// Redo of the Generic resource manager, through which extensions log byte ranges of pages.
#include <algorithm>

#include "postgres/redo/index_managers.h"
#include "postgres/redo/index_page.h"
#include "postgres/redo/index_record_table.h"

namespace pagestore::postgres {
namespace {

using namespace index_redo;

struct FragmentHeader {
  uint16_t offset;
  uint16_t byte_count;
};

void apply_fragments(const BlockChange& change, PageView& page) {
  PayloadReader reader(change.block.data, page);
  while (!reader.is_at_end()) {
    const auto fragment = reader.read<FragmentHeader>();
    page.write_bytes(fragment.offset, reader.read_bytes(fragment.byte_count));
  }
  // No fragment covers the free range, which the writer zeroes too.
  const size_t lower = page.get_lower();
  const MutableByteSpan free_range = page.get_bytes(lower, page.get_upper() - lower);
  std::fill(free_range.begin(), free_range.end(), 0);
}

constexpr ReferenceRule kPageRule{BlockAction::kModify, apply_fragments, Presence::kOptional};

constexpr RecordTable kRecordTable{
    {0x00, "Generic", 0, {kPageRule, kPageRule, kPageRule, kPageRule}},
};

}  // namespace

constinit const ResourceManager kGenericManager = make_resource_manager<kRecordTable>("Generic");

}  // namespace pagestore::postgres
