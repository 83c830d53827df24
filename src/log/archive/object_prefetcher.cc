#include "log/archive/object_prefetcher.h"

namespace pagestore {
namespace {

constexpr Duration kUnusedObjectTimeout = 3s;

}  // namespace

void ObjectPrefetcher::request_object(const std::string& name, uint64_t byte_count) {
  const TimePoint expiry_time = scheduler_.get_time() + kUnusedObjectTimeout;
  if (const auto entry = objects_.find(name); entry != objects_.end()) {
    entry->second->expiry_time = expiry_time;
  } else if (held_bytes_ + byte_count <= max_bytes_) {
    held_bytes_ += byte_count;
    const auto object = std::make_shared<Object>(byte_count, expiry_time, Signal(scheduler_));
    objects_.emplace(name, object);
    tasks_.spawn(hold_object(name, object));
  }
}

void ObjectPrefetcher::release_object(const std::string& name) {
  if (const auto entry = objects_.extract(name)) {
    entry.mapped()->expiry_time = TimePoint::min();
    entry.mapped()->changed.notify_all();
  }
}

Task<> ObjectPrefetcher::hold_object(std::string name, std::shared_ptr<Object> object) {
  store_.close_object(name);  // A repair replaces the object.
  object->content = co_await store_.get(name, IoClass::kRecovery, object->byte_count);
  object->changed.notify_all();
  while (*object->content && scheduler_.get_time() < object->expiry_time) {
    co_await object->changed.wait_until(object->expiry_time);
  }
  if (object->expiry_time != TimePoint::min()) objects_.erase(name);
  held_bytes_ -= object->byte_count;
}

Task<Result<Buffer>> ObjectPrefetcher::get_range(std::string name, uint64_t offset,
                                                 size_t byte_count) {
  const auto entry = objects_.find(name);
  if (entry == objects_.end()) {
    co_return co_await store_.get_range(std::move(name), offset, byte_count, IoClass::kRecovery);
  }
  const std::shared_ptr<Object> object = entry->second;
  while (!object->content) co_await object->changed.wait();
  CO_ASSIGN_OR_RETURN(const Buffer content, Result<Buffer>(*object->content));
  offset = std::min<uint64_t>(offset, content.size());
  co_return content.get_slice(offset, std::min(byte_count, content.size() - offset));
}

}  // namespace pagestore
