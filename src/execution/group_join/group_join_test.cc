#include <gtest/gtest.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "common/parallel_runner.h"
#include "execution/runtime/plan_validation.h"
#include "execution/runtime/query_runtime.h"
#include "execution/runtime/test_plans.h"
#include "execution/scan/block_consumer.h"

namespace mpp {
namespace {

constexpr size_t kUnlimitedBytes = size_t{1} << 40;
constexpr int64_t kRowsPerDay = 4000;
constexpr int64_t kDayCount = 44;
enum ColumnIndex : uint8_t { kDay, kKey, kAmount, kChannel, kColumnCount };

class RowWriter final : public PipelineWriter {
 public:
  RowWriter(Mutex& mutex, std::vector<Batch>& batches) : mutex_(mutex), batches_(batches) {}
  void write(Batch batch) override {
    const MutexLock lock(mutex_);
    batches_.push_back(std::move(batch));
  }
  void finish() override {}

 private:
  Mutex& mutex_;
  std::vector<Batch>& batches_;
};

// Compares each plan with the same plan without group-joins.
class GroupJoinTest : public testing::Test {
 protected:
  GroupJoinTest() {
    std::filesystem::create_directories(spill_directory_);
    // Two blocks, one block with overlapping keys, and a segment without a dictionary.
    add_segment(kDayCount * kRowsPerDay, 0, 18'000);
    add_segment(5 * kRowsPerDay, 17'000, 2000);
    add_segment(300, 18'900, 200);
  }
  ~GroupJoinTest() override { std::filesystem::remove_all(spill_directory_); }

  void add_segment(uint32_t row_count, int64_t first_key, int64_t key_count) {
    Batch rows = make_integer_batch(
        row_count, [](int64_t row) { return row / kRowsPerDay; },
        [&](int64_t) { return (first_key + draw_below(key_count)) * 1'000'003; },
        [&](int64_t) { return draw_below(2001) - 1000; }, [&](int64_t) { return draw_below(40); });
    for (const size_t index : {kKey, kAmount}) {
      rows.columns[index].nulls = allocate_array<uint8_t>(row_count);
      for (uint32_t row = 0; row < row_count; ++row)
        rows.columns[index].nulls[row] = draw_below(index == kKey ? 999 : 3) == 0;
    }
    const std::array<ColumnNumber, kColumnCount> numbers = {1, 2, 3, 4};
    segments_.push_back({Segment::from_bytes(encode_segment(
        numbers, row_count, [&](size_t index) { return rows.columns[index]; }, {},
        ParallelRunner::get_serial_runner(), numbers[kKey]))});
  }

  int64_t draw_below(int64_t limit) { return static_cast<int64_t>(random_() % limit); }

  PlanNode make_aggregation(bool has_other_key, int64_t first_day, int64_t end_day) {
    PlanNode scan = builder_.make_integer_scan(0, kColumnCount);
    const std::vector<ColumnId> columns = scan.output_columns;
    scan.output_columns.erase(scan.output_columns.begin());
    const Expression day = builder_.make_reference(columns[kDay]);
    std::get<ScanOperator>(scan.operation).filters = {
        make_comparison(Comparison::kGreaterEqual, day, make_constant(first_day, day.type)),
        make_comparison(Comparison::kLess, day, make_constant(end_day, day.type))};
    AggregateOperator aggregation{.keys = {columns[kKey]}};
    aggregation.group_join = {.key = columns[kKey], .key_space_id = 1, .caches_blocks = true};
    if (has_other_key) aggregation.keys.push_back(columns[kChannel]);
    std::vector<ColumnId> output_columns = aggregation.keys;
    using enum AggregateFunction;
    for (const AggregateFunction function : {kSum, kCount, kMin, kMax}) {
      if (has_other_key) break;
      aggregation.aggregates.push_back(
          {output_columns.emplace_back(builder_.add_column(TypeId::kInt64)), function,
           columns[kAmount]});
    }
    return builder_.make_node(aggregation, {scan}, output_columns);
  }

  static PlanNode remove_group_joins(PlanNode node) {
    if (auto* aggregation = std::get_if<AggregateOperator>(&node.operation))
      aggregation->group_join.reset();
    for (PlanNode& child : node.children) child = remove_group_joins(std::move(child));
    return node;
  }

  // Also sets `scanned_group_count_`.
  std::vector<std::string> run_plan(const PlanNode& root, size_t memory_limit_bytes,
                                    size_t thread_count) {
    const std::shared_ptr<QueryPlan> plan = builder_.finish(root);
    validate_plan(*plan, 1);
    MemoryBudget budget(memory_limit_bytes);
    const auto table = std::make_shared<TableSnapshot>();
    for (const VisibleSegment& segment : segments_) append_segment(*table, segment);
    QueryEnvironment environment{.memory_budget = &budget, .spill_directory = spill_directory_};
    environment.tables[{0}] = table;
    Mutex mutex;
    std::vector<Batch> batches;
    std::exception_ptr error;
    std::atomic<bool> is_finished = false;
    const auto runtime =
        QueryRuntime::create(plan, std::move(environment), thread_count,
                             {[] {},
                              [&](const QueryRuntime&, const std::exception_ptr& query_error) {
                                error = query_error;
                                is_finished = true;
                              },
                              [&] { return std::make_unique<RowWriter>(mutex, batches); }});
    std::vector<std::jthread> threads(thread_count);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        while (!is_finished) {
          if (!runtime->run_tasks(TaskClock::now())) std::this_thread::yield();
        }
      });
    }
    threads.clear();
    if (error) std::rethrow_exception(error);
    EXPECT_EQ(budget.get_used_bytes(), 0);
    scanned_group_count_ = 0;
    for (const OperatorStatistics& statistics : runtime->get_statistics())
      scanned_group_count_ += statistics.scanned_row_group_count;
    return format_sorted_rows(get_rows(batches));
  }

  void expect_same_rows(const PlanNode& root, size_t memory_limit_bytes = kUnlimitedBytes,
                        size_t thread_count = 1) {
    const std::vector<std::string> expected =
        run_plan(remove_group_joins(root), kUnlimitedBytes, 1);
    EXPECT_FALSE(expected.empty());
    EXPECT_TRUE(run_plan(root, memory_limit_bytes, thread_count) == expected);
  }

  std::minstd_rand random_{1};
  PlanBuilder builder_;
  std::vector<VisibleSegment> segments_;
  uint64_t scanned_group_count_ = 0;
  std::filesystem::path spill_directory_ =
      fmt::format("{}group_join_{}", testing::TempDir(), getpid());
};

TEST_F(GroupJoinTest, CachedBlocksAreUsedUntilTheirDeletionsChange) {
  for (const bool has_other_key : {false, true}) {
    const PlanNode plan = make_aggregation(has_other_key, 0, kDayCount);
    segments_[0].deleted_positions = nullptr;
    for (int run = 0; run < 2; ++run) run_plan(plan, kUnlimitedBytes, 2);
    expect_same_rows(plan);
    EXPECT_EQ(scanned_group_count_, 1);
    segments_[0].deleted_positions =
        std::make_shared<roaring::Roaring>(roaring::Roaring{kBlockRowCount - 1});
    expect_same_rows(plan);
    EXPECT_EQ(scanned_group_count_, 1 + kBlockGroupCount);
  }
}

TEST_F(GroupJoinTest, ResultsDoNotDependOnMemoryOrThreads) {
  for (const size_t memory_limit_bytes : {size_t{100} << 10, size_t{2} << 20, kUnlimitedBytes}) {
    const int64_t first_day = draw_below(3);
    expect_same_rows(make_aggregation(false, first_day, 34 + draw_below(20)), memory_limit_bytes,
                     3);
    expect_same_rows(make_aggregation(true, first_day, 4), memory_limit_bytes, 3);
  }
}

TEST_F(GroupJoinTest, FullKeySpaceLeavesTheRowsToHashTables) {
  const size_t capacity = get_segment_cache_capacity();
  set_segment_cache_capacity(0);
  set_segment_cache_capacity(1 << 20);
  expect_same_rows(make_aggregation(false, 0, kDayCount));
  set_segment_cache_capacity(0);
  set_segment_cache_capacity(capacity);
}

TEST_F(GroupJoinTest, JoinsOfTwoGroupJoinsMatchTheirSlots) {
  for (const JoinKind kind : {JoinKind::kInner, JoinKind::kFull, JoinKind::kAnti}) {
    expect_same_rows(
        builder_.make_equijoin(kind, make_aggregation(false, 0, 2), make_aggregation(false, 4, 6)),
        kUnlimitedBytes, 2);
  }
}

TEST_F(GroupJoinTest, ProbeSideWithoutSlotsJoinsByValue) {
  // Only the segment without a dictionary has this day, so the probe side stays a hash aggregation.
  segments_.pop_back();
  const Batch rows = make_integer_batch(
      100, [](int64_t) { return -1; }, [](int64_t row) { return row * 1'000'003; },
      [](int64_t row) { return row; }, [](int64_t) { return 0; });
  segments_.push_back(make_table({&rows, 1})->list_segments().front());
  expect_same_rows(builder_.make_equijoin(JoinKind::kLeft, make_aggregation(false, -1, 0),
                                          make_aggregation(false, 0, 6)));
}

}  // namespace
}  // namespace mpp
