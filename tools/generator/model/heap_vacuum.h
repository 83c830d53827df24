// Removal of dead row versions, freezing, and the all-visible flags.
#pragma once

#include "tools/generator/model/session.h"

namespace pagestore::generator {

// Removes the dead row versions of page. Frees its dead line pointers too if there are many, as
// autovacuum would. Logs nothing if there is nothing to remove.
void prune_page(Session& session, Relation& heap, ModelPage& page);

// Prunes page and frees its dead line pointers. Unless the current transaction has changed the
// page, also freezes its rows if freezes_rows, and marks it all-visible.
void vacuum_page(Session& session, Relation& heap, ModelPage& page, bool freezes_rows);

}  // namespace pagestore::generator
