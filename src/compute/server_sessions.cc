#include "compute/server_sessions.h"

#include <csignal>

#include "compute/files/path_rules.h"
#include "compute/images/process_title.h"

namespace pagestore::compute {

void ServerSessions::record_open(const Node& node, pid_t caller_id) {
  if (node.path != kSharedRelationMapPath || caller_id <= 0) return;
  const ProcessKind kind = read_process_kind(caller_id);
  if (kind == ProcessKind::kLauncher || kind == ProcessKind::kStartup) return;
  processes_[caller_id] =
      kind == ProcessKind::kAutovacuumWorker ? Activity::kAutovacuum : Activity::kClient;
}

ServerSessions::Activity ServerSessions::take_activity() {
  Activity activity = Activity::kNone;
  absl::erase_if(processes_, [&activity](const auto& process) {
    activity = std::max(activity, process.second);
    return ::kill(process.first, 0) != 0;
  });
  return activity;
}

}  // namespace pagestore::compute
