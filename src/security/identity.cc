#include "security/identity.h"

#include <algorithm>
#include <array>
#include <vector>

#include "base/fork_guard.h"
#include "base/quote.h"

namespace pagestore {
namespace {

// Indexed by Scope.
constexpr std::array<std::string_view, 6> kScopeNames{"read",    "write",         "admin",
                                                      "monitor", "cluster-admin", "node"};

std::vector<std::string_view> list_scope_names(ScopeSet scopes) {
  std::vector<std::string_view> names;
  for (size_t index = 0; index < kScopeNames.size(); ++index) {
    if (scopes.contains(static_cast<Scope>(index))) names.push_back(kScopeNames[index]);
  }
  return names;
}

}  // namespace

std::string_view get_scope_name(Scope scope) { return kScopeNames.at(static_cast<size_t>(scope)); }

Result<Scope> parse_scope(std::string_view name) {
  const auto* const entry = std::ranges::find(kScopeNames, name);
  if (entry != kScopeNames.end()) return static_cast<Scope>(entry - kScopeNames.begin());
  return make_error(ErrorCode::kInvalidArgument, "scope {} is not one of {}", quote_text(name),
                    fmt::join(kScopeNames, ", "));
}

std::string to_string(ScopeSet scopes) {
  return fmt::to_string(fmt::join(list_scope_names(scopes), " "));
}

const Identity& get_trusted_identity() {
  const ForkGuard guard;
  static const auto* const identity = new Identity{.subject = "node", .scopes = {Scope::kNode}};
  return *identity;
}

Status check_scope(const Identity& identity, ScopeSet required, uint64_t target_database_id) {
  if (identity.has_any_scope(required, target_database_id)) return {};
  const std::string database =
      identity.database_id == 0
          ? ""
          : fmt::format(" for database {} (ID {})", quote_text(identity.database_name),
                        identity.database_id);
  return make_error(
      ErrorCode::kPermissionDenied, "the request needs scope {}{}; the token has scope \"{}\"{}",
      fmt::join(list_scope_names(required), " or "),
      required.intersects(kDatabaseScopes) ? " for its database" : "", identity.scopes, database);
}

}  // namespace pagestore
