// Measures one ShardStore on the real disk, without a network: an import, paced ingest with
// open-loop reads at the just-ingested LSN, cached reads, and cold reads. Every read is checked
// against the LSN of the page's last piece.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <ctime>
#include <deque>
#include <random>

#include "net/system_runtime.h"
#include "net/temporary_directory.h"
#include "storage/format/layer_key.h"
#include "storage/shard_store.h"
#include "storage/storage_metrics.h"
#include "storage/testing/piece_factory.h"

namespace pagestore::storage {
namespace {

using namespace testing;

constexpr Duration kBatchInterval = 500us;
constexpr size_t kBatchesPerGroup = 200;
constexpr Lsn kImportLsn{1 << 24};

struct Settings {
  uint32_t page_count = 250'000;
  uint32_t pieces_per_second = 500'000;
  uint32_t reads_per_second = 20'000;
  double zipf_exponent = 0.99;
  double hottest_page_share = 0;
  uint32_t ingest_seconds = 10;
  uint32_t warmup_seconds = 3;  // Of ingest_seconds, whose read latencies are not reported.
  uint32_t cold_read_count = 200'000;
  uint32_t cold_read_depth = 32;
  StorageOptions options;
};

PageKey make_key(uint32_t block) { return {{{1663, 5}, 16384}, Fork::kMain, block}; }

// Like the generator's rows, it has random bytes, text and blanks in equal parts.
Buffer make_full_page() {
  constexpr size_t kPartBytes = 80;
  std::mt19937 random;
  Page page = make_page(1, kContentOffset);
  for (size_t offset = kPartBytes; offset < kPageSize; ++offset) {
    const std::array<uint64_t, 3> choices{random(), 'a' + random() % 16, ' '};
    page[offset] = static_cast<uint8_t>(choices[offset / kPartBytes % choices.size()]);
  }
  return Buffer::copy_from(page);
}

double get_thread_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

std::string format_percentiles(std::vector<Duration> samples) {
  if (samples.empty()) return "no samples";
  std::sort(samples.begin(), samples.end());
  const auto get_us = [&](double share) { return samples[share * (samples.size() - 1)] / 1.0us; };
  return fmt::format("p50={:.0f} p90={:.0f} p99={:.0f} p99.9={:.0f} max={:.0f} us", get_us(0.5),
                     get_us(0.9), get_us(0.99), get_us(0.999), get_us(1));
}

struct ExpectedRead {
  uint32_t block = 0;
  Lsn page_lsn;  // 0 for an imported page.
};

struct Batch {
  Buffer pieces;
  Lsn end_lsn;
  std::vector<ExpectedRead> reads;
};

// Runs on the thread pool, one call at a time.
class Workload {
 public:
  explicit Workload(const Settings& settings)
      : settings_(settings), page_lsns_(settings.page_count) {
    double sum = 0;
    for (uint32_t rank = 1; rank <= settings.page_count; ++rank) {
      cumulative_weights_.push_back(sum += std::pow(rank, -settings.zipf_exponent));
    }
    for (uint16_t byte_count = 40; byte_count < 128; ++byte_count) {
      deltas_.push_back(make_delta(make_key(0), random_(), byte_count));
    }
  }

  std::deque<Batch> make_batches() {
    std::deque<Batch> batches(kBatchesPerGroup);
    for (Batch& batch : batches) {
      for (int64_t index = 0; index < settings_.pieces_per_second * kBatchInterval / 1s; ++index) {
        Piece piece = deltas_[random_() % deltas_.size()].get_piece();
        piece.key = make_key(draw_share() < settings_.hottest_page_share ? 0 : draw_block());
        piece.lsn = page_lsns_[piece.key.block] = lsn_ = lsn_ + 128;

        writer_.append(piece);
      }
      batch = {writer_.take_bytes(), lsn_};
      for (int64_t index = 0; index < settings_.reads_per_second * kBatchInterval / 1s; ++index) {
        batch.reads.push_back(get_expected_read(draw_block()));
      }
    }
    return batches;
  }

  [[nodiscard]] ExpectedRead get_expected_read(uint32_t block) const {
    return {block, page_lsns_[block]};
  }

 private:
  double draw_share() { return std::uniform_real_distribution<>()(random_); }
  // The ranks are scattered over the blocks.
  uint32_t draw_block() {
    const auto rank =
        std::ranges::lower_bound(cumulative_weights_, draw_share() * cumulative_weights_.back());
    return (rank - cumulative_weights_.begin()) * 2654435761ULL % settings_.page_count;
  }

  const Settings& settings_;
  std::mt19937_64 random_{1};
  std::vector<double> cumulative_weights_;
  std::vector<OwnedPiece> deltas_;
  std::vector<Lsn> page_lsns_;
  PieceWriter writer_;
  Lsn lsn_ = kImportLsn;
};

// Reports the growth of the read metrics during its lifetime.
class ReadCounts {
 public:
  [[nodiscard]] std::string format_per_read(double read_count) const {
    const ReadCounts now;
    const auto get_rate = [&](size_t index) {
      return (now.values_[index] - values_[index]) / read_count;
    };
    return fmt::format(
        "per read: misses={:.2f} probes={:.2f} block_reads={:.2f} index_reads={:.3f} pieces={:.1f}",
        get_rate(0), get_rate(1), get_rate(2), get_rate(3), get_rate(4));
  }

 private:
  StorageMetrics metrics_;
  std::array<double, 5> values_{metrics_.cache_misses.Value(), metrics_.layer_probes.Value(),
                                metrics_.block_reads.Value(), metrics_.index_reads.Value(),
                                metrics_.replayed_pieces.Value()};
};

class Benchmark final : ShardStoreHost {
 public:
  Benchmark(SystemRuntime& runtime, ObjectStore& object_store, const Settings& settings)
      : runtime_(runtime),
        settings_(settings),
        workload_(settings),
        engine_(StorageEngine::create(runtime, object_store, settings.options)),
        store_(engine_->open_store({DatabaseId{1}, ShardId{1}, {}, kDefaultStripeSizePages}, {},
                                   *this)) {
    store_->set_primary(true);
    collector_.spawn(collect_periodically(object_store));
  }

  Task<Status> run() {
    CO_RETURN_IF_ERROR(co_await import_pages());
    runtime_.set_busy_poll_duration(1ms);
    CO_RETURN_IF_ERROR(co_await ingest_and_read());
    runtime_.set_busy_poll_duration(0ms);
    co_await measure_cached_reads();
    co_await measure_cold_reads();
    co_return {};
  }

 private:
  Task<Status> apply_dependent_pieces(PageKey key, std::span<const Piece>, Lsn, ReadOptions,
                                      Value&) override {
    co_return make_error(ErrorCode::kInvalidArgument, "unexpected dependent key={}", key);
  }
  Task<Result<ManifestPointer>> load_pointer() override { co_return pointer_; }
  Task<Result<ManifestPointer>> publish_pointer(ManifestPointer pointer) override {
    ++pointer.revision;
    co_return pointer_ = std::move(pointer);
  }

  Status ingest(Lsn lsn, const Buffer& pieces) {
    return store_->ingest({1, store_->get_position().index + 1, lsn}, pieces);
  }

  Task<> wait_for_write_buffer() {
    while (engine_->is_write_buffer_full(*store_)) co_await sleep_for(runtime_, 1ms);
  }

  // Returns when no compaction has written anything for a while.
  Task<Status> wait_until_idle() {
    CO_RETURN_IF_ERROR(co_await store_->flush());
    for (double byte_count = -1; byte_count != metrics_.compacted_bytes.Value();) {
      byte_count = metrics_.compacted_bytes.Value();
      co_await sleep_for(runtime_, 1500ms);
    }
    co_return {};
  }

  Task<Result<CollectionRoots>> load_roots() {
    co_return CollectionRoots{{{ShardId{1}, pointer_}}};
  }

  Task<> collect_periodically(ObjectStore& object_store) {
    while (true) {
      co_await sleep_for(runtime_, 1s);
      (void)co_await collect_objects(runtime_, object_store, DatabaseId{1},
                                     [this] { return load_roots(); });
    }
  }

  Task<Status> import_pages() {
    const TimePoint start_time = runtime_.get_time();
    const Buffer page = make_full_page();
    PieceWriter writer;
    for (uint32_t block = 0; block < settings_.page_count; ++block) {
      writer.append({PieceKind::kImportedPage, make_key(block), kImportLsn, std::nullopt, page});
      if (writer.get_byte_count() < kMiB) continue;
      CO_RETURN_IF_ERROR(ingest({}, writer.take_bytes()));
      co_await yield_to_io(runtime_);
      co_await wait_for_write_buffer();
    }
    CO_RETURN_IF_ERROR(ingest(kImportLsn, writer.take_bytes()));
    CO_RETURN_IF_ERROR(co_await store_->flush());
    fmt::print("import: {:.0f} MB/s\n",
               settings_.page_count * 1.0 * kPageSize / ((runtime_.get_time() - start_time) / 1us));
    co_return co_await wait_until_idle();
  }

  Task<> read_page(ExpectedRead read, Lsn lsn) {
    const Result<ValuePtr> value = co_await store_->read_value(make_key(read.block), lsn);
    CHECK(value, "{}", value.error());
    const auto halves = load<std::array<uint32_t, 2>>((*value)->page->data());
    CHECK((uint64_t{halves[0]} << 32 | halves[1]) == read.page_lsn.value, "block={}", read.block);
  }

  Task<> read_at_time(ExpectedRead read, Lsn lsn, TimePoint due_time) {
    co_await read_page(read, lsn);
    latencies_.push_back(runtime_.get_time() - due_time);
  }

  Task<> sleep_until(TimePoint time) {
    co_await sleep_for(runtime_, std::max(time - runtime_.get_time(), Duration::zero()));
  }

  Task<Status> run_batch(const Batch& batch, TimePoint due_time) {
    co_await sleep_until(due_time);
    co_await wait_for_write_buffer();
    const TimePoint start_time = runtime_.get_time();
    CO_RETURN_IF_ERROR(ingest(batch.end_lsn, batch.pieces));
    ingest_durations_.push_back(runtime_.get_time() - start_time);
    for (const ExpectedRead& read : batch.reads) {
      if (due_time > runtime_.get_time()) co_await sleep_until(due_time);
      reads_.spawn(read_at_time(read, batch.end_lsn, due_time));
      due_time += kBatchInterval / batch.reads.size();
    }
    co_return {};
  }

  Task<Status> ingest_and_read() {
    const auto make_batches = [this] { return workload_.make_batches(); };
    const auto get_written_bytes = [this] {
      return metrics_.flushed_bytes.Value() + metrics_.compacted_bytes.Value();
    };
    const double initial_ingested_bytes = metrics_.ingested_bytes.Value();
    const double initial_written_bytes = get_written_bytes();
    const ReadCounts counts;
    latencies_.reserve(settings_.ingest_seconds * settings_.reads_per_second);
    std::deque<Batch> batches = co_await run_offloaded(runtime_, make_batches);
    TimePoint due_time = runtime_.get_time();
    for (size_t count = 1s * settings_.ingest_seconds / kBatchInterval / kBatchesPerGroup;
         count > 0; --count) {
      auto next_batches = count > 1 ? run_offloaded(runtime_, make_batches)
                                    : make_ready_future(std::deque<Batch>());
      for (; !batches.empty(); batches.pop_front(), due_time += kBatchInterval) {
        CO_RETURN_IF_ERROR(co_await run_batch(batches.front(), due_time));
      }
      batches = co_await next_batches;
    }
    while (reads_.get_task_count() > 0) co_await sleep_for(runtime_, 1ms);
    const size_t warmup_count =
        std::min<size_t>(latencies_.size(), settings_.warmup_seconds * settings_.reads_per_second);
    const Duration ingest_time =
        std::accumulate(ingest_durations_.begin(), ingest_durations_.end(), Duration());
    fmt::print("ingest: {:.0f} ns/piece; batch {}\n",
               ingest_time / 1.0ns / settings_.pieces_per_second / settings_.ingest_seconds,
               format_percentiles(ingest_durations_));
    fmt::print("reads during ingest: {}; {}\n",
               format_percentiles({latencies_.begin() + warmup_count, latencies_.end()}),
               counts.format_per_read(latencies_.size()));
    CO_RETURN_IF_ERROR(co_await wait_until_idle());
    fmt::print("write amplification: {:.2f}; layers={} ingest_images={} merge_images={}\n",
               (get_written_bytes() - initial_written_bytes) /
                   (metrics_.ingested_bytes.Value() - initial_ingested_bytes),
               metrics_.layers.Value(), metrics_.ingest_images.Value(),
               metrics_.merge_images.Value());
    co_return {};
  }

  // Reads uniformly from the first page_count pages.
  Task<> read_uniformly(uint32_t page_count, size_t read_count, uint64_t seed) {
    for (size_t index = 0; index < read_count; ++index) {
      const auto block = static_cast<uint32_t>(mix_bits(mix_bits(seed << 32 | index)) % page_count);
      co_await read_page(workload_.get_expected_read(block), store_->get_position().lsn);
    }
  }

  Task<> measure_cached_reads() {
    constexpr size_t kReadCount = 1'000'000;
    const size_t page_count =
        std::min<size_t>(settings_.page_count, settings_.options.page_cache_bytes / kPageSize / 2);
    co_await read_uniformly(page_count, 20 * page_count, 1);
    const double start_seconds = get_thread_seconds();
    co_await read_uniformly(page_count, kReadCount, 2);
    fmt::print("cached reads of {} pages: {:.0f} ns/read\n", page_count,
               (get_thread_seconds() - start_seconds) * 1e9 / kReadCount);
  }

  Task<> measure_cold_reads() {
    const ReadCounts counts;
    const TimePoint start_time = runtime_.get_time();
    const double start_seconds = get_thread_seconds();
    for (uint32_t index = 0; index < settings_.cold_read_depth; ++index) {
      reads_.spawn(read_uniformly(
          settings_.page_count, settings_.cold_read_count / settings_.cold_read_depth, 3 + index));
    }
    while (reads_.get_task_count() > 0) co_await sleep_for(runtime_, 1ms);
    fmt::print("cold reads: {:.0f}/s, {:.1f} us of CPU each; {}\n",
               settings_.cold_read_count / ((runtime_.get_time() - start_time) / 1.0s),
               (get_thread_seconds() - start_seconds) * 1e6 / settings_.cold_read_count,
               counts.format_per_read(settings_.cold_read_count));
  }

  SystemRuntime& runtime_;
  const Settings& settings_;
  Workload workload_;
  StorageMetrics metrics_;
  ManifestPointer pointer_;
  std::unique_ptr<StorageEngine> engine_;
  std::unique_ptr<ShardStore> store_;
  std::vector<Duration> latencies_;
  std::vector<Duration> ingest_durations_;
  TaskGroup reads_;
  TaskGroup collector_;
};

Status run_benchmark(Settings settings) {
  const TemporaryDirectory directory;
  settings.options.cache_directory = directory.get_path() + "/cache";
  ASSIGN_OR_RETURN(const auto runtime, SystemRuntime::create());
  ASSIGN_OR_RETURN(const auto object_store,
                   open_object_store(*runtime, directory.get_path() + "/objects"));
  Benchmark benchmark(*runtime, *object_store, settings);
  return runtime->run_task(benchmark.run());
}

}  // namespace
}  // namespace pagestore::storage

int main(int argc, char** argv) {
  pagestore::storage::Settings settings;
  pagestore::StorageOptions& options = settings.options;
  CLI::App app("Benchmark of one shard store. Its files are in TMPDIR.");
  app.option_defaults()->always_capture_default();
  app.add_option("--page-count", settings.page_count)->check(CLI::PositiveNumber);
  app.add_option("--pieces-per-second", settings.pieces_per_second);
  app.add_option("--reads-per-second", settings.reads_per_second);
  app.add_option("--zipf-exponent", settings.zipf_exponent);
  app.add_option("--hottest-page-share", settings.hottest_page_share);
  app.add_option("--ingest-seconds", settings.ingest_seconds)->check(CLI::PositiveNumber);
  app.add_option("--warmup-seconds", settings.warmup_seconds);
  app.add_option("--cold-read-count", settings.cold_read_count);
  app.add_option("--cold-read-depth", settings.cold_read_depth)->check(CLI::PositiveNumber);
  app.add_option("--page-cache-bytes", options.page_cache_bytes);
  app.add_option("--image-delta-count", options.image_delta_count);
  app.add_option("--compaction-fanout", options.compaction_fanout);
  app.add_option("--target-block-bytes", options.target_block_bytes);
  app.add_option("--layer-compression", options.layer_compression, "0: none, 1: LZ4, 2: zstd")
      ->check(CLI::Range(0, 2));
  app.add_option("--direct-io", options.uses_direct_io);
  CLI11_PARSE(app, argc, argv);
  const pagestore::Status status = pagestore::storage::run_benchmark(std::move(settings));
  if (!status) fmt::print(stderr, "{}\n", status.error());
  return status ? 0 : 1;
}
