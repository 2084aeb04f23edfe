#include "coordinator/advisor/view_selection.h"

#include "coordinator/advisor/hypothetical_views.h"
#include "coordinator/advisor/proposal_enumeration.h"
#include "coordinator/advisor/recoverable_step.h"
#include "planner/plan_tree.h"
#include "postgres/postgres_objects.h"

namespace mpp {
namespace {

constexpr double kDefaultByteFraction = 0.2;
// A view with more rows, relative to its largest table, gains too little for its maintenance.
constexpr double kMaxRowFraction = 0.25;
// A view counts for a group only if it saves this fraction of its cost on the tables.
constexpr double kMinGroupSaving = 0.1;
// The views of one aggregation that are matched, smallest first, and that are kept.
constexpr size_t kMaxMatchedCount = 32;
constexpr size_t kMaxKeptCount = 3;
constexpr size_t kMaxMergedCount = 200;
// For a group without a measured CPU time. A unit of cost is a scanned row.
constexpr double kDefaultMillisecondsPerCost = 2e-6;

struct Candidate {
  ViewAdvice advice;
  HypotheticalView hypothesis;
  // The groups that it speeds up by itself.
  std::vector<size_t> matched_indexes;
};

class ViewSelector {
 public:
  explicit ViewSelector(std::span<const StatementGroup> workload) : workload_(workload) {
    for (const StatementGroup& group : workload) {
      for (const BoundTable& table : group.samples[0].bound.tables)
        append_unique(table_oids_, table.named_oid);
    }
    const std::vector<HypotheticalView> existing_views = describe_existing_views(table_oids_);
    existing_view_count_ = existing_views.size();
    for (const StatementGroup& group : workload) {
      views_ = {};
      const double table_cost = table_costs_.emplace_back(estimate_group_cost(group, nullptr));
      views_ = existing_views;
      costs_.push_back(estimate_group_cost(group, nullptr));
      const double total_weight =
          group.cpu_milliseconds[0] / table_cost + group.cpu_milliseconds[1] / costs_.back();
      const double weight = total_weight > 0
                                ? total_weight / static_cast<double>(group.measured_count)
                                : kDefaultMillisecondsPerCost;
      milliseconds_per_cost_.push_back(weight * static_cast<double>(group.statement_ids.size()));
    }
  }

  std::vector<ViewAdvice> select_views(std::optional<double> max_bytes) {
    for (size_t index = 0; index < workload_.size(); ++index) {
      for (const Aggregation& aggregation : list_aggregations(workload_[index].samples[0].query))
        try_step([&] { add_candidates(index, aggregation); });
    }
    add_merged_candidates();
    for (Candidate& candidate : candidates_) {
      for (size_t index = 0; index < workload_.size(); ++index) {
        if (estimate_saving(index, candidate) > 0) candidate.matched_indexes.push_back(index);
      }
    }
    double free_bytes = max_bytes.value_or(0);
    for (const Oid table_oid : table_oids_) {
      if (!max_bytes)
        free_bytes += kDefaultByteFraction * SizeEstimator::measure_table_bytes(table_oid);
    }
    std::vector<Candidate*> chosen;
    do {
      chosen = choose_candidates(free_bytes);
    } while (exclude_superseded(chosen));
    std::vector<ViewAdvice> advice;
    advice.reserve(chosen.size());
    for (const Candidate* candidate : chosen) advice.push_back(candidate->advice);
    return advice;
  }

 private:
  // Appends the result to `views_`, after removing that of an earlier call.
  std::vector<Candidate*> choose_candidates(double free_bytes) {
    views_.resize(existing_view_count_);
    for (size_t index = 0; index < workload_.size(); ++index)
      costs_[index] = estimate_group_cost(workload_[index], nullptr);
    std::vector<Candidate*> chosen;
    while (Candidate* best = find_best_candidate(free_bytes)) {
      chosen.push_back(best);
      free_bytes -= best->advice.size.byte_count;
      views_.push_back(best->hypothesis);
      for (const size_t index : best->matched_indexes)
        costs_[index] = estimate_group_cost(workload_[index], nullptr);
    }
    return chosen;
  }

  // Sets `group_indexes`. A view can lose all its readers to those that were chosen after it.
  // Returns whether one has, and prevents it from being chosen again.
  bool exclude_superseded(std::span<Candidate* const> chosen) {
    for (Candidate* candidate : chosen) candidate->advice.group_indexes.clear();
    for (size_t index = 0; index < workload_.size(); ++index) {
      for (const StatementSample& sample : workload_[index].samples) {
        for (const size_t view_index : estimate_cost_with_views(sample, views_).used_indexes) {
          if (view_index >= existing_view_count_)
            append_unique(chosen[view_index - existing_view_count_]->advice.group_indexes, index);
        }
      }
    }
    const auto unused = std::ranges::find_if(
        chosen, [](const Candidate* candidate) { return candidate->advice.group_indexes.empty(); });
    if (unused != chosen.end()) (*unused)->matched_indexes.clear();
    return unused != chosen.end();
  }

  // Returns the mean cost with `views_` and `added_view`, which may be null. That is infinite
  // unless every sample reads `added_view`, so a view with a constant that varies is never chosen.
  double estimate_group_cost(const StatementGroup& group, const HypotheticalView* added_view) {
    std::vector<HypotheticalView> views = views_;
    if (added_view != nullptr) views.push_back(*added_view);
    double total = 0;
    for (const StatementSample& sample : group.samples) {
      const auto [cost, used_indexes] = estimate_cost_with_views(sample, views);
      if (added_view != nullptr && !used_indexes.contains(views_.size())) return INFINITY;
      total += cost;
    }
    return std::max(total / static_cast<double>(group.samples.size()), 1.0);
  }

  // In milliseconds.
  double estimate_saving(size_t group_index, const Candidate& candidate) {
    const double saving =
        costs_[group_index] - estimate_group_cost(workload_[group_index], &candidate.hypothesis);
    return saving < kMinGroupSaving * table_costs_[group_index]
               ? 0
               : saving * milliseconds_per_cost_[group_index];
  }

  std::optional<ViewAdvice> estimate_size(ViewProposal view) {
    const ViewSize size = sizes_.estimate_view_size(view);
    if (size.row_count > kMaxRowFraction * sizes_.estimate_table_row_count(view.tables[0].second))
      return std::nullopt;
    return ViewAdvice{std::move(view), size};
  }

  static std::optional<Candidate> define_candidate(ViewAdvice advice) {
    auto hypothesis = define_hypothetical_view(advice.view.format_select(), advice.size.row_count);
    if (!hypothesis) return std::nullopt;
    return Candidate{std::move(advice), std::move(*hypothesis)};
  }

  void keep_candidate(Candidate candidate) {
    if (kept_selects_.insert(candidate.advice.view.format_select()).second)
      candidates_.push_back(std::move(candidate));
  }

  void add_candidates(size_t group_index, const Aggregation& aggregation) {
    std::vector<ViewAdvice> proposals;
    for (ViewProposal& view : enumerate_proposals(aggregation, sizes_)) {
      if (auto advice = estimate_size(std::move(view))) proposals.push_back(std::move(*advice));
    }
    std::ranges::stable_sort(proposals, {},
                             [](const ViewAdvice& advice) { return advice.size.row_count; });
    proposals.resize(std::min(proposals.size(), kMaxMatchedCount));
    std::vector<Candidate> candidates;
    for (ViewAdvice& advice : proposals) {
      std::optional<Candidate> candidate = define_candidate(std::move(advice));
      if (!candidate) continue;
      candidate->advice.saved_milliseconds = estimate_saving(group_index, *candidate);
      if (candidate->advice.saved_milliseconds > 0) candidates.push_back(std::move(*candidate));
    }
    std::ranges::stable_sort(candidates, std::greater(), [](const Candidate& candidate) {
      return candidate.advice.saved_milliseconds;
    });
    candidates.resize(std::min(candidates.size(), kMaxKeptCount));
    for (Candidate& candidate : candidates) keep_candidate(std::move(candidate));
  }

  // Two views of the same join can be one, with the keys and aggregates of both.
  void add_merged_candidates() {
    const size_t max_count = candidates_.size() + kMaxMergedCount;
    for (size_t right = 1; right < candidates_.size() && candidates_.size() < max_count; ++right) {
      for (size_t left = 0; left < right; ++left) {
        ViewProposal view = candidates_[left].advice.view;
        const ViewAdvice& other = candidates_[right].advice;
        if (view.tables != other.view.tables || view.joins != other.view.joins) continue;
        for (const ProposedKey& key : other.view.keys) view.add_key(key);
        view.aggregates.insert(other.view.aggregates.begin(), other.view.aggregates.end());
        const double separate_row_count =
            candidates_[left].advice.size.row_count + other.size.row_count;
        if (kept_selects_.contains(view.format_select())) continue;
        std::optional<ViewAdvice> advice = estimate_size(std::move(view));
        if (!advice || advice->size.row_count > separate_row_count) continue;
        if (auto candidate = define_candidate(std::move(*advice)))
          keep_candidate(std::move(*candidate));
      }
    }
  }

  // A view that takes all free bytes must save twice as much as a very small one.
  Candidate* find_best_candidate(double free_bytes) {
    Candidate* best = nullptr;
    double best_score = 0;
    for (Candidate& candidate : candidates_) {
      ViewAdvice& advice = candidate.advice;
      if (advice.size.byte_count > free_bytes) continue;
      advice.saved_milliseconds = 0;
      for (const size_t index : candidate.matched_indexes)
        advice.saved_milliseconds += estimate_saving(index, candidate);
      const double score = advice.saved_milliseconds / (1 + advice.size.byte_count / free_bytes);
      if (score <= best_score) continue;
      best = &candidate;
      best_score = score;
    }
    return best;
  }

  const std::span<const StatementGroup> workload_;
  SizeEstimator sizes_;
  std::vector<Oid> table_oids_;
  // The existing views and the chosen ones.
  std::vector<HypotheticalView> views_;
  size_t existing_view_count_ = 0;
  // By group: the cost of one statement without views and with `views_`, and the time of all its
  // statements per unit of cost.
  std::vector<double> table_costs_;
  std::vector<double> costs_;
  std::vector<double> milliseconds_per_cost_;
  std::vector<Candidate> candidates_;
  std::set<std::string> kept_selects_;
};

}  // namespace

std::vector<ViewAdvice> select_views(std::span<const StatementGroup> workload,
                                     std::optional<double> max_bytes) {
  return ViewSelector(workload).select_views(max_bytes);
}

}  // namespace mpp
