#pragma once

// Where the rows of a subplan are, and what it costs to move them.

#include <absl/container/inlined_vector.h>

#include <span>

#include "planner/optimizer_input.h"

namespace mpp {

using ColumnList = absl::InlinedVector<ColumnId, 4>;

enum class Locus : uint8_t {
  kPartitioned,  // Each row is on one data node.
  kReplicated,   // Every data node can compute all rows.
  kConstant,     // As kReplicated, and so can the coordinator.
  kSingle,       // All rows are on `node_index`, a placeholder or the coordinator.
};

struct Distribution {
  Locus locus = Locus::kPartitioned;
  NodeIndex node_index = 0;
  // For kPartitioned: one list per column of the hash key, with all columns that are known to equal
  // it. Empty if the rows are not distributed by a hash.
  absl::InlinedVector<ColumnList, 1> hash_keys;

  [[nodiscard]] bool is_partitioned() const { return locus == Locus::kPartitioned; }
  [[nodiscard]] bool is_on_coordinator() const {
    return locus == Locus::kSingle && node_index == kCoordinatorIndex;
  }
  // Returns whether rows that are equal in `columns` are on the same node.
  [[nodiscard]] bool is_grouped_by(std::span<const ColumnId> columns) const;
  // Returns whether these rows can all be computed wherever the rows of `other` are.
  [[nodiscard]] bool is_complete_at(const Distribution& other) const;
  bool operator==(const Distribution&) const = default;
};

Distribution make_single_distribution(NodeIndex node_index);
Distribution make_hash_distribution(std::span<const ColumnId> keys);

// A subplan with its exchanges.
struct Subplan {
  PlanNode node;
  Distribution distribution;
  // Sets of columns in which no two rows are equal.
  std::vector<std::vector<ColumnId>> unique_keys;
  // The row count before filters, which bounds the domain of a composite key.
  double domain_row_count = 1;

  [[nodiscard]] double get_row_count() const { return node.estimated_row_count; }
  [[nodiscard]] bool is_unique_in(std::span<const ColumnId> columns) const;
};

struct RowVolume {
  double row_count = 0;
  double row_bytes = 0;
};

// Costs are nanoseconds of the busiest process.
class CostModel {
 public:
  // The fixed cost of one stream, which sends at least an end marker. On virtual machines, one
  // message costs this much processor time on the sender and the receiver together.
  static constexpr double kStreamCost = 120'000;

  explicit CostModel(const OptimizerInput& input)
      : node_count_(input.node_count), options_(input.options) {}

  [[nodiscard]] double get_node_count() const { return node_count_; }
  [[nodiscard]] const OptimizerOptions& get_options() const { return options_; }

  // Returns the rows that one process holds.
  [[nodiscard]] double get_local_rows(double row_count, const Distribution& distribution) const {
    return distribution.is_partitioned() ? row_count / node_count_ : row_count;
  }
  [[nodiscard]] static double get_transfer_cost(RowVolume rows);
  [[nodiscard]] double get_repartition_cost(RowVolume rows, const Distribution& source) const;
  // The cost of making all rows available wherever the rows of `target` are.
  [[nodiscard]] double get_broadcast_cost(RowVolume rows, const Distribution& source,
                                          const Distribution& target) const;
  // Returns whether partitioned rows that must be brought together by key, and then processed, are
  // better sent to the coordinator than repartitioned.
  [[nodiscard]] bool is_gather_cheaper(RowVolume rows) const;
  [[nodiscard]] static double get_join_cost(double probe_rows, RowVolume build, double output_rows,
                                            bool has_keys);

 private:
  double node_count_;
  OptimizerOptions options_;
};

// Adds exchanges. Their receivers are set last, by assign_receivers(), because a replicated slice
// runs on as many nodes as its consumer needs.
class ExchangeBuilder {
 public:
  explicit ExchangeBuilder(uint32_t node_count)
      : single_node_(node_count == 1 ? kShardNodes : kAnyNode) {}

  // Does nothing if the rows are already there.
  void gather_to_coordinator(Subplan& subplan) const;
  void broadcast_rows(Subplan& subplan, const Distribution& target) const;
  // Without keys, the rows go to one data node.
  void repartition_rows(Subplan& subplan, std::span<const ColumnId> keys) const;
  // Makes a replicated subplan run on one node, for operators whose result depends on row order.
  void restrict_to_one_node(Subplan& subplan) const;

 private:
  void add_exchange(Subplan& subplan, ExchangeOperator exchange, Distribution result) const;

  // The placeholder for the slices that need only one data node.
  NodeIndex single_node_;
};

// Sets the receivers of every exchange below `node` that has none. `node` runs on `node_indexes`.
void assign_receivers(PlanNode& node, const std::vector<NodeIndex>& node_indexes);

}  // namespace mpp
