// The requests of the S3 store, counted against the simulator's S3 server.
#include <gmock/gmock.h>

#include <set>

#include "base/metrics.h"
#include "object_store/s3_credential_source.h"
#include "object_store/s3_messages.h"
#include "object_store/s3_store.h"
#include "runtime/concurrency.h"
#include "simulation/simulator.h"

namespace pagestore {
namespace {

const Buffer kContent = Buffer::copy_from(to_bytes("content"));

class S3RequestTest : public testing::Test {
 protected:
  S3RequestTest() {
    state_.model_s3();
    state_.objects["identity"] = {};
    node_ = &simulator_.add_node("worker");
    store_ = &node_->get_object_store();
    store_->require_identity("identity");
  }

  std::vector<std::string> add_objects(std::string_view directory, size_t object_count) {
    std::vector<std::string> names;
    while (names.size() < object_count) {
      state_.objects[names.emplace_back(fmt::format("{}/{:05}", directory, names.size()))] =
          kContent;
    }
    return names;
  }

  size_t count_confirmed(const std::vector<std::string>& names) {
    return std::ranges::count_if(simulator_.run_task(store_->confirm_uploads(names)),
                                 &Status::has_value);
  }

  Task<Status> read_object(Duration& max_duration, IoClass io_class = IoClass::kRead) {
    const TimePoint start_time = simulator_.get_time();
    CO_RETURN_IF_ERROR(co_await store_->get_range("a/00000", 0, 128 * kKiB, io_class));
    max_duration = std::max(max_duration, simulator_.get_time() - start_time);
    co_return {};
  }

  // Returns the longest duration of a read.
  Duration read_concurrently(size_t read_count, size_t concurrency) {
    Duration max_duration{};
    EXPECT_TRUE(
        simulator_.run_task(run_concurrently(node_->get_runtime(), read_count, concurrency,
                                             [&](size_t) { return read_object(max_duration); })));
    return max_duration;
  }

  Simulator simulator_;
  ObjectStoreState& state_ = simulator_.get_object_store_state();
  SimulatedNode* node_ = nullptr;
  ObjectStore* store_ = nullptr;
};

TEST(S3MessageTest, OnlyPermanentErrorsAreRefusals) {
  const auto make_abort_error = [](int status_code, std::string_view code) {
    const std::string body = fmt::format("<Error><Code>{}</Code></Error>", code);
    return make_response_error({.method = "DELETE"},
                               {status_code, Buffer::copy_from(to_bytes(body))})
        .value();
  };
  EXPECT_EQ(make_abort_error(404, "NoSuchUpload").code, ErrorCode::kNotFound);
  EXPECT_FALSE(is_s3_refusal(make_abort_error(503, "SlowDown")));
  EXPECT_FALSE(is_s3_refusal(make_abort_error(500, "InternalError")));
  EXPECT_TRUE(is_s3_refusal(make_abort_error(501, "NotImplemented")));
  EXPECT_TRUE(is_s3_refusal(make_abort_error(403, "AccessDenied")));
}

TEST_F(S3RequestTest, OneReceiptAndOneListingConfirmEachDirectory) {
  std::vector<std::string> names = add_objects("a", 500);
  std::ranges::copy(add_objects("b", 500), std::back_inserter(names));
  EXPECT_EQ(count_confirmed(names), 1000);
  EXPECT_EQ(state_.write_or_list_count, 4);
  simulator_.run_for(1s);
  EXPECT_EQ(state_.objects.size(), 1001);  // No receipt remains.
}

TEST_F(S3RequestTest, MissingObjectFailsAloneOnAnyPage) {
  const std::vector<std::string> names = add_objects("a", 5000);
  const std::set<size_t> missing_indexes{0, 998, 999, 1000, 3333, 4999};
  for (const size_t index : missing_indexes) state_.objects.erase(names[index]);
  const std::vector<Status> statuses = simulator_.run_task(store_->confirm_uploads(names));
  for (size_t index = 0; index < names.size(); ++index) {
    ASSERT_EQ(statuses[index].has_value(), !missing_indexes.contains(index)) << names[index];
  }
  EXPECT_LE(state_.write_or_list_count, 2 * 7);
}

TEST_F(S3RequestTest, UploadToAForeignServerIsNeverConfirmed) {
  state_.s3_model->foreign_probability = 0.3;
  size_t confirmed_count = 0;
  for (int round = 0; round < 200; ++round) {
    std::vector<std::string> names;
    for (int index = 0; index <= round % 6; ++index) {
      const std::string name = fmt::format("d{}/{}-{}", index % 2, round, index);
      if (simulator_.run_task(store_->put_unconfirmed(name, {kContent}))) names.push_back(name);
    }
    const std::vector<Status> statuses = simulator_.run_task(store_->confirm_uploads(names));
    for (size_t index = 0; index < names.size(); ++index) {
      if (statuses[index]) ASSERT_TRUE(state_.objects.contains(names[index])) << names[index];
      confirmed_count += statuses[index].has_value();
    }
  }
  EXPECT_GT(confirmed_count, 100);
  EXPECT_GT(state_.foreign_objects.size(), 100);
}

TEST_F(S3RequestTest, RemovalTakesOneRequestForAThousandObjects) {
  ASSERT_TRUE(simulator_.run_task(store_->remove_objects(add_objects("a", 2500))));
  EXPECT_EQ(state_.objects.size(), 1);
  EXPECT_EQ(state_.call_count, 2 * 3);  // Each new connection reads the identity.
}

TEST_F(S3RequestTest, StalledReadIsSentAgain) {
  add_objects("a", 1);
  state_.s3_model->stall_probability = 0;
  read_concurrently(100, 16);  // Opens the connections.
  state_.s3_model = {.stall_probability = 1, .stall_duration = 5s};
  Duration max_duration{};
  TaskGroup tasks;
  Future<Status> read = start_task(node_->get_runtime(), tasks, read_object(max_duration));
  state_.s3_model->stall_probability = 0;
  ASSERT_TRUE(simulator_.run_task(std::move(read)));
  EXPECT_GT(max_duration, 100ms);
  EXPECT_LT(max_duration, 250ms);
}

TEST_F(S3RequestTest, RepetitionsAddLittleToASlowStore) {
  add_objects("a", 1);
  state_.s3_model = {.stall_probability = 0.3, .stall_duration = 4s};
  const Counter& counter = get_counter("object_store_repeated_reads_total", "");
  const double first_count = counter.Value();
  read_concurrently(2000, 16);
  EXPECT_LE(counter.Value() - first_count, 2000 / 20 + 16);
}

TEST_F(S3RequestTest, WorkerSustainsFiveThousandReadsASecond) {
  add_objects("a", 1);
  const TimePoint start_time = simulator_.get_time();
  read_concurrently(20'000, 1000);
  EXPECT_LT(simulator_.get_time() - start_time, 4s);
}

TEST_F(S3RequestTest, ReadDoesNotWaitForABacklogOfBackgroundTransfers) {
  add_objects("a", 1);
  state_.s3_model->stall_probability = 0;
  Duration background_duration{};
  TaskGroup tasks;
  for (int count = 0; count < 10'000; ++count) {
    std::ignore = start_task(node_->get_runtime(), tasks,
                             read_object(background_duration, IoClass::kBackground));
  }
  EXPECT_LT(read_concurrently(10, 1), 110ms);  // The first one opens a connection.
  simulator_.run_for(10s);
  EXPECT_EQ(tasks.get_task_count(), 0);
  EXPECT_GT(background_duration, 500ms);
}

TEST(S3AddressTest, VirtualHostedUrlsHaveTheBucketInTheHost) {
  const S3Address address = parse_s3_url("https://s3.invalid:9000/pages/a b", true).value();
  EXPECT_EQ(address.make_object_url("x/y"), "https://pages.s3.invalid:9000/a%20b/x/y");
  EXPECT_EQ(address.make_bucket_url("delete="), "https://pages.s3.invalid:9000/?delete=");
  EXPECT_EQ(address.make_copy_source("x/y"), "/pages/a%20b/x/y");
}

// Sends no request.
TEST(S3AddressTest, RelativeContainerUriCannotChangeTheHost) {
  constexpr const char* kVariableName = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
  ::unsetenv("AWS_CONTAINER_CREDENTIALS_FULL_URI");
  ::setenv(kVariableName, "/v2/credentials/id", 1);
  const Result<std::string> url = get_container_credentials_url();
  ::setenv(kVariableName, ".invalid/credentials", 1);
  const Result<std::string> other_url = get_container_credentials_url();
  ::unsetenv(kVariableName);
  EXPECT_EQ(url.value(), "http://169.254.170.2/v2/credentials/id");
  EXPECT_FALSE(other_url);
}

}  // namespace
}  // namespace pagestore
