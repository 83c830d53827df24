#pragma once

#include "admin/admin_session.h"
#include "metadata/metadata_store.h"
#include "protocol/status_messages.h"

namespace pagestore {

// Returns the counts, the controllers, the load of the shard servers and the splits.
Task<Result<Json>> describe_cluster(AdminSession session, MetadataStore& store);

// Returns the present name of a database, or nullopt if it is deleted.
Task<Result<std::optional<std::string>>> fetch_database_name(Client& client, DatabaseId id);

// Returns the shards of a database with their load and lag. The lag needs a request to the log and
// to each shard, which an idle database gets only with measures_idle. It is null without an answer.
Task<Json> describe_activity(AdminSession session, DatabaseActivity activity, bool measures_idle);

}  // namespace pagestore
