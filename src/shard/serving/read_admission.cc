#include "shard/serving/read_admission.h"

namespace pagestore {
namespace {

// N databases leave 1 / (4 N + 1) of the bytes to the others.
constexpr size_t kShareFactor = 4;

}  // namespace

size_t ReadAdmission::Holder::get_used_bytes() const {
  const RpcChannelPtr owner = channel.lock();
  return reserved_bytes + (owner ? owner->get_queued_bytes() : 0);
}

ReadAdmission::HolderPtr ReadAdmission::find_or_add_holder(Holders& holders, uint64_t id) {
  if (const auto entry = holders.find(id); entry != holders.end()) return entry->second;
  std::erase_if(holders, [](const auto& entry) {
    return entry.second.use_count() == 1 && entry.second->get_used_bytes() == 0;
  });
  return holders[id] = std::make_shared<Holder>(scheduler_);
}

bool ReadAdmission::fits_beside_others(const Holder& connection, size_t byte_count) const {
  if (connection.get_used_bytes() + byte_count > kMaxConnectionBytes) return false;
  for (const auto& [channel_id, holder] : connections_) byte_count += holder->get_used_bytes();
  return byte_count <= max_bytes_;
}

bool ReadAdmission::fits_alone(const Holder& database, size_t byte_count) const {
  const size_t total_bytes = memory_.get_byte_count() + byte_count;
  return database.reserved_bytes == 0 ||
         total_bytes + (database.reserved_bytes + byte_count) / kShareFactor <= 2 * max_bytes_;
}

Task<Result<ReadAdmission::Ticket>> ReadAdmission::reserve_bytes(RpcChannelPtr channel,
                                                                 Request request) {
  const size_t byte_count = request.byte_count;
  const TimePoint deadline = request.deadline;
  if (byte_count == 0) co_return nullptr;
  HolderPtr connection = find_or_add_holder(connections_, channel->get_id());
  HolderPtr database = find_or_add_holder(databases_, static_cast<uint64_t>(request.database_id));
  connection->channel = channel;
  CO_ASSIGN_OR_RETURN(const AdmissionQueue::Entry entry,
                      connection->admission_queue.admit_request(scheduler_, deadline));
  const Semaphore::Permit connection_turn = co_await connection->waiter_mutex.acquire();
  while (connection->get_used_bytes() > 0 && !fits_beside_others(*connection, byte_count)) {
    co_await (connection->reserved_bytes > 0 ? connection->released.wait()
                                             : channel->wait_until_drained());
  }
  const auto is_abandoned = [&] {
    return channel->is_closed() || scheduler_.get_time() >= deadline;
  };
  if (connection->get_used_bytes() == 0 && !request.is_from_node) {
    const Semaphore::Permit database_turn = co_await database->waiter_mutex.acquire();
    while (!fits_alone(*database, byte_count) && !is_abandoned()) {
      co_await released_.wait_until(deadline);
    }
  }
  if (is_abandoned()) {
    co_return make_error(ErrorCode::kOverloaded, "the read was still queued at its deadline");
  }
  co_return make_ticket(connection, database, byte_count);
}

ReadAdmission::Ticket ReadAdmission::make_ticket(HolderPtr connection, HolderPtr database,
                                                 size_t byte_count) {
  memory_.add_bytes(byte_count);
  connection->reserved_bytes += byte_count;
  database->reserved_bytes += byte_count;
  return {nullptr, [this, connection = std::move(connection), database = std::move(database),
                    byte_count](void*) {
            memory_.release_bytes(byte_count);
            connection->reserved_bytes -= byte_count;
            database->reserved_bytes -= byte_count;
            connection->released.notify_all();
            released_.notify_all();
          }};
}

}  // namespace pagestore
