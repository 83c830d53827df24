// Finds the ImportState of a database that predates version 9.
#pragma once

#include "client/database.h"

namespace pagestore {

// The source is kPresent if the log has a mark of one, and otherwise kUnrecorded. Stages the stored
// files of the base backup in TMPDIR.
Task<Result<ImportState>> check_import(Runtime& runtime, Database& database);

}  // namespace pagestore
