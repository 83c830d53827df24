// The implementation of ShardStore.
#pragma once

#include "storage/batch_parser.h"
#include "storage/compaction/image_builder.h"
#include "storage/fsm/fsm_backlog.h"
#include "storage/fsm/fsm_image_builder.h"
#include "storage/fsm/fsm_update_finder.h"
#include "storage/load_sample.h"
#include "storage/maintenance.h"
#include "storage/verification/verifier.h"

namespace pagestore::storage {

class LayeredStore final : public ShardStore, private ReadEventSink {
 public:
  // parsed_pieces is scratch space, which the stores of a worker share.
  LayeredStore(StorageContext& context, std::vector<ParsedPiece>& parsed_pieces,
               const ShardIdentity& identity, ManifestPointer pointer, ShardStoreHost& host,
               uint64_t store_id);

  [[nodiscard]] const LogPosition& get_position() const override { return state_.get_position(); }
  [[nodiscard]] const ManifestPointer& get_pointer() const override { return state_.get_pointer(); }
  Status ingest(const LogPosition& to, const Buffer& pieces) override;
  Task<Status> ingest_large_batch(LogPosition from, LogPosition to, Buffer pieces) override;
  bool inherit_versions(ShardStore& parent) override;
  void seal() override { maintenance_.seal(); }
  Task<Result<ValuePtr>> read_value(PageKey key, Lsn lsn, TimePoint deadline) override;
  [[nodiscard]] bool has_cached_value(const PageKey& key, Lsn lsn) override;
  Task<Result<std::vector<FsmSlotUpdate>>> find_fsm_updates(PageKey heap_key,
                                                            FsmUpdateFilter filter,
                                                            Lsn lsn) override {
    return storage::find_fsm_updates(state_, heap_key, std::move(filter), lsn);
  }
  Task<std::unique_ptr<ValueBatch>> read_ahead(std::span<const PageKey> keys, Lsn lsn) override;
  void prefetch_value(const PageKey& key, size_t distance) override {
    state_.reader.prefetch_value(*state_.get_layers(), key, distance);
  }
  Task<Result<std::vector<VersionDescription>>> explain(PageKey key, Lsn lsn) override;
  Task<Result<std::vector<ForkId>>> list_forks(Lsn lsn) override;
  void quarantine_key(FailedKey failure) override { state_.quarantine_key(std::move(failure)); }
  [[nodiscard]] Quarantine list_failures() const override;
  void add_failures(const Quarantine& failures) override { state_.add_failures(failures); }
  [[nodiscard]] bool has_unconfirmed_failures() const override;
  Task<Status> confirm_failures() override;
  Task<Status> verify_evidence(Lsn after_lsn, Lsn last_lsn) override;
  Task<Status> verify_log_evidence(uint64_t last_index, Lsn last_lsn) override;
  Task<Status> verify_key_evidence(PageKey key, Lsn after_lsn) override;
  Task<Status> scrub(ScrubPacer& pacer) override;
  Task<Status> find_missing_objects() override;
  Task<Status> read_back_layers(const LogRelease& release) override;
  Task<Result<Buffer>> read_cached_copy(ObjectPart part) override;
  void set_primary(bool is_primary) override;
  [[nodiscard]] bool is_tail_dropped() const override { return state_.is_tail_dropped(); }
  void set_retention(Lsn retention_lsn, Lsn target_lsn) override;
  Task<Result<ManifestPointer>> flush() override { return maintenance_.flush(); }
  Task<Status> prefetch_layers() override;
  [[nodiscard]] std::vector<PageKey> get_hot_keys(HashRange range, size_t max_count) override {
    return state_.reader.list_read_keys(range, max_count);
  }
  [[nodiscard]] uint64_t get_stored_bytes() const override { return state_.get_stored_bytes(); }
  [[nodiscard]] bool is_first_fetch_stalled() const override;
  [[nodiscard]] bool has_stalled_fetch() const override;
  [[nodiscard]] bool is_quiescent() const override;
  void fill_status(ShardStatus& status) const override;
  [[nodiscard]] std::vector<QuarantineEntry> list_quarantine() const override;
  Task<Result<std::vector<Finding>>> load_quarantine_findings() override;

  [[nodiscard]] const StoreState& get_state() const { return state_; }
  [[nodiscard]] StoreState& get_state() { return state_; }

 private:
  class Batch;

  void report_event(ReadEvent event) override;
  void record_read(const PageKey& key);
  [[nodiscard]] bool awaits_verification(const PageKey& key, Lsn lsn) const {
    const Verifier* const verifier = state_.find_verifier();
    return verifier != nullptr && verifier->can_affect_read(key, lsn);
  }
  // Returns true if the manifest is not loaded, and has no unchecked evidence after after_lsn.
  [[nodiscard]] bool is_manifest_irrelevant(Lsn after_lsn) const;
  Task<Result<ValuePtr>> read_verified_value(PageKey key, Lsn lsn, TimePoint deadline);
  // The active layer has received the pieces of batch.
  void finish_batch(FsmResolver::Batch batch);
  // Adds the cells of the pieces' FSM entries to batch.
  void insert_parsed_pieces(MemoryLayer& layer, FsmResolver::Batch& batch);
  // Adds key to the load sample once the weights have reached its interval.
  void sample_load(const PageKey& key, uint32_t weight);

  std::vector<ParsedPiece>& parsed_pieces_;
  uint64_t ingested_bytes_ = 0;
  uint64_t unplanned_savings_bytes_ = 0;  // Of MergeSavingsEvents since merges were last planned.
  std::array<uint64_t, kPieceKindCount> piece_counts_{};
  LoadSample load_sample_;
  StoreState state_;
  std::unique_ptr<ImageBuilder> image_builder_;  // Null until a key needs an image.
  FsmImageBuilder fsm_image_builder_{state_};
  FsmBacklog fsm_backlog_{state_};
  Maintenance maintenance_;
};

}  // namespace pagestore::storage
