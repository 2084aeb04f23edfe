#include "coordinator/derived/view_ddl/view_creation.h"

#include "coordinator/analysis/subquery_inlining.h"
#include "coordinator/ddl/placement_rules.h"
#include "coordinator/ddl/utility_statement.h"
#include "coordinator/derived/maintenance/maintenance.h"
#include "coordinator/derived/view_ddl/view_label.h"
#include "coordinator/derived_catalog/derived_catalog.h"
#include "coordinator/derived_catalog/source_members.h"
#include "coordinator/query/view_definition/view_analysis.h"
#include "postgres/dump_settings.h"
#include "postgres/postgres_objects.h"

extern "C" {
#include "access/xact.h"
#include "catalog/namespace.h"
#include "catalog/pg_type_d.h"
#include "commands/defrem.h"
#include "commands/matview.h"
#include "executor/executor.h"
#include "parser/parsetree.h"
#include "utils/lsyscache.h"
}

namespace mpp {
namespace {

// Returns the number of the stored key that `target` is, or 0.
ColumnNumber find_key_number(const Query& query, const TargetEntry& target) {
  foreach_node(SortGroupClause, clause, query.groupClause) {
    if (clause->tleSortGroupRef == target.ressortgroupref)
      return static_cast<ColumnNumber>(foreach_current_index(clause) + 1);
  }
  return 0;
}

// By default, the rows are distributed and sorted by all keys that can be in mpp.order_by.
PlacementLabels choose_placement(Relation view, const Query& query,
                                 const ViewDefinition& definition,
                                 const PlacementOptions& options) {
  PlacementLabels placement;
  apply_placement_options(view, options, placement);
  if (placement.is_replicated)
    throw Error(sqlstate::kFeatureNotSupported, "an incremental view cannot be replicated");
  for (std::vector<ColumnNumber>* columns :
       {&placement.distribution_columns, &placement.order_by}) {
    for (ColumnNumber& number : *columns) {
      const char* name = get_column_name(view, number);
      number = find_key_number(query, *get_tle_by_resno(query.targetList, number));
      if (number == 0)
        throw_error(sqlstate::kInvalidParameterValue,
                    "column \"{}\" of mpp.distributed_by or mpp.order_by is not a GROUP BY key",
                    name);
    }
    if (!columns->empty()) continue;
    for (ColumnNumber number = 1; number <= list_length(query.groupClause); ++number) {
      if (definition.columns[number - 1].type.id != TypeId::kOpaque) columns->push_back(number);
    }
  }
  return placement;
}

std::vector<StorageTableColumn> list_storage_columns(const AnalyzedView& view) {
  constexpr const char* kRoleNames[] = {"key", "count", "sum", "nan_count", "min", "max"};
  std::vector<StorageTableColumn> columns;
  for (const StoredColumn& stored : view.definition.columns) {
    const Node* argument = view.arguments[columns.size()];
    std::string name =
        fmt::format("{}_{}", kRoleNames[static_cast<size_t>(stored.role)], columns.size() + 1);
    if (stored.role == StoredRole::kKey || stored.is_extreme()) {
      columns.push_back(
          {std::move(name), exprType(argument), exprTypmod(argument), exprCollation(argument)});
    } else {
      columns.push_back(
          {std::move(name), stored.role == StoredRole::kSum ? Oid{NUMERICOID} : Oid{INT8OID}});
    }
  }
  return columns;
}

bool is_unsupported(const DerivedSource& source) {
  return inspect_source(source.table_oid).unsupported_reason.has_value();
}

// Removes mpp.incremental from the statement. Returns the view's name if the option is true.
// C-style code.
const RangeVar* prepare_creation(UtilityCall& call, bool& needs_build) {
  const CreateTableAsStmt* statement = find_create_table_as(call.plan->utilityStmt);
  if (statement == nullptr) return nullptr;
  foreach_node(DefElem, option, statement->into->options) {
    if (statement->objtype != OBJECT_MATVIEW || option->defnamespace == nullptr ||
        strcmp(option->defnamespace, kLabelProvider) != 0 ||
        strcmp(option->defname, "incremental") != 0) {
      continue;
    }
    call.plan = copy_node(call.plan);
    IntoClause* into = find_create_table_as(call.plan->utilityStmt)->into;
    into->options = list_delete_nth_cell(into->options, foreach_current_index(option));
    if (!defGetBoolean(option)) return nullptr;
    needs_build = !std::exchange(into->skipData, true);
    return into->rel;
  }
  return nullptr;
}

}  // namespace

void check_source_privileges(const Query* query) {
  const Query* inlined = inline_subqueries(query, AccessShareLock);
  foreach_node(RTEPermissionInfo, source, inlined->rteperminfos) source->checkAsUser = InvalidOid;
  ExecCheckPermissions(inlined->rtable, inlined->rteperminfos, true);
}

void register_incremental_view(Oid view_oid, const PlacementOptions& options) {
  Query* query = get_view_query(view_oid);
  // The locks keep the plain views from being replaced before this view is committed.
  call_postgres([&] { inline_subqueries(query, AccessShareLock); });
  const AnalyzedView view = analyze_view_query(query);
  std::vector<Oid> source_oids;
  for (const ViewSource& source : view.definition.sources)
    source_oids.push_back(source.relation_id);
  // DDL on a source can make an existing view unusable, and its dump must restore that state.
  if (!has_dump_settings()) std::ranges::for_each(source_oids, check_derived_source);
  const StorageDefinition storage{
      list_storage_columns(view),
      choose_placement(OpenRelation(view_oid).get(), *view.query, view.definition, options)};
  const Oid storage_oid = create_derived_view(view_oid, source_oids, storage).storage_oid;
  check_placement(OpenRelation(storage_oid).get(), storage.placement);
  write_view_label(OpenRelation(view_oid).get(), options);
}

void refresh_incremental_view(Oid view_oid, bool is_populated) {
  const std::optional<DerivedTable> table = lock_derived_table(view_oid);
  if (RelationIsPopulated(OpenRelation(view_oid).get()) != is_populated) {
    const OpenRelation view(view_oid, AccessExclusiveLock);
    call_postgres([&] { SetMatViewPopulatedState(view.get(), is_populated); });
  }
  if (!table || (has_dump_settings() && std::ranges::any_of(table->sources, is_unsupported)))
    return;
  if (is_populated) return build_derived_table(view_oid);
  reset_derived_table(view_oid);
  drop_obsolete_storage_tables(view_oid);
}

void run_view_creation(UtilityCall call, UtilityStage next_stage) {
  bool needs_build = false;
  const RangeVar* name = prepare_creation(call, needs_build);
  if (name == nullptr) return next_stage(call);
  call_cpp([&] {
    CreateTableAsStmt* statement = find_create_table_as(call.plan->utilityStmt);
    PlacementOptions options;
    extract_placement_options(statement->into->options, /*is_reset=*/false, options);
    const Oid view_oid = call_postgres([&] {
      const Oid schema_oid = RangeVarGetCreationNamespace(name);
      const bool exists = get_relname_relid(name->relname, schema_oid) != InvalidOid;
      // The query does not run, and a build checks no privilege.
      check_source_privileges(castNode(Query, statement->query));
      next_stage(call);
      CommandCounterIncrement();
      return exists ? InvalidOid : get_relname_relid(name->relname, schema_oid);
    });
    if (view_oid == InvalidOid) return;
    register_incremental_view(view_oid, options);
    if (needs_build) refresh_incremental_view(view_oid, /*is_populated=*/true);
  });
}

}  // namespace mpp
