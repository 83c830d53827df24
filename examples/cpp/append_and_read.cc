// Appends the WAL on standard input to a database, then writes the main fork of one relation, as of
// the end of the log, to standard output. The input starts at the end of the log.
#include <pagestore/client.h>

#include <cstdio>
#include <cstdlib>
#include <iostream>

namespace sdk = pagestore::sdk;

template <typename T>
T get_value_or_exit(sdk::Result<T> result) {
  if (result) return std::move(*result);
  std::cerr << result.get_error().message << '\n';
  std::exit(1);
}

int main(int argument_count, char** arguments) {
  sdk::ForkId fork_id;
  if (argument_count != 4 || std::sscanf(arguments[3], "%u/%u/%u", &fork_id.tablespace_oid,
                                         &fork_id.database_oid, &fork_id.relation_number) != 3) {
    std::cerr << "Usage: append_and_read HOST:PORT DATABASE SPC/DB/REL < WAL > PAGES\n";
    return 2;
  }
  sdk::Options options;
  options.seed_addresses = {arguments[1]};
  sdk::Database database = get_value_or_exit(sdk::Database::open(options, arguments[2]));

  sdk::Writer writer = get_value_or_exit(database.open_writer());
  std::vector<uint8_t> buffer(1'000'000);
  while (const size_t byte_count = std::fread(buffer.data(), 1, buffer.size(), stdin)) {
    get_value_or_exit(writer.append({buffer.data(), byte_count}));
  }

  const sdk::Lsn lsn = get_value_or_exit(database.get_commit_lsn());
  const uint32_t block_count =
      get_value_or_exit(database.get_block_count(fork_id, lsn)).value_or(0);
  std::vector<sdk::PageKey> keys;
  for (uint32_t block = 0; block < block_count; ++block) keys.push_back({fork_id, block});
  for (const sdk::Page& page : get_value_or_exit(database.get_pages(keys, lsn))) {
    std::fwrite(page.bytes.data(), 1, page.bytes.size(), stdout);
  }
  return 0;
}
