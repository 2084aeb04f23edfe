#pragma once

// Join filters that cross an exchange. When a receiver starts, it sends the keys of a join build
// above it back to all senders, which wait for them and filter their scans by the union. If
// all senders have cached that union (summary_exchange.h), nothing is sent.

#include <memory>
#include <optional>
#include <vector>

#include "execution/exchange/summary_exchange.h"
#include "execution/pipeline/pipeline.h"

namespace mpp {

// Returns whether the senders of `exchange` may filter their rows. A consolidation and a cached
// broadcast must pass all rows, because the filter or join table that is built from them may be
// cached for other queries.
inline bool accepts_remote_filter(const ExchangeOperator* exchange) {
  return exchange != nullptr && exchange->kind != ExchangeKind::kConsolidate &&
         exchange->caching == BroadcastCaching::kNone;
}

// Fills query.remote_filters from the plan's estimates. Every process computes the same entries.
void plan_remote_filters(QueryContext& query);

// Does nothing if the exchange has no remote filter. Never blocks. A receiver that is closed
// without being read needs no rows.
void send_remote_filter(const SliceContext& slice, const PlanNode& exchange_node, bool needs_rows);

// Awaits the filters for the input of an exchange's sender, and emits no rows.
class RemoteFilterReceiver {
 public:
  static bool is_needed(const QueryContext& query, const PlanNode& exchange_node);

  RemoteFilterReceiver(const SliceContext& slice, const PlanNode& exchange_node);

  ReadResult read();
  // Precondition: read() has returned kFinished.
  [[nodiscard]] std::vector<JoinFilter> create_filters() const;

 private:
  // Returns null if all rows are needed.
  [[nodiscard]] std::shared_ptr<const KeyFilter> create_key_filter() const;

  const SliceContext& slice_;
  const PlanNode& exchange_node_;
  // Each is null if the exchange has no such filter.
  const RemoteFilter* remote_filter_ = nullptr;
  const SummaryExchange::BoundsFilter* bounds_filter_ = nullptr;
  const SummaryExchange::CachedFilter* cached_filter_ = nullptr;

  std::unique_ptr<StreamReceiver> stream_;
  std::vector<Vector> keys_;
  // The receivers that sent the keys of all their rows of the dimension.
  size_t complete_key_set_count_ = 0;
  bool are_all_rows_needed_ = false;
};

}  // namespace mpp
