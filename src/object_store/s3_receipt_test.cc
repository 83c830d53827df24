// The receipts of the S3 store, against a mock server that can fail them and cut its listings.
#include <gmock/gmock.h>

#include <deque>
#include <set>

#include "http/http_server.h"
#include "net/system_runtime.h"
#include "object_store/s3_store.h"

namespace pagestore {
namespace {

HttpServerResponse make_s3_error(unsigned status, std::string_view code) {
  return {status, "application/xml", fmt::format("<Error><Code>{}</Code></Error>", code)};
}

class ReceiptTest : public testing::Test {
 protected:
  // The server's thread owns the members from this call on.
  void start_server(Duration retry_duration = 60s) {
    server_ = HttpServer::start("127.0.0.1", 0, nullptr, [this](auto request, auto respond) {
                respond(handle_request(std::move(request)));
              }).value();
    const std::string url = fmt::format("http://127.0.0.1:{}/pages", server_->get_port());
    store_ = open_s3_store(*runtime_, {url, {{"key", "secret"}}, retry_duration}).value();
    store_->require_identity("identity");
  }

  Result<std::vector<std::string>> list_names() {
    ASSIGN_OR_RETURN(const auto objects, runtime_->run_task(store_->list("a/")));
    std::vector<std::string> names;
    std::ranges::transform(objects, std::back_inserter(names), &ObjectInfo::name);
    return names;
  }

  std::deque<HttpServerResponse> copy_failures_;
  std::optional<size_t> first_page_key_count_;
  bool diverts_continuation_ = false;  // To an empty server.
  const std::unique_ptr<SystemRuntime> runtime_ = SystemRuntime::create().value();
  std::unique_ptr<ObjectStore> store_;

 private:
  HttpServerResponse handle_request(HttpServerRequest request) {
    if (request.query.contains("list-type")) return list_keys(request.query);
    const std::string key =
        fmt::to_string(fmt::join(request.segments.begin() + 1, request.segments.end(), "/"));
    if (request.method == "PUT") {
      if (!copy_failures_.empty()) {
        HttpServerResponse response = copy_failures_.front();
        copy_failures_.pop_front();
        return response;
      }
      keys_.insert(key);
      return {200, "application/xml", "<CopyObjectResult></CopyObjectResult>"};
    }
    if (!keys_.contains(key)) return make_s3_error(404, "NoSuchKey");
    if (request.method == "DELETE") keys_.erase(key);
    return {};
  }

  HttpServerResponse list_keys(std::map<std::string, std::string> query) const {
    const bool is_continued = query.contains("continuation-token");
    std::string body = "<ListBucketResult>";
    if (first_page_key_count_ && !is_continued) {
      body += "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>";
    }
    size_t index = 0;
    for (const std::string& key : keys_) {
      if (!key.starts_with(query["prefix"]) || key <= query["start-after"]) continue;
      const bool is_in_first_page = index++ < first_page_key_count_.value_or(SIZE_MAX);
      if (is_in_first_page == is_continued || (is_continued && diverts_continuation_)) continue;
      body += fmt::format("<Contents><Key>{}</Key></Contents>", key);
    }
    return {200, "application/xml", body + "</ListBucketResult>"};
  }

  std::set<std::string> keys_{"a/1", "a/2", "identity"};
  std::unique_ptr<HttpServer> server_;
};

TEST_F(ReceiptTest, FailedCopiesAreRetried) {
  copy_failures_ = {make_s3_error(200, "InternalError"),
                    make_s3_error(200, "SlowDown"),
                    {200, "application/xml", " "},
                    make_s3_error(500, "InternalError")};
  start_server();
  ASSERT_TRUE(runtime_->run_task(store_->put("a/3", Buffer())));
  EXPECT_THAT(list_names().value(), testing::ElementsAre("a/1", "a/2", "a/3"));
}

TEST_F(ReceiptTest, ListingRetriesItsReceipt) {
  copy_failures_ = {make_s3_error(500, "InternalError"), make_s3_error(404, "NoSuchKey")};
  start_server();
  EXPECT_THAT(list_names().value(), testing::ElementsAre("a/1", "a/2"));
}

TEST_F(ReceiptTest, AbsenceIsNotReportedWithoutReceipt) {
  copy_failures_ = {make_s3_error(507, "XMinioStorageFull"), make_s3_error(403, "AccessDenied")};
  start_server();
  const auto names = list_names();
  ASSERT_FALSE(names);
  EXPECT_TRUE(is_store_full(names.error()));
  EXPECT_EQ(runtime_->run_task(store_->get("a/3")).error().code, ErrorCode::kUnavailable);
  EXPECT_EQ(runtime_->run_task(store_->get("a/3")).error().code, ErrorCode::kNotFound);
}

class TruncatedPageTest : public ReceiptTest, public testing::WithParamInterface<size_t> {};

TEST_P(TruncatedPageTest, ListingFollowsTheToken) {
  first_page_key_count_ = GetParam();
  start_server();
  EXPECT_THAT(list_names().value(), testing::ElementsAre("a/1", "a/2"));
  EXPECT_EQ(runtime_->run_task(store_->get("a/3")).error().code, ErrorCode::kNotFound);
}

TEST_P(TruncatedPageTest, ContinuationFromForeignServerIsRefused) {
  first_page_key_count_ = GetParam();
  diverts_continuation_ = true;
  start_server(200ms);
  EXPECT_FALSE(list_names());
}

// With one key, the first page has only its receipt.
INSTANTIATE_TEST_SUITE_P(KeyCounts, TruncatedPageTest, testing::Values(0, 1));

}  // namespace
}  // namespace pagestore
