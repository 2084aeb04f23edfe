#include "engine/control/split_comparison.h"

#include <algorithm>
#include <map>
#include <numeric>

namespace mpp {

SplitDifferences compare_divisions(std::span<const std::vector<TableDivision>> replies) {
  std::map<StorageId, std::vector<const TableDivision*>> tables;
  for (const std::vector<TableDivision>& reply : replies) {
    for (const TableDivision& division : reply) tables[division.storage_id].push_back(&division);
  }
  const auto sum_digests = [](const TableDivision* division) {
    return std::reduce(division->row_digests.begin(), division->row_digests.end());
  };
  SplitDifferences differences;
  for (const auto& [storage_id, divisions] : tables) {
    // A replica omits a table once its cleanup has removed the last deleted row, or all rows of a
    // retired table.
    const bool is_empty = divisions.size() < replies.size() && !divisions[0]->is_retired;
    const uint64_t expected_sum = is_empty ? 0 : sum_digests(divisions[0]);
    if (std::ranges::count(divisions, expected_sum, sum_digests) != std::ssize(divisions)) {
      differences.diverged_storage_ids.insert(storage_id);
    } else if (std::ranges::any_of(divisions,
                                   [&](const auto* each) { return *each != *divisions[0]; })) {
      differences.round_robin_storage_ids.insert(storage_id);
    }
  }
  return differences;
}

}  // namespace mpp
