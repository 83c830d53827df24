// The floors between separate machines. Prints the result as JSON.
#include <CLI/CLI.hpp>

#include "base/page_key.h"
#include "tools/bench/clock.h"
#include "tools/bench/floor.h"
#include "tools/bench/floor_server.h"
#include "tools/bench/report.h"

namespace pagestore::bench {
namespace {

Result<Json> run_server(const FloorServerOptions& options, double seconds) {
  ASSIGN_OR_RETURN(const auto server, FloorServer::start(options));
  fmt::print(stderr, "listening on {}\n", server->get_address());
  std::this_thread::sleep_for(to_duration(seconds));
  return Json::object();
}

int run_program(int argument_count, char** arguments) {
  CLI::App application("Measures bare TCP and disk operations between machines");
  application.option_defaults()->always_capture_default();
  application.require_subcommand(1)->fallthrough();
  FloorOptions options{.seconds = 3, .requests_per_second = 1000};
  application.add_option("--seconds", options.seconds)->check(CLI::Range(0.01, 86400.0));

  FloorServerOptions server_options{.directory = "."};
  CLI::App* serve = application.add_subcommand("serve", "Answer any client, without TLS or tokens");
  serve->add_option("--listen", server_options.listen_address, "HOST:PORT");
  serve->add_option("--directory", server_options.directory, "For a temporary file of 256 MiB");
  serve->add_option("--forward-to", server_options.next_addresses,
                    "HOST:PORT of further servers, of which a majority must answer");

  CLI::App* read = application.add_subcommand("read", "Latency of a direct 8 KB read");
  CLI::App* commit = application.add_subcommand("commit", "Latency of a synchronous write");
  CLI::App* stream = application.add_subcommand("stream", "Throughput of pipelined replies");
  uint32_t byte_count = kPageSize;
  for (CLI::App* command : {read, commit, stream}) {
    command->add_option("--server", options.server_address, "HOST:PORT")->required();
    if (command != read) command->add_option("--bytes", byte_count, "Of each write or reply");
    if (command == stream) continue;
    command->add_option("--rate", options.requests_per_second, "Requests per second")
        ->check(CLI::PositiveNumber);
    command->add_option("--connections", options.connection_count, "0 suits a loopback server");
    command->add_flag("--busy-poll", options.busy_polls);
  }
  CLI11_PARSE(application, argument_count, arguments);

  const auto run_command = [&]() -> Result<Json> {
    if (*serve) return run_server(server_options, options.seconds);
    if (*read) return measure_read_floor(options).map(describe_latencies);
    if (*commit) return measure_commit_floor(options, byte_count).map(describe_latencies);
    ASSIGN_OR_RETURN(const double rate, measure_reply_rate(options, byte_count));
    return Json{{"replies_per_s", std::lround(rate)},
                {"mb_per_s", std::lround(rate * byte_count / 1e6)}};
  };
  const Result<Json> result = run_command();
  fmt::print(result ? stdout : stderr, "{}\n", result ? result->dump() : to_string(result.error()));
  return result ? 0 : 1;
}

}  // namespace
}  // namespace pagestore::bench

int main(int argument_count, char** arguments) {
  return pagestore::bench::run_program(argument_count, arguments);
}
