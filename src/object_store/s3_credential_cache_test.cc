#include "object_store/s3_credential_cache.h"

#include <gtest/gtest.h>

#include "simulation/simulator.h"

namespace pagestore {
namespace {

class UnusedHttpClient final : public HttpClient {
 public:
  Future<Result<HttpResponse>> send(HttpRequest /*request*/) override { std::abort(); }
};

// The source takes 100 ms, and issues credentials for 15 minutes.
class S3CredentialCacheTest : public testing::Test {
 protected:
  Task<Result<S3Credentials>> issue_credentials() {
    ++request_count;
    co_await sleep_for(runtime, 100ms);
    if (is_source_failing) co_return make_error(ErrorCode::kNotFound, "the file is missing");
    co_return S3Credentials{fmt::format("key-{}", request_count), "secret", "token",
                            runtime.get_unix_time_ms() + 900'000};
  }

  // Makes a call every 10 ms.
  Task<> use_credentials() {
    for (;; co_await sleep_for(runtime, 10ms)) {
      const TimePoint start_time = runtime.get_time();
      last_status = co_await cache.ensure_valid_credentials();
      delayed_call_count += runtime.get_time() - start_time > 50ms ? 1 : 0;
      if (last_status) {
        EXPECT_GT(cache.get_credentials().expiry_unix_ms, runtime.get_unix_time_ms());
      }
    }
  }

  Task<> report_refusal() {
    const bool is_replaced = co_await cache.replace_refused_credentials(cache.get_credentials());
    replacement_count += is_replaced ? 1 : 0;
  }

  Simulator simulator;
  Runtime& runtime = simulator.add_node("client").get_runtime();
  UnusedHttpClient client;
  S3CredentialCache cache{
      runtime, client, {.source = [this](Scheduler&, HttpClient&) { return issue_credentials(); }}};
  bool is_source_failing = false;
  int request_count = 0;
  int delayed_call_count = 0;
  int replacement_count = 0;
  Status last_status;
  TaskGroup callers;
};

TEST_F(S3CredentialCacheTest, RefreshPrecedesExpiryAndDelaysNoCall) {
  callers.spawn(use_credentials());
  simulator.run_for(29min);
  EXPECT_EQ(request_count, 4);
  EXPECT_EQ(delayed_call_count, 1);
}

TEST_F(S3CredentialCacheTest, FailingSourceMattersOnlyAfterExpiry) {
  callers.spawn(use_credentials());
  simulator.run_for(1s);
  is_source_failing = true;
  simulator.run_for(14min);
  EXPECT_TRUE(last_status);
  EXPECT_EQ(delayed_call_count, 1);
  simulator.run_for(2min);
  ASSERT_FALSE(last_status);
  EXPECT_EQ(last_status.error().code, ErrorCode::kInvalidArgument);
  EXPECT_LT(request_count, 9 * 60);
  is_source_failing = false;
  simulator.run_for(2s);
  EXPECT_TRUE(last_status);
}

TEST_F(S3CredentialCacheTest, ConcurrentRefusalsShareOneRequest) {
  callers.spawn(use_credentials());
  simulator.run_for(500ms);
  for (int index = 0; index < 32; ++index) callers.spawn(report_refusal());
  simulator.run_for(1s);
  EXPECT_EQ(replacement_count, 32);
  EXPECT_EQ(request_count, 2);
}

}  // namespace
}  // namespace pagestore
