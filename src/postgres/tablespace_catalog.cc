#include "postgres/tablespace_catalog.h"

#include "base/codec.h"
#include "postgres/data_directory.h"
#include "postgres/page.h"
#include "postgres/redo/heap_format.h"
#include "postgres/state/slru_segments.h"

namespace pagestore::postgres {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kCatalogOid = 1213;

struct CatalogRow {
  uint32_t oid = 0;
  std::array<char, 64> name{};
};

// is_hinted is the hint bit of a row for this commit.
bool has_committed(const CommitPredicate& is_committed, uint32_t transaction_id, bool is_hinted) {
  if (is_hinted || transaction_id < kFirstNormalTransactionId) return transaction_id != 0;
  return is_committed(transaction_id);
}

bool is_row_visible(const CommitPredicate& is_committed, const heap::TupleHeader& header) {
  constexpr uint16_t kXminCommitted = 0x100;
  const auto has_flag = [&](uint16_t flag) { return (header.infomask & flag) != 0; };
  if (!has_committed(is_committed, header.xmin, has_flag(kXminCommitted))) return false;
  if (has_flag(heap::kXmaxInvalid) || has_flag(heap::kXmaxLockOnly)) return true;
  return !has_flag(heap::kXmaxIsMulti) &&
         !has_committed(is_committed, header.xmax, has_flag(heap::kXmaxCommitted));
}

}  // namespace

std::optional<ForkId> find_tablespace_catalog(const fs::path& directory) {
  const Result<Bytes> map = read_whole_file(directory / "global" / kRelationMapFileName);
  return map ? find_mapped_tablespace_catalog(*map) : std::nullopt;
}

std::optional<ForkId> find_mapped_tablespace_catalog(ByteSpan relation_map) {
  ByteReader reader{relation_map};
  std::ignore = reader.read_fixed<uint32_t>();  // The magic number.
  for (auto entry_count = reader.read_fixed<uint32_t>(); entry_count != 0 && !reader.has_failed();
       --entry_count) {
    const auto oid = reader.read_fixed<uint32_t>();
    const auto segment =
        parse_segment_path(fmt::format("global/{}", reader.read_fixed<uint32_t>()));
    if (oid == kCatalogOid && segment) return segment->fork_id;
  }
  return std::nullopt;
}

TablespaceRows read_tablespace_rows(const fs::path& directory, Page page) {
  return parse_tablespace_rows(page, [&](uint32_t transaction_id) {
    return read_transaction_status(directory, transaction_id) == TransactionStatus::kCommitted;
  });
}

TablespaceRows parse_tablespace_rows(Page page, const CommitPredicate& is_committed) {
  TablespaceRows tablespaces;
  PageView view(page);
  for (size_t number = 1; number <= view.get_item_count(); ++number) {
    if (view.get_line_pointer(number).state != ItemState::kNormal) continue;
    const ByteSpan tuple = view.get_item(number, sizeof(heap::TupleHeader));
    if (tuple.empty()) continue;
    const auto header = load<heap::TupleHeader>(tuple.data());
    if (tuple.size() < header.data_offset + sizeof(CatalogRow)) continue;
    auto row = load<CatalogRow>(&tuple[header.data_offset]);
    row.name.back() = '\0';
    if (row.oid >= kFirstUserOid && is_row_visible(is_committed, header)) {
      tablespaces[row.oid] = {row.name.data(), view.get_lsn(),
                              (header.infomask2 & heap::kKeysUpdated) != 0};
    }
  }
  return tablespaces;
}

Failure make_missing_tablespace_error(uint32_t oid, std::string_view name) {
  return make_error(
      ErrorCode::kInvalidArgument,
      "the base backup lacks pg_tblspc/{} of the tablespace {:?}. PostgreSQL omits "
      "in-place tablespaces from a tar backup; create the database from pg_basebackup "
      "--format=plain, or with --source",
      oid, name);
}

}  // namespace pagestore::postgres
