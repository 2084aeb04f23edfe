#include "planner/common_subplans.h"

#include <absl/hash/hash.h>

#include <map>
#include <set>

#include "common/serialization.h"
#include "planner/column_pruning.h"
#include "planner/physical_planner.h"
#include "planner/plan_tree.h"
#include "planner/predicates.h"
#include "planner/shared_plans.h"

namespace mpp {
namespace {

// Each attempt compares and plans subtrees, so this bounds the planning time.
constexpr int kMaxAttemptCount = 16;
// A subplan is shared only if each row that it stores saves at least this many rows of work in
// operators. The bound is higher for a join, whose rows are wider than groups and would otherwise
// be streamed without being stored.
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

}  // namespace

void share_common_subplans(QueryPlan& plan, const OptimizerInput& input) {
  SubplanSharing sharing(plan, input);
  for (int attempt = 0; attempt < kMaxAttemptCount && sharing.consider_next_group();) ++attempt;
}

}  // namespace mpp
