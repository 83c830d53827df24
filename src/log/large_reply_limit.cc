#include "log/large_reply_limit.h"

#include "log/entry_reader.h"

namespace pagestore {
namespace {

// A reader whose transfer takes longer delays only the other readers of its log.
constexpr Duration kMaxSharedSendDuration = 1s;

struct Reservation {
  ReplicaPtr replica;  // Owns the semaphore of log_permit.
  ByteSemaphore::Permit log_permit;
  std::optional<ByteSemaphore::Permit> worker_permit;
};

Task<> hold_until_sent(RpcChannelPtr channel, Future<bool> is_built, Reservation reservation) {
  Scheduler& scheduler = reservation.replica->get_environment().runtime;
  co_await is_built;
  Timer timer(scheduler);
  timer.start(kMaxSharedSendDuration, [&reservation] { reservation.worker_permit.reset(); });
  co_await yield_to_io(scheduler);
  co_await channel->wait_until_drained();
}

}  // namespace

Task<Result<std::shared_ptr<void>>> reserve_large_reply(ReplicaPtr replica, ReadLogRequest request,
                                                        LogReader reader) {
  LogEnvironment& environment = replica->get_environment();
  const auto [read_class, byte_count] =
      estimate_committed_read(*replica, request.first_index, request.max_bytes);
  if (read_class == LogReadClass::kArchived ||
      byte_count < std::min<size_t>(request.max_bytes, kMaxAppendBytes) + kMinLargePayloadBytes) {
    co_return nullptr;
  }
  Reservation reservation{replica,
                          co_await replica->get_large_reply_bytes().acquire_bytes(byte_count)};
  reservation.worker_permit.emplace(
      co_await environment.large_reply_bytes.acquire_bytes(byte_count));
  if (reader.channel->is_closed() || environment.runtime.get_time() >= reader.deadline) {
    co_return make_error(
        ErrorCode::kOverloaded,
        "the read of byte_count={} waited for other large replies until its deadline", byte_count);
  }
  const Promise<bool> is_built(environment.runtime);
  environment.tasks.spawn(
      hold_until_sent(std::move(reader.channel), is_built.get_future(), std::move(reservation)));
  co_return std::shared_ptr<void>(nullptr, [is_built](void*) { is_built.set_value(true); });
}

}  // namespace pagestore
