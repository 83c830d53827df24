// Makes one call of pagestore/client.h for each line of standard input, and prints its result.
// Arguments: SEED_ADDRESSES CA_FILE TOKEN_FILE DATABASE RETRY_TIMEOUT_MS [DATABASE_ID]
#include <sys/wait.h>
#include <unistd.h>

#include <iostream>
#include <sstream>

#include "pagestore/client.h"

namespace {

namespace sdk = pagestore::sdk;

constexpr sdk::ForkId kForkId{1663, 5, 16384};

template <typename T, typename Printer>
void print_result(sdk::Result<T> result, Printer print_value) {
  if (result) {
    std::cout << "ok";
    print_value(*result);
  } else {
    std::cout << "error " << static_cast<int>(result.get_error().code) << ' '
              << result.get_error().message;
  }
  std::cout << '\n' << std::flush;
}

void print_lsn(sdk::Lsn lsn) { std::cout << ' ' << lsn; }

void print_adler32_checksums(const std::vector<sdk::Page>& pages) {
  for (const sdk::Page& page : pages) {
    uint64_t low = 1;
    uint64_t high = 0;
    for (const uint8_t byte : page.bytes) high += low += byte;
    std::cout << ' ' << (high % 65521 << 16 | low % 65521);
  }
}

void run_command(sdk::Database& database, std::optional<sdk::Writer>& writer,
                 const std::string& line) {
  std::istringstream fields(line);
  std::string command;
  uint64_t number = 0;  // A byte count, an LSN or a timeline.
  fields >> command >> number;
  if (command == "open_writer") {
    print_result(number == 0 ? database.open_writer() : database.open_writer(number),
                 [&](auto& value) { print_lsn(writer.emplace(std::move(value)).get_end_lsn()); });
  } else if (command == "append" && writer) {
    std::vector<uint8_t> bytes(number);
    std::cin.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
    sdk::Lsn end_lsn = 0;
    print_result(fields >> end_lsn ? writer->append_until(bytes, end_lsn) : writer->append(bytes),
                 print_lsn);
  } else if (command == "close_writer") {
    writer.reset();
    std::cout << "ok\n" << std::flush;
  } else if (command == "get_commit_lsn") {
    print_result(database.get_commit_lsn(), print_lsn);
  } else if (command == "get_pages") {
    std::vector<sdk::PageKey> keys;
    for (uint32_t block = 0; fields >> block;) keys.push_back({kForkId, block});
    print_result(database.get_pages(keys, number), print_adler32_checksums);
  } else {
    std::cout << "invalid command\n" << std::flush;
  }
}

// The child opens a database of its own, and prints its commit LSN.
void run_child_process(const sdk::Options& options, const std::string& name) {
  if (::fork() == 0) {
    ::alarm(2 * std::chrono::ceil<std::chrono::seconds>(options.retry_timeout).count());
    auto database = sdk::Database::open(options, name);
    print_result(database ? database->get_commit_lsn() : database.get_error(), print_lsn);
    ::_exit(0);
  }
  int status = 0;
  ::wait(&status);
  if (status != 0) std::cout << "the child has ended with status=" << status << '\n' << std::flush;
}

}  // namespace

int main(int argument_count, char** arguments) {
  sdk::Options options;
  std::istringstream addresses(arguments[1]);
  for (std::string address; std::getline(addresses, address, ',');) {
    options.seed_addresses.push_back(address);
  }
  options.ca_file = arguments[2];
  options.token_file = arguments[3];
  options.retry_timeout = std::chrono::milliseconds(std::stoll(arguments[5]));
  std::optional<sdk::Database> database;
  std::optional<sdk::Writer> writer;
  print_result(sdk::Database::open(options, arguments[4],
                                   argument_count > 6 ? std::stoull(arguments[6]) : 0),
               [&](auto& value) { database = std::move(value); });
  for (std::string line; database && std::getline(std::cin, line);) {
    if (line == "fork") {
      run_child_process(options, arguments[4]);
    } else {
      run_command(*database, writer, line);
    }
  }
}
