#include "engine/replication/test_replicas.h"

namespace mpp {
namespace {

using MergeFollowerTest = ReplicaFixture;

std::set<std::string> list_content_keys(const TestNode& node) {
  std::set<std::string> keys;
  for (const auto& entry : std::filesystem::directory_iterator(node.options.segment_directory)) {
    keys.insert(get_content_key({{.file_name = entry.path().filename()}}));
  }
  return keys;
}

TEST_F(MergeFollowerTest, FollowerGetsTheMergedFilesOfItsLeader) {
  for (TestNode* node : peers)
    node->notify(AnnounceShardMap{{.shards = {{.id = 0, .replicas = {{0, 1}, {1, 1}}}}}});
  for (int64_t batch = 0; batch < 6; ++batch)
    insert_on_both(make_accounts(batch * 5000, 5000, -batch));
  // Only the follower keeps the rows of this snapshot, so they go to a segment of their own.
  const DistributedSnapshot old_snapshot = take_snapshot();
  commit_on_both([&](const auto& transaction) {
    call<WriteRowsReply>(WriteRows{transaction, replica, schema, {7, 9000}});
  });
  synchronize();
  call(CompactStorage{schema});
  commit_on_both([&](const auto& transaction) {
    call<WriteRowsReply>(WriteRows{transaction, replica, schema, {8}});
  });
  wait_until([&] {
    follower.notify(SynchronizeNode{{.epoch_id = 1}, {take_snapshot(), {old_snapshot}}});
    return count_files() == 1 && list_content_keys(follower) == list_content_keys(*this);
  });
  follower.restart();
  expect_same_rows(follower, take_snapshot());
  EXPECT_EQ(list_accounts(*follower.capture({.snapshot = old_snapshot})).size(), 30000);
  EXPECT_EQ(copy_replica(follower, 2), 0);
}

}  // namespace
}  // namespace mpp
