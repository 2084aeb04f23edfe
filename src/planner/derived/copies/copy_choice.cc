#include "planner/derived/copies/copy_choice.h"

#include <numeric>

#include "planner/cardinality.h"
#include "planner/physical_planner.h"
#include "planner/predicates.h"
#include "planner/shared_plans.h"

namespace mpp {
namespace {

// A reference is a subtree that reads a table: a scan, or an append of the scans of its partitions.
// These are the ways to read one; an option without a copy stands for the table itself.
using Options = std::vector<CopyRead>;
// The index of an option for each reference.
using Choice = std::vector<size_t>;

const ScanOperator& get_first_scan(const PlanNode& reference) {
  return std::get<ScanOperator>(
      (reference.children.empty() ? reference : reference.children[0]).operation);
}

const CopiedTable* find_source(const PlanNode& node, std::span<const CopyCandidate> copies) {
  const auto* scan = std::get_if<ScanOperator>(&node.operation);
  if (scan == nullptr || scan->sample_fraction < 1) return nullptr;
  for (const CopyCandidate& copy : copies) {
    if (const auto entry = copy.sources.find(scan->table_index); entry != copy.sources.end())
      return &entry->second;
  }
  return nullptr;
}

bool is_reference(const PlanNode& node, std::span<const CopyCandidate> copies) {
  const bool is_append =
      std::holds_alternative<AppendOperator>(node.operation) && node.children.size() > 1;
  const std::span<const PlanNode> scans =
      is_append ? std::span(node.children) : std::span(&node, 1);
  const CopiedTable* first = find_source(scans.front(), copies);
  return std::ranges::all_of(scans, [&](const PlanNode& scan) {
    const CopiedTable* source = find_source(scan, copies);
    return source != nullptr && source->reference_id == first->reference_id &&
           source->reference_scan_count == scans.size();
  });
}

std::vector<PlanNode*> list_references(QueryPlan& plan, std::span<const CopyCandidate> copies) {
  std::vector<PlanNode*> references;
  visit_roots(plan, [&](PlanNode& root) {
    visit_plan(root, [&](PlanNode& node) {
      if (is_reference(node, copies)) references.push_back(&node);
    });
  });
  return references;
}

// Replaces an append of partition scans, which all have the same filters, by the one with the most
// rows. Only a copy may then be read for it.
void merge_partition_scans(PlanNode& node, const QueryPlan& plan, OptimizerInput& input) {
  CardinalityEstimator estimator(plan, input);
  std::vector<double> row_counts;
  for (const PlanNode& child : node.children)
    row_counts.push_back(estimator.describe_scan(get_first_scan(child)));
  const size_t child_index = std::ranges::max_element(row_counts) - row_counts.begin();
  PlanNode scan = std::move(node.children[child_index]);
  TableInfo& table = input.tables[get_first_scan(scan).table_index];
  table.row_count *= std::reduce(row_counts.begin(), row_counts.end()) / row_counts[child_index];
  table.unique_keys.clear();
  const auto& append = std::get<AppendOperator>(node.operation);
  ColumnMap columns;
  for (size_t index = 0; index < append.columns.size(); ++index) {
    columns[append.child_columns[child_index][index]] = append.columns[index];
  }
  rename_columns(scan, columns);
  scan.output_columns = node.output_columns;
  node = std::move(scan);
}

class CopySearch {
 public:
  CopySearch(QueryPlan& plan, const OptimizerInput& input, const DerivedCandidates& candidates,
             DerivedTableReport& report)
      : plan_(plan), input_(input), candidates_(candidates) {
    for (const CopyCandidate& copy : candidates.copies) {
      report.record_rejection(copy.id, "the plan has no scan that it can replace");
    }
    for (const PlanNode* reference : list_references(plan, candidates.copies)) {
      options_.push_back(list_options(*reference, report));
    }
  }

  // Starts with no copy or with a copy for each reference, since a join may need two of them. Then
  // changes one reference at a time.
  Choice find_best_choice() {
    Choice best(options_.size());
    const auto try_choice = [&](const Choice& choice) {
      if (choice != best && get_cost(choice) < get_cost(best)) best = choice;
    };
    Choice last_options;
    for (const Options& options : options_) last_options.push_back(options.size() - 1);
    try_choice(last_options);
    for (size_t index = 0; index < options_.size() && costs_.size() < kMaxTrialCount; ++index) {
      Choice choice = best;
      for (choice[index] = 0; choice[index] < options_[index].size(); ++choice[index])
        try_choice(choice);
    }
    return best;
  }

  std::vector<CopyRead> apply_choice(const Choice& choice, QueryPlan& plan,
                                     OptimizerInput& input) const {
    std::vector<CopyRead> reads;
    const std::vector<PlanNode*> references = list_references(plan, candidates_.copies);
    for (size_t index = 0; index < references.size(); ++index) {
      const CopyRead& read = options_[index][choice[index]];
      if (read.copy == nullptr) continue;
      PlanNode& node = *references[index];
      if (!node.children.empty() && !read.is_lookup) merge_partition_scans(node, plan, input);
      visit_plan(node, [&](PlanNode& part) {
        if (auto* scan = get_operator<ScanOperator>(part))
          scan->difference = ScanDifference{static_cast<uint32_t>(reads.size())};
      });
      input.copy_keys.push_back(read.is_lookup
                                    ? std::vector<ColumnNumber>()
                                    : list_key_columns(*read.copy, get_first_scan(node)));
      reads.push_back(read);
    }
    return reads;
  }

 private:
  static constexpr size_t kMaxTrialCount = 16;

  Options list_options(const PlanNode& reference, DerivedTableReport& report) const {
    const ScanOperator& scan = get_first_scan(reference);
    Options options;
    for (const CopyCandidate& copy : candidates_.copies) {
      if (!copy.sources.contains(scan.table_index)) continue;
      const auto is_copied = [&](const ScanColumn& column) {
        return find_copy_column(copy, scan, column).has_value();
      };
      const CopyRead read{&copy, !std::ranges::all_of(scan.columns, is_copied)};
      if (std::ranges::any_of(scan.columns, [](const ScanColumn& column) {
            return column.schema.column_number < 0;
          })) {
        report.record_rejection(copy.id, "the statement locks rows or reads a system column");
      } else if (read.is_lookup && !can_look_up(copy, scan)) {
        report.record_rejection(copy.id, "it lacks a column");
      } else {
        report.record_rejection(copy.id, "another plan is cheaper");
        if (candidates_.is_forced || may_reduce_cost(read, reference)) options.push_back(read);
      }
    }
    if (options.empty() || !candidates_.is_forced) options.insert(options.begin(), CopyRead{});
    return options;
  }

  static bool can_look_up(const CopyCandidate& copy, const ScanOperator& scan) {
    const ScanOperator lookup = make_lookup_scan(copy, scan);
    return std::ranges::any_of(lookup.columns, [&](const ScanColumn& column) {
      return find_copy_column(copy, scan, column) == 0U &&
             std::ranges::any_of(lookup.filters, [&](const Expression& filter) {
               return is_constant_comparison(filter) &&
                      filter.arguments[0].column_id == column.column_id;
             });
    });
  }

  // Spares a trial if the copy can save neither an exchange nor a part of the scan.
  [[nodiscard]] bool may_reduce_cost(const CopyRead& read, const PlanNode& reference) const {
    // Of sending a row, and of joining or grouping it twice.
    constexpr double kMaxSavedRowCost = 200;
    if (!reference.children.empty()) return true;
    const ScanOperator& scan = get_first_scan(reference);
    const TableInfo& table = input_.tables.at(scan.table_index);
    size_t emitted_key_count = 0;
    // The filter of a join on this column would let the scan skip row groups.
    bool is_new_sort_column_emitted = false;
    for (const ScanColumn& column : scan.columns) {
      const std::optional<size_t> index = find_copy_column(*read.copy, scan, column);
      if (!index || !contains(reference.output_columns, column.column_id)) continue;
      emitted_key_count += *index < read.copy->key_column_count ? 1 : 0;
      is_new_sort_column_emitted |=
          !read.copy->sort_indexes.empty() && read.copy->sort_indexes.front() == *index &&
          (table.sort_columns.empty() || table.sort_columns.front() != column.schema.column_number);
    }
    const bool may_save_exchange =
        input_.node_count > 1 && emitted_key_count == read.copy->key_column_count;
    return (!read.is_lookup && (may_save_exchange || is_new_sort_column_emitted) &&
            table.row_count * kMaxSavedRowCost > estimate_difference_cost(input_)) ||
           estimate_copy_read_cost(read, scan, {}, plan_, input_) <
               estimate_scan(scan, describe_table_layout(scan, table), {}, plan_, input_).cost;
  }

  double get_cost(const Choice& choice) {
    const auto [entry, is_new] = costs_.try_emplace(choice);
    if (is_new) entry->second = estimate_cost(choice);
    return entry->second;
  }

  [[nodiscard]] double estimate_cost(const Choice& choice) const {
    QueryPlan plan = plan_;
    OptimizerInput input = input_;
    input.options.is_only_explained = true;
    const std::vector<CopyRead> reads = apply_choice(choice, plan, input);
    plan.root = distribute_plan(plan, std::move(plan.root), input);
    prune_plan(plan, plan_.root.output_columns);
    distribute_shared_plans(plan);
    return estimate_plan_cost(
        plan, input, [&](const PlanNode& node, std::span<const JoinFilterEstimate> filters) {
          const auto& scan = std::get<ScanOperator>(node.operation);
          if (scan.difference)
            return estimate_copy_read_cost(reads[scan.difference->plan_index], scan, filters, plan,
                                           input);
          // The scans of other tables cost about the same in all plans.
          if (find_source(node, candidates_.copies) == nullptr) return 0.0;
          return estimate_scan(scan, describe_table_layout(scan, input.tables[scan.table_index]),
                               filters, plan, input)
              .cost;
        });
  }

  const QueryPlan& plan_;
  const OptimizerInput& input_;
  const DerivedCandidates& candidates_;
  // In the order of list_references().
  std::vector<Options> options_;
  std::map<Choice, double> costs_;
};

}  // namespace

std::vector<CopyRead> choose_copies(QueryPlan& plan, OptimizerInput& input,
                                    const DerivedCandidates& candidates,
                                    DerivedTableReport& report) {
  if (candidates.copies.empty()) return {};
  CopySearch search(plan, input, candidates, report);
  return search.apply_choice(search.find_best_choice(), plan, input);
}

}  // namespace mpp
