#include "engine/store/test_node.h"

namespace mpp {
namespace {

class CompactorTest : public testing::Test, public TestNode {
 protected:
  uint64_t get_backlog_bytes() {
    return call<GetStorageUsageReply>(GetStorageUsage{{schema.storage_id}}).backlog_bytes;
  }
};

TEST_F(CompactorTest, EachPinnedSnapshotKeepsOneCopy) {
  insert_and_commit(make_accounts(0, 1000));
  std::vector<DistributedSnapshot> snapshots;
  for (int round = 0; round < 60; ++round) {
    if (round % 20 == 0) snapshots.push_back(take_snapshot());
    update_all_and_commit();
    synchronize(snapshots);
    wait_until([&] { return get_size().dead_row_count == 1000 * snapshots.size(); });
  }
  restart();
  for (size_t index = 0; index < snapshots.size(); ++index) {
    EXPECT_EQ(list_accounts(*capture({.snapshot = snapshots[index]})),
              make_accounts(0, 1000, 20 * index));
  }
  synchronize();
  wait_until([&] { return get_size().dead_row_count == 0 && count_files() == 1; });
  EXPECT_EQ(list_accounts(*capture()), make_accounts(0, 1000, 60));
}

TEST_F(CompactorTest, ReleasedSnapshotFreesVersionsInUnchangedSegments) {
  insert_and_commit(make_accounts(0, 1000));
  std::vector<DistributedSnapshot> snapshots;
  for (int round = 0; round < 3; ++round) {
    // The last snapshot's xmax exceeds every stamp, although it does not see the last update.
    const TransactionContext transaction = begin();
    snapshots.push_back(take_snapshot());
    update_all(transaction);
    commit(transaction);
  }
  for (const int released_index : {1, 1, 0}) {
    synchronize(snapshots);
    // The second call cleans up the segment that the first one has merged.
    call(CompactStorage{schema});
    call(CompactStorage{schema});
    snapshots.erase(snapshots.begin() + released_index);
    synchronize(snapshots);
    call(CompactStorage{schema});
    wait_until([&] { return get_size().dead_row_count == 1000 * snapshots.size(); });
  }
}

TEST_F(CompactorTest, CoverageIsDurableAndNeverGrows) {
  insert_and_commit({{1, 0}});
  const DistributedSnapshot old_snapshot = take_snapshot();
  update_all_and_commit();
  synchronize();
  restart();
  call<SynchronizeNodeReply>(SynchronizeNode{.live_snapshots = {old_snapshot, {old_snapshot}}});
  EXPECT_EQ(get_sqlstate([&] { capture({.snapshot = old_snapshot}); }), sqlstate::kSnapshotTooOld);
}

TEST_F(CompactorTest, CommitsAreMergedBeforeTheFloorPassesThem) {
  std::vector<DistributedSnapshot> snapshots;
  for (int64_t id = 0; id < 1000; ++id) {
    snapshots.push_back(take_snapshot());
    insert_and_commit({{id, 0}});
  }
  wait_until([&] { return get_size().segment_count < 40; });
  for (int64_t count = 0; count < 1000; count += 111) {
    EXPECT_EQ(list_accounts(*capture({.snapshot = snapshots[count]})), make_accounts(0, count));
  }
}

TEST_F(CompactorTest, CommandsOfOpenTransactionAreMergedAndCanBeRolledBack) {
  TransactionContext transaction = begin();
  for (uint32_t id = 0; id < 500; ++id) {
    transaction.command_id = transaction.subtransaction_id = id;
    insert(transaction, {{id, 0}});
  }
  wait_until([&] { return get_size().segment_count < 40; });
  transaction.command_id = 400;
  EXPECT_EQ(list_accounts(*capture(transaction)), make_accounts(0, 400));
  transaction.aborted_subtransactions = {{300, 499}};
  prepare(transaction);
  restart();
  settle(transaction, true);
  EXPECT_EQ(list_accounts(*capture()), make_accounts(0, 300));
}

TEST_F(CompactorTest, OftenScannedSegmentsAreMergedWhateverTheirSizes) {
  for (const auto& [first_id, count] : {std::pair(0, 20000), {20000, 300}, {20300, 1}}) {
    insert_and_commit(make_accounts(first_id, count));
  }
  EXPECT_EQ(get_backlog_bytes(), 0);
  wait_until([&] {
    for (const VisibleSegment& visible : capture()->list_segments()) {
      for (int scan = 0; scan < 100; ++scan) visible.segment->count_scan();
    }
    synchronize();
    return get_size().segment_count == 1;
  });
  EXPECT_EQ(list_accounts(*capture()), make_accounts(0, 20301));
}

TEST_F(CompactorTest, LateRowsAloneCauseNoReclustering) {
  constexpr int64_t kRowCount = 10000;
  options.write_buffer_bytes = 400 << 10;
  restart();
  schema.order_by = {schema.columns[1].column_number};
  const auto insert_segments = [&](int64_t first_index, int64_t day_step) {
    for (int64_t index = first_index; index < first_index + 5; ++index) {
      std::vector<Account> accounts = make_accounts(index * kRowCount, kRowCount);
      for (Account& account : accounts) {
        account.balance = index * day_step + account.id % 10 - (account.id % 50 == 0 ? 500 : 0);
      }
      insert_and_commit(accounts);
    }
  };
  insert_segments(1, 10);
  EXPECT_EQ(get_backlog_bytes(), 0);
  insert_segments(6, 0);
  EXPECT_GT(get_backlog_bytes(), 0);
}

TEST_F(CompactorTest, ContentIdChangesOnlyWithTheRows) {
  insert_and_commit({{1, 0}});
  insert_and_commit({{2, 0}});
  const uint64_t content_id = capture()->content_id;
  EXPECT_NE(content_id, 0);
  const TransactionContext transaction = begin();
  update_all(transaction);
  synchronize({transaction.snapshot});
  call(CompactStorage{schema});
  EXPECT_EQ(capture()->list_segments().size(), 1);
  EXPECT_EQ(capture()->content_id, content_id);
  commit(transaction);
  EXPECT_NE(capture()->content_id, content_id);
  EXPECT_EQ(list_accounts(*capture()), make_accounts(1, 2, 1));
}

TEST_F(CompactorTest, MergeKeepsColumnsThatOnlySomeSegmentsHave) {
  insert_and_commit({{1, 5}});
  const TableSchema wide_schema = schema;
  schema.columns.pop_back();
  const TransactionContext transaction = begin();
  call<WriteRowsReply>(
      WriteRows{transaction,
                replica,
                schema,
                {},
                {},
                encode_columns({make_constant_vector(TypeId::kInt64, int64_t{2}, 1)})});
  commit(transaction);
  call(CompactStorage{schema});
  std::multiset<Value> balances;
  const auto table = capture();
  for (const VisibleSegment& visible : table->list_segments()) {
    balances.insert(visible.segment->read_column(wide_schema.columns[1]).get_value(0));
  }
  EXPECT_EQ(balances, (std::multiset<Value>{{}, int64_t{5}}));
}

TEST_F(CompactorTest, RowIdsOfRemovedRowsAreNotReused) {
  const RowId row_id = insert_and_commit({{1, 0}});
  const TransactionContext transaction = begin();
  call<WriteRowsReply>(WriteRows{transaction, replica, schema, {row_id}});
  commit(transaction);
  synchronize();
  call(CompactStorage{schema});
  restart();
  EXPECT_EQ(get_size().segment_count, 0);
  EXPECT_GT(insert_and_commit({{1, 0}}), row_id);
}

TEST_F(CompactorTest, DeletionRecordsOfOneSegmentAreConsolidated) {
  const RowId first_row_id = insert_and_commit(make_accounts(0, 5000));
  for (RowId offset = 0; offset < 300; ++offset) {
    const TransactionContext transaction = begin();
    call<WriteRowsReply>(WriteRows{transaction, replica, schema, {first_row_id + offset}});
    commit(transaction);
    synchronize();
  }
  // The background cleanup may have fallen behind.
  wait_until([&] {
    synchronize();
    return disk.get_records().size() < 150;
  });
  EXPECT_EQ(get_size().dead_row_count, 300) << "a merge has removed the records";
  restart();
  EXPECT_EQ(list_accounts(*capture()), make_accounts(300, 4700));
}

}  // namespace
}  // namespace mpp
