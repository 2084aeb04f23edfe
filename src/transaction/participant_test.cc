#include "transaction/participant.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "common/error.h"

namespace mpp {
namespace {

using enum Participant::SettleAction;

TEST(AbortedSubtransactionsTest, MatchesASet) {
  std::mt19937 random(1);
  for (int round = 0; round < 200; ++round) {
    AbortedSubtransactions aborted;
    std::set<uint32_t> model;
    for (int step = 0; step < 20; ++step) {
      const uint32_t first = random() % 60;
      const SubtransactionRange range{first, first + static_cast<uint32_t>(random() % 6)};
      const size_t old_size = model.size();
      for (uint32_t id = range.first; id <= range.last; ++id) model.insert(id);
      ASSERT_EQ(aborted.add_ranges({&range, 1}), model.size() > old_size);
      for (uint32_t id = 0; id < 70; ++id) ASSERT_EQ(aborted.contains(id), model.contains(id));
    }
  }
}

TEST(ParticipantTest, VoteAndSettleAreIdempotent) {
  Participant participant(0, 1);
  const TransactionContext transaction{.gxid = 10};
  EXPECT_TRUE(participant.prepare(transaction, {}, 1));
  EXPECT_FALSE(participant.prepare(transaction, {}, 2));
  EXPECT_EQ(participant.get_vote_number(), 1);
  EXPECT_THROW(participant.admit_write(transaction, {}), Error);
  EXPECT_EQ(participant.settle(10, true), kCommit);
  EXPECT_EQ(participant.settle(10, true), kNone);
  EXPECT_THROW(participant.prepare(transaction, {}, 3), Error);
}

TEST(ParticipantTest, UnvotedWritesNeverCommit) {
  Participant participant(0, 1);
  participant.admit_write({.gxid = 10}, {});
  EXPECT_EQ(participant.settle(10, true), kAbort);
}

TEST(ParticipantTest, OnlyTheOwnIncarnationIsCompared) {
  const Participant participant(1, 5);
  EXPECT_NO_THROW(participant.check_incarnation({.incarnations = {5}}));
  EXPECT_THROW(participant.check_incarnation({.incarnations = {9}}), Error);
  EXPECT_NO_THROW(participant.check_incarnation({.incarnations = {9, 5}}));
  EXPECT_THROW(participant.check_incarnation({.incarnations = {5, 9}}), Error);
}

}  // namespace
}  // namespace mpp
