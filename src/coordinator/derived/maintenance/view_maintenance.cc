#include "coordinator/derived/maintenance/view_maintenance.h"

#include "common/fault_point.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/derived/maintenance/key_range.h"
#include "coordinator/derived/maintenance/maintenance_query.h"
#include "coordinator/derived/maintenance/view_changes.h"
#include "coordinator/derived/maintenance/view_placement.h"
#include "coordinator/derived_catalog/storage_table.h"
#include "coordinator/query/binder/plan_builder.h"
#include "coordinator/query/evaluation_error.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "postgres/postgres_objects.h"
#include "postgres/subtransaction.h"

namespace mpp {
namespace {

// A range is folded if at least one of this many rows is redundant.
constexpr int64_t kRowsPerRedundantRow = 5;

bool can_list_values(const ViewDefinition& definition, size_t column_index) {
  return column_index < definition.key_count &&
         definition.columns[column_index].type.id != TypeId::kOpaque;
}

using RowBinder = absl::FunctionRef<SignedRows(BoundQuery&, ViewBinder&)>;

SignedRows bind_target_rows(BoundQuery& /*query*/, ViewBinder& binder) {
  return binder.bind_target_rows();
}
SignedRows bind_stored_rows(BoundQuery& /*query*/, ViewBinder& binder) {
  return binder.bind_stored_rows();
}

class ViewWriter {
 public:
  ViewWriter(const DerivedTable& view, const DistributedSnapshot& target)
      : view_(view), target_(target), definition_(get_view_definition(view.object_oid)) {}
  ViewWriter(const DerivedTable& view, const MemberChange& change) : ViewWriter(view, view.base) {
    member_change_ = &change;
  }

  // Makes each insertion into a replicated view raise kReplicatedViewTooLarge beyond its limit.
  ViewWriter& limit_growth() {
    if (is_replicated_table(view_.storage_oid)) max_row_count_ = get_max_replicated_row_count();
    return *this;
  }

  uint64_t insert_groups(RowBinder bind_rows, const KeyRange& range = {}) {
    BoundQuery query;
    ViewBinder binder = make_binder(query);
    SignedRows groups = merge_signed_rows(
        query.plan, *definition_, select_key_range(query.plan, bind_rows(query, binder), range));
    query.plan.root = std::move(groups.node);
    if (max_row_count_)
      query.plan.root = make_node(LimitOperator{*max_row_count_ + 1}, std::move(query.plan.root));
    query.plan.root.output_columns = std::move(groups.columns);
    const uint64_t row_count = insert_stored_rows(std::move(query), view_.storage_oid);
    if (max_row_count_ && std::cmp_greater(row_count, *max_row_count_)) {
      throw_error(sqlstate::kReplicatedViewTooLarge,
                  "the replicated view \"{}\" would get more than {} new rows", view_.name,
                  *max_row_count_);
    }
    return row_count;
  }

  // `bind_rows` still sees the deleted rows.
  uint64_t replace_groups(RowBinder bind_rows, const KeyRange& range) {
    if (range.is_empty()) return 0;
    BoundQuery query;
    const PlanNode scan = make_storage_scan(query, view_.storage_oid);
    query.plan.root = select_key_range(query.plan, {scan, scan.output_columns}, range).node;
    query.plan.root.output_columns = {scan.output_columns.back()};
    const uint64_t deleted_row_count = delete_stored_rows(std::move(query), view_.storage_oid);
    hit_fault_point("derived_after_delete");
    return deleted_row_count + insert_groups(bind_rows, range);
  }

  // The query reads no extreme, so it does not raise kStoredExtremeDeleted.
  [[nodiscard]] KeyRange find_changed_range(RowBinder bind_changes) const {
    BoundQuery query;
    ViewBinder binder = make_binder(query);
    SignedRows changes = bind_changes(query, binder);
    std::vector<size_t> key_indexes;
    std::vector<ColumnId> keys;
    for (size_t index = 0; index < definition_->key_count; ++index) {
      if (!can_list_values(*definition_, index)) continue;
      key_indexes.push_back(index);
      keys.push_back(changes.columns[index]);
    }
    if (keys.empty()) return {};
    query.plan.root = make_node(AggregateOperator{keys}, std::move(changes.node));
    query.plan.root.output_columns = keys;
    return fetch_key_range(std::move(query), std::move(key_indexes));
  }

  // Returns the values of the first sort column that have many redundant rows.
  [[nodiscard]] KeyRange find_fragmented_range() const {
    const auto storage = describe_table(OpenRelation(view_.storage_oid).get());
    const size_t sort_index =
        storage->schema.order_by.empty() ? 0 : storage->schema.order_by[0] - 1;
    if (!can_list_values(*definition_, sort_index)) return {};
    BoundQuery query;
    QueryPlan& plan = query.plan;
    plan.root = make_storage_scan(query, view_.storage_oid);
    AggregateOperator groups{plan.root.output_columns};
    groups.keys.resize(definition_->key_count);
    AggregateOperator ranges{{groups.keys[sort_index]}};
    const Aggregate total{.function = AggregateFunction::kSum,
                          .argument = add_unique_aggregate(plan, groups, {}, kInt64Type)};
    const auto add_multiple = [&](const Aggregate& aggregate, int64_t factor) {
      const ColumnId count = add_unique_aggregate(plan, ranges, aggregate, kInt64Type);
      return make_function("int8mul", kInt64Type, {make_column(plan, count), make_int64(factor)});
    };
    const Expression is_fragmented =
        make_comparison(Comparison::kGreaterEqual, add_multiple(total, kRowsPerRedundantRow - 1),
                        add_multiple({}, kRowsPerRedundantRow));
    plan.root =
        add_filter(make_node(ranges, make_node(groups, std::move(plan.root))), {is_fragmented});
    plan.root.output_columns = ranges.keys;
    return fetch_key_range(std::move(query), {sort_index});
  }

 private:
  ViewBinder make_binder(BoundQuery& query) const {
    if (member_change_ != nullptr) return {query.plan, query.tables, view_, *member_change_};
    return {query.plan, query.tables, view_, target_};
  }

  const DerivedTable& view_;
  const DistributedSnapshot& target_;
  const std::shared_ptr<const ViewDefinition> definition_;
  const MemberChange* member_change_ = nullptr;
  std::optional<int64_t> max_row_count_;
};

uint64_t absorb_changes(ViewWriter writer, RowBinder bind_changes) {
  writer.limit_growth();
  try {
    uint64_t row_count = 0;
    run_in_subtransaction([&] { row_count = writer.insert_groups(bind_changes); });
    return row_count;
  } catch (const Error& error) {
    if (error.get_info().sqlstate != sqlstate::kStoredExtremeDeleted) throw;
  }
  return writer.replace_groups(bind_target_rows, writer.find_changed_range(bind_changes));
}

}  // namespace

uint64_t fill_view(const DerivedTable& view, const DistributedSnapshot& base) {
  open_view_streams(view);
  return ViewWriter(view, base).insert_groups(bind_target_rows);
}

void copy_view_rows(const DerivedTable& view, const DerivedTable& target) {
  ViewWriter(target, view.base).insert_groups([&](BoundQuery& query, ViewBinder& /*binder*/) {
    return ViewBinder(query.plan, query.tables, view).bind_stored_rows();
  });
}

uint64_t advance_view(const DerivedTable& view, const DistributedSnapshot& new_base,
                      bool may_read_log) {
  open_view_streams(view);
  ViewChanges changes(view, new_base, may_read_log);
  if (changes.is_empty()) return 0;
  const auto bind_changes = std::bind_front(&ViewChanges::bind_rows, &changes);
  if (get_view_definition(view.object_oid)->sources.size() == 1)
    return absorb_changes({view, new_base}, bind_changes);
  while (true) {
    try {
      uint64_t row_count = 0;
      run_in_subtransaction([&] { row_count = absorb_changes({view, new_base}, bind_changes); });
      return row_count;
    } catch (const Error& error) {
      const std::string& code = error.get_info().sqlstate;
      const bool may_be_copy_error =
          code == sqlstate::kCopyLimitExceeded || code == sqlstate::kSnapshotTooOld;
      if (may_be_copy_error && changes.disable_copies()) continue;
      if (!is_evaluation_error(error)) throw;
      break;
    }
  }
  // A change term joins rows of two snapshots, so its error may not occur at `new_base`.
  return ViewWriter(view, new_base).limit_growth().replace_groups(bind_target_rows, {});
}

uint64_t change_view_members(const DerivedTable& view, const MemberChange& change) {
  const std::shared_ptr<const ViewDefinition> definition = get_view_definition(view.object_oid);
  std::vector<ChangeHandling> handlings;
  for (const ViewSource& source : definition->sources) {
    handlings.push_back(source.relation_id == change.source.table_oid ? ChangeHandling::kJoined
                                                                      : ChangeHandling::kOmitted);
  }
  if (std::ranges::count(handlings, ChangeHandling::kJoined) > 1)
    throw Error(sqlstate::kFeatureNotSupported, "the view joins a partitioned table with itself");
  return absorb_changes({view, change}, [&](BoundQuery& /*query*/, ViewBinder& binder) {
    return binder.bind_changes(handlings, {});
  });
}

void fold_view(const DerivedTable& view, FoldExtent extent) {
  ViewWriter writer(view, view.base);
  writer.replace_groups(bind_stored_rows, extent == FoldExtent::kAllGroups
                                              ? KeyRange()
                                              : writer.find_fragmented_range());
}

}  // namespace mpp
