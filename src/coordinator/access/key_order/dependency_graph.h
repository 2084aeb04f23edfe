#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <optional>
#include <roaring/roaring64map.hh>
#include <vector>

namespace mpp {

// The number of a row, and that of a row which must precede it.
using Dependency = std::pair<int64_t, int64_t>;

// A depth-first search of dependencies. Use only one of the two methods of an object.
class DependencyGraph {
 public:
  // `dependencies` is sorted.
  explicit DependencyGraph(std::vector<Dependency> dependencies)
      : dependencies_(std::move(dependencies)) {}

  // Returns a dependency that is part of a cycle.
  std::optional<Dependency> find_cycle();
  // Called once for each row. The ranks follow the order of the calls, except that a row moves
  // ahead of the first that depends on it.
  int64_t rank_row(int64_t row_number);

 private:
  // Passes each row that is reached for the first time, after those on which it depends.
  void visit_rows(int64_t first_row_number, absl::FunctionRef<void(int64_t)> visit);

  std::vector<Dependency> dependencies_;
  roaring::Roaring64Map visited_rows_;
  std::optional<Dependency> cycle_dependency_;
  // Of the visited rows for which rank_row() has yet to be called.
  absl::flat_hash_map<int64_t, int64_t> ranks_;
  int64_t next_rank_ = 0;
};

}  // namespace mpp
