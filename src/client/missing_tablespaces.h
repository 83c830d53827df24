// Reads what an import has stored about the tablespaces that its base backup lacks.
#pragma once

#include <functional>

#include "client/database.h"
#include "postgres/state/tablespace_check.h"

namespace pagestore {

// Reads at one LSN.
using StatePageReader = std::function<Task<Result<PageData>>(PageKey)>;

// The file of an absent relation is empty.
Task<Result<Buffer>> read_state_file(StatePageReader read_page, RelationId relation);

// Returns nullopt if the import has stored no check. The result does not depend on the LSN.
Task<Result<std::optional<postgres::DeferredTablespaceCheck>>> read_tablespace_check(
    StatePageReader read_page);

// Omits the tablespaces that the WAL has created or dropped.
Task<Result<postgres::DeferredTablespaceCheck>> select_missing_tablespaces(
    StatePageReader read_page, postgres::DeferredTablespaceCheck check);

// Returns kInvalidArgument if check has a tablespace.
Status check_none_is_missing(const postgres::DeferredTablespaceCheck& check);

}  // namespace pagestore
