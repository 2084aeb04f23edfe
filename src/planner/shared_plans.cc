#include "planner/shared_plans.h"

#include <absl/hash/hash.h>

#include <map>
#include <set>

#include "common/serialization.h"
#include "planner/column_pruning.h"
#include "planner/distribution.h"
#include "planner/physical_planner.h"
#include "planner/plan_tree.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// Each attempt compares and plans subtrees, so this bounds the planning time.
constexpr int kMaxAttemptCount = 16;
// A stored row must save the work of this many rows in operators. The rows of a join are wider
// than groups, and would otherwise have been streamed.
constexpr double kMinWorkPerGroup = 3;
constexpr double kMinWorkPerJoinedRow = 30;
// Filtering a table's row, relative to passing one through an operator.
constexpr double kScannedRowWeight = 0.25;

struct Occurrence {
  PlanNode* node = nullptr;
  // The ancestors up to the first one that consumes all its input, nearest first.
  std::vector<PlanNode*> consumers;
  size_t node_count = 0;
};

bool is_blocking(PlanNode& node) {
  const auto* aggregate = get_operator<AggregateOperator>(node);
  return (aggregate != nullptr && !aggregate->is_partial) || get_operator<WindowOperator>(node);
}

bool is_barrier(PlanNode& node) {
  const auto* filter = get_operator<FilterOperator>(node);
  return filter != nullptr && filter->is_barrier;
}

// A subtree with its columns numbered in the order of their first use.
struct CanonicalPlan {
  std::string bytes;
  // The original id of each number.
  std::vector<ColumnId> columns;
  bool is_volatile = false;
};

CanonicalPlan make_canonical(const QueryPlan& plan, PlanNode copy) {
  CanonicalPlan canonical;
  absl::flat_hash_map<ColumnId, ColumnId> numbers;
  ByteWriter writer(canonical.bytes);
  const auto renumber = [&](ColumnId& column_id) {
    const auto [entry, is_new] = numbers.try_emplace(column_id, numbers.size());
    if (is_new) {
      canonical.columns.push_back(column_id);
      writer.write(plan.column_types[column_id]);
    }
    column_id = entry->second;
  };
  canonical.is_volatile = has_volatile_expression(copy);
  visit_plan(copy, [&](PlanNode& node) {
    visit_column_definitions(node.operation, renumber);
    visit_column_references(node.operation, renumber);
    if (auto* scan = get_operator<ScanOperator>(node)) scan->table_index = 0;
    writer.write(node.operation);
    writer.write(node.children.size());
  });
  return canonical;
}

// Returns whether `node` has a leaf, outside `copies`, that may select few of a key's values.
bool is_selective(PlanNode& node, std::span<const Occurrence> copies) {
  if (std::ranges::count(copies, &node, &Occurrence::node) > 0) return false;
  if (const auto* scan = get_operator<ScanOperator>(node)) return !scan->filters.empty();
  return node.children.empty() || get_operator<LimitOperator>(node) ||
         std::ranges::any_of(node.children,
                             [&](PlanNode& child) { return is_selective(child, copies); });
}

// Returns whether all rows of the copy are computed anyway. Otherwise the keys of a join above it
// could filter its scans, or the joins could be reordered, which a shared plan would prevent.
bool is_computed_whole(const Occurrence& copy, std::span<const Occurrence> copies) {
  const bool is_reorderable = get_operator<JoinOperator>(*copy.node) != nullptr;
  const ColumnSet columns = get_available_columns(*copy.node);
  PlanNode* input = copy.node;
  for (PlanNode* consumer : copy.consumers) {
    if (get_operator<LimitOperator>(*consumer) && !is_blocking(*copy.node)) return false;
    if (const auto* join = get_operator<JoinOperator>(*consumer)) {
      const bool has_key = std::ranges::any_of(join->conditions, [&](const Expression& condition) {
        return is_equality(condition) && reads_any(condition, columns);
      });
      PlanNode& other_input = consumer->children[input == &consumer->children[0] ? 1 : 0];
      if (is_reorderable || (has_key && is_selective(other_input, copies))) return false;
    }
    input = consumer;
  }
  return true;
}

class SubplanSharing {
 public:
  SubplanSharing(QueryPlan& plan, const OptimizerInput& input) : plan_(plan), input_(input) {}

  // Considers the largest group of equal subtrees that was not rejected. Returns false if none is
  // left.
  bool consider_next_group() {
    candidates_.clear();
    visit_roots(plan_, [&](PlanNode& root) { collect_candidates(root); });
    std::vector<std::vector<Occurrence>*> groups;
    for (auto& [shape, occurrences] : candidates_) {
      if (occurrences.size() > 1) groups.push_back(&occurrences);
    }
    std::ranges::stable_sort(groups, std::greater(),
                             [](const auto* group) { return group->front().node_count; });
    return std::ranges::any_of(groups, [&](const auto* group) { return consider_shape(*group); });
  }

 private:
  struct Shape {
    size_t node_count = 1;
    uint64_t hash = 0;
  };

  Shape collect_candidates(PlanNode& node) {
    Shape shape{.hash = node.operation.index()};
    if (const auto* scan = get_operator<ScanOperator>(node)) {
      shape.hash = absl::HashOf(scan->storage_id, scan->filters.size());
    }
    ancestors_.push_back(&node);
    for (PlanNode& child : node.children) {
      const Shape child_shape = collect_candidates(child);
      shape = {shape.node_count + child_shape.node_count,
               absl::HashOf(shape.hash, child_shape.hash)};
    }
    ancestors_.pop_back();
    if (is_blocking(node) || is_barrier(node) || get_operator<JoinOperator>(node)) {
      const auto end = std::find_if(ancestors_.rbegin(), ancestors_.rend(), [](PlanNode* ancestor) {
        return is_blocking(*ancestor) || get_operator<SortOperator>(*ancestor);
      });
      const auto [entry, is_new] = group_indexes_.try_emplace(shape.hash, group_indexes_.size());
      candidates_[entry->second].push_back({&node, {ancestors_.rbegin(), end}, shape.node_count});
    }
    return shape;
  }

  // Returns whether an attempt was made.
  bool consider_shape(const std::vector<Occurrence>& occurrences) {
    if (std::ranges::none_of(occurrences, [&](const Occurrence& copy) {
          return is_computed_whole(copy, occurrences);
        })) {
      return false;
    }
    std::map<std::string, std::vector<Occurrence>> copies_by_bytes;
    for (const Occurrence& occurrence : occurrences) {
      CanonicalPlan canonical = make_canonical(plan_, *occurrence.node);
      if (!canonical.is_volatile) copies_by_bytes[std::move(canonical.bytes)].push_back(occurrence);
    }
    for (const auto& [bytes, copies] : copies_by_bytes) {
      if (copies.size() < 2 || rejected_plans_.contains(bytes) ||
          std::ranges::none_of(
              copies, [&](const Occurrence& copy) { return is_computed_whole(copy, copies); })) {
        continue;
      }
      if (is_worth_storing(*copies[0].node)) {
        replace_copies(copies);
      } else {
        rejected_plans_.insert(bytes);
      }
      return true;
    }
    return false;
  }

  bool is_worth_storing(PlanNode& node) const {
    QueryPlan trial{node, plan_.column_types, plan_.shared_plans};
    const ColumnSet columns = get_available_columns(node);
    std::vector<ColumnId> output_columns(columns.begin(), columns.end());
    std::ranges::sort(output_columns);
    prune_plan(trial, std::move(output_columns));
    PlanNode root = distribute_plan(trial, std::move(trial.root), input_);
    double work = 0;
    visit_plan(root, [&](PlanNode& part) {
      const auto* scan = get_operator<ScanOperator>(part);
      if (scan != nullptr)
        work += kScannedRowWeight * input_.tables.at(scan->table_index).row_count;
      if (!get_operator<ProjectOperator>(part)) work += part.estimated_row_count;
    });
    const bool is_streamed = !is_blocking(node);
    return work >=
           root.estimated_row_count * (is_streamed ? kMinWorkPerJoinedRow : kMinWorkPerGroup);
  }

  void replace_copies(std::span<const Occurrence> copies) {
    const auto list_columns = [&](PlanNode& node) {
      std::vector<ColumnId> columns = make_canonical(plan_, node).columns;
      const ColumnSet available = get_available_columns(node);
      std::erase_if(columns, [&](ColumnId column_id) { return !available.contains(column_id); });
      return columns;
    };
    SharedPlan shared{*copies[0].node};
    shared.root.output_columns = list_columns(shared.root);
    for (const Occurrence& copy : copies) {
      SharedScanOperator scan{static_cast<uint32_t>(plan_.shared_plans.size()),
                              list_columns(*copy.node), shared.root.output_columns};
      copy.node->operation = std::move(scan);
      copy.node->children.clear();
    }
    // This invalidates pointers to the roots of other shared plans.
    plan_.shared_plans.push_back(std::move(shared));
  }

  QueryPlan& plan_;
  const OptimizerInput& input_;
  std::vector<PlanNode*> ancestors_;
  // Numbers the shapes by first appearance, so that the choice does not depend on hash seeds.
  absl::flat_hash_map<uint64_t, size_t> group_indexes_;
  std::map<size_t, std::vector<Occurrence>> candidates_;
  std::set<std::string> rejected_plans_;
};

void visit_shared_scans(PlanNode& root, absl::FunctionRef<void(SharedScanOperator&)> visit) {
  visit_plan(root, [&](PlanNode& node) {
    if (auto* scan = get_operator<SharedScanOperator>(node)) visit(*scan);
  });
}

void add_scanning_processes(QueryPlan& plan, PlanNode& node,
                            const std::vector<NodeIndex>& processes) {
  if (const auto* scan = get_operator<SharedScanOperator>(node)) {
    for (const NodeIndex process : processes) {
      append_unique(plan.shared_plans[scan->plan_index].processes, process);
    }
  }
  const auto* exchange = get_operator<ExchangeOperator>(node);
  for (PlanNode& child : node.children) {
    add_scanning_processes(plan, child, exchange != nullptr ? exchange->senders : processes);
  }
}

}  // namespace

void share_common_subplans(QueryPlan& plan, const OptimizerInput& input) {
  SubplanSharing sharing(plan, input);
  for (int attempt = 0; attempt < kMaxAttemptCount && sharing.consider_next_group();) ++attempt;
}

Subplan describe_shared_scan(SharedScanOperator scan, const Subplan& shared,
                             CardinalityEstimator& estimator) {
  absl::flat_hash_map<ColumnId, ColumnId> own_columns;
  for (size_t index = 0; index < scan.columns.size(); ++index) {
    own_columns[scan.source_columns[index]] = scan.columns[index];
    const ColumnEstimate estimate = estimator.get_column(scan.source_columns[index]);
    estimator.get_column(scan.columns[index]) = estimate;
  }
  // Drops the columns that the scan does not read, and returns their count.
  const auto rename_columns = [&](auto& columns) {
    const auto unread =
        std::ranges::remove_if(columns, [&](ColumnId id) { return !own_columns.contains(id); });
    const size_t unread_count = unread.size();
    columns.erase(unread.begin(), unread.end());
    for (ColumnId& column_id : columns) column_id = own_columns.at(column_id);
    return unread_count;
  };
  Subplan subplan = shared;
  subplan.node.operation = std::move(scan);
  auto& hash_keys = subplan.distribution.hash_keys;
  for (ColumnList& equal_columns : hash_keys) rename_columns(equal_columns);
  if (std::ranges::any_of(hash_keys, &ColumnList::empty)) hash_keys.clear();
  for (std::vector<ColumnId>& key : std::exchange(subplan.unique_keys, {})) {
    if (rename_columns(key) == 0) subplan.unique_keys.push_back(std::move(key));
  }
  return subplan;
}

void order_shared_plans(QueryPlan& plan) {
  std::vector<SharedPlan> unordered = std::exchange(plan.shared_plans, {});
  std::vector<std::optional<uint32_t>> new_indexes(unordered.size());
  const auto add_dependencies = [&](const auto& self, PlanNode& root) -> void {
    visit_shared_scans(root, [&](SharedScanOperator& scan) {
      std::optional<uint32_t>& new_index = new_indexes.at(scan.plan_index);
      if (!new_index) {
        self(self, unordered[scan.plan_index].root);
        new_index = plan.shared_plans.size();
        plan.shared_plans.push_back(std::move(unordered[scan.plan_index]));
      }
      scan.plan_index = *new_index;
    });
  };
  add_dependencies(add_dependencies, plan.root);
}

void prune_plan(QueryPlan& plan, std::vector<ColumnId> output_columns) {
  prune_columns(plan.root, std::move(output_columns));
  if (plan.shared_plans.empty()) return;
  order_shared_plans(plan);
  std::vector<std::vector<ColumnId>> read_columns(plan.shared_plans.size());
  const auto add_read_columns = [&](SharedScanOperator& scan) {
    for (const ColumnId column_id : scan.source_columns) {
      append_unique(read_columns[scan.plan_index], column_id);
    }
  };
  visit_shared_scans(plan.root, add_read_columns);
  for (size_t index = plan.shared_plans.size(); index-- > 0;) {
    prune_columns(plan.shared_plans[index].root, std::move(read_columns[index]));
    visit_shared_scans(plan.shared_plans[index].root, add_read_columns);
  }
  order_shared_plans(plan);
}

void place_shared_plans(QueryPlan& plan) {
  if (plan.shared_plans.empty()) return;
  add_scanning_processes(plan, plan.root, {kCoordinatorIndex});
  for (size_t index = plan.shared_plans.size(); index-- > 0;) {
    SharedPlan& shared = plan.shared_plans[index];
    std::ranges::sort(shared.processes);
    assign_receivers(shared.root, shared.processes);
    add_scanning_processes(plan, shared.root, shared.processes);
  }
}

}  // namespace mpp
