// Implements pagestore/client.h: each call runs the asynchronous client on a private event loop.
#include <algorithm>

#include "base/log.h"
#include "client/client.h"
#include "client/insert_lsn_reader.h"
#include "net/cluster_binding.h"
#include "net/system_runtime.h"
#include "pagestore/client.h"
#include "sdk/library_settings.h"
#include "sdk/stream_appender.h"
#include "sdk/writer_announcer.h"
#include "security/local_registry.h"

namespace pagestore {
namespace {

static_assert(static_cast<int>(sdk::ErrorCode::kUnsupportedFormat) ==
              static_cast<int>(ErrorCode::kUnsupportedFormat));

sdk::Error convert_error(const Error& error) {
  return {static_cast<sdk::ErrorCode>(error.code), to_string(error)};
}

ForkId convert_fork_id(const sdk::ForkId& id) {
  return {{{id.tablespace_oid, id.database_oid}, id.relation_number}, static_cast<Fork>(id.fork)};
}

// The members are destroyed in the order that Client requires.
struct Session {
  std::vector<Address> seed_addresses;
  ClientCredentialSources credential_sources;
  std::unique_ptr<SystemRuntime> runtime;
  std::unique_ptr<RpcEndpoint> endpoint;
  std::unique_ptr<Client> client;
  std::unique_ptr<Database> database;
  std::unique_ptr<InsertLsnReader> reader;

  Status open(const sdk::Options& options, const std::string& name, uint64_t database_id) {
    if (options.retry_timeout <= 0ms) {
      return make_error(ErrorCode::kInvalidArgument, "retry_timeout={} ms is not positive",
                        options.retry_timeout.count());
    }
    const Duration timeout = std::min(options.retry_timeout, kMaxRetryTimeout);
    seed_addresses = options.seed_addresses;
    credential_sources =
        find_client_credentials(seed_addresses, {options.ca_file, options.token_file});
    ASSIGN_OR_RETURN(CredentialsPtr credentials, Credentials::load_client(credential_sources));
    ASSIGN_OR_RETURN(runtime, SystemRuntime::create(std::move(credentials)));
    endpoint = RpcEndpoint::create(*runtime);
    client = std::make_unique<Client>(*runtime, *endpoint,
                                      ClientOptions{options.seed_addresses, timeout});
    ASSIGN_OR_RETURN(database,
                     runtime->run_task(client->open_database(name, DatabaseId{database_id})));
    reader = std::make_unique<InsertLsnReader>(*runtime, *database, timeout);
    return {};
  }
};

}  // namespace

struct sdk::Database::State {
  Session session;
};

struct sdk::Writer::State {
  State(std::shared_ptr<Database::State> owner, std::unique_ptr<pagestore::Writer> writer,
        uint32_t first_timeline)
      : database(std::move(owner)), appender(std::move(writer), first_timeline) {}

  sdk::Result<sdk::Lsn> append_bytes(ByteSpan bytes, std::optional<pagestore::Lsn> end_lsn) {
    const Status status =
        database->session.runtime->run_task(appender.append_bytes(bytes, end_lsn));
    if (status) return appender.get_end_lsn().value;
    has_failed = true;
    return convert_error(status.error());
  }

  std::shared_ptr<Database::State> database;
  StreamAppender appender;
  std::atomic<bool> has_failed = false;
  std::jthread announcer;
};

namespace sdk {

Writer::Writer(std::unique_ptr<State> state) : state_(std::move(state)) {}
Writer::Writer(Writer&&) noexcept = default;
Writer& Writer::operator=(Writer&&) noexcept = default;
Writer::~Writer() = default;

Lsn Writer::get_end_lsn() const { return state_->appender.get_end_lsn().value; }

Result<Lsn> Writer::append(std::span<const uint8_t> wal_bytes) {
  return state_->append_bytes(wal_bytes, std::nullopt);
}

Result<Lsn> Writer::append_until(std::span<const uint8_t> wal_bytes, Lsn end_lsn) {
  return state_->append_bytes(wal_bytes, pagestore::Lsn{end_lsn});
}

Result<Database> Database::open(const Options& options, const std::string& name,
                                uint64_t database_id) {
  redirect_initial_logger();
  auto state = std::make_shared<State>();
  const Status status = state->session.open(options, name, database_id);
  if (!status) return convert_error(status.error());
  return Database(std::move(state));
}

Result<Lsn> Database::get_commit_lsn() {
  const Session& session = state_->session;
  const auto status = session.runtime->run_task(session.database->get_log_status());
  if (!status) return convert_error(status.error());
  return status->commit_position.lsn.value;
}

Result<std::vector<Page>> Database::get_pages(std::span<const PageKey> keys, Lsn lsn) {
  std::vector<pagestore::PageKey> converted_keys;
  for (const PageKey& key : keys) {
    converted_keys.push_back(make_page_key(convert_fork_id(key.fork_id), key.block));
  }
  const Session& session = state_->session;
  const auto replies =
      session.runtime->run_task(session.reader->get_pages(std::move(converted_keys), {lsn}));
  if (!replies) return convert_error(replies.error());
  std::vector<Page> pages(replies->size());
  for (size_t index = 0; index < pages.size(); ++index) {
    std::ranges::copy((*replies)[index].bytes, pages[index].bytes.begin());
    pages[index].is_present = (*replies)[index].is_present;
  }
  return pages;
}

Result<std::optional<uint32_t>> Database::get_block_count(const ForkId& fork_id, Lsn lsn) {
  const Session& session = state_->session;
  const auto size =
      session.runtime->run_task(session.reader->get_size(convert_fork_id(fork_id), {lsn}));
  if (!size) return convert_error(size.error());
  return size->exists ? std::optional(size->block_count) : std::nullopt;
}

Result<Writer> Database::open_writer(uint32_t first_timeline) {
  const Session& session = state_->session;
  // The writer works without an announcer, as when the credential files have been removed.
  const auto credentials = Credentials::load_client(session.credential_sources);
  const bool is_marked = credentials.has_value();
  auto writer = session.runtime->run_task(session.database->open_writer({}, is_marked));
  if (!writer) return convert_error(writer.error());
  const uint64_t marked_epoch = is_marked ? (*writer)->get_epoch() : 0;
  auto state = std::make_unique<Writer::State>(state_, std::move(*writer), first_timeline);
  if (credentials) {
    state->announcer = start_writer_announcer(
        {session.seed_addresses, *credentials, get_cluster_uuid(*session.endpoint),
         session.database->get_route(), marked_epoch, &state->has_failed});
  } else {
    log_warning("writer_unannounced", {{"error", credentials.error()}});
  }
  return Writer(std::move(state));
}

}  // namespace sdk
}  // namespace pagestore
