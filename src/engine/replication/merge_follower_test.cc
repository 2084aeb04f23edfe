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

TEST_F(MergeFollowerTest, SeveralTablesAreMergedAndAdoptedWithEightThreads) {
  constexpr size_t kTableCount = 3;
  for (TestNode* node : peers) {
    node->options.queries.thread_count = 8;
    node->options.write_buffer_bytes = uint64_t{1} << 30;
    node->restart();
    node->notify(AnnounceShardMap{{.shards = {{.id = 0, .replicas = {{0, 1}, {1, 1}}}}}});
  }
  for (schema.storage_id = 1; schema.storage_id <= kTableCount; ++schema.storage_id) {
    for (int64_t batch = 0; batch < 4; ++batch)
      insert_on_both(make_accounts(batch * 5000, 5000, -batch));
  }
  wait_until([&] {
    synchronize();
    follower.notify(SynchronizeNode{{.epoch_id = 1}, {take_snapshot()}});
    return count_files() == kTableCount && list_content_keys(follower) == list_content_keys(*this);
  });
  for (schema.storage_id = 1; schema.storage_id <= kTableCount; ++schema.storage_id) {
    follower.schema = schema;
    EXPECT_EQ(list_accounts(*capture()).size(), 20000);
    expect_same_rows(follower, take_snapshot());
  }
}

TEST_F(MergeFollowerTest, FailedAdoptionIsRepeated) {
  for (TestNode* node : peers)
    node->notify(AnnounceShardMap{{.shards = {{.id = 0, .replicas = {{0, 1}, {1, 1}}}}}});
  insert_on_both(make_accounts(0, 5000));
  // The follower cannot replace a segment whose transaction it has not settled.
  const TransactionContext transaction = begin();
  insert(transaction, make_accounts(5000, 5000));
  prepare_on_both(transaction);
  settle(transaction, true);
  call(CompactStorage{schema});
  wait_until([&] { return count_files() == 1; });
  const std::set<std::string> merged_keys = list_content_keys(*this);
  const auto poll_follower_keys = [&] {
    follower.notify(SynchronizeNode{{.epoch_id = 1}, {take_snapshot()}});
    return list_content_keys(follower);
  };
  wait_until([&] { return poll_follower_keys().contains(*merged_keys.begin()); });
  wait_until([&] { return !list_content_keys(follower).contains(*merged_keys.begin()); });
  follower.settle(transaction, true);
  wait_until([&] { return poll_follower_keys() == merged_keys; });
  expect_same_rows(follower, take_snapshot());
}

}  // namespace
}  // namespace mpp
