#include "common/serialization.h"
#include "execution/load/load_operators.h"
#include "execution/load/partition_sink.h"
#include "execution/operators/operators.h"

namespace mpp {
namespace {

constexpr size_t kRequestBytes = size_t{1} << 20;

class TableWrite final : public PhysicalOperator {
 public:
  TableWrite(const SliceContext& slice, const PlanNode& node)
      : write_(std::get<WriteOperator>(node.operation)),
        counters_(slice.get_counters(node)),
        input_(slice, node.children[0]),
        context_{slice,
                 {*slice.query.plan, slice.query.environment.node_index},
                 open_report_stream(slice, node)} {
    std::vector<ColumnId>& input_columns = context_.input_columns;
    add_columns(input_columns, write_.columns);
    if (const auto& claimed = write_.claimed_input) {
      add_columns(input_columns, {{claimed->outcome_column, claimed->origin_column}});
      if (claimed->reference_mask_column)
        add_columns(input_columns, {&*claimed->reference_mask_column, 1});
      add_columns(input_columns, claimed->deferred_columns);
      add_columns(input_columns, claimed->changed_columns);
    }
    if (write_.partition_column) {
      add_columns(input_columns, {&*write_.partition_column, 1});
      partitions_.emplace(context_, node);
    }
    input_.open({input_columns});
  }

  std::optional<Pipeline> get_next_pipeline() override {
    if (is_count_sent_) return std::nullopt;
    std::optional<Pipeline> pipeline = input_.get_next_pipeline();
    if (!pipeline) return make_count_pipeline();
    if (!pipeline->has_sink()) {
      set_sink(*pipeline, counters_, [this] { return create_sink(); });
    }
    return pipeline;
  }

 private:
  std::unique_ptr<PipelineWriter> create_sink() {
    return partitions_ ? partitions_->create_sink()
                       : make_table_sink(context_, write_, row_counts_, kRequestBytes);
  }

  WriteReport count_rows() {
    WriteReport report{
        .node_index = context_.slice.query.environment.node_index,
        .relations = {{write_.relation_oid, {row_counts_.begin(), row_counts_.end()}}}};
    if (partitions_) report.relations = partitions_->list_row_counts();
    for (const RelationRowCounts& relation : report.relations) {
      for (size_t index = 0; index <= static_cast<size_t>(RowAction::kDelete); ++index) {
        counters_.row_count += relation.row_counts[index];
      }
    }
    return report;
  }

  // Emits no rows. It is a pipeline because the last report may have to wait for credit.
  Pipeline make_count_pipeline() {
    is_count_sent_ = true;
    const WriteReport last_report = count_rows();
    return make_pipeline(make_function_source(1,
                                              [this, last_report](Batch& /*batch*/) {
                                                std::string report = serialize(last_report);
                                                return context_.reports->send(0, report, 1, true) ==
                                                               SendResult::kBlocked
                                                           ? ReadResult::kBlocked
                                                           : ReadResult::kFinished;
                                              }),
                         counters_);
  }

  const WriteOperator& write_;
  PlanNodeCounters& counters_;
  PlanInput input_;
  WriteContext context_;
  // Set for a partitioned table, which does not use `row_counts_`.
  std::optional<PartitionDirectory> partitions_;
  RowCounters row_counts_;
  bool is_count_sent_ = false;
};

}  // namespace

std::unique_ptr<PhysicalOperator> make_write_operator(const SliceContext& slice,
                                                      const PlanNode& node,
                                                      InputRequirements /*requirements*/) {
  return std::make_unique<TableWrite>(slice, node);
}

}  // namespace mpp
