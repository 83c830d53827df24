// Reads with the installed C++ interface, for test_deadlines.py. For each decimal LSN on standard
// input it reads one page, and prints "ok" or the error. It exits with the database still open.
#include <pagestore/client.h>

#include <cstdlib>
#include <iostream>

namespace sdk = pagestore::sdk;

int main(int argument_count, char** arguments) {
  if (argument_count < 3) {
    std::cerr << "Usage: sdk_reader TIMEOUT_MS HOST:PORT...\n";
    return 2;
  }
  const sdk::Options options{.seed_addresses = {arguments + 2, arguments + argument_count},
                             .retry_timeout = std::chrono::milliseconds(std::stoll(arguments[1]))};
  auto database = sdk::Database::open(options, "db");
  if (!database) {
    std::cerr << database.get_error().message << '\n';
    return 1;
  }
  const std::array keys{sdk::PageKey{{1663, 5, 16384}, 0}};
  for (sdk::Lsn lsn = 0; std::cin >> lsn;) {
    const auto pages = database->get_pages(keys, lsn);
    std::cout << (pages ? "ok" : pages.get_error().message) << '\n' << std::flush;
  }
  std::exit(0);
}
