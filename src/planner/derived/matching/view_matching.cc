#include "planner/derived/matching/view_matching.h"

#include "planner/derived/matching/logical_cost.h"
#include "planner/derived/matching/view_substitution.h"

namespace mpp {
namespace {

// A comparison with a view is one unit of effort, and a substitution has these per scan and in
// addition. The number of ways to split a range into periods is exponential in that of the views.
constexpr size_t kScanEffort = 10;
constexpr size_t kSubstitutionEffort = 50;
// Beyond the first limit, partial periods read the tables. Beyond the second, all aggregations do.
constexpr size_t kMaxPeriodEffort = 20'000;
constexpr size_t kMaxEffort = 100'000;

struct Alternative {
  double cost = 0;
  PlanNode node;
  std::vector<DerivedTableId> view_ids;
};

// The logical cost ignores join filters, copies and sorted input, which favor the tables. A view
// with many rows must therefore halve it; see journal/derived-main-job.md.
double add_cost_margin(double view_cost) {
  constexpr double kNegligibleCost = 1e6;
  return view_cost + std::max(view_cost - kNegligibleCost, 0.0);
}

class ViewMatcher {
 public:
  ViewMatcher(QueryPlan& plan, OptimizerInput& input, const DerivedCandidates& candidates,
              DerivedTableReport& report, size_t& effort, size_t max_effort)
      : plan_(plan),
        input_(input),
        candidates_(candidates),
        report_(report),
        effort_(effort),
        max_effort_(max_effort) {}

  bool rewrite_tree(PlanNode& node) {
    bool is_changed = false;
    for (PlanNode& child : node.children) is_changed |= rewrite_tree(child);
    if (get_operator<AggregateOperator>(node) == nullptr) return is_changed;
    std::vector<DerivedTableId> view_ids;
    rewrite_aggregation(node, view_ids);
    for (const DerivedTableId id : view_ids) report_.record_use(id);
    report_.has_matched_view |= !view_ids.empty();
    return is_changed || !view_ids.empty();
  }

 private:
  // Appends the views that `node` then reads to `view_ids`.
  void rewrite_aggregation(PlanNode& node, std::vector<DerivedTableId>& view_ids) {
    const std::optional<QueryBlock> block = flatten_aggregation(plan_, node, candidates_.relations);
    if (!block) return;
    std::optional<Alternative> best;
    for (const ViewCandidate& view : candidates_.views) {
      std::optional<Alternative> alternative = plan_alternative(node, *block, view);
      if (alternative && (!best || alternative->cost < best->cost)) best = std::move(alternative);
    }
    if (!best || (!candidates_.is_forced &&
                  add_cost_margin(best->cost) >= estimate_logical_cost(plan_, input_, node)))
      return;
    node = std::move(best->node);
    std::ranges::copy(best->view_ids, std::back_inserter(view_ids));
  }

  [[nodiscard]] bool may_replace_inputs(const QueryBlock& block, const ViewCandidate& view) const {
    return std::ranges::all_of(block.inputs, [&](const BlockInput& input) {
      return input.relation_id == 0 ||
             candidates_.relations[input.get_table_index()].required_view_id.value_or(view.id) ==
                 view.id;
    });
  }

  std::optional<Alternative> plan_alternative(const PlanNode& node, const QueryBlock& block,
                                              const ViewCandidate& view) {
    if (!may_replace_inputs(block, view)) return std::nullopt;
    if (++effort_ > max_effort_) {
      report_.record_rejection(view.id, "the query has too many ways to read views");
      return std::nullopt;
    }
    std::string_view reason;
    std::optional<ViewMatch> match =
        match_block(plan_, block, *view.pattern, input_.tables, candidates_.relations, reason);
    if (match) reason = "another plan is estimated to be cheaper";
    if (!reason.empty()) report_.record_rejection(view.id, std::string(reason));
    if (!match) return std::nullopt;
    Alternative alternative{.view_ids = {view.id}};
    // EXPLAIN gives the reasons for the whole range, not those for a part of it.
    DerivedTableReport period_report;
    ViewMatcher period_matcher(plan_, input_, candidates_, period_report, effort_,
                               kMaxPeriodEffort);
    const size_t scan_count = input_.tables.size();
    SignedRows rows = view.bind_rows(plan_, input_);
    effort_ += kSubstitutionEffort + kScanEffort * (input_.tables.size() - scan_count);
    alternative.node =
        substitute_view(plan_, std::get<AggregateOperator>(node.operation), block,
                        std::move(*match), std::move(rows), [&](PlanNode& period) {
                          period_matcher.rewrite_aggregation(period, alternative.view_ids);
                        });
    alternative.cost = estimate_logical_cost(plan_, input_, alternative.node);
    return alternative;
  }

  QueryPlan& plan_;
  OptimizerInput& input_;
  const DerivedCandidates& candidates_;
  DerivedTableReport& report_;
  size_t& effort_;
  const size_t max_effort_;
};

}  // namespace

bool match_views(QueryPlan& plan, PlanNode& root, OptimizerInput& input,
                 const DerivedCandidates& candidates, DerivedTableReport& report) {
  return !candidates.views.empty() &&
         ViewMatcher(plan, input, candidates, report, report.matching_effort, kMaxEffort)
             .rewrite_tree(root);
}

}  // namespace mpp
