// Requests release the store's lock while they read segments. These tests make another
// transaction, or a merge, act at each of those reads in turn.

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include "engine/store/row_locker.h"
#include "engine/store/test_support.h"
#include "storage/table/compaction.h"

namespace mpp {
namespace {

class ObservedSegment final : public Segment {
 public:
  ObservedSegment(std::shared_ptr<const Segment> segment, std::function<void()> on_read)
      : segment_(std::move(segment)), on_read_(std::move(on_read)) {}

  [[nodiscard]] uint32_t get_row_count() const override { return segment_->get_row_count(); }
  [[nodiscard]] std::vector<ColumnSchema> get_columns() const override {
    return segment_->get_columns();
  }
  [[nodiscard]] std::shared_ptr<const EncodedColumn> open_column(
      const ColumnSchema& column, CacheAccess access) const override {
    on_read_();
    return segment_->open_column(column, access);
  }

 private:
  std::shared_ptr<const Segment> segment_;
  std::function<void()> on_read_;
};

// Row 1 of account 1 was replaced by row 2, which the prepared kUpdater has replaced by row 3.
class Scenario {
 public:
  static constexpr Gxid kUpdater = 12;
  static constexpr Gxid kRequester = 20;

  Scenario() {
    node.store.install_replica(kTestReplica, {});
    for (const Gxid gxid : {Gxid{10}, Gxid{11}, kUpdater}) {
      std::vector<RowId> replaced_row_ids;
      if (gxid > 10) replaced_row_ids = {static_cast<RowId>(gxid - 10)};
      write({{gxid}, kTestReplica, schema, replaced_row_ids, {}, encode_accounts({{1, 0}}), {1}});
      node.store.prepare({gxid}, 1);
      if (gxid != kUpdater) node.store.settle(gxid, true);
    }
    // A request reads only segments whose bounds contain its key.
    write({{kUpdater + 1}, kTestReplica, schema, {}, {}, encode_accounts({{0, 0}, {9, 0}})});
  }

  WriteRowsReply write(const WriteRows& request) {
    return RowWriter(node.environment).write_rows(request);
  }

  // Runs `action`, and then optionally a merge, at the segment read with that index. They take
  // no lock, because they run on the reader's thread, which may hold it.
  void interleave(int read_index, bool is_merged, const std::function<void()>& action) {
    const NodeStore::Lock lock = node.store.acquire_lock();
    Table& table = *node.store.find_table({kTestReplica, schema.storage_id});
    const auto on_read = [=, this, &table]() ABSL_NO_THREAD_SAFETY_ANALYSIS {
      if (is_interleaving_ || read_count_++ != read_index) return;
      is_interleaving_ = true;
      const absl::Cleanup resume = [this] { is_interleaving_ = false; };
      action();
      if (!is_merged) return;
      const MergePlan plan = plan_merge(table, {.min_input_count = 2}).value();
      finish_merge(node.store, plan, execute_merge(plan, node.builder));
    };
    for (auto& [segment_id, segment] : table.get_segments()) {
      segment.stored = std::make_shared<StoredSegment>(
          segment.stored->metadata,
          std::make_shared<ObservedSegment>(segment.stored->segment, on_read));
    }
  }
  [[nodiscard]] int get_read_count() const { return read_count_; }

  const TableSchema schema = make_account_schema();
  LossyDurableStore disk;
  SingleThreadedStore node{0, 1, disk};

 private:
  // Of the request alone.
  int read_count_ = 0;
  bool is_interleaving_ = false;
};

// Repeats `request` on new scenarios, with `action` at each of its reads.
void run_interleavings(const std::function<void(Scenario&)>& action,
                       const std::function<void(Scenario&)>& request) {
  for (const bool is_merged : {false, true}) {
    for (int read_index = 0;; ++read_index) {
      SCOPED_TRACE(testing::Message() << "read " << read_index << ", is_merged " << is_merged);
      Scenario scenario;
      scenario.interleave(read_index, is_merged, [&] { action(scenario); });
      request(scenario);
      ASSERT_GT(scenario.get_read_count(), read_index);
      if (scenario.get_read_count() == read_index + 1) break;
    }
  }
}

TEST(InterleavingTest, LockerFindsTheVersionOfAnUpdateThatCommitsMeanwhile) {
  run_interleavings(
      [](Scenario& scenario)
          ABSL_NO_THREAD_SAFETY_ANALYSIS { scenario.node.store.settle(Scenario::kUpdater, true); },
      [](Scenario& scenario) {
        const AcquireRowLocks request{{Scenario::kRequester},
                                      kTestReplica,
                                      scenario.schema,
                                      {1},
                                      {RowLockMode::kExclusive, true}};
        const RowResult result = acquire_row_locks(scenario.node.store, request).results.at(0);
        EXPECT_EQ(result.status, result.row_id == 3 ? RowStatus::kOk : RowStatus::kBlocked);
      });
}

TEST(InterleavingTest, InsertSeesAKeyThatIsInsertedMeanwhile) {
  const auto insert = [](Scenario& scenario, Gxid gxid) {
    return scenario.write(
        {{gxid}, kTestReplica, scenario.schema, {}, {}, encode_accounts({{2, 0}})});
  };
  run_interleavings(
      [&](Scenario& scenario) { EXPECT_EQ(insert(scenario, 30).blocking_gxid, kInvalidGxid); },
      [&](Scenario& scenario) {
        EXPECT_EQ(insert(scenario, Scenario::kRequester).blocking_gxid, 30);
      });
}

TEST(InterleavingTest, InsertSeesAKeyWhoseUpdateIsSettledMeanwhile) {
  for (const bool is_committed : {false, true}) {
    run_interleavings(
        [&](Scenario& scenario) ABSL_NO_THREAD_SAFETY_ANALYSIS {
          scenario.node.store.settle(Scenario::kUpdater, is_committed);
        },
        [](Scenario& scenario) {
          EXPECT_TRUE(scenario
                          .write({{Scenario::kRequester},
                                  kTestReplica,
                                  scenario.schema,
                                  {},
                                  {},
                                  encode_accounts({{1, 0}})})
                          .duplicate_key);
        });
  }
}

}  // namespace
}  // namespace mpp
