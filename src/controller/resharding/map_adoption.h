// Copies a map of the log to a database's record.
#pragma once

#include "controller/catalog_writer.h"

namespace pagestore {

// map has staged or decided the record's split or merge. Aborted shards lose their placements and
// pointers. Returns kConflict, having changed nothing, if map shows that etcd has been rolled back.
Status adopt_map(CatalogWriter::DatabaseEdit& edit, const ShardMap& map);

}  // namespace pagestore
