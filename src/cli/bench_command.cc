#include "base/environment.h"
#include "cli/client_command.h"
#include "cli/print_text.h"
#include "tools/bench/report.h"
#include "tools/bench/wal_export.h"

namespace pagestore {
namespace {

bool has_running_cluster(const GlobalOptions& options) {
  return !options.controller_addresses.empty() || !options.cluster_directory.empty() ||
         !get_environment_variable("PAGESTORE_CONTROLLER").empty();
}

class BenchCommand : public Command {
 public:
  void declare_arguments(ArgumentList& arguments) override {
    arguments.add_required_option("--workload", "FILE", workload_path_,
                                  "Workload in TOML; see bench/README.md");
    arguments.add_option("--seed", "N", seed_, "Seed of the log and the reads");
    arguments.add_option("--duration", "SECONDS", duration_seconds_,
                         "Length of the measurement; the timeline moves in proportion");
    arguments.add_option("--scale", "FACTOR", scale_, "Multiply the sizes and the rates");
    arguments.add_flag("--scale-to-machine", scales_to_machine_,
                       "Reduce the sizes and the rates to this machine's cores, memory and disk");
    arguments.add_flag("--plaintext", is_plaintext_,
                       "Start the temporary cluster without TLS and tokens, to measure their cost");
    arguments.add_option("--s3-latency-factor", "FACTOR", s3_latency_factor_,
                         "Give the temporary cluster a model of S3; 1 has S3's latency, 0 none");
    arguments.add_option("--write-wal", "DIR", wal_directory_,
                         "Write the first database's WAL as segment files, without a cluster");
    arguments.add_option("--part", "NUMBER/COUNT", part_text_,
                         "Drive a share of the databases, together with the other parts");
    arguments.add_option("--save-result", "FILE", result_path_, "Also save the result for --merge");
    arguments.add_option("--merge", "FILE,...", merged_paths_,
                         "Report the saved results of all parts, without a cluster");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (is_plaintext_ && has_running_cluster(options)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--plaintext is for a temporary cluster; use `cluster up --plaintext`");
    }
    if (s3_latency_factor_ && has_running_cluster(options)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--s3-latency-factor is for a temporary cluster");
    }
    if (s3_latency_factor_ &&
        !(*s3_latency_factor_ >= 0 && *s3_latency_factor_ <= bench::kMaxS3LatencyFactor)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--s3-latency-factor is {}, but must be between 0 and {}",
                        *s3_latency_factor_, bench::kMaxS3LatencyFactor);
    }
    if (duration_seconds_ && !(*duration_seconds_ >= 0.1 && *duration_seconds_ <= 604'800)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--duration is {}, but must be between 0.1 and 604800", *duration_seconds_);
    }
    if (!(scale_ >= 1e-6 && scale_ <= 100)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--scale is {}, but must be between 0.000001 and 100", scale_);
    }
    return {};
  }

  Status run(const GlobalOptions& options) override {
    ASSIGN_OR_RETURN(const bench::Workload workload, load_adjusted_workload(options));
    if (!wal_directory_.empty()) return write_wal(options, workload);
    ASSIGN_OR_RETURN(const bench::BenchmarkResult result,
                     merged_paths_.empty() ? run_part(options, workload)
                                           : bench::merge_part_results(workload, merged_paths_));
    Json report = bench::make_report(workload, result);
    report["scale"] = scale_;
    options.print_result(report, bench::format_summary(report));
    return bench::check_result(result);
  }

 private:
  Result<bench::BenchmarkResult> run_part(const GlobalOptions& options,
                                          const bench::Workload& workload) const {
    bench::BenchmarkTarget target;
    ASSIGN_OR_RETURN(target.part, bench::parse_part(part_text_));
    if (options.controller_addresses.empty()) target.cluster_directory = options.cluster_directory;
    if (has_running_cluster(options)) {
      ASSIGN_OR_RETURN(const ClientOptions client_options, make_client_options(options));
      target.seed_addresses = client_options.seed_addresses;
      target.credential_sources = find_credential_sources(options);
    }
    if (target.part.count > 1 && target.seed_addresses.empty()) {
      return make_error(ErrorCode::kInvalidArgument, "--part {} needs --controller or --cluster",
                        part_text_);
    }
    ASSIGN_OR_RETURN(bench::BenchmarkResult result, bench::run_benchmark(workload, target));
    if (!result_path_.empty()) {
      RETURN_IF_ERROR(bench::save_part_result(result_path_, target.part, result));
    }
    return result;
  }

  Result<bench::Workload> load_adjusted_workload(const GlobalOptions& options) {
    ASSIGN_OR_RETURN(bench::Workload workload, bench::load_workload(workload_path_));
    workload.cluster.uses_tls = !is_plaintext_;
    if (s3_latency_factor_) workload.s3_latency_factor = s3_latency_factor_;
    workload.seed = seed_.value_or(workload.seed);
    if (duration_seconds_) bench::set_duration(workload, *duration_seconds_);
    if (scales_to_machine_) {
      ASSIGN_OR_RETURN(const auto machine, bench::measure_machine(options.cluster_directory));
      scale_ *= bench::compute_machine_scale(workload, machine);
      print_text(stderr, "scale {:.3g} for {} cores, {} GiB of memory and {} GiB of free disk\n",
                 scale_, machine.core_count, machine.memory_bytes / kGiB,
                 machine.free_disk_bytes / kGiB);
    }
    bench::scale_workload(workload, scale_);
    return workload;
  }

  Status write_wal(const GlobalOptions& options, const bench::Workload& workload) const {
    ASSIGN_OR_RETURN(const bench::WalExport wal, bench::export_wal(workload, wal_directory_));
    const uint64_t byte_count = wal.end_lsn - wal.preload_end_lsn;
    const double mb_per_second = byte_count / 1e6 / wal.elapsed_seconds;
    options.print_result(
        {{"start_lsn", to_string(wal.start_lsn)},
         {"preload_end_lsn", to_string(wal.preload_end_lsn)},
         {"end_lsn", to_string(wal.end_lsn)},
         {"record_count", wal.record_count},
         {"log_mb_per_s", mb_per_second}},
        fmt::format("Wrote the preload from {} to {}, then {} records of {} bytes up to {} at "
                    "{:.0f} MB/s",
                    wal.start_lsn, wal.preload_end_lsn, wal.record_count,
                    byte_count / std::max<uint64_t>(wal.record_count, 1), wal.end_lsn,
                    mb_per_second));
    return {};
  }

  std::string workload_path_;
  std::optional<uint64_t> seed_;
  std::optional<double> duration_seconds_;
  std::optional<double> s3_latency_factor_;
  double scale_ = 1;
  bool scales_to_machine_ = false;
  bool is_plaintext_ = false;
  std::string wal_directory_;
  std::string part_text_ = "1/1";
  std::string result_path_;
  std::vector<std::string> merged_paths_;
};

const CommandRegistration<BenchCommand> kBenchRegistration(
    "bench", "Run a workload, check every answer and report rates and latencies");

}  // namespace
}  // namespace pagestore
