#include "net/client_quota.h"

#include <algorithm>
#include <atomic>

namespace pagestore {
namespace {

constexpr size_t kLargeReceiveBufferBytes = 384 * kKiB;  // Of plaintext and ciphertext.
constexpr size_t kIdleConnectionBytes = 64 * kKiB;       // With TLS.
constexpr size_t kMinPartialFrameLimit = 34 * kMiB;      // Admits the largest append.

std::atomic<size_t> client_buffer_limit = SIZE_MAX;

}  // namespace

void set_client_buffer_limit(size_t max_bytes) { client_buffer_limit = max_bytes; }

Result<std::unique_ptr<ClientQuota>> ClientQuota::acquire(std::shared_ptr<WorkerUsage> usage,
                                                          const Identity& identity) {
  std::unique_ptr<ClientQuota> quota(new ClientQuota(usage, identity));
  // Operators can still connect when clients have filled the worker.
  if (identity.scopes.contains(Scope::kClusterAdmin)) return quota;
  const size_t max_count =
      std::min(kMaxClientConnectionCount, client_buffer_limit / kIdleConnectionBytes * 4);
  const size_t max_database_count = std::min(kMaxDatabaseConnectionCount, max_count / 2);
  if (usage->by_database_id[identity.database_id].connection_count > max_database_count) {
    return make_error(ErrorCode::kOverloaded,
                      "the database has too many connections to this worker: limit={}",
                      max_database_count);
  }
  if (usage->total.connection_count > max_count) {
    return make_error(ErrorCode::kOverloaded, "the worker has too many connections: limit={}",
                      max_count);
  }
  return quota;
}

ClientQuota::ClientQuota(std::shared_ptr<WorkerUsage> usage, const Identity& identity)
    : usage_(std::move(usage)),
      database_id_(identity.database_id),
      can_append_(identity.has_any_scope({Scope::kWrite}, identity.database_id)) {
  ++usage_->total.connection_count;
  ++usage_->by_database_id[database_id_].connection_count;
}

ClientQuota::~ClientQuota() {
  CHECK(reserve_bytes(0));
  set_unsent_bytes(0);
  --usage_->total.connection_count;
  if (--usage_->by_database_id[database_id_].connection_count == 0) {
    usage_->by_database_id.erase(database_id_);
  }
}

void ClientQuota::set_unsent_bytes(size_t byte_count) {
  const size_t previous_bytes = std::exchange(unsent_bytes_, byte_count);
  usage_->backlogged_database_count -= database_usage_.unsent_bytes > 0;
  for (Usage* usage : {&usage_->total, &database_usage_}) {
    usage->unsent_bytes = usage->unsent_bytes - previous_bytes + byte_count;
  }
  usage_->backlogged_database_count += database_usage_.unsent_bytes > 0;
}

bool ClientQuota::exceeds_reply_limit() const {
  return usage_->total.unsent_bytes >= client_buffer_limit &&
         database_usage_.unsent_bytes * usage_->backlogged_database_count >= client_buffer_limit;
}

bool ClientQuota::allows_large_receive_buffers() const {
  return usage_->total.connection_count * kLargeReceiveBufferBytes <= client_buffer_limit;
}

Status ClientQuota::reserve_large_frame(uint16_t frame_type, size_t byte_count) {
  constexpr uint16_t kSaveComputeFilesType = 422;  // The log appends these files to its state.
  if (std::ranges::count(kAppendFrameTypes, frame_type) == 0 &&
      frame_type != kSaveComputeFilesType) {
    return make_error(ErrorCode::kInvalidArgument,
                      "request is too large: type={} byte_count={} limit={}", frame_type,
                      byte_count, kMaxSmallFrameBytes);
  }
  if (!can_append_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "frame is too large without scope write: byte_count={} limit={}", byte_count,
                      kMaxSmallFrameBytes);
  }
  return reserve_bytes(byte_count);
}

Status ClientQuota::reserve_bytes(size_t byte_count) {
  const size_t limit =
      std::clamp(client_buffer_limit.load(), kMinPartialFrameLimit, kMaxClientPartialFrameBytes);
  const size_t max_database_bytes = std::min(limit, kMaxDatabasePartialFrameBytes);
  const size_t max_total_bytes = std::min(2 * limit, kMaxClientPartialFrameBytes);
  size_t& database_bytes = database_usage_.partial_frame_bytes;
  size_t& total_bytes = usage_->total.partial_frame_bytes;
  const size_t new_database_bytes = database_bytes - reserved_bytes_ + byte_count;
  const size_t new_total_bytes = total_bytes - reserved_bytes_ + byte_count;
  if ((database_id_ != 0 && new_database_bytes > max_database_bytes) ||
      new_total_bytes > max_total_bytes) {
    return make_error(ErrorCode::kOverloaded,
                      "too many large frames are arriving: byte_count={} database_limit={} "
                      "worker_limit={}",
                      byte_count, max_database_bytes, max_total_bytes);
  }
  database_bytes = new_database_bytes;
  total_bytes = new_total_bytes;
  reserved_bytes_ = byte_count;
  return {};
}

}  // namespace pagestore
