#include "planner/distribution.h"

#include "planner/plan_tree.h"

namespace mpp {
namespace {

// Encoding, decoding and the network, at about 200 MB/s per node.
constexpr double kTransferRowCost = 6;
constexpr double kTransferByteCost = 5;
constexpr double kGroupRowCost = 20;
constexpr double kBuildRowCost = 6;
constexpr double kBuildByteCost = 0.5;
constexpr double kProbeRowCost = 1.5;
constexpr double kCacheMissCost = 5;
constexpr double kCachedBuildRowCount = 200'000;
constexpr double kOutputRowCost = 1.5;
constexpr double kPairCost = 2;

}  // namespace

bool Distribution::is_grouped_by(std::span<const ColumnId> columns) const {
  if (!is_partitioned()) return true;
  return !hash_keys.empty() && std::ranges::all_of(hash_keys, [&](const ColumnList& equal_columns) {
    return std::ranges::find_first_of(equal_columns, columns) != equal_columns.end();
  });
}

bool Distribution::is_complete_at(const Distribution& other) const {
  switch (locus) {
    case Locus::kConstant:
      return true;
    case Locus::kReplicated:
      return other.locus != Locus::kConstant && !other.is_on_coordinator();
    case Locus::kSingle:
      return other == *this;
    default:
      return false;
  }
}

Distribution make_single_distribution(NodeIndex node_index) { return {Locus::kSingle, node_index}; }

Distribution make_hash_distribution(std::span<const ColumnId> keys) {
  Distribution distribution;
  for (const ColumnId key : keys) distribution.hash_keys.push_back({key});
  return distribution;
}

bool Subplan::is_unique_in(std::span<const ColumnId> columns) const {
  return std::ranges::any_of(unique_keys,
                             [&](const auto& key) { return contains_all(columns, key); });
}

double CostModel::get_transfer_cost(RowVolume rows) {
  return rows.row_count * (kTransferRowCost + kTransferByteCost * rows.row_bytes);
}

double CostModel::get_repartition_cost(RowVolume rows, const Distribution& source) const {
  return get_transfer_cost({get_local_rows(rows.row_count, source), rows.row_bytes}) +
         kStreamCost * node_count_;
}

double CostModel::get_broadcast_cost(RowVolume rows, const Distribution& source,
                                     const Distribution& target) const {
  if (source.is_complete_at(target)) return 0;
  const double copy_count = target.locus == Locus::kSingle ? 1 : node_count_;
  const double sender_count = source.is_partitioned() ? node_count_ : 1;
  // A sender encodes its rows once, so further copies cost less than the first.
  return get_transfer_cost(rows) * std::max(1.0, copy_count / sender_count / 2) +
         kStreamCost * std::max(copy_count, sender_count) * (copy_count == 1 ? 0.25 : 1);
}

bool CostModel::is_gather_cheaper(RowVolume rows) const {
  // A gather is chosen only to save the fixed cost of a repartition's streams. All queries share
  // the coordinator, so it must not take on work that grows with the data. Its work is weighted by
  // this factor because it usually has more cores than a data node.
  constexpr double kCoordinatorWeight = 0.25;
  return !options_.avoids_gathers &&
         (get_transfer_cost(rows) + kGroupRowCost * rows.row_count) * kCoordinatorWeight <
             kStreamCost * node_count_;
}

double CostModel::get_join_cost(double probe_rows, RowVolume build, double output_rows,
                                bool has_keys) {
  const double miss_cost =
      kCacheMissCost * build.row_count / (build.row_count + kCachedBuildRowCount);
  const double probe_cost = has_keys ? kProbeRowCost + miss_cost : kPairCost * build.row_count;
  return build.row_count * (kBuildRowCost + miss_cost + kBuildByteCost * build.row_bytes) +
         probe_rows * probe_cost + output_rows * kOutputRowCost;
}

void ExchangeBuilder::add_exchange(Subplan& subplan, ExchangeOperator exchange,
                                   Distribution result) const {
  restrict_to_one_node(subplan);
  exchange.senders = {subplan.distribution.is_partitioned() ? kShardNodes
                                                            : subplan.distribution.node_index};
  subplan.node = make_node(std::move(exchange), std::move(subplan.node));
  subplan.distribution = std::move(result);
}

void ExchangeBuilder::gather_to_coordinator(Subplan& subplan) const {
  const Distribution coordinator = make_single_distribution(kCoordinatorIndex);
  broadcast_rows(subplan, coordinator);
  subplan.distribution = coordinator;
}

void ExchangeBuilder::broadcast_rows(Subplan& subplan, const Distribution& target) const {
  if (subplan.distribution.is_complete_at(target)) return;
  if (target.locus == Locus::kSingle) {
    add_exchange(subplan, {ExchangeKind::kGather}, target);
  } else {
    add_exchange(subplan, {ExchangeKind::kBroadcast}, {Locus::kReplicated});
  }
}

void ExchangeBuilder::repartition_rows(Subplan& subplan, std::span<const ColumnId> keys) const {
  add_exchange(subplan, {ExchangeKind::kRepartition, {keys.begin(), keys.end()}},
               make_hash_distribution(keys));
}

void ExchangeBuilder::restrict_to_one_node(Subplan& subplan) const {
  if (subplan.distribution.locus == Locus::kConstant) {
    subplan.distribution = make_single_distribution(kCoordinatorIndex);
  } else if (subplan.distribution.locus == Locus::kReplicated) {
    subplan.distribution = make_single_distribution(single_node_);
  }
}

void assign_receivers(PlanNode& node, const std::vector<NodeIndex>& node_indexes) {
  auto* exchange = get_operator<ExchangeOperator>(node);
  if (exchange != nullptr && exchange->receivers.empty()) exchange->receivers = node_indexes;
  for (PlanNode& child : node.children) {
    assign_receivers(child, exchange != nullptr ? exchange->senders : node_indexes);
  }
}

}  // namespace mpp
