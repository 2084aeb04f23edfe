#include <thread>

#include "engine/store/test_node.h"

namespace mpp {
namespace {

class CommitTest : public testing::Test, public TestNode {};

TEST_F(CommitTest, OneFlushServesManyVotes) {
  std::vector<TransactionContext> transactions;
  for (int64_t id = 0; id < 20; ++id) insert(transactions.emplace_back(begin()), {{id, 0}});
  std::vector<uint64_t> request_ids;
  const size_t flush_count = disk.get_flush_count();
  for (const auto& each : transactions)
    request_ids.push_back(send_request(PrepareTransaction{each, {{replica, 1}}}));
  // A vote may have queued behind its write, on another thread. The next request of its transaction
  // is answered after it, and without the main thread, which flushes.
  for (const auto& each : transactions) {
    const uint64_t request_id = send_request(FlushBufferedRows{each, schema.storage_id});
    while (!has_reply(request_id)) std::this_thread::yield();
  }
  EXPECT_FALSE(has_reply(request_ids.front()));
  for (const uint64_t request_id : request_ids) await_reply<PrepareTransactionReply>(request_id);
  EXPECT_EQ(disk.get_flush_count(), flush_count + 1);
}

TEST_F(CommitTest, VoteSurvivesCrashAndReaderAsksForOutcome) {
  const TransactionContext transaction = begin();
  insert(transaction, make_accounts(0, 500));
  const uint64_t vote_number = prepare(transaction);
  settle(transaction, true);
  restart();
  EXPECT_EQ(state.vote_number, vote_number);
  EXPECT_GT(state.epoch.position, transaction.gxid);
  EXPECT_TRUE(capture({.snapshot = transaction.snapshot})->list_segments().empty());

  auto table = start_capture({.snapshot = take_snapshot()});
  EXPECT_EQ(await_reply<RequestOutcomes>(0).gxids, std::vector{transaction.gxid});
  settle(transaction, true);
  EXPECT_EQ(list_accounts(*table.get()), make_accounts(0, 500));
}

TEST_F(CommitTest, ReaderTimesOutWithoutOutcome) {
  options.mesh.peer_timeout = std::chrono::milliseconds(5);
  restart();
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  prepare(transaction);
  finish(transaction);
  EXPECT_EQ(get_sqlstate([&] { capture(); }), sqlstate::kConnectionFailure);
}

TEST_F(CommitTest, RestartDoomsUnvotedWritesAndRemovesTheirFiles) {
  const TransactionContext transaction = begin();
  insert(transaction, make_accounts(0, 500));
  restart(/*is_activated=*/false);
  EXPECT_EQ(count_files(), 1);
  call(ActivateNode{});
  EXPECT_EQ(count_files(), 0);
  EXPECT_EQ(get_sqlstate([&] { insert(transaction, {{-1, 0}}); }), sqlstate::kTransactionRollback);
  EXPECT_EQ(get_sqlstate([&] { capture(transaction); }), sqlstate::kTransactionRollback);
  EXPECT_EQ(get_sqlstate([&] { prepare(transaction); }), sqlstate::kTransactionRollback);
}

TEST_F(CommitTest, AbortIsStickyBeforeAndAfterTheFloorPassesIt) {
  const TransactionContext transaction = begin();
  settle(transaction, false);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(get_sqlstate([&] { insert(transaction, {{1, 0}}); }), sqlstate::kTransactionRollback);
    EXPECT_EQ(get_sqlstate([&] { prepare(transaction); }), sqlstate::kTransactionRollback);
    EXPECT_TRUE(synchronize().undecided_transactions.empty());
  }
}

TEST_F(CommitTest, FloorAbortsUnvotedTransactionsButNotPreparedOnes) {
  const TransactionContext unvoted = begin();
  const TransactionContext prepared = begin();
  insert(unvoted, {{1, 0}});
  insert(prepared, {{2, 0}});
  prepare(prepared);
  finish(unvoted);
  finish(prepared);
  const SynchronizeNodeReply reply = synchronize();
  ASSERT_EQ(reply.undecided_transactions.size(), 1);
  EXPECT_EQ(reply.undecided_transactions[0].gxid, prepared.gxid);
  EXPECT_GT(reply.undecided_transactions[0].prepared_at, 0);
}

TEST_F(CommitTest, ReportOfSettleIsDurableAndRaisesVoteNumber) {
  const uint64_t idle_vote_number = synchronize().vote_number;
  EXPECT_EQ(synchronize().vote_number, idle_vote_number);
  insert_and_commit({{1, 0}});
  EXPECT_EQ(synchronize().vote_number, idle_vote_number + 2);
  restart();
  EXPECT_EQ(state.vote_number, idle_vote_number + 2);
  EXPECT_EQ(list_accounts(*capture()), make_accounts(1, 1));
}

TEST_F(CommitTest, NodeServesNothingBeforeActivation) {
  const TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  prepare(transaction);
  restart(/*is_activated=*/false);
  EXPECT_EQ(get_sqlstate([&] { capture(); }), sqlstate::kConnectionFailure);
  EXPECT_EQ(get_sqlstate([&] { synchronize(); }), sqlstate::kConnectionFailure);
  settle(transaction, false);
  call(ActivateNode{});
  EXPECT_EQ(synchronize().undecided_transactions.size(), 1);
}

TEST_F(CommitTest, ReplyDoesNotOutliveItsConnection) {
  const uint64_t vote_number = synchronize().vote_number;
  const uint64_t request_id = send_request(PrepareTransaction{begin()});
  EXPECT_EQ(call<GetNodeStateReply>(GetNodeState{}).vote_number, vote_number + 1);
  EXPECT_FALSE(has_reply(request_id));
}

TEST_F(CommitTest, StatementSeesOwnEarlierCommandsButNotAbortedSubtransactions) {
  TransactionContext transaction = begin();
  insert(transaction, {{1, 0}});
  EXPECT_TRUE(capture(transaction)->list_segments().empty());
  transaction.command_id = 1;
  transaction.subtransaction_id = 2;
  update_all(transaction);
  EXPECT_EQ(list_accounts(*capture(transaction)), make_accounts(1, 1, 0));
  const TransactionContext late_request = transaction;
  transaction.command_id = 2;
  EXPECT_EQ(list_accounts(*capture(transaction)), make_accounts(1, 1, 1));
  transaction.subtransaction_id = 1;
  transaction.aborted_subtransactions = {{2, 2}};
  EXPECT_EQ(list_accounts(*capture(transaction)), make_accounts(1, 1, 0));
  EXPECT_EQ(get_sqlstate([&] { insert(late_request, {{2, 0}}); }), sqlstate::kTransactionRollback);
  commit(transaction);
  EXPECT_EQ(list_accounts(*capture()), make_accounts(1, 1, 0));
}

TEST_F(CommitTest, DropIsTransactionalAndSurvivesCrash) {
  insert_and_commit(make_accounts(0, 500));
  TransactionContext transaction = begin();
  transaction.subtransaction_id = 2;
  call(DropStorages{transaction, {replica}, {schema.storage_id}});
  transaction.aborted_subtransactions = {{2, 2}};
  commit(transaction);
  EXPECT_EQ(get_size().row_count, 500);

  transaction = begin();
  call(DropStorages{transaction, {replica}, {schema.storage_id}});
  prepare(transaction);
  restart();
  auto table = capture();
  settle(transaction, true);
  synchronize();
  EXPECT_EQ(list_accounts(*table).size(), 500);
  table.reset();
  wait_until([&] { return count_files() == 0; });
  EXPECT_EQ(disk.get_records().size(), 3);
}

TEST_F(CommitTest, StorageOfAbortedTransactionVanishes) {
  const TransactionContext transaction = begin();
  insert(transaction, make_accounts(0, 500));
  prepare(transaction);
  settle(transaction, false);
  wait_until([&] { return count_files() == 0; });
  EXPECT_TRUE(call<GetStorageSizesReply>(GetStorageSizes{}).storages.empty());
  EXPECT_EQ(disk.get_records().size(), 3);
}

TEST_F(CommitTest, FullDiskRefusesInsertsButNotDrops) {
  insert_and_commit({{1, 0}});
  synchronize();
  options.reserved_disk_bytes = uint64_t{1} << 62;
  restart();
  const TransactionContext transaction = begin();
  EXPECT_EQ(get_sqlstate([&] { insert(transaction, {{2, 0}}); }), sqlstate::kDiskFull);
  call(DropStorages{transaction, {replica}, {schema.storage_id}});
  commit(transaction);
  EXPECT_EQ(get_size().row_count, 0);
}

TEST_F(CommitTest, UnknownRecordFormatIsRefused) {
  disk.get_records().begin()->second[0] = kRecordFormatVersion + 1;
  EXPECT_THROW(restart(), Error);
}

}  // namespace
}  // namespace mpp
