#include <gmock/gmock.h>

#include "engine/replication/test_replicas.h"

namespace mpp {
namespace {

using testing::HasSubstr;
using VoteServiceTest = ReplicaFixture;

TEST_F(VoteServiceTest, FollowerHasEverySnapshotAfterIndependentMergesAndARestart) {
  insert_on_both(make_accounts(0, 500));
  insert_on_both(make_accounts(500, 3, -1));
  const DistributedSnapshot old_snapshot = take_snapshot();
  follower.call(CompactStorage{schema});
  update_all_on_both();
  follower.call(CompactStorage{schema});
  follower.restart();
  expect_same_rows(follower, old_snapshot);
  expect_same_rows(follower, take_snapshot());
  EXPECT_EQ(list_accounts(*capture()).size(), 503);
}

TEST_F(VoteServiceTest, WriteSetOmitsRolledBackRowsOfAMergedSegment) {
  commit_on_both([&](TransactionContext& transaction) {
    for (uint32_t id = 1; id <= 8; ++id) {
      transaction.subtransaction_id = transaction.command_id = id;
      insert(transaction, {{id, 0}});
    }
    synchronize();
    wait_until([&] { return get_size().segment_count < 8; });
    transaction.aborted_subtransactions = {{3, 8}};
    transaction.subtransaction_id = 1;
    ++transaction.command_id;
    update_all(transaction);
  });
  EXPECT_EQ(list_accounts(*capture()), make_accounts(1, 2, 1));
  expect_same_rows(follower, take_snapshot());
}

TEST_F(VoteServiceTest, FollowerAcceptsOutcomesInAnyOrder) {
  const TransactionContext first = begin();
  insert(first, {{1, 50}});
  prepare_on_both(first);
  settle(first, true);
  const auto update = [&](bool is_committed) {
    const TransactionContext transaction = begin();
    update_all(transaction);
    prepare_on_both(transaction);
    settle(transaction, is_committed);
    return transaction;
  };
  const TransactionContext aborted = update(false);
  follower.settle(update(true), true);
  follower.call<SynchronizeNodeReply>(SynchronizeNode{{.epoch_id = 1}, {take_snapshot()}});
  follower.call(CompactStorage{schema});
  follower.restart();
  follower.settle(first, true);
  follower.settle(aborted, false);
  EXPECT_EQ(list_accounts(*follower.capture({.snapshot = take_snapshot()})),
            make_accounts(1, 1, 51));
}

TEST_F(VoteServiceTest, NewLeaderHasTheLocksAndRowIdsOfPreparedTransactions) {
  insert_on_both({{1, 0}});
  const TransactionContext holder = begin();
  lock_row(holder, 1, RowLockMode::kShare);
  const RowId last_row_id = insert(holder, {{2, 0}}).first_row_id;
  prepare_on_both(holder);
  follower.restart();
  TransactionContext next = begin();
  next.incarnations.clear();
  EXPECT_EQ(follower.lock_row(next, 1, RowLockMode::kExclusive).gxid, holder.gxid);
  EXPECT_EQ(follower.insert(next, {{2, 0}}).blocking_gxid, holder.gxid);
  EXPECT_GT(follower.insert(next, {{3, 0}}).first_row_id, last_row_id);
}

TEST_F(VoteServiceTest, UpdateInheritsNoKeyFromAnAbortedRowWithTheSameId) {
  const TransactionContext aborted = begin();
  const RowId row_id = insert(aborted, {{7, 0}}).first_row_id;
  prepare_on_both(aborted);
  settle(aborted, false);
  synchronize();
  restart();
  commit_on_both([&](const auto& transaction) {
    ASSERT_EQ(insert(transaction, {{1, 0}, {7, 0}}).first_row_id, row_id);
  });
  // The follower takes over before it has learned of the abort.
  TransactionContext next = begin();
  next.incarnations.clear();
  ASSERT_EQ(follower.lock_row(next, row_id, RowLockMode::kExclusive).status, RowStatus::kOk);
  EXPECT_TRUE(has_conflict(follower.call<WriteRowsReply>(WriteRows{
      next, follower.replica, schema, {row_id}, {}, encode_accounts({{7, 1}}), {row_id}})));
}

TEST_F(VoteServiceTest, WriterOfAFormerLeaderLocksNoRowWithTheSameId) {
  TransactionContext superseded = begin();
  superseded.incarnations.clear();
  const RowId row_id = follower.insert(superseded, {{7, 0}}).first_row_id;
  ASSERT_EQ(follower.lock_row(superseded, row_id, RowLockMode::kExclusive).status, RowStatus::kOk);
  commit_on_both([&](const auto& transaction) {
    ASSERT_EQ(insert(transaction, {{1, 0}}).first_row_id, row_id);
  });
  TransactionContext next = begin();
  next.incarnations.clear();
  EXPECT_EQ(follower.lock_row(next, row_id, RowLockMode::kExclusive).status, RowStatus::kOk);
}

TEST_F(VoteServiceTest, AbortedWriteSetOfAFormerLeaderAbortsNoWriter) {
  TransactionContext current = begin();
  current.incarnations.clear();
  follower.insert(current, {{7, 0}});
  const TransactionContext delayed = begin();
  insert(delayed, {{1, 0}});
  prepare_on_both(delayed);
  settle_on_both(delayed, false);
  EXPECT_NO_THROW(follower.insert(current, {{8, 0}}));
}

TEST_F(VoteServiceTest, DropAndAbortRemoveTheFilesOfTheFollower) {
  insert_on_both(make_accounts(0, 500));
  const TransactionContext aborted = begin();
  insert(aborted, make_accounts(500, 500));
  prepare_on_both(aborted);
  EXPECT_EQ(follower.count_files(), 2);
  settle_on_both(aborted, false);
  commit_on_both([&](const auto& transaction) {
    call(DropStorages{transaction, {replica}, {schema.storage_id}});
  });
  wait_until([&] { return follower.count_files() == 0; });
}

TEST_F(VoteServiceTest, FilesOfALoadReachTheFollowerBeforeTheCommit) {
  notify(AnnounceShardMap{{.shards = {{.id = 0, .replicas = {{0, 1}, {1, 1}}}}}});
  for (const bool is_committed : {false, true}) {
    const TransactionContext transaction = begin();
    insert(transaction, make_accounts(0, 500));
    wait_until([&] { return follower.count_files() == 1; });
    if (is_committed) prepare_on_both(transaction);
    settle_on_both(transaction, is_committed);
    wait_until([&] { return follower.count_files() == (is_committed ? 1 : 0); });
  }
  expect_same_rows(follower, take_snapshot());
}

TEST_F(VoteServiceTest, VoteWithoutWritesEndsWithoutAnOutcome) {
  const TransactionContext empty = begin();
  prepare_on_both(empty);
  const TransactionContext writer = begin();
  insert(writer, {{1, 0}});
  prepare_on_both(writer);
  for (const TransactionContext& transaction : {empty, writer}) settle(transaction, true);
  follower.restart();
  const auto reply = follower.call<SynchronizeNodeReply>(
      SynchronizeNode{{.epoch_id = 1}, {.floor = take_snapshot()}});
  ASSERT_EQ(reply.undecided_transactions.size(), 1);
  EXPECT_EQ(reply.undecided_transactions[0].gxid, writer.gxid);
}

TEST_F(VoteServiceTest, FollowerReportsALostWriteSet) {
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  await_reply<PrepareTransactionReply>(request_leader_vote(transaction));
  follower.take_inbox();
  follower.restart();
  EXPECT_THAT(await_follower_vote(request_follower_vote(transaction)).at(0).error.message,
              HasSubstr("was lost"));
}

TEST_F(VoteServiceTest, FollowerReportsADisconnectedLeaderAndIgnoresItsLateWriteSet) {
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  const uint64_t vote = request_follower_vote(transaction);
  follower.disconnect_peer(0);
  EXPECT_EQ(await_follower_vote(vote).size(), 1);
  await_reply<PrepareTransactionReply>(request_leader_vote(transaction));
  EXPECT_EQ(follower.get_size().segment_count, 0);
}

TEST_F(VoteServiceTest, FollowerRefusesAnOlderLeaderEpoch) {
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  follower.call<PrepareTransactionReply>(
      PrepareTransaction{{.gxid = begin().gxid}, {{replica, 2}}});
  request_leader_vote(transaction, 1);
  EXPECT_THAT(await_follower_vote(request_follower_vote(transaction)).at(0).error.message,
              HasSubstr("superseded by epoch 2"));
}

TEST_F(VoteServiceTest, DelayedWriteSetIsNotAppliedToAReaddedReplica) {
  follower.is_delaying_messages = true;
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  await_reply<PrepareTransactionReply>(request_leader_vote(transaction));
  const std::vector<Message> delayed = follower.take_inbox();
  follower.is_delaying_messages = false;
  settle(transaction, true);
  copy_replica(follower, 2);

  follower.deliver_messages(delayed);
  const uint64_t vote =
      follower.send_request(PrepareTransaction{{transaction.gxid}, {}, {{kTestReplica, 0}}});
  // The copy has settled the transaction, and the write set names another replica id.
  EXPECT_EQ(get_sqlstate([&] { await_follower_vote(vote); }), sqlstate::kTransactionRollback);
  follower.restart();
  follower.deliver_messages(delayed);
  EXPECT_EQ(follower.get_size().segment_count, 1);
  expect_same_rows(follower, take_snapshot());
}

TEST_F(VoteServiceTest, LeaderRefusesACommitThatOmitsAWrittenShard) {
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  call<ReplicaBuildReply>(SplitReplica{replica, {{{1, 2}, {0, kBucketCount}}}, true});
  EXPECT_EQ(get_sqlstate([&] {
              call<PrepareTransactionReply>(PrepareTransaction{transaction, {{{1, 2}}}});
            }),
            sqlstate::kProtocolViolation);
}

}  // namespace
}  // namespace mpp
