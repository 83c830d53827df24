// The C interface of libpagestore.so. docs/clients.md shows its use.
//
// Calls block. Any number of threads may use a client and its databases at once; a writer or a WAL
// cutter is for one call at a time. Handles may be freed in any order, but not during a call that
// uses them. The library keeps no pointer of the caller after a call, and accepts NULL only where
// stated, for an empty array, and in the pagestore_free_* functions.
#pragma once

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

typedef struct PagestoreClient PagestoreClient;
typedef struct PagestoreDatabase PagestoreDatabase;
typedef struct PagestoreWriter PagestoreWriter;
typedef struct PagestoreWalCutter PagestoreWalCutter;

#define PAGESTORE_PAGE_SIZE 8192

// The numbers are those of the wire protocol. docs/clients.md gives the action for each.
typedef enum PagestoreStatus {
  PAGESTORE_OK = 0,
  PAGESTORE_INVALID_ARGUMENT = 1,
  PAGESTORE_NOT_FOUND = 2,
  PAGESTORE_ALREADY_EXISTS = 3,
  PAGESTORE_UNAVAILABLE = 4,
  PAGESTORE_TIMEOUT = 5,
  PAGESTORE_WRONG_SHARD = 6,
  PAGESTORE_NOT_LEADER = 7,
  PAGESTORE_FENCED = 8,
  PAGESTORE_LSN_TOO_OLD = 9,
  PAGESTORE_INVALID_WAL = 10,
  PAGESTORE_CORRUPTION = 11,
  PAGESTORE_IO_ERROR = 12,
  PAGESTORE_CONFLICT = 13,
  PAGESTORE_OVERLOADED = 14,
  PAGESTORE_UNAUTHENTICATED = 15,
  PAGESTORE_PERMISSION_DENIED = 16,
  PAGESTORE_UNSUPPORTED_FORMAT = 17
} PagestoreStatus;

// The last argument of each call that can fail. Initialize it with zeros, or pass NULL.
typedef struct PagestoreContext {
  // If set, a waiting call invokes it every 50 ms, on the caller's thread. After a result of true,
  // the call returns PAGESTORE_TIMEOUT unless it has already finished.
  bool (*is_interrupted)(void* argument);
  void* interrupt_argument;
  // A failed call sets these two.
  uint32_t error_reason;     // Distinguishes causes within a status; see wire-protocol.md.
  char error_message[4096];  // NUL-terminated, and truncated if necessary.
} PagestoreContext;

// Belongs to the caller, who passes it to pagestore_free_buffer.
typedef struct PagestoreBuffer {
  uint8_t* bytes;
  size_t byte_count;
} PagestoreBuffer;

// Each string except seed_addresses may be NULL.
typedef struct PagestoreOptions {
  // HOST:PORT of the controllers, optionally followed by shard servers, separated by commas.
  const char* seed_addresses;
  // Without these three, connections are plaintext and limited to loopback.
  const char* ca_file;
  const char* token_file;
  const char* token;  // Used without token_file.
  // From pagestore_get_cluster_uuid. By default, the client uses the first cluster that serves it.
  const char* cluster_uuid;
  // Every call ends within this time, and retries transient failures until then. 0 stands for 30 s.
  // pagestore_append_wal ends after this long without progress. Under a log rate limit, an append
  // also has its size divided by that rate.
  uint64_t retry_timeout_ms;
} PagestoreOptions;

enum { PAGESTORE_MAIN_FORK, PAGESTORE_FSM_FORK, PAGESTORE_VM_FORK, PAGESTORE_INIT_FORK };

typedef struct PagestoreForkId {
  uint32_t tablespace_oid;
  uint32_t database_oid;
  uint32_t relation_number;
  uint8_t fork;
} PagestoreForkId;

typedef struct PagestorePageKey {
  PagestoreForkId fork_id;
  uint32_t block;
} PagestorePageKey;

typedef struct PagestoreForkSize {
  uint32_t block_count;
  bool exists;
} PagestoreForkSize;

// The end of a log. All fields are 0 if it is empty. PostgreSQL's LSN "1/A0" is 0x1000000A0.
typedef struct PagestoreCursor {
  uint64_t end_lsn;
  uint64_t last_record_lsn;
  uint32_t last_record_crc;
  uint32_t timeline;
  uint64_t system_identifier;
  uint32_t segment_size;
  uint16_t major_version;
  bool has_hint_logging;
  bool tracks_commit_timestamps;
  bool has_imageless_hints;
  uint64_t consistent_lsn;  // The end of the base backup, if there is one.
} PagestoreCursor;

#pragma GCC visibility push(default)

// Returns the version of src/protocol/wire-protocol.md in which results are encoded.
uint32_t pagestore_get_protocol_version(void);
// Returns a static string, for example "invalid WAL".
const char* pagestore_get_status_name(PagestoreStatus status);
void pagestore_free_buffer(PagestoreBuffer* buffer);

// Loads the credentials and starts the client's thread. Sends nothing.
PagestoreStatus pagestore_create_client(const PagestoreOptions* options, PagestoreClient** client,
                                        PagestoreContext* context);
// The same, but with the credentials of former unless that is NULL, so their files need not be
// valid any more. former may be stopped, or inherited from the parent process.
PagestoreStatus pagestore_recreate_client(const PagestoreClient* former,
                                          const PagestoreOptions* options, PagestoreClient** client,
                                          PagestoreContext* context);
// Closes the connections and ends the thread. The running and later calls of the client, and of its
// databases and writers, fail. This also happens when the last of those handles is freed.
void pagestore_stop_client(PagestoreClient* client);
void pagestore_free_client(PagestoreClient* client);
// uuid is text without a terminator, and is empty until a cluster has served the client.
PagestoreStatus pagestore_get_cluster_uuid(PagestoreClient* client, PagestoreBuffer* uuid,
                                           PagestoreContext* context);
// summaries is an encoded list of DatabaseSummary, sorted by name. Needs the scope `monitor`.
PagestoreStatus pagestore_list_databases(PagestoreClient* client, PagestoreBuffer* summaries,
                                         PagestoreContext* context);

// Unless database_id is 0, the database must have it, and can be opened while etcd is down.
PagestoreStatus pagestore_open_database(PagestoreClient* client, const char* name,
                                        uint64_t database_id, PagestoreDatabase** database,
                                        PagestoreContext* context);
void pagestore_free_database(PagestoreDatabase* database);
// route is the newest DatabaseRoute seen so far, encoded. Sends no request.
PagestoreStatus pagestore_get_route(PagestoreDatabase* database, PagestoreBuffer* route,
                                    PagestoreContext* context);
// log_status is an encoded LogStatus.
PagestoreStatus pagestore_get_log_status(PagestoreDatabase* database, PagestoreBuffer* log_status,
                                         PagestoreContext* context);
// lsn is at or above every append that was acknowledged before the call.
PagestoreStatus pagestore_get_commit_lsn(PagestoreDatabase* database, uint64_t* lsn,
                                         PagestoreContext* context);
// Reads from all shards concurrently. A read at lsn reflects every record that ends at or below it.
// Writes PAGESTORE_PAGE_SIZE bytes for each key to pages. A page without a version at lsn is zeros,
// and its element of is_present, which may be NULL, is false.
PagestoreStatus pagestore_get_pages(PagestoreDatabase* database, const PagestorePageKey* keys,
                                    size_t key_count, uint64_t lsn, uint8_t* pages,
                                    bool* is_present, PagestoreContext* context);
// Writes fork_count elements to sizes.
PagestoreStatus pagestore_get_fork_sizes(PagestoreDatabase* database,
                                         const PagestoreForkId* fork_ids, size_t fork_count,
                                         uint64_t lsn, PagestoreForkSize* sizes,
                                         PagestoreContext* context);

// Fences the previous writer. If the log is empty, its first record must be on first_timeline.
// Use either pagestore_append_wal or pagestore_append_chunk with one writer. After an error, every
// append fails: open a new writer and continue from its cursor.
PagestoreStatus pagestore_open_writer(PagestoreDatabase* database, uint32_t first_timeline,
                                      PagestoreWriter** writer, PagestoreCursor* cursor,
                                      PagestoreContext* context);
void pagestore_free_writer(PagestoreWriter* writer);
// Takes the next bytes of the WAL stream, cut anywhere. The stream starts at the cursor's end_lsn,
// or at the first byte of any segment if that is 0. Saves the whole records, sets saved_lsn to the
// end of the last, and keeps the rest for the next call. Unless end_lsn is NULL, the bytes are WAL
// only up to it, as in an unfinished segment file, and the next call starts at saved_lsn.
PagestoreStatus pagestore_append_wal(PagestoreWriter* writer, const uint8_t* bytes,
                                     size_t byte_count, const uint64_t* end_lsn,
                                     uint64_t* saved_lsn, PagestoreContext* context);
// Saves all or none of the whole records in bytes, which start at the end of the log. saved_lsn is
// at or above their end. digests is an array of the protocol's RecordDigest, and may be empty.
PagestoreStatus pagestore_append_chunk(PagestoreWriter* writer, uint64_t start_lsn,
                                       const uint8_t* bytes, size_t byte_count,
                                       const uint8_t* digests, size_t digest_byte_count,
                                       uint64_t* saved_lsn, PagestoreContext* context);

// Cuts WAL into chunks of about chunk_byte_count bytes, by the rules of pagestore_append_wal and
// without a cluster. bytes start at start_lsn, which is the end of a record or the start of a
// segment, and must outlive the cutter. timeline is that of the log's cursor, or 0 if it is
// unknown. end_lsn may be NULL.
PagestoreStatus pagestore_create_wal_cutter(const uint8_t* bytes, size_t byte_count,
                                            uint64_t start_lsn, const uint64_t* end_lsn,
                                            uint32_t segment_size, uint32_t timeline,
                                            size_t chunk_byte_count, PagestoreWalCutter** cutter,
                                            PagestoreContext* context);
void pagestore_free_wal_cutter(PagestoreWalCutter* cutter);
// Sets the range of the next chunk; byte_count is 0 after the last. PAGESTORE_INVALID_WAL follows
// the proven chunks. If only zero pages follow the WAL of a timeline above 1, that status first
// comes with the range of each unproven chunk, which must not be appended.
PagestoreStatus pagestore_cut_wal_chunk(PagestoreWalCutter* cutter, uint64_t* start_lsn,
                                        size_t* byte_count, PagestoreContext* context);

#pragma GCC visibility pop

#ifdef __cplusplus
}
#endif
