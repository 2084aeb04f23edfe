#pragma once

// An all-gather of small summaries when a query starts. Each data node sends its summary to one
// node, which returns all of them; that takes 2n messages, whereas an exchange takes n * n. The
// summaries depend only on the snapshot, the cache and the differences of copies, which
// themselves wait for no summary and no join. They provide:
//
// - Bounds filters: the bounds of a join's probe keys, applied below an exchange on its build side.
// - Cached remote filters: whether every node has a filter over the current rows of a dimension.
// - Cached broadcasts: the version of a table, and whether every node has a copy of that version.

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "common/integer_range.h"
#include "common/mutex.h"
#include "execution/join/join_table_cache.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

class SummaryExchange {
 public:
  struct BoundsFilter {
    const PlanNode* probe_scan = nullptr;
    ColumnId probe_column_id = 0;
    // The build key, as the exchange emits it.
    ColumnId column_id = 0;
    // Limits the work of finding the bounds.
    double max_probe_row_count = 0;
    IntegerRange bounds = kEmptyRange;
  };
  struct CachedFilter {
    // `content_id` is the fingerprint of all nodes' rows, or 0 if one of them has none.
    JoinTableCache::Key key;
    // Null unless every node has the filter for that content.
    std::shared_ptr<const KeyFilter> filter;
  };

  // Decides from the plan which summaries are needed, with the same result in every process.
  // Returns null if this process has no part in an all-gather. Adds the entries of
  // query.cached_broadcasts, which are complete once is_finished() is true. Precondition:
  // query.remote_filters is filled.
  static std::shared_ptr<SummaryExchange> create(QueryContext& query);

  // Registers `slice` as a reader of the differences of the bounds filters' scans, until the query
  // ends. Precondition: no task of the query has run.
  void add_difference_scans(const SliceContext& slice) const;

  // The root of a slice of its own.
  std::unique_ptr<PhysicalOperator> make_operator(const SliceContext& slice);

  // These return null if the exchange has no such filter. The object is complete, and constant,
  // once is_finished() is true.
  [[nodiscard]] const BoundsFilter* find_bounds_filter(uint32_t exchange_node_id) const;
  [[nodiscard]] const CachedFilter* find_cached_filter(uint32_t exchange_node_id) const;

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Calls `callback` now or later, with no lock held; never if the query fails first. Thread-safe.
  void run_when_finished(std::function<void()> callback);

 private:
  class Operator;

  void plan_cached_broadcasts(QueryContext& query, const PlanNode& node);
  void plan_subtree(const QueryContext& query, const PlanNode& node);
  void plan_bounds_filter(const PlanNode& join_node, size_t key_index);
  // Returns false unless the exchange has the same senders as all other chosen ones.
  bool add_participants(const ExchangeOperator& exchange);
  void finish();

  std::vector<NodeIndex> participants_;
  std::vector<NodeIndex> hub_candidates_;
  // By exchange node id; summaries list them in this order.
  std::map<uint32_t, BoundsFilter> bounds_filters_;
  std::map<uint32_t, CachedFilter> cached_filters_;
  std::vector<const PlanNode*> cached_broadcasts_;

  Mutex mutex_;
  std::atomic<bool> is_finished_ = false;
  std::vector<std::function<void()>> callbacks_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace mpp
