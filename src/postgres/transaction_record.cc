#include "postgres/transaction_record.h"

#include <algorithm>

#include "base/codec.h"
#include "postgres/page.h"

namespace pagestore::postgres {
namespace {

// The optional sections.
constexpr uint32_t kHasDatabase = 0x001;
constexpr uint32_t kHasInvalidations = 0x008;
constexpr uint32_t kHasPreparedId = 0x010;
constexpr uint32_t kHasOrigin = 0x020;
constexpr uint32_t kHasPreparedName = 0x080;
constexpr uint32_t kHasStatistics = 0x100;

constexpr size_t kInvalidationSize = 16;

struct ArraySection {
  uint32_t flag;
  size_t element_size;
};

std::array<ArraySection, 2> list_unused_arrays(uint16_t major_version) {
  return {{{kHasStatistics, get_layouts(major_version).statistics_item_size},
           {kHasInvalidations, kInvalidationSize}}};
}

// Reads the count of an array, if the record has it, and returns the size of its elements.
size_t read_array_size(ByteReader& reader, uint32_t sections, const ArraySection& array) {
  return (sections & array.flag) == 0 ? 0 : reader.read_fixed<uint32_t>() * array.element_size;
}

// Reads the sections before the unused arrays. Returns the flags of all sections.
uint32_t read_leading_sections(ByteReader& reader, TransactionEnd& end) {
  const auto sections = reader.read_fixed<uint32_t>();
  if ((sections & kHasDatabase) != 0) std::ignore = reader.read_fixed<DirectoryId>();
  end.subtransaction_ids =
      reader.read_bytes(read_array_size(reader, sections, {kHasSubtransactions, sizeof(uint32_t)}));
  end.dropped_relations =
      reader.read_bytes(read_array_size(reader, sections, {kHasRelations, sizeof(RelationId)}));
  return sections;
}

void read_sections(uint16_t major_version, ByteReader& reader, TransactionEnd& end) {
  const uint32_t sections = read_leading_sections(reader, end);
  for (const ArraySection& array : list_unused_arrays(major_version)) {
    std::ignore = reader.read_bytes(read_array_size(reader, sections, array));
  }
  if ((sections & kHasPreparedId) != 0) end.transaction_id = reader.read_fixed<uint32_t>();
  if ((sections & kHasPreparedName) != 0) {
    const ByteSpan rest = reader.get_remaining();
    std::ignore = reader.read_bytes(std::ranges::find(rest, 0) - rest.begin() + 1);
  }
  if ((sections & kHasOrigin) != 0) end.origin = reader.read_fixed<OriginPosition>();
}

}  // namespace

bool parse_transaction_end(const WalRecord& record, TransactionEnd& end) {
  const uint8_t type = record.info & ~kTransactionHasSections;
  end.is_commit = type == kTransactionCommit || type == kTransactionCommitPrepared;
  end.was_prepared = type == kTransactionCommitPrepared || type == kTransactionAbortPrepared;
  end.transaction_id = record.transaction_id;
  ByteReader reader(record.main_data);
  end.timestamp = reader.read_fixed<int64_t>();
  if (type != record.info) read_sections(record.major_version, reader, end);
  return !reader.has_failed();
}

// The name follows the header, and the subtransactions follow that in ascending order.
Result<std::vector<uint32_t>> parse_prepared_ids(ByteSpan file) {
  constexpr size_t kSubtransactionCountOffset = 28;
  constexpr size_t kNameSizeOffset = 54;
  if (file.size() >= sizeof(PrepareHeader)) {
    const size_t count = load<uint32_t>(&file[kSubtransactionCountOffset]);
    size_t offset = sizeof(PrepareHeader) + align_to_8(load<uint16_t>(&file[kNameSizeOffset]));
    if (count == 0 || offset + count * sizeof(uint32_t) <= file.size()) {
      std::vector ids{load<PrepareHeader>(file.data()).transaction_id};
      for (; ids.size() <= count; offset += sizeof(uint32_t))
        ids.push_back(load<uint32_t>(&file[offset]));
      return ids;
    }
  }
  return make_error(ErrorCode::kCorruption, "a prepared transaction of size={} is incomplete",
                    file.size());
}

std::optional<ArrayExtent> find_unused_array(uint16_t major_version, uint8_t info,
                                             ByteSpan prefix) {
  if ((info & kTransactionHasSections) == 0) return std::nullopt;
  ByteReader reader(prefix);
  TransactionEnd end;
  end.timestamp = reader.read_fixed<int64_t>();
  const uint32_t sections = read_leading_sections(reader, end);
  for (const ArraySection& array : list_unused_arrays(major_version)) {
    if (const size_t size = read_array_size(reader, sections, array); size != 0) {
      return ArrayExtent{prefix.size() - reader.get_remaining().size(), size};
    }
  }
  return std::nullopt;
}

}  // namespace pagestore::postgres
