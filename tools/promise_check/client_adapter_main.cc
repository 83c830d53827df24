// Exposes the asynchronous C++ client to recorder.py through standard input and output.
// Usage: client_adapter SEED_ADDRESSES CREDENTIALS_DIRECTORY DATABASE [RETRY_MILLISECONDS]
// A request is one line, which `append` follows with its bytes. A reply is "ok VALUE..." or "error
// CODE MESSAGE".

#include <algorithm>
#include <iostream>
#include <sstream>

#include "client/client.h"
#include "net/system_runtime.h"
#include "runtime/synchronization.h"
#include "security/local_registry.h"
#include "tools/promise_check/page_hash.h"

using namespace pagestore;

namespace {

using Values = std::vector<int64_t>;
std::unique_ptr<Database> database;
std::unique_ptr<Writer> writers[2];  // Index 0 is the current writer, index 1 its predecessor.

// Pipelines the chunks. A value is the acknowledged LSN of one chunk; the first failure ends the
// list.
Task<Result<Values>> append_chunks(std::istringstream& input) {
  size_t writer_index = 0;
  uint64_t start_lsn = 0;
  input >> writer_index >> start_lsn;
  std::vector<Future<Result<Lsn>>> futures;
  for (uint64_t end_lsn; input >> end_lsn; start_lsn = end_lsn) {
    auto bytes = std::make_shared<std::vector<uint8_t>>(end_lsn - start_lsn);
    std::cin.read(reinterpret_cast<char*>(bytes->data()), bytes->size());
    futures.push_back(
        writers[writer_index]->append(WalChunk{Lsn{start_lsn}, Buffer(bytes, *bytes), Buffer()}));
  }
  Values values;
  for (auto& future : futures) {
    const Result<Lsn> lsn = co_await future;
    if (!lsn && values.empty()) co_return Failure(lsn.error());
    if (!lsn) break;
    values.push_back(lsn->value);
  }
  co_return values;
}

// Reads each page with a call of its own, all at once.
Task<Result<Values>> read_single_pages(Scheduler& scheduler, std::vector<PageKey> keys, Lsn lsn) {
  std::vector<Task<Result<PageData>>> tasks;
  tasks.reserve(keys.size());
  for (const PageKey& key : keys) tasks.push_back(database->get_page(key, lsn));
  const auto pages = co_await wait_for_all(scheduler, std::move(tasks));
  Values values;
  for (size_t index = 0; index < pages.size(); ++index) {
    if (!pages[index]) co_return Failure(pages[index].error());
    values.push_back(
        hash_masked_page(pages[index]->bytes.data(), static_cast<uint32_t>(keys[index].fork)));
  }
  co_return values;
}

Task<Result<Values>> handle_request(Scheduler& scheduler, std::string line) {
  std::istringstream input(line);
  std::string command;
  input >> command;
  if (command == "append") co_return co_await append_chunks(input);
  Values values;
  if (command == "open_writer") {
    CO_ASSIGN_OR_RETURN(auto writer, co_await database->open_writer());
    writers[1] = std::exchange(writers[0], std::move(writer));
    values.push_back(writers[0]->get_initial_cursor().end_lsn.value);
    values.push_back(writers[0]->get_initial_cursor().last_record_crc);
    values.push_back(writers[0]->get_epoch());
    co_return values;
  }
  if (command == "commit_lsn") {
    CO_ASSIGN_OR_RETURN(const auto status, co_await database->get_log_status());
    values.push_back(status.commit_position.lsn.value);
    co_return values;
  }
  Lsn lsn, hint;
  input >> lsn.value >> hint.value;
  std::vector<PageKey> keys;
  std::vector<ForkId> fork_ids;
  for (uint32_t oid, relation, fork, block; input >> oid >> relation >> fork >> block;) {
    keys.push_back({{{oid ? 1663u : 1664u, oid}, relation}, static_cast<Fork>(fork), block});
    fork_ids.push_back(keys.back().get_fork_id());
  }
  if (command == "single_pages") co_return co_await read_single_pages(scheduler, keys, lsn);
  if (command == "pages") {
    CO_ASSIGN_OR_RETURN(const auto pages, co_await database->get_pages(keys, lsn, hint));
    for (size_t index = 0; index < pages.size(); ++index) {
      values.push_back(
          hash_masked_page(pages[index].bytes.data(), static_cast<uint32_t>(keys[index].fork)));
    }
  } else if (command == "sizes") {
    CO_ASSIGN_OR_RETURN(const auto sizes, co_await database->get_sizes(fork_ids, lsn, hint));
    for (const ForkSize& size : sizes)
      values.push_back(size.exists ? int64_t{size.block_count} : -1);
  } else {
    CO_ASSIGN_OR_RETURN(const auto listings, co_await database->list_forks(lsn));
    for (const auto& [id, block_count] : listings) {
      values.push_back(id.relation.directory.database_oid);
      values.push_back(id.relation.relation_number);
      values.push_back(static_cast<int64_t>(id.fork));
      values.push_back(block_count);
    }
  }
  co_return values;
}

void send_reply(Result<Values> result) {
  if (result) {
    std::cout << "ok";
    for (const int64_t value : *result) std::cout << ' ' << value;
  } else {
    std::ranges::replace(result.error().message, '\n', ' ');
    std::cout << "error " << static_cast<int>(result.error().code) << ' ' << result.error().message;
  }
  std::cout << '\n' << std::flush;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count < 4) {
    std::cerr << "usage: client_adapter SEED_ADDRESSES CREDENTIALS_DIRECTORY DATABASE "
                 "[RETRY_MILLISECONDS]\n";
    return 2;
  }
  std::ios::sync_with_stdio(false);
  std::vector<Address> seed_addresses;
  std::istringstream seeds(arguments[1]);
  for (std::string seed; std::getline(seeds, seed, ',');) seed_addresses.push_back(seed);
  const std::string directory = arguments[2];
  auto credentials = Credentials::load_client(
      find_client_credentials(seed_addresses, {directory + "/ca.crt", directory + "/token"}));
  const auto runtime = std::move(*SystemRuntime::create(std::move(*credentials)));
  const auto endpoint = RpcEndpoint::create(*runtime);
  Client client(*runtime, *endpoint,
                {.seed_addresses = seed_addresses,
                 .retry_timeout = 1ms * (argument_count > 4 ? std::atoi(arguments[4]) : 30000)});
  auto opened = runtime->run_task(client.open_database(arguments[3]));
  if (!opened) return send_reply(Failure(opened.error())), 1;
  database = std::move(*opened);
  send_reply(Values{});
  for (std::string line; std::getline(std::cin, line);)
    send_reply(runtime->run_task(handle_request(*runtime, line)));
  _exit(0);
}
