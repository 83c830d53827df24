#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "admin/snapshot/retention_retry.h"
#include "admin/snapshot/snapshot_reader.h"
#include "cli/database_command.h"
#include "cli/log_replay.h"
#include "cli/progress.h"
#include "postgres/state/state_pages.h"

namespace pagestore {
namespace {

using reference::ReferenceReplayer;

constexpr auto kScope = postgres::ForkScope::kRelationsAndState;
constexpr size_t kMaxListedDifferences = 100;
constexpr size_t kAllocatedPageBytes = 10 * kKiB;  // The allocator's size class.

// Counts all differences, and keeps the descriptions of the lowest keys. add is thread-safe.
class DifferenceList {
 public:
  void add(const PageKey& key, std::string description) {
    const std::scoped_lock lock(mutex_);
    ++count_;
    descriptions_.emplace(key, std::move(description));
    if (descriptions_.size() > kMaxListedDifferences) {
      descriptions_.erase(std::prev(descriptions_.end()));
    }
  }

  void clear() {
    count_ = 0;
    descriptions_.clear();
  }

  [[nodiscard]] uint64_t get_count() const { return count_; }
  [[nodiscard]] const auto& get_descriptions() const { return descriptions_; }

 private:
  std::mutex mutex_;
  uint64_t count_ = 0;
  std::map<PageKey, std::string> descriptions_;
};

std::vector<ForkListing> select_forks(std::span<const ForkListing> forks,
                                      const ReferenceReplayer& replayer) {
  std::vector<ForkListing> selected;
  std::ranges::copy_if(forks, std::back_inserter(selected), [&](const ForkListing& fork) {
    return replayer.is_in_range(fork.fork_id.relation);
  });
  return selected;
}

void compare_sizes(const ReferenceReplayer& replayer, std::span<const ForkListing> forks,
                   DifferenceList& differences) {
  for (const auto& [fork_id, block_count] : forks) {
    const std::optional<BlockNumber> expected = replayer.get_fork_size(fork_id);
    if (expected == block_count || replayer.is_fork_unknown(fork_id)) continue;
    differences.add(make_size_key(fork_id),
                    fmt::format("block_count={} expected={}", block_count,
                                expected ? std::to_string(*expected) : "no such fork"));
  }
  for (const ForkId& fork_id : replayer.list_forks(kScope)) {
    if (std::ranges::binary_search(forks, fork_id, {}, &ForkListing::fork_id) ||
        replayer.is_fork_unknown(fork_id)) {
      continue;
    }
    differences.add(make_size_key(fork_id),
                    fmt::format("the fork is missing; expected block_count={}",
                                *replayer.get_fork_size(fork_id)));
  }
}

// Before version 8, a commit with an origin but no origin timestamp stored the time 0.
void adopt_zero_timestamps(const PageKey& key, ByteSpan actual, Page& expected) {
  constexpr const postgres::Slru& kSlru = postgres::kCommitTimestampSlru;
  if (key != postgres::make_state_key(kSlru.kind, key.block) || actual.size() != kPageSize) return;
  for (size_t index = 0; index < kSlru.ids_per_page; ++index) {
    const size_t offset = index * postgres::kCommitTimestampSize;
    const bool has_origin = load<uint16_t>(&actual[offset + sizeof(int64_t)]) != 0;
    if (has_origin && load<int64_t>(&actual[offset]) == 0) store(&expected[offset], int64_t{0});
  }
}

Status compare_pages(const ReferenceReplayer& replayer, DifferenceList& differences,
                     std::span<const PageKey> keys, std::span<const PageData> pages) {
  for (size_t index = 0; index < keys.size(); ++index) {
    if (replayer.is_fork_unknown(keys[index].get_fork_id())) continue;
    Result<Page> expected = replayer.get_page(keys[index]);
    if (!expected && expected.error().code == ErrorCode::kIoError) return Failure(expected.error());
    const Buffer& actual = pages[index].bytes;
    if (expected) adopt_zero_timestamps(keys[index], actual, *expected);
    if (!expected) {
      differences.add(keys[index], "the reference failed: " + expected.error().message);
    } else if (!std::ranges::equal(actual, *expected)) {
      const auto [actual_byte, expected_byte] = std::ranges::mismatch(actual, *expected);
      differences.add(keys[index],
                      fmt::format("first difference at offset={}: byte={:#04x} expected={:#04x}",
                                  actual_byte - actual.begin(), *actual_byte, *expected_byte));
    }
  }
  return {};
}

class VerifyCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    arguments.add_option("--lsn", "LSN", requested_lsn_,
                         "Include the records that end at or below LSN (default: the whole log)");
    arguments.add_option("--memory-mib", "MIB", memory_mib_,
                         "Memory for expected pages; a larger database takes several passes");
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    CO_RETURN_IF_ERROR(co_await verify_retained_log(context, database));
    print_report(context.options);
    if (differences_.get_count() == 0) co_return {};
    co_return make_error(
        ErrorCode::kCorruption, "{} pages and sizes differ at lsn={}; first key={}",
        differences_.get_count(), lsn_, differences_.get_descriptions().begin()->first);
  }

 private:
  // Starts again if the start of the log advances. That can happen until the retention LSN is
  // leased, and afterwards only up to that LSN.
  Task<Status> verify_retained_log(ClientContext& context, Database& database) {
    Status result;
    std::pair<uint64_t, Lsn> previous_start;
    for (int attempt_count = 0; attempt_count < kMaxRetentionAttemptCount; ++attempt_count) {
      CO_ASSIGN_OR_RETURN(const LogStatus status, co_await database.get_log_status());
      lsn_ = requested_lsn_.value_or(status.cursor.end_lsn);
      CO_ASSIGN_OR_RETURN(const Lsn read_lsn, resolve_read_lsn(status, lsn_));
      // The retention LSN advances before the log is released, so that of this route is late
      // enough.
      CO_ASSIGN_OR_RETURN(const auto base_database,
                          co_await context.client.open_database(get_database_name(),
                                                                database.get_route().database_id));
      base_database->skip_range_check();  // The retention LSN can be below the consistency point.
      const std::pair start(std::max<uint64_t>(status.first_index, 1),
                            base_database->get_route().retention_lsn);
      if (std::exchange(previous_start, start) == start) break;
      const uint64_t first_index = start.first;
      // The log of a branch starts at its branch point.
      const Lsn base_lsn =
          std::max(start.second, std::min(database.get_route().branch_lsn, read_lsn));
      is_base_inherited_ = base_lsn > start.second;
      replay_ = {.first_index = first_index,
                 .last_index = status.commit_position.index,
                 .base_lsn = first_index > 1 ? base_lsn : Lsn{},
                 .until_lsn = read_lsn};
      SnapshotReader base_reader(context, *base_database, base_lsn,
                                 choose_retention_lease(attempt_count == 0));
      base_reader.omit_unusable_keys();
      SnapshotReader reader(context, database, read_lsn);
      result = co_await run_passes(context, database, base_reader, reader);
      if (result || result.error().code != ErrorCode::kLsnTooOld) break;
    }
    co_return result;
  }

  Task<Status> run_passes(ClientContext& context, Database& database, SnapshotReader& base_reader,
                          SnapshotReader& reader) {
    differences_.clear();
    verified_image_count_ = 0;
    unknown_forks_.clear();
    CO_ASSIGN_OR_RETURN(forks_, co_await reader.list_forks(kScope));
    ReferenceReplayer::Options options{.max_page_count = get_max_page_count()};
    for (pass_count_ = 1;; ++pass_count_) {
      ReferenceReplayer replayer(options);
      CO_ASSIGN_OR_RETURN(const auto end_relation,
                          co_await run_pass(context, database, base_reader, reader, replayer));
      if (!end_relation) co_return {};
      options.first_relation = *end_relation;
      options.directory_copies = replayer.get_directory_copies();
    }
  }

  [[nodiscard]] size_t get_max_page_count() const {
    return memory_mib_ * kMiB / kAllocatedPageBytes;
  }

  // Verifies as many relations as fit in memory, and returns the next one.
  Task<Result<std::optional<RelationId>>> run_pass(ClientContext& context, Database& database,
                                                   SnapshotReader& base_reader,
                                                   SnapshotReader& reader,
                                                   ReferenceReplayer& replayer) {
    if (replay_.base_lsn != Lsn{}) {
      CO_RETURN_IF_ERROR(co_await load_base_pages(base_reader, replayer));
    }
    CO_RETURN_IF_ERROR(co_await replay_log(context.runtime, database, replay_, replayer));
    const std::optional<RelationId> end_relation = replayer.limit_page_count();
    CO_RETURN_IF_ERROR(replayer.get_file_status());
    record_counts_ = replayer.get_record_counts();
    redo_counts_ = replayer.get_redo_counts();
    verified_image_count_ += replayer.get_verified_image_count();

    const std::vector<ForkListing> forks = select_forks(forks_, replayer);
    for (const ForkListing& fork : forks) {
      if (replayer.is_fork_unknown(fork.fork_id)) unknown_forks_.insert(fork.fork_id);
    }
    compare_sizes(replayer, forks, differences_);
    ProgressReporter progress("Comparing", ProgressReporter::Unit::kPages, count_pages(forks));
    CO_RETURN_IF_ERROR(co_await reader.read_pages(
        forks, std::bind_front(compare_pages, std::cref(replayer), std::ref(differences_)),
        std::ref(progress)));
    co_return end_relation;
  }

  // Replaces the released part of the log with the cluster's own pages at base_lsn.
  Task<Status> load_base_pages(SnapshotReader& reader, ReferenceReplayer& replayer) const {
    CO_ASSIGN_OR_RETURN(std::vector<ForkListing> forks, co_await reader.list_forks(kScope));
    std::ranges::sort(forks, {}, [](const ForkListing& fork) {
      return std::pair(fork.fork_id.relation.relation_number, fork.fork_id);
    });
    std::mutex mutex;
    const auto import_batch = [&](std::span<const PageKey> keys, std::span<const PageData> pages) {
      const std::scoped_lock lock(mutex);
      for (size_t index = 0; index < keys.size(); ++index) {
        if (!pages[index].is_present) continue;
        replayer.import_page(keys[index], load<Page>(pages[index].bytes.data()));
      }
      return replayer.get_file_status();
    };
    const auto import_failed_keys = [&] {
      for (const PageKey& key : reader.take_failed_keys()) {
        replayer.import_unknown_key(key, replay_.base_lsn);
      }
    };
    ProgressReporter progress("Loading", ProgressReporter::Unit::kPages);
    for (const ForkListing& fork : forks) replayer.import_fork_size(fork.fork_id, fork.block_count);
    import_failed_keys();
    // Loads a sixteenth of the memory limit at a time, of the forks that the replayer still keeps.
    for (std::span rest = forks; !rest.empty();) {
      replayer.limit_page_count();
      std::vector<ForkListing> batch;
      for (size_t page_count = 0; !rest.empty() && page_count <= get_max_page_count() / 16;
           rest = rest.subspan(1)) {
        if (!replayer.get_fork_size(rest.front().fork_id)) continue;
        batch.push_back(rest.front());
        page_count += rest.front().block_count;
      }
      CO_RETURN_IF_ERROR(co_await reader.read_pages(batch, import_batch, std::ref(progress)));
      import_failed_keys();
    }
    co_return {};
  }

  void print_report(const GlobalOptions& options) const {
    std::vector<ForkListing> forks = forks_;
    std::erase_if(forks, [](const ForkListing& fork) {
      return postgres::is_state_relation(fork.fork_id.relation);
    });
    const uint64_t state_page_count = count_pages(forks_) - count_pages(forks);
    std::erase_if(
        forks, [this](const ForkListing& fork) { return unknown_forks_.contains(fork.fork_id); });
    Json document{{"lsn", to_string(lsn_)},
                  {"base_lsn", to_string(replay_.base_lsn)},
                  {"fork_count", forks.size()},
                  {"page_count", count_pages(forks)},
                  {"state_page_count", state_page_count},
                  {"pass_count", pass_count_},
                  {"difference_count", differences_.get_count()},
                  {"differences", Json::array()},
                  {"skipped_forks", Json::array()},
                  {"verified_image_count", verified_image_count_},
                  {"record_counts", record_counts_},
                  {"redo_counts", redo_counts_}};
    std::string text;
    for (const auto& [key, description] : differences_.get_descriptions()) {
      document["differences"].push_back({{"key", to_string(key)}, {"description", description}});
      text += fmt::format("{}: {}\n", key, description);
    }
    for (const ForkId& fork_id : unknown_forks_) {
      document["skipped_forks"].push_back(to_string(fork_id));
      text += fmt::format("{}: not compared; it derives from a page that is quarantined at {}\n",
                          fork_id, replay_.base_lsn);
    }
    if (replay_.base_lsn != Lsn{}) {
      text += fmt::format(
          "{}. The cluster's own pages at {} were taken as correct, so only the changes after that "
          "LSN are verified.\n",
          is_base_inherited_ ? "The database is a branch"
                             : "The start of the log has been released",
          replay_.base_lsn);
    }
    text += fmt::format("Compared {} pages of {} forks and {} state pages at {}: {} differences",
                        count_pages(forks), forks.size(), state_page_count, lsn_,
                        differences_.get_count());
    options.print_result(document, text);
  }

  std::optional<Lsn> requested_lsn_;
  Lsn lsn_;
  bool is_base_inherited_ = false;
  uint32_t memory_mib_ = 4096;

  LogReplayOptions replay_;
  std::vector<ForkListing> forks_;
  std::set<ForkId> unknown_forks_;  // Those of forks_ that the replay cannot reproduce.
  DifferenceList differences_;
  uint64_t pass_count_ = 0;
  uint64_t verified_image_count_ = 0;
  std::map<std::string, uint64_t> record_counts_;
  std::map<std::string, uint64_t> redo_counts_;
};

const CommandRegistration<VerifyCommand> kRegistration(
    "verify", "Compare every page and size at an LSN with a single-process replay of the log");

}  // namespace
}  // namespace pagestore
