#include "planner/derived/copies/copy_attachment.h"

#include "execution/pipeline/columns.h"
#include "planner/expression_constructors.h"
#include "planner/node_placeholders.h"
#include "planner/predicates.h"
#include "planner/scan_distribution.h"

namespace mpp {
namespace {

// Only for EXPLAIN and admission control.
constexpr double kAssumedDifferenceRowCount = 1000;
// With fewer nodes, a direct exchange has hardly more streams than two through one node.
constexpr uint32_t kMinRelayedNodeCount = 4;
// The rows of all senders that pass through one node.
constexpr double kMaxRelayedRowCount = 1e6;
// With a difference above this fraction of the table, reading the table itself is faster.
constexpr double kMaxDifferenceFraction = 0.1;
// A node indexes its part of a difference without yielding.
constexpr double kMaxDifferenceRowsPerNode = 2e6;

class CopyAttachment {
 public:
  CopyAttachment(QueryPlan& plan, const OptimizerInput& input, std::span<const CopyRead> reads,
                 DerivedTableReport& report)
      : plan_(plan), input_(input), reads_(reads), report_(report) {}

  void attach_all() {
    for (SharedPlan& shared : plan_.shared_plans) attach_subtree(shared.root, shared.processes);
    attach_subtree(plan_.root, {kCoordinatorIndex});
    // The differences scan no shared plan, so they come first.
    visit_roots(plan_, [&](PlanNode& root) {
      visit_plan(root, [&](PlanNode& node) {
        if (auto* scan = get_operator<SharedScanOperator>(node))
          scan->plan_index += differences_.size();
      });
    });
    plan_.shared_plans.insert(plan_.shared_plans.begin(),
                              std::make_move_iterator(differences_.begin()),
                              std::make_move_iterator(differences_.end()));
  }

 private:
  // `processes` run `node`.
  void attach_subtree(PlanNode& node, const std::vector<NodeIndex>& processes) {
    const auto* exchange = get_operator<ExchangeOperator>(node);
    for (PlanNode& child : node.children)
      attach_subtree(child, exchange != nullptr ? exchange->senders : processes);
    auto* scan = get_operator<ScanOperator>(node);
    if (scan == nullptr || !scan->difference) return;
    const CopyRead& read = reads_[scan->difference->plan_index];
    report_.record_use(read.copy->id);
    scan->difference.reset();
    if (read.is_lookup) {
      add_lookup(node, *read.copy, processes);
    } else {
      *scan = make_copy_scan(*scan, *read.copy, processes);
    }
  }

  // Returns the id of the column of `scan` with the number of `schema`, which is added if
  // necessary.
  ColumnId require_column(ScanOperator& scan, const ColumnSchema& schema) {
    for (const ScanColumn& column : scan.columns) {
      if (column.schema.column_number == schema.column_number) return column.column_id;
    }
    return scan.columns.emplace_back(plan_.add_column(schema.type), schema).column_id;
  }

  ScanOperator make_copy_scan(const ScanOperator& source_scan, const CopyCandidate& copy,
                              const std::vector<NodeIndex>& processes) {
    const std::vector<ScanColumn>& stored_columns = copy.stored_scan.columns;
    ScanOperator scan{.storage_id = copy.stored_scan.storage_id,
                      .table_index = copy.stored_scan.table_index,
                      .filters = source_scan.filters};
    for (const ScanColumn& column : source_scan.columns) {
      scan.columns.push_back(
          {column.column_id,
           stored_columns[find_copy_column(copy, source_scan, column).value()].schema});
    }
    ScanDifference difference{static_cast<uint32_t>(differences_.size())};
    for (const size_t index : copy.identity_indexes) {
      difference.identity_columns.push_back(require_column(scan, stored_columns[index].schema));
    }
    const double table_row_count =
        std::max(input_.tables.at(source_scan.table_index).row_count, copy.source_row_count);
    differences_.push_back({make_difference(scan, copy, processes, table_row_count), processes});
    scan.difference = std::move(difference);
    return scan;
  }

  // Emits the columns of `stored_scan` and the sign. A filter that can fail must not see deleted
  // rows.
  PlanNode make_change_scan(const ScanOperator& stored_scan, const ScanOperator& prototype,
                            double row_count) {
    ScanOperator scan = prototype;
    scan.columns.clear();
    ColumnMap columns;
    for (const auto& [column_id, schema] : stored_scan.columns) {
      columns[column_id] = require_column(scan, prototype.columns[schema.column_number - 1].schema);
    }
    require_column(scan, {kChangeSignColumn, kInt64Type});
    std::ranges::copy_if(stored_scan.filters, std::back_inserter(scan.filters), is_movable_filter);
    for (Expression& filter : scan.filters) rename_columns(filter, columns);
    PlanNode node{.operation = std::move(scan), .estimated_row_count = row_count};
    node.output_columns = get_defined_columns(node.operation);
    return node;
  }

  PlanNode make_change_scans(const ScanOperator& stored_scan, const CopyCandidate& copy) {
    std::vector<PlanNode> scans;
    AppendOperator append;
    // Admission counts these rows, which the scans read whatever their filters.
    const double row_count =
        std::max(kAssumedDifferenceRowCount,
                 copy.pending_row_count / static_cast<double>(copy.change_scans.size()));
    for (const ScanOperator& prototype : copy.change_scans) {
      append.child_columns.push_back(
          scans.emplace_back(make_change_scan(stored_scan, prototype, row_count)).output_columns);
    }
    if (scans.size() == 1) return std::move(scans.front());
    for (const ColumnId column_id : append.child_columns.front()) {
      append.columns.push_back(plan_.add_column(plan_.column_types[column_id]));
    }
    return {.operation = append,
            .children = std::move(scans),
            .output_columns = append.columns,
            .estimated_row_count = kAssumedDifferenceRowCount};
  }

  PlanNode make_difference(ScanOperator stored_scan, const CopyCandidate& copy,
                           const std::vector<NodeIndex>& processes, double table_row_count) {
    const auto column_count = std::ssize(stored_scan.columns);
    std::vector<ColumnId> keys;
    for (const ScanColumn& key : std::span(copy.stored_scan.columns).first(copy.key_column_count)) {
      keys.push_back(require_column(stored_scan, key.schema));
    }
    PlanNode root = make_change_scans(stored_scan, copy);
    const std::vector<ColumnId> stored_columns = get_defined_columns(stored_scan);
    for (ColumnId& key : keys) key = root.output_columns[find_column_index(stored_columns, key)];
    const ScanOperator& first_scan = copy.change_scans.front();
    const std::optional<LogSelection>& logged = first_scan.versions.log_selection;
    // The receivers read the log themselves if there is only one, or if it has no rows.
    if (!logged || (logged->row_count > 0 && count_processes(plan_, processes) > 1)) {
      root = move_rows(std::move(root),
                       {.kind = ExchangeKind::kRepartition,
                        .keys = std::move(keys),
                        .senders = {logged || first_scan.is_replicated ? kAnyNode : kShardNodes},
                        .receivers = processes},
                       table_row_count);
    }
    root.output_columns.erase(root.output_columns.begin() + column_count,
                              root.output_columns.end() - 1);
    return root;
  }

  [[nodiscard]] PlanNode add_exchange(PlanNode child, ExchangeOperator exchange) const {
    exchange.is_for_copy = true;
    exchange.receiver_memory_bytes = input_.node_memory_bytes;
    std::vector<ColumnId> columns = child.output_columns;
    PlanNode node = make_node(std::move(exchange), std::move(child));
    node.output_columns = std::move(columns);
    return node;
  }

  // Adds `exchange`, or two exchanges with the same effect and fewer streams.
  PlanNode move_rows(PlanNode node, ExchangeOperator exchange, double table_row_count) {
    if (input_.node_count == 1) return node;
    const double sender_count = count_processes(plan_, exchange.senders);
    // The filters of a scan that runs on one node fix the key, so all changed rows belong there.
    if (count_processes(plan_, exchange.receivers) == 1) {
      exchange.kind = ExchangeKind::kGather;
      exchange.keys.clear();
    } else if (sender_count >= kMinRelayedNodeCount && !input_.options.avoids_relayed_differences) {
      if (!relay_node_) relay_node_ = add_node_group(plan_, {.node_count = 1});
      node = add_exchange(
          std::move(node),
          {.senders = std::exchange(exchange.senders, {*relay_node_}),
           .receivers = {*relay_node_},
           .max_row_count = static_cast<uint64_t>(kMaxRelayedRowCount / sender_count)});
      return add_exchange(std::move(node), std::move(exchange));
    }
    exchange.max_row_count = static_cast<uint64_t>(std::min(
        std::max(kMaxDifferenceFraction * table_row_count, kMaxRelayedRowCount) / sender_count,
        kMaxDifferenceRowsPerNode));
    return add_exchange(std::move(node), std::move(exchange));
  }

  // Joins the scan `node` with the identities that the copy has for its filters. The join passes
  // them to the scan, which finds them in the index of its unique key.
  void add_lookup(PlanNode& node, const CopyCandidate& copy,
                  const std::vector<NodeIndex>& processes) {
    auto& source_scan = std::get<ScanOperator>(node.operation);
    ScanOperator lookup = make_lookup_scan(copy, source_scan);
    const std::optional<uint64_t> key_hash = find_key_hash(lookup, list_key_columns(copy, lookup));
    const std::vector senders{key_hash && input_.node_count > 1 ? add_node_group(plan_, {key_hash})
                                                                : kShardNodes};
    lookup = make_copy_scan(lookup, copy, senders);
    JoinOperator join{.kind = JoinKind::kSemi};
    const CopiedTable& source = copy.sources.at(source_scan.table_index);
    // Beside a row id, the other identity columns can be NULL. The join may pass further rows,
    // because the scan keeps its filters.
    std::span<const size_t> indexes = copy.identity_indexes;
    const auto row_id = std::ranges::find(
        indexes, kRowIdColumn, [&](size_t index) { return source.columns[index].column_number; });
    if (row_id != indexes.end()) indexes = {row_id, 1};
    for (const size_t index : indexes) {
      join.right_keys.push_back(require_column(lookup, copy.stored_scan.columns[index].schema));
      join.left_keys.push_back(require_column(source_scan, source.columns[index]));
    }
    PlanNode identities = move_rows(
        {.operation = std::move(lookup),
         .output_columns = join.right_keys,
         .estimated_row_count = 1},
        {.kind = ExchangeKind::kBroadcast, .senders = senders, .receivers = processes}, 0);
    std::vector<ColumnId> output_columns = node.output_columns;
    for (const ColumnId key : join.left_keys) append_unique(node.output_columns, key);
    node = make_node(std::move(join), std::move(node), std::move(identities));
    node.output_columns = std::move(output_columns);
  }

  QueryPlan& plan_;
  const OptimizerInput& input_;
  const std::span<const CopyRead> reads_;
  DerivedTableReport& report_;
  std::vector<SharedPlan> differences_;
  // One node relays for the whole plan, so that the messages of several differences share packets.
  std::optional<NodeIndex> relay_node_;
};

}  // namespace

void attach_copies(QueryPlan& plan, const OptimizerInput& input, std::span<const CopyRead> reads,
                   DerivedTableReport& report) {
  if (!reads.empty()) CopyAttachment(plan, input, reads, report).attach_all();
}

}  // namespace mpp
