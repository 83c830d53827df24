// Implements the clients, databases and writers of pagestore/pagestore.h on a ClientThread.
#include <absl/strings/str_split.h>

#include "client/insert_lsn_reader.h"
#include "net/cluster_binding.h"
#include "protocol/admin_messages.h"
#include "runtime/concurrency.h"
#include "sdk/c_boundary.h"
#include "sdk/client_thread.h"
#include "sdk/library_settings.h"
#include "sdk/stream_appender.h"

using namespace pagestore;

namespace {

using Session = ClientThread::Session;

struct DatabaseState : std::enable_shared_from_this<DatabaseState> {
  DatabaseState(Session& session, std::unique_ptr<Database> opened_database)
      : database(std::move(opened_database)),
        reader(session.runtime, *database, session.retry_timeout) {}

  std::unique_ptr<Database> database;
  InsertLsnReader reader;
};

Task<> close_writer(std::shared_ptr<DatabaseState> owner, uint64_t marked_epoch) {
  co_await owner->database->close_writer(marked_epoch);
}

struct WriterState {
  WriterState(Session& owning_session, DatabaseState& database, StreamAppender opened_appender,
              uint64_t epoch)
      : session(owning_session),
        owner(database.shared_from_this()),
        appender(std::move(opened_appender)),
        marked_epoch(epoch) {}
  ~WriterState() { session.closing_tasks.spawn(close_writer(owner, marked_epoch)); }

  Session& session;
  std::shared_ptr<DatabaseState> owner;
  StreamAppender appender;
  uint64_t marked_epoch;  // As in Database::announce_writer.
  TaskGroup announcer;
};

}  // namespace

struct PagestoreClient {
  std::shared_ptr<ClientThread> thread;
  CredentialsPtr credentials;
};

// The session owns each state, so only its tasks may use one.
struct PagestoreDatabase {
  std::shared_ptr<ClientThread> thread;
  DatabaseState* state = nullptr;
};

struct PagestoreWriter {
  std::shared_ptr<ClientThread> thread;
  WriterState* state = nullptr;
};

namespace {

Status run_task(const auto* handle, const PagestoreContext* context,
                const ClientThread::TaskFactory& make_task) {
  return handle->thread->run_task(make_task, [context] {
    return context != nullptr && context->is_interrupted != nullptr &&
           context->is_interrupted(context->interrupt_argument);
  });
}

Task<Status> return_success() { co_return {}; }

Status copy_to_buffer(ByteSpan bytes, PagestoreBuffer* buffer) {
  *buffer = {new uint8_t[bytes.size()], bytes.size()};
  std::ranges::copy(bytes, buffer->bytes);
  return {};
}

std::string convert_string(const char* text) { return text != nullptr ? text : ""; }

ForkId convert_fork_id(const PagestoreForkId& id) {
  return {{{id.tablespace_oid, id.database_oid}, id.relation_number}, static_cast<Fork>(id.fork)};
}

PagestoreCursor convert_cursor(const postgres::WalCursor& cursor) {
  return {cursor.end_lsn.value,
          cursor.last_record_lsn.value,
          cursor.last_record_crc,
          cursor.timeline,
          cursor.system_identifier,
          cursor.segment_size,
          cursor.major_version,
          cursor.hint_logging == postgres::HintLogging::kOn,
          cursor.tracks_commit_timestamps,
          cursor.has_imageless_hints,
          cursor.consistent_lsn.value};
}

Result<CredentialsPtr> load_credentials(const PagestoreOptions& options) {
  Result<CredentialsPtr> credentials =
      Credentials::load_client({convert_string(options.ca_file), convert_string(options.token_file),
                                convert_string(options.token)},
                               /*reload_interval=*/0s);
  if (credentials) return credentials;
  return make_error(ErrorCode::kUnauthenticated, "{}", credentials.error().message);
}

Result<ClientThread::Options> convert_options(const PagestoreOptions& options,
                                              const PagestoreClient* former) {
  ClientOptions client_options;
  client_options.seed_addresses =
      absl::StrSplit(convert_string(options.seed_addresses), ',', absl::SkipEmpty());
  if (client_options.seed_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "seed_addresses is empty");
  }
  if (options.retry_timeout_ms != 0) {
    client_options.retry_timeout = std::chrono::milliseconds(
        std::min<uint64_t>(options.retry_timeout_ms, kMaxRetryTimeout.count()));
  }
  ASSIGN_OR_RETURN(CredentialsPtr credentials,
                   former != nullptr ? former->credentials : load_credentials(options));
  return ClientThread::Options{std::move(credentials), std::move(client_options),
                               convert_string(options.cluster_uuid)};
}

Task<Status> list_databases(Client& client, std::vector<DatabaseSummary>& summaries) {
  while (true) {
    const ListDatabasesRequest request{summaries.empty() ? "" : summaries.back().name};
    CO_ASSIGN_OR_RETURN(const auto part, co_await client.call_controller(request));
    if (part.empty()) co_return {};
    summaries.insert(summaries.end(), part.begin(), part.end());
  }
}

Task<Status> open_database(Session& session, const char* name, DatabaseId database_id,
                           PagestoreDatabase& handle) {
  CO_ASSIGN_OR_RETURN(auto database, co_await session.client.open_database(name, database_id));
  handle.state = session.add_object(std::make_shared<DatabaseState>(session, std::move(database)));
  co_return {};
}

// Lets `database delete` find an idle writer, whose connection may have been closed.
Task<> announce_idle_writer(Runtime& runtime, const WriterState& state) {
  while (true) {
    co_await sleep_for(runtime, kWriterAnnouncementInterval);
    if (state.appender.has_failed()) break;
    if (state.appender.is_ready())
      std::ignore = co_await state.owner->database->announce_writer(state.marked_epoch);
  }
  co_await close_writer(state.owner, state.marked_epoch);
}

Task<Status> open_writer(Session& session, DatabaseState& owner, uint32_t first_timeline,
                         PagestoreWriter& handle, PagestoreCursor& cursor) {
  CO_ASSIGN_OR_RETURN(auto writer, co_await owner.database->open_writer({}, /*is_marked=*/true));
  const uint64_t marked_epoch = writer->get_epoch();
  cursor = convert_cursor(writer->get_initial_cursor());
  handle.state = session.add_object(std::make_shared<WriterState>(
      session, owner, StreamAppender(std::move(writer), first_timeline), marked_epoch));
  handle.state->announcer.spawn(announce_idle_writer(session.runtime, *handle.state));
  co_return {};
}

Task<Status> store_saved_lsn(Task<Status> append, const StreamAppender& appender, uint64_t& lsn) {
  CO_RETURN_IF_ERROR(co_await append);
  lsn = appender.get_end_lsn().value;
  co_return {};
}

// The writer's own timeout is restarted by each part of a large chunk. It states the cause, and so
// gets the time to expire first.
Task<Status> limit_append_duration(Session& session, const Database& database, size_t byte_count,
                                   Task<Status> append) {
  constexpr Duration kWriterTimeoutLatency = 50ms;
  constexpr Duration kRoutePollInterval = 1s;
  const TimePoint deadline = session.runtime.get_time() + session.retry_timeout;
  std::optional<Status> status;
  Signal completion_signal(session.runtime);
  TaskGroup task;
  task.spawn(store_result(std::move(append), status, completion_signal));
  // The rate limit can change, and the route can learn of it, during the append.
  Duration rate_limit_delay{};
  while (!status) {
    rate_limit_delay =
        std::max(rate_limit_delay, compute_rate_limit_delay(database.get_route(), byte_count));
    const TimePoint end_time = deadline + rate_limit_delay + kWriterTimeoutLatency;
    const TimePoint now = session.runtime.get_time();
    if (now >= end_time) break;
    co_await completion_signal.wait_until(std::min(end_time, now + kRoutePollInterval));
  }
  if (status) co_return *status;
  co_return make_error(ErrorCode::kTimeout, "append was not complete within retry_timeout_ms={}",
                       session.retry_timeout / 1ms);
}

Result<LogStatus> fetch_log_status(PagestoreDatabase* database, PagestoreContext* context) {
  LogStatus log_status;
  RETURN_IF_ERROR(run_task(database, context, [&](Session& /*session*/) {
    return store_result(database->state->database->get_log_status(), log_status);
  }));
  return log_status;
}

void free_handle(auto* handle) {
  if (handle == nullptr) return;
  run_c_function(nullptr, [&] {
    handle->thread->release_object(handle->state);
    return Status();
  });
  delete handle;
}

}  // namespace

uint32_t pagestore_get_protocol_version() { return kCurrentVersion; }

const char* pagestore_get_status_name(PagestoreStatus status) {
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the names are literals.
  return status == PAGESTORE_OK ? "ok" : get_error_name(static_cast<ErrorCode>(status)).data();
}

void pagestore_free_buffer(PagestoreBuffer* buffer) {
  if (buffer != nullptr) delete[] std::exchange(*buffer, {}).bytes;
}

PagestoreStatus pagestore_create_client(const PagestoreOptions* options, PagestoreClient** client,
                                        PagestoreContext* context) {
  return pagestore_recreate_client(nullptr, options, client, context);
}

PagestoreStatus pagestore_recreate_client(const PagestoreClient* former,
                                          const PagestoreOptions* options, PagestoreClient** client,
                                          PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    redirect_initial_logger();
    ASSIGN_OR_RETURN(const auto converted_options, convert_options(*options, former));
    ASSIGN_OR_RETURN(auto thread, ClientThread::start(converted_options));
    *client = new PagestoreClient{std::move(thread), converted_options.credentials};
    return {};
  });
}

void pagestore_stop_client(PagestoreClient* client) { client->thread->stop(); }

void pagestore_free_client(PagestoreClient* client) { delete client; }

PagestoreStatus pagestore_get_cluster_uuid(PagestoreClient* client, PagestoreBuffer* uuid,
                                           PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    std::string text;
    RETURN_IF_ERROR(run_task(client, context, [&](Session& session) {
      text = get_cluster_uuid(session.endpoint);
      return return_success();
    }));
    return copy_to_buffer(to_bytes(text), uuid);
  });
}

PagestoreStatus pagestore_list_databases(PagestoreClient* client, PagestoreBuffer* summaries,
                                         PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    std::vector<DatabaseSummary> values;
    RETURN_IF_ERROR(run_task(
        client, context, [&](Session& session) { return list_databases(session.client, values); }));
    return copy_to_buffer(encode(values), summaries);
  });
}

PagestoreStatus pagestore_open_database(PagestoreClient* client, const char* name,
                                        uint64_t database_id, PagestoreDatabase** database,
                                        PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    auto handle = std::make_unique<PagestoreDatabase>(client->thread);
    RETURN_IF_ERROR(run_task(client, context, [&](Session& session) {
      return open_database(session, name, DatabaseId{database_id}, *handle);
    }));
    *database = handle.release();
    return {};
  });
}

void pagestore_free_database(PagestoreDatabase* database) { free_handle(database); }

PagestoreStatus pagestore_get_route(PagestoreDatabase* database, PagestoreBuffer* route,
                                    PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    Buffer encoded_route;
    RETURN_IF_ERROR(run_task(database, context, [&](Session& /*session*/) {
      encoded_route = encode(database->state->database->get_route());
      return return_success();
    }));
    return copy_to_buffer(encoded_route, route);
  });
}

PagestoreStatus pagestore_get_log_status(PagestoreDatabase* database, PagestoreBuffer* log_status,
                                         PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    ASSIGN_OR_RETURN(const LogStatus value, fetch_log_status(database, context));
    return copy_to_buffer(encode(value), log_status);
  });
}

PagestoreStatus pagestore_get_commit_lsn(PagestoreDatabase* database, uint64_t* lsn,
                                         PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    ASSIGN_OR_RETURN(const LogStatus log_status, fetch_log_status(database, context));
    *lsn = log_status.commit_position.lsn.value;
    return {};
  });
}

PagestoreStatus pagestore_get_pages(PagestoreDatabase* database, const PagestorePageKey* keys,
                                    size_t key_count, uint64_t lsn, uint8_t* pages,
                                    bool* is_present, PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    std::vector<PageKey> converted_keys;
    converted_keys.reserve(key_count);
    for (const PagestorePageKey& key : std::span(keys, key_count)) {
      converted_keys.push_back(make_page_key(convert_fork_id(key.fork_id), key.block));
    }
    std::vector<PageData> replies;
    RETURN_IF_ERROR(run_task(database, context, [&](Session& /*session*/) {
      return store_result(database->state->reader.get_pages(std::move(converted_keys), {lsn}),
                          replies);
    }));
    for (size_t index = 0; index < key_count; ++index) {
      std::ranges::copy(replies[index].bytes, pages + index * PAGESTORE_PAGE_SIZE);
      if (is_present != nullptr) is_present[index] = replies[index].is_present;
    }
    return {};
  });
}

PagestoreStatus pagestore_get_fork_sizes(PagestoreDatabase* database,
                                         const PagestoreForkId* fork_ids, size_t fork_count,
                                         uint64_t lsn, PagestoreForkSize* sizes,
                                         PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    std::vector<ForkId> converted_ids(fork_count);
    std::ranges::transform(std::span(fork_ids, fork_count), converted_ids.begin(), convert_fork_id);
    std::vector<ForkSize> replies;
    RETURN_IF_ERROR(run_task(database, context, [&](Session& /*session*/) {
      return store_result(database->state->reader.get_sizes(std::move(converted_ids), {lsn}),
                          replies);
    }));
    for (size_t index = 0; index < fork_count; ++index) {
      sizes[index] = {replies[index].block_count, replies[index].exists};
    }
    return {};
  });
}

PagestoreStatus pagestore_open_writer(PagestoreDatabase* database, uint32_t first_timeline,
                                      PagestoreWriter** writer, PagestoreCursor* cursor,
                                      PagestoreContext* context) {
  return run_c_function(context, [&]() -> Status {
    auto handle = std::make_unique<PagestoreWriter>(database->thread);
    RETURN_IF_ERROR(run_task(database, context, [&](Session& session) {
      return open_writer(session, *database->state, first_timeline, *handle, *cursor);
    }));
    *writer = handle.release();
    return {};
  });
}

void pagestore_free_writer(PagestoreWriter* writer) { free_handle(writer); }

PagestoreStatus pagestore_append_wal(PagestoreWriter* writer, const uint8_t* bytes,
                                     size_t byte_count, const uint64_t* end_lsn,
                                     uint64_t* saved_lsn, PagestoreContext* context) {
  return run_c_function(context, [&] {
    return run_task(writer, context, [&](Session& /*session*/) {
      StreamAppender& appender = writer->state->appender;
      return store_saved_lsn(
          appender.append_bytes({bytes, byte_count}, convert_optional_lsn(end_lsn)), appender,
          *saved_lsn);
    });
  });
}

PagestoreStatus pagestore_append_chunk(PagestoreWriter* writer, uint64_t start_lsn,
                                       const uint8_t* bytes, size_t byte_count,
                                       const uint8_t* digests, size_t digest_byte_count,
                                       uint64_t* saved_lsn, PagestoreContext* context) {
  return run_c_function(context, [&] {
    const WalChunk chunk{{start_lsn},
                         Buffer::copy_from({bytes, byte_count}),
                         Buffer::copy_from({digests, digest_byte_count})};
    return run_task(writer, context, [&](Session& session) {
      StreamAppender& appender = writer->state->appender;
      return store_saved_lsn(
          limit_append_duration(session, *writer->state->owner->database,
                                byte_count + digest_byte_count, appender.append_chunk(chunk)),
          appender, *saved_lsn);
    });
  });
}
