// Keeps the mark of OpenMarkedWriterRequest in the state of the log.
#include "log/leader/leader.h"

namespace pagestore {
namespace {

bool has_open_writer_mark(const LogState& state) {
  return state.compute_files &&
         std::ranges::any_of(state.compute_files->files, [&](const ComputeFiles::File& file) {
           return file.path == kOpenWriterMarkPath &&
                  file.content == std::to_string(state.tail.writer_epoch);
         });
}

}  // namespace

void Leader::set_open_writer_mark(LogState& state, bool is_open) {
  ComputeFiles files = state.compute_files ? *state.compute_files : ComputeFiles();
  const size_t removed_count =
      std::erase_if(files.files, [](const auto& file) { return file.path == kOpenWriterMarkPath; });
  if (is_open) {
    files.files.push_back(
        {std::string(kOpenWriterMarkPath), std::to_string(state.tail.writer_epoch)});
  }
  if (is_open || removed_count != 0)
    state.compute_files = std::make_shared<const ComputeFiles>(std::move(files));
}

std::optional<uint64_t> Leader::find_silent_marked_writer() const {
  const LogState& state = replica_->get_last_state();
  if (watched_writer_epoch_ == state.tail.writer_epoch || !has_open_writer_mark(state)) return {};
  return state.tail.writer_epoch;
}

void Leader::watch_marked_writer(uint64_t writer_epoch, const RpcChannelPtr& channel) {
  if (writer_epoch != replica_->get_last_state().tail.writer_epoch) return;
  watched_writer_epoch_ = writer_epoch;
  if (marked_epochs_by_channel_.insert_or_assign(channel.get(), writer_epoch).second)
    environment_.tasks.spawn(wait_for_marked_disconnection(weak_from_this(), channel));
}

Task<Status> Leader::announce_marked_writer(uint64_t writer_epoch, RpcChannelPtr channel) {
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  watch_marked_writer(writer_epoch, channel);
  co_return co_await update_open_writer_mark();
}

Task<Status> Leader::close_marked_writer(uint64_t writer_epoch) {
  CO_RETURN_IF_ERROR(co_await wait_until_ready());
  if (writer_epoch == replica_->get_last_state().tail.writer_epoch) {
    closed_writer_epoch_ = writer_epoch;
    CO_RETURN_IF_ERROR(co_await update_open_writer_mark());
  }
  co_return co_await confirm_tail();
}

Task<> Leader::wait_for_marked_disconnection(std::weak_ptr<Leader> weak_self,
                                             RpcChannelPtr channel) {
  co_await channel->wait_until_closed();
  const std::shared_ptr<Leader> self = weak_self.lock();
  if (!self) co_return;
  self->marked_epochs_by_channel_.erase(channel.get());
  while (self->check_leading() && !co_await self->update_open_writer_mark()) {
    co_await sleep_for(self->environment_.runtime, 1s);  // The journal is full.
  }
}

bool Leader::is_open_writer_mark_outdated() const {
  const LogState& state = replica_->get_last_state();
  const uint64_t epoch = state.tail.writer_epoch;
  if (closed_writer_epoch_ == epoch) return has_open_writer_mark(state);
  const auto has_epoch = [epoch](const auto& entry) { return entry.second == epoch; };
  return watched_writer_epoch_ == epoch &&
         has_open_writer_mark(state) != std::ranges::any_of(marked_epochs_by_channel_, has_epoch);
}

Task<Status> Leader::update_open_writer_mark() {
  if (!is_open_writer_mark_outdated()) co_return {};
  CO_ASSIGN_OR_RETURN(const auto permit, co_await acquire_control_permit());
  if (!is_open_writer_mark_outdated()) co_return {};
  LogState state = make_next_state();
  set_open_writer_mark(state, !has_open_writer_mark(state));
  propose(state, MembershipEntry{get_voters()});
  co_return {};
}

}  // namespace pagestore
