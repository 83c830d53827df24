// Which stored access rules take effect. A source changes its rules without any WAL, so a copy of
// them can admit a client that the source rejects by now.
#pragma once

#include <sys/types.h>

#include "postgres/control_file.h"
#include "postgres/data_directory.h"

namespace pagestore::postgres {

constexpr const char* kRulesName = "pg_hba.conf";
constexpr const char* kUnconfirmedRulesName = "pg_hba.unconfirmed.conf";
// Starts the stored pg_hba.conf of an import that has not found its source's rules with certainty.
// The cause follows on the same line.
constexpr std::string_view kUncertainRulesPrefix = "# Only local peers are admitted: ";

// Release 0.4.0 has not recorded whether an import is the result of --initdb. Returns true if
// backup and the settings in directory are those of a cluster that nobody has used or configured.
Result<bool> is_result_of_initdb(const std::filesystem::path& directory, const ControlFile& backup);

// Moves the stored rules to pg_hba.unconfirmed.conf, and writes a pg_hba.conf that admits only
// server_user_id, as the role of its name. Root runs no server, so it stands for the user postgres.
Status withhold_access_rules(const DataDirectoryWriter& writer, uid_t server_user_id);

}  // namespace pagestore::postgres
