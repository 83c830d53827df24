#include "controller/testing/cluster_fixture.h"
#include "protocol/usage_messages.h"

namespace pagestore {
namespace {

class UsageTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    create_database(2);
  }

  DatabaseUsage get_usage() {
    const auto usage = call_controller(GetUsageRequest{get_database_id(), ++last_token_});
    EXPECT_SUCCESS(usage);
    return usage.value_or(DatabaseUsage{});
  }

  void set_limits(SetLimitsRequest request) {
    request.database_id = get_database_id();
    EXPECT_SUCCESS(call_controller(request));
    simulator_.run_for(100ms);  // The route reaches the leader.
  }

  uint64_t compute_logical_bytes() {
    uint64_t byte_count = 0;
    const auto forks = simulator_.run_task(database_->list_forks(get_end_lsn()));
    for (const ForkListing& fork : forks.value()) byte_count += fork.block_count * kPageSize;
    return byte_count;
  }

  void read_pages(size_t page_count) {
    const std::vector keys(page_count, make_page_key(compute_.list_forks().front(), 0));
    for (const PageKey& key : keys)
      EXPECT_SUCCESS(simulator_.run_task(database_->get_page(key, get_end_lsn())));
    simulator_.run_for(3s);
  }

  // Keeps the writer's window full, and returns the MiB that are acknowledged in a second.
  double measure_append_rate(uint64_t byte_count) {
    const TimePoint start_time = simulator_.get_time();
    const Lsn start_lsn = get_end_lsn();
    std::vector<Future<Result<Lsn>>> acknowledgements;
    while (get_end_lsn() - start_lsn < byte_count)
      acknowledgements.push_back(
          writer_->append(compute_.generate_nonempty_append(64 * kKiB).chunk));
    for (auto& acknowledgement : acknowledgements)
      EXPECT_SUCCESS(simulator_.run_task(std::move(acknowledgement)));
    const std::chrono::duration<double> duration = simulator_.get_time() - start_time;
    return static_cast<double>(get_end_lsn() - start_lsn) / kMiB / duration.count();
  }

  uint64_t get_record_revision() {
    return read_record<DatabaseRecord>(make_database_key(get_database_id())).revision;
  }

  uint64_t last_token_ = 0;
};

TEST_F(UsageTest, CountsAreExactAndSurviveSplitAndFailovers) {
  const DatabaseUsage first = get_usage();
  EXPECT_EQ(first.read_count, 0);
  read_pages(7);
  EXPECT_EQ(get_usage().read_count, 7);
  EXPECT_SUCCESS(simulator_.run_task(start_split(1)));
  kill_node("c1");
  kill_node(read_database().log.leader_name);
  append_log();
  read_pages(5);
  const DatabaseUsage last = get_usage();
  EXPECT_EQ(last.read_count, 12);
  EXPECT_EQ(last.lsn, get_end_lsn());
  EXPECT_EQ(last.log_bytes - first.log_bytes, last.lsn - first.lsn);
  EXPECT_GT(last.stored_bytes, 0);
  EXPECT_EQ(last.logical_bytes, compute_logical_bytes());
}

TEST_F(UsageTest, ReadsAreSavedOnceAndIdleDatabaseWritesNothing) {
  set_limits({.max_logical_bytes = kGiB});
  read_pages(3);
  wait_until([&] { return *read_database().read_count == 3; }, 11min);
  const uint64_t revision = get_record_revision();
  EXPECT_GT(get_usage().logical_bytes, 0);
  simulator_.run_for(11min);
  EXPECT_EQ(get_record_revision(), revision);
}

TEST_F(UsageTest, RateLimitSlowsWriterUnderEveryLeaderUntilItIsRemoved) {
  set_limits({.max_log_bytes_per_second = kMiB});
  // The first MiB is a burst.
  EXPECT_NEAR(measure_append_rate(4 * kMiB), 4.0 / 3, 0.15);
  kill_node(read_database().log.leader_name);
  append_log();
  EXPECT_LT(measure_append_rate(4 * kMiB), 1.5);
  set_limits({.max_log_bytes_per_second = 0});
  const TimePoint start_time = simulator_.get_time();
  verify_pages();
  EXPECT_LT(simulator_.get_time() - start_time, 5s);
}

TEST_F(UsageTest, WriterThatIgnoresAcknowledgementsIsRefusedAndLosesNothing) {
  set_limits({.max_log_bytes_per_second = kMiB});
  const Address leader_address = database_->get_route().find_log_leader()->location.address;
  // Its writer has had no sequence numbers.
  writer_ = simulator_.run_task(database_->open_writer()).value();
  AppendRequest request{get_database_id(), 0, {writer_->get_epoch()}};
  const Lsn start_lsn = get_end_lsn();
  Result<AppendRequest::Response> response;
  while (response || response.error().message.find("max_log_bytes") == std::string::npos) {
    ASSERT_LT(get_end_lsn() - start_lsn, 64 * kMiB);
    if (response || response.error().code == ErrorCode::kTimeout) {
      ++request.entry.sequence;
      request.entry.content = compute_.generate_nonempty_append(512 * kKiB).chunk;
    }
    response = simulator_.run_task(endpoint_->call(leader_address, request, 100ms));
  }
  EXPECT_EQ(response.error().code, ErrorCode::kOverloaded);
  EXPECT_GT(get_end_lsn() - start_lsn, 32 * kMiB);
  set_limits({.max_log_bytes_per_second = 0});
  EXPECT_EQ(simulator_.run_task(endpoint_->call(leader_address, request, 5s)).value().end_lsn,
            get_end_lsn());
}

// The debt of the first writer delays the parts of the second beyond the timeout of an attempt.
TEST_F(UsageTest, SuccessorOfLimitedWriterCompletesChunkInParts) {
  set_limits({.max_log_bytes_per_second = kMiB});
  const auto chunk = compute_.generate_nonempty_append(20 * kMiB).chunk;
  ASSERT_GT(chunk.bytes.size(), 16 * kMiB);
  const uint64_t log_bytes = get_usage().log_bytes;
  const TimePoint start_time = simulator_.get_time();
  std::ignore = writer_->append(chunk);
  simulator_.run_for(2s);
  writer_ = simulator_.run_task(database_->open_writer()).value();
  EXPECT_SUCCESS(simulator_.run_task(writer_->append(chunk)));
  EXPECT_GT(simulator_.get_time() - start_time, 30s);
  EXPECT_EQ(get_usage().log_bytes - log_bytes, chunk.bytes.size());
}

TEST_F(UsageTest, SizeLimitFollowsTheMeasuredSizeAndAcceptsAppends) {
  const uint64_t logical_bytes = compute_logical_bytes();
  set_limits({.max_logical_bytes = logical_bytes});
  simulator_.run_for(2s);
  EXPECT_FALSE(*read_database().exceeds_size_limit);
  set_limits({.max_logical_bytes = logical_bytes - 1});
  wait_until([&] { return *read_database().exceeds_size_limit; });
  EXPECT_LT(measure_append_rate(3 * kMiB), 1.6);
  verify_pages();
  kill_node("c1");
  set_limits({.max_logical_bytes = kGiB});
  wait_until([&] { return !*read_database().exceeds_size_limit; });
}

TEST_F(UsageTest, LeaseLimitSparesOnlyRenewalsOfEarlierHolders) {
  const auto request_lease = [&](uint64_t duration_seconds, const std::string& holder) {
    return get_error_code(call_controller(
        LeaseLsnRequest{get_database_id(), get_end_lsn(), duration_seconds, holder}));
  };
  EXPECT_EQ(request_lease(600, "mount"), std::nullopt);
  EXPECT_EQ(request_lease(600, ""), std::nullopt);
  set_limits({.max_lease_seconds = 60});
  EXPECT_EQ(request_lease(600, "mount"), std::nullopt);
  EXPECT_EQ(request_lease(601, "mount"), ErrorCode::kConflict);
  EXPECT_EQ(request_lease(600, ""), ErrorCode::kConflict);
  EXPECT_EQ(request_lease(61, "other"), ErrorCode::kConflict);
  EXPECT_EQ(request_lease(60, "other"), std::nullopt);
}

}  // namespace
}  // namespace pagestore
