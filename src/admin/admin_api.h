#pragma once

#include "client/client.h"
#include "http/http_message.h"
#include "metadata/metadata_store.h"
#include "security/identity.h"

namespace pagestore {

struct ApiRoute;

// The admin API and the status page of the controller that listens on controller_address.
class AdminApi {
 public:
  AdminApi(Runtime& runtime, RpcEndpoint& endpoint, MetadataStore& metadata_store,
           Address controller_address);

  // identity is the result of verifying the request's token.
  Task<HttpServerResponse> handle_request(HttpServerRequest request, Result<Identity> identity);

 private:
  Task<HttpServerResponse> dispatch_request(const HttpServerRequest& request,
                                            const Identity& identity);
  // Returns nothing if this controller is active.
  Task<std::optional<HttpServerResponse>> redirect_to_active(const HttpServerRequest& request);
  Task<Result<Json>> call_route(const ApiRoute& route, const HttpServerRequest& request,
                                const Identity& identity);

  Runtime& runtime_;
  RpcEndpoint& endpoint_;
  MetadataStore& metadata_store_;
  Address controller_address_;
  Client client_;
  size_t pending_count_ = 0;
};

}  // namespace pagestore
