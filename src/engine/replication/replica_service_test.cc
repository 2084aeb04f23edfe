#include <fstream>

#include "engine/replication/test_replicas.h"

namespace mpp {
namespace {

using ReplicaServiceTest = ReplicaFixture;

// The balances do not compress, so that the segment's size is proportional to its row count.
std::vector<Account> make_random_accounts(int64_t first_id, int64_t count) {
  std::vector<Account> accounts = make_accounts(first_id, count);
  for (Account& account : accounts)
    account.balance = static_cast<int64_t>(hash_integer(account.id) >> 2);
  return accounts;
}

TEST_F(ReplicaServiceTest, NodeRefusesAShardUntilItsCopyIsComplete) {
  insert_and_commit(make_accounts(0, 500));
  EXPECT_TRUE(is_read_refused(spare));
  spare.call<ReplicaBuildReply>(CopyReplica{{0, 2}, {0, 1}});
  spare.replica.replica_id = 2;
  EXPECT_TRUE(is_read_refused(spare));
  EXPECT_EQ(get_sqlstate([&] { spare.insert_and_commit({{1, 0}}); }),
            sqlstate::kSerializationFailure);
  EXPECT_EQ(get_sqlstate([&] { spare.lock_row({}, 1, std::nullopt); }),
            sqlstate::kSerializationFailure);
}

TEST_F(ReplicaServiceTest, CopyHasTheVersionsOfLiveSnapshotsAndRefusesOthers) {
  insert_and_commit(make_random_accounts(0, 50000));
  const DistributedSnapshot live = take_snapshot();
  update_all_and_commit();
  const DistributedSnapshot ended = take_snapshot();
  update_all_and_commit();
  insert_and_commit({{-1, 0}});
  synchronize({live});
  call(CompactStorage{schema});
  const uint64_t old_vote_number = spare.state.vote_number;
  copy_replica(spare, 2);
  spare.restart();
  EXPECT_GT(spare.state.vote_number, old_vote_number);
  expect_same_rows(spare, live);
  expect_same_rows(spare, take_snapshot());
  EXPECT_EQ(get_sqlstate([&] { spare.capture({.snapshot = ended}); }), sqlstate::kSnapshotTooOld);
}

TEST_F(ReplicaServiceTest, CopyWithEightThreadsFetchesEachSegmentOnce) {
  spare.options.queries.thread_count = 8;
  spare.restart();
  for (int64_t index = 0; index < 7; ++index)
    insert_and_commit(make_random_accounts(index * 20000, 20000));
  uint64_t expected_byte_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(options.segment_directory))
    expected_byte_count += entry.file_size();
  EXPECT_EQ(copy_replica(spare, 2), expected_byte_count);
  spare.restart();
  expect_same_rows(spare, take_snapshot());
}

TEST_F(ReplicaServiceTest, CopyToAFullDiskKeepsATableWhoseFirstCommitTheSourceHasNotSettled) {
  insert_and_commit(make_accounts(0, 500));
  schema = follower.schema = make_account_schema(schema.storage_id + 1);
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  prepare_on_both(transaction);
  follower.settle(transaction, true);
  follower.call<SynchronizeNodeReply>(SynchronizeNode{{.epoch_id = 1}, {take_snapshot()}});
  follower.options.reserved_disk_bytes = uint64_t{1} << 60;
  follower.restart();
  const uint64_t copy = follower.send_request(CopyReplica{{0, 2}, {0, 1}});
  wait_until([&] { return has_reply(0) || follower.has_reply(copy); });
  settle(transaction, true);
  EXPECT_EQ(get_sqlstate([&] { follower.await_reply<ReplicaBuildReply>(copy); }),
            sqlstate::kDiskFull);
  expect_same_rows(follower, take_snapshot());
}

TEST_F(ReplicaServiceTest, LastRoundWaitsForTheOutcomesOfPreparedTransactions) {
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  prepare(transaction);
  const uint64_t copy =
      spare.send_request(CopyReplica{.replica = {0, 2}, .source = {0, 1}, .is_last_round = true});
  EXPECT_EQ(await_reply<RequestOutcomes>(0).gxids, std::vector{transaction.gxid});
  settle(transaction, true);
  spare.await_reply<ReplicaBuildReply>(copy);
  spare.replica.replica_id = 2;
  expect_same_rows(spare, take_snapshot());
}

TEST_F(ReplicaServiceTest, DelayedOrdersLeaveAReaddedReplicaAlone) {
  insert_on_both({{1, 0}});
  copy_replica(follower, 5);
  follower.call(DropReplica{{0, 4}});
  EXPECT_NE(get_sqlstate([&] { copy_replica(follower, 3); }), "");
  expect_same_rows(follower, take_snapshot());
  follower.call(DropReplica{{0, 5}});
  follower.restart();
  EXPECT_TRUE(is_read_refused(follower));
}

TEST_F(ReplicaServiceTest, CopyFailsIfAnotherJobHasUsedItsReplicaId) {
  copy_replica(spare, 2);
  insert_and_commit({{1, 0}});
  EXPECT_EQ(get_sqlstate([&] { copy_replica(spare, 2); }), sqlstate::kSerializationFailure);
  copy_replica(spare, 3);
  expect_same_rows(spare, take_snapshot());
}

TEST_F(ReplicaServiceTest, OrderOfAnEarlierConnectionInstallsNothing) {
  is_delaying_messages = true;
  follower.send_request(CopyReplica{.replica = {0, 2}, .source = {0, 1}, .is_last_round = true});
  follower.call<GetNodeStateReply>(GetNodeState{});
  follower.call(ActivateNode{{.epoch_id = 2}});
  is_delaying_messages = false;
  // The orders run on different threads, so several later rounds give the first time to finish.
  for (int round = 0; round < 20; ++round)
    follower.call<ReplicaBuildReply>(CopyReplica{{0, 2}, {0, 1}});
  EXPECT_FALSE(is_read_refused(follower));
}

TEST_F(ReplicaServiceTest, OldDiskReusesItsFilesAndOneCopyValidatesNoOtherShard) {
  insert_on_both(make_random_accounts(0, 20000));
  follower.call<ReplicaBuildReply>(SplitReplica{replica, {{{1, 2}, {0, kBucketCount}}}, true});
  follower.restart(/*is_activated=*/false);
  follower.call(
      ActivateNode{.epoch = {.epoch_id = 1}, .min_vote_number = 1000, .is_disk_outdated = true});
  EXPECT_TRUE(is_read_refused(follower));
  insert_and_commit(make_random_accounts(20000, 200));
  EXPECT_LT(copy_replica(follower, 3), get_size().byte_count / 20);
  follower.restart();
  EXPECT_GT(follower.state.vote_number, 1000);
  expect_same_rows(follower, take_snapshot());
  follower.replica = {1, 2};
  EXPECT_TRUE(is_read_refused(follower));
}

TEST_F(ReplicaServiceTest, CopyEndsTheTransactionsThatTheOldReplicaHadPrepared) {
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  prepare_on_both(transaction);
  settle(transaction, true);
  copy_replica(follower, 2);
  follower.restart();
  EXPECT_TRUE(follower.call<SynchronizeNodeReply>(ListUndecidedTransactions{})
                  .undecided_transactions.empty());
  expect_same_rows(follower, take_snapshot());
}

TEST_F(ReplicaServiceTest, CopiedStampsStayCommittedIfAnotherShardHadTheirTransactionPrepared) {
  insert_and_commit(make_accounts(0, 3));
  const DistributedSnapshot old_snapshot = take_snapshot();
  const TransactionContext transaction = begin();
  update_all(transaction);
  spare.call<PrepareTransactionReply>(PrepareTransaction{{transaction.gxid}});
  commit(transaction);
  call(CompactStorage{schema});
  copy_replica(spare, 2);
  spare.restart();
  expect_same_rows(spare, old_snapshot);
}

TEST_F(ReplicaServiceTest, CopyReplacesOnlyADamagedFileAndRefusesADamagedSource) {
  const auto damage_one_file = [](const TestNode& node) {
    std::fstream(std::filesystem::directory_iterator(node.options.segment_directory)->path())
            .seekp(5000)
        << "damage";
  };
  for (int64_t file = 0; file < 4; ++file) insert_on_both(make_random_accounts(file * 5000, 5000));
  damage_one_file(follower);
  const uint64_t byte_count = copy_replica(follower, 2, /*verifies_local_files=*/true);
  EXPECT_GT(byte_count, 0);
  EXPECT_LT(byte_count, get_size().byte_count / 3);
  expect_same_rows(follower, take_snapshot());
  EXPECT_FALSE(follower.call<ListReplicasReply>(ListReplicas{}).replicas.at(0).is_damaged);
  wait_until([&] { return follower.count_files() == 4; });

  damage_one_file(*this);
  EXPECT_EQ(get_sqlstate([&] { copy_replica(spare, 3); }), sqlstate::kDataCorrupted);
}

TEST_F(ReplicaServiceTest, VerifyingCopyTakesOverNoUnverifiedFile) {
  insert_on_both(make_random_accounts(0, 5000));
  for (const auto& entry : std::filesystem::directory_iterator(follower.options.segment_directory))
    std::fstream(entry.path()).seekp(5000) << "damage";
  const CopyReplica interrupted{.replica = {0, 2}, .source = {0, replica.replica_id}};
  ASSERT_EQ(follower.call<ReplicaBuildReply>(interrupted).byte_count, 0);
  EXPECT_GT(copy_replica(follower, 3, /*verifies_local_files=*/true), 0);
  expect_same_rows(follower, take_snapshot());
}

TEST_F(ReplicaServiceTest, DamagedPartIsRebuiltFromTheUnsplitReplicaOfAThirdNode) {
  insert_on_both(make_random_accounts(0, 20000));
  const ShardReplica part{1, 2};
  call<ReplicaBuildReply>(
      SplitReplica{replica, {{part, {0, 20000}}, {{2, 2}, {20000, kBucketCount}}}, true});
  replica = part;
  const auto expected_accounts = scan_accounts(*capture());
  for (const auto& entry : std::filesystem::directory_iterator(options.segment_directory))
    std::fstream(entry.path()).seekp(5000) << "damage";
  CopyReplica request{.replica = {1, 3}, .source = {0, 2}, .is_last_round = true};
  EXPECT_EQ(get_sqlstate([&] { spare.call<ReplicaBuildReply>(request); }),
            sqlstate::kDataCorrupted);
  request.repair_sources = {{1, follower.replica}};
  spare.call<ReplicaBuildReply>(request);
  spare.replica = request.replica;
  EXPECT_EQ(scan_accounts(*spare.capture({.snapshot = take_snapshot()})), expected_accounts);
}

// Release 0.2.0 could give one content key to the differing parts of a split.
TEST_F(ReplicaServiceTest, CopyDoesNotReuseAFileWithTheSameKeyAndOtherRows) {
  insert_and_commit(make_accounts(0, 200));
  follower.insert_and_commit(make_accounts(1000, 300));
  follower.synchronize();
  follower.stop();
  const std::string content_key = get_content_key(
      {{.file_name =
            std::filesystem::directory_iterator(options.segment_directory)->path().filename()}});
  for (auto& [record_id, value] : follower.disk.get_records()) {
    Record record = decode_record(record_id, value);
    auto* segment = std::get_if<SegmentRecord>(&record);
    if (segment == nullptr) continue;
    std::string& file_name = segment->metadata.file_name;
    const std::filesystem::path old_path = follower.options.segment_directory / file_name;
    file_name = fmt::format("{}.{}", content_key, file_name);
    std::filesystem::rename(old_path, follower.options.segment_directory / file_name);
    value = encode_record(record);
  }
  follower.restart();
  ASSERT_EQ(list_accounts(*follower.capture()).size(), 300);
  EXPECT_GT(copy_replica(follower, 2), 0);
  expect_same_rows(follower, take_snapshot());
}

TEST_F(ReplicaServiceTest, SplitKeepsRowIdsVersionsAndUpdateChains) {
  const std::vector<SplitPart> parts = {{{1, 2}, {0, 20000}}, {{2, 2}, {20000, kBucketCount}}};
  TableSchema hashed_schema = make_account_schema(2);
  hashed_schema.distribution_columns = {1};
  const std::vector<TableSchema> schemas = {schema, hashed_schema};
  for (const TableSchema& each : schemas) {
    schema = each;
    insert_and_commit(make_random_accounts(0, 3000));
  }
  const DistributedSnapshot old_snapshot = take_snapshot();
  call<ReplicaBuildReply>(SplitReplica{replica, parts});
  for (const TableSchema& each : schemas) {
    schema = each;
    update_all_and_commit();
  }
  call<ReplicaBuildReply>(SplitReplica{replica, parts, true});
  restart();

  for (const TableSchema& each : schemas) {
    schema = each;
    for (const DistributedSnapshot& snapshot : {old_snapshot, take_snapshot()}) {
      std::multimap<Account, RowId> accounts;
      for (const SplitPart& part : parts) {
        replica = part.replica;
        auto part_accounts = scan_accounts(*capture({.snapshot = snapshot}));
        ASSERT_GT(part_accounts.size(), 500);
        for (const auto& [account, row_id] : part_accounts) {
          uint64_t hash = 0;
          hash_keys({{make_constant_vector(TypeId::kInt64, account.id, 1)}}, {&hash, 1});
          ASSERT_TRUE(each.distribution_columns.empty() || part.buckets.contains(get_bucket(hash)));
          if (account.id % 100 != 0) continue;
          ASSERT_EQ(lock_row({.snapshot = snapshot}, row_id, std::nullopt, true).status,
                    RowStatus::kOk);
        }
        accounts.merge(part_accounts);
      }
      replica = kTestReplica;
      EXPECT_EQ(accounts, scan_accounts(*capture({.snapshot = snapshot})));
    }
  }
}

}  // namespace
}  // namespace mpp
