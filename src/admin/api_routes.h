// The routes of the admin API, which docs/openapi.yaml describes.
#pragma once

#include <span>

#include "admin/admin_session.h"
#include "admin/api_input.h"
#include "metadata/metadata_store.h"
#include "security/identity.h"

namespace pagestore {

// An authorized request.
struct ApiCall {
  AdminSession session;
  MetadataStore& metadata_store;
  ApiInput input;
  std::map<std::string, std::string> path_values;  // By placeholder, for example "{node}".
  // The database of the placeholder or the parameter `database`; nullptr if there is neither.
  std::unique_ptr<Database> database;
  bool has_cluster_token = false;  // Otherwise the caller may learn no other database's name.
};

struct ApiRoute {
  std::string_view method;
  std::string_view path;
  ScopeSet scopes;  // The caller needs one of them, for the call's database if it has one.
  // Calls input.finish() before it acts.
  Task<Result<Json>> (*handle)(ApiCall& call);
  unsigned success_status = 200;
  bool has_database_parameter = false;
};

[[nodiscard]] std::span<const ApiRoute> get_api_routes();

}  // namespace pagestore
