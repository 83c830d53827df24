// Threads share one client of the C interface, which is stopped while their calls are running.
// Arguments: SEED_ADDRESSES CA_FILE TOKEN_FILE LSN. Writes block 0 of a relation of "db" at the
// decimal LSN to standard output, and fails unless every read has returned those bytes.
#include <array>
#include <atomic>
#include <iostream>
#include <latch>
#include <thread>
#include <vector>

#include "pagestore/pagestore.h"

namespace {

using Page = std::array<uint8_t, PAGESTORE_PAGE_SIZE>;

constexpr int kThreadCount = 8;
constexpr int kMinRoundCount = 50;
constexpr PagestorePageKey kKey{{1663, 5, 16384, PAGESTORE_MAIN_FORK}, 0};

bool read_page(PagestoreDatabase* database, uint64_t lsn, Page& page, PagestoreContext& context) {
  return pagestore_get_pages(database, &kKey, 1, lsn, page.data(), nullptr, &context) ==
         PAGESTORE_OK;
}

// Reads through the shared handle, and through one that it opens and frees.
bool read_page_twice(PagestoreClient* client, PagestoreDatabase* shared_database, uint64_t lsn,
                     std::array<Page, 2>& pages, PagestoreContext& context) {
  PagestoreDatabase* database = nullptr;
  if (pagestore_open_database(client, "db", 0, &database, &context) != PAGESTORE_OK) return false;
  const bool is_read = read_page(database, lsn, pages[0], context) &&
                       read_page(shared_database, lsn, pages[1], context);
  pagestore_free_database(database);
  return is_read;
}

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) return 2;
  const PagestoreOptions options{arguments[1], arguments[2], arguments[3]};
  const uint64_t lsn = std::stoull(arguments[4]);
  PagestoreContext main_context{};
  PagestoreClient* client = nullptr;
  PagestoreDatabase* database = nullptr;
  Page expected_page{};
  if (pagestore_create_client(&options, &client, &main_context) != PAGESTORE_OK ||
      pagestore_open_database(client, "db", 0, &database, &main_context) != PAGESTORE_OK ||
      !read_page(database, lsn, expected_page, main_context)) {
    std::cerr << main_context.error_message << '\n';
    return 1;
  }
  std::latch rounds_latch(kThreadCount);
  std::atomic<bool> has_failed = false;
  const auto read_until_stopped = [&] {
    PagestoreContext context{};
    std::array<Page, 2> pages{};
    int round_count = 0;
    while (read_page_twice(client, database, lsn, pages, context)) {
      if (pages[0] != expected_page || pages[1] != expected_page) has_failed = true;
      if (++round_count == kMinRoundCount) rounds_latch.count_down();
    }
    if (round_count >= kMinRoundCount) return;
    std::cerr << context.error_message << '\n';
    has_failed = true;
    rounds_latch.count_down();
  };
  std::vector<std::jthread> threads(kThreadCount);
  for (std::jthread& thread : threads) thread = std::jthread(read_until_stopped);
  rounds_latch.wait();
  pagestore_stop_client(client);
  threads.clear();
  pagestore_free_database(database);
  pagestore_free_client(client);
  std::cout.write(reinterpret_cast<const char*>(expected_page.data()), expected_page.size());
  return has_failed ? 1 : 0;
}
