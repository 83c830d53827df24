#include "postgres/shared_catalog.h"

#include "base/codec.h"
#include "base/quote.h"
#include "postgres/data_directory.h"
#include "postgres/page.h"
#include "postgres/redo/btree_posting.h"
#include "postgres/state/slru_segments.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kRemedy =
    "PostgreSQL omits in-place tablespaces from a tar backup; create the database from "
    "pg_basebackup --format=plain, or with --source";

struct RowPrefix {
  uint32_t oid = 0;
  std::array<char, 64> name{};
};

// is_hinted is the hint bit of a row for this commit.
bool has_committed(const CommitPredicate& is_committed, uint32_t transaction_id, bool is_hinted) {
  if (is_hinted || transaction_id < kFirstNormalTransactionId) return transaction_id != 0;
  return is_committed(transaction_id);
}

}  // namespace

bool has_committed_insertion(const CommitPredicate& is_committed, const heap::TupleHeader& header) {
  constexpr uint16_t kXminCommitted = 0x100;
  return has_committed(is_committed, header.xmin, (header.infomask & kXminCommitted) != 0);
}

bool is_row_visible(const CommitPredicate& is_committed, const heap::TupleHeader& header) {
  const auto has_flag = [&](uint16_t flag) { return (header.infomask & flag) != 0; };
  if (!has_committed_insertion(is_committed, header)) return false;
  if (has_flag(heap::kXmaxInvalid) || has_flag(heap::kXmaxLockOnly)) return true;
  return !has_flag(heap::kXmaxIsMulti) &&
         !has_committed(is_committed, header.xmax, has_flag(heap::kXmaxCommitted));
}

std::optional<ForkId> find_tablespace_catalog(const fs::path& directory) {
  const Result<Bytes> map = read_whole_file(directory / "global" / kRelationMapFileName);
  return map ? find_shared_catalog(*map, kTablespaceCatalogOid) : std::nullopt;
}

std::map<uint32_t, uint32_t> parse_relation_map(ByteSpan relation_map) {
  std::map<uint32_t, uint32_t> relation_numbers;
  ByteReader reader{relation_map};
  std::ignore = reader.read_fixed<uint32_t>();  // The magic number.
  for (auto entry_count = reader.read_fixed<uint32_t>(); entry_count != 0 && !reader.has_failed();
       --entry_count) {
    const auto oid = reader.read_fixed<uint32_t>();
    relation_numbers.try_emplace(oid, reader.read_fixed<uint32_t>());
  }
  return relation_numbers;
}

std::optional<ForkId> find_shared_catalog(ByteSpan relation_map, uint32_t catalog_oid) {
  const std::map<uint32_t, uint32_t> relation_numbers = parse_relation_map(relation_map);
  const auto entry = relation_numbers.find(catalog_oid);
  if (entry == relation_numbers.end()) return std::nullopt;
  const auto segment =
      parse_segment_path(fmt::format("global/{}", entry->second), kOldestMajorVersion);
  return segment ? std::optional(segment->fork_id) : std::nullopt;
}

CatalogRows read_tablespace_rows(const fs::path& directory, Page page) {
  CatalogRows rows = parse_catalog_rows(page, [&](uint32_t transaction_id) {
    return read_transaction_status(directory, transaction_id) == TransactionStatus::kCommitted;
  });
  rows.erase(rows.begin(), rows.lower_bound(kFirstUserOid));
  return rows;
}

std::vector<CatalogTuple> list_catalog_tuples(Page& page) {
  std::vector<CatalogTuple> tuples;
  PageView view(page);
  for (size_t number = 1; number <= view.get_item_count(); ++number) {
    if (view.get_line_pointer(number).state != ItemState::kNormal) continue;
    const ByteSpan tuple = view.get_item(number, sizeof(heap::TupleHeader));
    if (tuple.empty()) continue;
    const auto header = load<heap::TupleHeader>(tuple.data());
    if (header.data_offset <= tuple.size())
      tuples.push_back({header, tuple.subspan(header.data_offset)});
  }
  return tuples;
}

bool has_dangling_entry(Page index_page, std::span<Page> catalog_pages) {
  constexpr size_t kRightSiblingOffset = kPageSize - 12;
  constexpr size_t kFlagsOffset = kPageSize - 4;
  constexpr uint16_t kLeaf = 0x01;
  constexpr uint16_t kDeleted = 0x04;
  PageView index(index_page);
  if ((index.read<uint16_t>(kFlagsOffset) & (kLeaf | kDeleted)) != kLeaf) return false;
  const bool has_high_key = index.read<BlockNumber>(kRightSiblingOffset) != 0;
  for (size_t number = has_high_key ? 2 : 1; number <= index.get_item_count(); ++number) {
    const index_redo::LeafTuple tuple = index_redo::parse_leaf_tuple(index, number);
    for (size_t offset = 0; offset < tuple.tuple_ids.size();
         offset += sizeof(index_redo::TupleId)) {
      const auto id = load<index_redo::TupleId>(&tuple.tuple_ids[offset]);
      const BlockNumber block = id.block.unpack();
      if (block >= catalog_pages.size() ||
          id.item > PageView(catalog_pages[block]).get_item_count())
        return true;
    }
  }
  return false;
}

CatalogRows parse_catalog_rows(Page page, const CommitPredicate& is_committed) {
  CatalogRows rows;
  for (const auto& [header, data] : list_catalog_tuples(page)) {
    if (data.size() < sizeof(RowPrefix)) continue;
    auto row = load<RowPrefix>(data.data());
    row.name.back() = '\0';
    if (is_row_visible(is_committed, header)) {
      rows[row.oid] = {row.name.data(), (header.infomask2 & heap::kKeysUpdated) != 0,
                       std::string(to_text(data.subspan(sizeof(RowPrefix))))};
    }
  }
  return rows;
}

bool is_invalid_database(const CatalogRow& row) {
  constexpr size_t kConnectionLimitOffset = 12;  // After datdba, encoding and three bytes.
  constexpr int32_t kInvalidDatabaseLimit = -2;
  const ByteSpan columns = to_bytes(row.other_columns);
  return columns.size() >= kConnectionLimitOffset + sizeof(int32_t) &&
         load<int32_t>(&columns[kConnectionLimitOffset]) == kInvalidDatabaseLimit;
}

std::string describe_missing_tablespace(uint32_t oid, std::string_view name) {
  return fmt::format("the base backup lacks pg_tblspc/{} of the tablespace {}. {}", oid,
                     quote_text(name), kRemedy);
}

std::string describe_missing_database(uint32_t oid, std::string_view name) {
  return fmt::format(
      "recovery of the base backup leaves no files of the database {} with oid={}, as after a "
      "copy from a tablespace that the backup lacks. {}",
      quote_text(name), oid, kRemedy);
}

}  // namespace pagestore::postgres
