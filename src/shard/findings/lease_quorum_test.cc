#include "shard/findings/lease_quorum.h"

#include <gtest/gtest.h>

namespace pagestore {
namespace {

LogMember make_member(char name) { return {{std::string(1, name)}, "disk"}; }

// Each character of voter_names names one voter.
ReadLeaseRequest::Reply make_reply(LogPosition end, std::string_view voter_names,
                                   LogPosition last_finding = {}) {
  ReadLeaseRequest::Reply reply{
      .is_recovering = false, .last_position = end, .last_finding = last_finding};
  for (const char name : voter_names) reply.voters.push_back(make_member(name));
  return reply;
}

TEST(LeaseQuorumTest, NeedsTwoDistinctVotersOfThree) {
  LeaseQuorum quorum;
  EXPECT_FALSE(quorum.is_complete());
  for (const char name : {'a', 'a', 'd'}) {
    quorum.add_reply(make_member(name), make_reply({1, 5}, "abc"));
    EXPECT_FALSE(quorum.is_complete());
  }
  quorum.add_reply(make_member('c'), make_reply({1, 2}, "abc"));
  EXPECT_TRUE(quorum.is_complete());
  EXPECT_TRUE(quorum.get_last_findings().empty());
}

TEST(LeaseQuorumTest, DoesNotCountRecoveringOrAbsentReplicaOrAnotherDisk) {
  LeaseQuorum quorum;
  ReadLeaseRequest::Reply reply = make_reply({1, 5}, "abc");
  quorum.add_reply(make_member('a'), reply);
  quorum.add_reply({{"b"}, "another disk"}, reply);
  quorum.add_reply(make_member('b'), {});
  reply.is_recovering = true;
  quorum.add_reply(make_member('c'), reply);
  EXPECT_FALSE(quorum.is_complete());
}

TEST(LeaseQuorumTest, CountsTheVotersOfTheLogWithTheHighestEpoch) {
  LeaseQuorum quorum;
  quorum.add_reply(make_member('b'), make_reply({2, 5}, "bcd"));
  quorum.add_reply(make_member('a'), make_reply({1, 9}, "abc"));
  EXPECT_FALSE(quorum.is_complete());
  quorum.add_reply(make_member('d'), make_reply({2, 4}, "abcd"));
  EXPECT_TRUE(quorum.is_complete());
}

TEST(LeaseQuorumTest, ListsTheFindingOfEachReplyOnce) {
  LeaseQuorum quorum;
  quorum.add_reply(make_member('a'), make_reply({1, 9}, "abc", {1, 8}));
  quorum.add_reply(make_member('b'), make_reply({2, 5}, "abc", {2, 5}));
  quorum.add_reply(make_member('c'), make_reply({2, 6}, "abc", {2, 5}));
  EXPECT_EQ(quorum.get_last_findings(), (std::vector<LogPosition>{{2, 5}, {1, 8}}));
}

}  // namespace
}  // namespace pagestore
