#include "engine/store/test_node.h"

namespace mpp {
namespace {

using enum RowLockMode;

class RowLockerTest : public testing::Test, public TestNode {
 protected:
  void delete_row(RowId deleted_row_id, bool is_moved) {
    WriteRows request{begin(), replica, schema};
    (is_moved ? request.moved_row_ids : request.deleted_row_ids) = {deleted_row_id};
    call<WriteRowsReply>(request);
    commit(request.transaction);
  }
  RowId get_current_row_id() { return scan_accounts(*capture()).begin()->second; }

  const RowId row_id = insert_and_commit({{1, 0}});
};

TEST_F(RowLockerTest, ConflictsMatchPostgresTable) {
  const std::string conflicts[] = {"   X", "  XX", " XXX", "XXXX"};
  for (int held = 0; held < kRowLockModeCount; ++held) {
    for (int requested = 0; requested < kRowLockModeCount; ++requested) {
      const TransactionContext holder = begin();
      const TransactionContext requester = begin();
      EXPECT_EQ(lock_row(holder, row_id, static_cast<RowLockMode>(held)).status, RowStatus::kOk);
      EXPECT_EQ(lock_row(requester, row_id, static_cast<RowLockMode>(requested)).gxid,
                conflicts[held][requested] == 'X' ? holder.gxid : kInvalidGxid);
      settle(holder, false);
      settle(requester, false);
    }
  }
}

TEST_F(RowLockerTest, KeyShareLockPassesAnUpdateAndCoversTheNewVersion) {
  const TransactionContext updater = begin();
  const TransactionContext sharer = begin();
  update_all(updater);
  EXPECT_EQ(lock_row(updater, row_id, kExclusive).status, RowStatus::kSelfModified);
  EXPECT_EQ(lock_row(sharer, row_id, kKeyShare).status, RowStatus::kOk);
  commit(updater);
  EXPECT_EQ(lock_row(begin(), get_current_row_id(), kExclusive).gxid, sharer.gxid);
}

TEST_F(RowLockerTest, PreparedHolderKeepsItsLockAcrossRestart) {
  const TransactionContext holder = begin();
  lock_row(holder, row_id, kShare);
  prepare(holder);
  restart();
  const TransactionContext requester = begin();
  EXPECT_EQ(lock_row(requester, row_id, kExclusive).gxid, holder.gxid);
  settle(holder, true);
  EXPECT_EQ(lock_row(requester, row_id, kExclusive).status, RowStatus::kOk);
}

TEST_F(RowLockerTest, RollbackReleasesOnlyTheSubtransactionsLock) {
  TransactionContext holder = begin();
  lock_row(holder, row_id, kShare);
  holder.subtransaction_id = 2;
  lock_row(holder, row_id, kExclusive);
  holder.aborted_subtransactions = {{2, 2}};
  notify(RollbackSubtransactions{holder});
  const TransactionContext requester = begin();
  EXPECT_EQ(lock_row(requester, row_id, kShare).status, RowStatus::kOk);
  EXPECT_EQ(lock_row(requester, row_id, kExclusive).gxid, holder.gxid);
}

TEST_F(RowLockerTest, NewestVersionIsFoundAfterCleanupOfMiddleVersions) {
  const TransactionContext transaction = begin();
  for (int round = 0; round < 10; ++round) update_all_and_commit();
  synchronize({transaction.snapshot});
  wait_until([&] { return get_size().dead_row_count == 1; });
  EXPECT_EQ(lock_row(transaction, row_id, kExclusive).status, RowStatus::kUpdated);
  const RowResult result = lock_row(transaction, row_id, kExclusive, true);
  EXPECT_EQ(result.status, RowStatus::kOk);
  EXPECT_EQ(result.row_id, get_current_row_id());
  EXPECT_EQ(result.origin, row_id);
}

TEST_F(RowLockerTest, DeleteIsReportedAfterCleanupOfTheLastVersion) {
  const TransactionContext transaction = begin();
  update_all_and_commit();
  delete_row(get_current_row_id(), false);
  synchronize({transaction.snapshot});
  call(CompactStorage{schema});
  EXPECT_EQ(lock_row(transaction, row_id, kExclusive, true).status, RowStatus::kDeleted);
}

TEST_F(RowLockerTest, MoveIsReportedBeforeAndAfterCleanupOfTheMovedVersion) {
  const DistributedSnapshot snapshot = take_snapshot();
  update_all_and_commit();
  delete_row(get_current_row_id(), true);
  EXPECT_EQ(lock_row(begin(), row_id, kExclusive, true).status, RowStatus::kMoved);
  synchronize({snapshot});
  call(CompactStorage{schema});
  restart();
  EXPECT_EQ(lock_row(begin(), row_id, kExclusive, true).status, RowStatus::kMoved);
}

TEST_F(RowLockerTest, BatchStopsAtConflictAndReturnsRowsInRequestOrder) {
  const RowId first = insert_and_commit({{2, 9}, {3, 8}, {4, 7}});
  lock_row(begin(), row_id, kExclusive);
  const auto reply = call<RowVersionsReply>(AcquireRowLocks{
      begin(), replica, schema, {first + 2, row_id, first, first + 2}, {kExclusive, true}, true});
  const Batch rows = decode_batch(reply.rows);
  const int64_t expected_ids[] = {4, 1, 2, 4};
  for (uint32_t row = 0; row < 4; ++row) {
    EXPECT_EQ(get_integer(rows.columns[0], row), expected_ids[row]);
    EXPECT_EQ(reply.results[row].status, row == 0 ? RowStatus::kOk : RowStatus::kBlocked);
  }
  EXPECT_EQ(lock_row(begin(), first, kExclusive).status, RowStatus::kOk);
}

TEST_F(RowLockerTest, LockByKeySelectsOnlyAVersionThatTheSnapshotSees) {
  const auto lock_by_key = [&](const TransactionContext& transaction) {
    const LockRowByKey request{
        transaction,
        replica,
        schema,
        7,
        encode_columns({make_constant_vector(TypeId::kInt64, int64_t{1}, 1)}),
        {kShare}};
    return call<RowVersionsReply>(request).results;
  };
  const TransactionContext old_transaction = begin();
  update_all_and_commit();
  const RowResult old_version = lock_by_key(old_transaction).at(0);
  EXPECT_EQ(old_version.row_id, row_id);
  EXPECT_EQ(old_version.status, RowStatus::kUpdated);
  EXPECT_EQ(lock_by_key(begin()).at(0).row_id, get_current_row_id());
  synchronize();
  call(CompactStorage{schema});
  EXPECT_EQ(get_sqlstate([&] { lock_by_key(old_transaction); }), sqlstate::kSnapshotTooOld);
}

TEST_F(RowLockerTest, RequestsThatReportCreatorsRefuseAnUncoveredSnapshot) {
  const TransactionContext old_transaction = begin();
  update_all_and_commit();
  synchronize();
  const std::string keys = encode_columns({make_constant_vector(TypeId::kInt64, int64_t{1}, 1)});
  EXPECT_EQ(get_sqlstate(
                [&] { call<FindKeysReply>(FindKeys{old_transaction, replica, schema, 7, keys}); }),
            sqlstate::kSnapshotTooOld);
  for (const std::optional<RowLockMode> mode : {std::optional(kShare), {}}) {
    EXPECT_EQ(get_sqlstate([&] { lock_row(old_transaction, get_current_row_id(), mode); }),
              sqlstate::kSnapshotTooOld);
  }
}

TEST_F(RowLockerTest, UnknownRowCanBeReadButNotLocked) {
  EXPECT_EQ(lock_row({}, 99, std::nullopt).status, RowStatus::kDeleted);
  EXPECT_EQ(get_sqlstate([&] { lock_row(begin(), 99, kShare); }), sqlstate::kSnapshotTooOld);
}

TEST_F(RowLockerTest, NewestVersionIsFoundWhetherOrNotTheSnapshotSeesTheUpdate) {
  const TransactionContext early_reader{.snapshot = take_snapshot()};
  update_all_and_commit();
  update_all_and_commit();
  for (const TransactionContext& reader : {early_reader, begin()})
    EXPECT_EQ(lock_row(reader, row_id, std::nullopt, true).row_id, get_current_row_id());
}

}  // namespace
}  // namespace mpp
