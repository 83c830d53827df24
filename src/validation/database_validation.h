#pragma once

#include "client/database.h"

namespace pagestore {

// Makes every check that precedes the first read of database, and changes nothing. The result is
// pending while the log ends before the consistency point of the base backup. Fails if the log or a
// shard does not answer. Calls database.skip_range_check().
Task<Result<Validation>> validate_database(Scheduler& scheduler, Database& database);

}  // namespace pagestore
