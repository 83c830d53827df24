// Decides whether the store's page can replace a page that PostgreSQL has written.
#pragma once

#include <optional>

#include "compute/cache/residual_cause.h"
#include "compute/transaction_tracker.h"

namespace pagestore::compute {

// stored_page is the store's page at read_lsn. Returns nullopt if the two differ only in fields
// that a running primary may lose. Any mixture of the bytes of two such pages is then equivalent
// too, except for its checksum.
[[nodiscard]] std::optional<ResidualCause> find_difference(Fork fork, Page written_page,
                                                           Page stored_page, Lsn read_lsn,
                                                           const TransactionTracker& transactions);

}  // namespace pagestore::compute
