// Who a peer is and what it may do, according to a verified token.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace pagestore {

enum class Scope : uint8_t {
  // Within one database. None of these implies another.
  kRead,
  kWrite,
  kAdmin,
  // Reads the state of the cluster, but no page and no WAL.
  kMonitor,
  // Implies all of the above, for every database.
  kClusterAdmin,
  // Implies all of the above, and the requests between nodes.
  kNode,
};

// Returns the name in tokens and on the command line, for example "cluster-admin".
[[nodiscard]] std::string_view get_scope_name(Scope scope);
Result<Scope> parse_scope(std::string_view name);

class ScopeSet {
 public:
  constexpr ScopeSet() = default;
  constexpr ScopeSet(std::initializer_list<Scope> scopes) {
    for (const Scope scope : scopes) add(scope);
  }

  constexpr void add(Scope scope) { bits_ |= 1U << static_cast<int>(scope); }
  [[nodiscard]] constexpr bool contains(Scope scope) const { return intersects({scope}); }
  [[nodiscard]] constexpr bool intersects(ScopeSet other) const {
    return (bits_ & other.bits_) != 0;
  }

  friend bool operator==(const ScopeSet&, const ScopeSet&) = default;

 private:
  uint32_t bits_ = 0;
};

constexpr ScopeSet kDatabaseScopes{Scope::kRead, Scope::kWrite, Scope::kAdmin};

// Returns the names, separated by spaces.
[[nodiscard]] std::string to_string(ScopeSet scopes);

// The default value may do nothing.
struct Identity {
  std::string subject;  // For people; it grants nothing.
  ScopeSet scopes;
  // The database of kDatabaseScopes. IDs are never reused, whereas names are.
  uint64_t database_id = 0;
  std::string database_name;
  uint64_t expiry_unix_seconds = 0;
  std::string key_id;  // Of the key that signed the token.

  // Returns true if the identity holds one of required for the database with this ID. Pass 0 for
  // an operation on the cluster, which no database scope allows.
  [[nodiscard]] bool has_any_scope(ScopeSet required, uint64_t target_database_id) const {
    if (scopes.contains(Scope::kNode)) return true;
    if (scopes.contains(Scope::kClusterAdmin)) return required != ScopeSet{Scope::kNode};
    if (scopes.contains(Scope::kMonitor) && required.contains(Scope::kMonitor)) return true;
    return database_id != 0 && database_id == target_database_id && scopes.intersects(required);
  }
};

// The identity of a node whose certificate was verified, and of every peer where there are no
// tokens: in the simulator and on plaintext loopback connections.
[[nodiscard]] const Identity& get_trusted_identity();

// As Identity::has_any_scope, but returns kPermissionDenied. The message does not depend on whether
// the target database exists.
Status check_scope(const Identity& identity, ScopeSet required, uint64_t target_database_id = 0);

}  // namespace pagestore

PAGESTORE_FORMAT_WITH_TO_STRING(pagestore::ScopeSet);
