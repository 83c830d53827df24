#include <absl/cleanup/cleanup.h>

#include "log/leader/leader.h"

namespace pagestore {
namespace {

// An empty file that only leaders write. A compute gets it only from a leader of release 0.3.0.
constexpr std::string_view kWriterMarkerPath = "pg_wal/connected_writer";
constexpr Duration kSilentWriterTimeout = 3600s;

bool has_file(const LogState& state, std::string_view path) {
  return state.compute_files &&
         std::ranges::count(state.compute_files->files, path, &ComputeFiles::File::path) != 0;
}

bool has_writer_marker(const LogState& state) { return has_file(state, kWriterMarkerPath); }

ComputeFiles set_writer_marker(ComputeFiles files, bool is_connected) {
  std::erase_if(files.files, [](const auto& file) { return file.path == kWriterMarkerPath; });
  if (is_connected) files.files.push_back({std::string(kWriterMarkerPath)});
  return files;
}

}  // namespace

Task<Result<ComputeFiles>> Leader::get_compute_files() {
  CO_RETURN_IF_ERROR(co_await get_status());
  const auto files = replica_->get_committed_state().compute_files;
  ComputeFiles result = files ? set_writer_marker(*files, false) : ComputeFiles();
  std::erase_if(result.files, [](const auto& file) { return file.path == kOpenWriterMarkPath; });
  co_return result;
}

Task<Result<EmptyResponse>> Leader::save_compute_files(SaveComputeFilesRequest request) {
  if (const size_t size = encode_tagged(request.files).size(); size > kMaxComputeFileBytes) {
    co_return make_error(ErrorCode::kInvalidArgument, "the files have size={}; the limit is {}",
                         size, kMaxComputeFileBytes);
  }
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  uint64_t writer_epoch = 0;
  {
    CO_ASSIGN_OR_RETURN(const auto permit, co_await acquire_control_permit());
    LogState state = make_next_state();
    writer_epoch = state.tail.writer_epoch;
    if (request.writer_epoch == writer_epoch &&
        (!state.compute_files || request.files.version > state.compute_files->version)) {
      state.compute_files = std::make_shared<const ComputeFiles>(
          set_writer_marker(std::move(request.files), has_writer_marker(state)));
      if (has_file(replica_->get_last_state(), compute::kServerRecordPath) &&
          !has_file(state, compute::kServerRecordPath)) {
        writer_contacts_.record_release(writer_epoch);
      }
      propose(state, MembershipEntry{get_voters()});
    }
  }
  CO_RETURN_IF_ERROR(co_await confirm_tail());
  if (request.writer_epoch == writer_epoch) co_return EmptyResponse{};
  co_return make_error(ErrorCode::kFenced, "writer_epoch={} has been replaced by writer_epoch={}",
                       request.writer_epoch, writer_epoch);
}

void Leader::watch_writer(const RpcChannelPtr& channel) {
  if (!writer_channels_) writer_channels_.emplace();
  if (writer_channels_->insert(channel.get()).second)
    environment_.tasks.spawn(wait_for_disconnection(weak_from_this(), channel));
  if (presence_task_count_ == 0 && !has_writer_marker(replica_->get_last_state()))
    environment_.tasks.spawn(store_writer_presence(shared_from_this()));
}

bool Leader::has_silent_writer() const {
  const bool has_silent_compute =
      !writer_channels_ && has_writer_marker(replica_->get_last_state());
  return (has_silent_compute || find_silent_marked_writer()) &&
         environment_.runtime.get_time() - start_time_ < kSilentWriterTimeout;
}

Task<> Leader::wait_for_disconnection(std::weak_ptr<Leader> weak_self, RpcChannelPtr channel) {
  co_await channel->wait_until_closed();
  const std::shared_ptr<Leader> self = weak_self.lock();
  if (!self) co_return;
  self->writer_channels_->erase(channel.get());
  co_await self->store_writer_presence(self);
}

Task<> Leader::store_writer_presence([[maybe_unused]] std::shared_ptr<Leader> self) {
  ++presence_task_count_;
  const absl::Cleanup finish = [this] { --presence_task_count_; };
  if (!co_await wait_until_ready()) co_return;
  const Result<Semaphore::Permit> permit = co_await acquire_control_permit();
  if (!permit) co_return;
  LogState state = make_next_state();
  const bool is_connected = !writer_channels_->empty();
  if (has_writer_marker(state) == is_connected) co_return;
  state.compute_files = std::make_shared<const ComputeFiles>(
      set_writer_marker(state.compute_files ? *state.compute_files : ComputeFiles(), is_connected));
  propose(state, MembershipEntry{get_voters()});
}

}  // namespace pagestore
