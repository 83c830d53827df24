#include "storage/verification/verifier.h"

namespace pagestore::storage {
namespace {

constexpr size_t kMaxQueuedSampleCount = 16384;  // Of a worker.
constexpr size_t kMaxSuspectCount = 1024;        // Of a store.

}  // namespace

void Verifier::queue_sample(const Piece& piece) {
  if (!kVerifiesReplay || is_dependent(piece.key)) return;
  // Digests are checked by every read and image, so a sample of them suffices.
  if (piece.digests ? samples_.size() >= kRoundSize : !has_image_evidence(piece)) return;
  StorageContext& context = state_.context;
  if (context.queued_verification_count >= kMaxQueuedSampleCount) {
    if (!piece.digests) context.metrics.unverified_images.Increment();
    return;
  }
  ++context.queued_verification_count;
  samples_.emplace_back(piece.key, piece.lsn);
  start_task();
}

void Verifier::add_suspect(const PageKey& key, Lsn lsn) {
  if (!kVerifiesReplay || is_dependent(key) || suspects_.size() >= kMaxSuspectCount) return;
  suspects_.emplace(key, lsn);
  start_task();
}

void Verifier::add_failure(FailedKey failure, Lsn first_wrong_lsn) {
  if (suspects_.size() < kMaxSuspectCount) {
    add_suspect(failure.key, failure.last_lsn + 1);
    failure.first_lsn = std::min(first_wrong_lsn, failure.last_lsn);
  }
  state_.quarantine_key(std::move(failure));
}

void Verifier::start_task() {
  if (!std::exchange(has_task_, true)) tasks_.spawn(run_rounds());
}

std::vector<Verifier::Version> Verifier::take_round() {
  std::vector<Version> versions;
  while (versions.size() < kRoundSize && !suspects_.empty()) {
    versions.push_back(suspects_.extract(suspects_.begin()).value());
  }
  for (; versions.size() < kRoundSize && !samples_.empty(); samples_.pop_front()) {
    versions.push_back(samples_.front());
    --state_.context.queued_verification_count;
  }
  return versions;
}

Task<> Verifier::run_rounds() {
  StorageContext& context = state_.context;
  Runtime& runtime = context.runtime;
  const Duration version_interval = Duration(1s) / context.options.verified_versions_per_second;
  co_await yield_to_io(runtime);
  while (!suspects_.empty() || !samples_.empty()) {
    const std::vector<Version> versions = take_round();
    const TimePoint now = runtime.get_time();
    context.next_verification_time =
        std::max(context.next_verification_time, now) + version_interval * std::ssize(versions);
    co_await sleep_for(runtime, std::max<Duration>(context.next_verification_time - now,
                                                   context.verification_budget.get_delay(now)));
    std::vector<Job> jobs;
    for (const auto& [key, lsn] : versions) {
      Result<Job> job = co_await state_.read_layers<Job>(
          [&](const LayerSet& layers) { return prepare_job(layers, key, lsn); });
      if (job) {
        context.verification_budget.add_reads(runtime.get_time(), job->chain.device_read_count);
        jobs.push_back(std::move(*job));
      }
      co_await yield_to_io(runtime);
    }
    jobs = co_await run_offloaded(runtime, [jobs = std::move(jobs)]() mutable {
      for (Job& job : jobs) {
        const std::optional<Piece>& base = job.next_chain.base_piece;
        job.failure = verify_chain(job.key, job.chain, base ? &*base : nullptr);
        if (base && !job.failure) job.failure = verify_chain(job.key, job.next_chain, nullptr);
      }
      return std::move(jobs);
    });
    context.metrics.verified_versions.Increment(jobs.size());
    for (const Job& job : jobs) {
      if (!job.failure) continue;
      state_.quarantine_key(
          {job.key, job.failure->first_lsn, job.failure->last_lsn, job.failure->cause});
    }
  }
  has_task_ = false;
}

Task<Result<Chain>> Verifier::load_stored_chain(const LayerSet& layers, PageKey key, Lsn lsn) {
  CO_ASSIGN_OR_RETURN(Chain chain, co_await state_.reader.gather_chain(layers, key, lsn));
  if (!chain.barrier || !chain.barrier->is_copy()) co_return chain;
  co_return co_await state_.reader.load_chain(layers, key, lsn);
}

Task<Result<Verifier::Job>> Verifier::prepare_job(const LayerSet& layers, PageKey key, Lsn lsn) {
  if (lsn > state_.get_position().lsn) co_return co_await state_.refuse_future_lsn<Job>(lsn);
  // This is not kLsnTooOld, for which read_layers would consult etcd.
  if (lsn <= layers.oldest_lsn) {
    co_return make_error(ErrorCode::kUnavailable, "version has expired: key={} lsn={}", key, lsn);
  }
  Job job{.key = key, .payload_owners = layers.memory_layers};
  CO_ASSIGN_OR_RETURN(job.chain, co_await load_stored_chain(layers, key, lsn));
  const std::optional<Piece>& base = job.chain.base_piece;
  if (base && base->kind == PieceKind::kBlockBase && base->lsn == lsn &&
      !layers.find_barrier(key, lsn - 1, lsn)) {
    job.next_chain = std::move(job.chain);
    CO_ASSIGN_OR_RETURN(job.chain, co_await load_stored_chain(layers, key, lsn - 1));
  }
  co_return job;
}

}  // namespace pagestore::storage
