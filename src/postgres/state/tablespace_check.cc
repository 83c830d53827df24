#include "postgres/state/tablespace_check.h"

namespace pagestore::postgres {

std::vector<BaseBackupReader::PageRun> make_tablespace_check_pages(
    const CatalogRows& missing_tablespaces) {
  std::vector<BaseBackupReader::PageRun> runs;
  TablespaceCheck check;
  for (const auto& [oid, row] : missing_tablespaces) {
    check.missing_tablespaces.push_back({oid, row.name});
    runs.push_back({{make_state_relation(StateKind::kTablespace, oid)},
                    pad_to_pages(encode_state_file(to_bytes("missing")))});
  }
  const Buffer content = encode_versioned(kTablespaceCheckFormat, check);
  runs.push_back({kTablespaceCheckKey, pad_to_pages(encode_state_file(content))});
  return runs;
}

}  // namespace pagestore::postgres
