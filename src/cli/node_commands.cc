// node list, drain, undrain, mark-lost, remove and wait; version activate.
#include <algorithm>
#include <nlohmann/json.hpp>

#include "admin/server_operations.h"
#include "base/quote.h"
#include "cli/client_command.h"
#include "cli/print_text.h"
#include "cli/progress.h"
#include "cli/text_table.h"
#include "metadata/records.h"
#include "protocol/version_messages.h"

namespace pagestore {
namespace {

constexpr Duration kMaxDrainStall = 15min;

std::string format_server_table(const Json& servers) {
  return format_table(servers, {"name", "role", "zone", "address", "is_up", "is_draining",
                                "is_lost", "replica_count", "leader_count", "version"});
}

// Uses its own client, because an operation_timeout can only extend a client's retry_timeout.
template <typename Request>
Task<Result<typename Request::Response>> call_until(ClientContext& context, Request request,
                                                    TimePoint deadline) {
  constexpr Duration kMinCallDuration = 1s;  // So that a timeout of 0 still asks once.
  const Duration timeout =
      std::max<Duration>(deadline - context.runtime.get_time(), kMinCallDuration);
  CO_ASSIGN_OR_RETURN(ClientOptions options, make_client_options(context.options));
  options.retry_timeout = std::min(options.retry_timeout, timeout);
  Client client(context.runtime, context.endpoint, std::move(options));
  co_return co_await client.call_controller(std::move(request), timeout);
}

class ListCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& /*arguments*/) override {}

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    CO_ASSIGN_OR_RETURN(const Json document, co_await list_servers(context));
    std::string text = format_server_table(document["nodes"]) + "\n";
    for (const Json& controller : document["controllers"]) {
      text += fmt::format("controller {}: version {}\n", controller["name"].get<std::string>(),
                          controller["version"].get<uint32_t>());
    }
    text += fmt::format("active version {}\n", document["active_version"].get<uint32_t>());
    context.options.print_result(document, text);
    co_return {};
  }
};

class ActivateCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("VERSION", request_.version,
                             "The version of all nodes in `node list`");
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    CO_RETURN_IF_ERROR(co_await context.client.call_controller(request_));
    context.options.print_result(Json{{"active_version", request_.version}},
                                 fmt::format("active version {}\n", request_.version));
    co_return {};
  }

  ActivateVersionRequest request_;
};

template <ServerAction kAction>
class ChangeCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_, "A log or shard server");
    if (kAction != ServerAction::kMarkLost) return;
    arguments.add_flag("--force", is_forced_,
                       "Do it even if a log has lost another disk, and so stops for good");
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    const ServerAction action = is_forced_ ? ServerAction::kForceMarkLost : kAction;
    CO_RETURN_IF_ERROR(co_await context.client.call_controller(ChangeServerRequest{name_, action}));
    CO_ASSIGN_OR_RETURN(const Json document, co_await wait_until_drained(context));
    if (kAction == ServerAction::kDrain && document["replica_count"] != 0) {
      print_text(stderr,
                 "{} keeps replica_count={}, because a log needs {} log servers that are neither "
                 "draining nor lost; add one before you remove {}\n",
                 name_, document["replica_count"].get<uint64_t>(), kLogMemberCount, name_);
    }
    context.options.print_result(document, format_server_table(Json::array({document})));
    co_return {};
  }

  // Returns at once if the server is not draining.
  Task<Result<Json>> wait_until_drained(ClientContext& context) const {
    ProgressReporter progress("replicas moved", ProgressReporter::Unit::kItems);
    std::optional<uint64_t> lowest_count;
    TimePoint progress_time = context.runtime.get_time();
    for (;; co_await sleep_for(context.runtime, 100ms)) {
      CO_ASSIGN_OR_RETURN(const auto servers,
                          co_await context.client.call_controller(ListServersRequest{}));
      const auto server = std::ranges::find(servers, name_, &ServerSummary::name);
      // A drained server that is marked as lost counts as removed.
      if (server == servers.end())
        co_return describe_server({.name = name_, .is_draining = true, .is_lost = true}, servers);
      const uint64_t count = count_movable_replicas(*server, servers);
      if (kAction != ServerAction::kDrain || count == 0)
        co_return describe_server(*server, servers);
      if (!server->is_draining) {
        co_return make_error(ErrorCode::kConflict, "{} was undrained meanwhile", name_);
      }
      if (!lowest_count) progress.set_total_count(lowest_count.emplace(count));
      if (count < *lowest_count) progress_time = context.runtime.get_time();
      progress.add_completed(*lowest_count - std::min(count, *lowest_count));
      lowest_count = std::min(count, *lowest_count);
      if (context.runtime.get_time() - progress_time > kMaxDrainStall) {
        co_return make_error(ErrorCode::kTimeout,
                             "{} has kept replica_count={} for {} minutes, and is still draining",
                             name_, count, kMaxDrainStall / 1min);
      }
    }
  }

  std::string name_;
  bool is_forced_ = false;
};

template <ServerAction kAction>
class ConfirmCommand final : public ClientCommand {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_positional("NAME", name_,
                             kAction == ServerAction::kRemove ? "A node" : "A log or shard server");
    if (kAction == ServerAction::kRemove) return;
    arguments.add_duration("--timeout", timeout_, "How long to wait");
  }

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    if (kAction == ServerAction::kAwaitReady) {
      if (const Status status = co_await wait_until_ready(context); !status) {
        co_return wrap_error(status.error(), "waiting for {}: {}", name_, status.error().message);
      }
    } else {
      CO_RETURN_IF_ERROR(
          co_await context.client.call_controller(ChangeServerRequest{name_, kAction}, timeout_));
    }
    const char* state = kAction == ServerAction::kRemove ? "removed" : "ready";
    context.options.print_result({{"name", name_}, {"state", state}},
                                 fmt::format("{} is {}", name_, state));
    co_return {};
  }

  Task<Status> wait_until_ready(ClientContext& context) const {
    const TimePoint deadline = context.runtime.get_time() + timeout_;
    // A mistyped name would otherwise wait for timeout_ without any output.
    CO_ASSIGN_OR_RETURN(const auto servers,
                        co_await call_until(context, ListServersRequest{}, deadline));
    if (std::ranges::count(servers, name_, &ServerSummary::name) == 0) {
      CO_ASSIGN_OR_RETURN(const ClusterVersions versions,
                          co_await call_until(context, GetVersionsRequest{}, deadline));
      for (const auto& [controller_name, version] : versions.controllers) {
        if (controller_name != name_) continue;
        co_return make_error(ErrorCode::kInvalidArgument,
                             "it is a controller, and `node wait` needs a log or shard server");
      }
      print_text(stderr, "Waiting for a log or shard server to register as {}\n",
                 quote_text(name_));
    }
    CO_RETURN_IF_ERROR(co_await call_until(context, ChangeServerRequest{name_, kAction}, deadline));
    co_return {};
  }

  std::string name_;
  Duration timeout_ = 1h;
};

const CommandRegistration<ConfirmCommand<ServerAction::kRemove>> kRemoveRegistration(
    "node remove", "Remove a stopped controller, or a stopped server that has no replicas");
const CommandRegistration<ConfirmCommand<ServerAction::kAwaitReady>> kWaitRegistration(
    "node wait", "Return when a server is up and its logs have all their members");
const CommandRegistration<ActivateCommand> kActivateRegistration(
    "version activate", "Finish an upgrade of all nodes, which then cannot be rolled back");
const CommandRegistration<ListCommand> kListRegistration(
    "node list", "List the log and shard servers as the controller sees them");
const CommandRegistration<ChangeCommand<ServerAction::kDrain>> kDrainRegistration(
    "node drain", "Move all replicas off a server, and return when they have moved");
const CommandRegistration<ChangeCommand<ServerAction::kUndrain>> kUndrainRegistration(
    "node undrain", "Let a server accept replicas again");
const CommandRegistration<ChangeCommand<ServerAction::kMarkLost>> kMarkLostRegistration(
    "node mark-lost", "Declare that the disk of a stopped server is gone for good");

}  // namespace
}  // namespace pagestore
