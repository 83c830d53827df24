#include "storage/compaction/layer_builder.h"

#include <algorithm>
#include <numeric>

#include "runtime/concurrency.h"
#include "storage/compaction/compaction_policy.h"
#include "storage/compaction/merger.h"
#include "storage/repair/layer_salvager.h"
#include "storage/repair/read_back.h"

namespace pagestore::storage {
namespace {

constexpr size_t kConcurrentBaseCount = 8;
// Images are optional, so a flush goes on without them while the object store is unavailable.
constexpr Duration kMaxBaseWait = 2s;
// A flush waits only this long for the next base while the write buffer is nearly full,
constexpr Duration kMaxPressuredBaseWait = 200ms;
// and this long for kSlowBasesDuration after a timeout in any flush of the worker.
constexpr Duration kMaxRepeatedBaseWait = 10ms;
constexpr Duration kSlowBasesDuration = 5s;
constexpr Duration kMaxRollWait = 20ms;  // After the layer has been written.

using Bases = std::vector<std::optional<Chain>>;

struct StepResult {
  std::vector<FileChunk> chunks;
  std::vector<BaseRequest> requests;  // Of a planned step that is not yet encoded.
};

// Encodes the planned step, if it has requested bases, and plans the next. Encodes that too if it
// needs none. One call does it all, because each call waits for an iteration of the event loop.
Result<StepResult> run_merger(Merger& merger, const Bases& bases, size_t step_bytes) {
  StepResult result;
  if (!bases.empty()) {
    ASSIGN_OR_RETURN(result.chunks, merger.encode_step(bases));
    if (merger.is_finished()) return result;
  }
  ASSIGN_OR_RETURN(result.requests, merger.plan_step(step_bytes));
  if (!result.requests.empty()) return result;
  ASSIGN_OR_RETURN(std::vector<FileChunk> chunks, merger.encode_step({}));
  std::ranges::move(chunks, std::back_inserter(result.chunks));
  return result;
}

std::string_view get_extension(const FileChunk& chunk, bool is_summary) {
  if (chunk.is_barrier_file) return "barriers";
  if (is_summary) return "summary";
  return chunk.is_duplicate ? "images" : "layer";
}

class LayerBuilder {
 public:
  LayerBuilder(StoreState& state, MergeJob job)
      : state_(state), context_(state.context), job_(std::move(job)), layers_(*state.get_layers()) {
    select_sources();
    describe_layer();
    const MergeRules rules = make_rules();
    if (rules.includes_oldest_layer) layer_.info.gc_cutoff_lsn = rules.cutoff_lsn;
    // Only the log restores the history, barriers and duplicates that an input has dropped.
    if (!job_.replayed_layers || job_.is_replay_partial) {
      for (const StoredLayerEntry& entry : job_.stored_inputs) {
        layer_.info.gc_cutoff_lsn =
            std::max(layer_.info.gc_cutoff_lsn, entry.layer->info.gc_cutoff_lsn);
      }
    }
    MergeInput input(state.identity.range, state.identity.stripe_size_pages);
    for (const StoredLayerEntry& entry : sources_) {
      input.add_stored_source(entry.covered_lsn, job_.omitted_keys);
      const HashRange range =
          job_.input_ranges.empty() ? state.identity.range : job_.input_ranges[scanners_.size()];
      input.limit_last_source(range, job_.last_lsn);
      add_scanner(entry.layer, {range});
    }
    if (job_.duplicate_salvager != nullptr) {
      input.add_stored_source({}, job_.omitted_keys);
      add_scanner(sources_.front().layer, {});  // Unused, as is the first.
    }
    for (const LayerPtr& layer : job_.replayed_layers.value_or(std::vector<LayerPtr>())) {
      input.add_stored_source({}, {});
      add_scanner(layer, {state.identity.range});
    }
    for (const StoredLayerEntry& entry : job_.stored_inputs) {
      if (!derives_fsm_entries(*entry.layer)) continue;
      input.add_fsm_entry_source(entry.covered_lsn);
      add_scanner(entry.layer, {state.identity.range, KeyClass::kPage, KeyClass::kPage});
    }
    // Later in-memory layers are irrelevant to the bases, and must not be kept alive.
    layers_.memory_layers.clear();
    if (job_.memory_input) {
      input.add_memory_source(*job_.memory_input);
      layers_.memory_layers.push_back(*job_.memory_input);
    }
    next_reads_.resize(scanners_.size());
    merger_ = std::make_shared<Merger>(context_.options, rules, std::move(input));
  }
  LayerBuilder(const LayerBuilder&) = delete;
  ~LayerBuilder() {
    upload_group_.cancel_all();
    if (open_file_) layer_.files.push_back(std::move(open_file_));
    if (open_duplicate_file_) layer_.files.push_back(std::move(open_duplicate_file_));
    std::ranges::move(duplicate_files_, std::back_inserter(layer_.files));
    for (const LayerFilePtr& file : layer_.files) context_.disk_cache.release_file(*file, true);
    context_.retire(std::move(merger_));
  }

  Task<Result<LayerPtr>> run() {
    // The last pieces would otherwise be stored with unresolved FSM entries.
    if (job_.memory_input) {
      co_await context_.fsm_resolver.wait_until_applied(state_.get_store_id(),
                                                        job_.memory_input->layer->get_max_lsn());
    }
    Signal rolled(context_.runtime);
    TaskGroup roll_group;
    // A cached page can lack pieces of the manifest's layers.
    if (state_.reader.cache_roller && layers_.is_loaded && job_.memory_input &&
        job_.memory_input->layer == get_oldest_memory_layer())
      roll_group.spawn(roll_cached_pages(rolled));
    TaskGroup write_group;
    Future<Status> previous_write = make_ready_future(Status());
    std::vector<BaseRequest> requests;
    do {
      CO_ASSIGN_OR_RETURN(StepResult step, co_await run_step(requests));
      requests = std::move(step.requests);
      if (step.chunks.empty()) continue;
      CO_RETURN_IF_ERROR(co_await previous_write);
      previous_write =
          start_task(context_.runtime, write_group, write_chunks(std::move(step.chunks)));
    } while (!merger_->is_finished());
    CO_RETURN_IF_ERROR(co_await previous_write);
    CO_RETURN_IF_ERROR(co_await previous_upload_);
    if (roll_group.get_task_count() > 0) {
      co_await rolled.wait_until(context_.runtime.get_time() + kMaxRollWait);
    }
    const LayerPtr layer = finish_layer();
    if (!layer || !job_.is_compaction || job_.is_summary) co_return layer;
    absl::Cleanup discard_output = [&] { discard_layer(context_, layer); };
    const Status status =
        co_await retry_during_outage([&] { return read_back_output(state_, layer); });
    if (!status && is_damage(status.error())) {
      // The inputs are intact, so the caller repeats the job.
      co_return make_error(ErrorCode::kUnavailable, "the read-back of a new layer has failed: {}",
                           status.error());
    }
    CO_RETURN_IF_ERROR(status);
    std::move(discard_output).Cancel();
    co_return layer;
  }

 private:
  void add_scanner(const LayerPtr& layer, KeySelection selection) {
    scanners_.emplace_back(context_, layer, selection, job_.io_class);
    input_sizes_.push_back(layer->count_piece_bytes(state_.identity.range) + 1);
  }

  void select_sources() {
    const LayerSelection sources(job_.stored_inputs, job_.is_summary ? kMaxLsn : job_.cutoff_lsn);
    sources_.assign(sources.begin(), sources.end());
    std::ranges::reverse(sources_);
    if (!job_.is_summary) return;
    layer_.is_summary = true;
    // A read skips a summary by these bounds, so they include those of all that it covers.
    for (const auto* const entries : {&job_.stored_inputs, &sources_}) {
      for (const StoredLayerEntry& entry : *entries) {
        layer_.info.min_lsn = std::min(layer_.info.min_lsn, entry.layer->info.min_lsn);
        layer_.info.max_lsn = std::max(layer_.info.max_lsn, entry.layer->info.max_lsn);
      }
    }
  }

  // A repair and a merge of shards read only parts of their inputs.
  [[nodiscard]] bool derives_fsm_entries(const Layer& input) const {
    return !job_.is_summary && job_.salvager == nullptr && !job_.replayed_layers &&
           job_.omitted_keys.empty() && job_.input_ranges.empty() &&
           needs_fsm_entries(layers_, input.info, job_.cutoff_lsn);
  }

  // Tells a flush from a repair, whose in-memory layers are not the store's.
  [[nodiscard]] std::shared_ptr<MemoryLayer> get_oldest_memory_layer() const {
    const std::vector<MemoryLayerEntry>& entries = state_.get_layers()->memory_layers;
    return entries.empty() ? nullptr : entries.front().layer;
  }

  Task<> roll_cached_pages(Signal& rolled) {
    co_await state_.reader.cache_roller->roll_pages(context_, state_.reader, layers_);
    rolled.notify_all();
  }

  void describe_layer() {
    LayerInfo& info = layer_.info;
    info.range = state_.identity.range;
    info.creation_time_ms = context_.runtime.get_unix_time_ms();
    if (job_.needs_term && !job_.is_summary) info.duplicate_files.emplace();
    if (job_.memory_input) {
      const auto& [layer, covered_lsn] = *job_.memory_input;
      info.start_lsn = std::max(layer->get_start().lsn, covered_lsn);
      info.start_index = layer->get_start().index;
      info.end_index = layer->get_end_index();
      if (covered_lsn > layer->get_start().lsn) skip_covered_entries();
      return;
    }
    const LayerPtr& first_layer = job_.stored_inputs.front().layer;
    const Lsn covered_lsn = job_.stored_inputs.front().covered_lsn;
    info.start_lsn = std::max(first_layer->info.start_lsn, covered_lsn);
    info.start_index = first_layer->info.start_index;
    for (const StoredLayerEntry& entry : job_.stored_inputs) {
      info.start_index = std::min(info.start_index, entry.layer->info.start_index);
      info.end_index = std::max(info.end_index, entry.layer->info.end_index);
      if (derives_fsm_entries(*entry.layer)) continue;
      info.unlisted_fsm_lsn = std::max(info.unlisted_fsm_lsn, entry.layer->info.unlisted_fsm_lsn);
    }
    if (covered_lsn > first_layer->info.start_lsn) skip_covered_entries();
  }

  // The layer omits the pieces that an adopted manifest has. Their entries can be released while
  // retention is still below start_lsn, so a repair must not require them.
  void skip_covered_entries() {
    LayerInfo& info = layer_.info;
    if (const LogPosition& covered = state_.get_pointer().position; covered.lsn <= info.start_lsn) {
      info.start_index = std::max(info.start_index, std::min(covered.index, info.end_index));
    }
  }

  [[nodiscard]] MergeRules make_rules() const {
    MergeRules rules{.start_lsn = layer_.info.start_lsn,
                     .cutoff_lsn = job_.cutoff_lsn,
                     .summary_lsn = job_.is_summary ? layer_.info.max_lsn : Lsn{},
                     .oldest_readable_lsn = layers_.oldest_lsn,
                     .quarantine = layers_.quarantine,
                     .creates_images = job_.creates_images,
                     .creates_duplicates = layer_.info.duplicate_files.has_value()};
    // A superseded summary can have pieces whose barriers no live layer has.
    absl::flat_hash_set<const Layer*> barrier_layers;
    const auto add_barriers = [&](const StoredLayerEntry& entry) {
      if (entry.layer->barriers->is_empty() || !barrier_layers.insert(entry.layer.get()).second)
        return;
      rules.all_barriers.push_back(entry.layer->barriers);
    };
    std::ranges::for_each(layers_.select_live_layers(), add_barriers);
    for (const StoredLayerEntry& source : sources_) {
      if (source.layer->is_summary) add_barriers(source);
    }
    absl::flat_hash_set<const Layer*> inputs;
    for (const StoredLayerEntry& entry : job_.stored_inputs) inputs.insert(entry.layer.get());
    for (const StoredLayerEntry& entry : layers_.layers) {
      if (inputs.contains(entry.layer.get())) {
        rules.input_barriers.push_back(entry.layer->barriers);
        rules.includes_oldest_layer |= &entry == layers_.layers.data();
      } else {
        rules.min_other_lsn = std::min(rules.min_other_lsn, entry.layer->info.min_lsn);
      }
    }
    for (const MemoryLayerEntry& entry : layers_.memory_layers) {
      rules.min_other_lsn = std::min(rules.min_other_lsn, entry.layer->get_min_lsn());
    }
    if (job_.memory_input) {
      const auto& layer = job_.memory_input->layer;
      rules.input_barriers.emplace_back(layer, &layer->get_barriers());
      rules.all_barriers.push_back(rules.input_barriers.back());
      rules.includes_oldest_layer = layers_.layers.empty();
    }
    if (job_.replayed_layers) {
      rules.input_barriers.clear();
      for (const LayerPtr& layer : *job_.replayed_layers) {
        rules.input_barriers.push_back(layer->barriers);
        rules.all_barriers.push_back(layer->barriers);
      }
    }
    rules.includes_oldest_layer &= layers_.is_loaded;
    if (rules.includes_oldest_layer) rules.start_lsn = {};
    return rules;
  }

  Status check_role() const {
    if (job_.is_deferrable && state_.defers_compaction()) {
      return make_error(ErrorCode::kNotLeader, "shard_id={} is sealed", state_.identity.shard_id);
    }
    const bool is_needed_flush =
        job_.memory_input && job_.memory_input->layer == get_oldest_memory_layer();
    if (!job_.needs_term && (state_.versions.is_primary() || is_needed_flush)) return {};
    return state_.versions.check_writer(job_.writer_term);
  }

  // Starts the following read, which overlaps the step on the thread pool. Each read waits for
  // several iterations of a busy event loop, and a slow merge makes that loop busier.
  Task<Result<Buffer>> take_next_blocks(size_t index) {
    const auto start_read = [&] {
      return start_task(context_.runtime, read_group_, scanners_[index].read_next_blocks());
    };
    std::optional<Future<Result<Buffer>>> read = std::exchange(next_reads_[index], std::nullopt);
    if (!read) read = start_read();
    Result<Buffer> blocks = co_await *read;
    if (blocks && !blocks->empty() && !context_.options.is_under_memory_pressure()) {
      next_reads_[index] = start_read();
    }
    co_return blocks;
  }

  // Each input queues its share of a step, so that none ends the step early.
  Task<Status> fill_input(size_t index, size_t step_bytes) {
    MergeInput& input = merger_->get_input();
    const std::array salvagers{job_.salvager, job_.duplicate_salvager};
    LayerSalvager* const salvager = index < salvagers.size() ? salvagers[index] : nullptr;
    const auto target_bytes = static_cast<size_t>(
        step_bytes * input_sizes_[index] / std::reduce(input_sizes_.begin(), input_sizes_.end()));
    // The event loop checks the CRCs of each read.
    const size_t min_read_bytes = context_.options.scan_read_bytes;
    scanners_[index].set_read_bytes(std::clamp(target_bytes, min_read_bytes, 3 * min_read_bytes));
    while (input.needs_blocks(index, target_bytes)) {
      Task<Result<Buffer>> read =
          salvager != nullptr ? salvager->read_next_blocks() : take_next_blocks(index);
      CO_ASSIGN_OR_RETURN(Buffer blocks, co_await read);
      input.add_blocks(index, std::move(blocks));
    }
    co_return {};
  }

  // A step waits for a few iterations of the event loop, so its size sets the rate on a busy one.
  [[nodiscard]] size_t choose_step_bytes() const {
    const StorageOptions& options = context_.options;
    if (!job_.is_deferrable || options.is_under_memory_pressure()) return options.merge_step_bytes;
    return options.merge_step_bytes * JobBudgets::kConcurrentMergeCount /
           std::max<size_t>(1, context_.jobs.running_merge_count);
  }

  // requests are those of the previous step.
  Task<Result<StepResult>> run_step(std::span<const BaseRequest> requests) {
    CO_RETURN_IF_ERROR(check_role());
    const size_t step_bytes = choose_step_bytes();
    const auto fill_one_input = [&](size_t index) { return fill_input(index, step_bytes); };
    TaskGroup fill_group;
    Future<Status> filled = make_ready_future(Status());
    if (!scanners_.empty()) {
      filled = start_task(
          context_.runtime, fill_group,
          run_concurrently(context_.runtime, scanners_.size(), scanners_.size(), fill_one_input));
    }
    Bases bases;
    if (!requests.empty()) bases = co_await load_bases(requests);
    CO_RETURN_IF_ERROR(co_await filled);
    co_return co_await run_offloaded(
        context_.runtime, [merger = merger_, bases = std::move(bases), step_bytes]() mutable {
          return run_merger(*merger, std::exchange(bases, {}), step_bytes);
        });
  }

  struct BaseLoad {
    std::span<const BaseRequest> requests;
    Bases bases;
    Signal progress;
    size_t started_count = 0;
  };

  Task<> load_next_bases(BaseLoad& load) {
    while (load.started_count < load.requests.size()) {
      const size_t index = load.started_count++;
      if (load.bases[index]) continue;
      co_await context_.background_slicer.wait_for_turn();
      const auto& [key, lsn] = load.requests[index];
      const LayerSet& layers =
          job_.get_base_layers
              ? job_.get_base_layers(compute_stripe_hash(key, state_.identity.stripe_size_pages))
              : layers_;
      Result<Chain> chain = co_await state_.reader.load_chain(layers, key, lsn);
      if (chain) load.bases[index] = std::move(*chain);
      load.progress.notify_all();
    }
  }

  // Decodes the blocks on the thread pool. Omits the bases that load_chains leaves to load_chain.
  Task<Bases> load_local_bases(std::span<const BaseRequest> requests) {
    std::vector<PageVersion> versions;
    versions.reserve(requests.size());
    for (const auto& [key, lsn] : requests) versions.push_back({key, lsn});
    if (!shared_layers_) shared_layers_ = std::make_shared<LayerSet>(layers_);
    co_return (co_await state_.reader.load_chains(shared_layers_, versions,
                                                  /*uses_page_cache=*/true, job_.io_class))
        .chains;
  }

  // Returns false if a flush should go on without the remaining bases.
  Task<bool> wait_for_base(BaseLoad& load, TimePoint deadline) {
    const TimePoint now = context_.runtime.get_time();
    if (now < context_.jobs.slow_bases_end_time) {
      co_return co_await load.progress.wait_until(std::min(deadline, now + kMaxRepeatedBaseWait));
    }
    const TimePoint check_time = std::min(deadline, now + kMaxPressuredBaseWait);
    if (co_await load.progress.wait_until(check_time)) co_return true;
    if (check_time < deadline && !context_.write_buffer.is_nearly_full()) co_return true;
    context_.jobs.slow_bases_end_time = check_time + kSlowBasesDuration;
    co_return false;
  }

  Task<Bases> load_bases(std::span<const BaseRequest> requests) {
    BaseLoad load{requests, Bases(requests.size()), Signal(context_.runtime)};
    if (job_.is_compaction && !job_.get_base_layers)
      load.bases = co_await load_local_bases(requests);
    TaskGroup loaders;
    for (size_t index = 0; index < kConcurrentBaseCount && !skips_bases_; ++index) {
      loaders.spawn(load_next_bases(load));
    }
    const TimePoint deadline = context_.runtime.get_time() + kMaxBaseWait;
    while (loaders.get_task_count() > 0 && !skips_bases_) {
      if (job_.is_compaction) {
        co_await load.progress.wait();
      } else {
        skips_bases_ = !co_await wait_for_base(load, deadline);
      }
    }
    loaders.cancel_all();
    co_return std::move(load.bases);
  }

  // Adds the file that chunk completes to the layer.
  void add_file(const LayerFilePtr& file, const FileChunk& chunk) {
    FileInfo info = *chunk.completed_file;
    info.name = file->get_name();
    info.crc = chunk.file_crc;
    (chunk.is_duplicate ? duplicate_files_ : layer_.files).push_back(file);
    if (chunk.is_barrier_file) {
      layer_.info.barrier_file = std::move(info);
    } else {
      (chunk.is_duplicate ? *layer_.info.duplicate_files : layer_.info.files)
          .push_back(std::move(info));
    }
  }

  [[nodiscard]] Counter& get_written_bytes_counter() const {
    if (job_.is_summary) return context_.metrics.summary_bytes;
    return job_.is_compaction ? context_.metrics.compacted_bytes : context_.metrics.flushed_bytes;
  }

  Task<Status> write_chunks(std::vector<FileChunk> chunks) {
    DiskCache& disk_cache = context_.disk_cache;
    for (FileChunk& chunk : chunks) {
      if (job_.is_deferrable && !disk_cache.has_space(chunk.bytes.size())) {
        CO_RETURN_IF_ERROR(co_await retry_during_outage([this] { return probe_object_store(); }));
      }
      CO_RETURN_IF_ERROR(check_role());
      LayerFilePtr& open_file = chunk.is_duplicate ? open_duplicate_file_ : open_file_;
      if (!open_file)
        open_file =
            disk_cache.create_file(job_.allocate_name(get_extension(chunk, job_.is_summary)));
      if (job_.is_summary) open_file->mark_as_summary();
      get_written_bytes_counter().Increment(chunk.bytes.size());
      CO_RETURN_IF_ERROR(co_await disk_cache.append_to_file(*open_file, std::move(chunk.bytes),
                                                            chunk.file_crc, job_.io_class));
      if (chunk.is_duplicate) chunk.indexes.clear();
      // The first reads would otherwise wait for the root, a leaf and a data block in turn.
      for (auto& [block, index] : chunk.indexes) {
        context_.index_cache.insert({open_file->get_id(), block.offset}, index,
                                    index->get_memory_bytes());
      }
      if (!chunk.completed_file) continue;
      const LayerFilePtr file = std::exchange(open_file, nullptr);
      add_file(file, chunk);
      if (!job_.is_compaction) continue;
      // The next file is written meanwhile.
      CO_RETURN_IF_ERROR(co_await previous_upload_);
      previous_upload_ = start_task(context_.runtime, upload_group_, upload_and_unpin_file(file));
    }
    co_return {};
  }

  Task<Status> upload_and_unpin_file(LayerFilePtr file) {
    CO_RETURN_IF_ERROR(co_await retry_during_outage(
        [&] { return context_.disk_cache.upload_file(*file, job_.is_provisional); }));
    context_.disk_cache.unpin_file(*file);
    co_return {};
  }

  Task<Status> probe_object_store() {
    const Status status = co_await context_.object_store.check_object_exists(
        job_.stored_inputs.front().layer->files.front()->get_name());
    co_return !status && is_transient(status.error().code) ? status : Status();
  }

  // A long merge outlasts an outage of the object store.
  Task<Status> retry_during_outage(absl::AnyInvocable<Task<Status>()> operation) {
    Backoff backoff(context_.runtime, 100ms, 5s);
    while (true) {
      const Status status = co_await operation();
      if (status || !is_transient(status.error().code)) co_return status;
      co_await backoff.sleep();
      CO_RETURN_IF_ERROR(check_role());
    }
  }

  LayerPtr finish_layer() {
    const MergeStatistics& statistics = merger_->get_statistics();
    context_.metrics.merge_images.Increment(statistics.image_count);
    context_.metrics.image_failures.Increment(statistics.image_failure_count);
    for (const auto& [key, lsn] : statistics.suspect_versions) {
      state_.report_event(SuspectVersionEvent{key, lsn});
    }
    if (layer_.files.empty()) return nullptr;
    layer_.files.insert(layer_.files.begin() + layer_.info.files.size(), duplicate_files_.begin(),
                        duplicate_files_.end());
    duplicate_files_.clear();
    layer_.info.min_lsn = std::min(layer_.info.min_lsn, statistics.min_lsn);
    layer_.info.max_lsn = std::max(layer_.info.max_lsn, statistics.max_lsn);
    layer_.info.min_page_lsn = statistics.min_page_lsn;
    layer_.info.live_bytes = statistics.live_bytes;
    layer_.info.history_bytes = statistics.history_bytes;
    layer_.info.unresolved_fsm_entry_count = statistics.unresolved_fsm_entry_count;
    layer_.info.lacks_images = statistics.lacks_images;
    layer_.info.last_evidence_lsn = std::optional(statistics.last_evidence_lsn);
    layer_.barriers = merger_->get_barriers();
    return std::make_shared<const Layer>(std::move(layer_));
  }

  StoreState& state_;
  StorageContext& context_;
  MergeJob job_;
  LayerSet layers_;
  LayerSetPtr shared_layers_;  // A copy for jobs on the thread pool, which can outlast the builder.
  std::vector<StoredLayerEntry> sources_;  // The stored inputs, or summaries in their place.
  std::vector<LayerScanner> scanners_;
  std::vector<double> input_sizes_;                                // One for each scanner.
  std::vector<std::optional<Future<Result<Buffer>>>> next_reads_;  // One for each scanner.
  TaskGroup read_group_;
  std::shared_ptr<Merger> merger_;
  Layer layer_;
  LayerFilePtr open_file_;
  LayerFilePtr open_duplicate_file_;
  std::vector<LayerFilePtr> duplicate_files_;  // Complete, and not yet in layer_.files.
  bool skips_bases_ = false;
  Future<Status> previous_upload_ = make_ready_future(Status());
  TaskGroup upload_group_;
};

}  // namespace

Task<Result<LayerPtr>> build_layer(StoreState& state, MergeJob job) {
  LayerBuilder builder(state, std::move(job));
  co_return co_await builder.run();
}

}  // namespace pagestore::storage
