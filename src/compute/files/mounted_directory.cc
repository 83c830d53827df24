#include "compute/files/mounted_directory.h"

#include <absl/strings/str_split.h>

#include "base/compression.h"
#include "base/log.h"
#include "base/parse_number.h"
#include "client/retention_lease.h"
#include "compute/files/path_rules.h"
#include "compute/metrics.h"
#include "compute/mismatch_report.h"
#include "compute/postgres_command.h"
#include "postgres/state/configuration_line.h"
#include "postgres/wal_files.h"

namespace pagestore::compute {
namespace {

namespace fs = std::filesystem;

constexpr Duration kDeferredLoadDelay = 1s;
constexpr Duration kSpaceReleaseInterval = 5s;
// Residuals, and the dirty pages of the kernel, cannot be refused.
constexpr uint64_t kMinQuotaExcessBytes = 4 * kGiB;

struct StartupFile {
  std::string path;
  std::optional<Buffer> content;  // Absent for a directory.
};

// Omits the WAL segment and the history file of a restore, which do not continue the log.
Result<std::vector<StartupFile>> take_startup_files(const fs::path& directory) {
  std::vector<StartupFile> files;
  std::error_code error;
  for (fs::recursive_directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    const std::string path = entry->path().lexically_relative(directory);
    if (entry->is_directory(error)) {
      files.push_back({path});
    } else if (!path.starts_with("pg_wal/")) {
      ASSIGN_OR_RETURN(Buffer content, read_whole_file(entry->path()));
      files.push_back({path, std::move(content)});
    }
  }
  if (!error) fs::remove_all(directory, error);
  if (!error) return files;
  return make_error(ErrorCode::kIoError, "cannot move the files of {}: {}", directory.string(),
                    error.message());
}

// Settings of the user override only the defaults. The postgresql.conf of a compute's base backup
// already has the directives, and PageImagePolicy counts the reads of its file.
void include_generated_settings(std::vector<StartupFile>& files) {
  const auto file = std::ranges::find(files, "postgresql.conf", &StartupFile::path);
  if (file == files.end() || !file->content) return;
  std::string text;
  for (const auto& line : postgres::parse_configuration_lines(to_text(*file->content))) {
    if (line.value != kDefaultSettingsPath && line.value != kPageImageSettingPath &&
        line.value != kSizeLimitSettingPath)
      text += line.text;
  }
  if (!text.ends_with('\n')) text += '\n';
  file->content = Buffer::copy_from(to_bytes(
      fmt::format("include_if_exists '{}'\n{}include_if_exists '{}'\ninclude_if_exists '{}'\n",
                  kDefaultSettingsPath, text, kPageImageSettingPath, kSizeLimitSettingPath)));
}

}  // namespace

MountedDirectory::MountedDirectory(const ComputeContext& context, const CacheFiles& files,
                                   ServerWal& wal, SavedFiles* saved_files,
                                   const StartupState& state,
                                   const MutableContent::LossHandler& on_failure)
    : context_(context),
      start_lsn_(state.lsn),
      control_file_(Buffer::copy_from(state.control_file)),
      page_blocks_(files.pages),
      local_blocks_(context.runtime, files.local_data),
      state_blocks_(context.runtime, files.state),
      local_space_(local_blocks_, context.options.local_data_mib * kMiB),
      wal_(wal),
      saved_files_(saved_files),
      store_(context, wal, state),
      cache_(make_cache_context(wal.get_start_cursor().major_version, state.set_checksum != nullptr,
                                on_failure),
             *page_blocks_, context.options.cache_mib * kMiB, context.options.store_timeout),
      catalog_(store_, cache_, tree_, state),
      template_check_(store_, tree_, wal.get_start_cursor().major_version),
      directory_({tree_, catalog_, template_check_, cache_, state_blocks_, wal, saved_files,
                  context.options.owner, std::bind_front(&MountedDirectory::record_open, this)}) {
  local_space_.raise_min_base_lsn(start_lsn_);
  const postgres::WalCursor& cursor = wal.get_start_cursor();
  // pg_basebackup and a WAL receiver request this file. It is empty because every segment in pg_wal
  // has the name of this timeline.
  if (cursor.timeline > 1)
    add_local_file("pg_wal/" + postgres::get_history_file_name(cursor.timeline));
  if (saved_files == nullptr) {
    add_local_file("standby.signal");
    return;
  }
  image_policy_.emplace(context, wal, *saved_files, cache_.get_context().on_loss);
  tree_.add_file(kPageImageSettingPath, image_policy_->get_setting());
  cache_.start_verification(
      {.report_mismatch = std::bind_front(report_mismatch, std::ref(context), start_lsn_),
       .request_repair = [this] { image_policy_->request_repair(); }});
  for (Lsn lsn = std::min(saved_files->get_first_needed_lsn(),
                          start_lsn_ - start_lsn_.value % cursor.segment_size);
       lsn <= start_lsn_; lsn = lsn + cursor.segment_size) {
    tree_.add_file(
        "pg_wal/" + postgres::get_segment_file_name(cursor.timeline, lsn, cursor.segment_size),
        std::make_shared<WalSegment>(wal, lsn));
  }
}

CacheContext MountedDirectory::make_cache_context(uint16_t major_version, bool has_checksums,
                                                  const MutableContent::LossHandler& on_failure) {
  CacheContext context{context_.runtime, store_, wal_.get_transactions(), local_space_, on_failure};
  context.major_version = major_version;
  context.write_back_file = [this](std::string path) {
    return session_->write_back_file(std::move(path));
  };
  if (has_checksums) {
    context.invalidate_content = [this](std::vector<fuse::FileRange> ranges) {
      return session_->invalidate_content(std::move(ranges));
    };
  }
  return context;
}

std::shared_ptr<LocalFile> MountedDirectory::add_local_file(const std::string& path) {
  auto file =
      std::make_shared<LocalFile>(context_.runtime, state_blocks_, cache_.get_context().on_loss);
  tree_.add_file(path, file);
  return file;
}

Task<Status> MountedDirectory::import_files(fs::path startup_path) {
  CO_ASSIGN_OR_RETURN(
      auto files,
      co_await run_offloaded(context_.runtime, std::bind_front(take_startup_files, startup_path)));
  files.push_back({std::string(postgres::kControlFilePath), control_file_});
  include_generated_settings(files);
  tree_.add_file(kSizeLimitSettingPath, size_limit_setting_);
  CO_ASSIGN_OR_RETURN(const auto control, postgres::parse_control_file(control_file_));
  files.push_back({std::string(kDefaultSettingsPath),
                   Buffer::copy_from(to_bytes(format_default_settings(control.major_version)))});
  const auto settings = std::ranges::find(files, kAutomaticSettingsPath, &StartupFile::path);
  CHECK(settings != files.end() && settings->content);
  std::string text(to_text(*settings->content));
  if (has_config_file_option(context_.options))
    text += postgres::format_config_file_overrides(control.parameters, control.major_version);
  if (saved_files_ != nullptr) text = saved_files_->load_settings(text, control.parameters);
  // An import can have brought the value off, on which no standby's safety may depend.
  if (sets_page_images(text) && !has_fixed_page_images(context_.options))
    overrides_.emplace_back("full_page_writes=on");
  settings->content = Buffer::copy_from(to_bytes(text));
  if (saved_files_ != nullptr) {
    for (const auto& [path, content] : saved_files_->get_files()) {
      if (path == kSavedStatisticsPath) {
        CO_ASSIGN_OR_RETURN(Buffer statistics, decode_frames(Buffer::copy_from(to_bytes(content))));
        files.push_back({std::string(kStatisticsPath), std::move(statistics)});
      } else if (path != kAutomaticSettingsPath && path != kIncompleteRecordPath &&
                 path != kServerRecordPath && path != kSlotOwnerPath &&
                 path != kNoStockClientsPath && path != kSourceCheckpointPath) {
        files.push_back({path, Buffer::copy_from(to_bytes(content))});
      }
    }
  }
  for (const auto& [path, content] : files) {
    if (!content) {
      tree_.add_directory(path);
    } else if (!co_await add_local_file(path)->write_bytes(0, *content)) {
      co_return make_error(ErrorCode::kIoError, "cannot store {} in the cache directory", path);
    }
  }
  if (saved_files_ != nullptr) enable_hints(control);
  co_return {};
}

// The end of a transaction that was prepared before the start would change the fetched pages.
void MountedDirectory::enable_hints(const postgres::ControlFile& control) {
  const Node* prepared = tree_.find_node("pg_twophase");
  if (prepared != nullptr && !prepared->children.empty()) return;
  const auto read_status = [this](uint32_t page_number) {
    constexpr uint32_t kPagesPerSegment = 32;
    return read_file_block(fmt::format("pg_xact/{:04X}", page_number / kPagesPerSegment),
                           page_number % kPagesPerSegment);
  };
  cache_.set_hints(hints_.emplace(wal_.get_transactions(),
                                  static_cast<uint32_t>(control.checkpoint.next_transaction_id),
                                  read_status));
}

Task<Status> MountedDirectory::mount_files(fs::path startup_path,
                                           std::vector<DeferredFile> deferred_files) {
  CO_RETURN_IF_ERROR(co_await import_files(std::move(startup_path)));
  for (DeferredFile& file : deferred_files) {
    unloaded_files_.emplace_back(add_local_file(file.path))
        ->set_loader(file.size, std::move(file.load_content));
  }
  CO_RETURN_IF_ERROR(co_await catalog_.create_directories());
  const ComputeOptions& options = context_.options;
  CO_ASSIGN_OR_RETURN(session_,
                      fuse::Session::start(context_.runtime, directory_, options.mount_point,
                                           {.allows_other_users = !options.owner.is_process_user(),
                                            .has_writeback_cache = true}));
  tasks_.spawn(catalog_.prefetch_sizes());
  tasks_.spawn(load_deferred_files());
  const LeaseRequester request_lease =
      make_lease_requester(context_.client, context_.database,
                           options.is_read_only ? kReplicaLeaseHolder : kPrimaryLeaseHolder);
  tasks_.spawn(hold_retention_lease(
      context_.runtime,
      {std::bind_front(&ServerWal::get_read_lsn, &wal_),
       std::bind_front(&MountedDirectory::select_leased_lsn, this), request_lease,
       options.is_read_only, std::bind_front(&MountedDirectory::record_expired_history, this)}));
  // The log refuses to release the WAL of a saved slot. Under this lease, it is asked only for
  // older WAL. The other slots have only the lease.
  tasks_.spawn(hold_retention_lease(
      context_.runtime,
      {[] { return kMaxLsn; },
       [this](Lsn /*max_lsn*/) { return directory_.get_slot_restart_lsn(); }, request_lease}));
  if (options.is_read_only) {
    // This lease tells the primary that a stock client needs images.
    const auto select_lsn = [this](Lsn max_lsn) {
      return replica_clients_.take_activity() ? wal_.get_read_lsn() : max_lsn;
    };
    tasks_.spawn(hold_retention_lease(
        context_.runtime,
        {[] { return kMaxLsn; }, select_lsn,
         make_lease_requester(context_.client, context_.database, kWalServerLeaseHolder)}));
  }
  tasks_.spawn(release_free_space());
  co_return {};
}

Task<Reply<>> MountedDirectory::record_open(const Node& node, int flags, pid_t caller_id) {
  if (open_filter_ && !co_await open_filter_(node, caller_id)) co_return {};
  co_return co_await record_client_open(node, flags, caller_id);
}

Task<Reply<>> MountedDirectory::record_client_open(const Node& node, int flags, pid_t caller_id) {
  if (context_.options.idle_timeout) sessions_.record_open(node, caller_id);
  if (image_policy_) co_return co_await image_policy_->record_open(node, flags, caller_id);
  replica_clients_.record_open(node, flags, caller_id);
  co_return {};
}

// Lets the lease of start_lsn_ end.
Task<> MountedDirectory::load_deferred_files() {
  while (!unloaded_files_.empty()) {
    co_await sleep_for(context_.runtime, kDeferredLoadDelay);
    while (!unloaded_files_.empty() && co_await unloaded_files_.back()->load_blocks()) {
      unloaded_files_.pop_back();
      co_await state_blocks_.wait_for_backlog();
    }
  }
}

Lsn MountedDirectory::select_leased_lsn(Lsn max_lsn) {
  const Lsn lsn = std::min({local_space_.get_oldest_base_lsn(),
                            wal_.get_oldest_needed_lsn(directory_.get_oldest_wal_lsn()),
                            unloaded_files_.empty() ? max_lsn : start_lsn_});
  local_space_.raise_min_base_lsn(lsn);
  return lsn;
}

void MountedDirectory::record_expired_history(Lsn retention_lsn) {
  local_space_.raise_min_base_lsn(retention_lsn);
  if (const Lsn base_lsn = local_space_.get_oldest_base_lsn(); base_lsn < retention_lsn) {
    log_warning("residual_base_expired", {{"base_lsn", base_lsn},
                                          {"retention_lsn", retention_lsn},
                                          {"effect", "a read of such a page replaces the server"}});
  }
}

Task<> MountedDirectory::release_free_space() {
  while (true) {
    co_await sleep_for(context_.runtime, kSpaceReleaseInterval);
    for (BlockFile* blocks : {&local_blocks_, &state_blocks_})
      co_await blocks->release_free_space();
  }
}

Task<Buffer> MountedDirectory::read_file_block(std::string path, BlockNumber block) {
  const Node* node = tree_.find_node(path);
  const std::shared_ptr<FileContent> content = node != nullptr ? node->content : nullptr;
  if (content == nullptr) co_return Buffer();
  const auto parts = co_await content->read_bytes(block * kPageSize, kPageSize);
  if (!parts || parts->empty()) co_return Buffer();
  co_return parts->front();
}

Task<bool> MountedDirectory::is_server_ready() {
  const Buffer content = co_await read_file_block("postmaster.pid");
  co_return to_text(content).ends_with("\nready   \n");
}

Task<std::optional<uint16_t>> MountedDirectory::find_server_port() {
  constexpr size_t kPortLineIndex = 3;
  const Buffer content = co_await read_file_block("postmaster.pid");
  const std::vector<std::string> lines = absl::StrSplit(std::string(to_text(content)), '\n');
  if (lines.size() <= kPortLineIndex) co_return std::nullopt;
  co_return parse_number<uint16_t>(lines[kPortLineIndex]);
}

Task<bool> MountedDirectory::has_initial_control_file() {
  co_return co_await read_control_file() == control_file_;
}

Status MountedDirectory::check_state() {
  const uint64_t local_bytes = local_space_.get_used_bytes();
  const uint64_t quota_bytes = local_space_.get_quota_bytes();
  get_metrics().cache_bytes.Set(static_cast<double>(page_blocks_->get_used_bytes()));
  get_metrics().local_bytes.Set(static_cast<double>(local_bytes));
  if (!session_->is_serving()) {
    return make_error(ErrorCode::kIoError, "mount_point={} has been unmounted",
                      context_.options.mount_point);
  }
  if (local_bytes <= quota_bytes) return {};
  for (const fuse::NodeId node_id : directory_.list_files_over_quota())
    session_->invalidate_attributes(node_id);
  if (local_bytes - quota_bytes <= std::max(quota_bytes, kMinQuotaExcessBytes)) return {};
  return make_error(ErrorCode::kOverloaded,
                    "residuals have raised local_bytes={} far above --local-data-mib={}",
                    local_bytes, quota_bytes / kMiB);
}

}  // namespace pagestore::compute
