#include "metadata/guarded_object_store.h"

#include "base/log.h"
#include "metadata/store_identity.h"

namespace pagestore {

GuardedObjectStore::GuardedObjectStore(Runtime& runtime, MetadataStore& metadata_store,
                                       ObjectStore& object_store, Options options)
    : runtime_(runtime),
      metadata_store_(metadata_store),
      object_store_(object_store),
      options_(std::move(options)) {
  if (!options_.identity_name.empty()) object_store_.require_identity(options_.identity_name);
}

Task<Status> GuardedObjectStore::check_identity() {
  if (options_.identity_name.empty()) {
    CO_ASSIGN_OR_RETURN(options_.identity_name,
                        co_await establish_store_identity(runtime_, metadata_store_, object_store_,
                                                          options_.cluster_uuid));
    object_store_.require_identity(options_.identity_name);
  }
  co_return co_await check_store_identity(object_store_, options_.identity_name);
}

Task<Status> GuardedObjectStore::verify_identity() {
  const Status status = co_await check_identity();
  if (status) is_refused_ = false;
  if (status || is_transient(status.error().code)) co_return status;
  if (!std::exchange(is_refused_, true)) {
    log_error("object_store_refused", {{"error", status.error().message}});
  }
  co_return Failure(Error{ErrorCode::kUnavailable, status.error().message});
}

Task<Status> GuardedObjectStore::guard_upload(Task<Status> upload) {
  CO_RETURN_IF_ERROR(co_await options_.authorize_upload());
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  CO_RETURN_IF_ERROR(co_await upload);
  co_return co_await verification_.request_execution();
}

template <typename T>
Task<Result<T>> GuardedObjectStore::guard_read(Task<Result<T>> read) {
  // Another store can have an object of the same name.
  if (is_refused_) CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  Result<T> result = co_await read;
  if (!result && result.error().code == ErrorCode::kNotFound) {
    CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  }
  co_return result;
}

Task<Status> GuardedObjectStore::put(std::string name, Buffer content) {
  return guard_upload(object_store_.put(std::move(name), std::move(content)));
}

Task<Status> GuardedObjectStore::put_file(std::string name, std::string path) {
  return guard_upload(object_store_.put_file(std::move(name), std::move(path)));
}

Task<Status> GuardedObjectStore::link_file(std::string name, std::string path) {
  return guard_upload(object_store_.link_file(std::move(name), std::move(path)));
}

Task<Status> GuardedObjectStore::remove(std::string name) {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await object_store_.remove(std::move(name));
}

Task<Status> GuardedObjectStore::remove_partial_uploads(std::string prefix) {
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return co_await object_store_.remove_partial_uploads(std::move(prefix));
}

Task<Result<Buffer>> GuardedObjectStore::get(std::string name) {
  return guard_read(object_store_.get(std::move(name)));
}

Task<Result<Buffer>> GuardedObjectStore::get_range(std::string name, uint64_t offset,
                                                   size_t byte_count) {
  return guard_read(object_store_.get_range(std::move(name), offset, byte_count));
}

Task<Result<std::shared_ptr<File>>> GuardedObjectStore::open_object(std::string name,
                                                                    bool is_direct) {
  return guard_read(object_store_.open_object(std::move(name), is_direct));
}

Task<Result<std::vector<ObjectInfo>>> GuardedObjectStore::list(std::string prefix) {
  CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects,
                      co_await object_store_.list(std::move(prefix)));
  CO_RETURN_IF_ERROR(co_await verification_.request_execution());
  co_return objects;
}

}  // namespace pagestore
