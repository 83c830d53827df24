// Appends the WAL on standard input to a database, then writes the main fork of one relation, as of
// the end of the log, to standard output. The input starts at the end of the log.
#include <pagestore/pagestore.h>
#include <stdio.h>
#include <stdlib.h>

enum { kBatchPageCount = 128 };

static PagestoreContext context;
static uint8_t buffer[kBatchPageCount * PAGESTORE_PAGE_SIZE];

static void exit_on_error(PagestoreStatus status) {
  if (status == PAGESTORE_OK) return;
  fprintf(stderr, "%s: %s\n", pagestore_get_status_name(status), context.error_message);
  exit(1);
}

int main(int argument_count, char** arguments) {
  PagestoreForkId fork_id = {.fork = PAGESTORE_MAIN_FORK};
  if (argument_count != 4 || sscanf(arguments[3], "%u/%u/%u", &fork_id.tablespace_oid,
                                    &fork_id.database_oid, &fork_id.relation_number) != 3) {
    fputs("Usage: append_and_read HOST:PORT DATABASE SPC/DB/REL < WAL > PAGES\n", stderr);
    return 2;
  }
  const PagestoreOptions options = {.seed_addresses = arguments[1],
                                    .ca_file = getenv("PAGESTORE_CA_FILE"),
                                    .token_file = getenv("PAGESTORE_TOKEN_FILE")};
  PagestoreClient* client;
  PagestoreDatabase* database;
  exit_on_error(pagestore_create_client(&options, &client, &context));
  exit_on_error(pagestore_open_database(client, arguments[2], 0, &database, &context));

  PagestoreWriter* writer;
  PagestoreCursor cursor;
  exit_on_error(pagestore_open_writer(database, 1, &writer, &cursor, &context));
  uint64_t lsn = cursor.end_lsn;
  for (size_t byte_count; (byte_count = fread(buffer, 1, 1000000, stdin)) != 0;) {
    exit_on_error(pagestore_append_wal(writer, buffer, byte_count, NULL, &lsn, &context));
  }
  pagestore_free_writer(writer);

  PagestoreForkSize size;
  exit_on_error(pagestore_get_fork_sizes(database, &fork_id, 1, lsn, &size, &context));
  for (uint32_t block = 0; block < size.block_count;) {
    PagestorePageKey keys[kBatchPageCount];
    size_t key_count = 0;
    while (key_count < kBatchPageCount && block < size.block_count) {
      keys[key_count++] = (PagestorePageKey){fork_id, block++};
    }
    exit_on_error(pagestore_get_pages(database, keys, key_count, lsn, buffer, NULL, &context));
    fwrite(buffer, PAGESTORE_PAGE_SIZE, key_count, stdout);
  }
  pagestore_free_database(database);
  pagestore_free_client(client);
  return 0;
}
