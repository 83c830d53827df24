#include "compute/images/stock_clients.h"

#include <fcntl.h>

#include "compute/cache/relation_file.h"
#include "compute/files/path_rules.h"
#include "compute/images/process_title.h"

namespace pagestore::compute {
namespace {

// From this version on, a sender can serve a client from the WAL buffers alone.
constexpr uint16_t kFirstVersionWithBufferReads = 17;

bool is_wal_sender(ProcessKind kind) {
  return kind == ProcessKind::kWalSenderWithoutDatabase ||
         kind == ProcessKind::kWalSenderWithDatabase || kind == ProcessKind::kStreamingWalSender;
}

}  // namespace

// A replica refuses a backup without images before it opens any file. No replica decodes logically
// in the versions whose titles lack the database.
StockClients::StockClients(uint16_t major_version, bool is_replica)
    : relies_on_title_(is_replica || major_version >= kFirstVersionWithBufferReads) {}

StockClients::Activity StockClients::record_open(const Node& node, int flags, pid_t caller_id) {
  if ((flags & O_ACCMODE) != O_RDONLY) return Activity::kNone;
  const Activity activity = classify_open(node, caller_id);
  has_activity_ |= activity != Activity::kNone;
  return activity;
}

StockClients::Activity StockClients::classify_open(const Node& node, pid_t caller_id) {
  // No statement copies the shared catalogs. Recovery opens them to sync them.
  if (node.path.starts_with("global/") &&
      dynamic_cast<const RelationFile*>(node.content.get()) != nullptr) {
    return read_process_kind(caller_id) == ProcessKind::kStartup ? Activity::kNone
                                                                 : Activity::kBackup;
  }
  if (node.path == kSharedRelationMapPath) {
    const ProcessKind kind = read_process_kind(caller_id);
    if (!is_wal_sender(kind)) return Activity::kNone;
    check_senders();
    const bool is_physical = relies_on_title_ && kind == ProcessKind::kWalSenderWithoutDatabase;
    senders_[caller_id] = is_physical ? SenderState::kPhysical : SenderState::kUnknown;
    return is_physical ? Activity::kConnection : Activity::kNone;
  }
  const auto sender = senders_.find(caller_id);
  if (sender == senders_.end() || sender->second != SenderState::kUnknown) return Activity::kNone;
  // A logical sender opens its database before any WAL.
  if (node.path.ends_with("/PG_VERSION")) sender->second = SenderState::kLogical;
  if (!node.path.starts_with("pg_wal/")) return Activity::kNone;
  sender->second = SenderState::kPhysical;
  return Activity::kConnection;
}

// A sender that has exited can have been active until now.
void StockClients::check_senders() {
  absl::erase_if(senders_, [this](auto& sender) {
    const ProcessKind kind = read_process_kind(sender.first);
    if (kind == ProcessKind::kStreamingWalSender) sender.second = SenderState::kPhysical;
    has_activity_ |= sender.second == SenderState::kPhysical;
    return !is_wal_sender(kind);
  });
}

bool StockClients::take_activity() {
  check_senders();
  return std::exchange(has_activity_, false);
}

}  // namespace pagestore::compute
