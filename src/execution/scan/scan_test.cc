#include <gmock/gmock.h>

#include <numeric>

#include "execution/operator_fixture.h"
#include "storage/segment_lookup.h"
#include "storage/test_columns.h"
#include "storage/test_tables.h"

namespace mpp {
namespace {

constexpr ShardId kShardId = 5;

constexpr Type kBoolean{TypeId::kBool};

Vector make_sequence(int64_t first_value, uint32_t row_count) {
  Vector column = make_flat_vector(TypeId::kInt64, row_count);
  std::iota(column.get_values<int64_t>(), column.get_values<int64_t>() + row_count, first_value);
  return column;
}

// Column i has ColumnId i and column number i + 1. The last column is the row id.
class ScanFixture : public OperatorFixture {
 public:
  explicit ScanFixture(std::vector<Vector> columns) {
    rows.row_count = columns[0].row_count;
    rows.columns = std::move(columns);
    for (const Vector& column : rows.columns) {
      add_column({static_cast<ColumnNumber>(scan.columns.size() + 1), {column.type_id}});
    }
    rows.columns.push_back(make_sequence(1, rows.row_count));
    add_column({kRowIdColumn});
    for (const ScanColumn& column : scan.columns)
      stored_columns_.push_back(column.schema.column_number);
  }

  ColumnId add_column(const ColumnSchema& schema) {
    scan.columns.push_back({plan.add_column(schema.type), schema});
    return column_ids.emplace_back(scan.columns.back().column_id);
  }

  void add_segment(uint32_t first_row, uint32_t row_count, bool has_indexes = false,
                   std::shared_ptr<const roaring::Roaring> deleted_positions = nullptr) {
    const Batch part = slice_rows(rows, first_row, row_count);
    std::vector<ColumnBounds> bounds;
    for (size_t index = 0; index < part.columns.size(); ++index) {
      if (!has_comparable_bounds(part.columns[index].type_id)) continue;
      bounds.push_back(
          compute_column_bounds(stored_columns_[index], flatten_vector(part.columns[index])));
    }
    const auto indexed_columns =
        std::span(stored_columns_).first(has_indexes ? stored_columns_.size() : 0);
    append_segment(table,
                   {Segment::from_bytes(encode_segment(stored_columns_, part, indexed_columns)),
                    std::move(deleted_positions), kShardId},
                   std::move(bounds));
  }

  std::vector<Batch> run(std::vector<ColumnId> output_columns,
                         std::vector<JoinFilter> join_filters = {}, size_t reader_count = 1) {
    plan.root.operation = scan;
    return read_all_batches(*make_scan(get_context(), std::make_shared<TableSnapshot>(table),
                                       std::move(join_filters), std::move(output_columns)),
                            reader_count);
  }

  Batch rows;
  ScanOperator scan;
  TableSnapshot table;
  std::vector<ColumnId> column_ids;

 private:
  std::vector<ColumnNumber> stored_columns_;
};

Expression compare_with_integer(ColumnId column_id, Comparison comparison, int64_t value) {
  return make_comparison(comparison, make_column(column_id, {}), make_constant(value, {}));
}

Expression draw_filter(std::mt19937_64& random, ColumnId column_id, const Vector& values) {
  const Type type{values.type_id};
  const Expression column = make_column(column_id, type);
  const auto draw_constant = [&] {
    const bool is_foreign = type.id == TypeId::kNumeric && random() % 2 == 0;
    return make_constant(is_foreign ? make_random_value(random, type.id, true)
                                    : values.get_value(random() % values.row_count),
                         type);
  };
  switch (random() % 10) {
    case 0:
      return make_operation(ExpressionKind::kNot, kBoolean,
                            {draw_filter(random, column_id, values)});
    case 1:
    case 2:
      return make_operation(
          random() % 3 == 0 ? ExpressionKind::kAnd : ExpressionKind::kOr, kBoolean,
          {draw_filter(random, column_id, values), draw_filter(random, column_id, values)});
    case 3:
      return make_operation(ExpressionKind::kIsNull, kBoolean, {column});
    case 4: {
      std::vector<Expression> arguments = {column};
      std::generate_n(std::back_inserter(arguments), 1 + random() % 30, draw_constant);
      return make_operation(ExpressionKind::kInList, kBoolean, std::move(arguments));
    }
    case 5:
      return make_comparison(static_cast<Comparison>(random() % 6), draw_constant(), column);
    default:
      return make_comparison(static_cast<Comparison>(random() % 6), column, draw_constant());
  }
}

// Splits the rows into segments and deletes some. Returns the visible rows.
std::vector<uint32_t> draw_segments(std::mt19937_64& random, ScanFixture& fixture) {
  std::vector<uint32_t> visible_rows;
  const uint32_t max_row_count = std::array{300, 5000, 60000}[random() % 3];
  for (uint32_t first_row = 0, row_count = 0; first_row < fixture.rows.row_count;
       first_row += row_count) {
    row_count =
        std::min<uint32_t>(1 + random() % max_row_count, fixture.rows.row_count - first_row);
    const bool has_indexes = random() % 2 == 0;
    const uint64_t deleted_percent = std::array{0, 0, 1, 40, 100}[random() % 5];
    auto deleted_positions = std::make_shared<roaring::Roaring>();
    for (uint32_t position = 0; position < row_count; ++position) {
      random() % 100 < deleted_percent ? deleted_positions->add(position)
                                       : visible_rows.push_back(first_row + position);
    }
    fixture.add_segment(first_row, row_count, has_indexes,
                        deleted_percent > 0 ? deleted_positions : nullptr);
  }
  return visible_rows;
}

std::vector<std::string> get_sorted_rows(std::span<const Batch> batches) {
  std::vector<std::string> rows = serialize_rows(batches);
  std::ranges::sort(rows);
  return rows;
}

size_t count_rows(std::span<const Batch> batches) { return serialize_rows(batches).size(); }

TEST(ScanTest, EmitsTheRowsThatTheEvaluatorSelects) {
  for (int seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const uint32_t row_count = std::array{5, 900, 900, 20000}[random() % 4];
    ScanFixture fixture({make_shaped_column(random, seed % kColumnShapeCount, row_count),
                         make_shaped_column(random, random() % kColumnShapeCount, row_count)});
    Batch expected = select_rows(fixture.rows, draw_segments(random, fixture));
    for (uint64_t count = random() % 4; count > 0; --count) {
      const ColumnId column_id = random() % 3 / 2;
      Expression filter = draw_filter(random, column_id, fixture.rows.columns[column_id]);
      if (random() % 8 == 0) {
        filter = make_operation(ExpressionKind::kOr, kBoolean,
                                {filter, draw_filter(random, 2, fixture.rows.columns[2])});
      }
      std::vector<uint32_t> passed_rows;
      if (expected.row_count > 0) {
        ExpressionEvaluator::create(filter, fixture.column_ids, fixture.evaluation)
            ->select(expected, passed_rows);
      }
      expected = select_rows(expected, passed_rows);
      fixture.scan.filters.push_back(std::move(filter));
    }
    ASSERT_TRUE(get_sorted_rows(fixture.run(fixture.column_ids, {}, 1 + random() % 3)) ==
                get_sorted_rows({&expected, 1}));
  }
}

TEST(ScanTest, FindsEqualStringsInEveryEncoding) {
  constexpr int kFirstTextShape = 9;
  for (int seed = 0; seed < 90; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Vector column = make_shaped_column(random, kFirstTextShape + seed % 3, 9000);
    ScanFixture fixture({column});
    fixture.add_segment(0, column.row_count);
    std::vector<Value> keys(1 + random() % 12);
    std::vector<Expression> arguments = {make_column(0, {TypeId::kText})};
    for (Value& key : keys) {
      key = column.get_value(random() % column.row_count);
      // Removing a leading zero changes the string but not its number.
      auto* text = std::get_if<std::string>(&key);
      if (text != nullptr && random() % 3 == 0) text->erase(random() % text->size(), 1);
      arguments.push_back(make_constant(key, {TypeId::kText}));
    }
    fixture.scan.filters = {make_operation(ExpressionKind::kInList, kBoolean, arguments)};
    const Batch expected =
        select_rows(fixture.rows, select_equal_rows(column, make_vector(TypeId::kText, keys)));
    ASSERT_TRUE(get_sorted_rows(fixture.run(fixture.column_ids)) ==
                get_sorted_rows({&expected, 1}));
  }
}

TEST(ScanTest, JoinFilterKeepsEveryMatchAndOnlyMatchesIfExact) {
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Vector column = make_shaped_column(random, seed % kColumnShapeCount, 9000);
    ScanFixture fixture({column});
    const Batch visible = select_rows(fixture.rows, draw_segments(random, fixture));
    std::vector<uint32_t> key_rows(std::array{0, 1, 5, 100, 6000}[random() % 5]);
    for (uint32_t& row : key_rows) row = random() % column.row_count;
    const Vector keys = select_rows(column, key_rows);
    const auto filter = KeyFilter::create({&keys, 1});
    const Batch matches = select_rows(visible, select_equal_rows(visible.columns[0], keys));
    const auto expected = get_sorted_rows({&matches, 1});
    const auto actual = get_sorted_rows(fixture.run(fixture.column_ids, {{0, filter}}));
    ASSERT_TRUE(std::ranges::includes(actual, expected));
    ASSERT_LE(actual.size(), expected.size() + (filter->is_exact() ? 0 : visible.row_count / 2));
  }
}

TEST(ScanTest, PrunesRowGroupsByConstantsAndJoinKeys) {
  constexpr uint32_t kRowCount = 20 * kRowGroupRowCount;
  ScanFixture fixture({make_sequence(0, kRowCount)});
  fixture.add_segment(0, kRowCount / 2);
  fixture.add_segment(kRowCount / 2, kRowCount / 2);
  const Vector keys = make_sequence(kRowGroupRowCount, 3 * kRowGroupRowCount);
  fixture.scan.filters = {compare_with_integer(0, Comparison::kLess, 2 * kRowGroupRowCount + 1)};
  EXPECT_EQ(count_rows(fixture.run({}, {{0, KeyFilter::create({&keys, 1})}})),
            kRowGroupRowCount + 1);
  EXPECT_EQ(fixture.counters.scanned_row_group_count, 2);
  EXPECT_EQ(fixture.counters.pruned_row_group_count, 18);
}

TEST(ScanTest, EqualityOnAnIndexedColumnReadsOneRowGroup) {
  std::mt19937_64 random(1);
  Vector keys = make_sequence(0, 10 * kRowGroupRowCount);
  std::shuffle(keys.get_values<int64_t>(), keys.get_values<int64_t>() + keys.row_count, random);
  ScanFixture fixture({keys});
  fixture.add_segment(0, keys.row_count, true);
  fixture.scan.filters = {compare_with_integer(0, Comparison::kEqual, 40000)};
  EXPECT_EQ(count_rows(fixture.run({0})), 1);
  EXPECT_EQ(fixture.counters.scanned_row_group_count, 1);
}

TEST(ScanTest, FillsAddedColumnsAndRowLocators) {
  ScanFixture fixture({make_sequence(0, 2)});
  fixture.add_segment(0, 1);
  fixture.add_segment(1, 1);
  const ColumnId added = fixture.add_column({9, {TypeId::kNumeric}, "1.50"});
  const ColumnId locator = fixture.add_column({kRowLocatorColumn});
  const Batch expected{{make_constant_vector(TypeId::kNumeric, "1.50", 2),
                        make_sequence(make_row_locator(kShardId, 1), 2)},
                       2};
  EXPECT_EQ(serialize_rows(fixture.run({added, locator})), serialize_rows({&expected, 1}));
  fixture.scan.filters = {
      make_operation(ExpressionKind::kIsNull, kBoolean, {make_column(added, {TypeId::kNumeric})})};
  EXPECT_THAT(fixture.run({0}), testing::IsEmpty());
}

TEST(ScanTest, FilterThatCanFailSeesNoRejectedOrDeletedRow) {
  ScanFixture fixture({make_sequence(0, 100)});
  fixture.add_segment(0, 100);
  const Expression quotient =
      make_function("int8div", {}, {make_constant(int64_t{50}, {}), make_column(0, {})});
  fixture.scan.filters = {
      make_comparison(Comparison::kGreater, quotient, make_constant(int64_t{0}, {}))};
  EXPECT_THROW(fixture.run({0}), Error);
  fixture.scan.filters.push_back(compare_with_integer(0, Comparison::kNotEqual, 0));
  EXPECT_EQ(count_rows(fixture.run({0})), 50);
  fixture.scan.filters.pop_back();
  fixture.table = {};
  fixture.add_segment(0, 100, false, std::make_shared<roaring::Roaring>(roaring::Roaring{0}));
  EXPECT_EQ(count_rows(fixture.run({0})), 50);
}

TEST(ScanTest, SamplesTheRequestedFraction) {
  ScanFixture fixture({make_sequence(0, 200000)});
  fixture.add_segment(0, 200000);
  fixture.scan.sample_fraction = 0.01;
  EXPECT_NEAR(count_rows(fixture.run({0}, {}, 2)), 2000, 200);
}

}  // namespace
}  // namespace mpp
