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

}  // namespace pagestore::etcd
