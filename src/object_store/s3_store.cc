#include "object_store/s3_store.h"

#include <absl/time/time.h>

#include <algorithm>

#include "base/error_reason.h"
#include "base/log.h"
#include "object_store/s3_uploader.h"
#include "runtime/concurrency.h"
#include "runtime/retry.h"

namespace pagestore {

namespace {

constexpr size_t kMaxBatchRemovalCount = 1000;
constexpr size_t kMaxConcurrentRemovalCount = 16;

// An older receipt is from an interrupted listing. If that is still running, it repeats its page.
constexpr absl::Duration kMaxListingReceiptAge = absl::Seconds(30);
// Repetitions of a request can store several versions of one object.
constexpr int kMaxPurgedVersionCount = 4;
constexpr Duration kRefusedPurgeInterval = 1h;
// Of a read or a listing whose negative result may have come from a foreign server.
constexpr int kConfirmationAttemptCount = 4;

std::string make_receipt_name(std::string_view name, uint64_t random_id) {
  return fmt::format("{}{}{:016x}", name, kReceiptSeparator, random_id);
}

bool has_object(const std::vector<ObjectInfo>& objects, const std::string& name) {
  return std::ranges::count(objects, name, &ObjectInfo::name) != 0;
}

class S3Store final : public ObjectStore {
 public:
  S3Store(Runtime& runtime, std::unique_ptr<HttpClient> http_client, S3Options options,
          S3Address address)
      : runtime_(runtime),
        retry_duration_(options.retry_duration),
        address_(std::move(address)),
        client_(runtime, std::move(http_client), std::move(options), address_) {}

  Task<Status> put(std::string name, Buffer content) override {
    if (content.empty()) return put_unconfirmed(std::move(name), {});
    return put_and_confirm(std::move(name), {.content = std::move(content)});
  }

  Task<Status> put_file(std::string name, std::string path) override {
    return put_and_confirm(std::move(name), {.path = std::move(path)});
  }

  Task<Status> put_unconfirmed(std::string name, UploadSource source) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    if (!source.path.empty()) co_return co_await uploader_.upload_file(name, source);
    if (!source.content.empty() || identity_name_.empty()) {
      co_return co_await uploader_.upload_buffer(name, std::move(source.content));
    }
    CO_RETURN_IF_ERROR(co_await copy_identity(std::move(name)));
    co_return {};
  }

  Task<std::vector<Status>> confirm_uploads(std::vector<std::string> names) override {
    if (identity_name_.empty()) co_return std::vector<Status>(names.size());
    std::map<std::string, Status> outcomes;
    std::map<std::string, std::vector<std::string>> directories;
    for (const std::string& name : names) outcomes.try_emplace(name);
    for (const auto& [name, status] : outcomes) {
      directories[name.substr(0, name.rfind('/') + 1)].push_back(name);
    }
    std::vector<Task<Status>> confirmations;
    confirmations.reserve(directories.size());
    for (const auto& [directory, neighbors] : directories) {
      confirmations.push_back(confirm_neighbors(neighbors, outcomes));
    }
    co_await wait_for_all(runtime_, std::move(confirmations));
    std::vector<Status> statuses;
    statuses.reserve(names.size());
    for (const std::string& name : names) statuses.push_back(outcomes.at(name));
    co_return statuses;
  }

  Task<Result<Buffer>> get(std::string name, IoClass io_class, size_t expected_bytes) override {
    CO_ASSIGN_OR_RETURN(const HttpResponse response,
                        co_await read_object(name, {.timeout = kLargeRequestTimeout},
                                             {io_class, expected_bytes, ByteRange{0, kGiB}}));
    co_return response.body;
  }

  Task<Result<Buffer>> get_range(std::string name, uint64_t offset, size_t byte_count,
                                 IoClass io_class) override {
    constexpr uint64_t kMaxOffset = uint64_t{1} << 60;
    offset = std::min(offset, kMaxOffset);
    const uint64_t last_offset = offset + std::clamp<uint64_t>(byte_count, 1, kMaxOffset) - 1;
    const HttpRequest request{.headers = {fmt::format("Range: bytes={}-{}", offset, last_offset)},
                              .timeout = get_request_timeout(byte_count)};
    CO_ASSIGN_OR_RETURN(const HttpResponse response,
                        co_await read_object(
                            name, request, {io_class, byte_count, ByteRange{offset, last_offset}}));
    if (response.status_code == kRangeNotSatisfiable) co_return Buffer();
    // HTTP allows a server to ignore the range.
    const Buffer& body = response.body;
    const size_t start =
        response.status_code == kPartialContent ? 0 : std::min(offset, body.size());
    co_return body.get_slice(start, std::min(byte_count, body.size() - start));
  }

  Task<Result<std::vector<ObjectInfo>>> list(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await list_confirmed_keys(prefix));
    // An interrupted upload can leave its receipt, which goes after the object.
    for (const ObjectInfo& object : objects) {
      const std::string name = object.name.substr(0, object.name.find(kReceiptSeparator));
      if (object.name.size() == make_receipt_name(name, 0).size() &&
          !name.ends_with(kListingReceiptInfix) &&
          !std::ranges::binary_search(objects, name, {}, &ObjectInfo::name)) {
        std::ignore = co_await remove_key(object.name);
      }
    }
    std::erase_if(objects, has_invalid_name);
    co_return objects;
  }

  Task<Result<std::vector<ObjectInfo>>> list_unconfirmed(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    CO_ASSIGN_OR_RETURN(std::vector<ObjectInfo> objects, co_await list_keys(prefix));
    std::erase_if(objects, has_invalid_name);
    co_return objects;
  }

  // A ranged read would wait behind the reads of pages.
  Task<Status> check_object_exists(std::string name) override {
    CO_ASSIGN_OR_RETURN(const std::vector<ObjectInfo> objects, co_await list_keys(name));
    if (has_object(objects, name)) co_return {};
    co_return make_error(ErrorCode::kUnavailable, "object={} is not listed", name);
  }

  Task<Status> remove(std::string name) override {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    co_return co_await remove_key(std::move(name));
  }

  Task<Status> remove_objects(std::vector<std::string> names) override {
    for (const std::string& name : names) CO_RETURN_IF_ERROR(validate_object_name(name));
    const size_t batch_count = (names.size() + kMaxBatchRemovalCount - 1) / kMaxBatchRemovalCount;
    co_return co_await run_concurrently(
        runtime_, batch_count, kMaxConcurrentRemovalCount, [&](size_t index) {
          const auto remaining = std::span(names).subspan(index * kMaxBatchRemovalCount);
          return remove_batch(remaining.first(std::min(remaining.size(), kMaxBatchRemovalCount)));
        });
  }

  Task<Status> remove_partial_uploads(std::string prefix) override {
    CO_RETURN_IF_ERROR(validate_object_prefix(prefix));
    co_return co_await uploader_.abort_uploads(std::move(prefix));
  }

  void require_identity(const std::string& identity_name) override {
    identity_name_ = identity_name;
    client_.require_identity(identity_name);
  }

 private:
  // token and start_name, which is exclusive, can be empty.
  Task<Result<ListingPage>> list_page(std::string prefix, std::string token,
                                      std::string start_name) {
    // The query is signed as it is written, so the parameters are in sorted order.
    const std::string url = address_.make_bucket_url(fmt::format(
        "{}list-type=2&prefix={}{}",
        token.empty() ? "" : "continuation-token=" + percent_encode(token) + "&",
        percent_encode(address_.key_prefix + prefix),
        start_name.empty() ? ""
                           : "&start-after=" + percent_encode(address_.key_prefix + start_name)));
    Result<HttpResponse> response =
        co_await client_.send_request({.url = url, .timeout = kLargeRequestTimeout});
    // The failure of a listing says nothing about an object.
    if (!response && response.error().code == ErrorCode::kNotFound) {
      response.error().code = ErrorCode::kUnavailable;
    }
    CO_RETURN_IF_ERROR(response);
    co_return parse_listing(response->body, address_.key_prefix);
  }

  // Follows the continuation tokens, and returns all pages as one, sorted by name.
  Task<Result<ListingPage>> list_all_pages(std::string prefix, std::string start_name) {
    ListingPage listing;
    do {
      const std::string& token = listing.continuation_token;
      CO_ASSIGN_OR_RETURN(ListingPage page, co_await list_page(prefix, token, start_name));
      std::ranges::move(page.objects, std::back_inserter(listing.objects));
      listing.receipt_times.merge(page.receipt_times);
      listing.continuation_token = std::move(page.continuation_token);
    } while (!listing.continuation_token.empty());
    std::ranges::sort(listing.objects, {}, &ObjectInfo::name);
    co_return listing;
  }

  // Unlike list, accepts any prefix, and includes receipts.
  Task<Result<std::vector<ObjectInfo>>> list_keys(std::string prefix) {
    CO_ASSIGN_OR_RETURN(ListingPage listing, co_await list_all_pages(std::move(prefix), ""));
    co_return std::move(listing.objects);
  }

  Task<Status> send_delete(std::string url) {
    Result<HttpResponse> response = co_await client_.send_request(
        {.method = "DELETE", .url = std::move(url), .timeout = kSmallRequestTimeout});
    if (response || response.error().code == ErrorCode::kNotFound) co_return Status();
    co_return Failure(std::move(response.error()));
  }

  Task<Status> remove_version(const std::string& name, const std::string& version_id) {
    return send_delete(address_.make_object_url(name) + "?versionId=" + percent_encode(version_id));
  }

  // Single requests repeat a batch that the server has refused in whole or in part, and tell why.
  Task<Status> remove_batch(std::span<const std::string> names) {
    if (names.size() > 1) {
      HttpRequest request = make_removal_request(address_, names);
      request.timeout = kLargeRequestTimeout;
      const Result<HttpResponse> response = co_await client_.send_request(std::move(request));
      if (response && has_removed_all_objects(*response)) co_return {};
      // A full store can refuse every request with a body.
      if (!response && !is_s3_refusal(response.error()) && !is_store_full(response.error())) {
        co_return Failure(response.error());
      }
    }
    co_return co_await run_concurrently(runtime_, names.size(), kMaxConcurrentRemovalCount,
                                        [&](size_t index) { return remove_key(names[index]); });
  }

  // Removes the newest versions of an object for as long as they are empty. Returns true if the
  // object no longer exists.
  Task<Result<bool>> purge_empty_versions(std::string name) {
    for (int count = 0; count < kMaxPurgedVersionCount; ++count) {
      const Result<HttpResponse> response =
          co_await client_.send_request({.method = "HEAD",
                                         .url = address_.make_object_url(name),
                                         .timeout = kSmallRequestTimeout});
      if (!response && response.error().code == ErrorCode::kNotFound) co_return true;
      CO_RETURN_IF_ERROR(response);
      const std::string version_id = get_header(*response, kVersionHeader);
      if (version_id.empty() || get_header(*response, "content-length") != "0") break;
      CO_RETURN_IF_ERROR(co_await remove_version(name, version_id));
    }
    co_return false;
  }

  // In a versioned bucket, a DELETE keeps the object and adds a delete marker, both of which every
  // later listing of the prefix must skip. So empty objects, which come and go with each upload,
  // are removed by version. An object with data keeps its version. receipt_version_id saves the
  // lookup; the next listing removes a further version of that receipt.
  Task<Status> remove_key(std::string name, std::string receipt_version_id = "") {
    Result<bool> is_purged = false;
    if (client_.is_versioned() && runtime_.get_time() >= min_purge_time_) {
      if (receipt_version_id.empty()) {
        is_purged = co_await purge_empty_versions(name);
      } else {
        is_purged =
            (co_await remove_version(name, receipt_version_id)).transform([] { return true; });
      }
      if (is_purged.value_or(false)) co_return {};
    }
    CO_RETURN_IF_ERROR(co_await send_delete(address_.make_object_url(name)));
    // A policy or an object lock can forbid the removal of versions.
    if (!is_purged && is_s3_refusal(is_purged.error()) && runtime_.get_time() >= min_purge_time_) {
      min_purge_time_ = runtime_.get_time() + kRefusedPurgeInterval;
      log_warning("s3_version_removal_refused", {{"error", is_purged.error().message}});
    }
    co_return {};
  }

  // An HTTP load balancer can send each request of a connection to another server. Only a server
  // with the identity object can copy it to a receipt, so a response that lists the receipt is from
  // the cluster's store.
  [[nodiscard]] HttpRequest make_receipt_request(const std::string& receipt_name) const {
    return {.method = "PUT",
            .url = address_.make_object_url(receipt_name),
            .headers = {kCopySourceHeader + address_.make_copy_source(identity_name_),
                        "Content-Type: application/octet-stream"},
            .timeout = kSmallRequestTimeout};
  }

  // Creates an empty object, which needs no receipt. Returns its version ID, if it has one.
  Task<Result<std::string>> copy_identity(std::string name) {
    const Result<HttpResponse> copy = co_await client_.send_request(make_receipt_request(name));
    if (!copy)
      co_return Failure(Error{ErrorCode::kUnavailable, copy.error().message, copy.error().reason});
    co_return get_header(*copy, kVersionHeader);
  }

  Task<Status> put_and_confirm(std::string name, UploadSource source) {
    CO_RETURN_IF_ERROR(co_await put_unconfirmed(name, std::move(source)));
    co_return (co_await confirm_uploads({std::move(name)})).front();
  }

  Task<> remove_receipt(std::string name, std::string version_id) {
    std::ignore = co_await remove_key(std::move(name), std::move(version_id));
  }

  // Returns a listing that starts at or just before the first of the sorted names, with a new
  // receipt that follows that name. It is truncated only if there are several names.
  Task<Result<ListingPage>> list_from_first_name(std::span<const std::string> names,
                                                 std::string receipt_name) {
    CO_ASSIGN_OR_RETURN(std::string version_id, co_await copy_identity(receipt_name));
    const std::string& first_name = names.front();
    // MinIO requires the start of a listing to have its prefix.
    const std::string start_name = first_name.substr(0, first_name.size() - 1);
    const std::string prefix(start_name.begin(),
                             std::ranges::mismatch(start_name, names.back()).in1);
    Result<ListingPage> page = co_await (names.size() == 1 ? list_all_pages(first_name, "")
                                                           : list_page(prefix, "", start_name));
    receipt_removals_.spawn(remove_receipt(std::move(receipt_name), std::move(version_id)));
    co_return page;
  }

  // Sets the outcome of each of the sorted names. One receipt confirms all that its page shows.
  Task<Status> confirm_neighbors(std::span<const std::string> names,
                                 std::map<std::string, Status>& outcomes) {
    const std::string receipt_name = make_receipt_name(names.front(), runtime_.get_random());
    const Result<ListingPage> page = co_await list_from_first_name(names, receipt_name);
    if (!page) {
      for (const std::string& name : names) outcomes.at(name) = Failure(page.error());
      co_return {};
    }
    const bool has_receipt = has_object(page->objects, receipt_name);
    const bool is_truncated = !page->continuation_token.empty();
    for (; !names.empty(); names = names.subspan(1)) {
      if (has_receipt && has_object(page->objects, names.front())) continue;
      if (is_truncated && (!has_receipt || names.front() > page->objects.back().name)) break;
      outcomes.at(names.front()) =
          make_error(ErrorCode::kUnavailable, "object={} is not listed by a server that has {}",
                     names.front(), address_.make_object_url(identity_name_));
    }
    // The rest can span any number of pages, which are not listed one after another.
    std::vector<Task<Status>> halves;
    for (const auto half : {names.first(names.size() / 2), names.subspan(names.size() / 2)}) {
      if (!half.empty()) halves.push_back(confirm_neighbors(half, outcomes));
    }
    co_await wait_for_all(runtime_, std::move(halves));
    co_return {};
  }

  // Stores a receipt whose name starts with receipt_prefix, and returns a result of list_once that
  // has that receipt or that needs_token. Fails if the store accepts no receipt.
  Task<Result<ListingPage>> list_with_receipt(
      std::string receipt_prefix, std::function<Task<Result<ListingPage>>()> list_once) {
    Retrier retrier(runtime_, {20ms, 1s, runtime_.get_time() + retry_duration_});
    do {
      const std::string receipt_name =
          make_receipt_name(receipt_prefix + kListingReceiptInfix, runtime_.get_random());
      const Result<HttpResponse> copy =
          co_await client_.send_request(make_receipt_request(receipt_name));
      if (!copy && copy.error().code == ErrorCode::kNotFound) continue;  // A foreign server.
      if (!copy) {
        co_return make_error(ErrorCode::kUnavailable, copy.error().reason,
                             "cannot confirm a listing: {}", copy.error().message);
      }
      Result<ListingPage> page = co_await list_once();
      receipt_removals_.spawn(remove_receipt(receipt_name, get_header(*copy, kVersionHeader)));
      CO_RETURN_IF_ERROR(page);
      if (page->needs_token()) co_return page;
      if (!has_object(page->objects, receipt_name)) continue;
      const absl::Time min_time = page->receipt_times[receipt_name] - kMaxListingReceiptAge;
      for (const auto& [name, time] : page->receipt_times) {
        if (time < min_time) std::ignore = co_await remove_key(name);
      }
      co_return page;
    } while (co_await retrier.wait_for_next_attempt());
    co_return make_error(ErrorCode::kUnavailable, "prefix={} is not listed by a server that has {}",
                         receipt_prefix, address_.make_object_url(identity_name_));
  }

  // Like list_keys, but confirms each page. It avoids continuation tokens, with which a server can
  // answer from a cache that lacks the page's receipt. Where only a token can continue, one receipt
  // after the last name confirms the remaining pages.
  Task<Result<std::vector<ObjectInfo>>> list_confirmed_keys(std::string prefix) {
    if (identity_name_.empty()) co_return co_await list_keys(std::move(prefix));
    std::vector<ObjectInfo> objects;
    for (bool is_truncated = true; is_truncated;) {
      const std::string start_name = objects.empty() ? "" : objects.back().name;
      const auto list_next_page = [&] { return list_page(prefix, "", start_name); };
      const auto list_remaining_pages = [&] { return list_all_pages(prefix, start_name); };
      const std::string& receipt_prefix = start_name.empty() ? prefix : start_name;
      CO_ASSIGN_OR_RETURN(ListingPage page,
                          co_await list_with_receipt(receipt_prefix, list_next_page));
      if (page.needs_token()) {
        // start_name is the greater one only if it is a receipt.
        const std::string end_name = std::max(prefix + kReceiptSeparator, start_name);
        CO_ASSIGN_OR_RETURN(page, co_await list_with_receipt(end_name, list_remaining_pages));
      }
      is_truncated = !page.continuation_token.empty();
      std::ranges::move(page.objects, std::back_inserter(objects));
    }
    std::ranges::sort(objects, {}, &ObjectInfo::name);
    co_return objects;
  }

  // Returns kNotFound only if the cluster's store does not list the object either.
  Task<Result<HttpResponse>> read_object(std::string name, HttpRequest request,
                                         S3Transfer transfer) {
    CO_RETURN_IF_ERROR(validate_object_name(name));
    request.url = address_.make_object_url(name);
    for (int attempt = 0; attempt < kConfirmationAttemptCount; ++attempt) {
      Result<HttpResponse> response = co_await client_.send_request(request, transfer);
      if (response || response.error().code != ErrorCode::kNotFound || identity_name_.empty() ||
          name == identity_name_) {
        co_return response;
      }
      CO_ASSIGN_OR_RETURN(const auto objects, co_await list_confirmed_keys(name));
      if (!has_object(objects, name)) co_return response;
    }
    co_return make_error(
        ErrorCode::kUnavailable,
        "object={} is listed, but its reads get NoSuchKey; check that all requests "
        "reach one S3 store",
        name);
  }

  Runtime& runtime_;
  const Duration retry_duration_;
  const S3Address address_;
  S3Client client_;
  S3Uploader uploader_{runtime_, client_, address_};
  std::string identity_name_;  // Empty if any server is accepted.
  TimePoint min_purge_time_;
  TaskGroup receipt_removals_;
};

}  // namespace

bool is_s3_refusal(const Error& error) { return error.reason == ErrorReason::kS3Refusal; }

Status check_s3_url(const std::string& url) {
  RETURN_IF_ERROR(parse_s3_url(url, /*is_virtual_hosted=*/false));
  return {};
}

Result<std::unique_ptr<ObjectStore>> open_s3_store(Runtime& runtime, S3Options options) {
  ASSIGN_OR_RETURN(std::unique_ptr<HttpClient> http_client, HttpClient::create(runtime));
  return open_s3_store(runtime, std::move(options), std::move(http_client));
}

Result<std::unique_ptr<ObjectStore>> open_s3_store(Runtime& runtime, S3Options options,
                                                   std::unique_ptr<HttpClient> http_client) {
  ASSIGN_OR_RETURN(S3Address address, parse_s3_url(options.url, options.is_virtual_hosted));
  return std::make_unique<S3Store>(runtime, std::move(http_client), std::move(options),
                                   std::move(address));
}

}  // namespace pagestore
