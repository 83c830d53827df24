#include "node/access_rules.h"

#include <absl/container/flat_hash_map.h>

#include "base/page_key.h"
#include "log/replication/replication_messages.h"
#include "net/client_quota.h"
#include "protocol/admin_messages.h"
#include "protocol/archive_messages.h"
#include "protocol/audit_messages.h"
#include "protocol/branch_messages.h"
#include "protocol/candidate_messages.h"
#include "protocol/compressible_append.h"
#include "protocol/compute_messages.h"
#include "protocol/controller_messages.h"
#include "protocol/deletion_messages.h"
#include "protocol/import_messages.h"
#include "protocol/latency_messages.h"
#include "protocol/link_messages.h"
#include "protocol/log_messages.h"
#include "protocol/log_release_messages.h"
#include "protocol/log_wait_messages.h"
#include "protocol/manifest_copy_messages.h"
#include "protocol/merge_messages.h"
#include "protocol/node_messages.h"
#include "protocol/ordered_messages.h"
#include "protocol/origin_messages.h"
#include "protocol/progress_relay_messages.h"
#include "protocol/read_lease_messages.h"
#include "protocol/record_cursors.h"
#include "protocol/retention_messages.h"
#include "protocol/route_copy_messages.h"
#include "protocol/scrub_messages.h"
#include "protocol/shard_messages.h"
#include "protocol/status_messages.h"
#include "protocol/stream_messages.h"
#include "protocol/traffic_messages.h"
#include "protocol/version_messages.h"
#include "protocol/writer_messages.h"
#include "protocol/zone_messages.h"

namespace pagestore {
namespace {

constexpr size_t kDefaultReplyBytes = 8 * kKiB;
constexpr size_t kLargeReplyBytes = 16 * kMiB;

struct AccessRule {
  ScopeSet scopes;  // The sender needs one of them.
  Result<size_t> (*check_request)(const Identity& peer, ScopeSet scopes, Frame& frame);
};
using AccessRules = absl::flat_hash_map<uint16_t, AccessRule>;

template <typename Request>
size_t estimate_reply_bytes(const Request& request) {
  if constexpr (std::same_as<Request, GetPagesRequest>) {
    return std::min(request.keys.size(), kMaxPagesPerRead) * kPageSize;
  } else if constexpr (std::same_as<Request, GetSizesRequest>) {
    // Each key can have an error message.
    return kDefaultReplyBytes + std::min(request.keys.size(), kMaxKeysPerRequest) * 2 * kKiB;
  } else if constexpr (std::same_as<Request, ReadLogRequest> ||
                       std::same_as<Request, GetFsmUpdatesRequest> ||
                       std::same_as<Request, ExplainRequest> ||
                       std::same_as<Request, AwaitLogRequest> ||
                       std::same_as<Request, ListRecordCursorsRequest> ||
                       std::same_as<Request, GetComputeFilesRequest> ||
                       std::same_as<Request, ListForksRequest>) {
    return kLargeReplyBytes;
  }
  return kDefaultReplyBytes;
}

// Returns the database that request acts on, or kNone, which no database token may act on.
template <typename Request>
DatabaseId get_database_id(const Request& request) {
  if constexpr (requires { request.target.database_id; }) {
    return request.target.database_id;
  } else if constexpr (requires { request.database_id; }) {
    return request.database_id;
  } else if constexpr (requires { request.change.database_id; }) {
    return request.change.database_id;
  }
  return DatabaseId::kNone;
}

template <typename Request>
Result<size_t> check_request(const Identity& peer, ScopeSet scopes, Frame& frame) {
  constexpr bool kIsAppend = std::same_as<Request, AppendRequest> ||
                             std::same_as<Request, AppendPartRequest> ||
                             std::same_as<Request, SaveComputeFilesRequest> ||
                             std::same_as<Request, CompressibleAppendRequest>;
  if (!kIsAppend && frame.payload.size() > kMaxSmallFrameBytes) {
    return make_error(ErrorCode::kInvalidArgument, "request is too large: byte_count={} limit={}",
                      frame.payload.size(), kMaxSmallFrameBytes);
  }
  ASSIGN_OR_RETURN(Request request,
                   decode<Request>(frame.payload, kMaxRequestElementCount, frame.version));
  // The handler finds the database by name, and then compares its ID.
  if constexpr (requires { request.name, request.database_id; }) {
    // A client requests its route again by the name in that route, which a rename changes.
    const bool requests_own_route = std::same_as<Request, GetRouteRequest> &&
                                    request.database_id == DatabaseId{peer.database_id};
    if (peer.database_id != 0 && !requests_own_route) {
      request.database_id = DatabaseId{request.name == peer.database_name ? peer.database_id : 0};
      frame.payload = encode(request, frame.version);
    }
  }
  RETURN_IF_ERROR(check_scope(peer, scopes, static_cast<uint64_t>(get_database_id(request))));
  return estimate_reply_bytes(request);
}

template <typename... Requests>
void add_rules(AccessRules& rules, ScopeSet scopes) {
  const auto add_rule = [&](uint16_t type, AccessRule rule) {
    CHECK(rules.emplace(type, rule).second, "two messages have type={}", type);
  };
  (add_rule(Requests::kType, {scopes, check_request<Requests>}), ...);
}

// Nodes have every scope, and cluster-admin has every scope except node.
AccessRules create_rules() {
  using enum Scope;
  AccessRules rules;
  add_rules<GetRouteRequest, GetLogStatusRequest, GetShardStatusRequest, GetRouteCopyRequest>(
      rules, {kRead, kWrite, kAdmin, kMonitor});
  add_rules<GetPagesRequest, GetSizesRequest, GetFsmUpdatesRequest, ExplainRequest,
            ListForksRequest, ReadLogRequest, LeaseLsnRequest>(rules, {kRead});
  add_rules<OpenWriterRequest, AppendRequest, AppendPartRequest, CompressibleAppendRequest>(
      rules, {kWrite});
  add_rules<SplitShardRequest, DeleteDatabaseRequest, DeleteIdleDatabaseRequest, FlushShardRequest,
            ReportAuditFindingRequest>(rules, {kAdmin});
  add_rules<GetControllerStatusRequest, ListDatabasesRequest, ListServersRequest,
            GetLogTrafficRequest, GetVersionsRequest>(rules, {kMonitor});
  add_rules<AwaitLogRequest>(rules, {kRead});
  add_rules<ListRecordCursorsRequest>(rules, {kRead, kWrite});
  add_rules<GetComputeFilesRequest, SaveComputeFilesRequest>(rules, {kWrite});
  add_rules<GetWalPositionRequest>(rules, {kRead, kWrite, kAdmin, kMonitor});
  add_rules<AcceptDatabaseRequest>(rules, {kAdmin});
  add_rules<RecordSourceRequest, SetWriterZoneRequest>(rules, {kWrite});
  add_rules<CreateDatabaseRequest, ChangeServerRequest, MigrateShardRequest, ScrubRequest>(
      rules, {kClusterAdmin});
  add_rules<UpdateRoutesRequest, PingRequest, GetWorkerRoutesRequest, ChangeMapRequest,
            ReleaseLogRequest, FenceRequest, ReplicateRequest, RequestHandshakeRequest,
            FetchLogRequest, FetchPayloadRequest, SubscribeRequest, Unsubscribe, StreamDemand,
            StreamFrame, StreamFramePart, StreamEnd, ProbeStreamRequest, StreamProgress,
            GetHotKeysRequest, ReadCachedObjectRequest, ReadCachedRangeRequest, WatchLogsRequest,
            LongTailNotice>(rules, {kNode});
  add_rules<SetFirstLogIndexRequest, ReadBackArchiveRequest, ReadBackLayersRequest>(rules, {kNode});
  add_rules<CloseIdleLogRequest>(rules, {kNode});
  add_rules<RelayRequest, PaddedProbeRequest>(rules, {kNode});
  add_rules<ExchangeTimeRequest, FindMissingObjectsRequest, FindManifestCopiesRequest,
            RelayedProgress>(rules, {kNode});
  add_rules<ListStalledPrimariesRequest, GetFileCacheStatesRequest>(rules, {kNode});
  add_rules<ReadLeaseRequest, ReadFindingRequest, CheckEvidenceRequest>(rules, {kNode});
  // A writer can also cause a finding, by appending an image that contradicts a page.
  add_rules<AppendFindingRequest>(rules, {kAdmin, kWrite});
  add_rules<ListSkippedDatabasesRequest, ListQuarantineFindingsRequest>(rules, {kClusterAdmin});
  add_rules<GetClusterActivityRequest, ListDatabaseActivityRequest, ListQuarantineRequest>(rules,
                                                                                           {kNode});
  add_rules<GetRetentionRequest>(rules, {kRead, kWrite, kAdmin, kMonitor});
  add_rules<SetRetentionRequest, ReleaseLeaseRequest, GetWriterStatusRequest>(rules, {kAdmin});
  add_rules<GetUsageRequest, GetLimitsRequest>(rules, {kRead, kWrite, kAdmin, kMonitor});
  add_rules<ListWriterActivityRequest, GetReadLatenciesRequest>(rules,
                                                                {kRead, kWrite, kAdmin, kMonitor});
  add_rules<GetOriginRequest>(rules, {kWrite});
  add_rules<OrderedRequest<SetLimitsRequest>>(rules, {kClusterAdmin});
  add_rules<MergeShardsRequest>(rules, {kAdmin});
  add_rules<CheckCandidateRequest, BuildMergedShardRequest>(rules, {kNode});
  add_rules<AnnounceWriterRequest, AnnounceFollowerRequest, AnnounceComputeRequest>(rules,
                                                                                    {kWrite});
  add_rules<OpenMarkedWriterRequest, AnnounceMarkedWriterRequest, CloseMarkedWriterRequest>(
      rules, {kWrite});
  add_rules<VerifyBackupsRequest, ActivateVersionRequest>(rules, {kClusterAdmin});
  add_rules<OrderedRequest<CreateDatabaseRequest>, OrderedRequest<ChangeServerRequest>>(
      rules, {kClusterAdmin});
  add_rules<OrderedRequest<SetRetentionRequest>, OrderedRequest<ReleaseLeaseRequest>>(rules,
                                                                                      {kAdmin});
  add_rules<OrderedRequest<LeaseLsnRequest>>(rules, {kRead});
  add_rules<OrderedRequest<MigrateShardRequest>>(rules, {kClusterAdmin});
  add_rules<CreateBranchRequest, RenameDatabaseRequest, OrderedRequest<CreateBranchRequest>,
            OrderedRequest<RenameDatabaseRequest>>(rules, {kClusterAdmin});
  add_rules<PrepareBranchRequest, ShareFindingRequest>(rules, {kNode});
  return rules;
}

}  // namespace

Result<size_t> authorize_request(const Identity& peer, Frame& frame) {
  static const auto* const rules = new AccessRules(create_rules());
  const auto entry = rules->find(frame.type);
  if (entry == rules->end()) {
    return make_error(ErrorCode::kPermissionDenied, "no access rule allows type={}", frame.type);
  }
  const AccessRule& rule = entry->second;
  // A peer without the scope gets no payload decoded.
  RETURN_IF_ERROR(check_scope(peer, rule.scopes, peer.database_id));
  return rule.check_request(peer, rule.scopes, frame);
}

}  // namespace pagestore
