#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <random>
#include <thread>

#include "common/error.h"
#include "common/hash.h"
#include "common/random_vectors.h"
#include "execution/join/join_table_cache.h"
#include "execution/pipeline/columns.h"
#include "execution/runtime/plan_validation.h"
#include "execution/runtime/query_runtime.h"
#include "execution/runtime/test_plans.h"

namespace mpp {
namespace {

constexpr size_t kUnlimitedBytes = size_t{1} << 40;
constexpr size_t kJoinKindCount = static_cast<size_t>(JoinKind::kMark) + 1;

class CollectingWriter final : public PipelineWriter {
 public:
  CollectingWriter(std::mutex& mutex, std::vector<Batch>& batches)
      : mutex_(mutex), batches_(batches) {}
  void write(Batch batch) override {
    const std::lock_guard lock(mutex_);
    batches_.push_back(std::move(batch));
  }
  void finish() override {}

 private:
  std::mutex& mutex_;
  std::vector<Batch>& batches_;
};

class HashJoinTest : public testing::Test {
 protected:
  HashJoinTest() { std::filesystem::create_directories(spill_directory_); }
  ~HashJoinTest() override { std::filesystem::remove_all(spill_directory_); }

  // Input i is both storage i and external source i.
  std::vector<Batch> run(const PlanNode& root, const std::vector<std::vector<Batch>>& inputs,
                         size_t memory_limit_bytes = kUnlimitedBytes, size_t thread_count = 1) {
    const std::shared_ptr<QueryPlan> plan = builder_.finish(root);
    validate_plan(*plan, 1);
    MemoryBudget budget(memory_limit_bytes);
    QueryEnvironment environment{
        .memory_budget = &budget, .spill_directory = spill_directory_, .join_table_cache = &cache_};
    for (const std::vector<Batch>& batches : inputs) {
      const auto table = make_table(batches);
      table->content_id = content_id_;
      for (ShardSnapshot& shard : table->shards) shard.content_id = content_id_;
      environment.tables[{environment.external_sources.size()}] = table;
      environment.external_sources.emplace_back(
          [&batches, index = size_t{0}](Batch& batch) mutable {
            if (index < batches.size()) batch = batches[index];
            return index++ < batches.size();
          });
    }
    std::mutex mutex;
    std::vector<Batch> result;
    std::exception_ptr error;
    std::atomic<bool> is_finished = false;
    const auto runtime =
        QueryRuntime::create(plan, std::move(environment), thread_count,
                             {[] {},
                              [&](const QueryRuntime&, const std::exception_ptr& query_error) {
                                error = query_error;
                                is_finished = true;
                              },
                              [&] { return std::make_unique<CollectingWriter>(mutex, result); }});
    const auto run_tasks = [&] {
      while (!is_finished) {
        if (!runtime->run_tasks(TaskClock::now())) std::this_thread::yield();
      }
    };
    {
      std::vector<std::jthread> threads;
      while (threads.size() + 1 < thread_count) threads.emplace_back(run_tasks);
      run_tasks();
    }
    statistics_ = runtime->get_statistics();
    EXPECT_EQ(budget.get_used_bytes(), 0);
    EXPECT_TRUE(std::filesystem::is_empty(spill_directory_));
    if (error) std::rethrow_exception(error);
    return result;
  }

  [[nodiscard]] OperatorStatistics get_statistics(const PlanNode& node) const {
    return *std::ranges::find(statistics_, node.id, &OperatorStatistics::plan_node_id);
  }

  void check_random_join(uint64_t seed);

  PlanBuilder builder_;
  JoinTableCache cache_{1 << 20};
  uint64_t content_id_ = 0;
  std::vector<OperatorStatistics> statistics_;
  const std::filesystem::path spill_directory_ =
      std::filesystem::path(testing::TempDir()) / fmt::format("mpp_join_test_{}", getpid());
};

// Both sides have the keys, then the column that the condition compares, then that of IN.
struct JoinCase {
  JoinKind kind = JoinKind::kInner;
  std::vector<TypeId> type_ids;
  bool has_condition = false;
  bool has_in_columns = false;

  [[nodiscard]] size_t get_key_count() const { return type_ids.size() - 2; }

  [[nodiscard]] std::optional<int> compare(const Row& left, const Row& right, size_t index) const {
    if (is_null(left[index]) || is_null(right[index])) return std::nullopt;
    return compare_values(type_ids[index], left[index], right[index]);
  }
  [[nodiscard]] bool is_match(const Row& left, const Row& right) const {
    for (size_t index = 0; index < get_key_count(); ++index) {
      if (compare(left, right, index) != 0) return false;
    }
    return !has_condition || compare(left, right, get_key_count()).value_or(0) < 0;
  }
  [[nodiscard]] Value compute_mark(const Row& left, std::span<const Row* const> matches) const {
    Value mark = int64_t{0};
    for (const Row* right : matches) {
      const std::optional<int> order = has_in_columns ? compare(left, *right, left.size() - 1) : 0;
      if (order == 0) return int64_t{1};
      if (!order) mark = {};
    }
    return mark;
  }

  // Returns nullopt for a cardinality violation.
  [[nodiscard]] std::optional<std::vector<Row>> join_by_nested_loop(
      const std::vector<Row>& left_rows, const std::vector<Row>& right_rows) const {
    using enum JoinKind;
    const auto is_kind = [&](auto... kinds) { return ((kind == kinds) || ...); };
    std::vector<Row> result;
    const auto emit = [&](const Row& left, const Row& right) {
      std::ranges::copy(right, std::back_inserter(result.emplace_back(left)));
    };
    const Row nulls(type_ids.size());
    std::vector<bool> is_right_matched(right_rows.size());
    for (const Row& left : left_rows) {
      std::vector<const Row*> matches;
      for (size_t index = 0; index < right_rows.size(); ++index) {
        if (!is_match(left, right_rows[index])) continue;
        matches.push_back(&right_rows[index]);
        is_right_matched[index] = true;
        if (is_kind(kInner, kLeft, kRight, kFull, kSingle)) emit(left, right_rows[index]);
      }
      if (kind == kSingle && matches.size() > 1) return std::nullopt;
      if (is_kind(kLeft, kFull, kSingle) && matches.empty()) emit(left, nulls);
      if (kind == (matches.empty() ? kAnti : kSemi)) emit(left, {});
      if (kind == kMark) emit(left, {compute_mark(left, matches)});
    }
    for (size_t index = 0; index < right_rows.size(); ++index) {
      if (is_kind(kRight, kFull) && !is_right_matched[index]) emit(nulls, right_rows[index]);
      if (kind == (is_right_matched[index] ? kRightSemi : kRightAnti)) emit({}, right_rows[index]);
    }
    return result;
  }
};

std::vector<Batch> make_random_batches(std::mt19937_64& random, std::span<const TypeId> type_ids) {
  std::vector<Batch> batches(random() % 4);
  const uint32_t max_row_count = random() % 2 == 0 ? 4 : 60;
  for (Batch& batch : batches) {
    batch.row_count = random() % max_row_count;
    for (const TypeId type_id : type_ids) {
      batch.columns.push_back(make_random_vector(random, type_id, batch.row_count));
    }
  }
  return batches;
}

void HashJoinTest::check_random_join(uint64_t seed) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::mt19937_64 random(seed);
  builder_ = {};
  JoinCase join_case{static_cast<JoinKind>(seed % kJoinKindCount)};
  join_case.type_ids.resize(2 + std::array{0, 1, 1, 1, 2, 3}[random() % 6]);
  for (TypeId& type_id : join_case.type_ids) {
    type_id = kRandomTypeIds[random() % std::size(kRandomTypeIds)];
  }
  join_case.has_condition = random() % 3 == 0;
  join_case.has_in_columns = join_case.kind == JoinKind::kMark && random() % 4 != 0;
  const std::vector inputs = {make_random_batches(random, join_case.type_ids),
                              make_random_batches(random, join_case.type_ids)};

  const auto make_input = [&](uint32_t index) {
    return random() % 2 == 0 ? builder_.make_scan(index, join_case.type_ids)
                             : builder_.make_postgres_scan(index, join_case.type_ids);
  };
  const PlanNode left = make_input(0);
  const PlanNode right = make_input(1);
  const size_t key_count = join_case.get_key_count();
  JoinOperator join{join_case.kind, left.output_columns, right.output_columns};
  join.left_keys.resize(key_count);
  join.right_keys.resize(key_count);
  if (join_case.has_condition) {
    join.conditions = {make_comparison(Comparison::kLess,
                                       builder_.make_reference(left.output_columns[key_count]),
                                       builder_.make_reference(right.output_columns[key_count]))};
  }
  if (join_case.has_in_columns) {
    join.in_columns = {left.output_columns.back(), right.output_columns.back()};
  }
  PlanNode root = builder_.make_join(join, left, right);
  const std::vector<ColumnId> all_columns = root.output_columns;
  root.output_columns.resize(random() % 2 == 0 ? all_columns.size() : random() % 3);
  for (ColumnId& column : root.output_columns) {
    column = random() % 4 == 0 ? all_columns.back() : all_columns[random() % all_columns.size()];
  }

  const size_t limit_bytes =
      std::array<size_t, 4>{kUnlimitedBytes, kUnlimitedBytes, 3000, 1}[random() % 4];
  const size_t thread_count = random() % 8 == 0 ? 3 : 1;
  std::optional<std::vector<Row>> expected =
      join_case.join_by_nested_loop(get_rows(inputs[0]), get_rows(inputs[1]));
  if (!expected) {
    ASSERT_THAT([&] { run(root, inputs, limit_bytes, thread_count); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("more than one row")));
    return;
  }
  for (Row& row : *expected) {
    const Row full_row = std::exchange(row, {});
    for (const size_t index : find_column_indexes(all_columns, root.output_columns)) {
      row.push_back(full_row[index]);
    }
  }
  ASSERT_EQ(format_sorted_rows(get_rows(run(root, inputs, limit_bytes, thread_count))),
            format_sorted_rows(*expected));
}

TEST_F(HashJoinTest, MatchesNestedLoopReference) {
  for (uint64_t seed = 0; seed < 4000 && !HasFailure(); ++seed) check_random_join(seed);
}

size_t count_rows(std::span<const Batch> batches) {
  size_t row_count = 0;
  for (const Batch& batch : batches) row_count += batch.row_count;
  return row_count;
}

int64_t get_identity(int64_t index) { return index; }
int64_t get_sparse_key(int64_t index) { return static_cast<int64_t>(hash_integer(index)); }

TEST_F(HashJoinTest, BuildsLargeTablesInParallelAndSpillsThem) {
  constexpr uint32_t kRowCount = 200'000;
  const PlanNode root = builder_.make_equijoin(JoinKind::kFull, builder_.make_integer_scan(0, 2),
                                               builder_.make_integer_scan(1, 2));
  for (const auto get_key : {get_identity, get_sparse_key}) {
    const auto get_probe_key = [&](int64_t index) { return get_key(index + kRowCount / 2); };
    const std::vector<std::vector<Batch>> inputs = {
        {make_integer_batch(kRowCount, get_probe_key, get_identity)},
        {make_integer_batch(kRowCount, get_key, get_identity)}};
    // The two small limits are 1/10 and 1/100 of the build side; the second needs two levels.
    for (const size_t limit_bytes : {kUnlimitedBytes, size_t{1} << 20, size_t{100} << 10}) {
      const std::vector<Batch> result = run(root, inputs, limit_bytes, 4);
      EXPECT_EQ(count_rows(result), kRowCount * 3 / 2);
      EXPECT_EQ(std::ranges::count_if(get_rows(result),
                                      [](const Row& row) {
                                        return !is_null(row[1]) &&
                                               row[3] ==
                                                   Value(std::get<int64_t>(row[1]) + kRowCount / 2);
                                      }),
                kRowCount / 2);
      EXPECT_EQ(get_statistics(root).spilled_byte_count > 0, limit_bytes != kUnlimitedBytes);
    }
  }
}

TEST_F(HashJoinTest, LinksEqualKeysThatSeveralTasksInsert) {
  constexpr uint32_t kKeyCount = 200'000;
  constexpr uint32_t kRowCount = 3 * kKeyCount;
  const PlanNode root = builder_.make_equijoin(JoinKind::kInner, builder_.make_integer_scan(0, 2),
                                               builder_.make_integer_scan(1, 2));
  // The larger gap makes the index rank its keys.
  for (const int64_t gap : {1, 20}) {
    const auto get_key = [&](int64_t index) { return index % kKeyCount * gap; };
    std::vector<int> match_counts(kRowCount);
    for (const Row& row : get_rows(run(root,
                                       {{make_integer_batch(kKeyCount, get_key, get_identity)},
                                        {make_integer_batch(kRowCount, get_key, get_identity)}},
                                       kUnlimitedBytes, 4))) {
      match_counts[std::get<int64_t>(row[3])] += row[0] == row[2];
    }
    EXPECT_EQ(std::ranges::count(match_counts, 1), kRowCount);
  }
}

TEST_F(HashJoinTest, JoinsOneKeyThatExceedsTheBudgetInBoundedBatches) {
  const auto get_skewed_key = [](int64_t index) { return index % 10 == 0 ? index : 1; };
  const std::vector<std::vector<Batch>> inputs = {
      {make_integer_batch(11, get_identity), make_integer_batch(2, get_identity)},
      {make_integer_batch(100'000, get_skewed_key)}};
  for (const size_t limit_bytes : {kUnlimitedBytes, size_t{400} << 10}) {
    const std::vector<Batch> result =
        run(builder_.make_equijoin(JoinKind::kLeft, builder_.make_integer_scan(0, 1),
                                   builder_.make_integer_scan(1, 1)),
            inputs, limit_bytes);
    EXPECT_EQ(count_rows(result), 2 * 90'000 + 11);
    EXPECT_LE(std::ranges::max(result, {}, &Batch::row_count).row_count, 2 * kBatchRowCount);
  }
}

TEST_F(HashJoinTest, ReadsPayloadsOfEveryWidthByUniqueKey) {
  constexpr uint32_t kProbeRowCount = 20'000;
  std::mt19937_64 random(1);
  for (const int64_t key_count : {1, 20, 300, 5000, 70'000}) {
    for (const int64_t payload_step : {0, 1, 13, 1 << 20}) {
      const auto key_step = static_cast<int64_t>(1 + random() % 3);
      const auto get_key = [&](int64_t index) { return index * key_step - 7; };
      const auto get_payload = [&](int64_t index) { return index / 4 * payload_step - 100; };
      // Ascending keys give each batch a narrow range, and the last ones have no match.
      const auto get_index = [&](int64_t row) { return row * (key_count + 2) / kProbeRowCount; };
      const std::vector<Row> rows = get_rows(run(
          builder_.make_equijoin(JoinKind::kInner, builder_.make_integer_scan(0, 2),
                                 builder_.make_integer_scan(1, 2)),
          {{make_integer_batch(
               kProbeRowCount, [&](int64_t row) { return get_key(get_index(row)); }, get_index)},
           {make_integer_batch(key_count, get_key, get_payload)}}));
      ASSERT_EQ(rows.size(), (key_count * kProbeRowCount + key_count + 1) / (key_count + 2));
      for (const Row& row : rows) {
        ASSERT_TRUE(row[2] == row[0] && row[3] == Value(get_payload(std::get<int64_t>(row[1]))))
            << key_count << " keys, step " << payload_step;
      }
    }
  }
}

TEST_F(HashJoinTest, SeparatesKeysWithEqualHashes) {
  // A uuid hashes as hash_integer(low half + hash_integer(high half)).
  std::vector<Value> keys;
  for (uint64_t high = 0; high < 50; ++high)
    keys.emplace_back(Int128{high} << 64 | -hash_integer(high));
  const Vector all_keys = make_vector(TypeId::kUuid, keys);
  std::vector<uint64_t> hashes(keys.size());
  hash_keys(std::span(&all_keys, 1), hashes);
  ASSERT_THAT(hashes, testing::Each(hashes[0]));
  const Batch probe{{all_keys}, 50};
  const std::vector<Row> rows = get_rows(
      run(builder_.make_equijoin(JoinKind::kInner, builder_.make_scan(0, {{TypeId::kUuid}}),
                                 builder_.make_scan(1, {{TypeId::kUuid}})),
          {{probe}, {slice_rows(probe, 0, 20), slice_rows(probe, 0, 10)}}));
  EXPECT_EQ(rows.size(), 30);
  for (const Row& row : rows) EXPECT_TRUE(row[0] == row[1]);
}

TEST_F(HashJoinTest, PushesFiltersThroughOuterJoinsAndGroupKeys) {
  const PlanNode fact = builder_.make_integer_scan(0, 1);
  const PlanNode groups = builder_.make_parent(AggregateOperator{fact.output_columns}, fact);
  const PlanNode optional_side = builder_.make_integer_scan(1, 1);
  const PlanNode outer_join = builder_.make_equijoin(JoinKind::kLeft, groups, optional_side);
  const std::vector<std::vector<Batch>> inputs = {{make_integer_batch(10'000, get_identity)},
                                                  {make_integer_batch(4, get_identity)},
                                                  {make_integer_batch(7, get_identity)}};
  const PlanNode dimension = builder_.make_integer_scan(2, 1);
  EXPECT_EQ(count_rows(run(builder_.make_equijoin(JoinKind::kSemi, outer_join, dimension), inputs)),
            7);
  EXPECT_EQ(get_statistics(fact).row_count, 7);

  // A filter on the NULL-extended side would not remove the rows that it rejects.
  const JoinOperator join{JoinKind::kSemi, optional_side.output_columns, dimension.output_columns};
  EXPECT_EQ(count_rows(run(builder_.make_join(join, outer_join, dimension), inputs)), 4);
}

TEST_F(HashJoinTest, ReusesATableOnlyForTheSameDefinitionAndContent) {
  const Batch keys = make_integer_batch(1000, get_identity);
  // Returns the joined row count and whether the dimension was scanned.
  const auto join_below = [&](int64_t bound, uint32_t dimension_row_count) {
    PlanNode dimension = builder_.make_integer_scan(1, 1);
    const Expression key = builder_.make_reference(dimension.output_columns[0]);
    std::get<ScanOperator>(dimension.operation).filters = {
        make_comparison(Comparison::kLess, key, make_constant(bound, key.type))};
    const size_t row_count = count_rows(
        run(builder_.make_equijoin(JoinKind::kInner, builder_.make_integer_scan(0, 1), dimension),
            {{keys}, {slice_rows(keys, 0, dimension_row_count)}}));
    return std::pair(row_count, get_statistics(dimension).scanned_row_group_count > 0);
  };
  content_id_ = 1;
  EXPECT_THAT(join_below(10, 1000), testing::Pair(10, true));
  EXPECT_THAT(join_below(10, 1000), testing::Pair(10, false));
  EXPECT_THAT(join_below(20, 1000), testing::Pair(20, true));
  content_id_ = 2;
  EXPECT_THAT(join_below(10, 5), testing::Pair(5, true));
  EXPECT_THAT(join_below(10, 5), testing::Pair(5, false));
  content_id_ = 1;
  EXPECT_THAT(join_below(10, 1000), testing::Pair(10, false));
  // A third version evicts the least recently used one.
  content_id_ = 3;
  EXPECT_THAT(join_below(10, 7), testing::Pair(7, true));
  content_id_ = 1;
  EXPECT_THAT(join_below(10, 1000), testing::Pair(10, false));
  content_id_ = 2;
  EXPECT_THAT(join_below(10, 5), testing::Pair(5, true));
  // The cache holds fewer than 256 tables.
  for (int64_t bound = 100; bound < 356; ++bound) join_below(bound, 5);
  EXPECT_THAT(join_below(10, 5), testing::Pair(5, true));
}

TEST_F(HashJoinTest, SkipsTheProbeSideOfAnEmptyBuild) {
  const PlanNode probe = builder_.make_postgres_scan(0, {{TypeId::kInt64}});
  EXPECT_THAT(run(builder_.make_equijoin(JoinKind::kInner, probe, builder_.make_integer_scan(1, 1)),
                  {{make_integer_batch(100, get_identity)}, {}}),
              testing::IsEmpty());
  EXPECT_EQ(get_statistics(probe).row_count, 0);
}

}  // namespace
}  // namespace mpp
