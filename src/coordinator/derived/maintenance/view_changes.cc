#include "coordinator/derived/maintenance/view_changes.h"

#include "coordinator/derived/maintenance/change_counts.h"
#include "coordinator/derived/maintenance/key_range.h"
#include "coordinator/query/binder/plan_builder.h"
#include "coordinator/query/binder/table_statistics.h"
#include "planner/predicates.h"
#include "postgres/postgres_objects.h"

namespace mpp {
namespace {

double estimate_source_rows(const DerivedTable& view, Oid source_oid) {
  double row_count = 0;
  for (const SourceMember& member : get_members(view, source_oid))
    row_count += estimate_table_rows(OpenRelation(member.table_oid).get());
  return row_count;
}

bool is_join_key(std::span<const Expression> conditions, const ScanColumn& column) {
  return column.schema.type.id != TypeId::kOpaque &&
         std::ranges::any_of(conditions, [&](const Expression& filter) {
           return is_column_equality(filter) &&
                  std::ranges::count(filter.arguments, column.column_id, &Expression::column_id) >
                      0;
         });
}

}  // namespace

ViewChanges::ViewChanges(const DerivedTable& view, const DistributedSnapshot& target,
                         bool may_read_log)
    : view_(view), target_(target) {
  if (may_read_log) logged_ = select_view_changes(view, {.snapshot = target});
  count_changed_rows();
  const std::shared_ptr<const ViewDefinition> definition = get_view_definition(view.object_oid);
  const auto largest_source = std::ranges::max_element(
      definition->sources, {},
      [&](const ViewSource& source) { return estimate_source_rows(view, source.relation_id); });
  for (const ViewSource& source : definition->sources) {
    handlings_.push_back(!has_changes(source.relation_id) ? ChangeHandling::kOmitted
                         : &source == &*largest_source    ? ChangeHandling::kJoined
                                                          : ChangeHandling::kNetted);
    if (handlings_.back() == ChangeHandling::kNetted)
      list_changed_keys(*definition, handlings_.size() - 1);
  }
  may_read_copies_ = contains(handlings_, ChangeHandling::kNetted);
}

void ViewChanges::count_changed_rows() {
  std::vector<DerivedSource> scanned_sources;
  for (const DerivedSource& source : view_.sources) {
    const auto logged = logged_.sources.find(source.table_oid);
    if (logged == logged_.sources.end()) {
      scanned_sources.push_back(source);
      continue;
    }
    for (const SourceMember& member : source.members) {
      if (const auto entry = logged->second.find(member.storage_id); entry != logged->second.end())
        member_row_counts_[member.table_oid] = entry->second.row_count;
    }
  }
  member_row_counts_.merge(count_member_changes(scanned_sources, {view_.base, target_}));
}

bool ViewChanges::is_empty() const {
  return std::ranges::count(handlings_, ChangeHandling::kOmitted) == std::ssize(handlings_);
}

SignedRows ViewChanges::bind_rows(BoundQuery& query, ViewBinder& binder) const {
  binder.use_logged_changes(logged_);
  SignedRows rows = binder.bind_changes(handlings_, filters_);
  set_row_counts(query);
  if (may_read_copies_) query.copied_versions.to_snapshot = target_;
  return rows;
}

bool ViewChanges::has_changes(Oid source_oid) const {
  return std::ranges::any_of(get_members(view_, source_oid), [&](const SourceMember& member) {
    return member_row_counts_.contains(member.table_oid);
  });
}

void ViewChanges::set_row_counts(BoundQuery& query) const {
  for (BoundTable& table : query.tables) {
    if (!table.versions.from_snapshot) continue;
    const auto count = member_row_counts_.find(table.relation_oid);
    table.counted_row_count = count == member_row_counts_.end() ? 0 : count->second;
  }
}

// The optimizer copies a list of keys to the joined table. There it selects nodes, row groups and a
// copy, which a join filter cannot.
void ViewChanges::list_changed_keys(const ViewDefinition& definition, size_t source_index) {
  const ViewSource& source = definition.sources[source_index];
  BoundQuery query;
  ViewBinder binder(query.plan, query.tables, view_, target_);
  binder.use_logged_changes(logged_);
  SignedRows changes = binder.bind_net_changes(source);
  set_row_counts(query);
  std::vector<Expression> columns;
  std::vector<size_t> key_indexes;
  std::vector<ColumnId> keys;
  for (const ScanColumn& column : source.columns) {
    if (is_join_key(source.left_join ? source.left_join->conditions : definition.filters, column)) {
      key_indexes.push_back(columns.size());
      keys.push_back(changes.columns[columns.size()]);
    }
    columns.push_back(make_column(column.column_id, column.schema.type));
  }
  if (keys.empty()) return;
  query.plan.root = make_node(AggregateOperator{keys}, std::move(changes.node));
  query.plan.root.output_columns = keys;
  KeyRange range = fetch_key_range(std::move(query), std::move(key_indexes));
  // A NULL key joins no row.
  std::erase_if(range.rows, [](const std::vector<Value>& row) {
    return std::ranges::any_of(row, [](const Value& value) { return is_null(value); });
  });
  if (range.is_empty()) {
    handlings_[source_index] = ChangeHandling::kOmitted;
  } else {
    filters_[source_index] = make_range_filters(columns, range);
  }
}

}  // namespace mpp
