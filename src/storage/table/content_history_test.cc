#include "storage/table/content_history.h"

#include <gtest/gtest.h>

namespace mpp {
namespace {

TEST(ContentHistoryTest, IdentifiesOnlyPrefixesOfTheAppliedCommits) {
  ContentHistory history;
  const uint64_t empty_id = history.get_latest_id();
  history.add_commit(11);
  const uint64_t first_id = history.get_latest_id();
  history.add_commit(10);
  EXPECT_EQ(history.find_id({10}), empty_id);
  EXPECT_EQ(history.find_id({12, {10}}), first_id);
  EXPECT_EQ(history.find_id({11}), 0);
  EXPECT_EQ(history.find_id({12}), history.get_latest_id());
}

TEST(ContentHistoryTest, HasNoIdForASnapshotThatMayMissAForgottenCommit) {
  ContentHistory history;
  const Gxid end_gxid = 11 + ContentHistory::kMaxCommitCount;
  for (Gxid gxid = 10; gxid < end_gxid; ++gxid) history.add_commit(gxid);
  EXPECT_EQ(history.find_id({10}), 0);
  EXPECT_EQ(history.find_id({end_gxid, {10}}), 0);
  EXPECT_NE(history.find_id({11}), 0);
  history.reset_states(kInvalidGxid);
  EXPECT_EQ(history.find_id({end_gxid - 1}), 0);
  history.reset_states(end_gxid);
  EXPECT_EQ(history.find_id({end_gxid}), 0);
  EXPECT_EQ(history.find_id({end_gxid + 1}), history.get_latest_id());
}

}  // namespace
}  // namespace mpp
