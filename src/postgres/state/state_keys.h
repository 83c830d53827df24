// The keys under which the store keeps the state outside relation files. See README.md.
#pragma once

#include "base/page_key.h"

namespace pagestore::postgres {

// The database OID of a state relation in tablespace 0. The numbers are stored.
enum class StateKind : uint8_t {
  kControl = 1,
  kTransactionStatus = 2,
  kMultiXactOffsets = 3,
  kMultiXactMembers = 4,
  kCommitTimestamps = 5,
  kReplicationOrigins = 6,
  // Each of these has one relation for each file (state_file.h).
  kPreparedTransaction = 7,  // The relation number is the transaction ID.
  kTablespace = 8,           // The relation number is the OID.
  kBackupFile = 9,           // The relation numbers are consecutive.
  kTablespaceCheck = 10,     // At most one file (tablespace_check.h).
};

[[nodiscard]] constexpr RelationId make_state_relation(StateKind kind, uint32_t relation_number) {
  return {{.tablespace_oid = 0, .database_oid = static_cast<uint32_t>(kind)}, relation_number};
}

// For the kinds with one relation. The stripe hash ignores OIDs, so the number repeats the kind.
[[nodiscard]] constexpr PageKey make_state_key(StateKind kind, BlockNumber block) {
  return {make_state_relation(kind, static_cast<uint32_t>(kind)), Fork::kMain, block};
}

constexpr PageKey kControlKey = make_state_key(StateKind::kControl, 0);

// pg_filenode.map is relation 0 of its own directory, so that it is copied and dropped with it.
[[nodiscard]] constexpr RelationId make_relation_map_id(const DirectoryId& directory) {
  return {directory, 0};
}

// PostgreSQL uses neither tablespace OID 0 nor relation number 0.
[[nodiscard]] constexpr bool is_state_relation(const RelationId& relation) {
  return relation.directory.tablespace_oid == 0 || relation.relation_number == 0;
}

// Selects the forks of a listing.
enum class ForkScope : uint8_t { kRelations, kState, kRelationsAndState };

[[nodiscard]] constexpr bool is_in_scope(const ForkId& fork_id, ForkScope scope) {
  return scope == ForkScope::kRelationsAndState ||
         is_state_relation(fork_id.relation) == (scope == ForkScope::kState);
}

}  // namespace pagestore::postgres
