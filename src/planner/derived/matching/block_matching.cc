#include "planner/derived/matching/block_matching.h"

#include "planner/derived/matching/implication.h"
#include "planner/derived/matching/left_join_matching.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

// Self joins multiply the assignments of sources to inputs.
constexpr int kMaxAssignmentStepCount = 256;

class BlockMatcher {
 public:
  BlockMatcher(const QueryPlan& plan, const QueryBlock& block, const ViewPattern& pattern,
               std::span<const TableInfo> tables, std::span<const ScannedRelation> relations)
      : plan_(plan), block_(block), pattern_(pattern), tables_(tables), relations_(relations) {}

  [[nodiscard]] std::string_view get_rejection_reason() const { return rejection_reason_; }

  // Tries each completion of `input_indexes_`.
  std::optional<ViewMatch> assign_sources() {
    if (input_indexes_.size() == pattern_.sources.size()) {
      ViewMatch match{ViewMapping(plan_, block_, pattern_, input_indexes_), input_indexes_};
      rejection_reason_ = complete_match(match);
      return rejection_reason_.empty() ? std::optional(std::move(match)) : std::nullopt;
    }
    const PatternSource& source = pattern_.sources[input_indexes_.size()];
    for (size_t index = 0; index < block_.inputs.size(); ++index) {
      const BlockInput& input = block_.inputs[index];
      if (input.relation_id != source.relation_id || (input.join_index && !source.left_join) ||
          contains(input_indexes_, index) || ++step_count_ > kMaxAssignmentStepCount) {
        continue;
      }
      input_indexes_.push_back(index);
      if (std::optional<ViewMatch> match = assign_sources()) return match;
      input_indexes_.pop_back();
    }
    return std::nullopt;
  }

 private:
  // Returns the reason for a rejection, or an empty string.
  std::string_view complete_match(ViewMatch& match) const {
    constexpr std::string_view kFilterReason = "a filter or join needs a column that is not a key";
    if (!match.mapping.has_view_joins()) return "the query lacks one of its join conditions";
    std::vector<std::vector<Expression>> rejoin_conditions;
    for (const size_t index : input_indexes_)
      rejoin_conditions.push_back(allow_rejoin(match, index));
    match.row_count = pattern_.columns[pattern_.row_count_index].reference;
    match.keys = block_.keys;
    if (!derive_expressions(match.mapping, match.keys))
      return "the query groups by a value that is not a key";
    for (const BlockAggregate& aggregate : block_.aggregates) {
      std::optional<DerivedAggregate> derived = derive_aggregate(match.mapping, aggregate);
      if (!derived) return "an aggregate cannot be computed from its columns";
      match.aggregates.push_back(std::move(*derived));
    }
    std::vector<Expression> conjuncts = partition_filters(match);
    for (const Expression& filter : pattern_.filters) {
      if (!is_implied(filter, conjuncts)) return "the query does not imply its filter";
    }
    if (!match_left_joins(block_, match.mapping, input_indexes_, conjuncts))
      return "the query has other conditions for one of its left joins";
    if (!derive_source_filters(match, conjuncts) ||
        !derive_expressions(match.mapping, match.filters)) {
      return kFilterReason;
    }
    for (size_t join_index = 0; join_index < block_.joins.size(); ++join_index) {
      const auto is_nullable_side = [&](size_t index) {
        return block_.inputs[index].join_index == join_index;
      };
      if (std::ranges::none_of(input_indexes_, is_nullable_side))
        match.joins.push_back(block_.joins[join_index]);
    }
    match.expansions = block_.expansions;
    for (auto* operators : {&match.joins, &match.expansions}) {
      for (RowWiseOperator& operation : *operators) {
        if (!derive_expressions(match.mapping, operation.expressions)) return kFilterReason;
      }
    }
    add_rejoins(match, rejoin_conditions);
    return {};
  }

  // The unique keys of a partition need not hold for its table.
  std::vector<Expression> allow_rejoin(ViewMatch& match, size_t input_index) const {
    const uint32_t table_index = block_.inputs[input_index].get_table_index();
    if (relations_[table_index].is_partition || block_.inputs[input_index].join_index) return {};
    return match.mapping.allow_rejoin(input_index, tables_[table_index].unique_keys);
  }

  void add_rejoins(ViewMatch& match, std::span<const std::vector<Expression>> conditions) const {
    for (size_t index = 0; index < input_indexes_.size(); ++index) {
      if (conditions[index].empty()) continue;
      const ColumnSet columns = get_available_columns(*block_.inputs[input_indexes_[index]].node);
      bool is_read = false;
      match.visit_expressions(
          [&](Expression& expression) { is_read |= reads_any(expression, columns); });
      if (!is_read) continue;
      match.rejoined_inputs.push_back(input_indexes_[index]);
      match.filters.insert(match.filters.begin(), conditions[index].begin(),
                           conditions[index].end());
    }
  }

  static bool derive_expressions(const ViewMapping& mapping, std::span<Expression> expressions) {
    for (Expression& expression : expressions) {
      auto derived = mapping.derive_from_keys(mapping.convert_to_pattern(std::move(expression)));
      if (!derived) return false;
      expression = std::move(*derived);
    }
    return true;
  }

  // Sets `source_filters` and `filters`. Returns the former in the pattern's columns.
  std::vector<Expression> partition_filters(ViewMatch& match) const {
    ColumnSet columns;
    for (const size_t index : input_indexes_) {
      const BlockInput& input = block_.inputs[index];
      for (const auto& [column_id, number] : input.columns) columns.insert(column_id);
      for (const auto& [column_id, value] : input.definitions) columns.insert(column_id);
      if (!input.join_index)
        std::ranges::copy(input.filters, std::back_inserter(match.source_filters));
    }
    for (const Expression& filter : block_.filters) {
      (reads_only(filter, columns) ? match.source_filters : match.filters).push_back(filter);
    }
    std::vector<Expression> conjuncts;
    conjuncts.reserve(match.source_filters.size());
    for (const Expression& filter : match.source_filters) {
      conjuncts.push_back(match.mapping.convert_to_pattern(filter));
    }
    return conjuncts;
  }

  [[nodiscard]] bool holds_in_view(const Expression& filter) const {
    const bool is_view_join = is_column_equality(filter) &&
                              filter.arguments[0].column_id == filter.arguments[1].column_id &&
                              pattern_.joined_columns.contains(filter.arguments[0].column_id);
    return is_view_join || is_implied(filter, pattern_.filters);
  }

  bool derive_source_filters(ViewMatch& match, std::span<const Expression> conjuncts) const {
    std::vector<Expression> underived;
    for (const Expression& filter : conjuncts) {
      if (holds_in_view(filter)) continue;
      std::optional<Expression> derived = match.mapping.derive_from_keys(filter);
      if (!derived) {
        underived.push_back(filter);
        continue;
      }
      const bool reads_rejoined_input = has_subexpression(*derived, [](const Expression& part) {
        return part.kind == ExpressionKind::kColumn && !is_stored_column(part.column_id);
      });
      (reads_rejoined_input ? match.filters : match.view_filters).push_back(std::move(*derived));
    }
    return underived.empty() || std::ranges::any_of(pattern_.grains, [&](const DateGrain& grain) {
             const auto is_bound = [&](const Expression& filter) {
               return grain.find_bound(filter).has_value();
             };
             return std::ranges::all_of(underived, is_bound) &&
                    split_range(match, grain, conjuncts);
           });
  }

  // Restricts the view to the whole periods within the bounds among `conjuncts`. Returns false,
  // with no effect, if there is none.
  static bool split_range(ViewMatch& match, const DateGrain& grain,
                          std::span<const Expression> conjuncts) {
    std::optional<TimeBound> lower;
    std::optional<TimeBound> upper;
    for (const Expression& filter : conjuncts) {
      const std::optional<TimeBound> bound = grain.find_bound(filter);
      if (!bound) continue;
      std::optional<TimeBound>& tightest = bound->is_lower ? lower : upper;
      if (!tightest || (bound->time > tightest->time) == bound->is_lower) tightest = bound;
    }
    if (lower && upper && grain.align_bound(*lower).time >= grain.align_bound(*upper).time)
      return false;
    std::vector<Expression> key_filters;
    std::vector<Expression> period_filters;
    for (const std::optional<TimeBound>& bound : {lower, upper}) {
      if (!bound) continue;
      const TimeBound aligned = grain.align_bound(*bound);
      key_filters.push_back(grain.make_key_filter(aligned));
      if (aligned.time == bound->time) continue;
      const std::optional<Expression> rest =
          grain.make_source_filter({!aligned.is_lower, aligned.time});
      if (!rest) return false;
      period_filters.push_back(match.mapping.convert_to_query(*rest));
    }
    std::ranges::move(key_filters, std::back_inserter(match.view_filters));
    match.partial_period_filters = std::move(period_filters);
    return true;
  }

  const QueryPlan& plan_;
  const QueryBlock& block_;
  const ViewPattern& pattern_;
  const std::span<const TableInfo> tables_;
  const std::span<const ScannedRelation> relations_;
  // The inputs of the first sources.
  std::vector<size_t> input_indexes_;
  int step_count_ = 0;
  std::string_view rejection_reason_;
};

}  // namespace

void ViewMatch::visit_expressions(absl::FunctionRef<void(Expression&)> visit) {
  const auto visit_list = [&](std::vector<Expression>& list) {
    std::ranges::for_each(list, visit);
  };
  for (RowWiseOperator& join : joins) visit_list(join.expressions);
  for (RowWiseOperator& expansion : expansions) visit_list(expansion.expressions);
  visit_list(filters);
  visit_list(keys);
  visit(row_count);
  for (auto& [terms, selection, is_stored_selection] : aggregates) {
    if (selection) {
      visit(*selection->argument);
      visit_list(selection->filters);
    }
    for (SignedTerm& term : terms) {
      visit_list(term.filters);
      visit_list(term.sum_filters);
      visit(term.count);
      if (term.sum) visit(*term.sum);
      if (term.nan_count) visit(*term.nan_count);
      if (term.scale_class) visit(*term.scale_class);
    }
  }
}

std::optional<ViewMatch> match_block(const QueryPlan& plan, const QueryBlock& block,
                                     const ViewPattern& pattern, std::span<const TableInfo> tables,
                                     std::span<const ScannedRelation> relations,
                                     std::string_view& rejection_reason) {
  BlockMatcher matcher(plan, block, pattern, tables, relations);
  std::optional<ViewMatch> match = matcher.assign_sources();
  rejection_reason = matcher.get_rejection_reason();
  return match;
}

}  // namespace mpp
