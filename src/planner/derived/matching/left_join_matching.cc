#include "planner/derived/matching/left_join_matching.h"

#include "planner/derived/matching/implication.h"
#include "planner/expression_constructors.h"
#include "planner/predicates.h"

namespace mpp {
namespace {

using Filters = std::vector<Expression>;

void append_converted(const ViewMapping& mapping, const Filters& filters, Filters& result) {
  for (const Expression& filter : filters) result.push_back(mapping.convert_to_pattern(filter));
}

// Returns what holds for a pair of rows that meets both arguments. Filter pushdown has added the
// same derived comparisons to the query's scans.
Filters list_facts(Filters conditions, const Filters& premises) {
  std::ranges::copy(premises, std::back_inserter(conditions));
  std::vector<const Expression*> facts;
  facts.reserve(conditions.size());
  for (const Expression& condition : conditions) facts.push_back(&condition);
  std::ranges::move(derive_constant_comparisons(facts), std::back_inserter(conditions));
  return conditions;
}

bool are_implied(const Filters& conclusions, const Filters& facts) {
  return std::ranges::all_of(
      conclusions, [&](const Expression& conclusion) { return is_implied(conclusion, facts); });
}

}  // namespace

bool match_left_joins(const QueryBlock& block, const ViewMapping& mapping,
                      std::span<const size_t> input_indexes, Filters& conjuncts) {
  const std::vector<PatternSource>& sources = mapping.get_pattern().sources;
  if (std::ranges::none_of(
          sources, [](const PatternSource& source) { return source.left_join.has_value(); }))
    return true;
  Filters premises;
  for (size_t index = 0; index < sources.size(); ++index) {
    if (!sources[index].left_join)
      append_converted(mapping, block.inputs[input_indexes[index]].filters, premises);
  }
  const Filters original_conjuncts = conjuncts;
  for (size_t index = 0; index < sources.size(); ++index) {
    const std::optional<ViewLeftJoin>& join = sources[index].left_join;
    if (!join) continue;
    const Filters view_facts = list_facts(join->conditions, premises);
    const BlockInput& input = block.inputs[input_indexes[index]];
    if (input.join_index) {
      Filters conditions;
      append_converted(mapping, block.joins[*input.join_index].expressions, conditions);
      append_converted(mapping, input.filters, conditions);
      if (!are_implied(conditions, view_facts) ||
          !are_implied(join->conditions, list_facts(conditions, premises)))
        return false;
      continue;
    }
    if (!are_implied(join->conditions, original_conjuncts)) return false;
    std::erase_if(conjuncts, [&](const Expression& conjunct) {
      return !contains_equivalent(premises, conjunct) && is_implied(conjunct, view_facts);
    });
    conjuncts.push_back(make_not(join->is_unmatched));
  }
  return true;
}

}  // namespace mpp
