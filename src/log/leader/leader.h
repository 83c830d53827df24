#pragma once

#include <list>
#include <map>
#include <set>

#include "log/leader/append_admission.h"
#include "log/leader/append_preparation.h"
#include "log/leader/commit_tracker.h"
#include "log/leader/delegation_rule.h"
#include "log/leader/writer_contacts.h"
#include "log/replication/election.h"
#include "log/replication/follower_stream.h"
#include "log/standby_horizons.h"
#include "protocol/branch_messages.h"
#include "protocol/import_messages.h"
#include "protocol/latency_messages.h"
#include "protocol/node_messages.h"
#include "protocol/standby_messages.h"
#include "runtime/position_waiters.h"

namespace pagestore {

// Among the compute's files, with a writer epoch in decimal. See OpenMarkedWriterRequest.
constexpr std::string_view kOpenWriterMarkPath = "pg_wal/open_writer";

// Leads one log for one epoch: wins the election, replicates and commits entries, moves the
// membership towards the route's, and answers clients. Has no timer while the log is idle.
// The caller of a coroutine keeps the Leader alive.
class Leader final : public std::enable_shared_from_this<Leader>, private StreamOwner {
 public:
  // on_activity is called when poll_activity has something to report again.
  Leader(ReplicaPtr replica, PeerLinks& links, Callback on_activity);

  ~Leader() override;

  // Starts the election for the epoch of the replica's route.
  void start();
  // Fails the waiting requests with kNotLeader, and changes the replica no more.
  void stop();
  void handle_route_change();
  void handle_handshake_request(const LogMember& sender, InstanceId instance_id);

  [[nodiscard]] uint64_t get_epoch() const { return epoch_; }
  // Returns nothing, and clears the activity, once the log has been idle for a few seconds.
  [[nodiscard]] std::optional<LogActivity> poll_activity();
  [[nodiscard]] AppendAdmission& get_admission() { return admission_; }
  [[nodiscard]] WriterThrottle get_writer_throttle() const { return admission_.get_throttle(); }

  // leader_activity.cc
  [[nodiscard]] WriterActivity get_writer_activity() const;

  // leader_standbys.cc
  // Is called at the arrival of each request whose answer can confirm that writer.
  void record_writer_request(uint64_t writer_epoch);
  [[nodiscard]] WriterContacts& get_writer_contacts() { return writer_contacts_; }
  Task<Result<WatchWriterRequest::Response>> watch_vacancy();
  [[nodiscard]] bool is_vacant() const;
  [[nodiscard]] StandbyHorizons& get_standby_horizons() { return standby_horizons_; }
  Result<EmptyResponse> share_cached_pages(CachedPageList list);
  [[nodiscard]] GetCachedPagesRequest::Response get_cached_pages(uint64_t known_id) const;

  // leader_requests.cc
  // Without replaced_epoch, it replaces any writer. With channel, see OpenMarkedWriterRequest. With
  // needs_vacancy, see TakeOverRequest.
  Task<Result<OpenWriterRequest::Response>> open_writer(std::optional<uint64_t> replaced_epoch,
                                                        RpcChannelPtr channel = nullptr,
                                                        bool needs_vacancy = false);
  // With part, the content is a WalChunk as in AppendPartRequest.
  Task<Result<AppendRequest::Response>> append(AppendRequest request,
                                               std::optional<ChunkPart> part = std::nullopt,
                                               CompressedAppend compressed = {});
  // See CloseIdleLogRequest. The caller has called get_status, and has then found no writer.
  Task<Result<uint64_t>> close_idle_log(Lsn commit_lsn);
  Task<Result<ShardMap>> change_map(MapChange change);
  Task<Result<bool>> append_finding(LogFinding finding);
  Task<Result<PrepareBranchRequest::Response>> prepare_branch(std::optional<Lsn> lsn);
  Task<Result<ComputeFiles>> get_compute_files();
  Task<Result<EmptyResponse>> save_compute_files(SaveComputeFilesRequest request);
  // A compute or a follower has announced itself on channel. The log's state then records a
  // connected writer until every such channel has closed.
  void watch_writer(const RpcChannelPtr& channel);
  // Returns true if an earlier leader has recorded a connected writer, of which this one has not
  // heard. That writer is paused or cut off, or has exited while no leader could see it.
  [[nodiscard]] bool has_silent_writer() const;
  // Returns the epoch of a marked writer of which this leader has not heard.
  [[nodiscard]] std::optional<uint64_t> find_silent_marked_writer() const;
  // These two ignore a writer that has been replaced.
  Task<Status> announce_marked_writer(uint64_t writer_epoch, RpcChannelPtr channel);
  Task<Status> close_marked_writer(uint64_t writer_epoch);
  // The mark of writer_epoch stays until every channel of such a call has closed.
  void watch_marked_writer(uint64_t writer_epoch, const RpcChannelPtr& channel);
  Task<Result<LogStatus>> get_status();
  Task<Result<WalPosition>> get_wal_position();
  // Succeeds when index is committed, or after timeout if this is still the leader.
  Task<Status> wait_for_entry(uint64_t index, Duration timeout);
  Task<Result<EmptyResponse>> release_entries(ReleaseLogRequest request);
  // A FirstIndexCommitter.
  Task<Result<uint64_t>> commit_first_index(uint64_t first_index);

 private:
  using EntryBody = decltype(LogEntry::body);
  struct Waiter {
    Promise<Status> promise;
    TimePoint deadline;
  };
  // By the index or the confirmation round that they wait for.
  using Waiters = std::multimap<uint64_t, Waiter>;
  struct StagedChunk;
  struct WaitingAppend {
    ReceivedAppend received;
    size_t byte_count = 0;
    std::optional<ChunkPart> part;
    std::optional<LogPosition> position;  // Set when it is proposed, perhaps by an earlier append.
  };

  // leader.cc
  Task<> become_leader(std::shared_ptr<Leader> self);
  [[nodiscard]] LogState make_next_state() const;
  uint64_t propose(const LogState& state, EntryBody body);
  uint64_t replicate_entry(const LogState& state, const EncodedEntry& encoded);
  void schedule_streams();
  void send_entries();
  uint64_t propose_voters(Voters voters);
  // Makes an empty log continue the archive that a recovery has stored, which ends with tail.
  void start_archived_log(const LogTail& tail, Voters voters);
  // Proposes the entry at kInheritedLogIndex.
  void start_branch_log(const BranchPoint& point, Voters voters);
  void update_streams();
  void reconcile_membership();
  [[nodiscard]] const LogMember* choose_removed_voter() const;
  [[nodiscard]] FollowerStream* find_stream(const LogMember& member) const;
  [[nodiscard]] bool is_caught_up(const LogMember& member) const;
  // Returns true if is_satisfied holds for a majority of the voters. counts_self stands for this
  // one.
  [[nodiscard]] bool has_majority(
      bool counts_self, absl::FunctionRef<bool(const FollowerStream&)> is_satisfied) const;
  [[nodiscard]] VoterValues<VoterProgress> collect_progress() const;
  Task<> store_own_durable_end(std::shared_ptr<Leader> self);
  void advance_commit_index();
  void on_follower_progress() override;
  void on_newer_epoch() override { stop(); }
  [[nodiscard]] uint64_t get_confirmation_round() const override {
    return commits_.get_current_round();
  }
  Future<Status> wait_for_commit(uint64_t index);
  // Succeeds if no newer leader had committed anything at the call.
  Future<Status> confirm_leadership();
  Future<Status> add_waiter(Waiters& waiters, uint64_t value);
  void expire_waiters();
  void mark_active();
  [[nodiscard]] bool needs_new_leader() const;
  [[nodiscard]] Status check_leading() const;
  // A writer that reaches no controller does not learn that a recovery has replaced its database.
  [[nodiscard]] bool has_replaced_name() const;
  // Returns kFenced unless etcd has a later name than the route.
  Task<Status> confirm_rename();
  [[nodiscard]] const Voters& get_voters() const { return *voters_; }

  // leader_delegation.cc
  [[nodiscard]] std::vector<std::string_view> list_caught_up_followers() const;
  void update_delegation();
  void send_commit_index_to_primary_source();
  void start_delegation_timer();
  [[nodiscard]] bool should_take_over_archive(TimePoint now);

  // leader_requests.cc
  Task<Status> wait_until_ready();
  // Stores the objects of epoch_starts.h. Waits briefly, because appends must continue in an outage
  // of the object store.
  Task<> record_epoch_start();
  Task<> upload_epoch_start(std::shared_ptr<Leader> self);
  Task<Status> complete_inferred_backup();
  // Precedes each final refusal, which may depend on entries that are uncommitted or outdated.
  Task<Status> confirm_tail();
  [[nodiscard]] Status check_log_is_open() const;
  // Takes the credit for an entry without WAL, and then proposal_mutex_.
  Task<Result<Semaphore::Permit>> acquire_control_permit();
  Task<Result<LogPosition>> propose_append(WaitingAppend append);
  // Returns the first waiting append, and those that can be proposed with it.
  [[nodiscard]] std::vector<WaitingAppend*> collect_batch() const;
  Task<Status> reserve_journal_space(std::span<const PreparedAppend> appends);
  Task<Status> validate_and_replicate();
  // Returns true if an entry waits for this journal, and the followers alone could commit it.
  [[nodiscard]] bool is_only_full_journal() const;
  void probe_follower_space();
  // Returns true for a repetition and for an append of a replaced writer, which need no credit.
  [[nodiscard]] bool is_known_append(const AppendEntry& entry) const;
  [[nodiscard]] Result<bool> is_repeated(const AppendEntry& entry) const;

  // leader_compute_files.cc
  static Task<> wait_for_disconnection(std::weak_ptr<Leader> weak_self, RpcChannelPtr channel);
  Task<> store_writer_presence(std::shared_ptr<Leader> self);

  // leader_marked_writer.cc
  static void set_open_writer_mark(LogState& state, bool is_open);
  static Task<> wait_for_marked_disconnection(std::weak_ptr<Leader> weak_self,
                                              RpcChannelPtr channel);
  [[nodiscard]] bool is_open_writer_mark_outdated() const;
  Task<Status> update_open_writer_mark();

  // leader_parts.cc
  // Returns nullptr before the last part. After it, entry has the abridged chunk, and the result
  // holds the memory reservation for its validation. The caller holds proposal_mutex_.
  Task<Result<std::shared_ptr<StagedChunk>>> stage_part(AppendEntry& entry, ChunkPart part);
  Status reserve_staging_memory(StagedChunk& staged);

  LogEnvironment& environment_;
  ReplicaPtr replica_;
  PeerLinks& links_;
  uint64_t epoch_;
  bool is_stopped_ = false;
  std::optional<TimePoint> closing_time_;  // Of the first close_idle_log that has succeeded.
  std::unique_ptr<Election> election_;

  // Set when the election is won.
  std::shared_ptr<const Voters> voters_;
  CommitTracker commits_;
  uint64_t ready_index_ = 0;  // Clients are served once this is committed.
  uint64_t membership_index_ = 0;
  std::vector<LogPosition> epoch_starts_;  // Of its own epoch and of earlier ones.
  bool is_epoch_start_due_ = false;        // The first append records them.
  std::vector<std::shared_ptr<FollowerStream>> streams_;

  std::vector<Buffer> unsent_payloads_;

  uint64_t own_durable_index_ = 0;  // The journal's durable end covers it.
  bool is_storing_durable_end_ = false;

  Signal election_signal_;
  // The last FindingEntry::previous values that this leader has proposed, oldest first.
  std::vector<LogPosition> finding_positions_;
  Semaphore proposal_mutex_;       // Keeps proposals in arrival order across their waits.
  bool is_tail_reserved_ = false;  // The next entry is being prepared on the thread pool.
  std::list<WaitingAppend*> waiting_appends_;  // Those that hold or await proposal_mutex_.
  AppendAdmission admission_{*replica_, [this] { probe_follower_space(); }};
  LatencyMeter commit_latencies_{environment_.runtime};
  std::shared_ptr<StagedChunk> staged_chunk_;
  int bulk_revocation_count_ = 0;  // Since the last completed chunk.
  Timer staging_timer_{environment_.runtime};
  Semaphore release_mutex_;
  // When an entry that waits for the journal has last asked the followers for their space.
  TimePoint space_probe_time_ = TimePoint::min();
  Waiters commit_waiters_;
  Waiters confirmation_waiters_;
  PositionWaiters<uint64_t> entry_waiters_{environment_.runtime};  // Of readers.
  Timer expiry_timer_;
  bool is_expiry_timer_running_ = false;
  TimePoint archive_takeover_end_time_;
  DelegationRule delegation_rule_{environment_.options.delegation, replica_->get_delegation(),
                                  environment_.runtime.get_time()};
  Timer delegation_timer_{environment_.runtime};
  // Archive objects below this index have been removed by this leader; 0 before the first release.
  uint64_t swept_index_ = 0;

  const TimePoint start_time_ = environment_.runtime.get_time();
  // Of the open channels of watch_writer. Absent before its first call.
  std::optional<std::set<const RpcChannel*>> writer_channels_;
  int presence_task_count_ = 0;
  WriterContacts writer_contacts_;
  StandbyHorizons standby_horizons_{start_time_};
  std::unique_ptr<CachedPageList> cached_pages_;
  // The open channels of watch_marked_writer, each with its highest writer epoch.
  std::map<const RpcChannel*, uint64_t> marked_epochs_by_channel_;
  uint64_t watched_writer_epoch_ = 0;  // The highest of watch_marked_writer.
  uint64_t closed_writer_epoch_ = 0;

  Callback on_activity_;
  std::optional<TimePoint> activity_time_;
};

}  // namespace pagestore
