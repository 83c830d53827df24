#include <nlohmann/json.hpp>
#include <set>

#include "base/blocking_file.h"
#include "base/log.h"
#include "base/machine.h"
#include "base/parse_number.h"
#include "cli/blocking_page_reader.h"
#include "cli/database_command.h"
#include "cli/overlay_lease.h"
#include "cli/overlay_origin.h"
#include "cli/page_repairs.h"
#include "cli/partial_tablespaces.h"
#include "cli/restore_content.h"
#include "cli/restore_target.h"
#include "cli/stop_signal.h"
#include "fuse/mount_point.h"
#include "mount/mounted_overlay.h"
#include "postgres/state/restored_settings.h"
#include "protocol/copy_lease.h"

namespace pagestore {
namespace {

using mount::OverlayDescription;
using mount::OverlayDirectory;

constexpr Duration kPollInterval = 50ms;
constexpr Duration kFinishedCopyLease = std::chrono::seconds(kMinShortenedLeaseSeconds);

mount::DatabaseIdentity get_identity(const Database& database, const RestoreContent& content) {
  return {static_cast<uint64_t>(database.get_route().database_id), content.system_identifier,
          content.state.backup_start_lsn};
}

// A copy that fills the disk would also fail the writes of the clone.
Status check_space_for_copy(const OverlayDirectory& directory, uint64_t page_count) {
  ASSIGN_OR_RETURN(const uint64_t usable_bytes, measure_usable_disk_bytes(directory.get_path()));
  if (page_count * kPageSize <= usable_bytes) return {};
  return make_error(ErrorCode::kIoError,
                    "the copy needs {} bytes, but overlay_directory={} has only {}; pass "
                    "--temporary for a clone that fetches only the pages that it reads, or --copy "
                    "to start the copy nevertheless",
                    page_count * kPageSize, directory.get_path().string(), usable_bytes);
}

void log_finished_copy(const mount::Overlay& overlay) {
  log_info("copy_finished", {{"data_directory", overlay.get_local_path("")}});
}

// Returns the postmaster whose working directory is mount_point, or 0 if no such process is
// visible. A killed server leaves its postmaster.pid behind.
pid_t find_postmaster_pid(const OverlayDirectory& directory, const std::string& mount_point) {
  const auto file = BlockingFile::open(directory.get_data_path() / "postmaster.pid",
                                       O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  std::array<uint8_t, 16> bytes{};
  if (!file || !file->read_at(0, bytes)) return 0;
  std::string_view text = to_text(bytes);
  if (text.starts_with('-')) text.remove_prefix(1);  // A server in single-user mode negates it.
  const pid_t pid = parse_number<pid_t>(text.substr(0, text.find('\n'))).value_or(0);
  std::error_code error;
  const auto working_directory =
      std::filesystem::read_symlink(fmt::format("/proc/{}/cwd", pid), error);
  return !error && working_directory / "" == std::filesystem::path(mount_point) / "" ? pid : 0;
}

// Repeats the search for repairs of an overlay whose creation has skipped refused_keys. Clears
// them if no key is skipped now, and no inherited fork needs a repair.
Task<Status> recheck_keys(SnapshotReader& reader, const RestoreContent& content,
                          const OverlayDescription& description, std::set<PageKey>& refused_keys) {
  std::set<PageKey> unchecked_keys;
  ClassCatalogs catalogs;
  CO_ASSIGN_OR_RETURN(const auto repairs,
                      co_await read_page_repairs(reader, content, RepairScope::kDataDirectory,
                                                 &unchecked_keys, catalogs));
  std::set<ForkId> repaired_forks;
  for (const postgres::PageRepair& repair : repairs)
    repaired_forks.insert(repair.key.get_fork_id());
  const bool lacks_repair = std::ranges::any_of(
      description.forks, [&](const auto& fork) { return repaired_forks.contains(fork.fork_id); });
  if (!lacks_repair && unchecked_keys.empty()) refused_keys.clear();
  co_return {};
}

class MountCommand : public DatabaseCommand {
 public:
  void declare_options(ArgumentList& arguments) override {
    target_.declare_options(arguments);
    arguments.add_required_option("--overlay-directory", "DIR", overlay_path_,
                                  "Holds all writes and the fetched pages: a new or empty "
                                  "directory, or that of an earlier mount of the same target");
    arguments.add_required_option("--mount-point", "DIR", mount_point_, "A new or empty directory");
    arguments.add_option("--owner", "USER", owner_name_,
                         "The owner of the files, who runs PostgreSQL; needs root");
    arguments.add_flag("--temporary", is_temporary_,
                       "Copy no pages in the background, and let the lease expire: the clone can "
                       "be lost once it has been unmounted for --lease-duration");
    arguments.add_flag("--copy", forces_copy_,
                       "Copy all pages also with --temporary, or if they exceed the free space");
    arguments.add_flag(
        "--local-only", is_local_only_,
        "Mount an existing overlay without the cluster; pages that are not local fail with EIO");
    arguments.add_duration("--lease-duration", temporary_lease_,
                           "With --temporary: how long the cluster retains the LSN after the last "
                           "renewal");
    arguments.add_check([this]() -> Status {
      has_lease_duration_ = true;
      return {};
    });
    arguments.require_range(4, 30 * 24 * 3600);
    arguments.add_duration("--read-timeout", read_timeout_,
                           "How long a read waits for the cluster before it fails with EIO");
    arguments.require_range(1, 30);
  }

  Status check_usage(const GlobalOptions& options) override {
    RETURN_IF_ERROR(target_.parse_options());
    ASSIGN_OR_RETURN(owner_, fuse::FileOwner::find(owner_name_));
    if (has_lease_duration_ && !is_temporary_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "--lease-duration needs --temporary: without that, the lease lasts until "
                        "the overlay has copied all pages");
    }
    if (!is_local_only_) return ClientCommand::check_usage(options);
    if (!forces_copy_) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "--copy needs the cluster, so it excludes --local-only");
  }

  Status run(const GlobalOptions& options) override {
    ASSIGN_OR_RETURN(directory_, OverlayDirectory::lock(overlay_path_));
    ASSIGN_OR_RETURN(mount_point_, fuse::prepare_mount_point(mount_point_, "overlay_directory",
                                                             directory_->get_path()));
    ASSIGN_OR_RETURN(stored_description_, directory_->read_description());
    if (stored_description_) {
      RETURN_IF_ERROR(check_same_target(*stored_description_));
      ASSIGN_OR_RETURN(const bool is_complete, directory_->is_complete());
      if (is_complete || is_local_only_) {
        RETURN_IF_ERROR(check_overlay_origin(options, *directory_, *stored_description_,
                                             get_database_name(), is_local_only_));
        return serve_local_pages(options, *directory_, *stored_description_);
      }
    } else if (is_local_only_) {
      return make_error(ErrorCode::kNotFound,
                        "--local-only needs an existing overlay, but overlay_directory={} has none",
                        overlay_path_);
    }
    return ClientCommand::run(options);
  }

 protected:
  Task<Status> run_with_database(ClientContext& context, Database& database) override {
    const OverlayDirectory& directory = *directory_;
    std::optional<OverlayDescription> description = stored_description_;
    postgres::RestorePoint point;
    if (description) {
      point.lsn = description->lsn;
    } else {
      CO_ASSIGN_OR_RETURN(point, co_await target_.resolve_point(context, database));
    }
    // A mount that is refused must not retain the history for the whole duration.
    const SnapshotDurations initial_durations{std::min(temporary_lease_, SnapshotDurations().lease),
                                              read_timeout_};
    SnapshotReader reader(context, database, point.lsn, SnapshotReader::Lease::kOwn,
                          initial_durations, make_lease_holder(directory, is_temporary_));
    CO_ASSIGN_OR_RETURN(const RestoreContent content, co_await read_restore_content(reader));
    if (!description) {
      description = {.database = get_identity(database, content),
                     .target_option = target_.format_option(),
                     .lsn = point.lsn,
                     .timeline = point.new_timeline,
                     .database_name = get_database_name()};
      CO_RETURN_IF_ERROR(co_await create_overlay(reader, directory, content, point, *description));
    } else if (description->database != get_identity(database, content)) {
      co_return make_error(ErrorCode::kConflict,
                           "overlay_directory={} was created from another database than '{}'",
                           overlay_path_, get_database_name());
    }
    if (description->database_name.empty()) description->database_name = get_database_name();
    // Only a controller knows whether the lease of an earlier mount still exists.
    if (const Status status = co_await extend_lease(context, database, reader); !status) {
      // The controller can have granted the lease before its failure.
      if (!stored_description_) co_await stop_lease_renewal(reader, /*shortens_lease=*/true);
      co_return wrap_error(status.error(),
                           "cannot mount without a lease of lsn={}: {}; --local-only mounts the "
                           "pages that the overlay has",
                           point.lsn, status.error().message);
    }
    const Status status = co_await serve_overlay(context, database, reader, content, *description);
    // A new overlay that could not be mounted has no writes.
    co_await stop_lease_renewal(reader,
                                is_copy_finished_ || (!stored_description_ && !has_mounted_));
    if (!is_copy_finished_) {
      log_info("lease_retained",
               {{"lsn", description->lsn},
                {"holder", make_lease_holder(directory, is_temporary_)},
                {"remedy", "`database release-lease`, if the overlay is discarded"}});
    }
    co_return status;
  }

 private:
  Task<Status> extend_lease(ClientContext& context, Database& database, SnapshotReader& reader) {
    lease_duration_ = temporary_lease_;
    if (!is_temporary_) {
      CO_ASSIGN_OR_RETURN(lease_duration_, co_await choose_copy_lease_duration(
                                               context, database.get_route().database_id));
    }
    reader.set_lease_duration(lease_duration_);
    co_return co_await reader.request_lease();
  }

  Task<> stop_lease_renewal(SnapshotReader& reader, bool shortens_lease) const {
    if (shortens_lease) reader.set_lease_duration(std::min(lease_duration_, kFinishedCopyLease));
    return reader.stop_lease_renewal();
  }

  Task<Status> serve_overlay(ClientContext& context, Database& database, SnapshotReader& reader,
                             const RestoreContent& content, const OverlayDescription& description) {
    const OverlayDirectory& directory = *directory_;
    CO_ASSIGN_OR_RETURN(std::set<PageKey> unchecked_keys, directory.read_unchecked_keys());
    if (stored_description_ && !unchecked_keys.empty())
      CO_RETURN_IF_ERROR(co_await recheck_keys(reader, content, description, unchecked_keys));
    BlockingPageReader page_reader(dynamic_cast<SystemRuntime&>(context.runtime), reader, database,
                                   description.lsn, content.checksums, content.state,
                                   std::move(unchecked_keys));
    const auto open = [&] {
      return open_overlay(directory, description,
                          std::bind_front(&BlockingPageReader::read_pages, &page_reader));
    };
    CO_ASSIGN_OR_RETURN(const auto overlay, co_await reader.run_blocking_work(open));
    install_stop_handlers();
    CO_ASSIGN_OR_RETURN(auto mounted_overlay,
                        mount::MountedOverlay::start(*overlay, mount_point_, owner_));
    has_mounted_ = true;
    if (forces_copy_ || !is_temporary_) mounted_overlay->start_background_copy();
    print_description(context.options, description);

    co_await wait_for_stop(context, reader, *overlay, *mounted_overlay);
    co_await page_reader.cancel_reads();
    mounted_overlay = nullptr;
    is_copy_finished_ = overlay->is_complete();
    if (std::error_code error; exists(directory.get_data_path() / "postmaster.pid", error)) {
      log_warning("unmounted_under_server",
                  {{"effect", "PostgreSQL has not shut down, and recovers at its next start"}});
    }
    const fuse::FileOwnerScope scope(owner_);
    co_return overlay->sync_all_files();
  }

  Status serve_local_pages(const GlobalOptions& options, const OverlayDirectory& directory,
                           const OverlayDescription& description) {
    const auto refuse_fetch = [](const PageKey& /*first_key*/,
                                 BlockNumber /*block_count*/) -> Result<Bytes> {
      return make_error(ErrorCode::kNotFound,
                        "the page is not local, and the mount has --local-only");
    };
    ASSIGN_OR_RETURN(const auto overlay, open_overlay(directory, description, refuse_fetch));
    install_stop_handlers();
    ASSIGN_OR_RETURN(auto mounted_overlay,
                     mount::MountedOverlay::start(*overlay, mount_point_, owner_));
    print_description(options, description);
    if (overlay->is_complete()) log_finished_copy(*overlay);
    while (!should_unmount() && mounted_overlay->is_serving())
      std::this_thread::sleep_for(kPollInterval);
    mounted_overlay = nullptr;
    const fuse::FileOwnerScope scope(owner_);
    return overlay->sync_all_files();
  }

  Status check_same_target(const OverlayDescription& description) const {
    if (description.target_option == target_.format_option()) return {};
    return make_error(ErrorCode::kConflict, "overlay_directory={} was created with {}, not {}",
                      overlay_path_, description.target_option, target_.format_option());
  }

  // Restores everything except the pages of permanent relations that need no repair, and sets
  // description.forks.
  Task<Status> create_overlay(SnapshotReader& reader, const OverlayDirectory& directory,
                              RestoreContent content, postgres::RestorePoint point,
                              OverlayDescription& description) const {
    CO_RETURN_IF_ERROR(co_await check_no_partial_tablespace(reader, content));
    description.major_version = content.major_version;
    remove_unlogged_content(content.relation_forks, content.saved_relations);
    if (!is_temporary_ && !forces_copy_)
      CO_RETURN_IF_ERROR(check_space_for_copy(directory, count_pages(content.relation_forks)));
    std::set<PageKey> unchecked_keys;  // A mount also starts with corrupt pages.
    ClassCatalogs catalogs;
    CO_ASSIGN_OR_RETURN(const auto repairs,
                        co_await read_page_repairs(reader, content, RepairScope::kDataDirectory,
                                                   &unchecked_keys, catalogs));
    CO_RETURN_IF_ERROR(co_await add_missing_init_forks(reader, catalogs, content));
    std::set<ForkId> repaired_forks;
    for (const postgres::PageRepair& repair : repairs)
      repaired_forks.insert(repair.key.get_fork_id());
    std::vector<ForkListing> inherited_forks;
    for (const ForkListing& fork : std::exchange(content.relation_forks, {})) {
      const bool is_local =
          fork.fork_id.fork == Fork::kInit || repaired_forks.contains(fork.fork_id);
      (is_local ? content.relation_forks : inherited_forks).push_back(fork);
    }
    for (const auto& [fork_id, block_count] : inherited_forks) {
      description.forks.push_back({fork_id, block_count});
    }
    CO_ASSIGN_OR_RETURN(const auto writer, co_await reader.run_blocking_work([&] {
      return directory.start_creation(content.major_version);
    }));
    CO_RETURN_IF_ERROR(
        co_await reader.run_blocking_work([&] { return create_forks(writer, inherited_forks); }));
    CO_ASSIGN_OR_RETURN(
        const Bytes control_file,
        co_await write_restore_content(reader, writer, content, point, owner_.user_id));
    co_return co_await reader.run_blocking_work([&]() -> Status {
      RETURN_IF_ERROR(write_page_repairs(writer, repairs, content));
      RETURN_IF_ERROR(directory.write_unchecked_keys(unchecked_keys));
      return directory.finish_creation(description, control_file, owner_);
    });
  }

  Result<std::unique_ptr<mount::Overlay>> open_overlay(const OverlayDirectory& directory,
                                                       const OverlayDescription& description,
                                                       mount::PageSource source) const {
    if (!owner_.owns_file(directory.get_path())) {
      RETURN_IF_ERROR(owner_.take_ownership(directory.get_path()));
    }
    const fuse::FileOwnerScope scope(owner_);
    // An overlay must also mount on a full disk, and without configuration files.
    if (const Status status = postgres::add_missing_overrides(directory.get_data_path());
        !status && status.error().code != ErrorCode::kNotFound) {
      log_warning("overrides_not_added", {{"error", status.error()}});
    }
    return mount::Overlay::open(directory, description, std::move(source));
  }

  void print_description(const GlobalOptions& options,
                         const OverlayDescription& description) const {
    options.print_result({{"lsn", to_string(description.lsn)},
                          {"timeline", description.timeline},
                          {"mount_point", mount_point_}},
                         fmt::format("Mounted {} as of {}, on timeline {}", mount_point_,
                                     description.lsn, description.timeline));
  }

  // An unmount would crash a running server, so a stop request waits for its exit.
  bool should_unmount() {
    if (!is_stop_requested()) return false;
    const pid_t pid = find_postmaster_pid(*directory_, mount_point_);
    if (pid != 0 && !std::exchange(has_deferred_unmount_, true)) {
      log_warning("unmount_deferred",
                  {{"postmaster_pid", pid},
                   {"remedy", "stop PostgreSQL, or repeat the signal to exit at once"}});
    }
    return pid == 0;
  }

  Task<> wait_for_stop(ClientContext& context, SnapshotReader& reader,
                       const mount::Overlay& overlay,
                       const mount::MountedOverlay& mounted_overlay) {
    bool needs_cluster = true;
    while (!should_unmount() && mounted_overlay.is_serving()) {
      if (overlay.is_complete() && std::exchange(needs_cluster, false)) {
        co_await stop_lease_renewal(reader, /*shortens_lease=*/true);
        log_finished_copy(overlay);
      }
      co_await sleep_for(context.runtime, kPollInterval);
    }
  }

  RestoreTarget target_;
  std::string overlay_path_;
  std::string mount_point_;
  std::optional<std::string> owner_name_;
  fuse::FileOwner owner_;
  bool is_temporary_ = false;
  bool forces_copy_ = false;
  bool is_local_only_ = false;
  bool has_deferred_unmount_ = false;
  std::optional<OverlayDirectory> directory_;
  std::optional<OverlayDescription> stored_description_;
  bool has_mounted_ = false;
  bool is_copy_finished_ = false;
  bool has_lease_duration_ = false;
  Duration temporary_lease_ = 24h;
  Duration lease_duration_{};
  Duration read_timeout_ = 30s;
};

const CommandRegistration<MountCommand> kRegistration(
    "mount", "Mount a writable data directory as of an LSN or a commit time, fetched on demand");

}  // namespace
}  // namespace pagestore
