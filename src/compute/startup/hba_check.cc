#include "compute/startup/hba_check.h"

#include "compute/postgres_command.h"
#include "postgres/control_file.h"

namespace pagestore::compute {
namespace {

constexpr std::string_view kDirectoryName = "hba_check";

// The sizes of the WAL allow every segment size.
constexpr std::array kSettings{"config_file=/dev/null", "ident_file=/dev/null",
                               "listen_addresses=",     "lc_messages=C",
                               "shared_buffers=128kB",  "max_connections=20",
                               "huge_pages=off",        "min_wal_size=2GB",
                               "max_wal_size=2GB"};

}  // namespace

Status write_hba_check_directory(const postgres::DataDirectoryWriter& writer,
                                 ByteSpan control_file) {
  RETURN_IF_ERROR(writer.create_directory(fmt::format("{}/pg_notify", kDirectoryName)));
  const std::string version = postgres::format_version_file(writer.get_major_version());
  RETURN_IF_ERROR(
      writer.write_file(fmt::format("{}/PG_VERSION", kDirectoryName), to_bytes(version)));
  return writer.write_file(fmt::format("{}/{}", kDirectoryName, postgres::kControlFilePath),
                           control_file);
}

Result<ChildProcess> start_hba_check(const ComputeContext& context, const std::string& program,
                                     std::span<const std::string> settings) {
  std::vector<std::string> command{
      program, "-c",
      fmt::format("data_directory={}/{}", context.options.mount_point, kDirectoryName), "-c",
      fmt::format("unix_socket_directories=@pagestore-{:x}", context.runtime.get_random())};
  for (const char* setting : kSettings) command.insert(command.end(), {"-c", setting});
  for (const std::string& setting : settings) command.insert(command.end(), {"-c", setting});
  return start_postgres_process(std::move(command), context.options.owner);
}

Status read_hba_check_result(const ChildProcess& process, const std::string& hba_path,
                             const fuse::FileOwner& owner) {
  const Result<std::string> output = process.wait_for_output();
  if (output || output.error().message.find("FATAL:  could not load ") == std::string::npos)
    return {};
  return make_error(ErrorCode::kInvalidArgument, "user_id={} cannot read hba_file={}: {}",
                    owner.user_id, hba_path, output.error().message);
}

}  // namespace pagestore::compute
