#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/error.h"
#include "execution/query_execution.h"
#include "execution/runtime/test_plans.h"

namespace mpp {
namespace {

using testing::ElementsAre;

class RootExecutionTest : public testing::Test {
 protected:
  std::vector<std::string> run(PlanNode root, std::vector<ExternalSource> sources = {}) {
    const auto execution = RootExecution::create(
        builder_.finish(std::move(root)),
        {.memory_budget = &budget_, .is_timed = true, .external_sources = std::move(sources)});
    std::vector<std::string> lines;
    for (FetchResult result = FetchResult::kYielded; result != FetchResult::kFinished;) {
      Batch batch;
      result = execution->fetch(batch);
      EXPECT_NE(result, FetchResult::kBlocked);
      for (const Row& row : get_rows(std::span(&batch, 1))) lines.push_back(format_row(row));
    }
    return lines;
  }

  PlanNode make_values(std::initializer_list<int64_t> integers) {
    ValuesOperator values{{builder_.add_column(TypeId::kInt64)}};
    for (const int64_t integer : integers) values.rows.push_back({integer});
    return builder_.make_node(values, {}, values.columns);
  }
  PlanNode make_append(std::vector<PlanNode> children) {
    AppendOperator append{{builder_.add_column(TypeId::kInt64)}};
    for (const PlanNode& child : children) append.child_columns.push_back(child.output_columns);
    return builder_.make_node(append, std::move(children), append.columns);
  }

  PlanBuilder builder_;
  MemoryBudget budget_{1 << 20};
};

TEST_F(RootExecutionTest, FiltersProjectsAndRepeatsColumns) {
  const PlanNode values = make_values({0, 1, 2, 3, 4});
  const Expression column = builder_.make_reference(values.output_columns[0]);
  const Expression quotient =
      make_function("int8div", column.type, {make_constant(int64_t{12}, column.type), column});
  // The first conjunct protects the second from a division by zero.
  const FilterOperator filter{
      {make_comparison(Comparison::kNotEqual, column, make_constant(int64_t{0}, column.type)),
       make_comparison(Comparison::kGreater, quotient, column)}};
  const ColumnId result = builder_.add_column(TypeId::kInt64);
  EXPECT_THAT(run(builder_.make_node(ProjectOperator{{{result, quotient}}},
                                     {builder_.make_parent(filter, values)},
                                     {result, column.column_id, result})),
              ElementsAre("12|1|12|", "6|2|6|", "4|3|4|"));
}

TEST_F(RootExecutionTest, ExpandsEachRowOncePerSet) {
  const PlanNode values = make_values({7});
  const ColumnId key = values.output_columns[0];
  const ExpandOperator expand{{key},
                              {{key}, {}},
                              {builder_.add_column(TypeId::kInt64)},
                              builder_.add_column(TypeId::kInt32)};
  EXPECT_THAT(
      run(builder_.make_node(expand, {values}, {key, expand.set_keys[0], expand.set_index_column})),
      ElementsAre("7|7|0|", "7|NULL|1|"));
}

TEST_F(RootExecutionTest, LimitSpansAppendedInputsAndSkipsTheRest) {
  const ExternalSource failing_source = [](Batch&) -> bool { throw std::logic_error("was read"); };
  const PlanNode append = make_append({make_values({1, 2}), make_values({}), make_values({3, 4, 5}),
                                       builder_.make_postgres_scan(0, {{TypeId::kInt64}})});
  EXPECT_THAT(run(builder_.make_parent(LimitOperator{3, 1}, append), {failing_source}),
              ElementsAre("2|", "3|", "4|"));
  EXPECT_THAT(run(builder_.make_parent(LimitOperator{0}, append), {failing_source}), ElementsAre());
  const PlanNode limited = builder_.make_parent(LimitOperator{1}, append);
  EXPECT_THAT(run(make_append({limited, make_values({9})}), {failing_source}),
              ElementsAre("1|", "9|"));
}

TEST_F(RootExecutionTest, PropagatesTheSameExceptionObject) {
  struct SourceError {};
  const void* thrown_error = nullptr;
  const ExternalSource source = [&](Batch&) -> bool {
    try {
      throw SourceError();
    } catch (const SourceError& error) {
      thrown_error = &error;
      throw;
    }
  };
  try {
    run(builder_.make_postgres_scan(0, {{TypeId::kInt64}}), {source});
    FAIL() << "no exception was thrown";
  } catch (const SourceError& error) {
    EXPECT_EQ(&error, thrown_error);
  }
}

TEST_F(RootExecutionTest, RefusesMalformedPlans) {
  const PlanNode values = make_values({1});
  const ColumnId unknown_column = 1000;
  const std::vector<PlanNode> roots = {
      builder_.make_node(LimitOperator{}, {}, {}),
      builder_.make_node(LimitOperator{}, {values}, {unknown_column}),
      builder_.make_parent(LimitOperator{-1}, values),
      builder_.make_parent(SortOperator{{{unknown_column}}}, values),
      builder_.make_parent(
          FilterOperator{{make_operation(ExpressionKind::kNot, {TypeId::kBool}, {})}}, values),
      builder_.make_node(ValuesOperator{values.output_columns, {{std::string("text")}}}, {}, {}),
      builder_.make_equijoin(JoinKind::kInner, values, values),
      builder_.make_equijoin(JoinKind::kInner, values, builder_.make_scan(0, {{TypeId::kText}})),
      builder_.make_parent(ExchangeOperator{.senders = {0}, .receivers = {1}}, values),
      builder_.make_parent(ExchangeOperator{.senders = {0, 0}, .receivers = {kCoordinatorIndex}},
                           values),
  };
  for (const PlanNode& root : roots) {
    EXPECT_THAT([&] { run(root); },
                testing::ThrowsMessage<Error>(testing::HasSubstr("is malformed")))
        << root.id;
  }
}

}  // namespace
}  // namespace mpp
