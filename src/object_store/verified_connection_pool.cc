#include "object_store/verified_connection_pool.h"

namespace pagestore {
namespace {

constexpr size_t kMaxIdleConnectionCount = 512;

bool is_connection_closed(const Result<HttpResponse>& response) {
  return !response && response.error().code == ErrorCode::kConflict;
}

}  // namespace

Task<Result<HttpResponse>> VerifiedConnectionPool::send_request(HttpRequest request) {
  while (!idle_connections_.empty()) {
    request.connection = std::move(idle_connections_.back());
    request.requires_open_connection = true;
    idle_connections_.pop_back();
    Result<HttpResponse> response = co_await send_on_connection(request);
    if (!is_connection_closed(response)) co_return response;
  }
  request.connection = create_http_connection();
  CO_ASSIGN_OR_RETURN(const HttpResponse check, co_await verify_connection_(request.connection));
  // A server without persistent connections cannot be checked on the connection of request.
  request.requires_open_connection = !check.closes_connection;
  Result<HttpResponse> response = co_await send_on_connection(std::move(request));
  if (is_connection_closed(response)) response.error().code = ErrorCode::kUnavailable;
  co_return response;
}

Task<Result<HttpResponse>> VerifiedConnectionPool::send_on_connection(HttpRequest request) {
  Result<HttpResponse> response = co_await client_.send(request);
  if (response && !response->closes_connection && request.requires_open_connection &&
      idle_connections_.size() < kMaxIdleConnectionCount) {
    idle_connections_.push_back(std::move(request.connection));
  }
  co_return response;
}

}  // namespace pagestore
