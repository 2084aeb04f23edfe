// Compares change scans and scans at a past snapshot with a model, during a random history.

#include <gtest/gtest.h>

#include <deque>
#include <random>

#include "engine/store/test_support.h"
#include "storage/table/compaction.h"

namespace mpp {
namespace {

// By row id.
using Rows = std::map<RowId, Account>;

Rows subtract_rows(const Rows& left, const Rows& right) {
  Rows difference;
  std::ranges::set_difference(left, right, std::inserter(difference, difference.end()));
  return difference;
}

Rows read_rows(TableSnapshot table, int sign) {
  std::erase_if(table.shards,
                [&](const ShardSnapshot& shard) { return shard.change_sign != sign; });
  Rows rows;
  for (const auto& [account, row_id] : scan_accounts(table)) {
    EXPECT_TRUE(rows.emplace(row_id, account).second);
  }
  return rows;
}

// Each concurrent transaction deletes only rows whose account id has its own remainder.
constexpr int kWriterCount = 3;

class RandomHistory {
 public:
  explicit RandomHistory(uint32_t seed) : random_(seed) {
    schema_.unique_keys.clear();
    const NodeStore::Lock lock = node_.store.acquire_lock();
    node_.store.install_replica(kTestReplica, {});
  }

  void run_step() {
    const int writer_index = draw_integer(kWriterCount);
    const int action = draw_integer(20);
    if (action < 10) return write_rows(writer_index);
    if (action < 15) return end_transaction(writer_index, draw_integer(5) > 0);
    if (action < 17) return merge_segments();
    if (action < 19) return replace_snapshot();
    clean_up();
  }

  void check_reads() {
    for (auto from = retained_.begin(); from != retained_.end(); ++from) {
      const TransactionContext reader{.snapshot = take_snapshot()};
      check_changes(reader, {from->snapshot}, from->rows, committed_rows_);
      for (const auto& [writer_index, writer] : writers_) {
        TransactionContext transaction = writer.transaction;
        transaction.snapshot = reader.snapshot;
        check_changes(transaction, {from->snapshot}, from->rows,
                      writer.apply_writes(committed_rows_));
        check_changes(transaction, {from->snapshot, retained_.back().snapshot}, from->rows,
                      retained_.back().rows);
        EXPECT_EQ(read_rows(*capture_table(transaction, {{}, from->snapshot}), 1), from->rows);
      }
      for (auto to = from; to != retained_.end(); ++to) {
        check_changes(reader, {from->snapshot, to->snapshot}, from->rows, to->rows);
      }
    }
  }

  void clean_up() {
    LiveSnapshots live{take_snapshot()};
    for (const RetainedRows& retained : retained_) live.snapshots.push_back(retained.snapshot);
    NodeStore::Lock lock = node_.store.acquire_lock();
    node_.store.synchronize(live);
    if (std::exchange(is_cleaning_up_, true)) return;
    node_.store.clean_up([&]() ABSL_NO_THREAD_SAFETY_ANALYSIS {
      if (!interrupts_cleanup) return;
      lock.unlock();
      for (int count = draw_integer(4); count > 0; --count, ++interruption_count) run_step();
      lock.lock();
    });
    is_cleaning_up_ = false;
  }

  [[nodiscard]] DistributedSnapshot take_snapshot() const {
    DistributedSnapshot snapshot{next_gxid_};
    for (const auto& [index, writer] : writers_)
      snapshot.running_gxids.push_back(writer.transaction.gxid);
    std::ranges::sort(snapshot.running_gxids);
    return snapshot;
  }

  std::shared_ptr<const TableSnapshot> capture_table(const TransactionContext& transaction,
                                                     const VersionRange& versions) {
    const TableRead read{schema_.storage_id, {kTestReplica}, versions};
    const NodeStore::Lock lock = node_.store.acquire_lock();
    EXPECT_TRUE(node_.store.find_unknown_outcomes(transaction, {&read, 1}).empty());
    return node_.store.capture_table(transaction, read);
  }

  // Runs further steps whenever a cleanup allows that.
  bool interrupts_cleanup = false;
  int interruption_count = 0;
  int merge_count = 0;
  size_t deleted_row_count = 0;

 private:
  struct Writer {
    [[nodiscard]] Rows apply_writes(Rows rows) const {
      rows.insert(inserted_rows.begin(), inserted_rows.end());
      return subtract_rows(rows, deleted_rows);
    }

    TransactionContext transaction;
    Rows inserted_rows;
    Rows deleted_rows;
  };
  struct RetainedRows {
    DistributedSnapshot snapshot;
    Rows rows;
  };

  int draw_integer(int count) { return static_cast<int>(random_() % count); }

  void check_changes(const TransactionContext& transaction, const VersionRange& versions,
                     const Rows& from_rows, const Rows& to_rows) {
    const std::shared_ptr<const TableSnapshot> changes = capture_table(transaction, versions);
    const Rows deleted_rows = read_rows(*changes, -1);
    EXPECT_EQ(deleted_rows, subtract_rows(from_rows, to_rows));
    EXPECT_EQ(read_rows(*changes, 1), subtract_rows(to_rows, from_rows));
    EXPECT_EQ(changes->content_id, 0);
    deleted_row_count += deleted_rows.size();
  }

  // Runs one command in a subtransaction, and may roll it back after a merge.
  void write_rows(int writer_index) {
    if (!writers_.contains(writer_index)) writers_[writer_index].transaction.gxid = next_gxid_++;
    Writer& writer = writers_[writer_index];
    const uint32_t subtransaction_id = ++writer.transaction.subtransaction_id;
    const Writer saved_writer = writer;
    WriteRows request{writer.transaction, kTestReplica, schema_};
    for (const auto& [row_id, account] : writer.apply_writes(committed_rows_)) {
      if (account.id % kWriterCount != writer_index || draw_integer(5) > 0) continue;
      request.deleted_row_ids.push_back(row_id);
      writer.deleted_rows.emplace(row_id, account);
    }
    // The balances ascend, so the row ids are in this order.
    std::vector<Account> accounts(1 + draw_integer(4));
    for (Account& account : accounts)
      account = {writer_index + kWriterCount * draw_integer(10), next_balance_++};
    request.rows = encode_accounts(accounts);
    RowId row_id = RowWriter(node_.environment).write_rows(request).first_row_id;
    for (const Account& account : accounts) writer.inserted_rows.emplace(row_id++, account);
    if (draw_integer(5) == 0) {
      merge_segments();
      writer = saved_writer;
      writer.transaction.aborted_subtransactions.push_back({subtransaction_id, subtransaction_id});
    }
    ++writer.transaction.command_id;
  }

  void end_transaction(int writer_index, bool is_committed) {
    const auto entry = writers_.extract(writer_index);
    if (!entry) return;
    const Writer& writer = entry.mapped();
    const NodeStore::Lock lock = node_.store.acquire_lock();
    node_.store.prepare(writer.transaction, 1);
    node_.store.settle(writer.transaction.gxid, is_committed);
    if (is_committed) committed_rows_ = writer.apply_writes(committed_rows_);
  }

  void merge_segments() {
    const NodeStore::Lock lock = node_.store.acquire_lock();
    Table* table = node_.store.find_table({kTestReplica, schema_.storage_id});
    if (table == nullptr) return;
    if (const std::optional<MergePlan> plan = plan_merge(*table, {.min_input_count = 2})) {
      finish_merge(node_.store, *plan, execute_merge(*plan, node_.builder));
      ++merge_count;
    }
  }

  void replace_snapshot() {
    constexpr int kMaxSnapshotCount = 3;
    if (retained_.size() == kMaxSnapshotCount)
      retained_.erase(retained_.begin() + draw_integer(kMaxSnapshotCount));
    retained_.push_back({take_snapshot(), committed_rows_});
  }

  std::mt19937 random_;
  TableSchema schema_ = make_account_schema();
  LossyDurableStore disk_;
  SingleThreadedStore node_{0, 1, disk_};
  bool is_cleaning_up_ = false;
  Gxid next_gxid_ = 100;
  int64_t next_balance_ = 0;
  std::map<int, Writer> writers_;
  Rows committed_rows_;
  // Oldest first.
  std::deque<RetainedRows> retained_;
};

TEST(ChangeCaptureTest, SnapshotPlusChangesEqualsTheLaterSnapshot) {
  for (uint32_t seed = 0; seed < 5; ++seed) {
    RandomHistory history(seed);
    for (int step = 0; step < 400 && !HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      history.run_step();
      history.check_reads();
    }
    EXPECT_GT(history.merge_count, 10);
    EXPECT_GT(history.deleted_row_count, 1000);
  }
}

TEST(ChangeCaptureTest, CleanupLetsOtherWorkRunBetweenSegments) {
  int interruption_count = 0;
  for (uint32_t seed = 0; seed < 10 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomHistory history(seed);
    history.interrupts_cleanup = true;
    for (int step = 0; step < 150; ++step) {
      history.run_step();
      if (step % 5 == 0) history.check_reads();
    }
    interruption_count += history.interruption_count;
  }
  EXPECT_GT(interruption_count, 100);
}

TEST(ChangeCaptureTest, RefusesUncoveredAndReversedSnapshots) {
  RandomHistory history(0);
  const DistributedSnapshot old_snapshot = history.take_snapshot();
  while (history.take_snapshot() == old_snapshot) history.run_step();
  const DistributedSnapshot new_snapshot = history.take_snapshot();
  const auto get_sqlstate = [&](const VersionRange& versions) -> std::string {
    try {
      history.capture_table({.snapshot = new_snapshot}, versions);
      return {};
    } catch (const Error& error) {
      return error.get_info().sqlstate;
    }
  };
  EXPECT_EQ(get_sqlstate({old_snapshot, new_snapshot}), "");
  EXPECT_EQ(get_sqlstate({new_snapshot, old_snapshot}), sqlstate::kInvalidParameterValue);
  history.clean_up();
  EXPECT_EQ(get_sqlstate({.from_snapshot = old_snapshot}), sqlstate::kSnapshotTooOld);
  EXPECT_EQ(get_sqlstate({.to_snapshot = old_snapshot}), sqlstate::kSnapshotTooOld);
}

}  // namespace
}  // namespace mpp
