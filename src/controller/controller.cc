#include "controller/controller.h"

#include "base/log.h"
#include "base/metrics.h"
#include "controller/active_controller.h"
#include "net/rpc_handlers.h"

namespace pagestore {
namespace {

// Bounds the requests that wait for etcd or for workers.
constexpr size_t kMaxPendingRequestCount = 65536;  // Each database can await its route.

// Answers kNotLeader if the end of the term cancels task.
template <typename Response>
Task<> run_within_term(Task<Result<Response>> task, Promise<Result<Response>> promise) {
  struct CancellationGuard {
    const Promise<Result<Response>>& promise;
    ~CancellationGuard() {
      if (promise.has_value()) return;
      promise.set_value(make_error(ErrorCode::kNotLeader, "the controller has lost its term"));
    }
  } const guard{promise};
  promise.set_value(co_await task);
}

class ElectedController final : public Controller {
 public:
  ElectedController(WorkerContext& context, ControllerOptions options)
      : context_(context), options_(std::move(options)) {
    forward_requests<CreateDatabaseRequest, GetRouteRequest, SplitShardRequest,
                     DeleteDatabaseRequest, LeaseLsnRequest, GetWorkerRoutesRequest,
                     ListDatabasesRequest, ListServersRequest, ChangeServerRequest,
                     MigrateShardRequest>();
    forward_requests<AcceptDatabaseRequest, RecordSourceRequest, SetWriterZoneRequest>();
    forward_requests<MergeShardsRequest, GetClusterActivityRequest, ListDatabaseActivityRequest>();
    forward_requests<GetRetentionRequest, SetRetentionRequest, ReleaseLeaseRequest>();
    forward_requests<OrderedRequest<CreateDatabaseRequest>, OrderedRequest<ChangeServerRequest>,
                     OrderedRequest<SetRetentionRequest>, OrderedRequest<ReleaseLeaseRequest>>();
    forward_requests<OrderedRequest<LeaseLsnRequest>, OrderedRequest<MigrateShardRequest>>();
    forward_requests<GetUsageRequest, GetLimitsRequest, OrderedRequest<SetLimitsRequest>>();
    forward_requests<GetVersionsRequest, ActivateVersionRequest, DeleteIdleDatabaseRequest>();
    forward_requests<GetWriterStatusRequest, VerifyBackupsRequest, GetOriginRequest>();
    forward_requests<CreateBranchRequest, OrderedRequest<CreateBranchRequest>,
                     RenameDatabaseRequest, OrderedRequest<RenameDatabaseRequest>,
                     ShareFindingRequest>();
    handlers_.handle_request<GetControllerStatusRequest>(
        tasks_,
        [this](auto /*request*/, const RpcChannelPtr& /*channel*/) { return get_status(); });
    tasks_.spawn(run_terms());
  }

  [[nodiscard]] bool is_active() const override { return active_ && active_->is_serving(); }

 private:
  template <typename... Requests>
  void forward_requests() {
    const auto handler = [this](auto request, const RpcChannelPtr& /*channel*/) {
      return this->forward_request(std::move(request));
    };
    (handlers_.handle_request<Requests>(tasks_, handler), ...);
  }

  template <typename Request, typename Response = typename Request::Response>
  Task<Result<Response>> forward_request(Request request) {
    if (!is_active()) {
      co_return make_error(ErrorCode::kNotLeader, "controller {} is {}", context_.node.name,
                           active_ ? "loading, or cut off from etcd or the servers" : "a standby");
    }
    if (tasks_.get_task_count() > kMaxPendingRequestCount) {
      co_return make_error(ErrorCode::kOverloaded, "controller {} has pending_request_count={}",
                           context_.node.name, tasks_.get_task_count());
    }
    const Promise<Result<Response>> promise(context_.runtime);
    active_->get_tasks().spawn(
        run_within_term(active_->handle_request(std::move(request)), promise));
    co_return co_await promise.get_future();
  }

  Task<Result<GetControllerStatusRequest::Response>> get_status() const {
    co_return GetControllerStatusRequest::Response{context_.node.name, is_active(),
                                                   active_ ? active_->get_term_number() : 0,
                                                   options_.http_address};
  }

  Task<> run_terms() {
    Gauge& term_gauge = get_gauge("controller_term", "The term that is held; 0 on a standby");
    while (true) {
      term_gauge.Set(0);
      Term term = co_await Term::acquire(context_, options_);
      log_info("term_acquired", {{"controller", context_.node.name}, {"term", term.get_number()}});
      term_gauge.Set(static_cast<double>(term.get_number()));
      active_ = std::make_unique<ActiveController>(context_, options_, std::move(term));
      const Error cause = co_await active_->run();
      active_.reset();
      log_warning("term_lost", {{"controller", context_.node.name}, {"error", cause}});
      co_await sleep_for(context_.runtime, options_.renewal_interval);
    }
  }

  WorkerContext& context_;
  ControllerOptions options_;
  RpcHandlers handlers_{context_.endpoint};
  std::unique_ptr<ActiveController> active_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Controller> Controller::create(WorkerContext& context, ControllerOptions options) {
  return std::make_unique<ElectedController>(context, std::move(options));
}

}  // namespace pagestore
