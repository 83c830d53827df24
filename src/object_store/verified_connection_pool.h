#pragma once

#include "net/http_client.h"
#include "runtime/task.h"

namespace pagestore {

// Sends each request on a connection that has passed a check of its server. Two connections to one
// address can reach different servers, through DNS or a load balancer.
class VerifiedConnectionPool {
 public:
  // Makes one request on connection, and fails unless the expected server has answered it.
  using Verifier =
      absl::AnyInvocable<Task<Result<HttpResponse>>(std::shared_ptr<HttpConnection> connection)>;

  VerifiedConnectionPool(HttpClient& client, Verifier verify_connection)
      : client_(client), verify_connection_(std::move(verify_connection)) {}

  // Like HttpClient::send, for an idempotent request. Also returns the errors of the verifier.
  Task<Result<HttpResponse>> send_request(HttpRequest request);

 private:
  Task<Result<HttpResponse>> send_on_connection(HttpRequest request);

  HttpClient& client_;
  Verifier verify_connection_;
  std::vector<std::shared_ptr<HttpConnection>> idle_connections_;
};

}  // namespace pagestore
