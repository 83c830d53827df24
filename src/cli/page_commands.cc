// page get, explain and size.
#include <absl/strings/escaping.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "admin/database_operations.h"
#include "cli/database_command.h"
#include "cli/shard_table.h"
#include "cli/text_table.h"
#include "postgres/wal_format.h"

namespace pagestore {
namespace {

class ForkCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_required_option("--relation", "SPC/DB/REL", key_.relation,
                                  "Tablespace OID, database OID and relation file number");
    arguments.add_option("--fork", "FORK", key_.fork, "main, fsm, vm or init (default main)");
    arguments.add_option("--lsn", "LSN", lsn_, "Default: the end of the committed log");
  }

 protected:
  virtual Task<Status> read_at(const GlobalOptions& options, Database& database, Lsn lsn) = 0;

  void declare_hint(ArgumentList& arguments) {
    arguments.add_option("--not-modified-since", "LSN", not_modified_since_,
                         "No later record changes it, so the shard need not have replayed further");
  }

  [[nodiscard]] Lsn get_hint() const { return not_modified_since_.value_or(Lsn{}); }

  PageKey key_;

 private:
  Task<Status> run_with_database(ClientContext& context, Database& database) final {
    if (!lsn_) {
      CO_ASSIGN_OR_RETURN(const LogStatus log, co_await database.get_log_status());
      lsn_ = log.commit_position.lsn;
    } else if (const Lsn page_lsn = *lsn_ - lsn_->value % postgres::kWalPageSize;
               *lsn_ == page_lsn + sizeof(postgres::WalPageHeader) ||
               *lsn_ == page_lsn + sizeof(postgres::WalSegmentHeader)) {
      // If its last record ends with a page, PostgreSQL reports the LSN after the next page header.
      // The first read waits until the log has reached that page.
      std::ignore = co_await database.get_page(key_, page_lsn, get_hint());
      const Result<LogStatus> log = co_await database.get_log_status();
      if (log && log->commit_position.lsn == page_lsn) lsn_ = page_lsn;
    }
    co_return co_await read_at(context.options, database, *lsn_);
  }

  std::optional<Lsn> lsn_;
  std::optional<Lsn> not_modified_since_;
};

class PageCommand : public ForkCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    ForkCommand::declare_options(arguments);
    arguments.add_required_option("--block", "N", key_.block, "Block number");
    arguments.add_option("--shard", "ID", shard_id_, "Ask this shard only, without retry");
  }

  Status check_usage(const GlobalOptions& options) override {
    if (key_.is_size_key()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--block {} is above the last block number, {}", key_.block,
                        kSizeBlock - 1);
    }
    return ForkCommand::check_usage(options);
  }

 protected:
  Task<Result<PageData>> read_page(Database& database, Lsn lsn) const {
    if (!shard_id_) return database.get_page(key_, lsn, get_hint());
    return database.get_page_from_shard(ShardId{*shard_id_}, key_, lsn, get_hint());
  }

  std::optional<uint32_t> shard_id_;
};

class GetCommand final : public PageCommand {
  void declare_options(ArgumentList& arguments) override {
    PageCommand::declare_options(arguments);
    declare_hint(arguments);
  }

  Task<Status> read_at(const GlobalOptions& options, Database& database, Lsn lsn) override {
    CO_ASSIGN_OR_RETURN(const PageData page, co_await read_page(database, lsn));
    if (options.prints_json) {
      options.print_result({{"lsn", to_string(lsn)},
                            {"is_present", page.is_present},
                            {"base64", absl::Base64Escape(std::string(to_text(page.bytes)))}},
                           "");
    } else if (std::fwrite(page.bytes.data(), page.bytes.size(), 1, stdout) != 1 ||
               std::fflush(stdout) != 0) {
      co_return make_error(ErrorCode::kIoError, "writing standard output: {}",
                           std::strerror(errno));
    }
    co_return {};
  }
};

class ExplainCommand final : public PageCommand {
  Task<Status> read_at(const GlobalOptions& options, Database& database, Lsn lsn) override {
    // Only the owner explains a page, so any other shard's refusal is the answer.
    if (shard_id_) {
      const Result<PageData> page = co_await read_page(database, lsn);
      if (!page && page.error().code != ErrorCode::kCorruption) co_return Failure(page.error());
    }
    CO_ASSIGN_OR_RETURN(const auto descriptions, co_await database.explain(key_, lsn));
    Json versions = Json::array();
    for (const VersionDescription& version : descriptions) {
      versions.push_back(
          {{"lsn", to_string(version.lsn)},
           {"kind", to_string(version.kind)},
           {"record_type", version.record_type},
           {"byte_count", version.byte_count},
           {"source", version.source},
           {"quarantine", version.quarantine.empty() ? Json() : Json(version.quarantine)}});
    }
    const DatabaseRoute& route = database.get_route();
    const ShardMap logical_map = route.map.get_logical_map();
    const ShardInfo* shard = logical_map.find_owner(key_, lsn);
    if (shard == nullptr) {
      co_return make_error(ErrorCode::kLsnTooOld, "lsn={} has expired during the call", lsn);
    }
    const Json owner = describe_shard(route, *shard);
    const std::string hash =
        fmt::format("{:08x}", compute_stripe_hash(key_, route.map.stripe_size_pages));
    options.print_result(
        {{"key", to_string(key_)},
         {"lsn", to_string(lsn)},
         {"stripe_hash", hash},
         {"owner", owner},
         {"versions", versions}},
        fmt::format("page {} at LSN {} has stripe hash {} and this owner:\n{}\n{}", key_, lsn, hash,
                    format_shard_table(Json::array({owner})),
                    format_table(versions, {"lsn", "kind", "record_type", "byte_count", "source",
                                            "quarantine"})));
    co_return {};
  }
};

class SizeCommand final : public ForkCommand {
  void declare_options(ArgumentList& arguments) override {
    ForkCommand::declare_options(arguments);
    declare_hint(arguments);
  }

  Task<Status> read_at(const GlobalOptions& options, Database& database, Lsn lsn) override {
    const ForkId fork_id = key_.get_fork_id();
    CO_ASSIGN_OR_RETURN(const ForkSize size, co_await database.get_size(fork_id, lsn, get_hint()));
    options.print_result(
        {{"lsn", to_string(lsn)}, {"exists", size.exists}, {"block_count", size.block_count}},
        size.exists ? fmt::format("{} has {} blocks at LSN {}", fork_id, size.block_count, lsn)
                    : fmt::format("{} does not exist at LSN {}", fork_id, lsn));
    co_return {};
  }
};

const CommandRegistration<GetCommand> kGetRegistration(
    "page get", "Write the 8,192 bytes of a page to standard output");
const CommandRegistration<ExplainCommand> kExplainRegistration(
    "page explain", "Print a page's owner, its base image and its deltas");
const CommandRegistration<SizeCommand> kSizeRegistration("page size",
                                                         "Print the block count of a fork");

}  // namespace
}  // namespace pagestore
