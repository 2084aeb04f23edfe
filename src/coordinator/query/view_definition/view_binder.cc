#include <numeric>

#include "common/fault_point.h"
#include "coordinator/catalog/table_descriptor.h"
#include "coordinator/cluster/shared/write_horizons.h"
#include "coordinator/query/binder/plan_builder.h"
#include "coordinator/query/view_definition/view_binding.h"
#include "coordinator/write/transaction_writes.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Scans table.columns, which may be hidden ones.
SignedRows scan_table(QueryPlan& plan, std::vector<BoundTable>& tables, BoundTable table) {
  const std::shared_ptr<const TableDescriptor> descriptor =
      describe_table(OpenRelation(table.relation_oid).get());
  ScanOperator scan{.storage_id = descriptor->schema.storage_id,
                    .table_index = static_cast<uint32_t>(tables.size()),
                    .versions = table.versions};
  std::vector<ColumnId> columns;
  for (const ColumnNumber number : table.columns) {
    const ColumnSchema column =
        number < 0 ? ColumnSchema{number}
                   : descriptor->schema.columns[descriptor->get_column_index(number)];
    scan.columns.push_back({columns.emplace_back(plan.add_column(column.type)), column});
  }
  tables.push_back(std::move(table));
  return {{std::move(scan)}, std::move(columns)};
}

bool may_source_have_changed(const DerivedTable& view, Oid source_oid) {
  return std::ranges::any_of(get_members(view, source_oid), [&](const SourceMember& member) {
    // The session's own rows may still be buffered.
    return get_transaction_writes().written_table_oids.contains(member.table_oid) ||
           may_be_written_since(member.storage_id, view.base);
  });
}

}  // namespace

const std::vector<SourceMember>& get_members(const DerivedTable& view, Oid source_oid) {
  return std::ranges::find(view.sources, source_oid, &DerivedSource::table_oid)->members;
}

ViewBinder::ViewBinder(QueryPlan& plan, std::vector<BoundTable>& tables, const DerivedTable& view,
                       std::optional<DistributedSnapshot> target)
    : plan_(plan),
      tables_(tables),
      view_(view),
      target_(std::move(target)),
      definition_(get_view_definition(view.object_oid)) {}

ViewBinder::ViewBinder(QueryPlan& plan, std::vector<BoundTable>& tables, const DerivedTable& view,
                       const MemberChange& change)
    : ViewBinder(plan, tables, view, view.base) {
  member_change_ = &change;
}

SignedRows ViewBinder::scan_source(const ViewSource& source, SourceVersions versions) {
  VersionRange range{.to_snapshot = versions == SourceVersions::kBase ? view_.base : target_};
  const bool has_sign = versions == SourceVersions::kChanges;
  if (has_sign && member_change_ == nullptr) range.from_snapshot = view_.base;
  const std::vector<SourceMember>& members = has_sign && member_change_ != nullptr
                                                 ? member_change_->source.members
                                                 : get_members(view_, source.relation_id);
  const auto logged = has_sign ? logged_.sources.find(source.relation_id) : logged_.sources.end();
  std::vector<SignedRows> scans;
  const auto reference_id = static_cast<uint32_t>(tables_.size());
  for (const SourceMember& member : members) {
    if (logged != logged_.sources.end()) {
      const auto selection = logged->second.find(member.storage_id);
      if (selection == logged->second.end()) continue;
      range.log_selection = selection->second;
    }
    BoundTable table{.relation_oid = member.table_oid,
                     .named_oid = source.relation_id,
                     .alias = call_postgres([&] { return get_rel_name(source.relation_id); }),
                     .versions = range,
                     .reference_id = reference_id,
                     .reference_scan_count = static_cast<uint32_t>(members.size())};
    for (const auto& [column_id, schema] : source.columns) {
      const ColumnNumber number = schema.column_number;
      table.columns.push_back(member.table_oid == source.relation_id ? number : call_postgres([&] {
        return get_attnum(member.table_oid, get_attname(source.relation_id, number, false));
      }));
    }
    if (range.from_snapshot) table.columns.push_back(kChangeSignColumn);
    SignedRows& rows = scans.emplace_back(scan_table(plan_, tables_, std::move(table)));
    if (has_sign && member_change_ != nullptr) {
      rows.columns.push_back(
          project_expression(plan_, rows.node, make_int64(member_change_->is_removal ? -1 : 1)));
    }
  }
  if (scans.size() == 1) return std::move(scans[0]);
  if (!scans.empty()) return append_signed_rows(plan_, std::move(scans));
  ValuesOperator no_rows;
  for (const ScanColumn& column : source.columns)
    no_rows.columns.push_back(plan_.add_column(column.schema.type));
  if (has_sign) no_rows.columns.push_back(plan_.add_column({TypeId::kInt64}));
  return {{no_rows}, no_rows.columns};
}

SignedRows ViewBinder::bind_target_rows() {
  return make_target_rows(plan_, *definition_, std::bind_front(&ViewBinder::scan_source, this));
}

// Netting costs an aggregation, which is worthwhile if a changed row may join many others.
std::vector<ChangeHandling> ViewBinder::choose_handlings(
    std::span<const Oid> unchanged_oids) const {
  const auto get_row_count = [](const ViewSource& source) {
    return OpenRelation(source.relation_id)->rd_rel->reltuples;
  };
  const auto largest_source = std::ranges::max_element(definition_->sources, {}, get_row_count);
  std::vector<ChangeHandling> handlings;
  for (const ViewSource& source : definition_->sources) {
    handlings.push_back(std::ranges::count(unchanged_oids, source.relation_id) > 0
                            ? ChangeHandling::kRefused
                        : &source == &*largest_source ? ChangeHandling::kJoined
                                                      : ChangeHandling::kNetted);
  }
  return handlings;
}

std::vector<SignedRows> ViewBinder::bind_change_terms(std::span<const ChangeHandling> handlings) {
  return make_change_terms(plan_, *definition_, handlings,
                           std::bind_front(&ViewBinder::scan_source, this));
}

SignedRows ViewBinder::bind_changes(std::span<const ChangeHandling> handlings,
                                    const ChangeFilters& filters) {
  return append_signed_rows(
      plan_, make_change_terms(plan_, *definition_, handlings,
                               std::bind_front(&ViewBinder::scan_source, this), filters));
}

SignedRows ViewBinder::bind_net_changes(const ViewSource& source) {
  return net_changes(plan_, scan_source(source, SourceVersions::kChanges));
}

SignedRows ViewBinder::bind_stored_rows() { return scan_storage_table({}); }

SignedRows ViewBinder::scan_storage_table(VersionRange versions) {
  BoundTable table{view_.storage_oid, view_.storage_oid, view_.name};
  table.versions = std::move(versions);
  table.columns.resize(definition_->columns.size());
  std::iota(table.columns.begin(), table.columns.end(), 1);
  return scan_table(plan_, tables_, std::move(table));
}

std::vector<SignedRows> ViewBinder::bind_pending_terms(std::span<const Oid> unchanged_oids) {
  std::vector<ChangeHandling> handlings = choose_handlings(unchanged_oids);
  for (size_t index = 0; index < handlings.size(); ++index) {
    const Oid source_oid = definition_->sources[index].relation_id;
    const auto logged = logged_.sources.find(source_oid);
    if (logged != logged_.sources.end() ? logged->second.empty()
                                        : !may_source_have_changed(view_, source_oid))
      handlings[index] = ChangeHandling::kOmitted;
  }
  std::vector<SignedRows> terms = bind_change_terms(handlings);
  if (logged_.groups && logged_.groups->row_count > 0)
    terms.push_back(scan_storage_table({view_.base, target_, logged_.groups}));
  return terms;
}

SignedRows ViewBinder::bind_current_rows(std::span<const Oid> unchanged_oids) {
  hit_fault_point("view_before_binding");
  std::vector<SignedRows> terms = bind_pending_terms(unchanged_oids);
  if (terms.empty()) return bind_stored_rows();
  terms.insert(terms.begin(), bind_stored_rows());
  return append_signed_rows(plan_, std::move(terms));
}

}  // namespace mpp
