#include "coordinator/derived/maintenance/copy_maintenance.h"

#include "common/fault_point.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/derived/maintenance/change_counts.h"
#include "coordinator/derived/maintenance/maintenance_query.h"
#include "coordinator/query/binder/plan_builder.h"
#include "planner/derived/definition/change_terms.h"
#include "planner/value_identity.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "storage/lmgr.h"
}

namespace mpp {
namespace {

// A stored row has the same bytes as its source row, so even opaque values can be compared.
Expression make_comparable_column(const QueryPlan& plan, ColumnId column_id) {
  const Expression column = make_column(plan, column_id);
  return column.type.id == TypeId::kOpaque ? make_function("relabel", kTextType, {column}) : column;
}

// Returns the source columns by which a stored row is found. The identity alone would suffice. The
// key keeps the stored rows on their node, and the sort columns let their scan skip row groups.
std::vector<ColumnNumber> list_search_columns(const DerivedTable& copy) {
  const std::vector<ColumnNumber>& columns = copy.copy.source_columns;
  std::vector<ColumnNumber> numbers(columns.begin(), columns.begin() + copy.copy.key_column_count);
  const auto storage = describe_table(OpenRelation(copy.storage_oid).get());
  for (const ColumnNumber number : storage->schema.order_by)
    append_unique(numbers, columns[number - 1]);
  for (const ColumnNumber number : copy.copy.identity_columns) append_unique(numbers, number);
  return numbers;
}

bool is_nullable(const DerivedTable& copy, ColumnNumber number) {
  const std::vector<ColumnNumber>& identity = copy.copy.identity_columns;
  return contains(identity, kRowIdColumn) ? number != kRowIdColumn : !contains(identity, number);
}

// `query` emits the copy's columns. Deletes those of its rows with, or without, a NULL in a search
// column. Only a plain equality is a join key, so the first kind needs a slower join.
uint64_t delete_copied_rows(const DerivedTable& copy, BoundQuery query, bool has_nulls) {
  const std::vector<ColumnNumber> search_columns = list_search_columns(copy);
  PlanNode stored = make_storage_scan(query, copy.storage_oid);
  PlanNode deleted = std::move(query.plan.root);
  const ColumnId locator = stored.output_columns.back();
  JoinOperator join{.kind = JoinKind::kSemi};
  Expression null_filter = make_operation(ExpressionKind::kOr, kBoolType, {});
  for (size_t index = 0; index < copy.copy.source_columns.size(); ++index) {
    const ColumnNumber number = copy.copy.source_columns[index];
    if (!contains(search_columns, number)) continue;
    const Expression left = make_comparable_column(query.plan, stored.output_columns[index]);
    const Expression right = make_comparable_column(query.plan, deleted.output_columns[index]);
    Expression& condition =
        join.conditions.emplace_back(make_comparison(Comparison::kEqual, left, right));
    if (!has_nulls || !is_nullable(copy, number)) continue;
    null_filter.arguments.push_back(make_is_null(left));
    condition = make_operation(ExpressionKind::kOr, kBoolType,
                               {condition, make_and({make_is_null(left), make_is_null(right)})});
  }
  if (has_nulls && null_filter.arguments.empty()) return 0;
  if (has_nulls) stored = add_filter(std::move(stored), {std::move(null_filter)});
  query.plan.root = make_node(std::move(join), std::move(stored), std::move(deleted));
  query.plan.root.output_columns = {locator};
  return delete_stored_rows(std::move(query), copy.storage_oid);
}

class CopyAdvance {
 public:
  CopyAdvance(const DerivedTable& copy, const DistributedSnapshot& new_base, bool may_read_log)
      : copy_(copy),
        versions_{copy.base, new_base},
        logged_(may_read_log ? select_logged_changes(copy.sources.front(), copy.copy.source_columns,
                                                     copy.base, {.snapshot = new_base})
                             : std::nullopt),
        counts_(
            count_changes(copy.sources.front(), versions_, list_search_columns(copy), logged_)) {}

  // A new row may have the identity of a deleted one, so the deletions are first.
  [[nodiscard]] uint64_t apply_changes() const {
    uint64_t row_count = 0;
    if (counts_.deleted_row_count > counts_.deleted_null_row_count) row_count += delete_rows(false);
    if (counts_.deleted_null_row_count > 0) row_count += delete_rows(true);
    hit_fault_point("derived_after_delete");
    // Each deletion without a stored row has canceled one insertion.
    if (counts_.inserted_row_count + row_count == counts_.deleted_row_count) return row_count;
    BoundQuery query;
    query.plan.root = make_net_changes(query, Comparison::kGreater);
    return row_count + insert_stored_rows(std::move(query), copy_.storage_oid);
  }

 private:
  // Emits the copy's columns for the changes whose sign has that relation to 0. The two rows of an
  // update cancel each other if they are identical in those columns.
  PlanNode make_net_changes(BoundQuery& query, Comparison sign_comparison) const {
    std::vector<ColumnNumber> numbers = copy_.copy.source_columns;
    numbers.push_back(kChangeSignColumn);
    const DerivedSource& source = copy_.sources.front();
    PlanNode changes = make_source_scan(query, source, numbers, versions_, logged_);
    for (BoundTable& table : std::span(query.tables).last(source.members.size()))
      table.counted_row_count = counts_.get_total() / source.members.size();
    std::vector<ColumnId> columns = changes.output_columns;
    ColumnId sign = columns.back();
    columns.pop_back();
    if (counts_.inserted_row_count > 0 && counts_.deleted_row_count > 0) {
      AggregateOperator grouping;
      sign =
          add_unique_aggregate(query.plan, grouping,
                               {.function = AggregateFunction::kSum, .argument = sign}, kInt64Type);
      changes = group_identical_rows(query.plan, std::move(changes), columns, std::move(grouping));
    }
    changes = add_filter(
        std::move(changes),
        {make_comparison(sign_comparison, make_column(query.plan, sign), make_int64(0))});
    changes.output_columns = std::move(columns);
    return changes;
  }

  [[nodiscard]] uint64_t delete_rows(bool has_nulls) const {
    BoundQuery query;
    query.plan.root = make_net_changes(query, Comparison::kLess);
    return delete_copied_rows(copy_, std::move(query), has_nulls);
  }

  const DerivedTable& copy_;
  const VersionRange versions_;
  const std::optional<LoggedChanges> logged_;
  const ChangeCounts counts_;
};

// Returns a query for the columns `numbers` of `source` in `snapshot`.
BoundQuery make_source_query(const DerivedSource& source, std::span<const ColumnNumber> numbers,
                             const DistributedSnapshot& snapshot) {
  BoundQuery query;
  query.plan.root = make_source_scan(query, source, numbers, {.to_snapshot = snapshot});
  return query;
}

// Appends to the result of `query` the identities of the rows that were deleted since the base.
void append_deleted_identities(const DerivedTable& copy, BoundQuery& query) {
  QueryPlan& plan = query.plan;
  std::vector<ColumnNumber> numbers = copy.copy.identity_columns;
  numbers.push_back(kChangeSignColumn);
  const PlanNode changes = make_source_scan(query, copy.sources.front(), numbers, {copy.base});
  SignedRows deleted{changes, changes.output_columns};
  deleted.node =
      add_filter(std::move(deleted.node),
                 {make_comparison(Comparison::kLess, make_column(plan, deleted.columns.back()),
                                  make_int64(0))});
  deleted.columns.pop_back();
  SignedRows rows = append_signed_rows(plan, {{plan.root, plan.root.output_columns}, deleted});
  plan.root = std::move(rows.node);
  plan.root.output_columns = std::move(rows.columns);
}

bool has_duplicate_row(BoundQuery query) {
  QueryPlan& plan = query.plan;
  PlanNode rows = std::move(plan.root);
  AggregateOperator grouping{rows.output_columns};
  const ColumnId row_count = add_unique_aggregate(plan, grouping, {}, kInt64Type);
  rows = add_filter(
      make_node(std::move(grouping), std::move(rows)),
      {make_comparison(Comparison::kGreater, make_column(plan, row_count), make_int64(1))});
  AggregateOperator total;
  const ColumnId duplicate_count = add_unique_aggregate(plan, total, {}, kInt64Type);
  plan.root = make_node(std::move(total), std::move(rows));
  plan.root.output_columns = {duplicate_count};
  return std::get<int64_t>(fetch_query_rows(std::move(query)).at(0).at(0)) > 0;
}

}  // namespace

void fill_copy(const DerivedTable& copy, const DistributedSnapshot& base) {
  open_log_streams(copy.sources.front(), copy.copy.source_columns);
  insert_stored_rows(make_source_query(copy.sources.front(), copy.copy.source_columns, base),
                     copy.storage_oid);
}

uint64_t advance_copy(const DerivedTable& copy, const DistributedSnapshot& new_base,
                      bool may_read_log) {
  open_log_streams(copy.sources.front(), copy.copy.source_columns);
  return CopyAdvance(copy, new_base, may_read_log).apply_changes();
}

uint64_t change_copy_members(const DerivedTable& copy, const MemberChange& change) {
  const BoundQuery rows = make_source_query(change.source, copy.copy.source_columns, copy.base);
  if (change.is_removal)
    return delete_copied_rows(copy, rows, false) + delete_copied_rows(copy, rows, true);
  // ATTACH PARTITION has validated only the current rows, so any violation involves a deleted one.
  BoundQuery identities = make_source_query(change.source, copy.copy.identity_columns, copy.base);
  append_deleted_identities(copy, identities);
  if (has_duplicate_row(std::move(identities)))
    throw Error(sqlstate::kObjectNotInPrerequisiteState,
                "the key is valid only with recent deletions");
  return insert_stored_rows(rows, copy.storage_oid);
}

bool are_base_identities_valid(const DerivedTable& copy) {
  const DerivedSource& source = copy.sources.front();
  const auto may_be_altered = [](const SourceMember& member) {
    return CheckRelationOidLockedByMe(member.table_oid, ShareUpdateExclusiveLock,
                                      /*orstronger=*/true);
  };
  if (std::ranges::none_of(source.members, may_be_altered)) return true;
  const std::vector<ColumnNumber>& identity = copy.copy.identity_columns;
  const ChangeCounts own_changes = count_changes(source, {copy.base}, identity);
  if (own_changes.deleted_null_row_count > 0 && !contains(identity, kRowIdColumn)) return false;
  // A new unique key rewrites its table, so the rows of one storage have no duplicates.
  return own_changes.deleted_row_count == 0 || source.members.size() == 1 ||
         !has_duplicate_row(make_source_query(source, identity, copy.base));
}

}  // namespace mpp
