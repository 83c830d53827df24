// The installed, blocking client interface. It needs only the C++20 standard library to compile.
// A Database and its Writers are used by the thread that opened it; open one for each thread.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <variant>
#include <vector>

namespace pagestore::sdk {

// A byte position in the WAL; PostgreSQL's "1/A0" is 0x1000000A0.
using Lsn = uint64_t;

// The numbers are those of the wire protocol. docs/clients.md gives the action for each.
enum class ErrorCode : uint8_t {
  kInvalidArgument = 1,
  kNotFound,
  kAlreadyExists,
  kUnavailable,
  kTimeout,
  kWrongShard,
  kNotLeader,
  kFenced,
  kLsnTooOld,
  kInvalidWal,
  kCorruption,
  kIoError,
  kConflict,
  kOverloaded,
  kUnauthenticated,
  kPermissionDenied,
  kUnsupportedFormat,
};

struct Error {
  ErrorCode code = ErrorCode::kInvalidArgument;
  std::string message;  // Starts with the name of code.
};

// A value or an Error. Access to the one that is absent throws std::bad_variant_access.
template <typename T>
class [[nodiscard]] Result {
 public:
  Result(T value) : content_(std::move(value)) {}
  Result(Error error) : content_(std::move(error)) {}

  explicit operator bool() const { return content_.index() == 0; }
  T& operator*() { return std::get<0>(content_); }
  const T& operator*() const { return std::get<0>(content_); }
  T* operator->() { return &**this; }
  const T* operator->() const { return &**this; }
  [[nodiscard]] const Error& get_error() const { return std::get<1>(content_); }

 private:
  std::variant<T, Error> content_;
};

enum class Fork : uint8_t { kMain = 0, kFsm = 1, kVm = 2, kInit = 3 };

struct ForkId {
  uint32_t tablespace_oid = 0;
  uint32_t database_oid = 0;
  uint32_t relation_number = 0;
  Fork fork = Fork::kMain;
};

struct PageKey {
  ForkId fork_id;
  uint32_t block = 0;
};

struct Page {
  std::array<uint8_t, 8192> bytes{};  // Zeros if the page is absent.
  bool is_present = false;            // False if the page has no version at the LSN.
};

struct Options {
  // HOST:PORT of the controllers, optionally followed by shard servers.
  std::vector<std::string> seed_addresses;
  // If empty, taken from the environment or a local cluster; see docs/installation.md.
  std::string ca_file;
  std::string token_file;
  // Every call ends within this time, and retries transient failures until then. An append ends
  // after this long without progress.
  std::chrono::milliseconds retry_timeout = std::chrono::seconds(30);
};

// The one writer of a database's log. It may outlive its Database.
class Writer {
 public:
  Writer(Writer&&) noexcept;
  Writer& operator=(Writer&&) noexcept;
  ~Writer();

  // Returns the end of the last saved record, which is at first the end of the log.
  [[nodiscard]] Lsn get_end_lsn() const;

  // Takes the next bytes of the WAL stream, cut anywhere. The stream starts at the initial
  // get_end_lsn(), or at the first byte of any segment if that is 0. Returns get_end_lsn() when all
  // complete records are saved, and keeps the rest for the next call. After an error, such as
  // kFenced or kInvalidWal, every call fails: open a new writer and continue from its end.
  // Bytes that are not WAL are kInvalidWal, with one exception on timeline 1: zeros may follow a
  // whole record to the end of its page, and then zeros or recycled pages.
  Result<Lsn> append(std::span<const uint8_t> wal_bytes);

  // As append, for bytes that are WAL only up to end_lsn, as in an unfinished segment file. end_lsn
  // is the end of a record or of a page, as the server that has written the bytes reports it.
  // Returns kInvalidWal unless the WAL reaches it. Discards the later bytes, so the next call
  // starts at get_end_lsn().
  Result<Lsn> append_until(std::span<const uint8_t> wal_bytes, Lsn end_lsn);

 private:
  friend class Database;
  struct State;
  explicit Writer(std::unique_ptr<State> state);

  std::unique_ptr<State> state_;
};

// Calls follow splits and failovers by themselves. A read at lsn reflects every record that ends at
// or below it, and each page is verified against a checksum that covers its key and lsn.
class Database {
 public:
  // Unless database_id is 0, the database must have it, and can be opened while etcd is down.
  static Result<Database> open(const Options& options, const std::string& name,
                               uint64_t database_id = 0);

  // The result is at or above every append that was acknowledged before the call.
  Result<Lsn> get_commit_lsn();
  // Reads from all shards concurrently, and returns the pages in the order of keys.
  Result<std::vector<Page>> get_pages(std::span<const PageKey> keys, Lsn lsn);
  // Returns nullopt if the fork does not exist at lsn.
  Result<std::optional<uint32_t>> get_block_count(const ForkId& fork_id, Lsn lsn);
  // Fences the previous writer. If the log is empty, its first record must be on first_timeline.
  Result<Writer> open_writer(uint32_t first_timeline = 1);

 private:
  friend class Writer;
  struct State;
  explicit Database(std::shared_ptr<State> state) : state_(std::move(state)) {}

  std::shared_ptr<State> state_;
};

}  // namespace pagestore::sdk
