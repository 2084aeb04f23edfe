#include "storage/table/cluster_order.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>

#include "common/random_vectors.h"

namespace mpp {
namespace {

TEST(RowOrderTest, MatchesAStableSortInSqlOrder) {
  constexpr TypeId kTypeIds[] = {TypeId::kInt32, TypeId::kInt64, TypeId::kUuid, TypeId::kText};
  std::mt19937_64 random(1);
  for (int round = 0; round < 300; ++round) {
    const uint32_t row_count = 1 + random() % 200;
    std::vector<Vector> columns(random() % 4);
    for (Vector& column : columns) {
      column = flatten_vector(make_random_vector(random, kTypeIds[random() % 4], row_count));
    }
    std::vector<uint32_t> expected(row_count);
    std::iota(expected.begin(), expected.end(), 0);
    std::ranges::stable_sort(expected, [&](uint32_t left, uint32_t right) {
      for (const Vector& column : columns) {
        const int order =
            column.is_null(left) || column.is_null(right)
                ? column.is_null(left) - column.is_null(right)
                : compare_values(column.type_id, column.get_value(left), column.get_value(right));
        if (order != 0) return order < 0;
      }
      return false;
    });
    ASSERT_EQ(compute_cluster_order(columns, row_count), expected);
  }
}

}  // namespace
}  // namespace mpp
