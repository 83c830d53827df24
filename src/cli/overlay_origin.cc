#include "cli/overlay_origin.h"

#include "cli/overlay_lease.h"
#include "runtime/concurrency.h"

namespace pagestore {
namespace {

constexpr Duration kIdentityTimeout = 5s;

// run returns kConflict if the cluster's database of that name has another identity.
class IdentityCheck : public ClientCommand {
 public:
  IdentityCheck(std::string name, const mount::OverlayDirectory& directory,
                const mount::OverlayDescription& description)
      : name_(std::move(name)), directory_(directory), description_(description) {}

  void declare_arguments(ArgumentList& /*arguments*/) override {}

 private:
  Task<Status> run_with_client(ClientContext& context) override {
    CO_RETURN_IF_ERROR(co_await run_with_timeout(context, compare_identity(context.client)));
    // The next mount repeats a failed attempt.
    std::ignore = co_await run_with_timeout(
        context, shorten_copy_lease(context.client, directory_, description_));
    co_return {};
  }

  static Task<Status> run_with_timeout(ClientContext& context, Task<Status> task) {
    const Promise<Status> outcome(context.runtime);
    Timer timer(context.runtime);
    timer.start(kIdentityTimeout, [outcome] {
      outcome.set_value(make_error(ErrorCode::kTimeout, "the cluster does not answer"));
    });
    TaskGroup tasks;
    tasks.spawn(forward_result(std::move(task), outcome));
    co_return co_await outcome.get_future();
  }

  Task<Status> compare_identity(Client& client) const {
    const mount::DatabaseIdentity& expected = description_.database;
    CO_ASSIGN_OR_RETURN(const auto database, co_await client.open_database(name_));
    if (static_cast<uint64_t>(database->get_route().database_id) == expected.database_id) {
      CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database->get_log_status());
      if (status.cursor.system_identifier == expected.system_identifier) co_return {};
      if (status.cursor.system_identifier == 0)
        co_return make_error(ErrorCode::kUnavailable, "the log has no system identifier");
    }
    co_return make_error(ErrorCode::kConflict,
                         "the overlay was created from another database than '{}'", name_);
  }

  std::string name_;
  const mount::OverlayDirectory& directory_;
  const mount::OverlayDescription& description_;
};

}  // namespace

Status check_overlay_origin(const GlobalOptions& options, const mount::OverlayDirectory& directory,
                            const mount::OverlayDescription& description,
                            const std::string& database_name, bool is_local_only) {
  const std::string& stored_name = description.database_name;
  if (!is_local_only) {
    Status status = IdentityCheck(database_name, directory, description).run(options);
    if (status || status.error().code == ErrorCode::kConflict) return status;
    if (stored_name.empty()) {
      return wrap_error(status.error(),
                        "cannot verify that the overlay, which stores no name, is of '{}': {}; add "
                        "--local-only to mount it nevertheless",
                        database_name, status.error().message);
    }
  }
  if (stored_name.empty() || stored_name == database_name) return {};
  return make_error(ErrorCode::kConflict,
                    "the overlay was created from '{}', another database than '{}'", stored_name,
                    database_name);
}

}  // namespace pagestore
