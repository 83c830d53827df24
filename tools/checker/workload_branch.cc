// The creation of a branch, whose history starts with a prefix of its parent's.
#include "tools/checker/workload.h"

namespace pagestore::checker {

Task<Result<std::unique_ptr<Workload>>> Workload::create_branch(std::string name) {
  std::vector<std::pair<size_t, size_t>> acknowledged_appends;
  for (size_t session_index = 0; session_index < history_.sessions.size(); ++session_index) {
    const std::vector<AppendEvent>& appends = history_.sessions[session_index].appends;
    for (size_t index = 0; index < appends.size(); ++index) {
      if (appends[index].acknowledged_lsn) acknowledged_appends.emplace_back(session_index, index);
    }
  }
  if (acknowledged_appends.empty())
    co_return make_error(ErrorCode::kUnavailable, "nothing is acknowledged");
  const size_t age = random_.draw_below(std::min<size_t>(acknowledged_appends.size(), 30));
  const auto [session_index, append_index] = acknowledged_appends.rbegin()[age];

  std::vector<Runtime*> runtimes;
  runtimes.reserve(clients_.size());
  for (const auto& client : clients_) runtimes.push_back(&client->get_runtime());
  WorkloadOptions options = options_;
  options.database.name = name;
  auto branch = std::make_unique<Workload>(runtimes, std::move(options));
  History& history = branch->history_;
  history.base_backup = history_.base_backup;
  history.base_cursor = history_.base_cursor;
  history.sessions.assign(history_.sessions.begin(), history_.sessions.begin() + session_index + 1);
  history.sessions.back().appends.resize(append_index + 1);
  const postgres::WalCursor cursor = history.sessions.back().appends.back().end_cursor;
  history.acknowledged_lsn = cursor.end_lsn;
  std::ranges::copy_if(acknowledged_lsns_, std::back_inserter(branch->acknowledged_lsns_),
                       [&](Lsn lsn) { return lsn < cursor.end_lsn; });
  branch->acknowledged_lsns_.push_back(cursor.end_lsn);
  branch->last_sent_lsn_ = cursor.end_lsn;
  branch->probed_keys_ = probed_keys_;
  branch->last_session_ = std::make_shared<Session>();
  branch->last_session_->branch = last_session_->branch->create_branch(cursor);
  if (branch->last_session_->branch == nullptr) {  // check_history reports that.
    co_return make_error(ErrorCode::kConflict, "the log has lost lsn={}", cursor.end_lsn);
  }

  // No record is as short as this excess.
  const Lsn lsn = cursor.end_lsn + (age > 0 ? random_.draw_below(8) : 0);
  RecordingClient& client = choose_client();
  CO_RETURN_IF_ERROR(co_await client.get_client().create_branch(
      {.name = name, .parent_id = client.get_database().get_route().database_id, .lsn = lsn}));
  for (const auto& branch_client : branch->clients_) {
    CO_RETURN_IF_ERROR(co_await branch_client->open_database(name));
  }
  branch->metadata_recovery_time_ = metadata_recovery_time_;
  co_return branch;
}

Task<Status> Workload::delete_database() {
  RecordingClient& client = choose_client();
  const DeleteDatabaseRequest request{client.get_database().get_route().database_id};
  CO_RETURN_IF_ERROR(co_await client.get_client().call_controller(request));
  co_return Status();
}

}  // namespace pagestore::checker
