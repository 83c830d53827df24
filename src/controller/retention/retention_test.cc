#include "controller/retention/retention_rules.h"
#include "controller/testing/cluster_fixture.h"
#include "protocol/copy_lease.h"
#include "protocol/retention_messages.h"

namespace pagestore {
namespace {

DatabaseRecord make_two_shard_database() {
  return {.map = *make_initial_map(2, 1),
          .shards = {{ShardId{1}}, {ShardId{2}}},
          .retention = {.window_seconds = 10, .samples = {{1000, Lsn{100}}, {5000, Lsn{200}}}}};
}

std::vector<ShardPointer> make_pointers(uint64_t first_lsn, uint64_t second_lsn) {
  return {{ShardId{1}, {.prepared_lsn = {first_lsn}}},
          {ShardId{2}, {.prepared_lsn = {second_lsn}}}};
}

TEST(RetentionRulesTest, TargetIsNewestSampleOutsideWindow) {
  DatabaseRecord database = make_two_shard_database();
  advance_retention(database, {}, 10'999);
  EXPECT_EQ(database.retention.target_lsn, Lsn{});
  advance_retention(database, {}, 11'000);
  EXPECT_EQ(database.retention.target_lsn, Lsn{100});
  EXPECT_EQ(database.retention.lsn, Lsn{});
}

TEST(RetentionRulesTest, TargetStaysUntilEveryShardHasPreparedIt) {
  DatabaseRecord database = make_two_shard_database();
  advance_retention(database, {}, 11'000);
  advance_retention(database, make_pointers(100, 99), 20'000);
  EXPECT_EQ(database.retention.lsn, Lsn{});
  EXPECT_EQ(database.retention.target_lsn, Lsn{100});
  advance_retention(database, make_pointers(100, 100), 20'000);
  EXPECT_EQ(database.retention.lsn, Lsn{100});
  EXPECT_EQ(database.retention.target_lsn, Lsn{200});
}

TEST(RetentionRulesTest, LeaseBelowPendingTargetHoldsRetentionUntilItExpires) {
  DatabaseRecord database = make_two_shard_database();
  advance_retention(database, {}, 11'000);
  EXPECT_SUCCESS(add_lease(database, {Lsn{99}, "", 12'000}, 11'000));
  advance_retention(database, make_pointers(100, 100), 11'999);
  EXPECT_EQ(database.retention.lsn, Lsn{});
  advance_retention(database, make_pointers(100, 100), 12'000);
  EXPECT_EQ(database.retention.lsn, Lsn{100});
  EXPECT_EQ(get_error_code(add_lease(database, {Lsn{99}, "", 20'000}, 12'000)),
            ErrorCode::kLsnTooOld);
}

TEST(RetentionRulesTest, RetentionFollowsOverlappingLeases) {
  constexpr uint64_t kHourMs = 3'600'000;
  for (const uint64_t lease_hours : {7 * 24, 30 * 24}) {
    DatabaseRecord database = make_two_shard_database();
    database.retention = {};
    database.retention.window_seconds = 24 * kHourMs / 1000;
    for (uint64_t hour = 1; hour <= 5 * lease_hours; ++hour) {  // The LSN equals the hour.
      const uint64_t now_ms = hour * kHourMs;
      if (hour % 24 == 1) {
        EXPECT_SUCCESS(
            add_lease(database, {Lsn{hour}, "", now_ms + lease_hours * kHourMs}, now_ms));
      }
      add_sample(database.retention, {now_ms, Lsn{hour}});
      const uint64_t prepared_lsn = database.retention.target_lsn.value;
      advance_retention(database, make_pointers(prepared_lsn, prepared_lsn), now_ms);
      ASSERT_LE(database.retention.lsn, database.leases.front().lsn);
      ASSERT_LE(hour - database.retention.lsn.value, lease_hours * 5 / 4);
    }
  }
}

TEST(RetentionRulesTest, EndOfLeaseKeepsOtherHoldersOfSameLsn) {
  DatabaseRecord database;
  for (const char* holder : {"", "first", "second"}) {
    EXPECT_SUCCESS(add_lease(database, {Lsn{99}, holder, 50'000}, 1000));
  }
  end_lease(database, Lsn{99}, "", 2000);
  end_lease(database, Lsn{99}, "first", 2000);
  end_lease(database, Lsn{98}, "second", 2000);
  EXPECT_THAT(database.leases, testing::ElementsAre(testing::FieldsAre(Lsn{99}, "second", 50'000, 0,
                                                                       kMaxLeaseSeconds, 0)));
}

TEST(RetentionRulesTest, EndedLeaseLastsUntilItsRenewalDeadline) {
  DatabaseRecord database;
  EXPECT_SUCCESS(add_lease(database, {Lsn{99}, "running", 50'000, 5000}, 1000));
  end_lease(database, Lsn{99}, "running", 2000);
  EXPECT_EQ(database.leases.at(0).expiry_unix_time_ms, 5000);
  EXPECT_SUCCESS(add_lease(database, {Lsn{99}, "running", 53'000, 8000}, 4000));
  EXPECT_EQ(database.leases.at(0).expiry_unix_time_ms, 53'000);
  end_lease(database, Lsn{99}, "running", 8000);
  EXPECT_THAT(database.leases, testing::IsEmpty());
}

TEST(RetentionRulesTest, OnlyTheLastRequestOfACopyShortensItsLeaseAndAtMostToADay) {
  constexpr uint64_t kNowMs = 1000;
  DatabaseRecord database;
  const auto request_lease = [&](const char* holder, uint64_t seconds, bool is_renewed) {
    const uint64_t renewal_deadline_ms = is_renewed ? 5000 : 0;
    EXPECT_SUCCESS(add_lease(
        database, {Lsn{99}, holder, kNowMs + 1000 * seconds, renewal_deadline_ms, seconds},
        kNowMs));
    const LeaseRecord& lease = database.leases.back();
    EXPECT_EQ(lease.expiry_unix_time_ms, kNowMs + 1000 * lease.max_duration_seconds);
    return lease.max_duration_seconds;
  };
  EXPECT_EQ(request_lease("mount:a", kMaxLeaseSeconds, true), kMaxLeaseSeconds);
  EXPECT_EQ(request_lease("mount:a", 20, false), kMaxLeaseSeconds);
  EXPECT_EQ(request_lease("mount-copy:a", kUnlimitedLeaseSeconds, true), kUnlimitedLeaseSeconds);
  EXPECT_EQ(request_lease("mount-copy:a", 20, true), kUnlimitedLeaseSeconds);
  EXPECT_EQ(request_lease("mount-copy:a", kUnlimitedLeaseSeconds, false), kUnlimitedLeaseSeconds);
  EXPECT_EQ(request_lease("mount-copy:a", 0, false), kMinShortenedLeaseSeconds);
  EXPECT_EQ(request_lease("mount-copy:b", 60, true), 60);
  EXPECT_EQ(request_lease("mount-copy:b", 0, false), 60);
}

TEST(RetentionRulesTest, UnlimitedLeaseHoldsRetentionUntilItsRelease) {
  constexpr uint64_t kLaterMs = 1000 * 100 * kMaxLeaseSeconds;
  DatabaseRecord database = make_two_shard_database();
  advance_retention(database, {}, 11'000);
  EXPECT_SUCCESS(add_lease(
      database,
      {Lsn{99}, "mount-copy:a", 11'000 + 1000 * kUnlimitedLeaseSeconds, 0, kUnlimitedLeaseSeconds},
      11'000));
  advance_retention(database, make_pointers(100, 100), kLaterMs);
  EXPECT_EQ(database.retention.lsn, Lsn{});
  end_lease(database, Lsn{99}, "mount-copy:a", kLaterMs);
  advance_retention(database, make_pointers(100, 100), kLaterMs);
  EXPECT_EQ(database.retention.lsn, Lsn{100});
}

TEST(RetentionRulesTest, LeaseLimitsCountLsnsAndHoldersButNotCommands) {
  DatabaseRecord database;
  const auto request_lease = [&](uint64_t lsn, const std::string& holder) {
    return get_error_code(add_lease(database, {Lsn{lsn}, holder, 2000}, 1000));
  };
  for (uint64_t lsn = 1; lsn <= 256; ++lsn) ASSERT_EQ(request_lease(lsn, ""), std::nullopt);
  EXPECT_EQ(request_lease(257, "mount"), ErrorCode::kConflict);
  EXPECT_EQ(request_lease(257, kCommandLeaseHolder), std::nullopt);
  for (int count = 256; count < 1024; ++count) {
    ASSERT_EQ(request_lease(1, std::to_string(count)), std::nullopt);
  }
  EXPECT_EQ(request_lease(1, "mount"), ErrorCode::kConflict);
  EXPECT_EQ(request_lease(1, ""), std::nullopt);
}

TEST(RetentionRulesTest, LeaseOfAProcessExtendsAnotherAtTheLimit) {
  DatabaseRecord database;
  for (const char* holder : {"", kWalServerLeaseHolder}) {
    for (uint64_t index = 1; index <= 256; ++index)
      EXPECT_SUCCESS(add_lease(database, {Lsn{10 * index}, holder, 2000}, 1000));
  }
  const auto request_lease = [&](uint64_t lsn, const char* holder, uint64_t duration_seconds) {
    return get_error_code(add_lease(database, {Lsn{lsn}, holder, 3000, 0, duration_seconds}, 1000));
  };
  EXPECT_EQ(request_lease(29, kReplicaLeaseHolder, 60), std::nullopt);
  EXPECT_EQ(request_lease(39, kWalServerLeaseHolder, 60), std::nullopt);
  EXPECT_EQ(request_lease(5, kWalServerLeaseHolder, 60), std::nullopt);
  EXPECT_EQ(request_lease(49, kWalServerLeaseHolder, 61), ErrorCode::kConflict);
  EXPECT_EQ(database.leases.size(), 513);
  advance_retention(database, {}, 2000);
  const auto has_lsn = [](uint64_t lsn) { return testing::Field(&LeaseRecord::lsn, Lsn{lsn}); };
  EXPECT_THAT(database.leases, testing::ElementsAre(has_lsn(5), has_lsn(30), has_lsn(29)));
}

TEST(RetentionRulesTest, LeasesOfVersion2HaveNoHolder) {
  DatabaseRecord database = make_two_shard_database();
  database.retention.legacy_leases = {{12'000, Lsn{99}}};
  Bytes content;
  boost::pfr::for_each_field(database, [&](const auto& field, size_t field_index) {
    if (field_index < 13) append_encoded(content, field, /*version=*/2);
  });
  const auto decoded = decode_value<DatabaseRecord>(add_envelope({"PSDB", 2}, content));
  ASSERT_TRUE(decoded);
  EXPECT_THAT(decoded->leases, testing::ElementsAre(testing::FieldsAre(Lsn{99}, "", 12'000, 0,
                                                                       kMaxLeaseSeconds, 0)));
  EXPECT_THAT(decoded->retention.legacy_leases, testing::IsEmpty());
}

TEST(RetentionRulesTest, ParentRetiresOnlyAboveItsCutoverLsn) {
  DatabaseRecord database = make_two_shard_database();
  database.map.shards[0].end_lsn = Lsn{100};
  database.retention.lsn = Lsn{100};
  EXPECT_THAT(retire_sealed_shards(database, 8), testing::IsEmpty());
  database.retention.lsn = Lsn{101};
  EXPECT_THAT(retire_sealed_shards(database, 8), testing::ElementsAre(ShardId{1}));
}

class RetentionTest : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    create_database(2, /*retention_seconds=*/10);
  }

  void append_for(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      append_log();
      simulator_.run_for(100ms);
    }
  }

  std::optional<ErrorCode> read_at(Lsn lsn) {
    const PageKey key = make_page_key(compute_.list_forks().front(), 0);
    return get_error_code(simulator_.run_task(database_->get_page(key, lsn)));
  }
};

TEST_F(RetentionTest, HistoryOutsideWindowIsRefusedAndItsSpaceReturns) {
  append_for(5s);
  const Lsn old_lsn = get_end_lsn();
  const auto old_objects = simulator_.get_object_store_state().objects;
  EXPECT_SUCCESS(simulator_.run_task(start_split(1)));
  append_for(9s);
  EXPECT_EQ(read_at(old_lsn), std::nullopt);
  kill_node("c1");
  append_for(20s);
  EXPECT_EQ(read_at(old_lsn), ErrorCode::kLsnTooOld);
  EXPECT_THAT(list_replica_names(1), testing::IsEmpty());
  EXPECT_EQ(read_record<PointerRecord>(make_pointer_key(get_database_id(), ShardId{1})).revision,
            0);
  EXPECT_GT(simulator_.run_task(database_->get_log_status())->first_index, 1);
  EXPECT_TRUE(std::ranges::any_of(old_objects, [&](const auto& object) {
    return object.first.find("/shards/") != std::string::npos &&
           !simulator_.get_object_store_state().objects.contains(object.first);
  }));
  // A new replica has nothing but the objects and the log that remain.
  kill_node(list_replica_names(3).front());
  verify_pages();
}

TEST_F(RetentionTest, LeaseSurvivesTakeoverAndExpires) {
  const Lsn leased_lsn = append_log();
  EXPECT_SUCCESS(call_controller(LeaseLsnRequest{get_database_id(), leased_lsn, 40}));
  kill_node("c1");
  append_for(30s);
  EXPECT_EQ(read_at(leased_lsn), std::nullopt);
  wait_until([&] { return read_database().retention.lsn > leased_lsn; });
  EXPECT_EQ(get_error_code(call_controller(LeaseLsnRequest{get_database_id(), leased_lsn, 40})),
            ErrorCode::kLsnTooOld);
}

TEST_F(RetentionTest, IdleDatabaseReachesEndOfLogAndThenCausesNoWork) {
  append_for(2s);
  wait_until([&] { return read_database().retention.lsn == get_end_lsn(); });
  simulator_.run_for(60s);
  const uint64_t call_count = simulator_.get_object_store_state().call_count;
  const std::string key = make_database_key(get_database_id());
  const uint64_t revision = read_record<DatabaseRecord>(key).revision;
  simulator_.run_for(120s);
  EXPECT_EQ(simulator_.get_object_store_state().call_count, call_count);
  EXPECT_EQ(read_record<DatabaseRecord>(key).revision, revision);
  verify_pages();
}

}  // namespace
}  // namespace pagestore
