// What the import of a backup that may lack a tablespace stores for the validation
// (src/validation).
#pragma once

#include "postgres/base_backup.h"
#include "postgres/state/state_file.h"
#include "postgres/state/state_keys.h"

namespace pagestore::postgres {

// The content of the file at kTablespaceCheckKey.
struct TablespaceCheck {
  struct Tablespace {
    uint32_t oid = 0;
    std::string name;
  };

  // The backup has no directory for these. The file of each one's StateKind::kTablespace relation
  // is not empty until a record creates or drops the tablespace.
  std::vector<Tablespace> missing_tablespaces;
};

constexpr Format kTablespaceCheckFormat{"PSTC", 1};
constexpr PageKey kTablespaceCheckKey = make_state_key(StateKind::kTablespaceCheck, 0);

// Each run is a whole relation.
[[nodiscard]] std::vector<BaseBackupReader::PageRun> make_tablespace_check_pages(
    const CatalogRows& missing_tablespaces);

}  // namespace pagestore::postgres
