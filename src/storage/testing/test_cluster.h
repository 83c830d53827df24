// Stores on simulated nodes, with a model of the log and of the pointers in etcd.
#pragma once

#include <spdlog/cfg/env.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "simulation/simulator.h"
#include "storage/format/layer_key.h"
#include "storage/repair/branch_host.h"
#include "storage/testing/log_model.h"

namespace pagestore::storage::testing {

constexpr DatabaseId kDatabaseId{7};
constexpr uint32_t kStripeSizePages = 2;

inline StorageOptions make_tiny_options() {
  return {.cache_directory = "cache",
          .page_cache_bytes = 160 * kKiB,
          .block_cache_bytes = 16 * kKiB,
          .write_buffer_bytes = 1 * kMiB,
          .disk_cache_bytes = 8 * kMiB,
          .flush_threshold_bytes = 48 * kKiB,
          .max_flush_age = 2s,
          .log_bytes_per_aged_flush = 0,
          .max_unpublished_bytes = 1 * kMiB,
          .max_open_file_count = 8,
          .fetch_chunk_bytes = 4 * kKiB,
          .scan_fetch_bytes = 16 * kKiB,
          .scan_read_bytes = 8 * kKiB,
          .target_block_bytes = 128,
          .max_block_bytes = 256,
          .index_leaf_entry_count = 4,
          .target_file_bytes = 32 * kKiB,
          .merge_step_bytes = 4 * kKiB,
          .image_delta_count = 8,
          .dependent_image_piece_count = 16,
          .first_attempt_piece_count = 24,
          .chain_step_piece_count = 12,
          .compaction_fanout = 3,
          .max_layer_count = 6,
          .barrier_reclaim_interval = 1s,
          .repair_timeout = 20s,
          .key_rebuild_interval = 1s,
          .idle_timeout = 3s};
}

class TestCluster;

// One store. Those of one node share an engine.
class TestReplica final : public BranchHost {
 public:
  TestReplica(TestCluster& cluster, SimulatedNode& node, const ShardIdentity& identity)
      : node(node), identity(identity), cluster_(cluster) {}

  // Opens the store as a secondary at the stored pointer.
  void start();
  // Also destroys the other stores of the node.
  void crash(CrashKind kind = CrashKind::kPowerLoss);
  // Ingests the model's entries up to last_index, or to the end.
  Status ingest_log(uint64_t last_index = UINT64_MAX);
  [[nodiscard]] Buffer route_entry(uint64_t index) const;

  Task<Status> apply_dependent_pieces(PageKey key, std::span<const Piece> pieces, Lsn lsn,
                                      ReadOptions options, Value& value) override;
  Task<Result<ManifestPointer>> load_pointer() override;
  Task<Result<ManifestPointer>> publish_pointer(ManifestPointer pointer) override;
  Task<Status> replay_log(uint64_t first_index, uint64_t last_index,
                          PieceConsumer consume) override;
  Task<Result<SavedManifest>> load_saved_manifest() override;
  [[nodiscard]] bool is_branch() const override;
  Task<Status> replay_ancestor_log(DatabaseId ancestor_id, uint64_t first_index,
                                   uint64_t last_index, PieceConsumer consume) override;
  Task<Result<InheritedLog>> find_inherited_log(Lsn start_lsn, Lsn last_lsn) override;
  Task<Result<Buffer>> read_peer_copy(ObjectPart part) override;

  SimulatedNode& node;
  const ShardIdentity identity;
  std::shared_ptr<StorageEngine> engine;
  std::unique_ptr<ShardStore> store;
  size_t dependent_piece_count = 0;  // Passed to apply_dependent_pieces.
  Duration background_replay_delay{};

 private:
  [[nodiscard]] Buffer route_pieces(const LogModel::Entry& entry) const;

  TestCluster& cluster_;
};

class TestCluster {
 public:
  struct ShardRecord {
    ManifestPointer pointer;
    const TestReplica* primary = nullptr;
    std::optional<ShardStoreHost::SavedManifest> saved_manifest;
  };

  explicit TestCluster(uint64_t seed = 1, StorageOptions options = make_tiny_options())
      : simulator(seed), options(std::move(options)), control_node(simulator.add_node("control")) {
    spdlog::set_level(spdlog::level::off);
    spdlog::cfg::load_env_levels();
  }

  // A null node selects a new one.
  TestReplica& add_replica(uint32_t shard_number = 1, HashRange range = {},
                           SimulatedNode* node = nullptr) {
    const ShardIdentity identity{database_id, ShardId{shard_number}, range, kStripeSizePages};
    if (node == nullptr) node = &simulator.add_node(fmt::format("node{}", replicas.size()));
    replicas.push_back(std::make_unique<TestReplica>(*this, *node, identity));
    replicas.back()->start();
    return *replicas.back();
  }
  // Does not tell the former primary.
  void promote(TestReplica& replica) {
    shards[replica.identity.shard_id].primary = &replica;
    replica.store->set_primary(true);
  }
  TestReplica& add_primary(uint32_t shard_number = 1, HashRange range = {},
                           SimulatedNode* node = nullptr) {
    promote(add_replica(shard_number, range, node));
    return *replicas.back();
  }
  void copy_pointer(ShardId parent_id, uint32_t shard_number) {
    ManifestPointer& pointer = shards[ShardId{shard_number}].pointer = shards[parent_id].pointer;
    pointer.revision = ++revision;
    shards[ShardId{shard_number}].saved_manifest = shards[parent_id].saved_manifest;
  }
  // Returns the primary of a new shard that starts from the pointer of parent.
  TestReplica& add_child(ShardId parent_id, uint32_t shard_number, HashRange range,
                         SimulatedNode* node = nullptr) {
    copy_pointer(parent_id, shard_number);
    return add_primary(shard_number, range, node);
  }

  Result<ManifestPointer> store_pointer(const TestReplica& replica, ManifestPointer pointer) {
    const auto shard = shards.find(replica.identity.shard_id);
    if (shard == shards.end() || shard->second.primary != &replica) {
      return make_error(ErrorCode::kFenced, "the replica is not the primary");
    }
    if (shard->second.pointer.revision != pointer.revision) {
      return make_error(ErrorCode::kConflict, "stale revision={}", pointer.revision);
    }
    CHECK(pointer.position.index >= shard->second.pointer.position.index);
    // Only the rebuild of a damaged manifest can lower it.
    CHECK(pointer.prepared_lsn >=
          (find_intact_manifest(shard->second.pointer) != nullptr
               ? shard->second.pointer.prepared_lsn
               : std::min(retention_lsn, shard->second.pointer.prepared_lsn)));
    pointer.revision = ++revision;
    return shard->second.pointer = pointer;
  }

  const Buffer* find_intact_manifest(const ManifestPointer& pointer) {
    const auto& objects = simulator.get_object_store_state().objects;
    const auto object = objects.find(pointer.object_name);
    return object != objects.end() && compute_crc32c(object->second) == pointer.crc
               ? &object->second
               : nullptr;
  }

  // Returns false, having changed nothing, if a manifest is damaged.
  bool save_backup() {
    std::map<ShardId, ShardRecord> saved_shards = shards;
    for (auto& [shard_id, shard] : saved_shards) {
      if (!save_manifest(shard)) return false;
    }
    for (auto& [shard_id, shard] : shards) shard = saved_shards.at(shard_id);
    return true;
  }
  bool save_manifest(ShardRecord& shard) {
    ShardStoreHost::SavedManifest saved{shard.pointer.position, {}, shard.pointer.prepared_lsn};
    if (!shard.pointer.object_name.empty()) {
      const Buffer* content = find_intact_manifest(shard.pointer);
      if (content == nullptr) return false;
      saved.content = *content;
    }
    shard.saved_manifest = std::move(saved);
    return true;
  }

  Task<Result<size_t>> collect() { return collect(database_id); }
  // owner_id can be an ancestor, all of whose shards have been removed.
  Task<Result<size_t>> collect(DatabaseId owner_id) {
    return collect_objects(control_node.get_runtime(), control_node.get_object_store(), owner_id,
                           [this] { return load_roots(); });
  }

  void set_retention(Lsn new_retention_lsn, Lsn new_target_lsn) {
    retention_lsn = new_retention_lsn;
    target_lsn = new_target_lsn;
    for (const auto& replica : replicas) {
      if (replica->store) replica->store->set_retention(retention_lsn, target_lsn);
    }
  }

  // Returns kConflict if actual differs from the model's value.
  Status compare_with_model(const PageKey& key, Lsn lsn, const Value& actual) const {
    const Result<Value> expected = log.compute_value(key, lsn);
    if (expected && expected->page == actual.page &&
        format_value(*expected) == format_value(actual)) {
      return {};
    }
    return make_error(ErrorCode::kConflict, "key={} lsn={}: actual {}, expected {}", key, lsn,
                      format_value(actual),
                      expected ? format_value(*expected) : to_string(expected.error()));
  }
  Task<Status> check_value(TestReplica& replica, PageKey key, Lsn lsn) const {
    ValuePtr actual;
    if (mix_bits(lsn.value + key.block) % 3 == 0) {
      actual = (co_await replica.store->read_ahead({&key, 1}, lsn))->try_read_value(0);
    }
    if (!actual) {
      CO_ASSIGN_OR_RETURN(actual, co_await replica.store->read_value(key, lsn));
    }
    co_return compare_with_model(key, lsn, *actual);
  }

  Simulator simulator;
  const StorageOptions options;
  SimulatedNode& control_node;
  LogModel log;
  std::map<DatabaseId, LogModel> ancestor_logs;
  std::map<ShardId, ShardRecord> shards;
  std::vector<ShardId> removed_shard_ids;
  uint64_t revision = 0;
  uint64_t first_log_index = UINT64_MAX;  // Repair can read the entries from here on.
  bool fails_log_reads = false;
  uint64_t replayed_entry_count = 0;
  DatabaseId database_id = kDatabaseId;  // Each branch has the next one.
  bool shares_copies = false;          // Between replicas, none of which may crash during a repair.
  bool collects_after_backup = false;  // As the controller does.
  ServiceFaults pointer_faults;
  Lsn retention_lsn;
  Lsn target_lsn;
  std::vector<std::unique_ptr<TestReplica>> replicas;

 private:
  // history_start_lsn is unspecified below the retention LSN.
  [[nodiscard]] std::string format_value(const Value& value) const {
    return fmt::format("(crc={:08x} size={}/{}/{} orphan={} start={})", value.page_crc,
                       value.size.exists, value.size.block_count, value.candidate_block_count,
                       value.orphan_delta_lsn, std::max(value.history_start_lsn, retention_lsn));
  }

  Task<Result<CollectionRoots>> load_roots() {
    co_await sleep_for(control_node.get_runtime(), 1ms);
    if (collects_after_backup && !save_backup()) {
      co_return make_error(ErrorCode::kCorruption, "a manifest is damaged");
    }
    CollectionRoots roots{.removed_shard_ids = removed_shard_ids};
    for (const auto& [shard_id, shard] : shards)
      roots.pointers.emplace_back(shard_id, shard.pointer);
    co_return roots;
  }
};

inline void TestReplica::crash(CrashKind kind) {
  node.crash(kind, [this] {
    for (const auto& replica : cluster_.replicas) {
      if (&replica->node != &node) continue;
      replica->store.reset();
      replica->engine.reset();
    }
  });
}

inline void TestReplica::start() {
  for (const auto& replica : cluster_.replicas) {
    if (&replica->node == &node && replica->engine) engine = replica->engine;
  }
  if (!engine) {
    StorageOptions options = cluster_.options;
    engine = StorageEngine::create(node.get_runtime(), node.get_object_store(), options);
  }
  store = engine->open_store(identity, cluster_.shards[identity.shard_id].pointer, *this);
  store->set_retention(cluster_.retention_lsn, cluster_.target_lsn);
}

inline bool TestReplica::is_branch() const { return cluster_.database_id != kDatabaseId; }

inline Task<Status> TestReplica::replay_ancestor_log(DatabaseId ancestor_id, uint64_t first_index,
                                                     uint64_t last_index, PieceConsumer consume) {
  if (ancestor_id != kDatabaseId && first_index == 1)
    co_return make_error(ErrorCode::kLsnTooOld, "index=1 is released");
  for (uint64_t index = first_index; index <= last_index; ++index) {
    const LogModel::Entry& entry = cluster_.ancestor_logs.at(ancestor_id).get_entry(index);
    CO_RETURN_IF_ERROR(co_await consume(entry.position, route_pieces(entry)));
  }
  co_return {};
}

inline Task<Result<InheritedLog>> TestReplica::find_inherited_log(Lsn start_lsn, Lsn last_lsn) {
  InheritedLog result{.start_lsn = std::min(last_lsn, cluster_.log.get_entry(1).position.lsn)};
  for (const auto& [id, log] : std::views::reverse(cluster_.ancestor_logs)) {
    const bool is_root = id == kDatabaseId;
    LogSection section{id, is_root ? 0U : 1U, log.get_position().index,
                       std::max(start_lsn, is_root ? Lsn{} : log.get_entry(1).position.lsn),
                       result.start_lsn};
    if (section.start_lsn >= section.last_lsn) continue;
    while (section.start_lsn != Lsn{} &&
           log.get_entry(section.start_index + 1).position.lsn <= section.start_lsn) {
      ++section.start_index;
    }
    while (section.end_index > 1 &&
           log.get_entry(section.end_index - 1).position.lsn >= section.last_lsn) {
      --section.end_index;
    }
    result.sections.insert(result.sections.begin(), section);
    result.start_lsn = section.start_lsn;
  }
  co_return result;
}

inline Buffer TestReplica::route_entry(uint64_t index) const {
  return route_pieces(cluster_.log.get_entry(index));
}

inline Buffer TestReplica::route_pieces(const LogModel::Entry& entry) const {
  PieceWriter writer;
  for (const OwnedPiece& piece : entry.pieces) {
    if (is_barrier(piece.kind) ||
        identity.range.contains(compute_stripe_hash(piece.key, kStripeSizePages))) {
      writer.append(piece.get_piece());
    }
  }
  return writer.take_bytes();
}

inline Status TestReplica::ingest_log(uint64_t last_index) {
  last_index = std::min(last_index, cluster_.log.get_position().index);
  while (store->get_position().index < last_index) {
    const uint64_t index = store->get_position().index + 1;
    RETURN_IF_ERROR(store->ingest(cluster_.log.get_entry(index).position, route_entry(index)));
  }
  return {};
}

inline Task<Status> TestReplica::replay_log(uint64_t first_index, uint64_t last_index,
                                            PieceConsumer consume) {
  if (cluster_.fails_log_reads)
    co_return make_error(ErrorCode::kUnavailable, "injected failure of replay_log");
  if (first_index < cluster_.first_log_index) {
    co_return make_error(ErrorCode::kLsnTooOld, "index={} is released", first_index);
  }
  for (uint64_t index = first_index; index <= last_index; ++index) {
    ++cluster_.replayed_entry_count;
    CO_RETURN_IF_ERROR(
        co_await consume(cluster_.log.get_entry(index).position, route_entry(index)));
  }
  co_return {};
}

inline Task<Result<ShardStoreHost::SavedManifest>> TestReplica::load_saved_manifest() {
  if (const auto& saved = cluster_.shards[identity.shard_id].saved_manifest) co_return *saved;
  co_return make_error(ErrorCode::kNotFound, "shard_id={} has no backup", identity.shard_id);
}

inline Task<Result<Buffer>> TestReplica::read_peer_copy(ObjectPart part) {
  for (const auto& peer : cluster_.replicas) {
    if (!cluster_.shares_copies || peer.get() == this || !peer->store) continue;
    const Result<Buffer> bytes = co_await peer->store->read_cached_copy(part);
    if (bytes && compute_crc32c(*bytes) == part.crc) co_return bytes;
  }
  co_return make_error(ErrorCode::kNotFound, "no peer has object={}", part.name);
}

inline Task<Status> TestReplica::apply_dependent_pieces(PageKey key, std::span<const Piece> pieces,
                                                        Lsn lsn, ReadOptions options,
                                                        Value& value) {
  CHECK(is_dependent(key) && !pieces.empty());
  dependent_piece_count += pieces.size();
  co_await sleep_for(node.get_runtime(),
                     cluster_.simulator.get_random_source().draw_duration(0ms, 1ms) +
                         (options.is_background ? background_replay_delay : 0ms));
  if (pieces.front().lsn <= cluster_.retention_lsn) {
    co_return make_error(ErrorCode::kLsnTooOld, "dependent piece was not prepared: key={} lsn={}",
                         key, pieces.front().lsn);
  }
  co_return apply_test_pieces(pieces, lsn, value);
}

inline Task<Result<ManifestPointer>> TestReplica::load_pointer() {
  const ServiceFaults& faults = cluster_.pointer_faults;
  RandomSource& random = cluster_.simulator.get_random_source();
  const auto shard = cluster_.shards.find(identity.shard_id);
  const ManifestPointer pointer =
      shard == cluster_.shards.end() ? ManifestPointer{} : shard->second.pointer;
  co_await sleep_for(node.get_runtime(),
                     random.draw_duration(faults.min_latency, faults.max_latency));
  if (faults.is_unavailable || random.draw_boolean(faults.failure_probability)) {
    co_return make_error(ErrorCode::kUnavailable, "injected failure of load_pointer");
  }
  co_return pointer;
}

inline Task<Result<ManifestPointer>> TestReplica::publish_pointer(ManifestPointer pointer) {
  const ServiceFaults& faults = cluster_.pointer_faults;
  RandomSource& random = cluster_.simulator.get_random_source();
  co_await sleep_for(node.get_runtime(),
                     random.draw_duration(faults.min_latency, faults.max_latency));
  if (faults.is_unavailable || random.draw_boolean(faults.failure_probability)) {
    co_return make_error(ErrorCode::kUnavailable, "injected failure of publish_pointer");
  }
  if (random.draw_boolean(faults.ambiguous_failure_probability)) {
    cluster_.control_node.get_runtime().start_timer(
        random.draw_duration(0ms, faults.max_effect_delay),
        [this, pointer] { (void)cluster_.store_pointer(*this, pointer); });
    co_return make_error(ErrorCode::kTimeout, "injected timeout of publish_pointer");
  }
  const Result<ManifestPointer> result = cluster_.store_pointer(*this, std::move(pointer));
  co_await sleep_for(node.get_runtime(), random.draw_duration(0ms, faults.max_latency));
  co_return result;
}

}  // namespace pagestore::storage::testing
