// Reports the result of the controller's validation to a writer.
#pragma once

#include "client/database.h"

namespace pagestore {

// Waits briefly for the validation if the log has reached the consistency point. Fails only if the
// database is refused, because appends need neither a controller nor the shards. Logs any other
// reason for which the database is not readable.
Task<Status> wait_for_validation(Runtime& runtime, Database& database);

// Waits without a timeout, and logs an error unless the database becomes readable.
Task<> log_failed_validation(Runtime& runtime, Database& database);

}  // namespace pagestore
