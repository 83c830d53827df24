// Compares stores with LogModel under random pieces, roles, splits, branches, retention and faults.
// PAGESTORE_SEED_COUNT and PAGESTORE_FIRST_SEED choose the runs.
#include <gtest/gtest.h>

#include <algorithm>
#include <cstdlib>

#include "protocol/branch_point.h"
#include "protocol/merge_messages.h"
#include "storage/format/branch_manifest.h"
#include "storage/layered_store.h"
#include "storage/testing/object_damage.h"
#include "tests/hooks/hooks.h"

namespace pagestore::storage::testing {
namespace {

constexpr uint64_t kDefaultSeedCount = 60;
constexpr int kStepCount = 600;
constexpr int kPublicationTimeoutSeconds = 20;  // Of simulated time, after the faults have ended.
constexpr int kRepairTimeoutSeconds = 300;
constexpr uint32_t kDirectoryCount = 3;
constexpr uint32_t kRelationCount = 3;
constexpr BlockNumber kBlockCount = 6;
constexpr size_t kMaxShardCount = 4;

DirectoryId make_directory(uint32_t index) { return {1663, 5 + index}; }

std::vector<PageKey> make_all_keys() {
  std::vector<PageKey> keys;
  for (uint32_t index = 0; index < kDirectoryCount * kRelationCount; ++index) {
    const RelationId relation{make_directory(index / kRelationCount), 100 + index % kRelationCount};
    for (const Fork fork : {Fork::kMain, Fork::kFsm}) {
      keys.push_back({relation, fork, kSizeBlock});
      for (BlockNumber block = 0; block < (fork == Fork::kMain ? kBlockCount : 2); ++block) {
        keys.push_back({relation, fork, block});
      }
    }
  }
  return keys;
}

// With kOutages, the write buffer is small and the services are often down, so primaries write
// orphans and secondaries drop their tails. kObjectDamage adds to kFaults damage to stored objects
// that must all be repaired, and kObjectLoss damage after which reads may be refused.
enum class FaultLevel : uint8_t { kNone, kFaults, kOutages, kObjectDamage, kObjectLoss };

StorageOptions make_random_options(uint64_t seed, FaultLevel level) {
  RandomSource random(~seed);
  StorageOptions options = make_tiny_options();
  options.page_cache_bytes = random.draw_between(0, 3) * 200 * kKiB;
  options.disk_cache_bytes = random.draw_boolean(0.3) ? 128 * kKiB : 8 * kMiB;
  options.flush_threshold_bytes = random.draw_between(10, 100) * kKiB;
  options.max_flush_age = random.draw_duration(100ms, 2s);
  options.uses_direct_io = random.draw_boolean(0.3);
  options.index_leaf_entry_count = random.draw_between(1, 12);
  options.target_file_bytes = random.draw_between(4, 64) * kKiB;
  options.image_delta_count = random.draw_between(3, 40);
  options.compaction_fanout = random.draw_between(2, 5);
  options.idle_timeout = random.draw_duration(50ms, 1s);
  options.layer_compression = static_cast<Compression>(random.draw_below(3));
  if (level == FaultLevel::kOutages)
    options.write_buffer_bytes = random.draw_between(20, 100) * kKiB;
  if (level == FaultLevel::kObjectLoss) options.repair_timeout = random.draw_duration(200ms, 5s);
  options.max_plain_merge_flush_count = seed % 8 == 0 ? 1000 : random.draw_below(3) / 2;
  options.max_layer_count = random.draw_between(2, 6);
  options.chain_step_piece_count = random.draw_between(1, 12);
  options.first_attempt_piece_count = 2 * options.chain_step_piece_count;
  return options;
}

class RandomRun {
 public:
  RandomRun(uint64_t seed, FaultLevel level)
      : cluster_(seed, make_random_options(seed, level)),
        random_(cluster_.simulator.get_random_source()),
        level_(level),
        has_faults_(level != FaultLevel::kNone),
        outage_probability_(level == FaultLevel::kOutages ? 0.5 : 0.1),
        barrier_probability_(seed % 4 == 1 ? 0.025 : 0.006) {
    cluster_.simulator.get_object_store_state().shares_file_system = seed % 3 == 0;
    if (level >= FaultLevel::kObjectDamage)
      damage_.emplace(cluster_, level == FaultLevel::kObjectLoss);
  }

  Status run() {
    cluster_.add_primary();
    cluster_.add_replica();
    if (random_.draw_boolean(0.5)) RETURN_IF_ERROR(import_keys());
    for (int step = 0; step < kStepCount; ++step) {
      if (has_faults_ && step % 50 == 0) set_faults(random_.draw_boolean(0.7));
      RETURN_IF_ERROR(run_step());
      cluster_.simulator.run_for(
          random_.draw_duration(0ms, random_.draw_boolean(0.03) ? 2s : 20ms));
      RETURN_IF_ERROR(background_status_);
    }
    return check_final_state();
  }

  [[nodiscard]] uint64_t get_trace_hash() const { return cluster_.simulator.get_trace_hash(); }

 private:
  Status import_keys() {
    for (size_t index = 0; index < keys_.size() / 2; ++index) {
      const PageKey& key = keys_[index];
      cluster_.log.append_import(
          {key.is_size_key() ? make_size_piece(PieceKind::kSizeExtension, key.get_fork_id(), 3)
                             : make_imported_page(key, random_.draw_bits())},
          Lsn{1000}, index + 1 == keys_.size() / 2);
      RETURN_IF_ERROR(ingest_at(choose_replica()));
      if (random_.draw_boolean(0.05)) change_roles();
      cluster_.simulator.run_for(random_.draw_duration(0ms, 10ms));
    }
    return {};
  }

  OwnedPiece make_random_barrier(const PageKey& key) {
    const DirectoryId& directory = key.relation.directory;
    switch (random_.draw_below(6)) {
      case 0:
        return {PieceKind::kDropDirectory, {{directory}}};
      case 1:
      case 2: {
        const uint32_t offset = random_.draw_between(1, kDirectoryCount - 1);
        return make_copy(directory,
                         make_directory((directory.database_oid - 5 + offset) % kDirectoryCount));
      }
      case 3:
        return {PieceKind::kDropRelation, {key.relation}};
      default:
        return {PieceKind::kTruncateFork, {key.relation, key.fork, key.block % kBlockCount}};
    }
  }

  OwnedPiece make_random_piece() {
    // Low indexes are far more frequent.
    const PageKey& key = keys_[random_.draw_below(random_.draw_boolean(0.5) ? 10 : keys_.size())];
    if (random_.draw_boolean(barrier_probability_)) return make_random_barrier(key);
    if (key.is_size_key()) {
      const auto kind = static_cast<PieceKind>(random_.draw_between(8, 10));
      return make_size_piece(kind, key.get_fork_id(), random_.draw_below(1000));
    }
    if (random_.draw_boolean(0.06)) return make_base(key, random_.draw_bits());
    if (is_dependent(key)) return make_candidate(key, random_.draw_bits(), random_.draw_below(3));
    return make_delta(key, random_.draw_bits());
  }

  void append_entries() {
    for (uint64_t count = random_.draw_between(1, 3); count > 0; --count) {
      std::vector<OwnedPiece> pieces(random_.draw_below(20));
      for (OwnedPiece& piece : pieces) piece = make_random_piece();
      cluster_.log.append_entry(std::move(pieces), 2);
    }
  }

  TestReplica& choose_replica() {
    while (true) {
      TestReplica& replica = *random_.draw_element(cluster_.replicas);
      if (replica.store) return replica;
    }
  }

  Status ingest_at(TestReplica& replica) {
    if (replica.engine->is_write_buffer_full(*replica.store)) return {};
    return replica.ingest_log(cluster_.log.get_position().index - random_.draw_below(2));
  }

  Status run_step() {
    append_entries();
    for (const auto& replica : cluster_.replicas) {
      if (replica->store && random_.draw_boolean(0.8)) RETURN_IF_ERROR(ingest_at(*replica));
    }
    for (int count = 0; count < 4; ++count) start_read(choose_replica());
    const uint64_t choice = random_.draw_below(200);
    if (choice < 8) change_roles();
    if (choice == 8) split_shard();
    if (choice == 9) merge_shards();
    if (choice == 45) continue_as_branch();
    if (choice >= 10 && choice < 20) advance_retention();
    if (choice >= 20 && choice < 30) tasks_.spawn(collect_objects());
    if (choice >= 30 && choice < 36 && has_faults_) corrupt_cache(choose_replica());
    if (choice >= 40 && choice < 44) start_fork_check(choose_replica());
    if (choice >= 50 && choice < 56 && damage_) damage_->damage_random_object();
    if (choice >= 56 && choice < 60 && damage_) {
      TestReplica& replica = choose_replica();
      reads_[&replica].spawn(scrub_store(replica));
    }
    if (choice == 44) {
      TestReplica& replica = choose_replica();
      reads_[&replica].spawn(prefetch_layers(replica));
    }
    return {};
  }

  static Task<> prefetch_layers(TestReplica& replica) {
    (void)co_await replica.store->prefetch_layers();
  }
  static Task<> scrub_store(TestReplica& replica) {
    ScrubPacer pacer(replica.node.get_runtime(), kGiB);
    (void)co_await replica.store->scrub(pacer);
  }
  Task<> collect_objects() {
    (void)co_await cluster_.collect();
    if (parent_id_) (void)co_await cluster_.collect(*parent_id_);
  }

  [[nodiscard]] Status accept_refusal(Status status) const {
    const bool is_refusal = !status && status.error().code == ErrorCode::kCorruption;
    return is_refusal && level_ == FaultLevel::kObjectLoss ? Status() : std::move(status);
  }

  [[nodiscard]] static bool owns_key(const TestReplica& replica, const PageKey& key) {
    return replica.identity.range.contains(compute_stripe_hash(key, kStripeSizePages));
  }

  std::optional<Lsn> choose_lsn(const TestReplica& replica) {
    const Lsn last_lsn = replica.store->get_position().lsn;
    if (last_lsn < cluster_.retention_lsn) return std::nullopt;
    const uint64_t range = last_lsn - cluster_.retention_lsn;
    if (random_.draw_boolean(0.4)) return last_lsn;
    return last_lsn - random_.draw_between(0, random_.draw_boolean(0.5) ? range : range % 200);
  }

  // Without faults, a read fails only if retention has passed the LSN at which it started.
  void record_status(const Status& status, Lsn initial_retention_lsn) {
    if (status || !background_status_) return;
    const ErrorCode code = status.error().code;
    if (code == ErrorCode::kLsnTooOld && initial_retention_lsn < cluster_.retention_lsn) return;
    if (has_faults_ && (is_transient(code) || code == ErrorCode::kIoError)) return;
    if (damage_ && code == ErrorCode::kCorruption) return;  // Only a primary repairs.
    background_status_ = status;
  }

  // A shard server passes on the kCorruption of a primary, which is final.
  void record_read(TestReplica& replica, const Status& status, Lsn initial_retention_lsn) {
    if (!status && status.error().code == ErrorCode::kCorruption &&
        level_ == FaultLevel::kObjectDamage && background_status_ &&
        static_cast<LayeredStore&>(*replica.store).get_state().versions.is_primary()) {
      background_status_ = status;
    }
    record_status(status, initial_retention_lsn);
  }

  Task<> check_read(TestReplica& replica, PageKey key, Lsn lsn) {
    const Lsn retention_lsn = cluster_.retention_lsn;
    record_read(replica, co_await cluster_.check_value(replica, key, lsn), retention_lsn);
  }

  void start_read(TestReplica& replica) {
    const PageKey& key = keys_[random_.draw_below(random_.draw_boolean(0.3) ? 10 : keys_.size())];
    const std::optional<Lsn> lsn = choose_lsn(replica);
    if (lsn && owns_key(replica, key)) reads_[&replica].spawn(check_read(replica, key, *lsn));
  }

  Task<Status> check_forks(TestReplica& replica, Lsn lsn) {
    CO_ASSIGN_OR_RETURN(const std::vector<ForkId> forks, co_await replica.store->list_forks(lsn));
    for (const PageKey& key : keys_) {
      if (key.is_size_key() && owns_key(replica, key) &&
          cluster_.log.compute_value(key, lsn)->size.exists &&
          std::ranges::count(forks, key.get_fork_id()) != 1) {
        co_return make_error(ErrorCode::kConflict, "fork is not listed: key={} lsn={}", key, lsn);
      }
    }
    co_return {};
  }

  Task<> record_fork_check(TestReplica& replica, Lsn lsn) {
    const Lsn retention_lsn = cluster_.retention_lsn;
    record_read(replica, co_await check_forks(replica, lsn), retention_lsn);
  }

  void start_fork_check(TestReplica& replica) {
    if (const auto lsn = choose_lsn(replica))
      reads_[&replica].spawn(record_fork_check(replica, *lsn));
  }

  // Restarts every store of the replica's node.
  void restart(TestReplica& replica, bool wipes_disk) {
    std::vector<TestReplica*> neighbors;
    for (const auto& other : cluster_.replicas) {
      if (other->store && &other->node == &replica.node) neighbors.push_back(other.get());
    }
    for (TestReplica* neighbor : neighbors) reads_.erase(neighbor);
    replica.crash(random_.draw_boolean(0.5) ? CrashKind::kPowerLoss : CrashKind::kProcessKill);
    if (wipes_disk) replica.node.get_disk().wipe();
    for (TestReplica* neighbor : neighbors) {
      neighbor->start();
      neighbor->store->set_primary(cluster_.shards[neighbor->identity.shard_id].primary ==
                                   neighbor);
    }
  }

  // Returns the node of a running store, or null for a new one.
  SimulatedNode* choose_node() {
    return random_.draw_boolean(0.6) ? &choose_replica().node : nullptr;
  }

  void change_roles() {
    TestReplica& replica = choose_replica();
    if (random_.draw_boolean(0.4)) return restart(replica, random_.draw_boolean(0.3));
    const TestReplica* const former = cluster_.shards[replica.identity.shard_id].primary;
    if (random_.draw_boolean(0.5)) former->store->set_primary(false);
    cluster_.promote(replica);
  }

  void split_shard() {
    if (cluster_.shards.size() >= kMaxShardCount) return;
    const ShardIdentity parent = choose_replica().identity;
    const StripeHash cut = parent.range.first + (parent.range.last - parent.range.first) / 2;
    const bool is_in_place = random_.draw_boolean(0.7);
    std::vector<std::pair<TestReplica*, TestReplica*>> parents_and_children;
    for (const HashRange range :
         {HashRange{parent.range.first, cut}, {cut + 1, parent.range.last}}) {
      if (!is_in_place) {
        cluster_.add_child(parent.shard_id, ++last_shard_number_, range, choose_node());
        cluster_.add_replica(last_shard_number_, range);
        continue;
      }
      cluster_.copy_pointer(parent.shard_id, ++last_shard_number_);
      for (size_t index = 0; index < cluster_.replicas.size(); ++index) {
        TestReplica* const source = cluster_.replicas[index].get();
        if (source->identity.shard_id != parent.shard_id) continue;
        parents_and_children.emplace_back(
            source, &cluster_.add_replica(last_shard_number_, range, &source->node));
      }
    }
    // The parent can publish between the copy of its pointer and the cutover.
    if (random_.draw_boolean(0.5)) cluster_.simulator.run_for(random_.draw_duration(0s, 3s));
    for (const auto& [source, child] : parents_and_children) {
      child->store->inherit_versions(*source->store);
      if (cluster_.shards[parent.shard_id].primary == source) cluster_.promote(*child);
    }
    remove_shard(parent.shard_id);
  }

  void remove_shard(ShardId shard_id) {
    for (const auto& replica : cluster_.replicas) {
      if (replica->identity.shard_id != shard_id) continue;
      reads_.erase(replica.get());
      replica->store.reset();
    }
    cluster_.shards.erase(shard_id);
    cluster_.removed_shard_ids.push_back(shard_id);
  }

  void merge_shards() {
    TestReplica& left = choose_replica();
    const auto right = std::ranges::find_if(cluster_.replicas, [&](const auto& replica) {
      return replica->store &&
             replica->identity.range.first == uint64_t{left.identity.range.last} + 1;
    });
    if (right == cluster_.replicas.end()) return;
    const std::array parents{left.identity, (*right)->identity};
    const MergePlan plan{cluster_.database_id,
                         ShardId{++last_shard_number_},
                         kStripeSizePages,
                         {parents[0].range, cluster_.shards[parents[0].shard_id].pointer},
                         {parents[1].range, cluster_.shards[parents[1].shard_id].pointer}};
    auto pointer = cluster_.simulator.run_task(left.engine->build_merged_shard(plan));
    if (!pointer) {
      // The collector can delete a layer that a parent has replaced meanwhile.
      if (pointer.error().code == ErrorCode::kNotFound) return;
      // A parent can have a quarantine, or a rebuilt manifest that is not prepared yet.
      if (damage_ && pointer.error().code == ErrorCode::kConflict) return;
      return record_status(Failure(pointer.error()), cluster_.retention_lsn);
    }
    pointer->revision = ++cluster_.revision;
    cluster_.shards[plan.shard_id].pointer = *pointer;
    const HashRange range{parents[0].range.first, parents[1].range.last};
    cluster_.add_primary(last_shard_number_, range, &left.node);
    cluster_.add_replica(last_shard_number_, range);
    for (const ShardIdentity& parent : parents) remove_shard(parent.shard_id);
  }

  // Returns a record's end up to max_lsn at which no dependent piece has yet to take effect.
  Lsn choose_branch_lsn(Lsn max_lsn) {
    std::vector<Lsn> lsns;
    Lsn effect_lsn;
    for (uint64_t index = 1; index <= cluster_.log.get_position().index; ++index) {
      for (const OwnedPiece& piece : cluster_.log.get_entry(index).pieces) {
        if (piece.kind == PieceKind::kFsmCandidate) effect_lsn = piece.lsn + 2 * kLsnStep;
        if (piece.lsn >= std::max(effect_lsn, cluster_.retention_lsn) && piece.lsn <= max_lsn)
          lsns.push_back(piece.lsn);
      }
    }
    return lsns.empty() ? Lsn{} : random_.draw_element(lsns);
  }

  // Replaces the database by a branch of it, and leaves the parent's objects to the collector.
  void continue_as_branch() {
    Lsn published_lsn = kMaxLsn;
    for (const auto& [shard_id, shard] : cluster_.shards) {
      if (shard.pointer.prepared_lsn < cluster_.retention_lsn) return;
      published_lsn = std::min(published_lsn, shard.pointer.position.lsn);
    }
    const Lsn lsn = choose_branch_lsn(published_lsn);
    if (lsn == Lsn{}) return;
    tasks_.cancel_all();  // The controller serializes collections with the creation.
    Simulator& simulator = cluster_.simulator;
    ObjectStore& object_store = cluster_.control_node.get_object_store();
    const DatabaseId branch_id{static_cast<uint64_t>(cluster_.database_id) + 1};
    const auto parents = cluster_.shards;
    std::vector<std::tuple<uint32_t, HashRange, ManifestPointer>> children;
    for (const auto& [shard_id, shard] : parents) {
      const auto manifest = simulator.run_task(
          load_manifest(cluster_.control_node.get_runtime(), object_store, shard.pointer));
      if (!manifest) return;
      const auto pointer = simulator.run_task(store_branch_manifest(
          object_store, {branch_id, ShardId{++last_shard_number_}, lsn, cluster_.retention_lsn},
          make_branch_manifest(*manifest, cluster_.database_id, lsn)));
      if (!pointer) return;
      children.emplace_back(last_shard_number_, shard.primary->identity.range, *pointer);
    }
    for (const auto& [shard_id, shard] : parents) remove_shard(shard_id);
    cluster_.ancestor_logs[cluster_.database_id] =
        std::exchange(cluster_.log, cluster_.log.create_branch(lsn));
    cluster_.log.append_entry({}, 1);
    parent_id_ = std::exchange(cluster_.database_id, branch_id);
    cluster_.first_log_index = std::max(cluster_.first_log_index, kInheritedLogIndex + 1);
    cluster_.target_lsn = cluster_.retention_lsn;
    for (auto& [number, range, pointer] : children) {
      pointer.revision = ++cluster_.revision;
      cluster_.shards[ShardId{number}].pointer = pointer;
      // The caches of a parent's node have the hidden versions.
      cluster_.add_primary(number, range, &random_.draw_element(cluster_.replicas)->node);
      cluster_.add_replica(number, range);
    }
    CHECK(cluster_.save_backup());
  }

  [[nodiscard]] bool is_target_prepared() const {
    return std::ranges::all_of(cluster_.shards, [&](const auto& shard) {
      return shard.second.pointer.prepared_lsn >= cluster_.target_lsn;
    });
  }

  void advance_retention() {
    if (!is_target_prepared() || (damage_ && !cluster_.save_backup())) return;
    const uint64_t last_index = cluster_.log.get_position().index;
    const uint64_t index = last_index - random_.draw_below(std::min<uint64_t>(last_index, 100));
    cluster_.set_retention(
        cluster_.target_lsn,
        std::max(cluster_.target_lsn, cluster_.log.get_entry(index).position.lsn));
  }

  void corrupt_cache(TestReplica& replica) {
    SimulatedDisk& disk = replica.node.get_disk();
    for (const std::string& path : disk.get_file_paths()) {
      const size_t byte_count = disk.read_file(path)->size();
      if (byte_count > 0 && random_.draw_boolean(0.3))
        disk.flip_bit(path, random_.draw_below(byte_count));
    }
  }

  void set_faults(bool is_enabled) {
    const auto draw_probability = [&] {
      return is_enabled && random_.draw_boolean(0.5) ? 0.05 : 0;
    };
    for (ServiceFaults* faults :
         {&cluster_.pointer_faults, &cluster_.simulator.get_object_store_state().faults}) {
      *faults = {.max_latency = random_.draw_duration(1ms, 20ms),
                 .is_unavailable = is_enabled && random_.draw_boolean(outage_probability_),
                 .failure_probability = draw_probability(),
                 .ambiguous_failure_probability = 2 * draw_probability(),
                 .failure_delay = 50ms,
                 .max_effect_delay = 300ms};
    }
    for (const auto& replica : cluster_.replicas) {
      replica->node.get_disk().get_faults() = {
          .max_latency = 1ms,
          .cached_read_probability = 0.5,
          .read_failure_probability = draw_probability() / 5,
          .write_failure_probability = draw_probability() / 5,
          .capacity_bytes = is_enabled && random_.draw_boolean(0.1) ? 64 * kKiB : UINT64_MAX};
    }
  }

  Status check_all_keys(TestReplica& replica) {
    const Lsn last_lsn = cluster_.log.get_position().lsn;
    for (const PageKey& key : keys_) {
      if (!owns_key(replica, key)) continue;
      for (const Lsn lsn : {cluster_.retention_lsn, last_lsn}) {
        RETURN_IF_ERROR(
            accept_refusal(cluster_.simulator.run_task(cluster_.check_value(replica, key, lsn))));
      }
    }
    return accept_refusal(cluster_.simulator.run_task(check_forks(replica, last_lsn)));
  }

  // Returns when the object store has had no call for longer than any timer of the stores.
  Status run_until_idle() {
    Simulator& simulator = cluster_.simulator;
    const TimePoint deadline = simulator.get_time() + 5min;
    uint64_t call_count = 0;
    for (int idle_seconds = 0; idle_seconds < 10; ++idle_seconds) {
      RETURN_IF_ERROR(run_for_second());
      if (call_count != simulator.get_object_store_state().call_count) idle_seconds = 0;
      call_count = simulator.get_object_store_state().call_count;
      if (simulator.get_time() > deadline) return make_error(ErrorCode::kTimeout, "never idle");
    }
    return {};
  }

  Status check_publication() {
    for (const auto& [shard_id, shard] : cluster_.shards) {
      if (shard.pointer.position == cluster_.log.get_position() &&
          shard.pointer.prepared_lsn >= cluster_.target_lsn)
        continue;
      return make_error(ErrorCode::kTimeout,
                        "publication is stuck: shard_id={} position={} log_position={} "
                        "prepared_lsn={} target_lsn={}",
                        static_cast<uint32_t>(shard_id), to_string(shard.pointer.position),
                        to_string(cluster_.log.get_position()), shard.pointer.prepared_lsn,
                        cluster_.target_lsn);
    }
    return {};
  }

  Status run_for_second() {
    for (const auto& replica : cluster_.replicas) {
      if (replica->store) RETURN_IF_ERROR(replica->ingest_log());
    }
    cluster_.simulator.run_for(1s);
    return {};
  }

  Status run_until_published() {
    for (int second = 0; second < kPublicationTimeoutSeconds && !check_publication(); ++second) {
      RETURN_IF_ERROR(run_for_second());
    }
    return check_publication();
  }

  Status run_until_repaired() {
    for (int second = 0; second < kRepairTimeoutSeconds; ++second) {
      for (const auto& replica : cluster_.replicas) {
        if (replica->store && second % 10 == 0) reads_[replica.get()].spawn(scrub_store(*replica));
      }
      RETURN_IF_ERROR(run_for_second());
      if (damage_->find_referenced_damage().empty() && check_publication()) return {};
    }
    RETURN_IF_ERROR(check_publication());
    return make_error(ErrorCode::kTimeout, "object={} is not repaired",
                      damage_->find_referenced_damage());
  }

  // Once the faults end, everything is published, and the objects alone give every value.
  Status check_final_state() {
    set_faults(false);
    if (damage_) RETURN_IF_ERROR(run_until_repaired());
    RETURN_IF_ERROR(run_until_published());
    RETURN_IF_ERROR(run_until_idle());
    RETURN_IF_ERROR(check_publication());
    RETURN_IF_ERROR(cluster_.simulator.run_task(cluster_.collect()));
    for (const auto& replica : cluster_.replicas) {
      if (!replica->store) continue;
      RETURN_IF_ERROR(check_all_keys(*replica));
      restart(*replica, true);
      RETURN_IF_ERROR(check_all_keys(*replica));
    }
    return background_status_;
  }

  TestCluster cluster_;
  RandomSource& random_;
  FaultLevel level_;
  std::optional<ObjectDamage> damage_;
  bool has_faults_;
  double outage_probability_;
  double barrier_probability_;
  const std::vector<PageKey> keys_ = make_all_keys();
  uint32_t last_shard_number_ = 1;
  std::optional<DatabaseId> parent_id_;
  Status background_status_;
  std::map<const TestReplica*, TaskGroup> reads_;
  TaskGroup tasks_;
};

uint64_t get_setting(const char* name, uint64_t default_value) {
  const char* const text = std::getenv(name);
  return text == nullptr ? default_value : std::strtoull(text, nullptr, 10);
}

void run_seeds(FaultLevel level) {
  const uint64_t first_seed = get_setting("PAGESTORE_FIRST_SEED", 1);
  for (uint64_t index = 0; index < get_setting("PAGESTORE_SEED_COUNT", kDefaultSeedCount);
       ++index) {
    const Status status = RandomRun(first_seed + index, level).run();
    EXPECT_TRUE(status) << "seed=" << first_seed + index << ": " << to_string(status.error());
  }
}

TEST(StorageModelTest, MatchesModelWithoutFaults) { run_seeds(FaultLevel::kNone); }

TEST(StorageModelTest, MatchesModelWithFaults) { run_seeds(FaultLevel::kFaults); }

TEST(StorageModelTest, MatchesModelWithOutages) { run_seeds(FaultLevel::kOutages); }

// Their traces change with the code. stale_state_test.cc has a scripted test of each cause.
TEST(StorageModelTest, SeedsThatOnceFailedMatchModel) {
  using enum FaultLevel;
  for (const auto& [seed, level] : {std::pair(11383, kNone),
                                    {14838, kNone},
                                    {10463, kFaults},
                                    {12386, kFaults},
                                    {14533, kFaults},
                                    {11615, kOutages}}) {
    const Status status = RandomRun(seed, level).run();
    EXPECT_TRUE(status) << "seed=" << seed << ": " << to_string(status.error());
  }
}

TEST(StorageModelTest, RepairsDamagedObjects) { run_seeds(FaultLevel::kObjectDamage); }

TEST(StorageModelTest, LostObjectsGiveNoWrongValue) { run_seeds(FaultLevel::kObjectLoss); }

TEST(StorageModelTest, DetectsRepairWithoutImages) {
  const ScopedTestHook hook("defect.storage.repair_without_images");
  uint64_t seed = 1;
  while (seed <= 20 && RandomRun(seed, FaultLevel::kObjectDamage).run()) ++seed;
  EXPECT_LE(seed, 20);
}

TEST(StorageModelTest, SeedReproducesRun) {
  RandomRun first(3, FaultLevel::kFaults);
  RandomRun second(3, FaultLevel::kFaults);
  ASSERT_TRUE(first.run());
  ASSERT_TRUE(second.run());
  EXPECT_EQ(first.get_trace_hash(), second.get_trace_hash());
}

class StorageDefectTest : public ::testing::TestWithParam<const char*> {};

TEST_P(StorageDefectTest, ModelDetectsDefect) {
  const ScopedTestHook hook(fmt::format("defect.storage.{}", GetParam()));
  uint64_t seed = 1;
  while (seed <= 20 && RandomRun(seed, FaultLevel::kNone).run()) ++seed;
  EXPECT_LE(seed, 20);
}

INSTANTIATE_TEST_SUITE_P(, StorageDefectTest,
                         ::testing::Values("ignore_barriers", "publish_unflushed_position",
                                           "collect_unpublished_upload", "branch_without_limit",
                                           "read_summary_at_old_lsn"));

}  // namespace
}  // namespace pagestore::storage::testing
