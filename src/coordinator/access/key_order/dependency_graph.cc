#include "coordinator/access/key_order/dependency_graph.h"

#include <algorithm>

namespace mpp {

void DependencyGraph::visit_rows(int64_t first_row_number, absl::FunctionRef<void(int64_t)> visit) {
  roaring::Roaring64Map path_rows;
  // For each row of the search's path, the index of the dependency that it follows next.
  std::vector<std::pair<int64_t, size_t>> path;
  const auto enter_row = [&](int64_t row_number) {
    if (!visited_rows_.addChecked(static_cast<uint64_t>(row_number))) return;
    path_rows.add(static_cast<uint64_t>(row_number));
    path.emplace_back(row_number,
                      std::ranges::lower_bound(dependencies_, Dependency(row_number, INT64_MIN)) -
                          dependencies_.begin());
  };
  for (enter_row(first_row_number); !path.empty();) {
    const int64_t row_number = path.back().first;
    const size_t index = path.back().second++;
    if (index == dependencies_.size() || dependencies_[index].first != row_number) {
      path_rows.remove(static_cast<uint64_t>(row_number));
      path.pop_back();
      visit(row_number);
    } else if (path_rows.contains(static_cast<uint64_t>(dependencies_[index].second))) {
      cycle_dependency_ = dependencies_[index];
    } else {
      enter_row(dependencies_[index].second);
    }
  }
}

std::optional<Dependency> DependencyGraph::find_cycle() {
  for (const Dependency& dependency : dependencies_) visit_rows(dependency.first, [](int64_t) {});
  return cycle_dependency_;
}

int64_t DependencyGraph::rank_row(int64_t row_number) {
  visit_rows(row_number, [&](int64_t visited_number) { ranks_[visited_number] = next_rank_++; });
  return ranks_.extract(row_number).mapped();
}

}  // namespace mpp
