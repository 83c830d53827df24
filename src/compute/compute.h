// Runs unmodified PostgreSQL on a data directory whose only durable state is the store.
#pragma once

#include <filesystem>
#include <functional>
#include <set>

#include "client/client.h"
#include "compute/skipped_transactions.h"
#include "compute/startup/recovery_start.h"
#include "fuse/file_owner.h"
#include "net/system_runtime.h"
#include "postgres/page_repair.h"
#include "postgres/state/restored_directory.h"

namespace pagestore::compute {

struct ComputeOptions {
  [[nodiscard]] bool has_listener() const { return listen_address || listen_descriptor; }

  std::string cache_directory;
  std::string mount_point;
  uint64_t cache_mib = 0;
  uint64_t local_data_mib = 4096;
  Duration store_timeout = 20s;
  // If absent, kDefaultWriterLease once the database has a standby, and store_timeout until then.
  std::optional<Duration> writer_lease;
  bool is_read_only = false;
  bool is_standby = false;
  std::optional<Duration> idle_timeout;
  std::optional<std::string> listen_address;
  std::optional<uint16_t> listen_descriptor;
  std::optional<uint16_t> listen_port;  // run_compute sets it for listen_address.
  bool replaces_other_writer = false;
  std::optional<std::string> source_directory;
  fuse::FileOwner owner;
  std::string feedback_user = "postgres";
  std::string http_host = "127.0.0.1";
  std::optional<uint16_t> http_port;
  std::optional<std::string> bin_directory;
  std::vector<std::string> postgres_options;
  std::string cluster_uuid;
};

// Sets pd_checksum in a page from the store. Empty if the cluster has no data checksums.
using ChecksumSetter = std::function<void(const PageKey&, MutableByteSpan)>;

struct DeferredFile {
  std::string path;
  uint64_t size = 0;
  std::function<Task<Result<Bytes>>()> load_content;
};

// What a restore has left out of a data directory.
struct StartupState {
  Lsn lsn;  // Of the restored state.
  Bytes control_file;
  std::vector<ForkId> fork_ids;  // A superset of the relations' forks.
  std::vector<DeferredFile> deferred_files;
  ChecksumSetter set_checksum;
  // The pages, and the size keys of the forks, that read_startup_changes could not read.
  std::set<PageKey> unchecked_keys;
  bool has_saved_stop = false;  // See postgres/state/saved_stop.h. Is false for a replica.
};

// What a primary appends before its server starts.
struct StartupChanges {
  // The IDs that a restore skips, after the last that has ended or is prepared.
  TransactionIdRange skipped_ids;
  postgres::Timestamp last_end_time;  // Of the last commit or abort.
  std::vector<postgres::PageRepair> page_repairs;
  std::vector<uint32_t> prepared_ids;             // Includes subtransactions.
  std::vector<DirectoryId> orphaned_directories;  // Of databases that pg_database lacks.
  std::vector<ForkId> missing_init_forks;
  std::vector<AbortedRelation> aborted_relations;
};

// The services of the command.
class ComputeHost {
 public:
  virtual ~ComputeHost() = default;

  // Fails if no data directory can be restored at lsn.
  virtual Task<Result<postgres::ControlState>> read_control(Lsn lsn) = 0;
  // Restores the state at read_lsn. Is never cancelled.
  virtual Task<Result<StartupState>> restore_state(const postgres::DataDirectoryWriter& writer,
                                                   Lsn read_lsn, postgres::RestorePoint point) = 0;
  // The same for a standby, which accepts connections once it has reached start.log_end.
  virtual Task<Result<StartupState>> restore_standby(const postgres::DataDirectoryWriter& writer,
                                                     RecoveryStart start) = 0;
  virtual Task<Result<StartupChanges>> read_startup_changes(Lsn lsn) = 0;
  // One of these is called, once: when PostgreSQL first accepts connections, or when the log first
  // answers a standby. options have the selected ports.
  virtual void report_ready(Lsn start_lsn, std::string connection_string,
                            const ComputeOptions& options) = 0;
  virtual void report_standby(const ComputeOptions& options) = 0;
  [[nodiscard]] virtual bool should_stop() const = 0;
};

struct ComputeContext {
  SystemRuntime& runtime;
  Client& client;
  Database& database;
  ComputeHost& host;
  ComputeOptions options;
};

// Replaces PostgreSQL after each failure. Succeeds after its clean shutdown. Fails if it has never
// accepted connections, and with kFenced if another writer has replaced this compute. A standby
// waits for its next takeover instead.
Task<Status> run_compute(ComputeContext context);

}  // namespace pagestore::compute
