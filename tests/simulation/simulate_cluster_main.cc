// Runs a range of seeds in parallel processes, and prints those that fail.
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "tests/hooks/hooks.h"
#include "tests/simulation/simulation_run.h"

namespace pagestore::simulation {
namespace {

constexpr size_t kMaxJobCount = 256;
// CPU time after which a seed is taken to be in an endless loop.
constexpr time_t kSeedCpuTimeoutSeconds = 120;

struct Options {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1000;
  uint64_t seed_step = 1;
  size_t job_count = std::min<size_t>(std::thread::hardware_concurrency(), kMaxJobCount);
  uint64_t max_failure_count = 20;
  bool checks_determinism = false;
  std::string defect;
  std::string log_level = "off";
};

// Shared by all processes, so that a crash of one loses nothing.
struct Progress {
  struct Job {
    uint64_t seed = 0;
    RunStatistics statistics;
  };

  std::atomic<uint64_t> claimed_count;
  std::atomic<uint64_t> passed_count;
  std::atomic<uint64_t> failure_count;
  std::array<Job, kMaxJobCount> jobs;
};

bool run_seed(const Options& options, Progress::Job& job) {
  const itimerval timeout{.it_value = {.tv_sec = kSeedCpuTimeoutSeconds}};
  ::setitimer(ITIMER_PROF, &timeout, nullptr);
  RunResult result = run_simulation(job.seed, options.log_level);
  if (options.checks_determinism && run_simulation(job.seed).trace_hash != result.trace_hash) {
    result.violations.push_back({"determinism", "a second run has another trace hash"});
  }
  job.statistics += result.statistics;
  if (options.seed_count > 1 && result.violations.size() > 1) result.violations.resize(1);
  for (const checker::Violation& violation : result.violations) {
    fmt::print("seed {}: {}: {}\n", job.seed, violation.promise, violation.description);
  }
  if (options.seed_count == 1) fmt::print("trace_hash={:016x}\n", result.trace_hash);
  std::fflush(stdout);
  return result.violations.empty();
}

void run_job(const Options& options, Progress& progress, Progress::Job& job) {
  while (progress.failure_count < options.max_failure_count) {
    const uint64_t index = progress.claimed_count++;
    if (index >= options.seed_count) return;
    job.seed = options.first_seed + index * options.seed_step;
    ++(run_seed(options, job) ? progress.passed_count : progress.failure_count);
  }
}

void run_jobs_in_processes(const Options& options, Progress& progress) {
  std::map<pid_t, Progress::Job*> jobs;
  const auto start_process = [&](Progress::Job& job) {
    const pid_t process_id = ::fork();
    CHECK(process_id >= 0);
    if (process_id == 0) {
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      run_job(options, progress, job);
      ::_exit(0);
    }
    jobs[process_id] = &job;
  };
  for (size_t index = 0; index < options.job_count; ++index) start_process(progress.jobs[index]);
  while (!jobs.empty()) {
    int status = 0;
    Progress::Job& job = *jobs.extract(::wait(&status)).mapped();
    if (status == 0) continue;
    fmt::print("seed {}: crash: {}\n", job.seed,
               WIFSIGNALED(status) ? ::strsignal(WTERMSIG(status)) : "sanitizer report");
    std::fflush(stdout);
    ++progress.failure_count;
    start_process(job);
  }
}

double get_cpu_seconds() {
  double seconds = 0;
  for (const int subject : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    ::getrusage(subject, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      seconds += time.tv_sec + time.tv_usec / 1e6;
    }
  }
  return seconds;
}

int run_seeds(const Options& options) {
  void* memory =
      ::mmap(nullptr, sizeof(Progress), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK(memory != MAP_FAILED);
  Progress& progress = *new (memory) Progress();
  const ScopedTestHook defect(options.defect);
  if (options.seed_count == 1) {
    run_job(options, progress, progress.jobs[0]);  // In this process, for debuggers.
  } else {
    run_jobs_in_processes(options, progress);
  }
  RunStatistics total;
  for (const Progress::Job& job : progress.jobs) total += job.statistics;
  const uint64_t run_count = progress.passed_count + progress.failure_count;
  fmt::print("passed={} failed={} cpu_seconds_per_seed={:.3f}\n{}\n", progress.passed_count.load(),
             progress.failure_count.load(), get_cpu_seconds() / run_count, to_string(total));
  return progress.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace pagestore::simulation

int main(int argument_count, char** arguments) {
  using namespace pagestore::simulation;
  Options options;
  CLI::App application("Runs simulated clusters with random faults, and checks their histories");
  application.option_defaults()->always_capture_default();
  application.add_option("--first-seed", options.first_seed);
  application.add_option("--seed-count", options.seed_count)->check(CLI::PositiveNumber);
  application.add_option("--seed-step", options.seed_step, "Difference of consecutive seeds")
      ->check(CLI::PositiveNumber);
  application.add_option("--jobs", options.job_count)->check(CLI::Range(size_t{1}, kMaxJobCount));
  application.add_option("--max-failures", options.max_failure_count, "Stop after this many")
      ->check(CLI::PositiveNumber);
  application.add_flag("--check-determinism", options.checks_determinism, "Run each seed twice");
  application.add_option("--defect", options.defect, "Name of a test hook to activate");
  application.add_option("--log-level", options.log_level, "trace also shows every frame")
      ->check(CLI::IsMember({"off", "warning", "info", "debug", "trace"}));
  CLI11_PARSE(application, argument_count, arguments);
  return run_seeds(options);
}
