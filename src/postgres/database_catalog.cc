#include "postgres/database_catalog.h"

#include <algorithm>

#include "postgres/shared_catalog.h"
#include "postgres/version_layouts.h"

namespace pagestore::postgres {
namespace {

constexpr std::array<uint32_t, 3> kBrinGinAndSpgistOids{3580, 2742, 4000};

struct ClassColumns {
  uint32_t oid;
  std::array<uint8_t, 80> name_to_owner;
  uint32_t access_method_oid;
  uint32_t relation_number;
  uint32_t tablespace_oid;
  std::array<uint32_t, 3> statistics;
};

// These follow relallfrozen, if the version has it.
struct ClassKindColumns {
  uint32_t toast_oid;
  std::array<uint8_t, 2> flags;
  char persistence;
  char kind;
};

struct SequenceColumns {
  uint32_t oid;
  uint32_t type_oid;
  int64_t start_value;
  SequenceOptions options;
};

struct AccessMethodColumns {
  uint32_t oid;
  std::array<char, 64> name;
  uint32_t handler_oid;
};

}  // namespace

std::vector<ClassRow> parse_class_rows(Page page, const DirectoryId& directory,
                                       uint16_t major_version) {
  const size_t kind_offset =
      sizeof(ClassColumns) +
      (get_layouts(major_version).has_frozen_page_count ? sizeof(uint32_t) : 0);
  std::vector<ClassRow> rows;
  for (const auto& [header, data] : list_catalog_tuples(page)) {
    if (data.size() < kind_offset + sizeof(ClassKindColumns)) continue;
    const auto columns = load<ClassColumns>(data.data());
    const auto kind_columns = load<ClassKindColumns>(&data[kind_offset]);
    if (columns.relation_number == 0 || kind_columns.persistence == 't') continue;
    ClassRow& row = rows.emplace_back(ClassRow{header, columns.oid, columns.access_method_oid});
    row.fork_id = {{directory, columns.relation_number},
                   kind_columns.persistence == 'u' ? Fork::kInit : Fork::kMain};
    if (columns.tablespace_oid != 0)
      row.fork_id.relation.directory.tablespace_oid = columns.tablespace_oid;
    if (kind_columns.kind == 'S') {
      row.kind = ClassRow::Kind::kSequence;
    } else if (std::ranges::count(kBrinGinAndSpgistOids, columns.access_method_oid) != 0) {
      row.kind = ClassRow::Kind::kBrinGinOrSpgistIndex;
    }
  }
  return rows;
}

std::vector<SequenceRow> parse_sequence_rows(Page page) {
  std::vector<SequenceRow> rows;
  for (const auto& [header, data] : list_catalog_tuples(page)) {
    if (data.size() < sizeof(SequenceColumns)) continue;
    const auto columns = load<SequenceColumns>(data.data());
    rows.push_back({header, columns.oid, columns.options});
  }
  return rows;
}

std::set<uint32_t> parse_heap_method_oids(Page page) {
  constexpr uint32_t kHeapHandlerOid = 3;
  std::set<uint32_t> oids;
  for (const auto& [header, data] : list_catalog_tuples(page)) {
    if (data.size() < sizeof(AccessMethodColumns)) continue;
    const auto columns = load<AccessMethodColumns>(data.data());
    if (columns.handler_oid == kHeapHandlerOid) oids.insert(columns.oid);
  }
  return oids;
}

}  // namespace pagestore::postgres
