// The JSON form of etcd's v3 API. Every request is a TxnRequest, which carries many operations.
#pragma once

#include "metadata/metadata_store.h"
#include "net/http_client.h"

namespace pagestore::etcd {

struct OperationReply {
  Snapshot snapshot;           // For a transaction, only the revision.
  bool has_more = false;       // The limit has cut a range short.
  bool has_succeeded = false;  // The conditions of a transaction held.
};

[[nodiscard]] std::string encode_get(const std::string& key);
// Reads a page of the keys with prefix, from first_key on. Revision 0 is the current one.
[[nodiscard]] std::string encode_list(const std::string& prefix, const std::string& first_key,
                                      uint64_t revision);
[[nodiscard]] std::string encode_transaction(const Transaction& transaction);

// Returns the body of a request for /v3/kv/txn. etcd's limit of 128 operations covers the request
// and the transactions within it together, so a single transaction is not nested.
[[nodiscard]] std::string encode_batch(const std::vector<std::string>& operations, bool is_write);
// Returns one reply for each operation of the request.
Result<std::vector<OperationReply>> decode_batch(const HttpResponse& response,
                                                 size_t operation_count, bool is_write);

// The request and the reply of /v3/auth/authenticate. The token is empty if etcd's authentication
// is disabled. A wrong user or password is kInvalidArgument.
[[nodiscard]] std::string encode_login(const std::string& user_name, const std::string& password);
Result<std::string> decode_login(const HttpResponse& response);
// Returns true if etcd has not executed the request because its token is missing or outdated.
[[nodiscard]] bool is_token_refused(const HttpResponse& response);

}  // namespace pagestore::etcd
