// Runs the S3 model until SIGINT or SIGTERM. Prints its address when it listens.
#include <CLI/CLI.hpp>
#include <csignal>

#include "tools/s3_model/partitioned_table.h"
#include "tools/s3_model/remote_table.h"
#include "tools/s3_model/s3_model.h"

namespace pagestore::s3_model {
namespace {

struct Options {
  std::string listen_address = "127.0.0.1:0";
  std::string directory;
  std::vector<std::string> backend_addresses;
  ModelSettings settings;
};

Result<std::unique_ptr<ObjectTable>> open_table(const Options& options) {
  if (options.backend_addresses.empty()) return make_local_table(options.directory);
  std::vector<std::unique_ptr<ObjectTable>> backends;
  for (const std::string& address : options.backend_addresses) {
    ASSIGN_OR_RETURN(backends.emplace_back(), make_remote_table(address));
  }
  return make_partitioned_table(std::move(backends));
}

Status run_server(const Options& options) {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ASSIGN_OR_RETURN(auto table, open_table(options));
  ASSIGN_OR_RETURN(const auto model,
                   S3Model::start(options.listen_address, std::move(table), options.settings));
  fmt::print("{}\n", model->get_address());
  std::fflush(stdout);
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  return {};
}

int run_program(int argument_count, char** arguments) {
  CLI::App application("An S3 server for benchmarks: not durable, and without authentication");
  application.option_defaults()->always_capture_default();
  Options options;
  application.add_option("--listen", options.listen_address, "IP_ADDRESS:PORT");
  CLI::App* storage = application.add_option_group("Storage")->require_option(1);
  storage->add_option("--directory", options.directory, "For the files of the objects")
      ->check(CLI::ExistingDirectory);
  storage->add_option("--backends", options.backend_addresses, "HOST:PORT,... of other instances")
      ->delimiter(',');
  application
      .add_option("--latency-factor", options.settings.latency_factor, "0 removes all limits")
      ->check(CLI::Range(0.0, 1000.0));
  CLI11_PARSE(application, argument_count, arguments);
  const Status status = run_server(options);
  if (!status) fmt::print(stderr, "{}\n", status.error());
  return status ? 0 : 1;
}

}  // namespace
}  // namespace pagestore::s3_model

int main(int argument_count, char** arguments) {
  return pagestore::s3_model::run_program(argument_count, arguments);
}
