// Each test introduces one defect into a correct history.
#include "tools/checker/history.h"

#include <gmock/gmock.h>

#include "tools/checker/wal_branch.h"

namespace pagestore::checker {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Writer 0 sends 40 appends, of which 30 are saved. Writer 1 sends 10 others after those.
class HistoryTest : public testing::Test {
 protected:
  HistoryTest() {
    WalBranch first_branch({});
    history_.sessions.emplace_back();
    add_appends(first_branch, 30, true);
    const postgres::WalCursor cursor = first_branch.get_compute().get_cursor();
    add_appends(first_branch, 10, false);
    history_.sessions.push_back({cursor});
    add_appends(*first_branch.create_branch(cursor), 10, true);

    cutover_lsn_ = cursor.end_lsn;
    ShardMap map = make_initial_map(1, 1).value();
    map = apply_map_change(map, StageSplit{ShardId{2}, ShardId{1}, 1U << 31}, cutover_lsn_).value();
    history_.maps = {map};
    history_.final_map = apply_map_change(map, CommitSplit{ShardId{2}}, cutover_lsn_).value();
  }

  void add_appends(WalBranch& branch, size_t count, bool is_saved) {
    for (size_t index = 0; index < count; ++index) {
      const generator::Append append = branch.generate_append(16 * kKiB);
      history_.sessions.back().appends.push_back(
          {append.chunk, branch.get_compute().get_cursor(), time_ += 1s,
           is_saved ? std::optional(append.end_lsn) : std::nullopt});
      if (is_saved) history_.stored_chunks.push_back(append.chunk);
      for (const auto& probes : append.probes.by_kind) {
        for (const generator::Probe& probe : probes) {
          (is_saved ? history_.reads : unsaved_reads_)
              .push_back({probe.key, append.end_lsn, ShardId::kNone, time_, probe.expected_value});
        }
      }
    }
  }

  [[nodiscard]] std::set<std::string> get_violated_promises() const {
    std::set<std::string> promises;
    for (const Violation& violation : check_history(history_)) promises.insert(violation.promise);
    return promises;
  }

  ReadEvent& find_last_read(Fork fork) {
    return *std::find_if(history_.reads.rbegin(), history_.reads.rend(), [&](const auto& read) {
      return read.key.fork == fork && !read.key.is_size_key();
    });
  }

  History history_{.guaranteed_retention = 5s};
  std::vector<ReadEvent> unsaved_reads_;
  TimePoint time_;
  Lsn cutover_lsn_;
};

TEST_F(HistoryTest, HintAllowsOnlyStatesFromItsLsnOnwardsAndNoneForMapPages) {
  for (const Fork fork : {Fork::kMain, Fork::kVm}) {
    const std::vector<ReadEvent> reads = history_.reads;
    const auto find_older_state = [&](const ReadEvent& newer) {
      return std::ranges::find_if(reads, [&](const ReadEvent& older) {
        return older.key == newer.key && older.lsn < newer.lsn && *older.result != *newer.result;
      });
    };
    ReadEvent& read = *std::ranges::find_if(history_.reads, [&](const ReadEvent& candidate) {
      return candidate.key.fork == fork && find_older_state(candidate) != reads.end();
    });
    const auto old_read = find_older_state(read);
    read.result = old_read->result;
    read.not_modified_since = old_read->lsn;
    EXPECT_EQ(get_violated_promises().empty(), fork == Fork::kMain);
    read.not_modified_since = read.lsn;
    EXPECT_FALSE(get_violated_promises().empty());
    history_.reads = reads;
  }
}

TEST_F(HistoryTest, CorrectHistoryPasses) { EXPECT_THAT(get_violated_promises(), IsEmpty()); }

TEST_F(HistoryTest, AcknowledgedAppendThatIsLostViolatesP1) {
  AppendEvent& append = history_.sessions[0].appends[30];
  append.acknowledged_lsn = append.end_cursor.end_lsn;
  EXPECT_THAT(get_violated_promises(), ElementsAre("P1"));
}

TEST_F(HistoryTest, WriterOpenedBelowItsPredecessorViolatesP1) {
  history_.sessions.push_back({history_.sessions[0].appends[5].end_cursor});
  EXPECT_THAT(get_violated_promises(), ElementsAre("P1"));
}

TEST_F(HistoryTest, StoredEntryOfFencedWriterViolatesP1) {
  history_.stored_chunks.push_back(history_.sessions[0].appends[31].chunk);
  EXPECT_THAT(get_violated_promises(), ElementsAre("P1"));
}

TEST_F(HistoryTest, AnswerFromUnsavedAppendViolatesP2) {
  history_.reads = unsaved_reads_;
  EXPECT_THAT(get_violated_promises(), testing::Contains("P2"));
}

TEST_F(HistoryTest, ParentMayAnswerAtCutoverButNotAbove) {
  for (ReadEvent& read : history_.reads) {
    if (read.lsn <= cutover_lsn_) read.shard_id = ShardId{1};
  }
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  history_.reads.back().shard_id = ShardId{1};
  EXPECT_THAT(get_violated_promises(), ElementsAre("P3"));
}

TEST_F(HistoryTest, SplitThatIsAbortedAndCommittedViolatesP3) {
  history_.maps[0] = apply_map_change(history_.maps[0], AbortSplit{ShardId{2}}, {}).value();
  EXPECT_THAT(get_violated_promises(), ElementsAre("P3"));
}

TEST_F(HistoryTest, ReadMayTimeOutButNotReportCorruption) {
  history_.reads.back().result = make_error(ErrorCode::kTimeout, "timeout");
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  history_.reads.back().result = make_error(ErrorCode::kCorruption, "digest mismatch");
  EXPECT_THAT(get_violated_promises(), ElementsAre("P4"));
}

TEST_F(HistoryTest, AnswerBeyondTheEndOfTheLogViolatesP5) {
  history_.reads.back().lsn.value += 1;
  EXPECT_THAT(get_violated_promises(), ElementsAre("P5"));
}

TEST_F(HistoryTest, FailedOrSlowCallViolatesAvailabilityOnlyWithLimit) {
  const auto record_only_call = [&](Duration duration, const Status& status) {
    history_.calls.clear();
    history_.finish_call(history_.start_call("append", time_), time_ + duration, status);
  };
  record_only_call(1s, make_error(ErrorCode::kOverloaded, "overloaded"));
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  history_.availability_limit = 2s;
  EXPECT_THAT(get_violated_promises(), ElementsAre("availability"));
  record_only_call(2s, make_error(ErrorCode::kFenced, "fenced"));
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  record_only_call(3s, Status());
  EXPECT_THAT(get_violated_promises(), ElementsAre("availability"));
}

TEST_F(HistoryTest, WrongMapPageViolatesP6) {
  find_last_read(Fork::kVm).result = 1;
  EXPECT_THAT(get_violated_promises(), ElementsAre("P6"));
}

TEST_F(HistoryTest, LsnExpiresOnlyAfterTheRetentionWindow) {
  ReadEvent& read = history_.reads.front();
  read.result = make_error(ErrorCode::kLsnTooOld, "too old");
  EXPECT_THAT(get_violated_promises(), ElementsAre("retention"));
  read.end_time += 7s;
  EXPECT_THAT(get_violated_promises(), IsEmpty());
  history_.leases.push_back({read.lsn, read.end_time + 1s});
  EXPECT_THAT(get_violated_promises(), ElementsAre("retention"));
}

}  // namespace
}  // namespace pagestore::checker
