// Reads the catalogs pg_class, pg_sequence and pg_am of one database.
#pragma once

#include <set>
#include <vector>

#include "base/page_key.h"
#include "postgres/redo/heap_format.h"

namespace pagestore::postgres {

constexpr uint32_t kClassCatalogOid = 1259;
constexpr uint32_t kSequenceCatalogOid = 2224;
constexpr uint32_t kAccessMethodCatalogOid = 2601;
constexpr uint32_t kConversionCatalogOid = 2607;

// One version of a row of pg_class.
struct ClassRow {
  enum class Kind : uint8_t { kOther, kSequence, kBrinGinOrSpgistIndex };

  heap::TupleHeader header{};
  uint32_t oid = 0;
  uint32_t access_method_oid = 0;
  Kind kind = Kind::kOther;
  ForkId fork_id;  // The init fork of an unlogged relation, and otherwise the main fork.
};

struct SequenceOptions {
  int64_t increment = 0;
  int64_t max_value = 0;
  int64_t min_value = 0;
};

// One version of a row of pg_sequence.
struct SequenceRow {
  heap::TupleHeader header{};
  uint32_t oid = 0;
  SequenceOptions options;
};

// Omits temporary relations and those in the relation map. directory is the database's default one.
[[nodiscard]] std::vector<ClassRow> parse_class_rows(Page page, const DirectoryId& directory,
                                                     uint16_t major_version);
[[nodiscard]] std::vector<SequenceRow> parse_sequence_rows(Page page);
// Returns the access methods in a page of pg_am whose handler is that of heap tables.
[[nodiscard]] std::set<uint32_t> parse_heap_method_oids(Page page);

}  // namespace pagestore::postgres
