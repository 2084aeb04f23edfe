#include <numeric>

#include "execution/operator_fixture.h"
#include "execution/sort/row_order.h"
#include "execution/spill_file.h"
#include "storage/test_columns.h"

namespace mpp {
namespace {

// The last column is unique and is the last key, so exactly one order is correct.
Batch draw_rows(std::mt19937_64& random, uint32_t row_count) {
  Batch rows{.row_count = row_count};
  for (uint64_t count = 1 + random() % 3; count > 0; --count) {
    const int shape = random() % 2 == 0 ? kColumnShapeCount - 1 : random() % kColumnShapeCount;
    rows.columns.push_back(make_shaped_column(random, shape, row_count));
  }
  auto* ids =
      rows.columns.emplace_back(make_flat_vector(TypeId::kInt64, row_count)).get_values<int64_t>();
  std::iota(ids, ids + row_count, 0);
  return rows;
}

std::vector<Batch> run_sort(OperatorFixture& fixture, const Batch& rows,
                            std::span<const OrderColumn> order, std::optional<int64_t> row_limit,
                            size_t writer_count) {
  PlanNode& node = fixture.plan.root;
  for (const Vector& column : rows.columns) {
    node.output_columns.push_back(fixture.plan.add_column({column.type_id}));
  }
  node.children = {{.output_columns = node.output_columns}};
  SortOperator& sort = node.operation.emplace<SortOperator>(SortOperator{{}, row_limit});
  for (const OrderColumn& key : order) {
    sort.keys.push_back(
        {static_cast<ColumnId>(key.column_index), key.is_descending, key.are_nulls_first});
  }
  const auto sorter = make_sort(fixture.get_context());
  std::vector<std::unique_ptr<SinkWriter>> writers(writer_count);
  for (auto& writer : writers) writer = sorter->create_writer();
  for (uint32_t row = 0; row < rows.row_count; row += 200) {
    writers[row / 200 % writer_count]->write(
        slice_rows(rows, row, std::min(200U, rows.row_count - row)));
  }
  for (const auto& writer : writers) writer->finish();
  return read_all_batches(*sorter);
}

TEST(SortTest, OrdersRowsAsValueComparisonDoes) {
  uint64_t spilled_byte_count = 0;
  for (int seed = 0; seed < 200; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const Batch rows = draw_rows(random, std::array{0, 1, 40, 1000, 5000}[random() % 5]);
    std::vector<OrderColumn> order;
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      order.push_back({index, random() % 2 == 0, random() % 2 == 0});
    }
    std::vector<uint32_t> expected_order(rows.row_count);
    std::iota(expected_order.begin(), expected_order.end(), 0);
    std::ranges::sort(expected_order, [&](uint32_t left, uint32_t right) {
      return compare_rows(rows, left, rows, right, order) < 0;
    });
    const auto row_limit = std::array<std::optional<int64_t>, 6>{0, 1, 30, 900}[random() % 6];
    if (row_limit && *row_limit < rows.row_count) expected_order.resize(*row_limit);
    const Batch expected = select_rows(rows, expected_order);

    OperatorFixture fixture(seed % 2 == 0 ? 1 << 30 : 10000);
    const std::vector<Batch> actual = run_sort(fixture, rows, order, row_limit, 1 + random() % 3);
    ASSERT_TRUE(serialize_rows(actual) == serialize_rows({&expected, 1}));
    EXPECT_EQ(fixture.memory_budget.get_used_bytes(), 0);
    spilled_byte_count += fixture.counters.spilled_byte_count;
  }
  EXPECT_GT(spilled_byte_count, 0);
}

TEST(SpillFileTest, ReturnsItsBatchesAgainAfterRewindAndRemovesItsFile) {
  OperatorFixture fixture;
  std::mt19937_64 random(1);
  std::vector<Batch> batches;
  auto file = SpillFile::create(fixture.spill_directory);
  for (int index = 0; index < 50; ++index) {
    file->write_batch(batches.emplace_back(draw_rows(random, random() % 2000)));
  }
  for (int pass = 0; pass < 2; ++pass) {
    std::vector<Batch> read_batches;
    for (Batch batch; file->read_batch(batch);) read_batches.push_back(batch);
    EXPECT_TRUE(serialize_rows(read_batches) == serialize_rows(batches));
    file->rewind();
  }
  const auto path = std::filesystem::directory_iterator(fixture.spill_directory)->path();
  EXPECT_TRUE(path.filename().native().starts_with("pgsql_tmp"));
  file.reset();
  EXPECT_TRUE(std::filesystem::is_empty(fixture.spill_directory));
}

}  // namespace
}  // namespace mpp
